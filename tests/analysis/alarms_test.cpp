#include "operations/dashboard/alarms.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>

#include "operations/dashboard/metrics.h"
#include "operations/dashboard/operator_requests.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

// A line of sites, each the neighbour of the next.
class AlarmsTest : public testing::Test {
 protected:
  static constexpr SiteIndex kSiteCount = 300;

  AlarmsTest() {
    city_.sites.resize(kSiteCount);
    state_.statuses.resize(kSiteCount);
    for (SiteIndex site = 1; site < kSiteCount; ++site) {
      city_.sites[site].neighbours.push_back(site - 1);
      city_.sites[site - 1].neighbours.push_back(site);
    }
  }

  void set_outage(SiteIndex first, SiteIndex last, Reachability reachability,
                  SiteIndex blocking_site = kNoSite) {
    for (SiteIndex site = first; site <= last; ++site) {
      state_.statuses[site].reachability = reachability;
      state_.statuses[site].blocking_site = blocking_site;
    }
  }

  void raise_alarm(SiteIndex site, AlarmCode code, int64_t time_ms) {
    state_.statuses[site].alarm_bits |= get_alarm_bit(code);
    state_.statuses[site].alarm_raised_ms[static_cast<size_t>(code)] = time_ms;
  }

  std::vector<AlarmState> list_states() const {
    std::vector<AlarmState> states;
    std::ranges::transform(list_alarms(state_, city_), std::back_inserter(states), &Alarm::state);
    return states;
  }

  City city_;
  LiveState state_{.phase = RunPhase::kRunning};
};

TEST_F(AlarmsTest, AReplicaThatFailedInItsGatewaysOutageIsNoAlarmUnlessItStaysFailed) {
  state_.store_alarms = {{StoreAlarmKind::kReplicaFailed, 0, 300'000}};
  state_.statuses[0].returned_ms = 900'000;
  state_.time_ms = 1'140'000;
  EXPECT_THAT(list_states(), IsEmpty());
  state_.time_ms = 1'500'000;
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged));
  state_.store_alarms[0].cleared_ms = 1'140'000;
  EXPECT_THAT(list_states(), IsEmpty());
  state_.store_alarms[0].cleared_ms = 1'440'000;
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kReturned));
}

TEST_F(AlarmsTest, ADeadTrunkIsOneAlarmWithItsConsequences) {
  state_.statuses[9].mode = state_.statuses[2].mode = OperatingMode::kFallback;
  set_outage(10, 12, Reachability::kDown);
  set_outage(13, 212, Reachability::kCutOff, 12);
  const std::vector<Alarm> alarms = list_alarms(state_, city_);
  ASSERT_THAT(alarms, SizeIs(1));
  EXPECT_THAT(alarms[0].occurrences, SizeIs(3));
  EXPECT_EQ(alarms[0].priority, AlarmPriority::kHigh);
  EXPECT_THAT(alarms[0].consequences,
              ElementsAre(Pair("cut_off", SizeIs(200)), Pair("fallback", ElementsAre(9))));
}

TEST_F(AlarmsTest, NeighboursThatWereDownAtDifferentTimesAreTwoReturnedAlarms) {
  state_.statuses[5].cleared_alarms = {{"down", 1000, 2000}};
  state_.statuses[6].cleared_alarms = {{"down", 3000, 5000}};
  state_.statuses[7].cleared_alarms = {{"down", 4000, 6000}};
  const std::vector<Alarm> alarms = list_alarms(state_, city_);
  ASSERT_THAT(alarms, SizeIs(2));
  EXPECT_THAT(alarms[0].occurrences, SizeIs(2));
}

TEST_F(AlarmsTest, ALateAcknowledgementOfAnEarlierOccurrenceUndoesNothing) {
  raise_alarm(5, AlarmCode::kSpill, 2000);
  state_.alarm_actions = {{.occurrence = {"spill", 5, 2000}}, {.occurrence = {"spill", 5, 1000}}};
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kAcknowledged));
}

TEST_F(AlarmsTest, AClockThatIsSetBackDoesNotExtendAShelving) {
  raise_alarm(5, AlarmCode::kSpill, 0);
  state_.alarm_actions = {{AlarmActionKind::kShelve, {"spill", 5}, "alice", 86'400'000, 90'000'000}};
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged));
}

