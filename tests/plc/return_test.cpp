// An actuator goes back to the PLC's own logic when its order ends, and that is no hardware trip.

#include <gtest/gtest-spi.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ReturnTest : public StationTest {
 protected:
  // Pump 0 is left to the model, and runs under an override of 30 s. Pump 1 is overridden to stop for 900 s.
  void start_overrides() {
    create_station(2);
    actuators[0].is_left_to_model = true;
    plc->level_m = 0.4F;
    store_override(0, 1, 30s);
    store_override(1, 0, 900s);
    boot_controller();
    run_for(20s);
    ASSERT_TRUE(plc->pumps[0].is_running && plc->pumps[1].is_driven);
  }
};

TEST_F(ReturnTest, ReturnsOnePumpAfterItsMinimumRunWhileAnotherIsOverridden) {
  start_overrides();
  run_for(95s);
  EXPECT_TRUE(plc->pumps[0].is_running);
  run_for(30s);
  EXPECT_FALSE(plc->pumps[0].is_driven);

  boot_controller();
  run_for(300s);
  EXPECT_FALSE(plc->pumps[0].is_driven);
  EXPECT_EQ(plc->pumps[0].trip_count + plc->pumps[1].trip_count, 0);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), IsEmpty());
}

TEST_F(ReturnTest, ReturnsAGateThatAnObstructionKeepsFromClosing) {
  create_station();
  static constexpr ControlTuning kTuning{.rest_delay_s = 0};
  config.tuning = &kTuning;
  config.parent_index = kNoNeighbour;
  config.rain = {};
  actuators[0].limits.kind = ActuatorKind::kGate;
  TestPlc::Pump& gate = plc->pumps[0];
  gate.position_reading = 0.1F;
  store_override(0, 0, 120s);
  boot_controller();
  run_for(90s);
  ASSERT_TRUE(gate.is_driven);
  ASSERT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), ElementsAre(1));
  run_for(60s);
  EXPECT_FALSE(run_until(600s, [&] { return gate.is_driven; }));
  EXPECT_EQ(gate.trip_count, 0);
}

TEST_F(ReturnTest, StopsADryPumpThatAwaitsItsReturn) {
  start_overrides();
  run_for(40s);
  EXPECT_LE(measure_dry_run_s(), 15);
}

TEST_F(ReturnTest, AReturnKeepsTheMinimumRun) {
  create_station();
  actuators[0].is_left_to_model = true;
  plc->level_m = 0.4F;
  store_override(0, 1, 30s);
  boot_controller();
  run_for(119s);
  EXPECT_TRUE(plc->pumps[0].is_running);
  run_for(90s);
  EXPECT_FALSE(plc->pumps[0].is_driven);
}

TEST_F(ReturnTest, TheStartLimitDoesNotKeepAPumpFromItsOwnOperation) {
  create_station();
  actuators[0].is_left_to_model = true;
  plc->pumps[0].counted_starts_ms.assign(11, plc->now_ms);
  store_override(0, 1, 60s);
  boot_controller();
  run_for(60s + 4 * kActionPeriod + kHeartbeatTimeout);
  EXPECT_FALSE(plc->pumps[0].is_driven);
}

TEST_F(ReturnTest, AnOverrideLeavesNoWaitForStartsThatTheOwnOperationHasUsed) {
  for (const SiteMode mode : {SiteMode::kLocal, SiteMode::kMesh}) {
    medium.erase();
    create_station();
    config.mode = mode;
    plc->pumps[0].counted_starts_ms.assign(6, plc->now_ms);
    boot_controller();
    run_for(600s);
    ASSERT_FALSE(plc->pumps[0].is_driven);
    store_override(0, 0, 60s);
    ASSERT_TRUE(run_until(30s, [&] { return plc->pumps[0].is_driven; }));
    EXPECT_TRUE(run_until(90s, [&] { return !plc->pumps[0].is_driven; })) << static_cast<int>(mode);
  }
}

TEST_F(ReturnTest, ARestartInAnOverrideLeavesNoWaitForStartsThatTheOwnOperationHasUsed) {
  for (const Duration outage : {0s, 35s}) {
    medium.erase();
    create_station();
    plc->pumps[0].counted_starts_ms.assign(6, plc->now_ms);
    boot_controller();
    run_for(600s);
    store_override(0, 0, 60s);
    run_for(35s);
    ASSERT_TRUE(plc->pumps[0].is_driven);
    plc->advance_time(outage);
    boot_controller();
    EXPECT_TRUE(run_until(60s, [&] { return !plc->pumps[0].is_driven; })) << outage.count();
    EXPECT_EQ(plc->pumps[0].trip_count, 0);
  }
}

TEST_F(ReturnTest, ARestartInAnOverrideReturnsAPumpThatTheWatchdogHadTakenFromTheLaw) {
  create_station();
  config.rain = {};
  boot_controller();
  ASSERT_TRUE(run_until(60s, [&] { return plc->pumps[0].is_driven; }));
  plc->advance_time(600s);
  plc->pumps[0].counted_starts_ms.assign(6, plc->now_ms);
  boot_controller();
  run_for(120s);
  ASSERT_FALSE(plc->pumps[0].is_driven);
  store_override(0, 0, 60s);
  run_for(35s);
  boot_controller();
  run_for(90s);
  EXPECT_FALSE(plc->pumps[0].is_driven);
}

