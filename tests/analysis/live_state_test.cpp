#include "analysis/watch/live_state.h"

#include <gmock/gmock.h>

namespace stormmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int64_t kHourMs = 3'600'000;

TEST(LiveStateTest, ListsTheAlarmsThatASiteReports) {
  const auto bits = static_cast<uint8_t>(
      get_alarm_bit(AlarmCode::kSuspectSensor) | get_alarm_bit(AlarmCode::kStuckActuator) |
      get_alarm_bit(AlarmCode::kHighLevel) | get_alarm_bit(AlarmCode::kSpill));
  EXPECT_THAT(list_alarms({.last_received_ms = 0, .alarm_bits = bits}, 0),
              ElementsAre("suspect_sensor", "stuck_actuator", "high_level", "spill"));
}

TEST(LiveStateTest, ASiteIsSilentAfterAnHourUnlessItsLogIsComplete) {
  EXPECT_THAT(list_alarms({.last_received_ms = kHourMs}, 2 * kHourMs), IsEmpty());
  EXPECT_THAT(list_alarms({.last_received_ms = kHourMs}, 2 * kHourMs + 1), ElementsAre("silent"));
  EXPECT_THAT(list_alarms({}, kHourMs + 1), ElementsAre("silent"));
  EXPECT_THAT(list_alarms({.last_received_ms = 0, .is_complete = true}, 9 * kHourMs), IsEmpty());
}

TEST(LiveStateTest, RaisesTheBacklogAlarmFrom256Records) {
  EXPECT_THAT(list_alarms({.backlog_count = 255}, 0), IsEmpty());
  EXPECT_THAT(list_alarms({.backlog_count = 256}, 0), ElementsAre("log_backlog"));
}

TEST(LiveStateTest, MetricsHaveNoSpillSeriesWhileTheHistorianIsUnreadable) {
  const std::string metrics = format_metrics({}, {});
  EXPECT_THAT(metrics, testing::EndsWith("\nstormmesh_historian_readable 0\n"));
}

}  // namespace
}  // namespace stormmesh