TEST_F(AlarmsTest, AnAlarmThatNeedsReadingsIsNotCurrentDuringAPlcFailure) {
  state_.statuses[5].time_ms = 0;
  raise_alarm(5, AlarmCode::kSpill, 0);
  raise_alarm(5, AlarmCode::kPlcFailure, 0);
  EXPECT_THAT(list_alarms(state_, city_), ElementsAre(testing::Field(&Alarm::is_current, false),
                                                      testing::Field(&Alarm::is_current, true)));
}

TEST_F(AlarmsTest, ACutOffSiteBelongsToTheDownSiteOnItsRoute) {
  set_outage(10, 10, Reachability::kDown);
  set_outage(11, 11, Reachability::kCutOff, 10);
  set_outage(12, 13, Reachability::kCutOff, 14);
  set_outage(14, 14, Reachability::kDown);
  const std::vector<Alarm> alarms = list_alarms(state_, city_);
  ASSERT_THAT(alarms, SizeIs(2));
  EXPECT_THAT(alarms[0].consequences.at("cut_off"), ElementsAre(11));
  EXPECT_EQ(alarms[0].priority, AlarmPriority::kMedium);
  EXPECT_THAT(alarms[1].consequences.at("cut_off"), ElementsAre(13, 12));
}

TEST_F(AlarmsTest, RanksByPriorityAndThenNewestFirst) {
  raise_alarm(1, AlarmCode::kSuspectSensor, 300);
  raise_alarm(3, AlarmCode::kStuckActuator, 100);
  raise_alarm(5, AlarmCode::kHighLevel, 200);
  raise_alarm(7, AlarmCode::kSpill, 0);
  std::vector<std::string> names;
  for (const Alarm& alarm : list_alarms(state_, city_)) {
    names.push_back(alarm.occurrences.front().alarm);
  }
  EXPECT_THAT(names, ElementsAre("spill", "high_level", "stuck_actuator", "suspect_sensor"));
}

TEST_F(AlarmsTest, AnAcknowledgementCoversNeitherALaterOccurrenceNorAnotherSite) {
  raise_alarm(1, AlarmCode::kHighLevel, 100);
  state_.alarm_actions = {{AlarmActionKind::kAcknowledge, {"high_level", 1, 100}}};
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kAcknowledged));
  raise_alarm(1, AlarmCode::kHighLevel, 200);
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged));
  raise_alarm(1, AlarmCode::kHighLevel, 100);
  raise_alarm(2, AlarmCode::kHighLevel, 100);
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged));
}

TEST_F(AlarmsTest, AnAcknowledgementCoversAnOutageThatAnotherHistorianDatesSlightlyDifferently) {
  set_outage(10, 10, Reachability::kDown);
  const int64_t raised_ms = list_alarms(state_, city_).at(0).occurrences.at(0).raised_ms;
  state_.alarm_actions = {{AlarmActionKind::kAcknowledge, {"down", 10, raised_ms + 300}}};
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kAcknowledged));
  state_.alarm_actions[0].occurrence.raised_ms = raised_ms - 5000;
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged));
}

TEST_F(AlarmsTest, AClearedAlarmStaysListedUntilItIsAcknowledged) {
  raise_alarm(1, AlarmCode::kHighLevel, 100);
  state_.statuses[1].alarm_bits = 0;
  state_.statuses[1].cleared_alarms = {{"high_level", 100, 200}};
  state_.time_ms = 30 * int64_t{86'400'000};
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kReturned));
  state_.alarm_actions = {{AlarmActionKind::kAcknowledge, {"high_level", 1, 100}}};
  EXPECT_THAT(list_states(), IsEmpty());
}

TEST_F(AlarmsTest, AShelvingCoversLaterOccurrencesUntilItEnds) {
  state_.alarm_actions = parse_alarm_request(
      R"({"action": "shelve", "author": "a", "duration_s": 60,
          "occurrences": [{"alarm": "high_level", "site": 1, "raised_ms": 100}]})",
      {.role = Role::kOperator}, kSiteCount, 1000);
  raise_alarm(1, AlarmCode::kHighLevel, 200);
  state_.time_ms = 60'999;
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kShelved));
  state_.time_ms = 61'000;
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged));
}