TEST_F(ReturnTest, ARestartKeepsAPumpThatTheLawRetookInTheSampleThatShowedItsTrip) {
  create_station();
  config.rain = {};
  config.parent_index = kNoNeighbour;
  boot_controller();
  ASSERT_TRUE(run_until(60s, [&] { return plc->pumps[0].is_driven; }));
  store_override(0, 0, 40s);
  run_for(70s);
  plc->advance_time(70s);
  ASSERT_FALSE(plc->pumps[0].is_driven);
  ASSERT_TRUE(run_until(60s, [&] { return plc->pumps[0].is_driven; }));
  run_for(40s);
  ASSERT_EQ(list_records(RecordKind::kCommand).back().time_ms,
            list_records(RecordKind::kAlarm).front().time_ms);
  config.parent_index = 0;
  boot_controller();
  EXPECT_FALSE(run_until(60s, [&] { return !plc->pumps[0].is_driven; }));
}

TEST_F(ReturnTest, AnOverrideToRunDoesNotKeepAPumpWithoutStartsFromItsOwnStart) {
  create_station();
  config.mode = SiteMode::kLocal;
  plc->pumps[0].counted_starts_ms.assign(6, plc->now_ms);
  boot_controller();
  run_for(120s);
  store_override(0, 1);
  run_for(120s);
  ASSERT_FALSE(plc->pumps[0].is_running);
  plc->level_m = 1.6F;
  EXPECT_TRUE(run_until(10s, [&] { return plc->pumps[0].is_running; }));
}

TEST_F(ReturnTest, AnOverrideToRunInTheRestDoesNotKeepAPumpWithoutStartsFromItsOwnStart) {
  create_station();
  config.mode = SiteMode::kLocal;
  plc->pumps[0].counted_starts_ms.assign(6, plc->now_ms);
  plc->level_m = 1.6F;
  boot_controller();
  run_for(200s);
  plc->level_m = 0.45F;
  run_for(20s);
  store_override(0, 1);
  run_for(120s);
  ASSERT_FALSE(plc->pumps[0].is_running);
  plc->level_m = 1.6F;
  EXPECT_TRUE(run_until(10s, [&] { return plc->pumps[0].is_running; }));
}

TEST_F(ReturnTest, AnOverrideToRunReturnsAPumpAfterItsLastStart) {
  create_station();
  config.mode = SiteMode::kLocal;
  plc->pumps[0].counted_starts_ms.assign(5, plc->now_ms);
  start_driven_pumps();
  plc->level_m = kDryLevelM;
  run_for(120s);
  ASSERT_FALSE(plc->pumps[0].is_running);
  plc->level_m = 1.6F;
  EXPECT_TRUE(run_until(10s, [&] { return plc->pumps[0].is_running; }));
  run_for(60s);
  plc->level_m = 0.4F;
  run_for(120s);
  EXPECT_TRUE(plc->pumps[0].is_driven && plc->pumps[0].is_running);

  plc->level_m = kDryLevelM;
  ASSERT_TRUE(run_until(30s, [&] { return !plc->pumps[0].is_running; }));
  const int64_t stop_ms = plc->pumps[0].run_state_ms;
  plc->level_m = 1.6F;
  EXPECT_TRUE(run_until(120s, [&] { return plc->pumps[0].is_running; }));
  EXPECT_GE(Duration(plc->pumps[0].run_state_ms - stop_ms), actuators[0].limits.min_rest);
  run_for(60s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), IsEmpty());
}

TEST_F(ReturnTest, ATakeoverDoesNotStopAPumpThatHasLoweredTheLevelBeforeItsFeedbackRises) {
  create_station();
  config.mode = SiteMode::kLocal;
  plc->pumps[0].counts_by_feedback = true;
  plc->pumps[0].feedback_delay = 14s;
  boot_controller();
  run_for(201s);
  plc->level_m = 1.51F;
  run_for(1s);
  ASSERT_TRUE(plc->pumps[0].is_running);
  plc->level_m = 1.45F;
  store_override(0, 0);
  run_for(30s);
  EXPECT_TRUE(plc->pumps[0].is_running);
}

class LateFeedbackTest : public ReturnTest {
 protected:
  // Fills the well until the hardware starts the pump, whose feedback is 14 s late. Then overrides it to
  // stop, and returns the length of its run.
  Duration measure_run(float initial_level_m, float rise_rate_mps, float fall_rate_mps) {
    medium.erase();
    create_station();
    config.mode = SiteMode::kLocal;
    TestPlc::Pump& pump = plc->pumps[0];
    pump.counts_by_feedback = true;
    pump.feedback_delay = 14s;
    plc->level_m = initial_level_m;
    boot_controller();
    run_for(120s);
    EXPECT_TRUE(run_until(1h, [&] {
      plc->level_m += pump.is_running ? 0 : rise_rate_mps / 10;
      return pump.is_running;
    }));
    const int64_t start_ms = pump.run_state_ms;
    plc->fall_rate_mps = fall_rate_mps;
    store_override(0, 0);
    EXPECT_TRUE(run_until(300s, [&] { return !pump.is_running; }));
    return Duration(pump.run_state_ms - start_ms);
  }
};

