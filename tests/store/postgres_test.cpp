// P2 on PostgreSQL: nothing is acknowledged before a synchronous standby has it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <csignal>
#include <future>

#include "common/postgres_server.h"
#include "platform/support/input_error.h"
#include "services/historian/postgres/postgres_session.h"
#include "services/historian/store/database.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr const char* kCancelWait =
    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

constexpr const char* kSleepStatement = "SELECT FROM pg_sleep(100)";

class Failover : public testing::Test {
 protected:
  // The historian must overrule this default.
  PostgresUri make_uri() const {
    primary.run_sql("ALTER ROLE historian SET synchronous_commit = off");
    return PostgresServer::make_uri(standby.get_host() + "," + primary.get_host());
  }

  PostgresServer primary;
  PostgresServer standby{&primary};
  TestHistorian store{make_uri()};
};

TEST_F(Failover, P2NothingAcknowledgedIsLostWhenThePrimaryDiesUnderLoad) {
  const uint32_t order_id = store.historian->submit_order(0, {1, 0, OrderAction::kLockout, 0, 0, "crew"})->id;
  const std::jthread killer([&] {
    primary.wait_for_row("SELECT FROM record_rows WHERE sequence = 100");
    primary.crash();
  });
  const auto commit_for_ever = [&] {
    for (uint32_t sequence = 1;; ++sequence) {
      store.commit_reading(sequence);
    }
  };
  EXPECT_THROW(commit_for_ever(), std::runtime_error);
  const uint32_t acknowledged_count = store.acknowledged_item_count;
  ASSERT_GE(acknowledged_count, 99);

  EXPECT_THROW(store.restart(), std::runtime_error);
  standby.run_sql("SELECT pg_promote()");
  store.restart();
  const RecordKey last_key = store.historian->get_last_key(0);
  EXPECT_GE(last_key.sequence, acknowledged_count);
  store.commit_reading(last_key.sequence + 1);
  EXPECT_EQ(read_all_records(store.location).size(), last_key.sequence + 1);
  EXPECT_EQ(HistorianReader(store.location).read_spill_totals()[0][0], last_key.sequence);
  EXPECT_EQ(HistorianReader(store.location).read_orders().at(0).id, order_id);
}

TEST_F(Failover, P2AReaderSeesWhatTheStandbyHasNotReplayed) {
  standby.run_sql("SELECT pg_wal_replay_pause()");
  standby.wait_for_row("SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'");
  store.commit_reading(1);
  EXPECT_EQ(read_all_records(store.location).size(), 1);
}

// Known bug (OR9): the historian has one connection, whose every commit waits for the standby.
TEST_F(Failover, ALockoutWaitsForADeadStandby) {
  standby.crash();
  auto canceller = std::async(std::launch::async, [&] { primary.wait_for_row(kCancelWait); });
  EXPECT_NONFATAL_FAILURE(
      EXPECT_NO_THROW(store.historian->submit_order(0, {1, 0, OrderAction::kLockout, 0, 0, "crew"})),
      "committed locally");
  canceller.get();
}

TEST_F(Failover, P2ACancelledWaitForTheStandbyAcknowledgesNothing) {
  store.commit_reading(1);
  standby.crash();
  auto canceller = std::async(std::launch::async, [&] { primary.wait_for_row(kCancelWait); });
  EXPECT_THAT([&] { store.commit_reading(2); },
              ThrowsMessage<std::runtime_error>(HasSubstr("committed locally")));
  canceller.get();
  EXPECT_EQ(store.acknowledged_item_count, 1);
  // The primary shows the record, so a new boot would take its copy for a duplicate and acknowledge it.
  ASSERT_EQ(read_all_records(store.location).size(), 2);
  canceller = std::async(std::launch::async, [&] { primary.wait_for_row(kCancelWait); });
  EXPECT_THAT([&] { store.restart(); }, ThrowsMessage<std::runtime_error>(HasSubstr("committed locally")));
  canceller.get();

  standby.start();
  store.restart();
  primary.crash();
  standby.run_sql("SELECT pg_promote()");
  EXPECT_EQ(read_all_records(store.location).size(), 2);
}

// The first standby was copied before its primary had `synchronous_standby_names`, and the second after.
TEST_F(Failover, P2APromotedServerCommitsUnderAnAlarmUntilItHasAStandby) {
  store.commit_reading(1);
  EXPECT_THAT(store.list_alarms(), IsEmpty());
  const auto fail_over = [&](PostgresServer& old_primary, const PostgresServer& new_primary,
                             uint32_t sequence) {
    old_primary.crash();
    new_primary.run_sql("SELECT pg_promote()");
    store.location = new_primary.get_uri();
    store.restart();
    store.commit_reading(sequence);
    run_sql(store.location,
            "INSERT INTO kinds VALUES(100 + " + std::to_string(sequence) + ", 'as the dashboard')");
    EXPECT_EQ(read_all_records(store.location).size(), sequence);
    EXPECT_THAT(store.list_alarms(), ElementsAre("no_standby"));
  };
  fail_over(primary, standby, 2);
  standby.run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'");
  PostgresServer second_standby(&standby);
  store.commit_full_scrub();
  EXPECT_THAT(store.list_alarms(), IsEmpty());
  fail_over(standby, second_standby, 3);

  // From now on, no commit may complete without the new standby.
  PostgresServer third_standby(&second_standby);
  store.commit_full_scrub();
  EXPECT_THAT(store.list_alarms(), IsEmpty());
  third_standby.crash();
  auto canceller = std::async(std::launch::async, [&] { second_standby.wait_for_row(kCancelWait); });
  store.now_ms += 60'000;
  EXPECT_THAT([&] { store.commit_reading(4); },
              ThrowsMessage<std::runtime_error>(HasSubstr("committed locally")));
  canceller.get();
}

