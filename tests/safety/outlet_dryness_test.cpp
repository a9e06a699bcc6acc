// What a pump station tells a neighbour that suspects its own gauge of drift.
#include <gtest/gtest.h>

#include "core/controller/safety/drift_monitor.h"

namespace stormmesh {
namespace {

class OutletDrynessTest : public testing::Test {
 protected:
  // Runs one check, 5 minutes after the last, with both gauges at their dry-weather levels.
  bool check_outlet(bool has_dry_inflow, float position) {
    const ActuatorConfig pump{.limits = {.kind = ActuatorKind::kPump}};
    ActuatorReading reading;
    reading.position = reading.target = position;
    time_ms_ += 300'000;
    return monitor_
        .check_sample({.actuators = {&pump, 1}}, {.time_ms = time_ms_, .actuators = {&reading, 1}},
                      has_dry_inflow, false)
        .value_or(FrameSensorCheck{})
        .dryness.is_outlet_dry;
  }

 private:
  DriftMonitor monitor_;
  int64_t time_ms_ = 0;
};

TEST_F(OutletDrynessTest, APumpThatRunsOnAfterStormInflowIsNotDryFor45Minutes) {
  EXPECT_FALSE(check_outlet(false, 1));
  for (int minute = 5; minute <= 50; minute += 5) {
    EXPECT_EQ(check_outlet(true, 1), minute >= 45) << minute;
  }
}

TEST_F(OutletDrynessTest, AStopEndsThatWait) {
  EXPECT_FALSE(check_outlet(false, 1));
  EXPECT_TRUE(check_outlet(true, 0));
  EXPECT_TRUE(check_outlet(true, 1));
}

}  // namespace
}  // namespace stormmesh
