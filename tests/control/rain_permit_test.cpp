// From a gauge's tips to its level, and from the levels and the runoff to a site's permit.
#include "core/controller/control/rain_permit.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/test_tank.h"
#include "core/controller/control/rain_intensity.h"

namespace stormmesh::test {
namespace {

class RainIntensityTest : public testing::Test {
 protected:
  // Returns the highest level of `duration_s`, over which the intensity changes linearly.
  RainLevel run_rain(int duration_s, double start_mm_per_h, double end_mm_per_h) {
    RainLevel max_level = kUnknownRain;
    for (int time_s = 0; time_s < duration_s; time_s += 5) {
      depth_um += std::lerp(start_mm_per_h, end_mm_per_h, static_cast<double>(time_s) / duration_s) * 5 / 3.6;
      max_level = std::max(max_level, take_sample(static_cast<int64_t>(depth_um) / tip_um * tip_um));
    }
    return max_level;
  }
  RainLevel take_sample(int64_t rain_um) {
    time_ms += kSamplePeriod.count();
    return intensity.update_level({.time_ms = time_ms, .rain_um = rain_um});
  }

  RainIntensity intensity;
  int64_t time_ms = 0;
  int64_t tip_um = 200;
  double depth_um = 5'000'000;
};

TEST_F(RainIntensityTest, VouchesForNothingInItsFirstMinuteOrWhileDead) {
  EXPECT_EQ(run_rain(55, 0, 0), kUnknownRain);
  EXPECT_EQ(run_rain(20, 0, 0), kNoRainSinceBoot);
  for (int count = 0; count < 20; ++count) {
    EXPECT_EQ(take_sample(kNoRainReading), kUnknownRain);
  }
  EXPECT_EQ(run_rain(55, 0, 0), kUnknownRain);
}

TEST_F(RainIntensityTest, OneHeavyMinuteInSteadyRainIsNoCloudburst) {
  run_rain(3600, 6, 6);
  EXPECT_LT(std::max(run_rain(60, 24, 24), run_rain(600, 6, 6)), convert_to_rain_level(25));
}

TEST_F(RainIntensityTest, ACoarseBucketTellsLightRainFromHeavyRain) {
  tip_um = 1000;
  run_rain(120, 0, 0);
  EXPECT_LT(run_rain(7200, 3, 3), convert_to_rain_level(15));
  EXPECT_GE(run_rain(120, 70, 70), convert_to_rain_level(30));
}

TEST_F(RainIntensityTest, SeesACloudburstWithinHalfAMinute) {
  run_rain(3600, 8, 8);
  EXPECT_GE(run_rain(30, 70, 70), convert_to_rain_level(30));
}

TEST_F(RainIntensityTest, IsDryThreeHoursAfterItsLastTip) {
  run_rain(600, 5, 5);
  run_rain(3 * 3600 - 300, 0, 0);
  EXPECT_EQ(run_rain(10, 0, 0), kRecentRain);
  run_rain(300, 0, 0);
  EXPECT_EQ(run_rain(10, 0, 0), kNoRain);
}

TEST_F(RainIntensityTest, ACounterThatRestartsOrIsSetShowsNoRain) {
  run_rain(120, 0, 0);
  for (const double count_um : {0.0, 9e8}) {
    depth_um = count_um;
    EXPECT_EQ(run_rain(60, 0, 0), kNoRainSinceBoot);
  }
}

TEST_F(RainIntensityTest, SeesACloudburstInTheFirstStepOfACounterThatIsRefreshedOnceAMinute) {
  run_rain(3600, 0, 0);
  for (int minute = 0; minute < 5; ++minute) {
    depth_um += 2400;
    EXPECT_EQ(run_rain(60, 0, 0), kMaxRainLevel) << "minute " << minute;
  }
}

// docs/plc.md: a step of up to 2 mm may be one tip of a coarse bucket, so only the second one shows its rate.
TEST_F(RainIntensityTest, SeesALesserCloudburstInTheSecondStepOfACounterThatIsRefreshedOnceAMinute) {
  run_rain(3600, 0, 0);
  depth_um += 1600;
  run_rain(60, 0, 0);
  depth_um += 1600;
  EXPECT_GE(run_rain(5, 0, 0), convert_to_rain_level(60));
}

TEST_F(RainIntensityTest, SamplesThatReadZeroNeitherHideNorFeignRain) {
  depth_um = 1000;
  run_rain(120, 0, 0);
  for (const double mm_per_h : {0.0, 60.0}) {
    RainLevel level = kUnknownRain;
    for (int count = 0; count < 30; ++count) {
      take_sample(0);
      level = run_rain(5, 2 * mm_per_h, 2 * mm_per_h);
    }
    EXPECT_EQ(level >= convert_to_rain_level(50), mm_per_h > 0) << mm_per_h;
    EXPECT_LT(level, convert_to_rain_level(80)) << mm_per_h;
  }
}

constexpr float kFloodFlowM3s = 2;
constexpr size_t kNearZone = 3;
constexpr size_t kFarZone = 20;

class RainPermitTest : public testing::Test {
 protected:
  RainPermitTest() {
    config.reach.flood_flow_m3s = kFloodFlowM3s;
    config.rain = {.revoking_level = convert_to_rain_level(30),
                   .covering_zones = 1U << kNearZone | 1U << (kNearZone + 1),
                   .needs_permit = true};
    set_levels(kRecentRain);
  }

