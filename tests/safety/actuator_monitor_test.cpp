#include "core/controller/safety/actuator_monitor.h"

#include <gtest/gtest.h>

namespace stormmesh {
namespace {

// A site that misses its sample at 10 s decides at 15 s instead.
TEST(ActuatorMonitorTest, P1ARebootedSiteWaits20SecondsEvenIfItMissesASample) {
  constexpr int64_t kBootMs = 100'000;
  ActuatorMonitor monitor;
  monitor.expect_unknown_command(kBootMs);

  EXPECT_FALSE(monitor.settle_command(kBootMs + 15'000, 0, {}));
  EXPECT_TRUE(monitor.is_command_pending());

  EXPECT_FALSE(monitor.settle_command(kBootMs + 20'000, 0, {}));
  EXPECT_FALSE(monitor.is_command_pending());
}

TEST(ActuatorMonitorTest, AGateThatClosesAtTheBootIsNotStuck) {
  ActuatorMonitor monitor;
  for (int percent = 90; percent > 5; percent -= 4) {
    monitor.observe_position(
        {.position = static_cast<float>(percent) / 100, .target = 0.05F, .is_driven = true},
        ActuatorKind::kGate);
    ASSERT_FALSE(monitor.is_stuck()) << percent;
  }
}

TEST(ActuatorMonitorTest, AnActuatorThatPassesThePlcTestIsNotStuck) {
  ActuatorMonitor gate;
  ActuatorMonitor pump;
  for (int index = 0; index < 10; ++index) {
    gate.observe_position({.position = 0.025F, .target = 0, .is_driven = true}, ActuatorKind::kGate);
    pump.observe_position({.position = 0.6F, .target = 1, .is_driven = true}, ActuatorKind::kPump);
  }
  EXPECT_FALSE(gate.is_stuck());
  EXPECT_FALSE(pump.is_stuck());
}

TEST(ActuatorMonitorTest, NoiseDoesNotHideAStuckPump) {
  ActuatorMonitor monitor;
  for (int index = 0; index < 10; ++index) {
    monitor.observe_position({.position = index % 2 == 0 ? 1 : 0.97F, .target = 0, .is_driven = true},
                             ActuatorKind::kPump);
  }
  EXPECT_TRUE(monitor.is_stuck());
}

TEST(ActuatorMonitorTest, AGateStaysStuckUnderTheHardwareUntilItMoves) {
  ActuatorMonitor monitor;
  for (int index = 0; index < 20; ++index) {
    monitor.observe_position({.position = 0.3F, .target = index < 10 ? 1 : 0.3F, .is_driven = index < 10},
                             ActuatorKind::kGate);
  }
  EXPECT_TRUE(monitor.is_stuck());
  monitor.observe_position({.position = 0.4F, .target = 0.4F}, ActuatorKind::kGate);
  EXPECT_FALSE(monitor.is_stuck());
}

TEST(ActuatorMonitorTest, AGateThatMovesUnderALockoutIsStuck) {
  ActuatorMonitor monitor;
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(monitor.is_stuck(), index >= 14);
    monitor.observe_position({.position = index < 10 ? 0.3F : 0.5F, .is_locked_out = true},
                             ActuatorKind::kGate);
  }
}

}  // namespace
}  // namespace stormmesh
