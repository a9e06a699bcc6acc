#include "services/historian/postgres/postgres_connection.h"

#include <fmt/format.h>

#include <cctype>

#include "platform/support/input_error.h"
#include "services/historian/postgres/postgres_records.h"
#include "services/historian/postgres/postgres_salvage.h"
#include "services/historian/postgres/postgres_schema.h"

namespace stormmesh::postgres {
namespace {

// Every query has an index, which a plan that was made for an empty table might not use. The keepalives end
// the session, and free the locks, of a machine that has died, and the connection check those of a killed
// program's statement.
constexpr const char* kSettings = R"sql(
SET default_transaction_isolation = 'read committed';
SET enable_seqscan = off;
SET enable_bitmapscan = off;
SET jit = off;
SET client_connection_check_interval = '1s';
SET lock_timeout = '10s';
SET tcp_keepalives_idle = 5;
SET tcp_keepalives_interval = 5;
SET tcp_user_timeout = '15s';
)sql";

// A server's default must not weaken a commit.
constexpr const char* kWaitForStandby = R"sql(
RESET synchronous_commit;
SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') != 'remote_apply';
)sql";

// The name of a WAL file starts with the timeline, which every promotion raises. `standby_timeline` is the
// last on which a commit waited for a standby. A role without privileges sees these columns of
// `pg_stat_replication`.
constexpr const char* kSelectStandbyState = R"sql(
SELECT current_setting('synchronous_standby_names') != '',
       standby_timeline != timeline
         AND NOT EXISTS (SELECT FROM pg_stat_replication WHERE application_name != 'pg_basebackup'),
       standby_timeline IS DISTINCT FROM timeline, timeline
FROM stormmesh_schema, left(pg_walfile_name(pg_current_wal_lsn()), 8) AS timeline)sql";

constexpr int kFirstVersionWithTimeline = 4;

// The first key of the advisory locks is "STMH". The session of the last boot may take a moment to end.
constexpr const char* kLockHistorian = R"sql(
DO $$ BEGIN
  SET LOCAL lock_timeout = '3s';
  PERFORM pg_advisory_lock(1398033736, 1);
EXCEPTION WHEN lock_not_available THEN
  RAISE 'another historian is connected, or its last commit still waits for a standby';
END $$)sql";
constexpr const char* kBeginWriting = "BEGIN; SELECT pg_advisory_xact_lock(1398033736, 2)";

// From `?` and `?N` to `$N`.
std::string convert_parameters(std::string_view sql) {
  std::string converted;
  int parameter_count = 0;
  for (size_t index = 0; index < sql.size(); ++index) {
    if (sql[index] != '?') {
      converted += sql[index];
    } else {
      const bool is_numbered = index + 1 < sql.size() && std::isdigit(sql[index + 1]) != 0;
      converted += is_numbered ? "$" : fmt::format("${}", ++parameter_count);
    }
  }
  return converted;
}

class PostgresCursor final : public Cursor {
 public:
  PostgresCursor(Session& session, std::string_view sql) : session_(session), sql_(convert_parameters(sql)) {}

  void bind(std::span<const SqlValue> values) override {
    parameters_ = std::vector<Parameter>(values.begin(), values.end());
    row_ = -1;
  }

  void run() override {
    if (session_.is_in_transaction()) {
      session_.queue_statement(sql_, parameters_);
    } else {
      step();
    }
  }

  bool step() override {
    if (row_ < 0) {
      result_ = session_.query(sql_, parameters_);
    }
    return ++row_ < result_.get_row_count();
  }

  int get_column_count() const override { return result_.get_column_count(); }
  SqlValue get_value(int column) const override { return result_.get_value(row_, column); }
  bool is_null(int column) const override { return result_.is_null(row_, column); }
  int64_t get_integer(int column) const override { return result_.get_integer(row_, column); }
  double get_real(int column) const override { return result_.get_real(row_, column); }
  std::span<const uint8_t> get_bytes(int column) const override { return result_.get_bytes(row_, column); }

 private:
  Session& session_;
  std::string sql_;
  std::vector<Parameter> parameters_;
  Result result_;
  int row_ = -1;
};

