#include "services/historian/sqlite/sqlite_connection.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <stdexcept>
#include <utility>

#include "platform/support/input_error.h"
#include "services/historian/sqlite/run_repair.h"
#include "services/historian/sqlite/sqlite_files.h"
#include "services/historian/sqlite/sqlite_records.h"
#include "services/historian/sqlite/sqlite_salvage.h"
#include "services/historian/sqlite/sqlite_schema.h"
#include "services/historian/store/alarm_actions.h"
#include "services/historian/store/database.h"

namespace stormmesh::sqlite {
namespace {

// Writers wait for each other. Readers wait only for a change of journal mode, at start-up and shutdown.
constexpr int kBusyTimeoutMs = 10'000;

// In WAL mode only `synchronous = FULL` syncs at each commit; NORMAL may lose commits on power loss.
constexpr const char* kWriterSettings =
    "PRAGMA synchronous = FULL; PRAGMA cache_size = -16384; PRAGMA cell_size_check = ON";
// A scan fills the cache, which is then most of the memory of a report. See journal/report-truth.md.
constexpr const char* kReaderSettings = "PRAGMA cache_size = -4096";
// A scan of many sites reads every row that is not packed, by site and so from random pages. This holds those
// of 2,400 sites.
constexpr const char* kScanSettings = "PRAGMA cache_size = -98304";
constexpr const char* kHistorianSettings =
    "PRAGMA page_size = 16384; PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 2048";
// A simulation only appends, so a larger cache would only make its memory grow with the run. Its commits need
// no sync: an interrupted run resumes from a checkpoint, which holds a synced copy.
constexpr const char* kSimulationSettings = "PRAGMA cache_size = -1024; PRAGMA synchronous = OFF";
// With `row_count`, a scan in key order need not read the table of runs.
constexpr const char* kKeyIndex =
    "CREATE INDEX IF NOT EXISTS runs_by_key ON runs(site_id, epoch, first_sequence, row_count)";

// It does not compare the indexes with their tables.
constexpr const char* kFindDamage = "SELECT 1 FROM pragma_quick_check(1) WHERE quick_check != 'ok'";

constexpr const char* kFindDamageOrDifferingIndex =
    "SELECT 1 FROM pragma_integrity_check(1) WHERE integrity_check != 'ok'";

// A start checks a file of up to this size whole, in about 0.2 s.
constexpr int64_t kMaxCheckedByteCount = 32 << 20;
// Of a larger file it checks the free list, with `sqlite_schema`, and the tables that do not grow with the
// history. The start or the scrubbers read the others.
constexpr const char* kFindDamageInSmallTables = R"sql(
SELECT 1 FROM (VALUES ('sqlite_schema'), ('sites'), ('actuators'), ('totalisers'), ('kinds'), ('details'),
  ('held_records'), ('conflicts'), ('statuses'), ('heartbeat'), ('lacking_sites'), ('store_state'),
  ('store_alarms'), ('meter_ledgers'), ('order_reports'), ('replicated_keys'), ('run_summaries'),
  ('peer_restores'), ('sites_with_open_gaps'), ('earliest_horizons')),
  pragma_quick_check(column1)
WHERE column1 IN (SELECT name FROM sqlite_schema UNION SELECT 'sqlite_schema') AND quick_check != 'ok')sql";

// The SQL function compute_checksum, for integers.
void compute_sql_checksum(sqlite3_context* context, int argument_count, sqlite3_value** arguments) {
  std::vector<SqlValue> values;
  for (sqlite3_value* argument : std::span(arguments, argument_count)) {
    values.emplace_back(int64_t{sqlite3_value_int64(argument)});
  }
  sqlite3_result_int(context, compute_values_checksum(values));
}

// `query` returns a row only for damage.
bool has_damage(sqlite3* handle, const char* query) {
  const auto abort_at_row = [](void*, int, char**, char**) { return 1; };
  const int result = sqlite3_exec(handle, query, abort_at_row, nullptr, nullptr);
  return result == SQLITE_ABORT || result == SQLITE_CORRUPT;
}

bool has_io_error(sqlite3* handle) {
  int error_number = 0;
  sqlite3_file_control(handle, "main", SQLITE_FCNTL_LAST_ERRNO, &error_number);
  // The -wal file has its own error number.
  sqlite3_file* log = nullptr;
  sqlite3_file_control(handle, "main", SQLITE_FCNTL_JOURNAL_POINTER, &log);
  if (error_number == 0 && log != nullptr && log->pMethods != nullptr &&
      log->pMethods->xFileControl != nullptr) {
    log->pMethods->xFileControl(log, SQLITE_FCNTL_LAST_ERRNO, &error_number);
  }
  return error_number != 0;
}

// Null if none is open.
sqlite3_file* find_file(sqlite3* handle) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(handle, "main", SQLITE_FCNTL_FILE_POINTER, &file);
  return file != nullptr && file->pMethods != nullptr ? file : nullptr;
}

