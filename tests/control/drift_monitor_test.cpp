// P1: a drifting sensor is found, by the monitor alone and in closed loop.
#include "core/controller/safety/drift_monitor.h"

#include <gtest/gtest.h>

#include "common/files.h"
#include "core/controller/mesh/sensor_check.h"
#include "platform/support/random.h"
#include "platform/support/text_file.h"
#include "services/historian/historian_reader.h"
#include "simulation/simulator/simulator.h"

namespace stormmesh::test {
namespace {

constexpr float kDryM = 0.1F;
constexpr int kMinuteS = 60;
constexpr int kHourS = 3600;

class DriftMonitorP1 : public testing::Test {
 protected:
  DriftMonitorP1() { config_.reach.dry_depth_m = config_.reach.dry_outlet_depth_m = kDryM + 0.03F; }

  // The depths include any offset. Returns has_drifted() at the end.
  bool feed_depths(int duration_s, float inlet_m, float outlet_m) {
    const auto read_gauge = [&](float depth_m) {
      return std::max<float>(0, depth_m + random_.draw_between(-0.017, 0.017));
    };
    for (const int64_t end_ms = time_ms_ + int64_t{1000} * duration_s; time_ms_ < end_ms;
         time_ms_ += kSamplePeriod.count()) {
      const ActuatorReading reading{.downstream_depth_m = read_gauge(outlet_m)};
      const Sample sample{.time_ms = time_ms_, .depth_m = read_gauge(inlet_m), .actuators = {&reading, 1}};
      if (time_ms_ >= monitor_.get_next_check_ms()) {
        check_ = monitor_.check_sample(config_, sample, true, check_.is_request && are_peers_dry_)
                     .value_or(check_);
      }
    }
    return monitor_.has_drifted();
  }