class PostgresConnection final : public Connection {
 public:
  PostgresConnection(const PostgresUri& uri, StoreAccess access)
      : session_(uri, access == StoreAccess::kSalvage ? StoreAccess::kReadOnly : access,
                 TimeoutRenewal::kNone) {
    session_.execute(kSettings);
    session_.execute(kWaitForStandby);
    if (access >= StoreAccess::kHistorian) {
      session_.execute(kLockHistorian);
    } else if (const int64_t version = read_schema_version(session_); version == 0) {
      throw InputError(fmt::format("{}: no historian has written to this database", session_.get_name()));
    } else if (access == StoreAccess::kSalvage) {
      // It is never committed, so the store is unchanged, and a temporary view waits for no standby.
      session_.execute("BEGIN");
      session_.set_timeout_renewal(TimeoutRenewal::kAllStatements);
      migrate_schema(session_);
    } else if (version < kSchemaVersion) {
      throw_outdated_schema_error(get_name(), version);
    }
    if (access >= StoreAccess::kReadWrite && read_schema_version(session_) >= kFirstVersionWithTimeline) {
      choose_commit_mode();
    }
    session_.set_timeout_renewal(TimeoutRenewal::kAllStatements);
  }

  std::string get_name() const override { return session_.get_name(); }
  std::unique_ptr<Cursor> prepare(std::string_view sql) override {
    return std::make_unique<PostgresCursor>(session_, sql);
  }
  void execute(const std::string& sql) override { session_.execute(sql); }
  void scan_query(const std::string& sql, const RowHandler& handle_row) override {
    session_.scan_query(sql, handle_row);
  }
  // A reader whose client waits for the result.
  void set_cancellation_check(const std::function<bool()>& is_cancelled) override {
    session_.set_timeout_renewal(TimeoutRenewal::kNone);
    session_.set_cancellation_check(is_cancelled);
  }
  void begin_snapshot() override { session_.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"); }
  void begin_transaction() override { session_.execute(kBeginWriting); }
  void commit_transaction() override { session_.execute("COMMIT"); }
  // Only an exception leads here, so the server may not answer a ROLLBACK.
  void abort_transaction() noexcept override {
    if (session_.is_in_transaction()) {
      session_.close();
    }
  }
  // Only a running historian calls this, after the migration. Only its scans grow with the store.
  StandbyState update_standby_state() override {
    session_.set_timeout_renewal(TimeoutRenewal::kScans);
    const Result state = choose_commit_mode();
    if (state.get_integer(0, 0) == 0 || commits_locally_) {
      return StandbyState::kAbsent;
    }
    if (state.get_integer(0, 2) != 0) {
      session_.query("UPDATE stormmesh_schema SET standby_timeline = $1",
                     std::array{Parameter(state.get_bytes(0, 3))});
    }
    return StandbyState::kSynchronous;
  }
  // These two tables have nearly all pages.
  std::vector<std::string> bypass_damaged_pages() override {
    std::vector<std::string> tables;
    for (const char* table : {"record_rows", "level_rows"}) {
      if (const PageDamage damage = bypass_unreadable_pages(session_, table); damage != PageDamage::kNone) {
        tables.emplace_back(table);
        has_failed_read_ |= damage == PageDamage::kFailedRead;
      }
    }
    return tables;
  }
  bool has_failed_read() const override { return has_failed_read_; }
  void create_schema() override {
    migrate_schema(session_);
    create_missing_indexes(session_);
  }
  std::unique_ptr<RecordTable> open_records() override { return make_record_table(session_); }

 private:
  // A promoted standby may have inherited `synchronous_standby_names`, and would then complete no commit
  // until it has a standby of its own. Promotion is the operator's decision to go on with one server, so
  // commits do not wait until a standby has connected. Returns the row of kSelectStandbyState.
  Result choose_commit_mode() {
    Result state = session_.query(kSelectStandbyState, {});
    const bool is_promoted_alone = state.get_integer(0, 1) != 0;
    if (std::exchange(commits_locally_, is_promoted_alone) != is_promoted_alone) {
      session_.execute(is_promoted_alone ? "SET synchronous_commit = local" : kWaitForStandby);
    }
    return state;
  }

  Session session_;
  bool commits_locally_ = false;
  bool has_failed_read_ = false;
};

}  // namespace

std::unique_ptr<Connection> open_connection(const PostgresUri& uri, StoreAccess access) {
  return std::make_unique<PostgresConnection>(uri, access);
}

}  // namespace stormmesh::postgres