std::set<std::string> list_columns(Connection& connection) {
  std::set<std::string> columns;
  for (Statement query(connection,
                       "SELECT tables.name || '.' || columns.name || ' ' || pk FROM sqlite_schema AS tables, "
                       "pragma_table_info(tables.name) AS columns WHERE tables.type = 'table'");
       query.step();) {
    columns.insert(query.get_text(0));
  }
  return columns;
}

// SQLite binds a null pointer as NULL, and an empty view may hold one.
int bind_value(sqlite3_stmt* statement, int index, const SqlValue& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    return sqlite3_bind_int64(statement, index, *integer);
  }
  if (const auto* real = std::get_if<double>(&value)) {
    return sqlite3_bind_double(statement, index, *real);
  }
  if (const auto* text = std::get_if<std::string_view>(&value)) {
    return sqlite3_bind_text64(statement, index, text->empty() ? "" : text->data(), text->size(),
                               SQLITE_TRANSIENT, SQLITE_UTF8);
  }
  if (const auto* bytes = std::get_if<std::span<const uint8_t>>(&value)) {
    return bytes->empty()
               ? sqlite3_bind_zeroblob(statement, index, 0)
               : sqlite3_bind_blob64(statement, index, bytes->data(), bytes->size(), SQLITE_TRANSIENT);
  }
  return sqlite3_bind_null(statement, index);
}

}  // namespace

SqliteConnection::SqliteConnection(std::filesystem::path path, StoreAccess access)
    : path_(std::move(path)),
      file_path_(follow_links(path_)),
      access_(access == StoreAccess::kSalvage ? StoreAccess::kReadOnly : access),
      is_simulation_(access == StoreAccess::kSimulation) {
  const bool is_salvage = std::exchange(access, access_) == StoreAccess::kSalvage;
  const bool is_historian = access >= StoreAccess::kHistorian;
  open_file(absolute(file_path_), access == StoreAccess::kReadOnly
                                      ? SQLITE_OPEN_READONLY
                                      : SQLITE_OPEN_READWRITE | (is_historian ? SQLITE_OPEN_CREATE : 0));
  if (access == StoreAccess::kHistorian) {
    lock_ = lock_database(file_path_);
    remove_unwritable_empty_log(file_path_);
    // While the -wal and -shm exist, a reader needs no write access.
    int is_persistent = 1;
    sqlite3_file_control(get_handle(), "main", SQLITE_FCNTL_PERSIST_WAL, &is_persistent);
  }
  const bool is_log_stale = has_stale_log();
  if (is_log_stale && !is_historian) {
    throw std::runtime_error(fmt::format(
        "{}: {}-wal belongs to a file that this one has replaced; start the historian, which sets it aside",
        path_.string(), file_path_.string()));
  }
  if (is_log_stale) {
    rename_database_files(file_path_, "stale", {"-wal", "-shm"});
  }
  if (access == StoreAccess::kReadOnly) {
    reopen_without_write_access();
  }
  needs_salvage_ = is_salvage && is_damaged();
  if (needs_salvage_) {
    return;
  }
  const int64_t version = read_schema_version(*this);
  execute(access == StoreAccess::kReadOnly ? kReaderSettings : kWriterSettings);
  if (access == StoreAccess::kSimulation) {
    execute(kSimulationSettings);
  }
  if (access == StoreAccess::kHistorian) {
    check_structure();
    // With a damaged name in the schema, every start would fail at the first statement that uses it.
    if (version >= kFirstCheckedSchemaVersion && !has_columns_of_version(version)) {
      replace_malformed_file();
    }
  }
  if (is_historian) {
    execute(kHistorianSettings);
  } else if (version == 0) {
    throw InputError(fmt::format("{}: no historian has written to this database", path_.string()));
  } else if (version < kSchemaVersion && access == StoreAccess::kReadWrite) {
    // The historian that has it open would fail on the new tables.
    throw_outdated_schema_error(get_name(), version);
  } else if (version < kSchemaVersion) {
    open_temporary_copy();
    begin_transaction();
    migrate_schema(*this);
    commit_transaction();
  }
}

