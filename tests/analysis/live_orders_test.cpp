#include "operations/dashboard/live_orders.h"

#include <gtest/gtest.h>

namespace stormmesh {
namespace {

class LiveOrdersTest : public testing::Test {
 protected:
  LiveOrdersTest() {
    city.model.links.emplace_back().kind = LinkKind::kPump;
    city.sites.emplace_back().actuators.emplace_back().link = 0;
    state.orders = {{.id = 7,
                     .action = OrderAction::kLockout,
                     .state = OrderState::kAcknowledged,
                     .acknowledged_ms = 20'000}};
    state.active_orders = {{.id = 7, .since_ms = 20'000}};
  }
  PageJson describe_lockout(int64_t status_ms, float position) {
    state.statuses = {{.time_ms = status_ms, .positions = {position}}};
    return describe_live_orders(state, city)[0];
  }

  City city;
  LiveState state;
};

TEST_F(LiveOrdersTest, P1ALockoutSaysThatItsPumpHasNotStopped) {
  EXPECT_EQ(describe_lockout(30'000, 1)["obstacle"], "pump_running");
  EXPECT_FALSE(describe_lockout(30'000, 0).contains("obstacle"));
  EXPECT_FALSE(describe_lockout(10'000, 1).contains("obstacle"));
}

TEST_F(LiveOrdersTest, AnOverrideHasNoEffectWhileTheCutOutStopsItsPump) {
  state.orders[0].action = state.active_orders[0].action = OrderAction::kOverride;
  EXPECT_FALSE(describe_lockout(30'000, 0).contains("obstacle"));
  state.orders[0].setting = 1;
  EXPECT_EQ(describe_lockout(30'000, 0)["obstacle"], "pump_protection");
  EXPECT_FALSE(describe_lockout(30'000, 1).contains("obstacle"));
  EXPECT_FALSE(describe_lockout(10'000, 0).contains("obstacle"));
}

TEST_F(LiveOrdersTest, P1ARunningPumpShowsAtASiteWhoseClockIsAhead) {
  state.statuses = {{.time_ms = 10'000, .positions = {1}, .clock_lead_ms = 20'000}};
  EXPECT_EQ(describe_live_orders(state, city)[0]["obstacle"], "pump_running");
}

TEST_F(LiveOrdersTest, ALockoutThatAnOldDiskMakesPendingIsUnknownUntilItsSiteHasCaughtUp) {
  state.orders[0].state = OrderState::kPending;
  state.active_orders.clear();
  state.statuses = {{.catch_up_stage = CatchUpStage::kOrdersKnown}};
  EXPECT_EQ(describe_live_orders(state, city)[0]["state"], "unknown");
  state.statuses[0].catch_up_stage = CatchUpStage::kComplete;
  EXPECT_EQ(describe_live_orders(state, city)[0]["state"], "pending");
}

TEST(OverrideObstacle, ASuspectSensorIsNoneWhileTheActuatorIsHeldAtTheSetting) {
  SiteStatus status{.alarm_bits = get_alarm_bit(AlarmCode::kSuspectSensor), .positions = {0.2F}};
  EXPECT_EQ(find_override_obstacle({.setting = 0.2F}, status, {}), OrderObstacle::kNone);
  EXPECT_EQ(find_override_obstacle({.setting = 0.5F}, status, {}), OrderObstacle::kSuspectSensor);
  status.alarm_bits |= get_alarm_bit(AlarmCode::kHardwareTrip);
  EXPECT_EQ(find_override_obstacle({.setting = 0.2F}, status, {}), OrderObstacle::kHardwareTrip);
}

TEST(OverrideObstacle, AStatusThatIsNewerThanTheStoredLogDecides) {
  const auto find_obstacle = [](float command_value, const SiteStatus& status) {
    StoredRecord command;
    command.record.time_ms = 100'000;
    command.record.kind = RecordKind::kCommand;
    command.record.value = command_value;
    command.record.detail = static_cast<uint8_t>(command_value == 0 ? Reason::kOverride : Reason::kSafety);
    return find_override_obstacle({.setting = 0}, status, {&command, 1});
  };
  const AlarmBits high_level = get_alarm_bit(AlarmCode::kHighLevel);
  EXPECT_EQ(find_obstacle(0, {.time_ms = 900'000, .alarm_bits = high_level, .positions = {1}}),
            OrderObstacle::kFloodLevel);
  EXPECT_EQ(find_obstacle(0, {.time_ms = 900'000, .positions = {1}}), OrderObstacle::kUnreachable);
  EXPECT_EQ(find_obstacle(1, {.time_ms = 900'000, .positions = {0}}), OrderObstacle::kNone);
  // The actuator has had no time to follow the command.
  EXPECT_EQ(find_obstacle(0, {.time_ms = 105'000, .positions = {1}}), OrderObstacle::kNone);
  EXPECT_EQ(find_obstacle(1, {.time_ms = 105'000, .positions = {0}}), OrderObstacle::kFloodLevel);
  EXPECT_EQ(find_obstacle(0, {.time_ms = 900'000, .positions = {1}, .clock_lead_ms = -795'000}),
            OrderObstacle::kNone);
}

TEST_F(LiveOrdersTest, P1ALockoutWhoseReleaseMayBeMissingIsUnknown) {
  state.orders[0].may_lack_release = true;
  EXPECT_EQ(describe_lockout(30'000, 0)["state"], "unknown");
  EXPECT_FALSE(describe_lockout(30'000, 0).contains("acknowledged_s"));
}

}  // namespace
}  // namespace stormmesh
