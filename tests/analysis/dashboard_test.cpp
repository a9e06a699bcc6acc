// `/api/state` on a store that the test writes, with a clock that the test sets.
#include "operations/dashboard/dashboard.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "common/files.h"
#include "common/postgres_server.h"
#include "common/small_city.h"
#include "log/test_gateway.h"
#include "operations/dashboard/request_clock.h"
#include "operations/deployment/city_catalogue.h"
#include "services/historian/historian.h"
#include "services/historian/ingest/site_alarms.h"
#include "services/historian/meters/meter_table.h"
#include "services/historian/store/status_rows.h"

namespace stormmesh {
namespace {

using testing::HasSubstr;

constexpr int64_t kNowMs = 1'000'000'000;

TEST(HeartbeatMonitor, FollowsTheHeartbeatAtAnyOffsetBetweenTheClocks) {
  for (const int64_t offset_ms : {0, 7000, 15'000, -15'000, 86'400'000, -86'400'000}) {
    SCOPED_TRACE(offset_ms);
    HeartbeatMonitor monitor;
    for (int64_t time_s = 0; time_s < 40; ++time_s) {
      const LiveClock clock{kNowMs + 1000 * time_s + offset_ms};
      const int64_t heartbeat_ms = kNowMs + 1000 * std::min<int64_t>(time_s, 20);
      EXPECT_EQ(monitor.add_reading(time_s, heartbeat_ms, clock), time_s > 0 || offset_ms == 0);
      if (time_s > 0 && time_s != 28) {
        EXPECT_EQ(monitor.assess_liveness(time_s, clock).has_stopped, time_s > 28) << time_s;
      }
    }
  }
}

TEST(HeartbeatMonitor, AChangeSinceAReadingOfLongAgoIsNoSignOfLife) {
  HeartbeatMonitor monitor;
  monitor.add_reading(0, kNowMs, {kNowMs});
  EXPECT_FALSE(monitor.add_reading(60, kNowMs + 10'000, {kNowMs + 60'000}));
  EXPECT_TRUE(monitor.assess_liveness(60, {kNowMs + 60'000}).has_stopped);
}

TEST(HeartbeatMonitor, AHeartbeatThatGoesBackIsAnOldCopyUntilItAdvances) {
  HeartbeatMonitor monitor;
  monitor.add_reading(0, kNowMs, {kNowMs});
  monitor.add_reading(1, 5000, {kNowMs});
  EXPECT_TRUE(monitor.assess_liveness(1, {kNowMs}).is_old_copy);
  monitor.add_reading(2, 6000, {kNowMs});
  EXPECT_THAT(monitor.assess_liveness(2, {kNowMs}), testing::FieldsAre(false, false, 6000, 0));
}

TEST(HeartbeatMonitor, ThePresentGoesOnAfterTheHeartbeatHasStopped) {
  HeartbeatMonitor monitor;
  monitor.add_reading(0, kNowMs, {kNowMs, 10});
  // The clock of `watch` has been set back meanwhile.
  EXPECT_THAT(monitor.assess_liveness(60, {0, 10}), testing::FieldsAre(true, false, kNowMs, 600'000));
  HeartbeatMonitor late_monitor;
  late_monitor.add_reading(0, kNowMs, {kNowMs + 900'000});
  EXPECT_EQ(late_monitor.assess_liveness(60, {kNowMs + 960'000}).stalled_ms, 960'000);
}

struct TestSource final : WatchSource {
  const City& get_city() const override { return city; }
  std::filesystem::path get_directory() const override { return {}; }
  PageJson describe_heading() const override { return {{"scenario", name}}; }
  std::optional<uint64_t> find_deployment_id() const override { return 1; }
  StoreLocation get_store_location() const override {
    observe_store_access();
    return store;
  }
  std::optional<LiveClock> read_clock() const override {
    observe_read();
    return clock;
  }
  std::unique_ptr<OrderLink> open_order_link() const override { throw InputError("no order link"); }

  City city = parse_city(test::make_small_city_texts());
  std::string name = "first scenario";
  StoreLocation store;
  LiveClock clock{kNowMs};
  std::function<void()> observe_read = [] {};
  std::function<void()> observe_store_access = [] {};
};

class DashboardTest : public testing::Test {
 protected:
  DashboardTest() { create_store(directory.get_path() / "historian.sqlite", 1); }

  void create_store(const StoreLocation& location, uint64_t deployment_id) {
    source.store = location;
    HistorianOptions options;
    options.keys.deployment_id = deployment_id;
    const Historian historian(location, make_catalogue(source.city), options);
    open_store().execute(fmt::format("UPDATE heartbeat SET time_ms = {}", kNowMs));
  }

  Database open_store() const { return {source.store, StoreAccess::kReadWrite}; }

  void write_first_row(const StatusRow& row) const {
    Database database = open_store();
    write_status_rows(database, {&row, 1}, 0);
  }

  // Appends a second totaliser of a river outfall to site 0, as `apply` does for a corrected or moved meter.
  void append_river_totaliser(const MeterLedger& ledger) const {
    Catalogue catalogue = make_catalogue(source.city);
    const auto& classes = source.city.discharge_classes;
    const size_t node = std::ranges::find_if(classes, is_river) - classes.begin();
    catalogue[0].totalisers.push_back({source.city.model.nodes.at(node).name, true});
    HistorianOptions options;
    options.keys.deployment_id = 1;
    const Historian historian(source.store, catalogue, options);
    Database database = open_store();
    database.execute(fmt::format("UPDATE heartbeat SET time_ms = {}", kNowMs));
    write_status_rows(
        database, std::vector<StatusRow>(catalogue.size(), {.catch_up_stage = CatchUpStage::kComplete}), 0);
    MeterTable(database).write_ledger(0, catalogue[0].totalisers.size() - 1, ledger);
  }

  std::string read_metrics() const {
    Dashboard dashboard(std::make_unique<TestSource>(source));
    return *dashboard.handle_request({.method = "GET", .target = "/metrics"}).body;
  }

  PageJson read_state() const {
    Dashboard dashboard(std::make_unique<TestSource>(source));
    return PageJson::parse(*dashboard.handle_request({.method = "GET", .target = "/api/state"}).body);
  }

  test::TemporaryDirectory directory;
  TestSource source;
};

TEST_F(DashboardTest, ALauncherThatWaitsForTheClockIsNotRunning) {
  EXPECT_EQ(read_state()["phase"], "running");
  source.clock = {.has_started = false};
  EXPECT_EQ(read_state()["phase"], "stalled");
}

TEST_F(DashboardTest, AFrequentViewerDoesNotWaitForTheNextRead) {
  const std::thread::id viewer_id = std::this_thread::get_id();
  std::atomic<bool> has_background_read = false;
  source.observe_read = [&] {
    has_background_read = has_background_read || std::this_thread::get_id() != viewer_id;
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  };
  Dashboard dashboard(std::make_unique<TestSource>(source));
  for (int request_count = 0; request_count < 500 && !has_background_read; ++request_count) {
    EXPECT_THAT(*dashboard.handle_request({.method = "GET", .target = "/api/state"}).body,
                HasSubstr("running"));
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  EXPECT_TRUE(has_background_read);
}

TEST_F(DashboardTest, AFrequentViewerDoesNotWaitForAReadThatOutlastsTheSnapshot) {
  const std::thread::id viewer_id = std::this_thread::get_id();
  std::atomic<bool> is_read_overdue = false;
  source.observe_read = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(400));
    if (std::this_thread::get_id() != viewer_id) {
      std::this_thread::sleep_for(std::chrono::milliseconds(700));
      is_read_overdue = true;
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
      is_read_overdue = false;
    }
  };
  Dashboard dashboard(std::make_unique<TestSource>(source));
  bool has_overtaken_read = false;
  for (int request_count = 0; request_count < 500 && !has_overtaken_read; ++request_count) {
    const bool was_read_overdue = is_read_overdue;
    dashboard.handle_request({.method = "GET", .target = "/api/state"});
    has_overtaken_read = was_read_overdue && is_read_overdue;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  EXPECT_TRUE(has_overtaken_read);
}

TEST_F(DashboardTest, AReadThatAPauseHasOutdatedIsRepeated) {
  constexpr int64_t kPauseMs = 7000;
  bool has_paused = false;
  source.observe_read = [&] {
    if (!std::exchange(has_paused, true)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(kPauseMs));
      open_store().execute(fmt::format("UPDATE heartbeat SET time_ms = {}", kNowMs + kPauseMs));
    }
  };
  EXPECT_EQ(read_state()["time_s"], (kNowMs + kPauseMs) / 1000);
}

TEST_F(DashboardTest, AViewerDoesNotWaitForAFrozenReadBeyondItsTimeout) {
  std::atomic<bool> is_frozen = false;
  source.observe_store_access = [&] {
    static std::once_flag once;
    std::call_once(once, [&] {
      is_frozen = true;
      is_frozen.notify_all();
      is_frozen.wait(true);
    });
  };
  Dashboard dashboard(std::make_unique<TestSource>(source));
  HttpRequest request{.method = "GET", .target = "/api/state"};
  const std::jthread first_viewer([&dashboard, request] { dashboard.handle_request(request); });
  is_frozen.wait(false);
  request.arrival_time -= std::chrono::minutes(1);
  EXPECT_THAT([&] { dashboard.handle_request(request); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("the store has not answered")));
  is_frozen = false;
  is_frozen.notify_all();
}

TEST_F(DashboardTest, AnOverrideThatHasWaitedInTransitIsNotSent) {
  Dashboard dashboard(std::make_unique<TestSource>(source));
  const std::string body = format_json({{"asset", "G"},
                                        {"action", "override"},
                                        {"setting", 0},
                                        {"duration_s", 60},
                                        {"given", describe_given_time(describe_clock(), 60'000'000)}});
  HttpRequest request{.method = "POST", .target = "/api/orders", .body = body};
  const Login login{"alice", Role::kOperator};
  EXPECT_THAT([&] { dashboard.handle_request(request, login); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("was not sent")));
  request.arrival_time -= std::chrono::minutes(1);
  EXPECT_THAT(*dashboard.handle_request(request, login).body, HasSubstr("no order link"));
}

TEST_F(DashboardTest, AnOverrideWithTheClockOfAnotherWatchIsMisdirected) {
  Dashboard dashboard(std::make_unique<TestSource>(source));
  const std::string body = format_json({{"asset", "G"},
                                        {"action", "override"},
                                        {"setting", 0},
                                        {"duration_s", 60},
                                        {"given", {{"clock_id", "another"}, {"time_us", 0}}}});
  EXPECT_EQ(dashboard
                .handle_request({.method = "POST", .target = "/api/orders", .body = body},
                                {"alice", Role::kOperator})
                .status,
            kMisdirectedStatus);
}

TEST_F(DashboardTest, AnOrderDoesNotWaitForTheStore) {
  source.observe_store_access = [] { ADD_FAILURE() << "a frozen server would block this order"; };
  Dashboard dashboard(std::make_unique<TestSource>(source));
  const HttpResponse response = dashboard.handle_request(
      {.method = "POST", .target = "/api/orders", .body = R"({"asset": "G", "action": "lockout"})"},
      {"alice", Role::kOperator});
  EXPECT_THAT(*response.body, HasSubstr("no order link"));
}

TEST_F(DashboardTest, AnOrderIsLoggedBeforeItsAnswer) {
  Dashboard dashboard(std::make_unique<TestSource>(source));
  testing::internal::CaptureStderr();
  dashboard.handle_request(
      {.method = "POST", .target = "/api/orders", .body = R"({"asset": "G\n1", "action": "lockout"})"},
      {"alice", Role::kOperator});
  EXPECT_THAT(testing::internal::GetCapturedStderr(), HasSubstr(R"(sending lockout G\n1 by "alice")"));
}

TEST_F(DashboardTest, ATimeOfArrivalFromBeforeAClockStepIsNotThePresent) {
  write_first_row({.last_received_ms = kNowMs + 7'200'000});
  EXPECT_EQ(read_state()["time_s"], kNowMs / 1000);
}

TEST_F(DashboardTest, FollowsATotaliserThatIsAppendedAfterItsStart) {
  append_river_totaliser({.total_ml = 7'000'000, .state = {.epoch = 1}});
  ASSERT_EQ(read_state()["spills"].size(), 1);
  EXPECT_EQ(read_state()["spills"][0]["total_ml"], 7'000'000);
  EXPECT_THAT(read_metrics(), testing::ContainsRegex(R"(node="[0-9]+"\} 7)"));
}

TEST_F(DashboardTest, ARetractionStartsAnotherSeriesOfTheCounter) {
  append_river_totaliser({.total_ml = 7'000'000, .retracted_ml = 65, .state = {.epoch = 1}});
  EXPECT_THAT(read_metrics(), HasSubstr(R"(",retracted_ml="65"} 7)"));
}

TEST_F(DashboardTest, RefusesTheStoreOfAnotherDeployment) {
  create_store(directory.get_path() / "other.sqlite", 2);
  EXPECT_EQ(read_state()["phase"], "waiting");
  EXPECT_THAT(read_state()["problem"].get<std::string>(), HasSubstr("deployment"));
}

TEST_F(DashboardTest, ARemovedSiteDoesNotReportAndItsAlarmEndsWithItsAcknowledgement) {
  StatusRow row{.sampled_ms = 5000, .is_complete = true};
  row.status.condition.alarm_bits = get_alarm_bit(AlarmCode::kHighLevel);
  write_first_row(row);
  EXPECT_EQ(read_state()["sites"][0]["mode"], "retired");
  EXPECT_EQ(read_state()["alarms"][0]["is_current"], false);
  Database database = open_store();
  store_alarm_actions(database, std::array{AlarmAction{.occurrence = {"high_level", 0, 5000}},
                                           AlarmAction{.occurrence = {"high_level", 0, 0}}});
  EXPECT_EQ(read_state()["alarms"].size(), 0);
}

TEST_F(DashboardTest, ARevokedSiteStaysRetiredAndOnlyTheSitesBehindItRaiseAnAlarm) {
  Database database = open_store();
  database.execute("UPDATE sites SET is_retired = 1, checksum = 0 WHERE site_id = 0");
  const std::array rows{StatusRow{.reachability = Reachability::kDown},
                        StatusRow{.reachability = Reachability::kCutOff, .cause = 0}};
  write_status_rows(database, rows, 0);
  const PageJson state = read_state();
  EXPECT_EQ(state["sites"][0]["mode"], "retired");
  EXPECT_EQ(state["sites"][1]["mode"], "cut_off");
  ASSERT_EQ(state["alarms"].size(), 1);
  EXPECT_EQ(state["alarms"][0]["alarm"], "cut_off");
}

TEST_F(DashboardTest, AMeterFaultThatOnlyTheHistorianSawIsRaisedAndThenStaysListedAsReturned) {
  for (const auto& [age_ms, state] : {std::pair{850'000, "unacknowledged"}, {950'000, "returned"}}) {
    StatusRow row;
    add_meter_alarm(row, kNowMs - age_ms);
    write_first_row(row);
    const PageJson alarms = read_state()["alarms"];
    ASSERT_EQ(alarms.size(), 1);
    EXPECT_EQ(alarms[0]["alarm"], "meter_fault");
    EXPECT_EQ(alarms[0]["state"], state);
    EXPECT_EQ(alarms[0]["occurrences"][0]["raised_ms"], kNowMs - age_ms);
  }
}

TEST_F(DashboardTest, AFallInAMetersRecordsIsListedAsAMeterFault) {
  const Catalogue catalogue = make_catalogue(source.city);
  const SiteIndex site =
      std::ranges::find_if(catalogue, [](const CatalogueSite& entry) { return !entry.totalisers.empty(); }) -
      catalogue.begin();
  HistorianOptions options{2, derive_historian_keys({}, catalogue.size()),
                           [](SiteIndex, std::span<const uint8_t>) {}};
  options.keys.deployment_id = 1;
  Historian historian(source.store, catalogue, options);
  std::array records{Record{{}, kNowMs - 10'000, RecordKind::kBoot},
                     make_overflow_record(kNowMs - 10'000, 0, SpillPhase::kIdle, 3'000'000),
                     make_overflow_record(kNowMs - 5000, 0, SpillPhase::kJump, 1'000'000)};
  for (uint32_t sequence = 0; Record & record : records) {
    record.key = {1, ++sequence};
  }
  test::TestGateway().send_records(historian, site, records);
  historian.commit(kNowMs);
  const PageJson alarms = read_state()["alarms"];
  const auto alarm = std::find_if(alarms.begin(), alarms.end(),
                                  [](const PageJson& entry) { return entry["alarm"] == "meter_fault"; });
  ASSERT_TRUE(alarm != alarms.end());
  EXPECT_EQ((*alarm)["state"], "unacknowledged");
  EXPECT_EQ((*alarm)["occurrences"][0]["raised_ms"], kNowMs - 5000);
}

TEST_F(DashboardTest, KeepsItsConnectionToPostgresUntilThatFails) {
  test::PostgresServer server;
  create_store(server.get_uri(), 1);
  StoreReader store(source);
  const auto read_backend_id = [&] {
    int64_t id = 0;
    store.read_snapshot([&](const HistorianReader& reader) {
      id = query_integer(reader.get_database(), "SELECT pg_backend_pid()");
    });
    return id;
  };
  const int64_t first_id = read_backend_id();
  EXPECT_EQ(read_backend_id(), first_id);
  server.run_sql("UPDATE heartbeat SET time_ms = 7");
  store.read_snapshot(
      [](const HistorianReader& reader) { EXPECT_EQ(reader.read_completeness().heartbeat_ms, 7); });
  server.crash();
  server.start();
  EXPECT_NE(read_backend_id(), first_id);
}

TEST_F(DashboardTest, ThePageFollowsANewRunInTheSameDirectory) {
  auto owned_source = std::make_unique<TestSource>(source);
  std::string& name = owned_source->name;
  Dashboard dashboard(std::move(owned_source));
  name = "second scenario";
  EXPECT_TRUE(dashboard.handle_request({.method = "GET", .target = "/"}).body->find(name) !=
              std::string::npos);
}

}  // namespace
}  // namespace stormmesh
