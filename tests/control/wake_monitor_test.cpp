#include "core/controller/control/wake_monitor.h"

#include <gtest/gtest.h>

#include <array>
#include <optional>

namespace stormmesh {
namespace {

// A tank of 100 m2 and 4 m, with 0.3 m in dry weather.
SiteConfig make_tank() {
  SiteConfig config{.is_owner = true, .max_depth_m = 4, .sensor_noise_m = 0.01F};
  config.reach = {.full_depth_m = 4, .dry_depth_m = 0.3F, .volumes_m3 = {.intervals_per_m = 4}};
  for (size_t index = 0; index <= PoolTable::kIntervalCount; ++index) {
    config.reach.volumes_m3.values[index] = 25.0F * static_cast<float>(index);
  }
  return config;
}

// Empty if `depth_m` is no cause within an hour.
std::optional<int64_t> measure_wake_delay_s(const SiteConfig& config, float depth_m, bool is_suspect = false,
                                            bool is_spilling = false) {
  LevelWakeMonitor monitor(config);
  for (int64_t time_s = 0; time_s < 3600; time_s += 5) {
    if (monitor.check_level(config, {.time_ms = 1000 * time_s, .depth_m = depth_m}, is_suspect,
                            is_spilling)) {
      return time_s;
    }
  }
  return std::nullopt;
}

// Empty if no tip is a cause.
std::optional<int> count_tips_until_wake(int64_t tip_um, int64_t interval_s) {
  RainWakeMonitor monitor;
  for (int64_t time_s = 0; time_s < 50 * interval_s; time_s += 5) {
    if (monitor.check_rain({.time_ms = 1000 * time_s, .rain_um = 7000 + time_s / interval_s * tip_um})) {
      return time_s / interval_s;
    }
  }
  return std::nullopt;
}

TEST(WakeMonitor, TwoPlausibleReadingsAboveTheDryRangeAreACause) {
  EXPECT_EQ(measure_wake_delay_s(make_tank(), 0.49F), std::nullopt);
  EXPECT_EQ(measure_wake_delay_s(make_tank(), 0.51F), 5);
  EXPECT_EQ(measure_wake_delay_s(make_tank(), 3, /*is_suspect=*/true), std::nullopt);
}

TEST(WakeMonitor, ALevelThatPumpsMayHaveRaisedMustLast) {
  SiteConfig config = make_tank();
  config.reach.pulse_volume_m3 = 100;
  config.reach.pump_flow_m3s = 0.25F;
  EXPECT_EQ(measure_wake_delay_s(config, 1.49F), std::nullopt);
  EXPECT_EQ(measure_wake_delay_s(config, 1.51F), 2705);
  EXPECT_EQ(measure_wake_delay_s(config, 4.1F, /*is_suspect=*/true, /*is_spilling=*/true), 300 + 400);
}

TEST(WakeMonitor, WaterThatAGateHoldsBackIsACauseWithinTheDryRange) {
  SiteConfig config = make_tank();
  config.reach.pulse_volume_m3 = 100;
  const std::array<ActuatorConfig, 1> gates{};
  config.actuators = gates;
  for (const float target : {0.5F, 1.0F}) {
    LevelWakeMonitor monitor(config);
    const std::array<ActuatorReading, 1> readings{{{.target = target, .is_driven = true}}};
    monitor.check_level(config, {.depth_m = 1, .actuators = readings}, false, false);
    EXPECT_EQ(monitor.check_level(config, {.depth_m = 1, .actuators = readings}, false, false), target < 1);
  }
}

TEST(WakeMonitor, AWellMayFillToTheStartOfItsFirstPump) {
  SiteConfig config = make_tank();
  const std::array<ActuatorConfig, 2> pumps{{{.start_depth_m = 2.5F}, {.start_depth_m = 1.5F}}};
  config.actuators = pumps;
  EXPECT_FLOAT_EQ(compute_wake_depth_m(config), 1.9F);
}

TEST(WakeMonitor, ALowCrestIsAboveTheWakeDepth) {
  SiteConfig config = make_tank();
  config.reach.full_depth_m = 0.46F;
  EXPECT_FLOAT_EQ(compute_wake_depth_m(config), 0.38F);
}

TEST(WakeMonitor, RainIsACauseAndDrizzleIsNot) {
  EXPECT_EQ(count_tips_until_wake(200, 300), 2);
  EXPECT_EQ(count_tips_until_wake(200, 900), std::nullopt);
  EXPECT_EQ(count_tips_until_wake(500, 3600), 1);
  EXPECT_EQ(count_tips_until_wake(-200, 300), std::nullopt);
}

}  // namespace
}  // namespace stormmesh
