#include <gtest/gtest.h>

#include "control/test_tank.h"

namespace stormmesh::test {
namespace {

constexpr float kPumpM3s = 0.6F;

// Starts the pump without the law, as the guard does for an operator.
void start_pump(TestTank& tank) { tank.readings[0].target = 1; }

TEST(StartHistory, RecordsEachRunOnceAndFallsBackToTheOldestRecordedStart) {
  StartHistory history;
  ActuatorReading reading{.target = 1};
  for (const int64_t start_ms : {100'000, 101'200, 99'000, 800'000, 800'000}) {
    reading.run_state_since_ms = start_ms;
    history.record_starts({.actuators = {&reading, 1}}, 1);
  }
  EXPECT_EQ(history.find_start_age_s(1'000'000, 0, 1, 3600), 200);
  EXPECT_EQ(history.find_start_age_s(1'000'000, 0, 2, 3600), 900);
  EXPECT_EQ(history.find_start_age_s(1'000'000, 0, 6, 3600), 900);
  EXPECT_EQ(history.find_start_age_s(4'000'000, 0, 6, 3600), 3200);
  EXPECT_EQ(history.find_start_age_s(1'000'000, 1, 1, 3600), -1);
}

TEST(PumpDriver, P4TheGovernorStopsAPumpWithNoStartLeft) {
  TestTank tank({make_pump(kPumpM3s)});
  tank.view.allocation_mlps = 0;
  tank.run(1, 0);  // Each start then falls between two decisions.
  for (int start_count = 0; start_count < 5; ++start_count) {
    tank.depth_m = 2;
    start_pump(tank);
    tank.run(2, 0);
    tank.readings[0].target = 0;
    tank.run(8, 0);
  }
  tank.run(600, 0);
  start_pump(tank);
  // The well refills in under 10 minutes, and the next start is 50 minutes away.
  const TestTank::Totals totals = tank.run(300, kPumpM3s / 2);
  ASSERT_EQ(tank.readings[0].starts_in_last_hour, 6);
  EXPECT_EQ(tank.readings[0].target, 0);
  EXPECT_LE(totals.mean_outflow_m3s * 300, 150 * kPumpM3s);
}

// The earlier boot may have used all of P4's tolerance, and the hardware has not taken over.
TEST(PumpDriver, P4ARunFromBeforeABootEndsWithItsMinimumRun) {
  TestTank tank({make_pump(kPumpM3s)});
  tank.depth_m = 2.2F;
  tank.view.allocation_mlps = 0;
  tank.readings[0] = {.position = 1, .target = 1, .run_state_since_ms = -100'000, .is_driven = true};
  tank.run(20, kPumpM3s);
  EXPECT_EQ(tank.readings[0].target, 1);
  tank.run(10, kPumpM3s);
  EXPECT_EQ(tank.readings[0].target, 0);
}

TEST(PumpDriver, AStationStaysWithinOnePumpOfItsGoal) {
  constexpr float kSmallPumpM3s = 0.1F;
  TestTank tank({make_pump(kSmallPumpM3s), make_pump(kSmallPumpM3s), make_pump(kSmallPumpM3s)});
  const auto count_running_pumps = [&](float allocation_m3s) {
    tank.depth_m = 2;
    tank.set_downstream_state(allocation_m3s, 0);
    tank.run(40, 0.2F);
    return std::ranges::count(tank.readings, 1, &ActuatorReading::target);
  };
  tank.run(1, 0);
  EXPECT_EQ(count_running_pumps(0.3F), 3);
  tank.run(700, 0.3F);
  EXPECT_EQ(count_running_pumps(0.1F), 1);
  EXPECT_EQ(count_running_pumps(0.3F), 3);
}

TEST(PumpDriver, AFullWellLeavesItsAssistPumpOffWhileTheDutyPumpSuffices) {
  ActuatorConfig assist = make_pump(1.4F);
  assist.start_depth_m = 1.2F;
  TestTank tank({make_pump(kPumpM3s), assist});
  tank.depth_m = 2.5F;
  for (int hour = 0; hour < 4; ++hour) {
    EXPECT_LT(tank.run(3600, 0.4F).max_depth_m, kTankLimitM);
    EXPECT_EQ(tank.readings[1].starts_in_last_hour, 0);
  }
}

TEST(PumpDriver, ARunWhoseStartFloodedTheOutletDrainsTheWell) {
  constexpr float kRimM = 3;
  // Returns the depth of the well after the run.
  const auto run_once = [=](float surge_depth_m, float steady_depth_m) {
    ActuatorConfig pump = make_pump(kPumpM3s);
    pump.outlet_rim_depth_m = kRimM;
    TestTank tank({pump});
    tank.depth_m = 2.9F;
    tank.set_downstream_state(2 * kPumpM3s, UINT8_MAX);
    for (int time_s = 0; time_s < 3600 && tank.readings[0].position == 0; ++time_s) {
      tank.run(1, 0.05F);
    }
    tank.readings[0].downstream_depth_m = surge_depth_m;
    tank.run(15, 0.05F);
    tank.readings[0].downstream_depth_m = steady_depth_m;
    for (int time_s = 0; time_s < 3600 && tank.readings[0].position > 0; ++time_s) {
      tank.run(1, 0.05F);
    }
    return tank.depth_m;
  };
  EXPECT_NEAR(run_once(kRimM, 1), 0.4, 0.1);
  EXPECT_NEAR(run_once(kRimM - 0.1F, 1), 2.2, 0.2);
  EXPECT_NEAR(run_once(kRimM, kRimM), 2.2, 0.2);
}

TEST(PumpDriver, AWellDemandsNoFlowForTheVolumeUnderItsStartDepth) {
  TestTank tank({make_pump(0.4F)});
  tank.depth_m = 0.6F;
  tank.set_downstream_state(kShareM3s, 0);
  tank.run(3600, 0);
  EXPECT_LT(tank.get_publication().flows.demand.get_max_flow_m3s(), 0.005F);
}

TEST(PumpDriver, AWideWellUsesAnAllocationThatIsSmallAgainstItsUsualRun) {
  ActuatorConfig pump = make_pump(0.2F);
  pump.start_depth_m = 2;
  TestTank tank({pump});
  tank.depth_m = 2.5F;
  tank.set_downstream_state(0.04F, convert_to_pressure(0.2F));
  tank.run(3600, 0);
  EXPECT_LT(tank.depth_m, 2.1F);
}

TEST(PumpDriver, AWellWithoutDryWeatherFlowIsDrainedAfterTheLawHasShiftedItsCycle) {
  const auto compute_final_depth_m = [](float dry_flow_m3s, float initial_depth_m) {
    TestTank tank({make_pump(0.1F)}, {.dry_flow_m3s = dry_flow_m3s});
    tank.depth_m = initial_depth_m;
    tank.set_downstream_state(0.2F, 0);
    tank.run(3600, 0);
    tank.run(2500, 0.01F);
    tank.run(5 * 3600, 0);
    return tank.depth_m;
  };
  EXPECT_NEAR(compute_final_depth_m(0, 2), 0.4, 0.05);
  EXPECT_NEAR(compute_final_depth_m(0, 0.4F), 0.65, 0.05) << "the law stored nothing";
  EXPECT_NEAR(compute_final_depth_m(0.02F, 2), 0.65, 0.05) << "dry weather starts the pump";
}

}  // namespace
}  // namespace stormmesh::test
