// What a store implements. Its users go through database.h.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "services/historian/store/record_table.h"

namespace stormmesh {

// Both stores have the tables of this version. sqlite_schema.cpp describes them, and store_tables.cpp lists
// them.
inline constexpr int kSchemaVersion = 8;
// The first in which every table has checksums, and SQLite's commits have a marker.
inline constexpr int kFirstCheckedSchemaVersion = 6;

[[noreturn]] void throw_outdated_schema_error(const std::string& store_name, int64_t version);

// A failure that says nothing about the store's content, such as an I/O error or a full temporary directory.
class StoreAccessError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class StoreAccess : uint8_t {
  kReadOnly,
  kSalvage,    // As kReadOnly, but it may be outdated or damaged: call bypass_damaged_pages first.
  kStandby,    // As kReadOnly, but only to a PostgreSQL server that is a standby.
  kReadWrite,  // To an existing store, beside its historian.
  kHistorian,  // May create the store.
  // As kHistorian, with no reader until it closes, so that SQLite can put off its index of keys.
  kSimulation,
};

enum class StandbyState : uint8_t { kNotApplicable, kAbsent, kSynchronous };

using SqlValue = std::variant<std::monostate, int64_t, double, std::string_view, std::span<const uint8_t>>;

inline std::string_view view_as_text(std::span<const uint8_t> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// One row of a query's result.
class Row {
 public:
  virtual ~Row() = default;

  virtual int get_column_count() const = 0;
  // Of the type that is stored. Text and bytes both read as a string_view, which lasts as long as the row.
  virtual SqlValue get_value(int column) const = 0;
  virtual bool is_null(int column) const = 0;
  // NULL reads as 0, NaN and no bytes.
  virtual int64_t get_integer(int column) const = 0;
  virtual double get_real(int column) const = 0;
  virtual std::span<const uint8_t> get_bytes(int column) const = 0;

  // For integers and enumerations.
  template <typename Value = int64_t>
  Value get(int column) const {
    return static_cast<Value>(get_integer(column));
  }
  std::optional<int64_t> get_optional(int column) const {
    return is_null(column) ? std::nullopt : std::optional(get(column));
  }
  std::string get_text(int column) const { return std::string(view_as_text(get_bytes(column))); }
};

using RowHandler = std::function<void(const Row&)>;

// A prepared statement and its current row.
class Cursor : public Row {
 public:
  // Restarts the statement with copies of `values`.
  virtual void bind(std::span<const SqlValue> values) = 0;
  virtual void run() = 0;
  virtual bool step() = 0;
};

// It outlives its cursors and its record table.
class Connection {
 public:
  virtual ~Connection() = default;

  // For messages. It holds no password.
  virtual std::string get_name() const = 0;
  virtual std::unique_ptr<Cursor> prepare(std::string_view sql) = 0;
  virtual void execute(const std::string& sql) = 0;
  // Reads the rows of `sql`, which has no parameters, in bounded memory. `handle_row` must not use the
  // connection.
  virtual void scan_query(const std::string& sql, const RowHandler& handle_row) = 0;

  // A wait for a silent server calls `is_cancelled` periodically. If that returns true, the connection closes
  // and the query throws.
  virtual void set_cancellation_check(const std::function<bool()>& /*is_cancelled*/) {}

  // Every later query sees the store as the first one does, until the connection closes.
  virtual void begin_snapshot() = 0;
  // Waits for the transactions of other writers.
  virtual void begin_transaction() = 0;
  // Returns once the transaction is durable, on a synchronous standby too. After a failure it may be or not
  // be.
  virtual void commit_transaction() = 0;
  // Does nothing outside a transaction.
  virtual void abort_transaction() noexcept = 0;

  // In a transaction of the historian: whether its commit will wait for a standby.
  virtual StandbyState update_standby_state() { return StandbyState::kNotApplicable; }

  // Whether a file that was set aside as malformed lies beside the store.
  virtual bool has_malformed_predecessor() const { return false; }
  // For damage that cannot be repaired. The historian of an SQLite store sets it aside, and throws.
  virtual void reject_malformed_store() {}
  // Outside a transaction, before the damaged records of `sites` are deleted.
  virtual void repair_indexes(std::span<const SiteIndex> /*sites*/) {}
  // For a reader, before it prepares a statement: if an index differs from its table, it reads a copy with
  // new indexes from now on, and returns true.
  virtual bool bypass_damaged_indexes() { return false; }
  // With kSalvage, before the first query: if a page is damaged, it reads a copy of the readable rows.
  // Returns the tables that may have lost some.
  virtual std::vector<std::string> bypass_damaged_pages() { return {}; }
  // Whether bypass_damaged_pages met an I/O error, which may pass.
  virtual bool has_failed_read() const { return false; }
  // Whether a reader has a copy open, which no commit to the store changes.
  virtual bool is_temporary_copy() const { return false; }
  // The store will be opened again at once, so closing it need not wait for readers.
  virtual void expect_reopening() {}
  // So that the next queries read the disk.
  virtual void discard_cached_pages() {}

  // In a transaction: creates the tables, or migrates them to kSchemaVersion.
  virtual void create_schema() = 0;
  virtual std::unique_ptr<RecordTable> open_records() = 0;
};

}  // namespace stormmesh
