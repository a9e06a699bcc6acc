// P1: what a frozen level ends, and how soon if it has failed to zero.
#include <gtest/gtest.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

// The PLC takes over 75 s after the last change of the reading, give or take a decision.
class FailedGaugeTest : public StationTest {
 protected:
  FailedGaugeTest() {
    create_station();
    store_override(0, 0);
    boot_controller();
    run_for(60s);
    EXPECT_TRUE(plc->pumps[0].is_driven);
  }

  bool is_returned_in_time() {
    return run_until(90s, [&] { return !plc->pumps[0].is_driven; });
  }
};

TEST_F(FailedGaugeTest, AZeroThroughDampingIsFrozenAfter75Seconds) {
  for (const float depth_m : {0.7F, 0.4F, 0.2F, 0.1F, 0.03F, 0.0F}) {
    plc->frozen_level_m = depth_m;
    run_for(5s);
  }
  EXPECT_TRUE(is_returned_in_time());
}

TEST_F(FailedGaugeTest, AZeroSinceARestartIsFrozenAfter75Seconds) {
  plc->frozen_level_m = 0;
  boot_controller();
  EXPECT_TRUE(is_returned_in_time());
}

TEST_F(FailedGaugeTest, AZeroThatTheNoiseHasInterruptedMayRepeatForLonger) {
  for (const float depth_m : {0.7F, 0.4F, 0.2F, 0.0F, 0.001F, 0.0F}) {
    plc->frozen_level_m = depth_m;
    run_for(5s);
  }
  run_for(200s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::IsEmpty());
}

using StoppedPlcTest = StationTest;

TEST_F(StoppedPlcTest, AFrozenLevelEndsTheRainLevelUnlessThePlcsClockRuns) {
  for (const bool has_control_block : {true, false}) {
    medium = {};
    create_station();
    config.has_rain_gauge = true;
    config.rain = {
        .zone = 0, .revoking_level = kMaxRainLevel, .covering_zones = 1, .urgent_level = kMaxRainLevel};
    plc->map.rain_gauge = RainGaugePoints{{.address = 90}, 0.2};
    plc->map.control_block = has_control_block ? plc->map.control_block : std::nullopt;
    boot_controller();
    run_for(120s);
    ASSERT_EQ(get_mesh_view().rain.get_level(0), kNoRainSinceBoot);
    plc->frozen_level_m = 1;
    run_for(150s);
    EXPECT_EQ(get_mesh_view().rain.get_level(0), has_control_block ? kNoRainSinceBoot : kUnknownRain);
  }
}

}  // namespace
}  // namespace stormmesh::test