  SiteConfig config_{.sensor_noise_m = 0.01F};
  DriftMonitor monitor_;
  FrameSensorCheck check_;
  Random random_{1};
  int64_t time_ms_ = 0;
  bool are_peers_dry_ = true;
};

TEST_F(DriftMonitorP1, DryWeatherAnEmptyNodeAndAFullTankAreNoDrift) {
  EXPECT_FALSE(feed_depths(24 * kHourS, kDryM, kDryM));
  EXPECT_EQ(check_, (FrameSensorCheck{{true, true}, false}));
  EXPECT_FALSE(feed_depths(24 * kHourS, 0, 0));
  EXPECT_FALSE(feed_depths(24 * kHourS, 3, kDryM));
  EXPECT_EQ(check_, (FrameSensorCheck{{false, true}, false}));
}

TEST_F(DriftMonitorP1, HighReadingIsDriftOnlyBesideDryNeighboursAndUntilItIsCorrected) {
  are_peers_dry_ = false;
  EXPECT_FALSE(feed_depths(24 * kHourS, 0.5F, 0.5F));
  are_peers_dry_ = true;
  EXPECT_TRUE(feed_depths(5 * kMinuteS, 0.5F, 0.5F));
  are_peers_dry_ = false;
  EXPECT_TRUE(feed_depths(6 * kHourS, 2, 1));
  EXPECT_FALSE(feed_depths(5 * kMinuteS, kDryM, kDryM));
}

// The gauge suppresses readings under 1 cm.
TEST(EmptyPipeP1, AConstantZeroInAnEmptyPipeIsNoDrift) {
  DriftMonitor monitor;
  for (int64_t time_ms = 0; time_ms < 900'000; time_ms += kSamplePeriod.count()) {
    monitor.check_sample({.sensor_noise_m = 0.01F}, {.time_ms = time_ms, .depth_m = time_ms == 0 ? 0.01F : 0},
                         true, true);
  }
  EXPECT_FALSE(monitor.has_drifted());
}

TEST(EmptyPipeP1, APipeThatDrainsBelowAShutGateIsNoDrift) {
  const ActuatorConfig gate{.low_outlet_depth_m = 0.08F};
  DriftMonitor monitor;
  ActuatorReading reading{.target = 0, .is_driven = true};
  for (int64_t time_s = 0; time_s < kHourS + 6 * kMinuteS; time_s += 5) {
    reading.downstream_depth_m = time_s == 0 ? 0.004F : 0;
    reading.target = time_s < kHourS ? 0 : 1;
    monitor.check_sample({.sensor_noise_m = 0.01F, .actuators = {&gate, 1}},
                         {.time_ms = 1000 * time_s, .depth_m = 1, .actuators = {&reading, 1}}, true, true);
    ASSERT_TRUE(time_s >= kHourS + 4 * kMinuteS || !monitor.has_drifted()) << time_s;
  }
  EXPECT_TRUE(monitor.has_drifted()) << "zeros below the open gate";
}

// The gauge below the gate suppresses low readings. Two of three frames are lost.
TEST(EmptyPipeP1, APipeThatDrainsBelowABranchsLockedGateIsNoDrift) {
  const ActuatorConfig gate;
  const std::array<NeighbourConfig, 1> branch{{{.is_child = true}}};
  const SiteConfig upper_config{.sensor_noise_m = 0.01F, .actuators = {&gate, 1}};
  SiteConfig lower_config{.sensor_noise_m = 0.01F};
  lower_config.neighbours = branch;
  lower_config.reach.dry_depth_m = lower_config.reach.dry_outlet_depth_m = kDryM;
  DriftMonitor upper;
  DriftMonitor lower;
  SensorCheck upper_check(upper_config);
  SensorCheck lower_check(lower_config);
  int frame_count = 0;
  for (int64_t time_s = 0; time_s < 2 * kHourS; time_s += 5) {
    const ActuatorReading reading{.downstream_depth_m = kDryM,
                                  .target = time_s < kHourS ? 0.0F : 1.0F,
                                  .is_locked_out = time_s < kHourS};
    if (const auto check = upper.check_sample(
            upper_config, {.time_ms = 1000 * time_s, .depth_m = 1, .actuators = {&reading, 1}}, true,
            false)) {
      upper_check.update(*check);
    }
    if (upper_check.is_due()) {
      if (const FrameSensorCheck frame = upper_check.take_frame_part(); frame_count++ % 3 == 0) {
        lower_check.handle_frame(0, frame);
      }
    }
    const Sample sample{.time_ms = 1000 * time_s, .depth_m = time_s < kMinuteS ? 0.004F : 0};
    if (const auto check =
            lower.check_sample(lower_config, sample, true, false, lower_check.is_inflow_cut())) {
      lower_check.update(*check);
      EXPECT_TRUE(time_s < kMinuteS || time_s > kHourS || check->is_flow_cut) << "for the next site";
    }
    ASSERT_TRUE(time_s > kHourS || !lower.has_drifted()) << time_s;
  }
  EXPECT_TRUE(lower.has_drifted()) << "zeros below the open gate";
}

TEST_F(DriftMonitorP1, AGaugeThatShowedItsNoiseInAnEmptyPipeAndLosesItHasDrifted) {
  config_.reach.dry_depth_m = config_.reach.dry_outlet_depth_m = 0;
  EXPECT_FALSE(feed_depths(kHourS, 0, 0));
  EXPECT_TRUE(feed_depths(11 * kMinuteS, -0.05F, 0));
}

TEST_F(DriftMonitorP1, ARepairedGaugeRecoversAlthoughTheDryLevelIsAboveTheModels) {
  ASSERT_FALSE(feed_depths(kHourS, 0.3F, kDryM));
  feed_depths(kHourS, 0.02F, kDryM);
  ASSERT_TRUE(feed_depths(kHourS, -0.05F, kDryM));
  EXPECT_FALSE(feed_depths(24 * kHourS, 0.3F, kDryM));
}

TEST_F(DriftMonitorP1, ARepairedGaugeNeedsDryNeighboursOnlyFarAboveTheModelsLevel) {
  are_peers_dry_ = false;
  feed_depths(kHourS, 0.02F, kDryM);
  ASSERT_TRUE(feed_depths(kHourS, -0.05F, kDryM));
  EXPECT_TRUE(feed_depths(23 * kHourS, 0.3F, kDryM));
  EXPECT_FALSE(feed_depths(kHourS, 0.3F, kDryM));

  feed_depths(kHourS, 0.02F, kDryM);
  ASSERT_TRUE(feed_depths(kHourS, -0.05F, kDryM));
  EXPECT_TRUE(feed_depths(48 * kHourS, 1, kDryM));
  are_peers_dry_ = true;
  EXPECT_FALSE(feed_depths(10 * kMinuteS, 1, kDryM));
}

TEST_F(DriftMonitorP1, AGaugeThatReadHighRecoversAfterADayUnderTheThreshold) {
  ASSERT_TRUE(feed_depths(48 * kHourS, 0.5F, 0.5F));
  EXPECT_FALSE(feed_depths(24 * kHourS, 0.3F, 0.3F));
}

TEST_F(DriftMonitorP1, WaterThatDrainsIsNoDrift) {
  for (int step = 0; step < 100; ++step) {
    const float depth_m = 2 - 0.015F * static_cast<float>(step);
    ASSERT_FALSE(feed_depths(5 * kMinuteS, depth_m, depth_m));
  }
}

TEST_F(DriftMonitorP1, LowReadingStaysSuspectThroughAStormUntilNeighboursConfirmDryWeather) {
  EXPECT_FALSE(feed_depths(kHourS, 0.02F, 0.02F));
  EXPECT_TRUE(feed_depths(11 * kMinuteS, -0.05F, -0.05F));
  are_peers_dry_ = false;
  EXPECT_TRUE(feed_depths(12 * kHourS, 2, 0.5F));
  EXPECT_TRUE(feed_depths(3 * kHourS, kDryM, kDryM));
  EXPECT_EQ(check_.dryness, Dryness{}) << "a false reading is no evidence against a neighbour";
  are_peers_dry_ = true;
  EXPECT_FALSE(feed_depths(5 * kMinuteS, kDryM, kDryM));
}

TEST_F(DriftMonitorP1, WetWellThatReadsLowShowsAtItsOutletAndRecoversWithoutARadio) {
  are_peers_dry_ = false;
  config_.reach.dry_depth_m = 1.5F;
  EXPECT_FALSE(feed_depths(kHourS, 1, 0.02F));
  EXPECT_TRUE(feed_depths(11 * kMinuteS, 1, -0.05F));
  EXPECT_TRUE(feed_depths(24 * kHourS, 1, -0.05F));
  EXPECT_FALSE(feed_depths(7 * kHourS, 1, kDryM));
}

TEST_F(DriftMonitorP1, GaugeThatFailsToZeroAndReturnsHasNotDrifted) {
  EXPECT_FALSE(feed_depths(kHourS, 0.4F, 0.2F));
  EXPECT_FALSE(feed_depths(kHourS, -1, -1));
  EXPECT_FALSE(feed_depths(kMinuteS, 0.4F, 0.2F));
}

// The parameters are a site of the two-regulator city and its drift in cm an hour.
class DriftingSensorP1 : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(DriftingSensorP1, DoesNoHarmAndRaisesAnAlarmThatNamesIt) {
  const auto [drifting_site, drift_cm_per_h] = GetParam();
  const std::filesystem::path example = get_source_directory() / "examples/two-branches";
  const std::string model =
      read_text_file(example / "regulators.inp", 1 << 20) + "[DWF]\nWestTank FLOW 0.02\nEastTank FLOW 0.02\n";
  City city = parse_city({.model_inp = model,
                          .scenario_toml = "[network]\ntreatment = [\"Plant\"]\n[storm]\nduration_h = 24\n",
                          .sites_csv = read_text_file(example / "sites.csv", 1 << 20),
                          .rain_csv = "minute,West,East\n0,0,0\n840,10,4\n900,0,0\n"});
  city.scenario.faults.push_back({.kind = FaultKind::kSensorDrift,
                                  .duration_s = 24 * kHourS,
                                  .value = drift_cm_per_h / 100.0,
                                  .sites = {static_cast<SiteIndex>(drifting_site)}});
  const TemporaryDirectory directory;
  const RunSummary passive = simulate(
      city,
      {.output_directory = directory.get_path() / "passive", .policy = Policy::kPassive, .thread_count = 1});
  const RunSummary mesh =
      simulate(city, {.output_directory = directory.get_path() / "mesh", .thread_count = 1});
  EXPECT_EQ(mesh.audit.get_violation_count(), 0) << format_audit_report(mesh.audit);
  EXPECT_EQ(mesh.ledger.flood_ml, 0);
  EXPECT_LE(mesh.ledger.river_spill_ml + mesh.ledger.storage_ml,
            passive.ledger.river_spill_ml + passive.ledger.storage_ml + passive.ledger.inflow_ml / 200);
  EXPECT_LE(mesh.plant_statistics.hardware_trip_count, 1);
  const std::vector<SiteStatus> statuses =
      HistorianReader(directory.get_path() / "mesh/historian.sqlite").read_statuses();
  for (int site = 0; site < std::ssize(city.sites); ++site) {
    EXPECT_EQ((statuses.at(site).alarm_bits & get_alarm_bit(AlarmCode::kSuspectSensor)) != 0,
              site == drifting_site)
        << "site " << site;
  }
}

INSTANTIATE_TEST_SUITE_P(EverySite, DriftingSensorP1,
                         testing::Combine(testing::Range(0, 4), testing::Values(-4, 4)));

}  // namespace
}  // namespace stormmesh::test