TEST(Postgres, ASendToAFrozenServerTimesOut) {
  const PostgresServer server;
  postgres::Session session(server.get_uri(), StoreAccess::kReadWrite);
  const auto query_pid = [&](size_t byte_count) {
    const std::string bytes(byte_count, 'x');
    const std::array parameters{postgres::Parameter(std::string_view(bytes))};
    return static_cast<pid_t>(
        session.query("SELECT pg_backend_pid(), length($1::BYTEA)", parameters).get_integer(0, 0));
  };
  constexpr size_t kByteCount = 8'000'000;  // More than a socket's buffer.
  const pid_t pid = query_pid(kByteCount);
  ASSERT_GT(pid, 1);
  ASSERT_EQ(kill(pid, SIGSTOP), 0);
  auto result = std::async(std::launch::async, query_pid, kByteCount).share();
  EXPECT_EQ(result.wait_for(std::chrono::minutes(5)), std::future_status::ready);
  kill(pid, SIGCONT);
  EXPECT_THAT([&] { result.get(); }, ThrowsMessage<std::runtime_error>(HasSubstr("no reply within 30 s")));
}

TEST(Postgres, AStatementMayTakeLongerThanTheReplyTimeout) {
  const PostgresServer server;
  postgres::Session session(server.get_uri(), StoreAccess::kReadWrite);
  EXPECT_EQ(session.query("SELECT 7 FROM pg_sleep(35)", {}).get_integer(0, 0), 7);
}

// Stops the backend of `connection` inside `run_statement`, which must execute kSleepStatement.
void expect_timeout_at_frozen_backend(const PostgresServer& server, Connection& connection,
                                      const std::function<void()>& run_statement) {
  const std::unique_ptr<Cursor> cursor = connection.prepare("SELECT pg_backend_pid()");
  ASSERT_TRUE(cursor->step());
  const auto pid = static_cast<pid_t>(cursor->get_integer(0));
  ASSERT_GT(pid, 1);
  auto result = std::async(std::launch::async, run_statement).share();
  server.wait_for_row("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
  ASSERT_EQ(kill(pid, SIGSTOP), 0);
  EXPECT_EQ(result.wait_for(std::chrono::minutes(2)), std::future_status::ready);
  kill(pid, SIGCONT);
  EXPECT_THAT([&] { result.get(); }, ThrowsMessage<std::runtime_error>(HasSubstr("no reply within 30 s")));
}

TEST(Postgres, ACancellableReaderTimesOutAtAFrozenBackend) {
  const PostgresServer server;
  const TestHistorian store{server.get_uri()};
  Database database(store.location, StoreAccess::kReadOnly);
  Connection& connection = database.get_connection();
  connection.set_cancellation_check([] { return false; });
  expect_timeout_at_frozen_backend(server, connection,
                                   [&] { connection.scan_query(kSleepStatement, [](const Row&) {}); });
}

// A migration and a command renew the timeout of every statement.
TEST(Postgres, ARenewedTimeoutEndsAtAFrozenBackend) {
  const PostgresServer server;
  Database database(server.get_uri(), StoreAccess::kHistorian);
  Connection& connection = database.get_connection();
  expect_timeout_at_frozen_backend(server, connection, [&] { connection.execute(kSleepStatement); });
}

// The timeout is 30 s, and each MB of the database allows its renewal for another second.
TEST(Postgres, KnownBugAFrozenBackendOutlastsTheReplyTimeout) {
  const PostgresServer server;
  Database database(server.get_uri(), StoreAccess::kHistorian);
  Connection& connection = database.get_connection();
  const auto start = std::chrono::steady_clock::now();
  expect_timeout_at_frozen_backend(server, connection, [&] { connection.execute(kSleepStatement); });
  const double wait_s = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(wait_s, 45), "wait_s");
}

TEST(Postgres, ARunningHistorianAwaitsAScanButTimesOutAtAFrozenBackend) {
  const PostgresServer server;
  Database database(server.get_uri(), StoreAccess::kHistorian);
  Connection& connection = database.get_connection();
  connection.create_schema();
  connection.update_standby_state();
  int row_count = 0;
  connection.scan_query("SELECT FROM pg_sleep(35)", [&](const Row&) { ++row_count; });
  EXPECT_EQ(row_count, 1);
  expect_timeout_at_frozen_backend(server, connection, [&] { connection.prepare(kSleepStatement)->step(); });
}

TEST_F(Failover, ACommitThatWaitsForADeadStandbyTimesOut) {
  standby.crash();
  EXPECT_THAT([&] { store.commit_reading(1); },
              ThrowsMessage<std::runtime_error>(HasSubstr("no reply within 30 s")));
  EXPECT_EQ(store.acknowledged_item_count, 0);
}

TEST(Postgres, ErrorsNameTheCauseAndNotThePassword) {
  const PostgresServer server;
  const PostgresUri uri{server.get_uri().text + "&password=hidden"};
  const auto matches = [](const char* cause) {
    return testing::AllOf(HasSubstr(cause), Not(HasSubstr("hidden")));
  };
  EXPECT_THAT([&] { HistorianReader{uri}; }, ThrowsMessage<InputError>(matches("no historian has written")));
  const TestHistorian first(uri);
  EXPECT_THAT([&] { TestHistorian{uri}; }, ThrowsMessage<std::runtime_error>(matches("another historian")));
  server.run_sql("UPDATE stormmesh_schema SET version = 99");
  EXPECT_THAT([&] { HistorianReader{uri}; }, ThrowsMessage<InputError>(matches("schema version is 99")));
}

}  // namespace
}  // namespace stormmesh::test
