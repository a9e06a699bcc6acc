// A LiveState that the test writes, as SCADA and Prometheus get it.
#include "operations/scada/node_state.h"

#include <gmock/gmock.h>

#include <cmath>
#include <set>
#include <sstream>

#include "operations/dashboard/metrics.h"
#include "operations/scada/node_state_reader.h"

namespace stormmesh::scada {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

// A line of sites. Site 1 meters the outfall A, and site 2 the outfalls B and C.
class NodeStateTest : public testing::Test {
 protected:
  static constexpr SiteIndex kSiteCount = 300;

  NodeStateTest() {
    city_.sites.resize(kSiteCount);
    state_.statuses.resize(kSiteCount, {.time_ms = 0, .depth_m = 0.3F});
    for (SiteIndex site = 0; site < kSiteCount; ++site) {
      city_.sites[site].name = "S" + std::to_string(site);
      if (site > 0) {
        city_.sites[site].neighbours.push_back(site - 1);
        city_.sites[site - 1].neighbours.push_back(site);
      }
    }
    for (const char* name : {"A", "B", "C"}) {
      city_.model.nodes.emplace_back().name = name;
    }
    city_.discharge_classes.assign(3, DischargeClass::kRiver);
    city_.logger_by_node = {1, 2, 2};
    city_.sites[1].totaliser_nodes = {0};
    city_.sites[2].totaliser_nodes = {1, 2};
  }

  void raise_alarm(SiteIndex site, AlarmCode code) {
    state_.statuses[site].alarm_bits |= get_alarm_bit(code);
  }

  // `site` is kNoSite for the node. A null value is the string "null".
  std::pair<MetricValue, Quality> read_metric(SiteIndex site, std::string_view name) const {
    const NodeState node = make_node_state(state_, city_, {});
    const std::vector<Metric>& metrics = site == kNoSite ? node.metrics : node.devices.at(site).metrics;
    const Metric& metric = metrics.at(std::ranges::find(metrics, name, &Metric::name) - metrics.begin());
    return {metric.is_null ? kNull : metric.value, metric.quality};
  }

  std::vector<std::string> list_alarm_series(std::string_view name = "stormmesh_active_alarm") const {
    std::vector<std::string> series;
    std::istringstream lines(format_metrics(state_, city_));
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with(name)) {
        series.push_back(line.substr(name.size()));
      }
    }
    return series;
  }

  static inline const MetricValue kNull = std::string("null");
  City city_;
  LiveState state_{.phase = RunPhase::kRunning};
};

TEST_F(NodeStateTest, RainIsALowerBoundWhileItsSiteCannotLogOrHasABacklog) {
  for (SiteIndex site = 0; site < 3; ++site) {
    city_.sites[site].rain_gauge = site;
    state_.rain_gauges.push_back({.site = site, .logged_ms = 0});
  }
  raise_alarm(1, AlarmCode::kLogFailure);
  state_.statuses[2].backlog_since_ms = 0;
  EXPECT_THAT(read_metric(0, "Rain/Last Hour"), FieldsAre(MetricValue(0.0), Quality::kGood));
  EXPECT_THAT(read_metric(1, "Rain/Last Hour"), FieldsAre(MetricValue(0.0), Quality::kBad));
  for (SiteIndex site = 0; site < 3; ++site) {
    EXPECT_EQ(read_metric(site, "Rain/Is Lower Bound").first, MetricValue(site > 0)) << site;
  }
}

TEST_F(NodeStateTest, ASuspectOrRejectedLevelIsBad) {
  raise_alarm(1, AlarmCode::kSuspectSensor);
  state_.statuses[2].depth_m = NAN;
  EXPECT_THAT(read_metric(0, "Level"), FieldsAre(MetricValue(0.3), Quality::kGood));
  EXPECT_THAT(read_metric(1, "Level"), FieldsAre(MetricValue(0.3), Quality::kBad));
  EXPECT_THAT(read_metric(2, "Level"), FieldsAre(kNull, Quality::kBad));
}