  void set_levels(RainLevel near_level, RainLevel far_level = kUnknownRain) {
    view.rain = {};
    view.rain.raise_level(kNearZone, near_level);
    view.rain.raise_level(kFarZone, far_level);
  }
  PermitState get_state_after(int duration_s) {
    for (int time_s = 0; time_s < duration_s; time_s += 10) {
      permit.update_state(config, time_ms += kActionPeriod.count(), state, view);
    }
    return permit.get_state();
  }

  std::array<ActuatorConfig, 1> actuators{make_gate()};
  SiteConfig config = make_tank_config(actuators);
  ReachState state{.is_settling = false};
  MeshView view;
  RainPermit permit;
  int64_t time_ms = 0;
};

TEST_F(RainPermitTest, AfterARestItWaitsForTheInletAndThenForAMap) {
  permit.rest(time_ms);
  view.is_waking = true;
  EXPECT_EQ(get_state_after(60), PermitState::kResting);
  view.is_waking = false;
  EXPECT_EQ(get_state_after(10), PermitState::kHeld);
  set_levels(kUnknownRain);
  for (const bool needs_permit : {true, false}) {
    config.rain.needs_permit = needs_permit;
    permit.rest(time_ms += 3'600'000);
    EXPECT_EQ(get_state_after(240), PermitState::kResting);
    EXPECT_EQ(get_state_after(10), needs_permit ? PermitState::kExpired : PermitState::kNotNeeded);
  }
}

TEST_F(RainPermitTest, KnownBugAfterARestASiteWithoutAGaugeWaitsForItsRunoff) {
  config.rain = {};
  view = {};
  permit.rest(time_ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_state_after(120), PermitState::kResting), "kResting");
}

TEST_F(RainPermitTest, KnownBugAGaugeThatRestartsDuringARestGivesNoPermit) {
  ASSERT_EQ(get_state_after(60), PermitState::kHeld);
  permit.rest(time_ms += 24 * 3'600'000);
  set_levels(kNoRainSinceBoot);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_state_after(300), PermitState::kDry), "kDry");
}

TEST_F(RainPermitTest, IsRevokedAtOnceAndForLongerByHeavierRain) {
  set_levels(config.rain.revoking_level - 1);
  EXPECT_EQ(get_state_after(600), PermitState::kHeld);
  for (const auto& [mm_per_h, duration_s] : {std::pair(30.0F, 40), {50, 230}, {200, 1800}}) {
    set_levels(convert_to_rain_level(mm_per_h));
    EXPECT_EQ(get_state_after(10), PermitState::kRevokedByRain);
    set_levels(kRecentRain);
    EXPECT_EQ(get_state_after(duration_s - 10), PermitState::kRevokedByRain) << mm_per_h;
    EXPECT_EQ(get_state_after(10), PermitState::kHeld) << mm_per_h;
  }
}

