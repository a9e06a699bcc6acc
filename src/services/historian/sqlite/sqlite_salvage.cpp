#include "services/historian/sqlite/sqlite_salvage.h"

#include <endian.h>
#include <fmt/format.h>

#include <array>
#include <cstring>
#include <fstream>
#include <optional>

#include "services/historian/checked_tables.h"
#include "services/historian/database.h"
#include "services/historian/sqlite/sqlite_files.h"
#include "services/historian/sqlite/sqlite_schema.h"

namespace stormmesh::sqlite {
namespace {

// Of each table: its name, the first column of its b-tree's key, its columns, and a parameter for each.
constexpr const char* kListTables = R"sql(
SELECT tables.name, iif(wr, max(iif(pk = 1, columns.name, '')), 'rowid'),
       iif(max(pk), '', 'rowid, ') || group_concat(columns.name), iif(max(pk), '', '?, ') || group_concat('?')
FROM pragma_table_list AS tables, pragma_table_info(tables.name) AS columns
WHERE tables.type = 'table' AND tables.name NOT LIKE 'sqlite%' GROUP BY tables.name)sql";

// Copies the rows of one b-tree.
class TreeCopier {
 public:
  // `insert` takes `columns`, and ignores a row that it has had.
  TreeCopier(SqliteConnection& source, std::string_view tree, std::string key, std::string_view columns,
             SqliteCursor& insert)
      : source_(source),
        select_sql_(fmt::format("SELECT {}, {} FROM {}", key, columns, tree)),
        key_(std::move(key)),
        insert_(insert) {}

  // Returns false if a page is unreadable. Each probe past it goes a sixteenth further than the last, so that
  // it finds the intact pages between two damaged ones.
  bool copy_tree() {
    const ScanResult first = copy_rows(fmt::format("ORDER BY {}", key_));
    int64_t last_key = std::clamp<int64_t>(first.last_key.value_or(0), 0, kMaxKey);
    int64_t distance = 0;
    for (bool is_complete = first.is_complete; !is_complete && distance < kMaxKey;) {
      distance += distance / 16 + 1;
      const int64_t probe_key = last_key + distance;
      const ScanResult next = copy_rows(fmt::format("WHERE {0} >= {1} ORDER BY {0}", key_, probe_key));
      is_complete = next.is_complete;
      if (is_complete || next.last_key >= probe_key) {
        copy_rows(fmt::format("WHERE {0} < {1} ORDER BY {0} DESC", key_, probe_key));
      }
      if (next.last_key >= probe_key && next.last_key <= kMaxKey) {
        last_key = next.last_key.value_or(probe_key);
        distance = 0;
      }
    }
    return first.is_complete;
  }

 private:
  static constexpr int64_t kMaxKey = INT64_MAX / 4;

  struct ScanResult {
    bool is_complete = false;
    std::optional<int64_t> last_key;
  };

  ScanResult copy_rows(std::string_view clauses) {
    const SqliteCursor query(source_, fmt::format("{} {}", select_sql_, clauses));
    std::optional<int64_t> last_key;
    int result = SQLITE_OK;
    while ((result = sqlite3_step(query.get_handle())) == SQLITE_ROW) {
      last_key = query.get_integer(0);
      insert_.bind({});
      for (int column = 1; column < query.get_column_count(); ++column) {
        sqlite3_bind_value(insert_.get_handle(), column, sqlite3_column_value(query.get_handle(), column));
      }
      insert_.run();
    }
    return {result == SQLITE_DONE, last_key};
  }

  SqliteConnection& source_;
  std::string select_sql_;
  std::string key_;
  SqliteCursor& insert_;
};

// The index has every column of `runs` but `is_gap`.
void copy_runs_from_index(SqliteConnection& source, SqliteConnection& target) {
  if (query_integer(source, "SELECT count(*) FROM sqlite_schema WHERE name = 'runs_by_key'") != 0) {
    SqliteCursor insert(target, fmt::format("INSERT OR IGNORE INTO runs SELECT row_id, ?2, ?3, ?4, ?5, "
                                            "code & 15 = {} FROM record_rows WHERE row_id = ?1",
                                            static_cast<int>(RecordKind::kGap)));
    TreeCopier(source, "runs INDEXED BY runs_by_key", "site_id",
               "first_row_id, row_count, site_id, epoch, first_sequence", insert)
        .copy_tree();
  }
}

// A zeroed sector can take a row's last values with its checksum. The rows that have no checksum yet are
// consecutive, since the scrubber goes in the order of their keys.
void mark_zeroed_rows(SqliteConnection& target) {
  for (const CheckedTable& table : list_checked_tables()) {
    target.execute(fmt::format(R"sql(
UPDATE {0} SET checksum = NULL WHERE checksum = {2} AND ({1}) IN (SELECT {1} FROM (
  SELECT {1}, sum(checksum = {2}) OVER (ORDER BY {1} ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS count FROM {0})
  WHERE count = 1))sql",
                               table.name, table.key_columns, kNoChecksum));
  }
}

}  // namespace

std::vector<std::string> copy_readable_rows(SqliteConnection& source, SqliteConnection& target) {
  std::vector<std::string> damaged_tables;
  target.begin_transaction();
  const int64_t version = read_schema_version(source);
  migrate_schema(target, version);
  for (Statement tables(target, kListTables); tables.step();) {
    const std::string table = tables.get_text(0);
    target.execute("DELETE FROM " + table);
    SqliteCursor insert(target, fmt::format("INSERT OR IGNORE INTO {}({}) VALUES({})", table,
                                            tables.get_text(2), tables.get_text(3)));
    if (!TreeCopier(source, table + " NOT INDEXED", tables.get_text(1), tables.get_text(2), insert)
             .copy_tree()) {
      damaged_tables.push_back(table);
      if (table == "runs") {
        copy_runs_from_index(source, target);
      }
    }
  }
  if (version == kSchemaVersion) {
    mark_zeroed_rows(target);
  }
  migrate_schema(target);
  target.commit_transaction();
  return damaged_tables;
}

// https://sqlite.org/fileformat.html#the_database_header. With a page count of 0, the file's size counts.
void copy_with_new_header(const std::filesystem::path& path, const std::filesystem::path& copy_path) {
  copy_file(path, copy_path, std::filesystem::copy_options::overwrite_existing);
  if (has_nonempty_log(path)) {
    std::filesystem::copy_file(path.string() + "-wal", copy_path.string() + "-wal");
  }
  std::array<uint32_t, 25> header{};
  std::memcpy(header.data(), "SQLite format 3", 16);
  header[4] = htobe32(0x4000'0202);  // Pages of 16 KiB, in WAL mode.
  header[5] = htobe32(0x0040'2020);  // The fixed payload fractions.
  header[11] = htobe32(4);           // The schema format.
  header[14] = htobe32(1);           // UTF-8.
  header[15] = htobe32(kSchemaVersion);
  header[17] = htobe32(kApplicationId);
  std::fstream(copy_path).write(reinterpret_cast<const char*>(header.data()), sizeof header);
}

}  // namespace stormmesh::sqlite