TEST_F(NodeStateTest, AnOldStatusOfAReachableSiteIsGood) {
  state_.time_ms = 3'600'000;
  EXPECT_EQ(read_metric(0, "Level").second, Quality::kGood);
  state_.statuses[0].reachability = Reachability::kSilent;
  EXPECT_EQ(read_metric(0, "Level").second, Quality::kStale);
}

TEST_F(NodeStateTest, AfterARestartASiteIsStaleUntilItHasAnswered) {
  state_.phase = RunPhase::kCatchingUp;
  state_.statuses[1].catch_up_stage = CatchUpStage::kUnknown;
  EXPECT_EQ(read_metric(0, "Level").second, Quality::kGood);
  EXPECT_EQ(read_metric(1, "Level").second, Quality::kStale);
  EXPECT_EQ(read_metric(kNoSite, "Alarm Counts/high").second, Quality::kStale);
  state_.statuses[1].catch_up_stage = CatchUpStage::kReporting;
  EXPECT_EQ(read_metric(1, "Level").second, Quality::kGood);
  EXPECT_EQ(read_metric(kNoSite, "Outfalls/A/Volume").first, kNull);
}

TEST_F(NodeStateTest, ASilentMeterNeverReadsAsNoSpill) {
  state_.silent_outfalls = {1};
  EXPECT_THAT(read_metric(kNoSite, "Outfalls/B/Spilling"), FieldsAre(kNull, Quality::kBad));
  EXPECT_EQ(read_metric(kNoSite, "Outfalls/B/Volume").second, Quality::kBad);
  EXPECT_THAT(read_metric(kNoSite, "Outfalls/C/Spilling"), FieldsAre(MetricValue(false), Quality::kGood));
}

TEST_F(NodeStateTest, AnOutfallWithOnlyALevelSpillsWithNoVolume) {
  city_.logger_by_node[0] = kNoSiteIndex;
  state_.nodes_without_counter = {0};
  raise_alarm(1, AlarmCode::kSpill);
  EXPECT_THAT(read_metric(kNoSite, "Outfalls/A/Spilling"), FieldsAre(MetricValue(true), Quality::kGood));
  EXPECT_THAT(read_metric(kNoSite, "Outfalls/A/Volume"), FieldsAre(kNull, Quality::kBad));
  EXPECT_THAT(list_alarm_series(), ElementsAre(R"({alarm="spill",site="S1",outfall="A",priority="high"} 1)"));
}

TEST_F(NodeStateTest, ASpillAtOneOfTwoOutfallsIsUnknownUntilItsRecordArrives) {
  raise_alarm(2, AlarmCode::kSpill);
  EXPECT_THAT(read_metric(kNoSite, "Outfalls/B/Spilling"), FieldsAre(kNull, Quality::kBad));
  EXPECT_THAT(list_alarm_series(),
              ElementsAre(R"({alarm="spill",site="S2",outfall="B or C",priority="high"} 1)"));
  state_.spills = {{.site = 2, .node = 2, .total_ml = 1'500'000, .is_spilling = true}};
  EXPECT_THAT(read_metric(kNoSite, "Outfalls/B/Spilling"), FieldsAre(MetricValue(false), Quality::kGood));
  EXPECT_THAT(read_metric(kNoSite, "Outfalls/C/Volume"), FieldsAre(MetricValue(1.5), Quality::kGood));
  EXPECT_THAT(list_alarm_series(), ElementsAre(R"({alarm="spill",site="S2",outfall="C",priority="high"} 1)"));
}

TEST_F(NodeStateTest, ADeadGatewayIsOneSeriesForAllTheSitesBehindIt) {
  city_.sites[0].name = "a\"b\\";
  state_.statuses[0].reachability = Reachability::kDown;
  for (SiteStatus& status : std::span(state_.statuses).subspan(1)) {
    status.reachability = Reachability::kCutOff;
    status.blocking_site = 0;
  }
  EXPECT_THAT(list_alarm_series(),
              ElementsAre(R"({alarm="down",site="a\"b\\",outfall="",priority="high"} 300)"));
  EXPECT_EQ(read_metric(kNoSite, "Alarm Counts/high").first, MetricValue(int64_t{1}));
}

