// Which alarms stay listed and exported after their end.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "operations/dashboard/alarms.h"
#include "operations/dashboard/metrics.h"

namespace stormmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReturnedAlarms : public testing::Test {
 protected:
  ReturnedAlarms() {
    city_.sites.resize(1);
    state_.statuses.resize(1);
  }

  std::vector<AlarmState> list_states() const {
    std::vector<AlarmState> states;
    std::ranges::transform(list_alarms(state_, city_), std::back_inserter(states), &Alarm::state);
    return states;
  }

  City city_;
  LiveState state_{.phase = RunPhase::kRunning};
};

TEST_F(ReturnedAlarms, ALaterOutageOfItsGatewayKeepsAReturnedReplicaAlarm) {
  state_.store_alarms = {{StoreAlarmKind::kReplicaFailed, 0, 300'000, 600'000}};
  state_.statuses[0].returned_ms = 1'200'000;
  state_.statuses[0].cleared_alarms = {{"down", 1'100'000, 1'200'000}};
  state_.alarm_actions = {{.occurrence = {"down", 0, 1'100'000}}};
  state_.time_ms = 1'800'000;
  EXPECT_THAT(list_states(), ElementsAre(AlarmState::kReturned));
  // The replica may answer before the gateway's status ends the outage.
  state_.store_alarms[0].cleared_ms = 1'190'000;
  EXPECT_THAT(list_states(), IsEmpty());
}

TEST_F(ReturnedAlarms, AReturnedSpillIsExportedOnceItsSiteHasAnsweredOrIsUnreachable) {
  const auto has_series =
      testing::AllOf(testing::HasSubstr("returned_alarm_age_seconds{"),
                     testing::ContainsRegex("returned_alarm_start_seconds.alarm[^\n]* 300\n"));
  state_.clock_speed = 1;
  state_.time_ms = 900'000;
  state_.statuses[0].cleared_alarms = {{"spill", 300'000, 600'000}};
  EXPECT_THAT(format_metrics(state_, city_), has_series);
  state_.statuses[0].catch_up_stage = CatchUpStage::kUnknown;
  EXPECT_THAT(format_metrics(state_, city_), testing::Not(testing::HasSubstr("returned_alarm_age_seconds{")));
  state_.statuses[0].reachability = Reachability::kSilent;
  EXPECT_THAT(format_metrics(state_, city_), has_series);
}

TEST_F(ReturnedAlarms, EachSilentHistorianHasItsOwnSeries) {
  state_.store_alarms = {{StoreAlarmKind::kHistorianDown, kNoSite, 300'000}};
  state_.silent_historians = {"historian", "historian-3"};
  for (const char* name : {"active_alarm", "raised_alarm"}) {
    for (const std::string& historian : state_.silent_historians) {
      EXPECT_THAT(
          format_metrics(state_, city_),
          testing::HasSubstr(fmt::format(R"({}{{alarm="historian_down",site="{}")", name, historian)));
    }
  }
}

}  // namespace
}  // namespace stormmesh
