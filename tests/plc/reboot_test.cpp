// P1: what a controller knows of its sensor and its pumps outlasts a restart of it or of its PLC.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

class RebootTest : public StationTest {
 protected:
  RebootTest() {
    create_station();
    store_override(0, 0);
    boot_controller();
    run_for(60s);
  }

  bool wait_for_takeover(Duration timeout) {
    return run_until(timeout, [&] { return plc->pumps[0].is_driven; });
  }

  // The controller takes no sample meanwhile.
  void cycle_own_logic(int cycle_count) {
    for (int index = 0; index < 2 * cycle_count; ++index) {
      plc->level_m = index % 2 == 0 ? 1.6F : 0.4F;
      plc->advance_time(80s);
    }
  }
};

TEST_F(RebootTest, ALevelThatTheFloatContradictedStaysSuspect) {
  plc->has_level_switches = true;
  plc->level_m = 3.4F;
  plc->level_error_m = -2.4F;
  run_for(20s);
  plc->level_m = 3.2F;
  run_for(200s);
  boot_controller();
  EXPECT_FALSE(wait_for_takeover(59min));
  EXPECT_TRUE(wait_for_takeover(2min));
  plc->advance_time(70s);
  boot_controller();
  EXPECT_TRUE(wait_for_takeover(40s));
}

TEST_F(RebootTest, AFrozenLevelStaysSuspectUntilItMoves) {
  plc->frozen_level_m = 1;
  run_for(200s);
  boot_controller();
  EXPECT_FALSE(wait_for_takeover(600s));
  plc->frozen_level_m.reset();
  plc->level_m = 1.2F;
  boot_controller();
  EXPECT_TRUE(wait_for_takeover(40s));
}

TEST_F(RebootTest, ALevelThatDroppedToZeroStaysSuspectUntilItMoves) {
  plc->frozen_level_m = 0;
  run_for(100s);
  boot_controller();
  EXPECT_FALSE(wait_for_takeover(600s));
  plc->frozen_level_m.reset();
  EXPECT_TRUE(wait_for_takeover(40s));
}

TEST_F(RebootTest, AnIntermittentLevelStaysSuspect) {
  plc->is_level_invalid = [&] { return plc->now_ms / kSamplePeriod.count() % 5 == 0; };
  run_for(200s);
  boot_controller();
  EXPECT_FALSE(wait_for_takeover(600s));
  plc->is_level_invalid = [] { return false; };
  EXPECT_TRUE(wait_for_takeover(200s));
}

TEST_F(RebootTest, AnAlternatingLevelStaysSuspect) {
  plc->is_level_invalid = [&] {
    plc->level_error_m = plc->now_ms / kSamplePeriod.count() % 2 == 0 ? 0.7F : 0;
    return false;
  };
  run_for(300s);
  boot_controller();
  EXPECT_FALSE(wait_for_takeover(600s));
}

TEST_F(RebootTest, StartsAfterAPowerUpAddToThoseOfARunningController) {
  request_starts(4);
  plc->restart_program();
  cycle_own_logic(2);
  request_starts(6);
  EXPECT_EQ(plc->pumps[0].start_count, 6);
}

TEST_F(RebootTest, StartsThatNoControllerSawOutlastAPowerCutAndAnEmptyDisk) {
  cycle_own_logic(4);
  plc->restart_program();
  medium.erase();
  boot_controller();
  request_starts(6);
  EXPECT_EQ(plc->pumps[0].start_count, 6);
}

TEST_F(RebootTest, ASecondRebootCountsNoStartTwice) {
  request_starts(2);
  plc->restart_program();
  boot_controller();
  request_starts(1);
  boot_controller();
  request_starts(6);
  EXPECT_EQ(plc->pumps[0].start_count, 6);
}

TEST_F(RebootTest, StartsOutlastAPowerCutThatSetsTheClockBack) {
  plc->restart_program(30 * 24h);
  request_starts(4);
  plc->set_time_back(1000s);
  plc->restart_program();
  boot_controller();
  request_starts(6);
  EXPECT_EQ(plc->pumps[0].start_count, 6);
}

TEST_F(RebootTest, ARestoredJamEndsWhenTheGateMovesBySixPercent) {
  for (int percent = 0; percent <= 94; ++percent) {
    ActuatorReading reading{.position = static_cast<float>(percent) / 100};
    const Sample sample{.actuators = {&reading, 1}};
    StuckStore store;
    store.observe_sample(sample, 1);
    store.store_positions(medium, sample);
    store = {};
    store.read_positions(medium);
    ASSERT_EQ(store.observe_sample(sample, 0), 0) << percent;
    reading.position += 0.06F;
    ASSERT_EQ(store.observe_sample(sample, 0), std::nullopt) << percent;
  }
}

TEST_F(RebootTest, ARestoredJamNearTheTargetEndsWhenTheGateReachesIt) {
  ActuatorReading reading{.position = 0.96F};
  const Sample sample{.actuators = {&reading, 1}};
  StuckStore store;
  store.observe_sample(sample, 1);
  store.store_positions(medium, sample);
  store = {};
  store.read_positions(medium);
  EXPECT_EQ(store.observe_sample(sample, 0, /*gate_mask=*/1), 0);
  reading.position = 1;
  EXPECT_EQ(store.observe_sample(sample, 0, /*gate_mask=*/0), 0);
  EXPECT_EQ(store.observe_sample(sample, 0, /*gate_mask=*/1), std::nullopt);
}

TEST_F(RebootTest, TheRestAfterALongRunOutlastsAPowerCut) {
  start_driven_pumps();
  run_for(61min);
  measure_dry_run_s();
  plc->restart_program();
  plc->level_m = 0.4F;
  store_override(0, 1);
  boot_controller();
  EXPECT_FALSE(run_until(55s, [&] { return plc->pumps[0].is_running; }));
  EXPECT_TRUE(run_until(30s, [&] { return plc->pumps[0].is_running; }));
}

TEST_F(RebootTest, AGaugesSpikesAreStillRejected) {
  plc->level_m = 1.2F;
  const auto add_spike = [&] {
    plc->level_error_m = 0.4F;
    run_for(kSamplePeriod);
    plc->level_error_m = 0;
    run_for(20s);
  };
  for (int index = 0; index < 6; ++index) {
    add_spike();
  }
  boot_controller();
  run_for(40s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::ElementsAre(1, 1));
  plc->level_m = 2.8F;
  run_for(20s);
  add_spike();
  add_spike();
  EXPECT_EQ(plc->pumps[0].start_count, 0);
}

TEST_F(RebootTest, AStuckPumpKeepsItsAlarmUntilItMoves) {
  plc->pumps[0].is_stuck = true;
  store_override(0, 1, 200s);
  run_for(150s);
  for (int index = 0; index < 2; ++index) {
    plc->level_m = 0.4F;
    plc->advance_time(120s);
    boot_controller();
    run_for(600s);
  }
  EXPECT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), testing::ElementsAre(1, 1, 1));
  plc->pumps[0].is_stuck = false;
  store_override(0, 1, 200s);
  run_for(900s);
  boot_controller();
  run_for(60s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), testing::ElementsAre(1, 1, 1, 0));
}

}  // namespace
}  // namespace stormmesh::test