TEST_F(LateFeedbackTest, ATakeoverKeepsTheMinimumRunOfAPumpThatStartsAtAnyTimeBetweenDecisions) {
  for (int second = 0; second < 10; ++second) {
    const Duration run_time = measure_run(1.2F + 0.005F * static_cast<float>(second), 0.005F, 0.007F);
    EXPECT_GE(run_time, actuators[0].limits.min_run) << second;
  }
}

// Such readings are also those of a pump at rest, which an override must be able to keep off.
TEST_F(LateFeedbackTest, KnownBugATakeoverStopsAPumpWhoseStartIsWithinTheNoiseOfTheLevel) {
  const Duration run_time = measure_run(1.45F, 0.0002F, 0.001F);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(run_time, actuators[0].limits.min_run), "min_run");
}

TEST_F(ReturnTest, AnOverrideKeepsAPumpOffWhileTheLevelRisesSteadilyTowardItsStartDepth) {
  for (int second = 0; second < 10; ++second) {
    medium.erase();
    create_station();
    config.mode = SiteMode::kLocal;
    plc->level_m = 1 + 0.008F * static_cast<float>(second);
    boot_controller();
    run_for(120s);
    const auto fill_well = [&](float level_m) {
      run_until(1h, [&] { return (plc->level_m += 0.0008F) > level_m; });
    };
    fill_well(1.36F);
    store_override(0, 0);
    fill_well(2);
    EXPECT_EQ(plc->pumps[0].start_count, 0) << second;
  }
}

TEST_F(ReturnTest, KnownBugAnOverrideToRunHoldsAPumpOffWhileTheLawHasControl) {
  create_station();
  static constexpr ControlTuning kTuning{.rest_delay_s = 0};
  config.tuning = &kTuning;
  config.parent_index = kNoNeighbour;
  config.rain = {};
  plc->pumps[0].counted_starts_ms.assign(5, plc->now_ms);
  start_driven_pumps();
  plc->level_m = kDryLevelM;
  run_for(120s);
  ASSERT_FALSE(plc->pumps[0].is_running);
  plc->level_m = 1.6F;
  run_for(120s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(plc->pumps[0].is_running), "is_running");
}

TEST_F(ReturnTest, AnOverrideTakesOverAPumpAtASteadyLevelJustUnderItsStartDepth) {
  create_station();
  config.mode = SiteMode::kLocal;
  plc->level_m = 1.49F;
  boot_controller();
  run_for(120s);
  store_override(0, 0);
  EXPECT_TRUE(run_until(15s, [&] { return plc->pumps[0].is_driven; }));
}

TEST_F(ReturnTest, ATripUnderAnOverrideRaisesTheAlarm) {
  create_station();
  actuators[0].is_left_to_model = true;
  start_driven_pumps();
  plc->advance_time(90s);
  run_for(60s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), ElementsAre(1, 0));
}

TEST_F(ReturnTest, AReturnRightAfterATripDoesNotHideTheTrip) {
  create_station();
  actuators[0].is_left_to_model = true;
  start_driven_pumps();
  store_override(0, 1, 30s);
  plc->advance_time(90s);
  run_for(500s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), ElementsAre(1));
  run_for(200s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), ElementsAre(1, 0));
}

TEST_F(ReturnTest, ATripWhileTheControllerWasDownRaisesTheAlarm) {
  create_station();
  actuators[0].is_left_to_model = true;
  start_driven_pumps();
  store_override(0, 1, 30s);
  plc->advance_time(90s);
  boot_controller();
  run_for(700s);
  boot_controller();
  run_for(60s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), ElementsAre(1, 0));
}

TEST_F(ReturnTest, ALockoutIsNoTrip) {
  for (const bool is_left_to_model : {true, false}) {
    medium.erase();
    create_station();
    actuators[0].is_left_to_model = is_left_to_model;
    plc->pumps[0].status.last_key = {1, 1};
    plc->set_local_latch(0, true);
    boot_controller();
    run_for(120s);
    plc->set_local_latch(0, false);
    run_for(120s);
    EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), IsEmpty()) << is_left_to_model;
  }
}

TEST_F(ReturnTest, ALockedPumpThatRunsIsStuckUntilItStops) {
  create_station();
  start_driven_pumps();
  plc->pumps[0].is_stuck = true;
  plc->level_m = kDryLevelM;
  run_for(60s);
  plc->set_local_latch(0, true);
  run_for(60s);
  plc->pumps[0].is_driven = false;
  run_for(60s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), ElementsAre(1));
  plc->pumps[0].is_stuck = false;
  run_for(10s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), ElementsAre(1, 0));
}

}  // namespace
}  // namespace stormmesh::test
