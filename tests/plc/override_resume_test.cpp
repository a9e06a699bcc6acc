// A boot does not shorten the wait of an override that the flood level has suspended.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

class OverrideResumeTest : public StationTest {
 protected:
  // Leaves the override resumed once, a minute ago.
  void start_resumed_override() {
    medium.erase();
    create_station();
    actuators[0].limits.kind = ActuatorKind::kGate;
    actuators[0].limits.stroke = 50s;
    plc->level_m = 2.6F;
    boot_controller();
    run_for(30s);
    send_override(1);
    pass_flood_level();
    ASSERT_TRUE(is_shut());
  }

  void send_override(uint32_t id) {
    send_order({.id = id,
                .action = OrderAction::kOverride,
                .duration_ms = 86'400'000,
                .base_version = read_held_orders().version});
    run_for(60s);
  }

  void pass_flood_level() {
    plc->level_m = 3.05F;
    run_for(30s);
    plc->level_m = 2.6F;
    run_for(60s);
  }

  bool is_shut() const { return plc->pumps[0].is_driven && plc->pumps[0].status.target == 0; }
};

TEST_F(OverrideResumeTest, TheWaitOutlastsBootsAndAStepOfTheClock) {
  for (const Duration clock_step : {0h, 1h, -1h}) {
    SCOPED_TRACE(clock_step.count());
    start_resumed_override();
    boot_controller();
    run_for(60s);
    pass_flood_level();
    EXPECT_FALSE(is_shut());
    plc->set_time_back(clock_step);
    boot_controller();
    EXPECT_FALSE(run_until(680s, [&] { return is_shut(); }));
    EXPECT_TRUE(run_until(60s, [&] { return is_shut(); }));
  }
}

TEST_F(OverrideResumeTest, TheWaitIsExactAfterAStepOfTheClockAndTwoBoots) {
  for (const Duration clock_step : {1h, -1h}) {
    SCOPED_TRACE(clock_step.count());
    start_resumed_override();
    plc->set_time_back(clock_step);
    boot_controller();
    run_for(60s);
    pass_flood_level();
    boot_controller();
    EXPECT_FALSE(run_until(680s, [&] { return is_shut(); }));
    EXPECT_TRUE(run_until(60s, [&] { return is_shut(); }));
  }
}

TEST_F(OverrideResumeTest, ANewOverrideEndsTheWaitForLaterBootsToo) {
  start_resumed_override();
  pass_flood_level();
  send_override(2);
  EXPECT_TRUE(is_shut());
  boot_controller();
  run_for(60s);
  pass_flood_level();
  EXPECT_TRUE(is_shut());
}

TEST_F(OverrideResumeTest, TheSuspensionOfAnExpiredOverrideDoesNotPassToTheNext) {
  start_resumed_override();
  plc->level_m = 3.05F;
  run_for(30s);
  plc->advance_time(25h);
  plc->level_m = 2.8F;
  actuators[0].is_left_to_model = true;
  boot_controller();
  run_for(120s);
  send_override(2);
  EXPECT_TRUE(is_shut());
}

}  // namespace
}  // namespace stormmesh::test
