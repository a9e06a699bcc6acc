#include "services/historian/postgres/postgres_session.h"

#include <fmt/format.h>
#include <poll.h>
#include <postgresql/libpq-fe.h>

#include <array>
#include <bit>
#include <limits>
#include <stdexcept>
#include <utility>

#include "platform/support/shared_library.h"

#define LIBPQ(function) STORMMESH_LOAD_FUNCTION("libpq.so.5", "libpq5", function)

namespace stormmesh::postgres {
namespace {

// A server that neither sends nor works for this long is frozen, or waits for a standby that is down.
constexpr int kReplyTimeoutMs = 30'000;
constexpr int kCancellationCheckPeriodMs = 250;
// Bounds what libpq buffers for a pipeline.
constexpr size_t kMaxQueuedCount = 512;
constexpr int kBinaryFormat = 1;
constexpr int kFetchRowCount = 8192;

// A pooler or a failover can give another session the same `pid`.
constexpr const char* kSelectProcess = R"sql(
SELECT pid, CAST(extract(epoch FROM backend_start) * 1e6 AS BIGINT) FROM pg_stat_activity
WHERE pid = pg_backend_pid())sql";

// A process that waits for its client has lost the connection. A commit may wait for a connected standby for
// as long as the transaction took, since the standby has to write as much. A frozen process is `active`
// too, so a statement gets 30 s and the time to process the whole database at 1 MB/s.
constexpr const char* kSelectWorkingProcess = R"sql(
SELECT FROM pg_stat_activity
WHERE pid = $1 AND CAST(extract(epoch FROM backend_start) * 1e6 AS BIGINT) = $2
  AND state = 'active' AND wait_event_type IS DISTINCT FROM 'Client'
  AND extract(epoch FROM now() - query_start) < 30 + pg_database_size(datid) / 1e6
  AND (wait_event IS DISTINCT FROM 'SyncRep'
       OR (now() - query_start < query_start - xact_start AND EXISTS (SELECT FROM pg_stat_replication))))sql";

// A value of `target_session_attrs`. A standby confirms a commit before it replays it, so a reader there
// could miss acknowledged records.
const char* get_server_role(StoreAccess access) {
  if (access == StoreAccess::kStandby) {
    return "standby";
  }
  return access == StoreAccess::kReadOnly ? "primary" : "read-write";
}

}  // namespace

void Result::Deleter::operator()(pg_result* handle) const { LIBPQ(PQclear)(handle); }

int Result::get_row_count() const { return LIBPQ(PQntuples)(get_handle()); }

int Result::get_column_count() const { return LIBPQ(PQnfields)(get_handle()); }

SqlValue Result::get_value(int row, int column) const {
  // The OIDs of the built-in types are fixed.
  enum TypeOid : Oid { kBigint = 20, kSmallint = 21, kInteger = 23, kReal = 700 };
  if (is_null(row, column)) {
    return {};
  }
  switch (LIBPQ(PQftype)(get_handle(), column)) {
    case kBigint:
    case kSmallint:
    case kInteger:
      return get_integer(row, column);
    case kReal:
      return get_real(row, column);
    default:
      return view_as_text(get_bytes(row, column));
  }
}

bool Result::is_null(int row, int column) const { return LIBPQ(PQgetisnull)(get_handle(), row, column) != 0; }

std::span<const uint8_t> Result::get_bytes(int row, int column) const {
  return {reinterpret_cast<const uint8_t*>(LIBPQ(PQgetvalue)(get_handle(), row, column)),
          static_cast<size_t>(LIBPQ(PQgetlength)(get_handle(), row, column))};
}

// Big-endian two's complement, of any width.
int64_t Result::get_integer(int row, int column) const {
  const std::span<const uint8_t> bytes = get_bytes(row, column);
  uint64_t value = !bytes.empty() && bytes[0] >= 0x80 ? UINT64_MAX : 0;
  for (const uint8_t byte : bytes) {
    value = value << 8 | byte;
  }
  return static_cast<int64_t>(value);
}

double Result::get_real(int row, int column) const {
  if (is_null(row, column)) {
    return std::numeric_limits<double>::quiet_NaN();
  }
  const int64_t bits = get_integer(row, column);
  return get_bytes(row, column).size() == sizeof(double) ? std::bit_cast<double>(bits)
                                                         : std::bit_cast<float>(static_cast<uint32_t>(bits));
}

Parameter::Parameter(const SqlValue& value) {
  std::visit(
      [this]<typename Value>(const Value& content) {
        if constexpr (std::is_arithmetic_v<Value>) {
          bytes = fmt::to_string(content);
        } else if constexpr (!std::is_same_v<Value, std::monostate>) {
          bytes.emplace(content.begin(), content.end());
          is_binary = true;
        }
      },
      value);
}