TEST_F(AlarmsTest, AShelvingStaysListedWhileItsAlarmIsNotRaised) {
  state_.statuses[1].cleared_alarms = {{"spill", 100, 200}};
  state_.store_alarms = {{StoreAlarmKind::kBackupNeeded, kNoSite, 100, 300}};
  state_.alarm_actions = {{AlarmActionKind::kShelve, {"spill", 1, 100}, "a", 150, 1000},
                          {AlarmActionKind::kShelve, {"backup_needed", kNoSite, 100}, "a", 150, 1000}};
  ASSERT_THAT(list_states(), ElementsAre(AlarmState::kShelved, AlarmState::kShelved));
  EXPECT_EQ(list_alarms(state_, city_)[0].cleared_ms, 200);
  EXPECT_EQ(list_alarms(state_, city_)[1].cleared_ms, 300);
  raise_alarm(1, AlarmCode::kSpill, 400);
  ASSERT_THAT(list_states(), ElementsAre(AlarmState::kShelved, AlarmState::kShelved));
  EXPECT_EQ(list_alarms(state_, city_)[0].cleared_ms, std::nullopt);
  state_.time_ms = 1000;
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged, AlarmState::kReturned));
}

TEST_F(AlarmsTest, NoShelvingIsListedUnderAnother) {
  raise_alarm(1, AlarmCode::kFlood, 100);
  raise_alarm(2, AlarmCode::kFlood, 100);
  raise_alarm(2, AlarmCode::kHighLevel, 100);
  state_.alarm_actions = {{AlarmActionKind::kShelve, {"flood", 1}, "a", 0, 9000},
                          {AlarmActionKind::kShelve, {"flood", 2}, "b", 0, 1000},
                          {AlarmActionKind::kShelve, {"high_level", 2}, "b", 0, 9000}};
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kShelved, AlarmState::kShelved, AlarmState::kShelved));
}

TEST_F(AlarmsTest, AShelvingHidesNeitherTheConsequencesNorAnotherSite) {
  raise_alarm(1, AlarmCode::kFlood, 300);
  for (SiteIndex site = 1; site <= 124; ++site) {
    raise_alarm(site, AlarmCode::kHighLevel, 100);
  }
  ASSERT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged));
  state_.alarm_actions = {
      {.kind = AlarmActionKind::kShelve, .occurrence = {"flood", 1, 300}, .until_ms = 1000}};
  const std::vector<Alarm> alarms = list_alarms(state_, city_);
  ASSERT_THAT(list_states(), ElementsAre(AlarmState::kShelved, AlarmState::kUnacknowledged));
  EXPECT_THAT(alarms[0].consequences, IsEmpty());
  EXPECT_THAT(alarms[1].occurrences, SizeIs(124));
  raise_alarm(2, AlarmCode::kFlood, 200);
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kShelved, AlarmState::kUnacknowledged));
  EXPECT_THAT(list_alarms(state_, city_)[1].occurrences,
              ElementsAre(testing::Field(&AlarmOccurrence::site, 2)));
}

TEST_F(AlarmsTest, AnAlarmIsNotCurrentUntilItsSiteHasAnsweredARestartedHistorian) {
  raise_alarm(1, AlarmCode::kHighLevel, 100);
  state_.statuses[1].time_ms = 100;
  state_.statuses[1].catch_up_stage = CatchUpStage::kUnknown;
  EXPECT_FALSE(list_alarms(state_, city_).at(0).is_current);
  EXPECT_EQ(get_displayed_mode(state_.statuses[1]), "unknown");
  state_.statuses[1].catch_up_stage = CatchUpStage::kReporting;
  EXPECT_TRUE(list_alarms(state_, city_).at(0).is_current);
}