TEST_F(RainPermitTest, ARevocationOutlastsAForwardStepOfTheClock) {
  constexpr int64_t kStepMs = 3'600'000;
  ControllerStorage storage;
  TestDisk disk;
  EventLog log(config, storage.reset(), disk, 1);
  log.handle_sample({});
  set_levels(convert_to_rain_level(200));
  ASSERT_EQ(get_state_after(10), PermitState::kRevokedByRain);
  permit.log_state(log);
  log.log_shutdown(time_ms, kStepMs);
  permit = {};
  permit.restore_state(log, {.time_ms = time_ms += kStepMs});
  set_levels(kRecentRain);
  EXPECT_EQ(get_state_after(1700), PermitState::kRevokedByRain);
  EXPECT_EQ(get_state_after(200), PermitState::kHeld);
}

TEST_F(RainPermitTest, OnlyTheTimersOfThePlcShowThatARevocationHasEndedWhileTheControllerWasDown) {
  constexpr int64_t kGapMs = 3'600'000;
  ControllerStorage storage;
  TestDisk disk;
  EventLog log(config, storage.reset(), disk, 1);
  log.handle_sample({});
  set_levels(convert_to_rain_level(200));
  ASSERT_EQ(get_state_after(10), PermitState::kRevokedByRain);
  permit.log_state(log);
  const int64_t command_ms = time_ms;
  const RecordKey key =
      log.append({.time_ms = command_ms, .kind = RecordKind::kCommand}).value_or(RecordKey{});
  ASSERT_TRUE(log.commit());
  set_levels(kRecentRain);
  for (const auto& [last_change_ms, expected_state] : {std::pair(command_ms, PermitState::kHeld),
                                                       {command_ms + kGapMs, PermitState::kRevokedByRain},
                                                       {kNeverMs, PermitState::kRevokedByRain}}) {
    const ActuatorReading gate{.last_key = key, .last_change_ms = last_change_ms};
    permit = {};
    permit.restore_state(log, {.time_ms = time_ms = command_ms + kGapMs, .actuators = {&gate, 1}});
    EXPECT_EQ(get_state_after(1700), expected_state) << last_change_ms;
    EXPECT_EQ(get_state_after(200), PermitState::kHeld) << last_change_ms;
  }
}

TEST_F(RainPermitTest, AWakingSiteIsDryOnlyOnceEveryCoveringGaugeIsOrHasTimedOut) {
  const auto wake_with_a_dry_gauge = [&] {
    permit.rest(time_ms += 3'600'000);
    set_levels(kNoRain);
    EXPECT_EQ(get_state_after(60), PermitState::kResting);
  };
  wake_with_a_dry_gauge();
  view.rain.raise_level(kNearZone + 1, kRecentRain);
  EXPECT_EQ(get_state_after(10), PermitState::kHeld);
  wake_with_a_dry_gauge();
  view.rain.raise_level(kNearZone + 1, kNoRain);
  EXPECT_EQ(get_state_after(10), PermitState::kDry);
  wake_with_a_dry_gauge();
  EXPECT_EQ(get_state_after(190), PermitState::kDry);
}

TEST_F(RainPermitTest, AFarGaugeRevokesOnlyWhileTheNearOnesAreDryOrSilentAndNeverVouches) {
  set_levels(kRecentRain, kMaxRainLevel);
  EXPECT_EQ(get_state_after(600), PermitState::kHeld);
  set_levels(kUnknownRain, kRecentRain);
  EXPECT_EQ(get_state_after(230), PermitState::kHeld);
  EXPECT_EQ(get_state_after(10), PermitState::kExpired);
  set_levels(kNoRain, kMaxRainLevel);
  EXPECT_EQ(get_state_after(10), PermitState::kRevokedByRain);
}

TEST_F(RainPermitTest, ABootWaitsTwoMinutesForItsFirstMap) {
  set_levels(kUnknownRain);
  EXPECT_EQ(get_state_after(120), PermitState::kPending);
  EXPECT_EQ(get_state_after(10), PermitState::kExpired);
}

