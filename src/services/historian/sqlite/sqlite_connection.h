// The embedded store: one SQLite file.
#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <limits>
#include <memory>

#include "platform/support/file.h"
#include "services/historian/sqlite/wal_lineage.h"
#include "services/historian/store/connection.h"

namespace stormmesh::sqlite {

class SqliteConnection final : public Connection {
 public:
  SqliteConnection(std::filesystem::path path, StoreAccess access);
  // An empty temporary database, whose errors start with `name`.
  explicit SqliteConnection(std::filesystem::path name);
  ~SqliteConnection() override;

  std::string get_name() const override { return path_.string(); }
  std::unique_ptr<Cursor> prepare(std::string_view sql) override;
  void execute(const std::string& sql) override;
  void scan_query(const std::string& sql, const RowHandler& handle_row) override;
  void begin_snapshot() override { execute("BEGIN DEFERRED"); }
  void begin_transaction() override { execute("BEGIN IMMEDIATE"); }
  void commit_transaction() override;
  void abort_transaction() noexcept override;
  bool has_malformed_predecessor() const override;
  void reject_malformed_store() override;
  void repair_indexes(std::span<const SiteIndex> sites) override;
  bool bypass_damaged_indexes() override;
  std::vector<std::string> bypass_damaged_pages() override;
  bool has_failed_read() const override { return has_failed_read_; }
  bool is_temporary_copy() const override;
  void discard_cached_pages() override { sqlite3_db_release_memory(get_handle()); }
  void expect_reopening() override { sqlite3_busy_timeout(get_handle(), 0); }
  void create_schema() override;
  std::unique_ptr<RecordTable> open_records() override;

  // For `result`, a return code of SQLite.
  void check_result(int result) const {
    if (result != SQLITE_OK && result != SQLITE_ROW && result != SQLITE_DONE) {
      throw_error();
    }
  }
  sqlite3* get_handle() const { return handle_.get(); }
  // Only a connection with StoreAccess::kSimulation starts without the index of runs by key.
  bool has_key_index() const { return access_ != StoreAccess::kSimulation; }
  void create_key_index();
  void leave_wal_mode() const noexcept;
  // Whether the path now names another file than the one that is open.
  bool is_replaced() const;
  // For a scan of many sites.
  void enlarge_cache();

 private:
  void open_file(const std::string& name, int flags);
  void reopen_without_write_access();
  void open_temporary_copy();
  bool is_damaged();
  bool has_stale_log() const;
  void disable_final_checkpoint() const;
  void check_structure();
  bool has_columns_of_version(int64_t version);
  bool is_malformed() const;
  bool is_header_zeroed() const;
  void repair_or_replace_file();
  [[noreturn]] void replace_malformed_file() const;
  [[noreturn]] void throw_error() const;

  std::filesystem::path path_;
  std::filesystem::path file_path_;  // follow_links of `path_`. SQLite keeps the -wal beside this one.
  StoreAccess access_;
  bool is_simulation_;
  bool needs_salvage_ = false;  // No query is valid before bypass_damaged_pages.
  bool has_passed_integrity_check_ = false;
  bool has_failed_read_ = false;
  mutable bool has_suspect_index_ = false;  // A query has met corruption, and the structure is intact.
  mutable WalLineage lineage_;
  FileDescriptor lock_;  // Before `handle_`, so that it is closed after it.
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> handle_{nullptr, sqlite3_close};
};

class SqliteCursor final : public Cursor {
 public:
  SqliteCursor(const SqliteConnection& connection, std::string_view sql);

  void bind(std::span<const SqlValue> values) override;
  void run() override { step(); }
  bool step() override {
    const int result = sqlite3_step(get_handle());
    connection_.check_result(result);
    return result == SQLITE_ROW;
  }

  int get_column_count() const override { return sqlite3_column_count(get_handle()); }
  SqlValue get_value(int column) const override;
  bool is_null(int column) const override { return sqlite3_column_type(get_handle(), column) == SQLITE_NULL; }
  int64_t get_integer(int column) const override { return sqlite3_column_int64(get_handle(), column); }
  // SQLite stores NaN as NULL.
  double get_real(int column) const override {
    return is_null(column) ? std::numeric_limits<double>::quiet_NaN()
                           : sqlite3_column_double(get_handle(), column);
  }
  std::span<const uint8_t> get_bytes(int column) const override;

  sqlite3_stmt* get_handle() const { return handle_.get(); }

 private:
  const SqliteConnection& connection_;
  std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> handle_{nullptr, sqlite3_finalize};
};

}  // namespace stormmesh::sqlite