SqliteConnection::SqliteConnection(std::filesystem::path name)
    : path_(std::move(name)), file_path_(path_), access_(StoreAccess::kReadOnly), is_simulation_(false) {
  open_file("", SQLITE_OPEN_READWRITE);
}

// The checkpoint moves every commit into the database itself. A failure loses nothing. A historian's file
// stays in WAL mode, because the change back to it waits for every reader, and would block the next start.
SqliteConnection::~SqliteConnection() {
  if (is_replaced()) {
    disable_final_checkpoint();
  } else if (access_ >= StoreAccess::kHistorian) {
    if (has_suspect_index_) {
      try {
        repair_or_replace_file();
      } catch (...) {
        return;  // The next connection meets the damage again, or a new file.
      }
    }
    for (const char* sql : {kKeyIndex, "PRAGMA synchronous = FULL", "PRAGMA wal_checkpoint(TRUNCATE)"}) {
      sqlite3_exec(get_handle(), sql, nullptr, nullptr, nullptr);
    }
    if (is_simulation_) {
      leave_wal_mode();
    }
  }
}

void SqliteConnection::leave_wal_mode() const noexcept {
  sqlite3_exec(get_handle(), "PRAGMA busy_timeout = 0; PRAGMA journal_mode = DELETE", nullptr, nullptr,
               nullptr);
}

// An absolute path is never taken for a URI.
void SqliteConnection::open_file(const std::string& name, int flags) {
  sqlite3* handle = nullptr;
  const int result =
      sqlite3_open_v2(name.c_str(), &handle, flags | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_URI, nullptr);
  handle_.reset(handle);
  check_result(result);
  sqlite3_busy_timeout(handle, kBusyTimeoutMs);
  check_result(sqlite3_create_function(handle, "compute_checksum", -1, SQLITE_UTF8 | SQLITE_DETERMINISTIC,
                                       nullptr, compute_sql_checksum, nullptr, nullptr));
}

// A file in WAL mode opens only if its -wal file exists or can be created, or if it is declared immutable
// (https://sqlite.org/wal.html#readonly). Without a -wal file it has no writer, and holds every commit.
void SqliteConnection::reopen_without_write_access() {
  const std::string path = absolute(file_path_);
  const int result = sqlite3_exec(get_handle(), "PRAGMA schema_version", nullptr, nullptr, nullptr);
  if ((result == SQLITE_CANTOPEN || result == SQLITE_READONLY) && !std::filesystem::exists(path + "-wal")) {
    const std::span octets(reinterpret_cast<const uint8_t*>(path.data()), path.size());
    open_file(fmt::format("file:%{:02X}?immutable=1", fmt::join(octets, "%")), SQLITE_OPEN_READONLY);
  }
}