void Session::Deleter::operator()(pg_conn* handle) const { LIBPQ(PQfinish)(handle); }

// libpq takes the last value of each keyword, so the URI overrides these defaults.
Session::Session(const PostgresUri& uri, StoreAccess access, TimeoutRenewal renewal)
    : uri_(uri), access_(access) {
  const std::array<const char*, 6> keywords{"fallback_application_name", "connect_timeout",
                                            "tcp_user_timeout", "target_session_attrs", "dbname"};
  const std::array<const char*, 6> values{"stormmesh", "5", "15000", get_server_role(access),
                                          uri.text.c_str()};
  handle_.reset(LIBPQ(PQconnectdbParams)(keywords.data(), values.data(), /*expand_dbname=*/1));
  if (LIBPQ(PQstatus)(handle_.get()) != CONNECTION_OK) {
    fail(LIBPQ(PQerrorMessage)(handle_.get()));
  }
  name_ = fmt::format("PostgreSQL database {} at {}:{}", LIBPQ(PQdb)(get_handle()),
                      LIBPQ(PQhost)(get_handle()), LIBPQ(PQport)(get_handle()));
  LIBPQ(PQsetNoticeReceiver)(get_handle(), handle_notice, this);
  // A blocking send has no timeout, so a frozen server would hold a large COPY for ever.
  check_call(LIBPQ(PQsetnonblocking)(get_handle(), 1) == 0 ? 1 : 0);
  execute("SET client_min_messages = warning");
  const Result process = query(kSelectProcess, {});
  process_id_ = process.get_integer(0, 0);
  start_us_ = process.get_integer(0, 1);
  renewal_ = renewal;
}

void Session::handle_notice(void* session, const pg_result* notice) {
  const char* severity = LIBPQ(PQresultErrorField)(notice, PG_DIAG_SEVERITY_NONLOCALIZED);
  if (severity != nullptr && std::string_view(severity) == "WARNING") {
    static_cast<Session*>(session)->warning_ = LIBPQ(PQresultErrorMessage)(notice);
  }
}

pg_conn* Session::get_handle() {
  if (!handle_) {
    fail("the connection was closed after a failure");
  }
  return handle_.get();
}

bool Session::is_in_transaction() const {
  return handle_ && LIBPQ(PQtransactionStatus)(handle_.get()) != PQTRANS_IDLE;
}

Result Session::execute(const std::string& sql) {
  finish_queue();
  check_call(LIBPQ(PQsendQuery)(get_handle(), sql.c_str()));
  return receive_last_result();
}

Result Session::query(const std::string& sql, std::span<const Parameter> parameters) {
  finish_queue();
  send_statement(prepare(sql), parameters);
  return receive_last_result();
}

void Session::scan_query(const std::string& sql, const RowHandler& handle_row) {
  const bool needs_transaction = !is_in_transaction();
  execute(fmt::format("{} DECLARE scan BINARY NO SCROLL CURSOR FOR {}",
                      needs_transaction ? "BEGIN READ ONLY;" : "", sql));
  const auto end_scan = [&] { execute(needs_transaction ? "COMMIT" : "CLOSE scan"); };
  try {
    for (int row_count = kFetchRowCount; row_count == kFetchRowCount;) {
      is_fetching_ = true;
      const Result result = execute(fmt::format("FETCH {} FROM scan", kFetchRowCount));
      is_fetching_ = false;
      row_count = result.get_row_count();
      for (int row = 0; row < row_count; ++row) {
        handle_row(ResultRow(result, row));
      }
    }
  } catch (...) {
    // The caller may go on after an exception of `handle_row`, such as that for a damaged row.
    if (handle_) {
      end_scan();
    }
    throw;
  }
  end_scan();
}

void Session::queue_statement(const std::string& sql, std::span<const Parameter> parameters) {
  const std::string& name = prepare(sql);
  check_call(LIBPQ(PQenterPipelineMode)(get_handle()));
  send_statement(name, parameters);
  if (++queued_count_ == kMaxQueuedCount) {
    finish_queue();
  }
}

void Session::copy_rows(const std::string& sql, std::span<const uint8_t> data) {
  finish_queue();
  check_call(LIBPQ(PQsendQuery)(get_handle(), sql.c_str()));
  receive_result();
  send_copy_message([&] {
    return LIBPQ(PQputCopyData)(get_handle(), reinterpret_cast<const char*>(data.data()),
                                static_cast<int>(data.size()));
  });
  send_copy_message([&] { return LIBPQ(PQputCopyEnd)(get_handle(), nullptr); });
  receive_last_result();
}

