// Open bugs. Each check is expected to fail, so a fix makes its test fail until the marker is removed.

#include <gtest/gtest-spi.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using KnownBugTest = StationTest;

// The reading keeps its noise, and nothing else shows the well's level.
TEST_F(KnownBugTest, WithoutTheCutOutALevelThatReadsHighKeepsAPumpRunningDry) {
  create_station();
  start_driven_pumps();
  plc->level_error_m = plc->level_m - kDryLevelM;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(measure_dry_run_s(), 80), "measure_dry_run_s");
}

TEST_F(KnownBugTest, WithoutTheCutOutAFrozenLevelKeepsAPumpRunningDryFor75Seconds) {
  create_station();
  start_driven_pumps();
  plc->frozen_level_m = plc->level_m;
  const int64_t dry_run_s = measure_dry_run_s();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(dry_run_s, 15), "dry_run_s");
  EXPECT_LE(dry_run_s, 80);
}

// Any applied command restarts the watchdog, and a lockout must not wait.
TEST_F(KnownBugTest, WithoutTheCutOutAndReturnAnotherPumpsLockoutProlongsADryRunOnAFrozenLevel) {
  create_station(2);
  plc->supports_return = false;
  start_driven_pumps();
  plc->frozen_level_m = plc->level_m;
  plc->level_m = kDryLevelM;
  run_for(55s);
  plc->pumps[1].is_locked_out = true;
  plc->pumps[1].status.orders = {{7}};
  run_for(6s);
  plc->pumps[1].is_locked_out = false;  // The controller latches it again.
  const int64_t dry_run_s = 61 + measure_dry_run_s();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(dry_run_s, 80), "dry_run_s");
  EXPECT_LE(dry_run_s, 140);
}

// P2 forbids a stop that is not durable, and P1 one that is over 10 s old.
TEST_F(KnownBugTest, WithoutTheCutOutASlowDiskKeepsAPumpRunningDryUntilTheWatchdogExpires) {
  create_station();
  start_driven_pumps();
  sync_time = 11s;
  const int64_t dry_run_s = measure_dry_run_s();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(dry_run_s, 15), "dry_run_s");
  EXPECT_LE(dry_run_s, 70);
}

// A gauge that has failed at zero gives the same readings.
TEST_F(KnownBugTest, AConstantZeroIsSuspectInAnEmptyWell) {
  create_station();
  plc->level_m = 0;
  plc->frozen_level_m = 0;
  boot_controller();
  run_for(600s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(list_alarm_changes(AlarmCode::kSuspectSensor).empty()),
                          "kSuspectSensor");
}

// The watchdog would free the overridden pump too.
TEST_F(KnownBugTest, APlcWithoutReturnKeepsAPumpDrivenWhileAnotherIsOverridden) {
  create_station(2);
  actuators[0].is_left_to_model = true;
  plc->supports_return = false;
  start_driven_pumps();
  store_override(0, 1, 1s);
  run_for(600s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(plc->pumps[0].is_driven), "is_driven");
}

// With no controller running, nothing but the PLC has seen them.
TEST_F(KnownBugTest, APowerCutLosesTheStartsThatNoControllerSaw) {
  create_station();
  for (int index = 0; index < 12; ++index) {
    plc->level_m = index % 2 == 0 ? 1.6F : 0.4F;
    plc->advance_time(120s);
  }
  plc->restart_program();
  store_override(0, 1);
  boot_controller();
  run_for(120s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(plc->pumps[0].start_count, 6), "7 vs 6");
}

// So many starts in so short a time pass for a retained count.
TEST_F(KnownBugTest, APowerCutLosesStoredStartsBehindQuickNewOnes) {
  create_station();
  plc->pumps[0].counted_starts_ms.assign(3, plc->now_ms);
  boot_controller();
  run_for(60s);
  plc->restart_program();
  for (int index = 0; index < 6; ++index) {
    plc->level_m = index % 2 == 0 ? 1.6F : 0.4F;
    plc->advance_time(20s);
  }
  store_override(0, 1);
  boot_controller();
  run_for(120s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(plc->pumps[0].start_count, 3), "4 vs 3");
}

}  // namespace
}  // namespace stormmesh::test