TEST_F(NodeStateTest, EachOfNeighbouringFailuresKeepsItsOwnSeries) {
  for (const SiteIndex site : {5, 7, 6}) {
    raise_alarm(site, AlarmCode::kPlcFailure);
  }
  EXPECT_THAT(list_alarm_series(),
              ElementsAre(R"({alarm="plc_failure",site="S5",outfall="",priority="medium"} 3)",
                          R"({alarm="plc_failure",site="S6",outfall="",priority="medium"} 3)",
                          R"({alarm="plc_failure",site="S7",outfall="",priority="medium"} 3)"));
}

TEST_F(NodeStateTest, AConsequenceIsRaisedButNotActive) {
  raise_alarm(5, AlarmCode::kHighLevel);
  raise_alarm(6, AlarmCode::kFlood);
  EXPECT_THAT(list_alarm_series(), ElementsAre(R"({alarm="flood",site="S6",outfall="",priority="high"} 2)"));
  EXPECT_THAT(list_alarm_series("stormmesh_raised_alarm"),
              ElementsAre(R"({alarm="flood",site="S6",outfall=""} 1)",
                          R"({alarm="high_level",site="S5",outfall=""} 1)"));
}

TEST_F(NodeStateTest, OnlyASpillHasTheStartOfItsOccurrence) {
  raise_alarm(1, AlarmCode::kSpill);
  raise_alarm(6, AlarmCode::kFlood);
  state_.statuses[1].alarm_raised_ms[static_cast<size_t>(AlarmCode::kSpill)] = 45'000;
  EXPECT_THAT(list_alarm_series("stormmesh_spill_start_seconds"), ElementsAre(R"({site="S1"} 45)"));
}

TEST_F(NodeStateTest, AnAlarmFromBeforeTheHistoriansBootHasNoSeries) {
  raise_alarm(1, AlarmCode::kSpill);
  state_.statuses[1].catch_up_stage = CatchUpStage::kUnknown;
  EXPECT_THAT(list_alarm_series(), IsEmpty());
  EXPECT_THAT(list_alarm_series("stormmesh_site_reporting"), testing::Contains(R"({site="S1"} 0)"));
}

TEST_F(NodeStateTest, ShelvingEndsASeriesAndAcknowledgingDoesNot) {
  raise_alarm(5, AlarmCode::kStuckActuator);
  state_.alarm_actions = {{AlarmActionKind::kAcknowledge, {"stuck_actuator", 5, 0}}};
  EXPECT_THAT(list_alarm_series(), testing::SizeIs(1));
  state_.alarm_actions = {{AlarmActionKind::kShelve, {"stuck_actuator", 5}, "alice", 0, 1000}};
  EXPECT_THAT(list_alarm_series(), IsEmpty());
  EXPECT_THAT(list_alarm_series("stormmesh_raised_alarm"), IsEmpty());
  EXPECT_THAT(list_alarm_series("stormmesh_shelved_alarm"),
              ElementsAre(R"({alarm="stuck_actuator",site="S5"} 1)"));
  EXPECT_EQ(read_metric(5, "Alarms/stuck_actuator").first, MetricValue(true));
}

TEST_F(NodeStateTest, AnAlarmOfTheStoreHasNoSite) {
  state_.store_alarms = {{.kind = StoreAlarmKind::kBackupNeeded}};
  EXPECT_THAT(list_alarm_series(),
              ElementsAre(R"({alarm="backup_needed",site="",outfall="",priority="medium"} 1)"));
  EXPECT_EQ(read_metric(kNoSite, "Historian/Alarms/backup_needed").first, MetricValue(true));
  EXPECT_EQ(read_metric(kNoSite, "Historian/Alarms/no_standby").first, MetricValue(false));
}