// On a non-blocking connection, `queue_message` returns 0 while libpq's buffer is full.
void Session::send_copy_message(const std::function<int()>& queue_message) {
  int result = queue_message();
  if (result == 0) {
    while (flush_output()) {
      wait_for_socket(true);
    }
    result = queue_message();
  }
  check_call(result);
}

const std::string& Session::prepare(const std::string& sql) {
  const auto [entry, is_new] = statement_names_.try_emplace(sql, fmt::to_string(statement_names_.size()));
  if (is_new) {
    finish_queue();
    check_call(LIBPQ(PQsendPrepare)(get_handle(), entry->second.c_str(), sql.c_str(), 0, nullptr));
    receive_last_result();
  }
  return entry->second;
}

void Session::send_statement(const std::string& name, std::span<const Parameter> parameters) {
  std::vector<const char*> values;
  std::vector<int> sizes;
  std::vector<int> formats;
  for (const auto& [bytes, is_binary] : parameters) {
    values.push_back(bytes ? bytes->c_str() : nullptr);
    sizes.push_back(bytes ? static_cast<int>(bytes->size()) : 0);
    formats.push_back(is_binary ? kBinaryFormat : 0);
  }
  check_call(LIBPQ(PQsendQueryPrepared)(get_handle(), name.c_str(), static_cast<int>(values.size()),
                                        values.data(), sizes.data(), formats.data(), kBinaryFormat));
}

void Session::finish_queue() {
  if (queued_count_ == 0) {
    return;
  }
  check_call(LIBPQ(PQpipelineSync)(get_handle()));
  for (; queued_count_ > 0; --queued_count_) {
    receive_last_result();
  }
  receive_result();  // PGRES_PIPELINE_SYNC.
  check_call(LIBPQ(PQexitPipelineMode)(get_handle()));
}

// Returns whether output remains.
bool Session::flush_output() {
  const int result = LIBPQ(PQflush)(get_handle());
  check_call(result >= 0 ? 1 : 0);
  return result == 1;
}

void Session::wait_for_socket(bool has_output) {
  pollfd socket{LIBPQ(PQsocket)(get_handle()), static_cast<int16_t>(has_output ? POLLIN | POLLOUT : POLLIN),
                0};
  for (int silent_ms = 0; poll(&socket, 1, kCancellationCheckPeriodMs) == 0;) {
    silent_ms += kCancellationCheckPeriodMs;
    if (silent_ms >= kReplyTimeoutMs && is_server_working()) {
      silent_ms = 0;
    } else if (poll(&socket, 1, 0) != 0) {
      break;  // The statement has ended meanwhile.
    }
    if (silent_ms >= kReplyTimeoutMs || (is_cancelled_ && is_cancelled_())) {
      fail(fmt::format("no reply within {} s; the server is frozen, or its synchronous standby is down",
                       silent_ms / 1000.0));
    }
  }
  check_call(LIBPQ(PQconsumeInput)(get_handle()));
}

bool Session::is_server_working() {
  if (renewal_ == TimeoutRenewal::kNone || (renewal_ == TimeoutRenewal::kScans && !is_fetching_)) {
    return false;
  }
  try {
    Session probe(uri_, access_, TimeoutRenewal::kNone);
    probe.is_cancelled_ = is_cancelled_;
    return probe.query(kSelectWorkingProcess, std::array{Parameter(process_id_), Parameter(start_us_)})
               .get_row_count() > 0;
  } catch (const std::runtime_error&) {
    return false;
  }
}

Result Session::receive_result() {
  for (bool has_output = flush_output(); has_output || LIBPQ(PQisBusy)(get_handle()) != 0;
       has_output = flush_output()) {
    wait_for_socket(has_output);
  }
  Result result(LIBPQ(PQgetResult)(get_handle()));
  if (result.get_handle() != nullptr) {
    const ExecStatusType status = LIBPQ(PQresultStatus)(result.get_handle());
    if (status == PGRES_FATAL_ERROR || status == PGRES_BAD_RESPONSE) {
      fail(LIBPQ(PQresultErrorMessage)(result.get_handle()));
    }
  }
  if (!warning_.empty()) {
    fail(warning_);
  }
  return result;
}

// libpq ends the results of each command with a null pointer.
Result Session::receive_last_result() {
  Result last;
  for (Result result = receive_result(); result.get_handle() != nullptr; result = receive_result()) {
    last = std::move(result);
  }
  return last;
}

void Session::check_call(int result) {
  if (result != 1) {
    fail(LIBPQ(PQerrorMessage)(handle_.get()));
  }
}

void Session::fail(std::string message) {
  close();
  message.erase(message.find_last_not_of('\n') + 1);
  throw std::runtime_error(fmt::format("{}: {}", name_, message));
}

}  // namespace stormmesh::postgres
