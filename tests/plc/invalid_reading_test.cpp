// P1: an invalid position, downstream level or target stops the control law, and nothing else.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct InvalidReading {
  std::optional<float> position;
  std::optional<float> downstream_depth_m;
};

class InvalidReadingTest : public StationTest, public testing::WithParamInterface<InvalidReading> {
 protected:
  InvalidReadingTest() {
    create_station();
    config.parent_index = kNoNeighbour;
    config.tuning = &kTuning;
    config.rain = {};
    boot_controller();
    run_for(120s);
  }

  TestPlc::Pump& get_pump() const { return plc->pumps[0]; }
  void set_reading(InvalidReading reading) const {
    get_pump().position_reading = reading.position;
    get_pump().downstream_reading_m = reading.downstream_depth_m;
  }

  static constexpr ControlTuning kTuning{.rest_delay_s = 0};
};

INSTANTIATE_TEST_SUITE_P(Readings, InvalidReadingTest,
                         testing::Values(InvalidReading{.position = NAN}, InvalidReading{.position = 65.535F},
                                         InvalidReading{.downstream_depth_m = NAN},
                                         InvalidReading{.downstream_depth_m = 65.535F},
                                         InvalidReading{.downstream_depth_m = 12},
                                         InvalidReading{.downstream_depth_m = -2.5F}));

TEST_P(InvalidReadingTest, ReturnsTheActuatorWithAnAlarmAndTakesItOverAfterwards) {
  ASSERT_TRUE(get_pump().is_driven);
  set_reading(GetParam());
  run_for(40s);
  EXPECT_FALSE(get_pump().is_driven);
  set_reading({});
  run_for(180s);
  EXPECT_TRUE(get_pump().is_driven);
  EXPECT_EQ(get_pump().trip_count, 0);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), ElementsAre(1, 0));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcFailure), IsEmpty());
}

TEST_P(InvalidReadingTest, IgnoresOneSample) {
  set_reading(GetParam());
  run_for(kSamplePeriod);
  set_reading({});
  EXPECT_FALSE(run_until(120s, [&] { return !get_pump().is_driven; }));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), IsEmpty());
}

TEST_P(InvalidReadingTest, TakesALockoutAndItsRelease) {
  set_reading(GetParam());
  run_for(60s);
  execute_order({.id = 1, .action = OrderAction::kLockout});
  EXPECT_TRUE(get_pump().is_locked_out);
  execute_order({.id = 2, .target_id = 1});
  EXPECT_FALSE(get_pump().is_locked_out);
}

TEST_P(InvalidReadingTest, StartsAnUndrivenPumpForAnOverrideOnlyWithAValidPosition) {
  set_reading(GetParam());
  run_for(60s);
  store_override(0, 1);
  run_for(60s);
  EXPECT_EQ(get_pump().is_running, !GetParam().position);
}

TEST_F(InvalidReadingTest, StoresAnOverrideOfAnUndrivenPumpOnlyWithAValidPosition) {
  set_reading({.position = NAN});
  run_for(60s);
  execute_order({.id = 1, .action = OrderAction::kOverride, .setting = 1, .duration_ms = 900'000});
  EXPECT_FALSE(read_held_orders().contains(1));
  set_reading({});
  run_for(180s);
  EXPECT_TRUE(read_held_orders().contains(1));
  EXPECT_TRUE(get_pump().is_running);
}

TEST_F(InvalidReadingTest, ReturnsTheActuatorIfAHighDownstreamLevelFreezes) {
  set_reading({.downstream_depth_m = 0});
  EXPECT_FALSE(run_until(200s, [&] { return !get_pump().is_driven; }));
  set_reading({.downstream_depth_m = 2});
  EXPECT_TRUE(run_until(150s, [&] { return !get_pump().is_driven; }));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), ElementsAre(1));
}

using RefusedRangeTest = StationTest;

TEST_F(RefusedRangeTest, ARefusedRainCounterStopsNeitherAnOverrideNorALockout) {
  create_station();
  config.has_rain_gauge = true;
  plc->map.rain_gauge = kStandardRainGauge;
  start_driven_pumps();
  plc->inject_fault = [](uint16_t address) {
    return address == kStandardRainGauge.counter.address ? std::optional(PlcFault{PlcError::kException, 4})
                                                         : std::nullopt;
  };
  run_for(900s);
  EXPECT_TRUE(plc->pumps[0].is_driven);
  execute_order({.id = 2, .action = OrderAction::kLockout});
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kRainGaugeFault), ElementsAre(1));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcFailure), IsEmpty());
}

using InvalidTargetTest = StationTest;

TEST_F(InvalidTargetTest, IsADefectUnderWhichALockoutApplies) {
  create_station();
  store_override(0, 1);
  plc->pumps[0].orders.override_setting = NAN;
  EXPECT_FALSE(boot_controller().may_drive);
  run_for(60s);
  execute_order({.id = 2, .action = OrderAction::kLockout});
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
}

}  // namespace
}  // namespace stormmesh::test
