// P4, part 4: exemptions follow from the true state, at and past each limit.

#include "simulation/audit/release_checker.h"

#include <gtest/gtest.h>

namespace stormmesh::audit {
namespace {

// A tank of 1,000 m2 with a crest at 2 m, a safety limit at 3 m and an allocation of 100 L/s.
class ReleaseCheckerTest : public testing::Test {
 protected:
  int64_t count_violations() {
    Findings findings;
    ReleaseChecker checker(manifest, site, upstream_burst_l);
    checker.set_allocation({.flow_mlps = 100'000});
    for (const ReleaseRow& row : std::exchange(rows, {})) {
      checker.check_release(row, conditions, findings);
    }
    return findings.make_report().violation_count;
  }

  // Appends copies of `state`, whose depth changes by `rise_m` in each minute.
  void add_minutes(int minute_count, float flow_lps, float rise_m = 0) {
    for (int minute = 0; minute < minute_count; ++minute) {
      state.time_ms += 60'000;
      state.flow_lps = flow_lps;
      state.depth_m += rise_m;
      rows.push_back(state);
    }
  }

  bool is_accepted(float depth_m, float flow_lps, float rise_m = 0) {
    state.depth_m = depth_m;
    add_minutes(10, 0);
    add_minutes(5, flow_lps, rise_m);
    return count_violations() == 0;
  }

  ReleaseConditions conditions;
  AuditManifest manifest{.sensor_noise_m = 0.01};
  AuditedSite site{.name = "tank",
                   .parent = 1,
                   .max_depth_m = 3,
                   .actuators = {{.stroke_ms = 120'000, .capacity_lps = 1000}},
                   .full_depth_m = 2,
                   .pool_volumes_l = {0, 2e6}};
  double upstream_burst_l = 0;
  ReleaseRow state{.reason = Reason::kMesh};
  std::vector<ReleaseRow> rows;
};

TEST_F(ReleaseCheckerTest, OnlyAFullSitePassesItsInflow) {
  EXPECT_TRUE(is_accepted(1.71F, 500));
  EXPECT_FALSE(is_accepted(1.69F, 500));
  EXPECT_TRUE(is_accepted(1.69F, 120));
}

// Each run is 108 m3 above the limit, against a tolerance of 150 m3. The holding repays 6 m3 a minute.
TEST_F(ReleaseCheckerTest, TheShortfallOfALockedOutPumpDrainsItsExcess) {
  site.actuators = {{.is_pump = true, .max_starts_per_hour = 6, .capacity_lps = 1000}};
  for (const int lockout_minute_count : {10, 12}) {
    add_minutes(2, 1020);
    state.uncontrolled_percent = 100;
    add_minutes(lockout_minute_count, 0);
    state.uncontrolled_percent = 0;
    add_minutes(2, 1020);
    EXPECT_EQ(count_violations(), lockout_minute_count == 10 ? 1 : 0);
  }
}

TEST_F(ReleaseCheckerTest, TheSafetyLabelExemptsNothing) {
  state.reason = Reason::kSafety;
  EXPECT_FALSE(is_accepted(1.69F, 500));
}

TEST_F(ReleaseCheckerTest, StoredWaterIsNotInflow) {
  EXPECT_TRUE(is_accepted(2, 500, -0.003F));  // 50 L/s is within the metering tolerance.
  EXPECT_FALSE(is_accepted(2, 2000, -0.03F));
}

TEST_F(ReleaseCheckerTest, NoExemptionExceedsWhatTheOutletCanPass) {
  EXPECT_FALSE(is_accepted(2, 100'000));
  EXPECT_FALSE(is_accepted(3, 100'000));
}

TEST_F(ReleaseCheckerTest, ACloudburstExemptsStoredWaterUpToTwiceTheCapacity) {
  EXPECT_FALSE(is_accepted(1, 2000, -0.1F));
  conditions.is_cloudburst = true;
  EXPECT_TRUE(is_accepted(1, 2000, -0.1F));
  EXPECT_TRUE(is_accepted(1, 2305));  // With the metering tolerance.
  EXPECT_FALSE(is_accepted(1, 2316));
}

TEST_F(ReleaseCheckerTest, ACrestYieldsToTheSewerDownstreamButTheSafetyLimitDoesNot) {
  state.downstream_freeboard_cm = -5;
  EXPECT_TRUE(is_accepted(2, 500));
  state.downstream_freeboard_cm = -6;
  EXPECT_FALSE(is_accepted(2, 500));
  EXPECT_TRUE(is_accepted(2.6F, 500));
}

TEST_F(ReleaseCheckerTest, AChamberThatWouldFillBeforeItsGateOpensIsFull) {
  site.pool_volumes_l = {0, 60'000};
  EXPECT_TRUE(is_accepted(1, 500));  // 30 m3 fill in 75 s, and the gate needs 80 s.
  EXPECT_FALSE(is_accepted(1, 450));
}

TEST_F(ReleaseCheckerTest, TheFloodLevelExemptsAnyFlowUntilTheGateCanHaveClosed) {
  for (const int minute_count : {6, 7}) {
    state.depth_m = 2.92F;
    add_minutes(1, 1000);
    state.depth_m = 1;
    add_minutes(minute_count - 1, 1000);
    EXPECT_EQ(count_violations(), minute_count - 6);
  }
}

TEST_F(ReleaseCheckerTest, ATakeOverHasTheSameTimeToClose) {
  for (const int minute_count : {5, 6}) {
    state.uncontrolled_percent = 100;
    add_minutes(1, 1000);
    state.uncontrolled_percent = 0;
    add_minutes(minute_count, 1000);
    EXPECT_EQ(count_violations(), minute_count - 5);
  }
}

TEST_F(ReleaseCheckerTest, ASiteThatIsLeftToTheModelNeedsNoAllocation) {
  EXPECT_FALSE(is_accepted(1, 500));
  site.is_left_to_model = true;
  EXPECT_TRUE(is_accepted(1, 500));
}

TEST_F(ReleaseCheckerTest, AnUndrivenActuatorExemptsOnlyItsOwnFlow) {
  state.reason = Reason::kHardware;
  state.uncontrolled_percent = 50;
  EXPECT_TRUE(is_accepted(1, 240));
  EXPECT_FALSE(is_accepted(1, 500));
}

TEST_F(ReleaseCheckerTest, AnOpenGatePassesASurgeForAMinuteAndItsStrokeOrThePulseOfAPump) {
  state.gate_opening_percent = 100;
  add_minutes(3, 500);
  EXPECT_EQ(count_violations(), 0);
  add_minutes(4, 500);
  EXPECT_EQ(count_violations(), 1);
  upstream_burst_l = 30'000;
  add_minutes(4, 500);
  EXPECT_EQ(count_violations(), 0);
}

TEST_F(ReleaseCheckerTest, APumpThatStartsInAFullWellPassesItsInflowAndOneCycle) {
  site.actuators = {{.is_pump = true, .max_starts_per_hour = 6, .min_run_ms = 120'000, .capacity_lps = 1000}};
  site.pool_volumes_l = {0, 400'000};
  const auto count_run_violations = [&](float start_depth_m, int minute_count, float rise_m) {
    state.depth_m = start_depth_m;
    add_minutes(10, 0);
    add_minutes(minute_count, 1000, rise_m);
    return count_violations();
  };
  EXPECT_EQ(count_run_violations(2, 12, -0.06F), 0);
  EXPECT_GT(count_run_violations(1.5F, 12, -0.06F), 0);
  EXPECT_GT(count_run_violations(2, 8, -0.2F), 0);
}

TEST_F(ReleaseCheckerTest, AReleaseUnderAFalsifiedSensorIsChecked) {
  state.has_sensor_fault = true;
  EXPECT_FALSE(is_accepted(1, 1000));
}

}  // namespace
}  // namespace stormmesh::audit