// So that a reader can migrate an old file and leave it unchanged. SQLite deletes the copy when it closes.
void SqliteConnection::open_temporary_copy() {
  auto original = std::move(handle_);
  try {
    open_file("", SQLITE_OPEN_READWRITE);
    sqlite3_backup* backup = sqlite3_backup_init(get_handle(), "main", original.get(), "main");
    if (backup == nullptr) {
      throw_error();
    }
    const int result = sqlite3_backup_step(backup, -1);
    check_result(sqlite3_backup_finish(backup));
    check_result(result);
  } catch (const std::runtime_error&) {
    handle_ = std::move(original);
    throw;
  }
}

// Whether SQLite finds damage, or the header or the schema is not that of a store.
bool SqliteConnection::is_damaged() {
  try {
    const int64_t version = read_schema_version(*this);
    enlarge_cache();
    has_passed_integrity_check_ = !has_damage(get_handle(), kFindDamageOrDifferingIndex);
    return (!has_passed_integrity_check_ && has_damage(get_handle(), kFindDamage)) ||
           (version != 0 && !has_columns_of_version(version));
  } catch (const StoreAccessError&) {
    throw;
  } catch (const std::runtime_error&) {
    return true;
  }
}

std::unique_ptr<Cursor> SqliteConnection::prepare(std::string_view sql) {
  return std::make_unique<SqliteCursor>(*this, sql);
}

void SqliteConnection::execute(const std::string& sql) {
  check_result(sqlite3_exec(get_handle(), sql.c_str(), nullptr, nullptr, nullptr));
}

void SqliteConnection::scan_query(const std::string& sql, const RowHandler& handle_row) {
  for (SqliteCursor cursor(*this, sql); cursor.step();) {
    handle_row(cursor);
  }
}

bool SqliteConnection::has_stale_log() const {
  sqlite3_file* file = find_file(get_handle());
  return file != nullptr && lineage_.is_log_foreign(*file, file_path_);
}

