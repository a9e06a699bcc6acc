// A surge of the true level is no fault of its sensor.
#include <gtest/gtest.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

TEST_F(StationTest, ALongSurgeRaisesNoSensorAlarm) {
  create_station();
  config.sensor_range_m = 10;
  plc->level_m = 0.4F;
  boot_controller();
  run_for(62s);
  for (const float level_m : {1.5F, 2.7F, 4.5F, 3.8F, 5.5F, 6.3F, 7.0F}) {
    plc->level_m = level_m;
    run_for(kSamplePeriod);
  }
  run_for(20s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::IsEmpty());
}

TEST_F(StationTest, AnErraticLevelRaisesTheSensorAlarmByTheTimeTheWatchdogExpires) {
  create_station();
  start_driven_pumps();
  plc->is_level_invalid = [&] {
    plc->level_error_m = 1 + static_cast<float>(plc->now_ms / kSamplePeriod.count() % 3);
    return false;
  };
  ASSERT_TRUE(run_until(65s, [&] { return !plc->pumps[0].is_driven; }));
  run_for(kSamplePeriod);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::ElementsAre(1));
}

}  // namespace
}  // namespace stormmesh::test
