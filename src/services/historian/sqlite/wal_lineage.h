// Tells whether a -wal file continues the database beside it. SQLite applies any that it finds.
//
// Each commit writes a marker with a random id and the id of the commit before. The marker is the last
// value of the only row of `store_state`, so it ends its page. The database's own page has an id that its
// -wal names, however far a checkpoint has come. https://sqlite.org/fileformat.html defines both files.
#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <filesystem>
#include <optional>

namespace stormmesh::sqlite {

// In a transaction on a database of kSchemaVersion.
extern const char* const kWriteCommitMarker;

class WalLineage {
 public:
  // Whether PATH-wal belongs to another file than `database`, or to another time of it. `database` is
  // SQLite's own descriptor, because closing another would drop this process's locks.
  bool is_log_foreign(sqlite3_file& database, const std::filesystem::path& path);

 private:
  struct MarkerPosition {
    int64_t page_end = 0;  // An offset in the database.
    uint64_t commit_id = 0;
  };

  bool lacks_database_commit(sqlite3_file& database, const std::filesystem::path& path);

  // The database's marker when it last matched. Only a checkpoint or a replacement changes it.
  std::optional<MarkerPosition> matched_marker_;
};

}  // namespace stormmesh::sqlite