TEST(TimeConverter, IgnoresJitterAndFollowsAStepOfEitherClock) {
  TimeConverter times;
  times.synchronise_clocks({.phase = RunPhase::kRunning, .time_ms = 60'000, .clock_speed = 10}, 1'006'000);
  EXPECT_EQ(times.convert_to_unix_ms(50'000), 1'005'000);
  times.synchronise_clocks({.phase = RunPhase::kRunning, .time_ms = 70'000, .clock_speed = 10}, 1'009'000);
  times.synchronise_clocks({.phase = RunPhase::kWaiting}, 1'100'000);
  EXPECT_EQ(times.convert_to_unix_ms(50'000), 1'005'000);
  times.synchronise_clocks({.phase = RunPhase::kRunning, .time_ms = 80'000, .clock_speed = 10}, 2'008'000);
  EXPECT_EQ(times.convert_to_unix_ms(80'000), 2'008'000);
}

TEST(EscapeName, KeepsLettersAndEscapesWhatATopicCannotHold) {
  EXPECT_EQ(escape_name("Næsby_1.a-b 排"), "Næsby_1.a-b 排");
  EXPECT_EQ(escape_name("a+/#%2F"), "a%2B%2F%23%252F");
  EXPECT_EQ(escape_name(std::string_view("\0\x1F\x7F", 3)), "%00%1F%7F");
  // Latin-1, a C1 control, a surrogate and a noncharacter.
  EXPECT_EQ(escape_name("N\xE6s\xC2\x85\xED\xA0\x80\xEF\xBF\xBE"), "N%E6s%C2%85%ED%A0%80%EF%BF%BE");
}

TEST(EscapeName, GivesDifferentResultsForAllNamesOfTwoBytes) {
  std::set<std::string> results;
  for (int bytes = 0; bytes < 65'536; ++bytes) {
    results.insert(escape_name(std::string{static_cast<char>(bytes), static_cast<char>(bytes >> 8)}));
  }
  EXPECT_EQ(results.size(), 65'536);
}

TEST(RebirthRequest, NoTruncatedOrDamagedPayloadIsReadPastItsEnd) {
  const Metric metric{std::string(kRebirthMetricName), true};
  const std::string payload = encode_payload({.metrics = {&metric}});
  EXPECT_TRUE(is_rebirth_request(payload));
  for (size_t size = 1; size < payload.size(); ++size) {
    std::vector<char> bytes(payload.begin(), payload.begin() + size);
    EXPECT_FALSE(is_rebirth_request({bytes.data(), size}));
    for (int value = 0; value < 256; ++value) {
      bytes.back() = static_cast<char>(value);
      EXPECT_FALSE(is_rebirth_request({bytes.data(), size}));
    }
  }
}

TEST_F(NodeStateTest, ASiteIsStaleAfterAnOutageUntilItsNextStatus) {
  state_.statuses[5].returned_ms = 1'200'000;
  EXPECT_EQ(read_metric(5, "Level").second, Quality::kStale);
  EXPECT_EQ(read_metric(kNoSite, "Reachability/S5").first, MetricValue(std::string("unknown")));
  state_.statuses[5].time_ms = 1'190'000;
  EXPECT_EQ(read_metric(5, "Level").second, Quality::kGood);
}

// Every read of its store blocks until `resumption` is set.
class FrozenSource final : public WatchSource {
 public:
  explicit FrozenSource(std::shared_future<void> resumption) : resumption_(std::move(resumption)) {}

  const City& get_city() const override { return city_; }
  std::filesystem::path get_directory() const override { return {}; }
  PageJson describe_heading() const override { return {}; }
  StoreLocation get_store_location() const override {
    EXPECT_EQ(resumption_.wait_for(std::chrono::seconds(60)), std::future_status::ready);
    throw std::runtime_error("the store has resumed");
  }
  std::optional<LiveClock> read_clock() const override { return std::nullopt; }
  std::unique_ptr<OrderLink> open_order_link() const override { return nullptr; }

 private:
  City city_;
  std::shared_future<void> resumption_;
};

TEST(NodeStateReader, AFrozenStoreMakesTheValuesStaleWithoutBlockingTheBridge) {
  std::promise<void> resumption;
  NodeStateReader reader(std::make_unique<FrozenSource>(resumption.get_future().share()));
  for (int count = 0; count < 2; ++count) {
    const NodeState node = reader.read_state();
    EXPECT_EQ(node.metrics.front().quality, Quality::kStale);
    EXPECT_EQ(node.metrics.back().value, MetricValue(std::string("waiting")));
  }
  resumption.set_value();
}

}  // namespace
}  // namespace stormmesh::scada
