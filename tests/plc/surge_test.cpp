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

TEST_F(StationTest, ASurgeThatFallsBackPartOfTheWayRaisesNoSensorAlarm) {
  create_station();
  config.sensor_range_m = 10;
  start_driven_pumps();
  for (const float level_m : {1.1F, 3.1F, 4.1F, 3.3F, 2.5F, 3.7F, 5.0F}) {
    plc->level_m = level_m;
    run_for(kSamplePeriod);
  }
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::IsEmpty());
}

TEST_F(StationTest, AnErraticLevelRaisesTheSensorAlarmWithin30Seconds) {
  for (const int64_t phase : {0, 1, 2}) {
    medium.erase();
    create_station();
    start_driven_pumps();
    plc->is_level_invalid = [&] {
      plc->level_error_m = 1 + static_cast<float>((plc->now_ms / kSamplePeriod.count() + phase) % 3);
      return false;
    };
    run_for(30s);
    EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::ElementsAre(1)) << phase;
    EXPECT_TRUE(run_until(35s, [&] { return !plc->pumps[0].is_driven; })) << phase;
  }
}

TEST_F(StationTest, JumpsInOneDirectionRaiseTheSensorAlarmByTheTimeTheWatchdogExpires) {
  create_station();
  config.sensor_range_m = 10;
  start_driven_pumps();
  for (int index = 0; index < 12; ++index) {
    plc->level_error_m += 0.7F;
    run_for(kSamplePeriod);
  }
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::ElementsAre(1));
}

}  // namespace
}  // namespace stormmesh::test
