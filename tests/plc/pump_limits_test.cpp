// P1: a pump's limits hold for each start and stop, whatever its feedback does and whoever gets the pump
// next.

#include <gtest/gtest-spi.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

class PumpLimitsTest : public StationTest {
 protected:
  PumpLimitsTest() {
    create_station();
    get_pump().counts_by_feedback = true;
  }

  TestPlc::Pump& get_pump() const { return plc->pumps[0]; }
  const ActuatorLimits& get_limits() const { return actuators[0].limits; }

  // Returns the time that the motor has spent in its previous state.
  Duration wait_for_switch() {
    const int64_t previous_ms = get_pump().run_state_ms;
    EXPECT_TRUE(run_until(2h, [&] { return get_pump().run_state_ms != previous_ms; }));
    return Duration(get_pump().run_state_ms - previous_ms);
  }

  Duration switch_pump(bool should_run) {
    store_override(0, should_run ? 1 : 0);
    return wait_for_switch();
  }

  void start_pump_under_override() {
    boot_controller();
    run_for(90s);
    switch_pump(true);
  }

  void expect_limits_under_alternating_overrides() {
    start_pump_under_override();
    for (int count = 0; count < 2 * get_limits().max_starts_per_hour; ++count) {
      EXPECT_GE(switch_pump(false), get_limits().min_run);
      EXPECT_GE(switch_pump(true), get_limits().min_rest);
      EXPECT_LE(
          std::ranges::count_if(get_pump().counted_starts_ms,
                                [&](int64_t start_ms) { return Duration(plc->now_ms - start_ms) < 1h; }),
          get_limits().max_starts_per_hour);
    }
  }
};

TEST_F(PumpLimitsTest, HoldAcrossRestartsWhileTheFeedbackIsDead) {
  get_pump().feedback_delay = 24h;
  get_pump().position_reading = 0;
  store_override(0, 0);
  start_pump_under_override();
  for (int count = 0; count < 2 * get_limits().max_starts_per_hour; ++count) {
    switch_pump(false);
    boot_controller();
    EXPECT_GE(switch_pump(true), get_limits().min_rest);
    EXPECT_LE(std::ranges::count_if(get_pump().counted_starts_ms,
                                    [&](int64_t start_ms) { return Duration(plc->now_ms - start_ms) < 1h; }),
              get_limits().max_starts_per_hour);
  }
}

TEST_F(PumpLimitsTest, ALongRestartRecallsTheStartsOfADeadFeedback) {
  get_pump().feedback_delay = 24h;
  get_pump().position_reading = 0;
  store_override(0, 0);
  start_pump_under_override();
  const int64_t first_start_ms = plc->now_ms;
  for (int count = 0; count < get_limits().max_starts_per_hour; ++count) {
    switch_pump(false);
    plc->advance_time(70s);
    boot_controller();
    switch_pump(true);
  }
  EXPECT_GE(Duration(plc->now_ms - first_start_ms), 59min);
}

TEST_F(PumpLimitsTest, KnownBugAPowerCutForgetsTheStartsOfADeadFeedback) {
  get_pump().feedback_delay = 24h;
  get_pump().position_reading = 0;
  store_override(0, 0);
  start_pump_under_override();
  const int64_t first_start_ms = plc->now_ms;
  for (int count = 0; count < get_limits().max_starts_per_hour; ++count) {
    switch_pump(false);
    plc->advance_time(70s);
    plc->restart_program();
    boot_controller();
    switch_pump(true);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(Duration(plc->now_ms - first_start_ms), 59min), "59min");
}

TEST_F(PumpLimitsTest, RecalledStartsDoNotKeepAPumpFromItsOwnStart) {
  get_pump().feedback_delay = 24h;
  get_pump().position_reading = 0;
  store_override(0, 0);
  start_pump_under_override();
  for (int count = 1; count < get_limits().max_starts_per_hour; ++count) {
    switch_pump(false);
    switch_pump(true);
  }
  switch_pump(false);
  plc->advance_time(70s);
  store_override(0, 1);
  boot_controller();
  run_for(120s);
  EXPECT_FALSE(get_pump().is_running);
  plc->level_m = 1.6F;
  run_for(120s);
  EXPECT_TRUE(get_pump().is_running);
}