void SqliteConnection::disable_final_checkpoint() const {
  sqlite3_db_config(get_handle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
}

bool SqliteConnection::is_replaced() const {
  int result = 0;
  sqlite3_file_control(get_handle(), "main", SQLITE_FCNTL_HAS_MOVED, &result);
  // A reader may have a temporary copy open, which the log does not belong to. A simulation's commits have
  // no marker, so the search for one would read the whole log.
  return result != 0 || (access_ != StoreAccess::kReadOnly && !is_simulation_ && has_stale_log());
}

// In WAL mode SQLite goes on writing to a file that has been deleted or replaced, or that its link no longer
// names.
void SqliteConnection::commit_transaction() {
  if (std::error_code error; is_replaced() || (file_path_ != path_ && !is_temporary_copy() &&
                                               !equivalent(path_, file_path_, error))) {
    throw std::runtime_error(
        fmt::format("{}: the file was deleted or replaced while it was open", get_name()));
  }
  // A simulation's file must not depend on chance, and leaves WAL mode when it closes.
  if (!is_simulation_ && query_integer(*this, "PRAGMA user_version") >= kFirstCheckedSchemaVersion) {
    execute(kWriteCommitMarker);
  }
  execute("COMMIT");
}

void SqliteConnection::abort_transaction() noexcept {
  if (sqlite3_get_autocommit(get_handle()) == 0) {
    sqlite3_exec(get_handle(), "ROLLBACK", nullptr, nullptr, nullptr);
  }
}

void SqliteConnection::create_schema() {
  migrate_schema(*this);
  // A row whose name is damaged cannot be deleted while the index has the true name.
  execute("REINDEX sites_by_name");
  // No scrubber reads these. `runs_by_key` is large, so it is rebuilt only after it has shown damage.
  execute("CREATE INDEX IF NOT EXISTS gaps_by_site ON runs(site_id) WHERE is_gap");
  execute(kAlarmActionIndexes);
  execute("REINDEX gaps_by_site; REINDEX status_history_by_time; REINDEX alarm_actions");
  execute(has_key_index() ? kKeyIndex : "DROP INDEX IF EXISTS runs_by_key");
}

void SqliteConnection::repair_indexes(std::span<const SiteIndex> sites) {
  if (!are_runs_consistent(*this, sites)) {
    repair_runs_and_indexes(*this);
  }
}

bool SqliteConnection::bypass_damaged_indexes() {
  if (has_passed_integrity_check_ || !has_damage(get_handle(), kFindDamageOrDifferingIndex)) {
    return false;
  }
  try {
    open_temporary_copy();
    repair_runs_and_indexes(*this);
    return true;
  } catch (const std::runtime_error&) {
    return false;  // The caller's queries read what is intact, and report the rest.
  }
}

void SqliteConnection::enlarge_cache() { execute(kScanSettings); }

std::vector<std::string> SqliteConnection::bypass_damaged_pages() {
  if (!std::exchange(needs_salvage_, false)) {
    return {};
  }
  SqliteConnection copy(fmt::format("a temporary copy of {}", get_name()));
  PageFile file(*find_file(get_handle()), file_path_);
  std::optional<std::vector<std::string>> damaged_tables = copy_readable_rows(file, copy);
  has_failed_read_ = file.has_failed_read();
  if (!damaged_tables && has_failed_read_) {
    throw StoreAccessError(fmt::format("{}: a read of the file has failed", get_name()));
  }
  if (!damaged_tables) {
    throw std::runtime_error(fmt::format("{}: no page belongs to a historian's database", get_name()));
  }
  handle_.swap(copy.handle_);
  has_passed_integrity_check_ = false;
  return *damaged_tables;
}

bool SqliteConnection::is_temporary_copy() const {
  const char* name = sqlite3_db_filename(get_handle(), "main");
  return name == nullptr || *name == '\0';
}

void SqliteConnection::reject_malformed_store() {
  if (access_ == StoreAccess::kHistorian) {
    replace_malformed_file();
  }
}

void SqliteConnection::create_key_index() {
  execute(kKeyIndex);
  access_ = StoreAccess::kHistorian;
}

std::unique_ptr<RecordTable> SqliteConnection::open_records() { return make_record_table(*this); }

void SqliteConnection::check_structure() {
  const bool is_small =
      query_integer(*this, "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size") <=
      kMaxCheckedByteCount;
  SqliteCursor check(*this, is_small ? kFindDamage : kFindDamageInSmallTables);
  if (!check.step()) {
    return;
  }
  if (is_malformed()) {
    replace_malformed_file();
  }
  throw std::runtime_error(fmt::format("{}: a read of the file has failed", path_.string()));
}

// Also false if it has a column of a later version, since `version` itself is then damaged.
bool SqliteConnection::has_columns_of_version(int64_t version) {
  std::set<std::string> columns = list_columns(*this);
  SqliteConnection reference(fmt::format("a reference schema for {}", get_name()));
  migrate_schema(reference, version);
  for (const std::string& column : list_columns(reference)) {
    if (columns.erase(column) == 0) {
      return false;
    }
  }
  migrate_schema(reference);
  return std::ranges::none_of(list_columns(reference),
                              [&](const std::string& column) { return columns.contains(column); });
}

// SQLite also reports a read that fails with EIO as corruption. So a new connection reads the file again,
// and its verdict counts only if every read has succeeded.
bool SqliteConnection::is_malformed() const {
  sqlite3* handle = nullptr;
  sqlite3_open_v2(absolute(file_path_).c_str(), &handle, SQLITE_OPEN_READONLY, nullptr);
  const std::unique_ptr<sqlite3, decltype(&sqlite3_close)> connection(handle, sqlite3_close);
  // A run that differs from its index explains an error too, and spares the check of the whole file.
  const bool has_damaged_run =
      !has_damage(handle, "SELECT 1 FROM pragma_quick_check('runs') WHERE quick_check != 'ok'") &&
      has_damage(handle, "SELECT 1 FROM pragma_integrity_check('runs') WHERE integrity_check != 'ok'");
  return !has_damaged_run && has_damage(handle, kFindDamage) && !has_io_error(handle);
}

// Any other file that is no database may be a wrong path, and stays where it is.
bool SqliteConnection::is_header_zeroed() const {
  sqlite3_file* file = find_file(get_handle());
  std::array<char, 100> header{};
  return file != nullptr && file->pMethods->xRead(file, header.data(), header.size(), 0) == SQLITE_OK &&
         header == decltype(header){};
}

void SqliteConnection::repair_or_replace_file() {
  try {
    repair_runs_and_indexes(*this);
  } catch (const std::runtime_error& error) {
    if (std::string_view(error.what()).ends_with(sqlite3_errstr(SQLITE_CORRUPT)) &&
        !has_io_error(get_handle())) {
      replace_malformed_file();
    }
  }
}

bool SqliteConnection::has_malformed_predecessor() const {
  return !is_simulation_ && !list_malformed_files(file_path_).empty();
}

// A historian would fail on the file at every start. Without it, it refills as after a disk loss.
void SqliteConnection::replace_malformed_file() const {
  disable_final_checkpoint();
  throw std::runtime_error(fmt::format(
      "{}: the database is malformed and has been moved to {}; a new one will be filled from the "
      "gateways' replicas",
      path_.string(), rename_database_files(file_path_, "malformed", {"", "-wal", "-shm"}).string()));
}

void SqliteConnection::throw_error() const {
  const std::string message = fmt::format("{}: {}", path_.string(), sqlite3_errmsg(get_handle()));
  if (access_ == StoreAccess::kHistorian && sqlite3_errcode(get_handle()) == SQLITE_CORRUPT &&
      !is_replaced()) {
    if (is_malformed()) {
      replace_malformed_file();
    }
    has_suspect_index_ = true;
  }
  if (access_ == StoreAccess::kHistorian && sqlite3_errcode(get_handle()) == SQLITE_NOTADB &&
      !is_replaced() && is_header_zeroed()) {
    replace_malformed_file();
  }
  if (const int code = sqlite3_errcode(get_handle()); code == SQLITE_CANTOPEN || code == SQLITE_IOERR ||
                                                      code == SQLITE_FULL || code == SQLITE_NOMEM ||
                                                      code == SQLITE_BUSY || has_io_error(get_handle())) {
    throw StoreAccessError(message);
  }
  throw std::runtime_error(message);
}

SqliteCursor::SqliteCursor(const SqliteConnection& connection, std::string_view sql)
    : connection_(connection) {
  sqlite3_stmt* handle = nullptr;
  connection.check_result(sqlite3_prepare_v2(connection.get_handle(), sql.data(),
                                             static_cast<int>(sql.size()), &handle, nullptr));
  handle_.reset(handle);
}

void SqliteCursor::bind(std::span<const SqlValue> values) {
  sqlite3_reset(get_handle());
  for (int index = 0; const SqlValue& value : values) {
    connection_.check_result(bind_value(get_handle(), ++index, value));
  }
}

SqlValue SqliteCursor::get_value(int column) const {
  // No connection is shared between threads, so the value needs no protection.
  sqlite3_value* value = sqlite3_column_value(get_handle(), column);
  switch (sqlite3_value_type(value)) {
    case SQLITE_NULL:
      return {};
    case SQLITE_INTEGER:
      return int64_t{sqlite3_value_int64(value)};
    case SQLITE_FLOAT:
      return sqlite3_value_double(value);
    default:
      return view_as_text(get_bytes(column));
  }
}

std::span<const uint8_t> SqliteCursor::get_bytes(int column) const {
  const auto* data = static_cast<const uint8_t*>(sqlite3_column_blob(get_handle(), column));
  return {data, static_cast<size_t>(sqlite3_column_bytes(get_handle(), column))};
}

}  // namespace stormmesh::sqlite