TEST_F(AlarmsTest, TheMetricsLeaveOutOnlyTheCountersOfSitesThatHaveNotCaughtUp) {
  city_.model.nodes.resize(2);
  city_.discharge_classes = {DischargeClass::kRiver, DischargeClass::kRiver};
  city_.sites[7].totaliser_nodes = {0};
  city_.sites[8].totaliser_nodes = {1};
  city_.logger_by_node = {7, 8};
  state_.phase = RunPhase::kCatchingUp;
  state_.statuses[7].catch_up_stage = CatchUpStage::kOrdersKnown;
  const std::string metrics = format_metrics(state_, city_);
  EXPECT_THAT(metrics, testing::Not(testing::HasSubstr("node=\"0\"")));
  EXPECT_THAT(metrics, testing::HasSubstr("node=\"1\""));
  EXPECT_THAT(metrics, testing::HasSubstr("\nstormmesh_missing_sites 1\n"));
}

// Prometheus can page only for an alarm that some series names.
TEST_F(AlarmsTest, KnownBugAReturnedMediumAlarmHasNoSeries) {
  state_.time_ms = 600'000;
  state_.clock_speed = 1;
  state_.statuses[5].cleared_alarms = {{"flood", 60'000, 500'000}};
  state_.statuses[9].cleared_alarms = {{"stuck_actuator", 60'000, 500'000}};
  ASSERT_EQ(get_alarm_priority("stuck_actuator"), AlarmPriority::kMedium);
  ASSERT_THAT(list_states(), ElementsAre(AlarmState::kReturned, AlarmState::kReturned));
  const std::string metrics = format_metrics(state_, city_);
  ASSERT_THAT(metrics, testing::HasSubstr(R"({alarm="flood",site=)"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(metrics, testing::HasSubstr(R"({alarm="stuck_actuator",site=)")),
                          "stuck_actuator");
}

TEST_F(AlarmsTest, AnAlarmOfTheStoreHasTheSameStates) {
  state_.store_alarms = {{StoreAlarmKind::kBackupNeeded, kNoSite, 100}};
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kUnacknowledged));
  EXPECT_THAT(format_metrics(state_, city_), testing::HasSubstr("{alarm=\"backup_needed\"} 1"));
  state_.store_alarms[0].cleared_ms = 200;
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kReturned));
  state_.alarm_actions = parse_alarm_request(
      R"({"action": "acknowledge", "author": "a",
          "occurrences": [{"alarm": "backup_needed", "site": null, "raised_ms": 100}]})",
      {.role = Role::kOperator}, kSiteCount, 1000);
  EXPECT_THAT(list_states(), IsEmpty());
  state_.store_alarms[0].cleared_ms.reset();
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kAcknowledged));
}

TEST(AlarmRequestTest, RefusesEachInvalidField) {
  const auto valid = nlohmann::json::parse(R"({"action": "shelve", "author": "a", "duration_s": 60,
      "occurrences": [{"alarm": "down", "site": 1, "raised_ms": 0}]})");
  EXPECT_THAT(parse_alarm_request(valid.dump(), {.role = Role::kOperator}, 2, 0), SizeIs(1));
  const std::vector<std::pair<std::string, nlohmann::json>> changes{{"/action", "delete"},
                                                                    {"/author", " \t"},
                                                                    {"/author", std::string(33, 'a')},
                                                                    {"/duration_s", 0},
                                                                    {"/duration_s", 1e30},
                                                                    {"/occurrences", 1},
                                                                    {"/occurrences/0/alarm", "fire"},
                                                                    {"/occurrences/0/site", 2},
                                                                    {"/occurrences/0/raised_ms", 1e30}};
  for (const auto& [pointer, value] : changes) {
    nlohmann::json request = valid;
    request[nlohmann::json::json_pointer(pointer)] = value;
    EXPECT_THROW(parse_alarm_request(request.dump(), {.role = Role::kOperator}, 2, 0), InputError) << pointer;
  }
}

TEST(MetricsTest, HaveNoSpillOrAlarmSeriesUnlessTheDataIsCurrent) {
  for (const RunPhase phase : {RunPhase::kWaiting, RunPhase::kStalled, RunPhase::kRunning}) {
    const std::string metrics = format_metrics({.phase = phase}, {});
    EXPECT_EQ(metrics.find("spill") != std::string::npos, phase == RunPhase::kRunning);
  }
}

}  // namespace
}  // namespace stormmesh