TEST_F(PumpLimitsTest, ABootRecallsNoStartThatIsOverAnHourOld) {
  for (const Duration outage : {0min, 62min}) {
    medium.erase();
    create_station();
    store_override(0, 0);
    start_pump_under_override();
    for (int count = 1; count < get_limits().max_starts_per_hour; ++count) {
      switch_pump(false);
      switch_pump(true);
    }
    switch_pump(false);
    run_for(62min - outage);
    plc->advance_time(outage);
    plc->set_local_latch(0, true);
    plc->set_local_latch(0, false);
    boot_controller();
    store_override(0, 1);
    EXPECT_TRUE(run_until(120s, [&] { return get_pump().is_running; })) << outage.count();
  }
}

class SoftStopTest : public PumpLimitsTest, public testing::WithParamInterface<int> {
 protected:
  SoftStopTest() { get_pump().feedback_ramp = std::chrono::seconds(GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(RampSeconds, SoftStopTest, testing::Values(20, 31, 90));

TEST_P(SoftStopTest, KeepsTheLimitsUnderAlternatingOverrides) { expect_limits_under_alternating_overrides(); }

TEST_P(SoftStopTest, KeepsTheRestAcrossABootDuringTheRamp) {
  start_pump_under_override();
  switch_pump(false);
  boot_controller();
  EXPECT_GE(switch_pump(true), get_limits().min_rest);
}

TEST_P(SoftStopTest, TakeoverDoesNotRestartAPumpThatItsOwnLogicHasStopped) {
  config.mode = SiteMode::kLocal;
  plc->level_m = 1.6F;
  boot_controller();
  run_for(300s);
  plc->level_m = 0.45F;
  wait_for_switch();
  run_for(6s);
  EXPECT_GE(switch_pump(true), get_limits().min_rest);
}

TEST_F(PumpLimitsTest, KeepsTheLimitsIfTheFeedbackStartsLate) {
  get_pump().feedback_delay = 14s;
  expect_limits_under_alternating_overrides();
}

TEST_F(PumpLimitsTest, KeepsTheLimitsIfTheFeedbackNeverReachesZero) {
  get_pump().feedback_offset = 0.008F;
  expect_limits_under_alternating_overrides();
}

TEST_F(PumpLimitsTest, ReleaseHandsAPumpToItsOwnLogicOnlyAfterItsRest) {
  config.mode = SiteMode::kLocal;
  plc->level_m = 2;
  boot_controller();
  run_for(300s);
  send_order({.id = 1, .action = OrderAction::kLockout, .base_version = read_held_orders().version});
  wait_for_switch();
  run_for(10s);
  send_order({.id = 2, .target_id = 1, .base_version = read_held_orders().version});
  const Duration rest = wait_for_switch();
  EXPECT_GE(rest, get_limits().min_rest);
  EXPECT_LE(rest, get_limits().min_rest + 2 * kActionPeriod);
}

TEST_F(PumpLimitsTest, EndOfControlReturnsAnOverriddenPumpAfterItsMinimumRun) {
  plc->level_m = 0.4F;
  start_pump_under_override();
  const int64_t start_ms = get_pump().run_state_ms;
  EXPECT_TRUE(run_until(get_limits().min_run + 3 * kActionPeriod, [&] { return end_control(); }));
  EXPECT_FALSE(get_pump().is_driven);
  EXPECT_GE(Duration(get_pump().run_state_ms - start_ms), get_limits().min_run);
  EXPECT_EQ(get_pump().trip_count, 0);
}

TEST_F(PumpLimitsTest, AReleaseDoesNotEndControlBeforeThePumpIsReturned) {
  plc->level_m = 0.4F;
  start_pump_under_override();
  EXPECT_FALSE(run_until(kActionPeriod, [&] { return end_control(); }));
  send_order({.id = 2, .target_id = read_held_orders().ids[0], .base_version = read_held_orders().version});
  EXPECT_TRUE(run_until(get_limits().min_run + 3 * kActionPeriod, [&] { return end_control(); }));
  EXPECT_EQ(read_held_orders().ids[0], 0);
  EXPECT_FALSE(get_pump().is_driven);
  EXPECT_EQ(get_pump().trip_count, 0);
}

}  // namespace
}  // namespace stormmesh::test
