// One libpq connection, with a timeout on every wait. Within the TimeoutRenewal, the timeout is renewed for
// as long as a second connection finds the server at work on the statement, up to a limit that grows with
// the database.
// After any failure the connection is closed, which rolls back its transaction, and every later call fails
// too.
//
// A wait is never cancelled: PostgreSQL then reports success for a commit that no standby has, with only a
// warning. For the case that someone else cancels it, every warning is a failure.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "services/historian/store/connection.h"
#include "services/historian/store/store_location.h"

struct pg_conn;
struct pg_result;

namespace stormmesh::postgres {

// The rows of a query, in PostgreSQL's binary format.
class Result {
 public:
  explicit Result(pg_result* handle = nullptr) : handle_(handle) {}

  pg_result* get_handle() const { return handle_.get(); }
  int get_row_count() const;
  int get_column_count() const;
  SqlValue get_value(int row, int column) const;
  bool is_null(int row, int column) const;
  std::span<const uint8_t> get_bytes(int row, int column) const;
  // For SMALLINT, INTEGER, BIGINT and BOOLEAN.
  int64_t get_integer(int row, int column) const;
  // For REAL and DOUBLE PRECISION.
  double get_real(int row, int column) const;

 private:
  struct Deleter {
    void operator()(pg_result* handle) const;
  };

  std::unique_ptr<pg_result, Deleter> handle_;
};

class ResultRow final : public Row {
 public:
  ResultRow(const Result& result, int row) : result_(result), row_(row) {}

  int get_column_count() const override { return result_.get_column_count(); }
  SqlValue get_value(int column) const override { return result_.get_value(row_, column); }
  bool is_null(int column) const override { return result_.is_null(row_, column); }
  int64_t get_integer(int column) const override { return result_.get_integer(row_, column); }
  double get_real(int column) const override { return result_.get_real(row_, column); }
  std::span<const uint8_t> get_bytes(int column) const override { return result_.get_bytes(row_, column); }

 private:
  const Result& result_;
  int row_;
};

// A number as text, so that the server may infer any numeric type for it. Anything else as its bytes.
struct Parameter {
  explicit Parameter(const SqlValue& value);

  std::optional<std::string> bytes;
  bool is_binary = false;
};

// The statements that may outlast the reply timeout. The server reports a frozen process as active too, so a
// program that recovers by connecting again excludes its short statements.
enum class TimeoutRenewal : uint8_t { kAllStatements, kScans, kNone };

class Session {
 public:
  // Tries the hosts of `uri` in turn, until one is in the role that `access` needs.
  Session(const PostgresUri& uri, StoreAccess access,
          TimeoutRenewal renewal = TimeoutRenewal::kAllStatements);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  const std::string& get_name() const { return name_; }
  bool is_in_transaction() const;

  // `sql` may hold several statements, and no parameters. Only a binary cursor gives it rows that Result can
  // read.
  Result execute(const std::string& sql);
  // `sql` has parameters written `$N`. It is prepared at its first use.
  Result query(const std::string& sql, std::span<const Parameter> parameters);
  // See Connection::scan_query.
  void scan_query(const std::string& sql, const RowHandler& handle_row);
  // In a transaction: as query, without waiting for the server. A later call reports a failure.
  void queue_statement(const std::string& sql, std::span<const Parameter> parameters);
  // `sql` is a COPY FROM STDIN.
  void copy_rows(const std::string& sql, std::span<const uint8_t> data);
  // See Connection::set_cancellation_check.
  void set_cancellation_check(const std::function<bool()>& is_cancelled) { is_cancelled_ = is_cancelled; }
  void set_timeout_renewal(TimeoutRenewal renewal) { renewal_ = renewal; }
  void close() noexcept { handle_.reset(); }

 private:
  struct Deleter {
    void operator()(pg_conn* handle) const;
  };

  static void handle_notice(void* session, const pg_result* notice);
  pg_conn* get_handle();
  const std::string& prepare(const std::string& sql);
  void send_statement(const std::string& name, std::span<const Parameter> parameters);
  void finish_queue();
  void send_copy_message(const std::function<int()>& queue_message);
  bool flush_output();
  void wait_for_socket(bool has_output);
  bool is_server_working();
  Result receive_result();
  Result receive_last_result();
  void check_call(int result);
  [[noreturn]] void fail(std::string message);

  PostgresUri uri_;
  StoreAccess access_;
  TimeoutRenewal renewal_ = TimeoutRenewal::kNone;
  bool is_fetching_ = false;
  int64_t start_us_ = 0;  // Of the server's process.
  int64_t process_id_ = 0;
  std::string name_ = "PostgreSQL";
  std::string warning_;
  std::map<std::string, std::string> statement_names_;  // By SQL.
  size_t queued_count_ = 0;
  std::function<bool()> is_cancelled_;
  std::unique_ptr<pg_conn, Deleter> handle_;
};

}  // namespace stormmesh::postgres
