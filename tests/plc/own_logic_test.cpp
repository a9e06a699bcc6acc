// P1: a controller and a pump that the PLC's own logic runs.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OwnLogicTest : public StationTest {
 protected:
  void create_uncontrolled_station(size_t pump_count = 1) {
    create_station(pump_count);
    for (ActuatorConfig& pump : actuators) {
      pump.is_left_to_model = true;
    }
  }

  void cycle_pump(int start_count) {
    for (int index = 0; index < 2 * start_count; ++index) {
      plc->level_m = index % 2 == 0 ? 1.6F : 0.4F;
      run_for(130s);
    }
  }
};

TEST_F(OwnLogicTest, APumpThatDoesNotStartOrStopIsStuck) {
  for (const bool is_running : {false, true}) {
    medium.erase();
    create_uncontrolled_station();
    plc->pumps[0].is_stuck = true;
    plc->pumps[0].is_running = is_running;
    plc->level_m = is_running ? kDryLevelM : 2;
    boot_controller();
    run_for(200s);
    EXPECT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), ElementsAre(1)) << is_running;
    plc->pumps[0].is_stuck = false;
    run_for(10s);
    EXPECT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), ElementsAre(1, 0)) << is_running;
  }
}

TEST_F(OwnLogicTest, APumpThatRulesMayHoldOrThatAnotherReplacesIsNotStuck) {
  for (const bool has_rules : {false, true}) {
    medium.erase();
    create_uncontrolled_station(2);
    actuators[0].has_rules = has_rules;
    actuators[1].start_depth_m = 2.5F;
    plc->pumps[0].is_stuck = true;
    plc->pumps[1].is_stuck = has_rules;
    plc->level_m = 2;
    boot_controller();
    run_for(600s);
    EXPECT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), IsEmpty()) << has_rules;
  }
}

TEST(JamMonitorTest, AGateIsJammedOnceItStopsShortOfOpen) {
  const ActuatorConfig gate{.has_rules = false};
  const SiteConfig config{.actuators = {&gate, 1}};
  JamMonitor monitor;
  for (int time_s = 0; time_s < 1200; time_s += 5) {
    const ActuatorReading reading{.position = static_cast<float>(std::min(time_s, 600)) / 1000};
    const bool is_jammed =
        monitor.find_jam(config, {.time_ms = int64_t{1000} * time_s, .actuators = {&reading, 1}}, true)
            .has_value();
    EXPECT_TRUE(is_jammed ? time_s > 750 : time_s < 780) << time_s;
  }
}

TEST_F(OwnLogicTest, ItsStartsOutlastAPowerCutOfThePlcAndTheController) {
  create_uncontrolled_station();
  boot_controller();
  cycle_pump(6);
  plc->restart_program();
  store_override(0, 1);
  boot_controller();
  EXPECT_FALSE(run_until(33min, [&] { return plc->pumps[0].is_running; }));
  EXPECT_TRUE(run_until(3min, [&] { return plc->pumps[0].is_running; }));
}

TEST_F(OwnLogicTest, RetainedStartsCountOnceAfterAPowerCutInWhichOneExpires) {
  for (const bool restarts_controller : {false, true}) {
    medium.erase();
    create_uncontrolled_station();
    const int64_t start_ms = plc->now_ms;
    boot_controller();
    cycle_pump(4);
    run_for(Duration(start_ms - plc->now_ms) + 3570s);
    plc->advance_time(60s);
    plc->restart_program();
    store_override(0, 1);
    if (restarts_controller) {
      boot_controller();
    }
    EXPECT_TRUE(run_until(80s, [&] { return plc->pumps[0].is_running; })) << restarts_controller;
  }
}

TEST_F(OwnLogicTest, APumpWithoutStartsGoesToItAboveTheFloodLevel) {
  create_station();
  plc->pumps[0].counted_starts_ms.assign(6, plc->now_ms);
  store_override(0, 0);
  boot_controller();
  run_for(60s);
  plc->level_m = 3.1F;
  run_for(40s);
  plc->level_m = 2.9F;
  EXPECT_FALSE(run_until(300s, [&] { return !plc->pumps[0].is_driven; }));

  plc->level_m = 3.1F;
  EXPECT_TRUE(run_until(70s, [&] { return plc->pumps[0].is_running; }));
  EXPECT_EQ(plc->pumps[0].trip_count, 1);
  run_for(60s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), ElementsAre(1, 0));
}

TEST_F(OwnLogicTest, OverridesDoNotKeepAPumpWithoutStartsFromItAboveTheFloodLevel) {
  create_station();
  plc->pumps[0].counted_starts_ms.assign(6, plc->now_ms);
  store_override(0, 0);
  boot_controller();
  run_for(60s);
  plc->level_m = 3.1F;
  for (uint32_t id = 10; id < 14 && !plc->pumps[0].is_running; ++id) {
    send_order({.id = id,
                .action = OrderAction::kOverride,
                .setting = 1,
                .duration_ms = 900'000,
                .base_version = read_held_orders().version});
    run_until(20s, [&] { return plc->pumps[0].is_running; });
  }
  EXPECT_TRUE(plc->pumps[0].is_running);
}

TEST_F(OwnLogicTest, ATakeoverDoesNotStopAPumpWhoseFeedbackHasNotYetRisen) {
  for (const Duration delay : {100ms, 4000ms, 8000ms}) {
    medium.erase();
    create_uncontrolled_station();
    plc->pumps[0].counts_by_feedback = true;
    plc->pumps[0].feedback_delay = 14s;
    boot_controller();
    run_for(200s - delay);
    plc->level_m = 1.51F;
    run_for(delay);
    store_override(0, 0);
    EXPECT_FALSE(run_until(49s, [&] { return !plc->pumps[0].is_running; })) << delay.count();
    EXPECT_TRUE(run_until(120s, [&] { return !plc->pumps[0].is_running; })) << delay.count();
  }
}

TEST_F(OwnLogicTest, APumpThatStillSeemsAtRest10SecondsAfterItsStartKeepsItsMinimumRun) {
  for (const Duration delay : {1s, 6s}) {
    medium.erase();
    create_uncontrolled_station();
    plc->pumps[0].feedback_delay = 14s;
    boot_controller();
    run_for(200s - delay);
    plc->level_m = 1.51F;
    run_for(9s);
    store_override(0, 1);
    EXPECT_FALSE(run_until(49s, [&] { return !plc->pumps[0].is_running; })) << delay.count();
  }
}

TEST_F(OwnLogicTest, ATakeoverWhileTheFeedbackLagsDoesNotSwitchThePumpBack) {
  for (const bool is_start : {false, true}) {
    for (const Duration ramp : {15s, 45s}) {
      for (const Duration delay : {100ms, 5000ms, 10'000ms}) {
        medium.erase();
        create_uncontrolled_station();
        plc->pumps[0].is_running = !is_start;
        plc->pumps[0].feedback_ramp = ramp;
        boot_controller();
        run_for(200s - delay);
        plc->level_m = is_start ? 1.51F : 0.49F;
        run_for(delay);
        store_override(0, is_start ? 0 : 1);
        EXPECT_FALSE(run_until(49s, [&] { return plc->pumps[0].is_running != is_start; }))
            << is_start << ", ramp " << ramp.count() << ", delay " << delay.count();
        EXPECT_TRUE(run_until(90s, [&] { return plc->pumps[0].is_running != is_start; }));
      }
    }
  }
}

}  // namespace
}  // namespace stormmesh::test