TEST_F(RainPermitTest, ADryGaugeDoesNotVouchWhileTheRunoffShowsRain) {
  state.local_inflow_m3s = 0.3F * kFloodFlowM3s;
  EXPECT_EQ(get_state_after(600), PermitState::kHeld);
  set_levels(kNoRain);
  EXPECT_EQ(get_state_after(230), PermitState::kHeld);
  EXPECT_EQ(get_state_after(10), PermitState::kExpired);
  state.local_inflow_m3s = config.reach.dry_flow_m3s;
  EXPECT_EQ(get_state_after(60), PermitState::kDry);
}

TEST_F(RainPermitTest, ABriefRunoffUnderDryGaugesExpiresNothing) {
  set_levels(kNoRain);
  EXPECT_EQ(get_state_after(600), PermitState::kDry);
  state.local_inflow_m3s = 0.3F * kFloodFlowM3s;
  EXPECT_EQ(get_state_after(180), PermitState::kDry);
}

TEST_F(RainPermitTest, ALossBurstThatLeavesOnlyADryGaugeKeepsThePermit) {
  view.rain.raise_level(kNearZone + 1, kNoRain);
  EXPECT_EQ(get_state_after(600), PermitState::kHeld);
  set_levels(kUnknownRain);
  view.rain.raise_level(kNearZone + 1, kNoRain);
  EXPECT_EQ(get_state_after(230), PermitState::kHeld);
  EXPECT_EQ(get_state_after(10), PermitState::kDry);
}

TEST_F(RainPermitTest, TheRunoffRevokesEvenASiteThatNeedsNoPermit) {
  config.rain = {};
  view = {.upstream = {.release_m3s = 0.3F * kFloodFlowM3s, .runoff_m3s = 0.3F * kFloodFlowM3s}};
  EXPECT_EQ(get_state_after(600), PermitState::kNotNeeded);
  state.local_inflow_m3s = 0.3F * kFloodFlowM3s;
  EXPECT_EQ(get_state_after(60), PermitState::kRevokedByRunoff);
  state.local_inflow_m3s = 0;
  EXPECT_EQ(get_state_after(590), PermitState::kRevokedByRunoff);
  EXPECT_EQ(get_state_after(60), PermitState::kNotNeeded);
}

// The flow in a surcharged reach swings with a period near 3 minutes, around a runoff of 0.
class SurgeTest : public RainPermitTest {
 protected:
  PermitState get_state_after_surges() {
    for (const float factor : {1.0F, -1.0F, 1.0F, -1.0F}) {
      state.local_inflow_m3s = 0.7F * factor * kFloodFlowM3s;
      get_state_after(90);
    }
    return permit.get_state();
  }
};

TEST_F(SurgeTest, IsNoRunoffWhileAGaugeCountsTheRain) {
  EXPECT_EQ(get_state_after_surges(), PermitState::kHeld);
  state.local_inflow_m3s = 0.7F * kFloodFlowM3s;
  EXPECT_EQ(get_state_after(180), PermitState::kRevokedByRunoff);
}

TEST_F(SurgeTest, KnownBugASurgeIsNoRunoffWithoutAGauge) {
  config.rain = {};
  view = {};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_state_after_surges(), PermitState::kNotNeeded), "kNotNeeded");
}

TEST_F(RainPermitTest, StoredWaterPumpsAndReliefPipesAreNoRunoff) {
  state.local_inflow_m3s = 0.8F * kFloodFlowM3s;
  view.upstream = {.release_m3s = kFloodFlowM3s, .runoff_m3s = 0.01F};
  EXPECT_EQ(get_state_after(600), PermitState::kHeld);
  view.upstream = {};
  config.reach.pump_flow_m3s = kFloodFlowM3s / 2;
  EXPECT_EQ(get_state_after(600), PermitState::kHeld);
  config.reach.regulated_flow_m3s = std::exchange(config.reach.pump_flow_m3s, 0);
  EXPECT_EQ(get_state_after(600), PermitState::kHeld);
  config.reach.regulated_flow_m3s = 0;
  EXPECT_EQ(get_state_after(120), PermitState::kRevokedByRunoff);
}

}  // namespace
}  // namespace stormmesh::test
