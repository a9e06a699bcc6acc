// The historian's transactional store, on SQLite or PostgreSQL. Failures throw std::runtime_error.
//
// Statements are in the SQL that both accept, with parameters written `?` or `?N`. The records have a layout
// of their own in each, behind RecordTable.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "services/historian/store/connection.h"
#include "services/historian/store/store_location.h"

namespace stormmesh {

class Database {
 public:
  using Access = StoreAccess;

  // Throws InputError if `location` holds something else than a historian's store of a known version.
  Database(const StoreLocation& location, Access access);

  // `sql` may hold several statements, and no parameters.
  void execute(const std::string& sql) { connection_->execute(sql); }
  const StoreLocation& get_location() const { return location_; }
  Connection& get_connection() { return *connection_; }
  // Only once the schema exists.
  RecordTable& get_records();
  // As RecordTable::scan_rows. Throws DamagedRecordError in place of a damaged row.
  void scan_records(const RecordFilter& filter, const RecordVisitor& visit);
  // For the historian, whose memory mirrors the store: from now on a transaction fails unless the store is as
  // the last one left it. A restore under a running historian changes the content and not the file.
  void count_commits();

 private:
  friend class Transaction;

  StoreLocation location_;
  std::optional<int64_t> commit_count_;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<RecordTable> records_;
};

// For a store that the user has named: every failure is an InputError.
Database open_input_store(const StoreLocation& location, StoreAccess access);

// For an SQLite store that no historian will open again, so that it can be read without write access. Does
// nothing while another connection has it open.
void leave_wal_mode(const std::filesystem::path& path);

// CRC-32C. It is the same for the values that are bound and for those that either store returns.
int32_t compute_values_checksum(std::span<const SqlValue> values);

class Statement {
 public:
  Statement(Connection& connection, std::string_view sql) : cursor_(connection.prepare(sql)) {}
  Statement(Database& database, std::string_view sql) : Statement(database.get_connection(), sql) {}

  // Restarts the statement with these parameters.
  template <typename... Values>
  Statement& bind(const Values&... values) {
    cursor_->bind(std::array<SqlValue, sizeof...(Values)>{make_sql_value(values)...});
    return *this;
  }

  // Runs a statement that returns no rows. In a transaction, its failure may show as late as the commit.
  template <typename... Values>
  void run(const Values&... values) {
    bind(values...).cursor_->run();
  }

  // For a CheckedTable. `values` are a row's columns in order, and their checksum is one more parameter.
  template <typename... Values>
  void run_with_checksum(const Values&... values) {
    run(values..., compute_checksum(values...));
  }
  template <typename... Values>
  static int32_t compute_checksum(const Values&... values) {
    return compute_values_checksum(std::array<SqlValue, sizeof...(Values)>{make_sql_value(values)...});
  }

  // False after the last row.
  bool step() { return cursor_->step(); }

  // For integers and enumerations.
  template <typename Value = int64_t>
  Value get(int column) const {
    return cursor_->get<Value>(column);
  }
  std::optional<int64_t> get_optional(int column) const { return cursor_->get_optional(column); }
  double get_real(int column) const { return cursor_->get_real(column); }
  float get_float(int column) const { return static_cast<float>(get_real(column)); }
  std::span<const uint8_t> get_bytes(int column) const { return cursor_->get_bytes(column); }
  std::string get_text(int column) const { return cursor_->get_text(column); }

 private:
  template <typename Value>
  static SqlValue make_sql_value(const Value& value) {
    if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
      return static_cast<int64_t>(value);
    } else if constexpr (std::is_floating_point_v<Value>) {
      return static_cast<double>(value);
    } else if constexpr (std::is_same_v<Value, std::optional<int64_t>>) {
      return value ? SqlValue(*value) : SqlValue();
    } else if constexpr (std::is_convertible_v<Value, std::string_view>) {
      return std::string_view(value);
    } else {
      return std::span<const uint8_t>(value);
    }
  }

  std::unique_ptr<Cursor> cursor_;
};

// Writers take turns, so a transaction may read before it writes. Rolls back on destruction unless committed.
class Transaction {
 public:
  explicit Transaction(Database& database);
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction() { database_.get_connection().abort_transaction(); }

  void commit();

 private:
  Database& database_;
};

// The first column of the first row of `sql`, on a Database or a Connection.
int64_t query_integer(auto& database, std::string_view sql) {
  Statement query(database, sql);
  return query.step() ? query.get(0) : 0;
}

}  // namespace stormmesh
