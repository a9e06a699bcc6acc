#include "services/historian/sqlite/wal_lineage.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <bit>

#include "platform/support/file.h"
#include "services/historian/sqlite/sqlite_files.h"
#include "services/historian/sqlite/wal_reader.h"
#include "services/historian/store/connection.h"

namespace stormmesh::sqlite {

const char* const kWriteCommitMarker = R"sql(
UPDATE store_state SET commit_marker =
  CAST(x'FF53544D48FF53FF' || coalesce(substr(commit_marker, -8), zeroblob(8)) || randomblob(8) AS BLOB))sql";

namespace {

struct CommitMarker {
  uint64_t magic = 0;
  uint64_t previous_id = 0;  // 0 in the first.
  uint64_t id = 0;

  bool is_valid() const { return be64toh(magic) == 0xFF53544D48FF53FF; }
};

CommitMarker get_logged_marker(const WalReader& log) {
  std::array<uint8_t, sizeof(CommitMarker)> bytes{};
  std::ranges::copy(log.get_page().last(bytes.size()), bytes.begin());
  return std::bit_cast<CommitMarker>(bytes);
}

// Reads only the end of each frame, valid or not. A simulation's log has no marker, and would otherwise be
// read whole by every reader that opens its store.
bool has_any_marker(const std::filesystem::path& path, const WalHeader& header) {
  const FileDescriptor log(open((path.string() + "-wal").c_str(), O_RDONLY | O_CLOEXEC));
  const int64_t frame_size = sizeof(FrameHeader) + std::max(be32toh(header.page_size), kMinPageSize);
  CommitMarker marker;
  for (int64_t offset = sizeof header + frame_size - sizeof marker;
       pread(log.get(), &marker, sizeof marker, offset) == sizeof marker; offset += frame_size) {
    if (marker.is_valid()) {
      return true;
    }
  }
  return false;
}

// Beyond the end of the file it is zeros. nullopt if the read fails.
template <typename Value>
std::optional<Value> read_value(sqlite3_file& database, int64_t offset) {
  Value value{};
  const int result = database.pMethods->xRead(&database, &value, sizeof value, offset);
  return result == SQLITE_OK || result == SQLITE_IOERR_SHORT_READ ? std::optional(value) : std::nullopt;
}

std::optional<CommitMarker> read_marker(sqlite3_file& database, int64_t page_end) {
  return read_value<CommitMarker>(database, page_end - static_cast<int64_t>(sizeof(CommitMarker)));
}

// A flipped bit in the database's marker must not cost the commits in its -wal.
bool is_same_id(uint64_t first, uint64_t second) { return std::popcount(first ^ second) <= 4; }

bool is_continued_by(const CommitMarker& stored, const CommitMarker& logged) {
  return is_same_id(stored.id, logged.id) || is_same_id(stored.id, logged.previous_id) ||
         (logged.previous_id == 0 && !stored.is_valid());
}

int64_t read_file_size(sqlite3_file& database) {
  sqlite3_int64 size = 0;
  return database.pMethods->xFileSize(&database, &size) == SQLITE_OK ? size : -1;
}

// Byte 18 of the header is 1 in a database that has left WAL mode.
bool is_without_log(sqlite3_file& database) {
  return read_file_size(database) == 0 || read_value<uint8_t>(database, 18) == 1;
}

// From kFirstCheckedSchemaVersion on, a database has a marker. If no page has one, a checkpoint has torn the
// page that ends at `page_end`, and the log repairs it.
bool is_marker_destroyed(sqlite3_file& database, int64_t page_end, int64_t page_size) {
  constexpr int64_t kUserVersionOffset = 60;
  const int64_t size = read_file_size(database);
  // A torn first page has no valid version.
  const uint32_t version = be32toh(read_value<uint32_t>(database, kUserVersionOffset).value_or(0));
  if (size < page_end || (version != 0 && version < kFirstCheckedSchemaVersion)) {
    return false;
  }
  for (int64_t end = page_size; end <= size; end += page_size) {
    if (read_marker(database, end).value_or(CommitMarker{}).is_valid()) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool WalLineage::is_log_foreign(sqlite3_file& database, const std::filesystem::path& path) {
  // Twice, because the historian may change the journal mode or write the marker's page meanwhile.
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (!has_nonempty_log(path) || (!is_without_log(database) && !lacks_database_commit(database, path))) {
      return false;
    }
  }
  return true;
}

bool WalLineage::lacks_database_commit(sqlite3_file& database, const std::filesystem::path& path) {
  if (matched_marker_ && read_marker(database, matched_marker_->page_end).value_or(CommitMarker{}).id ==
                             matched_marker_->commit_id) {
    return false;
  }
  WalReader log(path);
  if (!has_any_marker(path, log.get_header())) {
    return false;
  }
  std::optional<CommitMarker> stored;
  int64_t page_end = 0;
  bool has_committed_marker = false;
  bool is_first_commit = false;
  for (uint32_t frame_count = 1; log.read_frame(); ++frame_count) {
    if (const CommitMarker logged = get_logged_marker(log); logged.is_valid()) {
      is_first_commit = logged.previous_id == 0;
      if (std::exchange(page_end, log.get_page_end()) != log.get_page_end()) {
        stored = read_marker(database, page_end);
      }
      if (!stored || is_continued_by(*stored, logged)) {
        matched_marker_ =
            stored && stored->is_valid() ? std::optional(MarkerPosition{page_end, stored->id}) : std::nullopt;
        return false;
      }
    }
    if (const uint32_t page_count = log.get_database_page_count(); page_count != 0) {
      // VACUUM and `.restore` move the marker, and write every page but that of SQLite's locks.
      if (std::exchange(frame_count, 0) + 1 >= page_count && !is_first_commit) {
        return false;
      }
      has_committed_marker = page_end != 0;
      is_first_commit = false;
    }
  }
  // The log has been restarted meanwhile if its header is new.
  return has_committed_marker && WalReader(path).get_header() == log.get_header() &&
         !is_marker_destroyed(database, page_end, be32toh(log.get_header().page_size));
}

}  // namespace stormmesh::sqlite
