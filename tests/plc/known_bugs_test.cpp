// Open bugs. Each check is expected to fail, so a fix makes its test fail until the marker is removed.

#include <gtest/gtest-spi.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using KnownBugTest = StationTest;

// Without a level switch, a gauge that has failed at zero gives the same readings.
TEST_F(KnownBugTest, AConstantZeroIsSuspectInAnEmptyWell) {
  create_station();
  plc->level_m = 0;
  plc->frozen_level_m = 0;
  boot_controller();
  run_for(600s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(list_alarm_changes(AlarmCode::kSuspectSensor).empty()),
                          "kSuspectSensor");
}

}  // namespace
}  // namespace stormmesh::test
