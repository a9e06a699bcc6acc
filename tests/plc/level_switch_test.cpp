// P1: the PLC's cut-out and float protect a well whatever its sensor, its controller and its disk do.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LevelSwitchTest : public StationTest {
 protected:
  LevelSwitchTest() {
    create_station();
    plc->has_level_switches = true;
  }
};

TEST_F(LevelSwitchTest, ALiveGuardStopsADryPumpFirstAndRaisesNoAlarm) {
  start_driven_pumps();
  EXPECT_LE(measure_dry_run_s(), 10);
  run_for(300s);
  EXPECT_EQ(Reason{list_records(RecordKind::kCommand).back().detail}, Reason::kSafety);
  EXPECT_THAT(list_records(RecordKind::kAlarm), IsEmpty());
}

TEST_F(LevelSwitchTest, ALevelThatReadsHighIsSuspectForAnHourAfterTheCutOut) {
  start_driven_pumps();
  plc->level_m = 0.8F;
  run_for(30s);
  plc->level_error_m = plc->level_m - kDryLevelM;
  EXPECT_LE(measure_dry_run_s(), 15);
  run_for(100s);
  EXPECT_FALSE(plc->pumps[0].is_driven);

  plc->level_m = 0.4F;
  EXPECT_FALSE(run_until(59min, [&] { return plc->pumps[0].is_running; }));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), ElementsAre(1));
  EXPECT_TRUE(run_until(2min, [&] { return plc->pumps[0].is_driven; }));
}

TEST_F(LevelSwitchTest, AConstantZeroIsSuspectOnlyOnceTheCutOutEnds) {
  plc->level_m = 0;
  plc->frozen_level_m = 0;
  boot_controller();
  run_for(1h);
  EXPECT_THAT(list_records(RecordKind::kAlarm), IsEmpty());

  plc->level_m = 0.5F;
  run_for(330s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), ElementsAre(1));
  plc->level_m = 0;
  run_for(600s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), ElementsAre(1));
}

TEST_F(LevelSwitchTest, AConstantZeroIsSuspectInAWellThatCyclesAroundItsCutOut) {
  plc->frozen_level_m = 0;
  boot_controller();
  for (int cycle = 0; cycle < 6; ++cycle) {
    plc->level_m = 0.3F;
    run_for(30s);
    plc->level_m = 0.2F;
    run_for(30s);
  }
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), ElementsAre(1));
}

TEST_F(LevelSwitchTest, APumpDoesNotStartAgainstItsCutOutOnAReadingWithinTheTolerance) {
  plc->level_m = 0.2F;
  plc->level_error_m = 0.15F;
  store_override(0, 1);
  boot_controller();
  run_for(600s);
  EXPECT_EQ(plc->pumps[0].start_count, 0);
  EXPECT_TRUE(plc->pumps[0].is_driven);
}

TEST_F(LevelSwitchTest, AFrozenLevelIsTrustedAgainAsSoonAsItMoves) {
  start_driven_pumps();
  plc->frozen_level_m = 0.8F;
  run_for(10s);
  EXPECT_LE(measure_dry_run_s(), 15);
  run_for(10s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), ElementsAre(1));
  plc->level_m = 0.8F;
  plc->frozen_level_m.reset();
  EXPECT_TRUE(run_until(90s, [&] { return plc->pumps[0].is_running; }));
}

TEST_F(LevelSwitchTest, ALevelThatReadsLowHoldsNothingBackAfterTheFloat) {
  store_override(0, 0);
  boot_controller();
  run_for(60s);
  plc->level_m = 3.4F;
  plc->level_error_m = -2.4F;
  run_for(20s);
  plc->level_m = 3.2F;
  EXPECT_FALSE(run_until(30min, [&] { return !plc->pumps[0].is_running; }));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), ElementsAre(1));
}

}  // namespace
}  // namespace stormmesh::test
