// Owning wrappers for SQLite's connection and statement handles. Failures throw std::runtime_error.
#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

namespace stormmesh {

class Database {
 public:
  enum class Access : uint8_t { kReadOnly, kReadWrite };

  Database(const std::filesystem::path& path, Access access);

  // `sql` may hold several statements, and no parameters.
  void execute(const std::string& sql);
  // For `result`, a return code of SQLite.
  void check_result(int result) const {
    if (result != SQLITE_OK && result != SQLITE_ROW && result != SQLITE_DONE) {
      throw_error();
    }
  }

  sqlite3* get_handle() const { return handle_.get(); }
  const std::filesystem::path& get_path() const { return path_; }

 private:
  [[noreturn]] void throw_error() const;

  std::filesystem::path path_;
  std::unique_ptr<sqlite3, decltype(&sqlite3_close)> handle_{nullptr, sqlite3_close};
};

class Statement {
 public:
  Statement(Database& database, std::string_view sql);

  // Restarts the statement with these parameters.
  template <typename... Values>
  Statement& bind(const Values&... values) {
    sqlite3_reset(handle_.get());
    bound_count_ = 0;
    return bind_more(values...);
  }

  // Binds the parameters after those already bound.
  template <typename... Values>
  Statement& bind_more(const Values&... values) {
    (database_.check_result(bind_value(++bound_count_, values)), ...);
    return *this;
  }

  // Runs a statement that returns no rows.
  template <typename... Values>
  void run(const Values&... values) {
    bind(values...).step();
  }

  // False after the last row.
  bool step();
  // Ends a query before its last row.
  void finish() { sqlite3_reset(handle_.get()); }

  // For integers and enumerations.
  template <typename Value = int64_t>
  Value get(int column) const {
    return static_cast<Value>(sqlite3_column_int64(handle_.get(), column));
  }
  std::optional<int64_t> get_optional(int column) const {
    return is_null(column) ? std::nullopt : std::optional(get(column));
  }
  // SQLite stores NaN as NULL, so NULL reads as NaN.
  float get_float(int column) const;
  std::span<const uint8_t> get_bytes(int column) const;
  std::string get_text(int column) const;

 private:
  bool is_null(int column) const { return sqlite3_column_type(handle_.get(), column) == SQLITE_NULL; }

  template <typename Value>
  int bind_value(int index, const Value& value) {
    sqlite3_stmt* const handle = handle_.get();
    if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
      return sqlite3_bind_int64(handle, index, static_cast<int64_t>(value));
    } else if constexpr (std::is_floating_point_v<Value>) {
      return sqlite3_bind_double(handle, index, value);
    } else if constexpr (std::is_same_v<Value, std::optional<int64_t>>) {
      return value ? bind_value(index, *value) : sqlite3_bind_null(handle, index);
    } else if constexpr (std::is_convertible_v<Value, std::string_view>) {
      const std::string_view text = value;
      // SQLite binds a null pointer as NULL, and an empty view may hold one.
      return sqlite3_bind_text(handle, index, text.empty() ? "" : text.data(), static_cast<int>(text.size()),
                               SQLITE_TRANSIENT);
    } else {
      const std::span<const uint8_t> bytes = value;
      return bytes.empty() ? sqlite3_bind_zeroblob(handle, index, 0)
                           : sqlite3_bind_blob(handle, index, bytes.data(), static_cast<int>(bytes.size()),
                                               SQLITE_TRANSIENT);
    }
  }

  Database& database_;
  int bound_count_ = 0;
  std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> handle_{nullptr, sqlite3_finalize};
};

// Inserts many rows with each statement, which halves SQLite's cost for a row.
class BulkInsert {
 public:
  // `row_sql` is one parenthesised row of parameters.
  BulkInsert(Database& database, std::string_view table, std::string_view row_sql);

  // `bind_row(statement, row)` passes the row's parameters to Statement::bind_more.
  template <typename Row, typename BindRow>
  void insert_rows(std::span<const Row> rows, const BindRow& bind_row) {
    while (!rows.empty()) {
      const size_t count = rows.size() >= kRowCount ? kRowCount : 1;
      Statement& statement = (count == 1 ? insert_one_ : insert_many_).bind();
      for (const Row& row : rows.first(count)) {
        bind_row(statement, row);
      }
      statement.step();
      rows = rows.subspan(count);
    }
  }

 private:
  static constexpr size_t kRowCount = 32;

  Statement insert_one_;
  Statement insert_many_;
};

// Rolls back on destruction unless committed.
class Transaction {
 public:
  explicit Transaction(Database& database) : database_(database) { database_.execute("BEGIN IMMEDIATE"); }
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  void commit() { database_.execute("COMMIT"); }

 private:
  Database& database_;
};

// The first column of the first row of `sql`.
int64_t query_integer(Database& database, std::string_view sql);

}  // namespace stormmesh
