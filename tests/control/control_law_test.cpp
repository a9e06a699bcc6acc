#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string>

#include "control/test_tank.h"

namespace stormmesh::test {
namespace {

constexpr int kHourS = 3600;

struct Equipment {
  std::string name;
  std::vector<ActuatorConfig> actuators;
  int max_wear_count = 0;
  float drained_depth_m = 0;
};

void PrintTo(const Equipment& equipment, std::ostream* stream) { *stream << equipment.name; }

class EquipmentTest : public testing::TestWithParam<Equipment> {
 protected:
  TestTank tank{GetParam().actuators};
};

INSTANTIATE_TEST_SUITE_P(ControlLaw, EquipmentTest,
                         testing::Values(Equipment{"Gate", {make_gate()}, 12, 0.2F},
                                         Equipment{"TwinGates", {make_gate(), make_gate()}, 12, 0.2F},
                                         Equipment{"Weir", {make_gate(RatingKind::kWeir)}, 12, 0.3F},
                                         Equipment{"Pump", {make_pump(0.6F)}, 6, 1.3F},
                                         Equipment{"TwinPumps", {make_pump(0.3F), make_pump(0.3F)}, 6, 0.8F},
                                         Equipment{"GateAndPump", {make_gate(), make_pump(0.3F)}, 12, 0.2F}),
                         testing::PrintToStringParamName());

// P4 lets a weir pass its whole share only where its gauge reads as low as it may.
TEST_P(EquipmentTest, P4TheLocalRuleReleasesTheShare) {
  const bool is_weir = GetParam().actuators[0].rating.kind == RatingKind::kWeir;
  TestTank local_tank(GetParam().actuators, {.offset_m = is_weir ? -kMaxGaugeErrorM : 0});
  local_tank.depth_m = 1.5F;
  const TestTank::Totals totals = local_tank.run(3 * kHourS, 0.9F * kShareM3s);
  EXPECT_GT(totals.mean_outflow_m3s, 0.85 * kShareM3s);
  EXPECT_LT(totals.mean_outflow_m3s, 1.1 * kShareM3s);
  EXPECT_EQ(totals.safety_fraction, 0);
}

TEST_P(EquipmentTest, P4ALoanIsUsedAndNotExceeded) {
  tank.depth_m = 1.5F;
  tank.set_downstream_state(0.25F, 0);
  const TestTank::Totals totals = tank.run(2 * kHourS, 0.22F);
  EXPECT_GT(totals.mean_outflow_m3s, 0.2);
  EXPECT_LT(totals.mean_outflow_m3s, 0.275);
  EXPECT_GT(tank.get_publication().flows.demand.get_max_flow_m3s(), 2 * kShareM3s);
}

// The relay passes on loans up to the capacity of its pipe, although it cannot see backwater.
TEST(ControlLaw, KnownBugARelayWithASuspectGaugeOffersOnlyTheShares) {
  SiteConfig config = make_tank_config({});
  config.role = SiteRole::kRelay;
  config.is_owner = false;
  config.reach.default_offer_mlps = 1000;
  config.reach.outlet_flow_m3s = 1;
  ControllerStorage storage;
  ControlLaw law(config, storage.reset());
  law.observe({}, /*is_suspect=*/true, {});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(law.get_publication().offer_mlps, 1000U), "offer_mlps");
}

TEST_P(EquipmentTest, P4NothingIsReleasedWithNoAllocation) {
  tank.depth_m = 1.5F;
  tank.view.allocation_mlps = 0;
  EXPECT_LT(tank.run(300, 0.05F).mean_outflow_m3s, 0.003);
}

TEST_P(EquipmentTest, HoldsWhileThePressureDownstreamIsHigher) {
  tank.depth_m = 0.5F;
  tank.set_downstream_state(0.3F, kFullPressure);
  EXPECT_LT(tank.run(1200, 0.05F).mean_outflow_m3s, 0.003);
  EXPECT_EQ(tank.get_publication().flows.demand.get_min_flow_m3s(), 0);
  EXPECT_GT(tank.get_publication().flows.demand.get_max_flow_m3s(), 0.05F);
}

TEST_P(EquipmentTest, P1FillsToJustUnderTheLimitAndLabelsTheExcess) {
  tank.set_downstream_state(kShareM3s, UINT8_MAX);
  EXPECT_LT(tank.run(kHourS, 0.25F).max_depth_m, kTankLimitM + 0.03F);
  const TestTank::Totals totals = tank.run(2 * kHourS, 0.25F);
  EXPECT_LT(totals.max_depth_m, kTankLimitM + 0.03F);
  EXPECT_GT(totals.max_depth_m, make_tank_config({}).get_flood_reading_m() - 0.15F);
  EXPECT_GT(totals.safety_fraction, 0.35);
  EXPECT_LE(totals.max_wear_count, GetParam().max_wear_count);
}

TEST_P(EquipmentTest, P1PulsesFromUpstreamTripNoFloatAndKeepWearInLimits) {
  tank.depth_m = 2.5F;
  tank.set_downstream_state(kShareM3s, UINT8_MAX);
  const TestTank::Totals totals =
      tank.run_with(4 * kHourS, [](int time_s) { return time_s % 400 < 130 ? 0.5F : 0.02F; });
  EXPECT_LT(totals.max_depth_m, kTankLimitM + kFloatMarginM / 2);
  EXPECT_LE(totals.max_wear_count, GetParam().max_wear_count);
}

TEST_P(EquipmentTest, DrainsAfterAStormAndThenRests) {
  tank.depth_m = 2.9F;
  tank.run(3 * kHourS, 0.02F);
  const TestTank::Totals totals = tank.run(4 * kHourS, 0.02F);
  EXPECT_LT(totals.max_depth_m, GetParam().drained_depth_m);
  EXPECT_LE(totals.command_count, 20);
  EXPECT_EQ(tank.get_publication().urgency, Urgency::kDryWeather);
}

TEST(GateControl, ReleasesTheDemandOfItsBranchesBeforeThatWaterArrives) {
  TestTank tank({make_gate()});
  tank.depth_m = 1.5F;
  tank.set_downstream_state(1, kFullPressure * 4 / 7);
  EXPECT_LT(tank.run(600, 0).mean_outflow_m3s, 0.003);
  tank.view.upstream.demand.flows_m3s = {0.2F, 0.2F, 0.2F, 0.2F, 0.2F};
  EXPECT_GT(tank.run(180, 0).mean_outflow_m3s, 0.1);
}

// Both gauges give the same readings, so the weir that passes the most that P4 allows under the low one
// passes over two fifths less under the true one.
TEST(GateControl, P4HoldsAtAWeirWhoseGaugeReadsLow) {
  TestTank true_tank({make_gate(RatingKind::kWeir)});
  true_tank.depth_m = 1.5F;
  EXPECT_GT(true_tank.run(kHourS, kShareM3s / 2).mean_outflow_m3s, 0.5 * kShareM3s);
  TestTank tank({make_gate(RatingKind::kWeir)}, {.offset_m = -kMaxGaugeErrorM});
  tank.depth_m = 2.5F;
  EXPECT_LT(tank.run(kHourS, kShareM3s).mean_outflow_m3s, (1 + kMeteringFraction) * kShareM3s + 0.005F);
}

ActuatorConfig make_wide_weir() {
  ActuatorConfig weir = make_gate(RatingKind::kWeir);
  for (float& flow_m3s : weir.rating.table.values) {
    flow_m3s *= 3;
  }
  return weir;
}

TEST(GateControl, KnownBugP4HoldsAtACutOffWideWeirWhoseGaugeReadsLow) {
  TestTank tank({make_wide_weir()}, {.offset_m = -kMaxGaugeErrorM});
  tank.depth_m = 2.5F;
  const double outflow_m3s = tank.run(kHourS, kShareM3s).mean_outflow_m3s;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(outflow_m3s, (1 + kMeteringFraction) * kShareM3s + 0.005F),
                          "outflow_m3s");
}

TEST(GateControl, AWeirDrainsItsPoolAtAGoalThatAnErrorOfItsGaugeCouldHide) {
  TestTank tank({make_wide_weir()});
  tank.depth_m = 1;
  tank.set_downstream_state(0.5F, 0);
  tank.run(2 * kHourS, 0.005F);
  EXPECT_LT(tank.depth_m, 0.15);
}

TEST(GateControl, P4HoldsAtADrownedGateWhoseGaugesErrInOppositeDirections) {
  for (const float head_m : {0.1F, 0.15F, 0.2F, 0.3F, 0.5F}) {
    SCOPED_TRACE(head_m);
    TestTank tank({make_gate()}, {.offset_m = -kMaxGaugeErrorM, .head_m = head_m});
    tank.depth_m = 2.5F;
    tank.readings[0].position = tank.readings[0].target = 0.1F;
    const double outflow_m3s = tank.run(kHourS, kShareM3s).mean_outflow_m3s;
    EXPECT_LT(outflow_m3s, (1 + kMeteringFraction) * kShareM3s + 0.005F);
    EXPECT_GT(outflow_m3s, 0.85 * kShareM3s);
  }
}

TEST(GateControl, AGateThatComesAndGoesBesideALockedOneUsesNoReversal) {
  TestTank tank({make_gate(), make_gate()});
  tank.readings[1].position = tank.readings[1].target = 1;
  tank.readings[0].is_locked_out = true;
  tank.set_downstream_state(1, 0);
  for (int count = 0; count < 20; ++count) {
    tank.readings[1].is_locked_out = count % 2 == 0;
    tank.run(30, 0.01F);
  }
  tank.set_downstream_state(1, kFullPressure);
  tank.run(600, 0.2F);
  EXPECT_LT(tank.readings[1].position, 0.05F);
}

TEST(PumpControl, P4ABootAfterAnEarlierCommandWaitsUntilTheAllocationHasCoveredARun) {
  for (const uint32_t sequence : {0, 7}) {
    TestTank tank({make_pump(0.3F)});
    tank.depth_m = 2;
    tank.readings[0].position = tank.readings[0].target = 0;
    tank.readings[0].last_key.sequence = sequence;
    tank.restore_state();
    // The tolerance is 45 m3, which the share covers in 450 s.
    EXPECT_EQ(tank.run(380, 0).mean_outflow_m3s > 0, sequence == 0);
    EXPECT_GT(tank.run(1200, 0).mean_outflow_m3s, 0);
  }
}

TEST(GateControl, NoisyPressureCannotExceedTheReversalLimit) {
  TestTank tank({make_gate()});
  tank.depth_m = 1.5F;
  for (int minute = 0; minute < 240; ++minute) {
    tank.set_downstream_state(minute % 3 == 0 ? 0.05F : 0.3F, minute % 2 == 0 ? 0 : kFullPressure);
    ASSERT_LE(tank.run(60, 0.04F).max_wear_count, 12) << "minute " << minute;
  }
}

TEST(GateControl, P1ASpikingGaugeKeepsTheLevelAndTheWearInLimits) {
  for (const float spike_m : {0.15F, 0.3F, 0.6F, 2.0F, -0.15F, -0.3F, -0.6F, -2.0F}) {
    for (const float inflow_m3s : {0.08F, 0.25F, 1.0F}) {
      SCOPED_TRACE(testing::Message() << "spikes of " << spike_m << " m, inflow " << inflow_m3s << " m3/s");
      TestTank tank({make_gate()}, {.spike_m = spike_m});
      tank.depth_m = 2;
      tank.set_downstream_state(kShareM3s, UINT8_MAX);
      const TestTank::Totals totals = tank.run(4 * kHourS, inflow_m3s);
      EXPECT_LE(totals.max_wear_count, 12);
      EXPECT_LT(totals.max_running_s_per_hour, 0.25 * kHourS);
      EXPECT_LT(totals.max_depth_m, kTankLimitM + kFloatMarginM);
      EXPECT_GT(tank.depth_m, 0.85F * kTankLimitM) << "the gate must still hold the reach full";
    }
  }
}

TEST(GateControl, ALockedOutGateIsNotCountedOnAndItsFlowIsDeducted) {
  TestTank tank({make_gate(), make_gate()});
  tank.depth_m = 1.5F;
  tank.readings[0] = {.position = 0.02F, .target = 0.02F, .is_locked_out = true};
  tank.run(60, kShareM3s);
  EXPECT_NEAR(tank.run(kHourS, kShareM3s).mean_outflow_m3s, kShareM3s, 0.1 * kShareM3s);
  const DemandCurve& demand = tank.get_publication().flows.demand;
  EXPECT_GT(demand.get_max_flow_m3s(), 2 * kShareM3s);
  tank.readings[1].is_locked_out = true;
  tank.run(60, kShareM3s);
  EXPECT_LT(demand.get_max_flow_m3s(), 1.6F * kShareM3s);
  EXPECT_GT(demand.get_min_flow_m3s(), 0.8F * kShareM3s);
}

TEST(GateControl, P4AGateTakenOverWideOpenClosesInOneSafetyCommand) {
  TestTank tank({make_gate()});
  tank.depth_m = 0.7F;
  tank.readings[0] = {.position = 1, .target = 1};
  EXPECT_EQ(tank.run(10, 0).safety_fraction, 1);
  EXPECT_LE(make_gate().rating.compute_flow_m3s(tank.readings[0].target, 0.7F, 0), 1.15F * kShareM3s);
}

TEST(PumpControl, P4APumpThatTheHardwareStartedFinishesItsRunAsSafety) {
  TestTank tank({make_pump(0.6F)});
  tank.depth_m = 2;
  tank.readings[0] = {.position = 1, .target = 1, .run_state_since_ms = 0};
  EXPECT_NEAR(tank.run(120, 0).safety_fraction, 1, 1e-6);
  EXPECT_EQ(tank.run(10, 0).safety_fraction, 0);
  EXPECT_EQ(tank.readings[0].target, 0);
}

// A pump of 700 L/s may run 105 m3 ahead of its allocation. An outage at the end of its
// minimum run stops it after 180 s.
constexpr float kCoveringAllocationM3s = 0.7F - 105.0F / 180;

TEST(PumpControl, P4ALonePumpBorrowsEnoughToCoverAnOutageBeforeItStarts) {
  TestTank tank({make_pump(0.7F)});
  tank.depth_m = 1.5F;
  tank.set_downstream_state(kShareM3s, kFullPressure / 5);
  EXPECT_EQ(tank.run(kHourS, 0).mean_outflow_m3s, 0);
  const float demand_m3s = tank.get_publication().flows.demand.get_min_flow_m3s();
  EXPECT_GE(demand_m3s, kCoveringAllocationM3s);
  tank.set_downstream_state(demand_m3s, kFullPressure / 5);
  const TestTank::Totals totals = tank.run(300, 0);
  EXPECT_EQ(totals.safety_fraction, 0);
  const double run_s = totals.mean_outflow_m3s * 300 / 0.7;
  EXPECT_GE(run_s, 119);
  EXPECT_LE((run_s + 60) * (0.7 - demand_m3s), 105);
}

TEST(PumpControl, P4TheLocalRuleStartsNoRunThatAnOutageWouldTakePastTheTolerance) {
  TestTank tank({make_pump(0.7F)});
  tank.depth_m = 1.5F;
  EXPECT_EQ(tank.run(kHourS, 0).mean_outflow_m3s, 0);
}

// The guard refuses a seventh start in an hour, so the level passes its limit unless one is left in reserve.
TEST(PumpControl, P1ALonePumpWithAFullWellKeepsAStartForADoubledInflow) {
  constexpr float kPumpM3s = 0.6F;
  for (const bool has_downstream_state : {false, true}) {
    for (int percent = 2; percent < 100; percent += 4) {
      for (int steady_s = 2 * kHourS; steady_s < 3 * kHourS; steady_s += 170) {
        SCOPED_TRACE(testing::Message() << percent << "% inflow for " << steady_s << " s, downstream state "
                                        << has_downstream_state);
        TestTank tank({make_pump(kPumpM3s)});
        tank.depth_m = 2.8F;
        if (has_downstream_state) {
          tank.set_downstream_state(kShareM3s, UINT8_MAX);
        }
        const float inflow_m3s = kPumpM3s * static_cast<float>(percent) / 100;
        const TestTank::Totals totals = tank.run_with(steady_s + kHourS, [&](int time_s) {
          return time_s < steady_s ? inflow_m3s : std::min(2 * inflow_m3s, 0.98F * kPumpM3s);
        });
        EXPECT_LT(totals.max_depth_m, kTankLimitM + 0.03F);
        EXPECT_LE(totals.max_wear_count, 6);
      }
    }
  }
}

TEST(PumpControl, CyclesBetweenTheUsualDepthsInDryWeather) {
  TestTank tank({make_pump(0.15F), make_pump(0.15F)});
  const TestTank::Totals totals = tank.run(6 * kHourS, 0.02F);
  EXPECT_NEAR(totals.max_depth_m, 0.7F, 0.03F);
  // A cycle lifts 30 m3 and lasts 1,730 s, and the two pumps take turns.
  EXPECT_LE(totals.max_wear_count, 2);
}

TEST(GateControl, RestsOpenInDryWeatherAndReturnsThereAfterAStorm) {
  TestTank tank({make_gate()});
  tank.readings[0] = {.position = 1, .target = 1};
  EXPECT_EQ(tank.run(6 * kHourS, 0.02F).max_running_s_per_hour, 0);
  tank.run(kHourS / 4, 0.3F);
  EXPECT_LT(tank.readings[0].position, 0.1F);
  tank.run(3 * kHourS, 0.02F);
  EXPECT_EQ(tank.readings[0].position, 1);
}

TEST(GateControl, ARegulatorPassesItsInflowUnderItsCrestUnlessTheSewerBelowIsOverItsLimit) {
  for (const auto& [downstream_depth_m, expected_m] :
       {std::pair{0.0F, 1.97F}, {0.7F, 1.97F}, {1.5F, 2.93F}}) {
    TestTank tank({make_gate()}, {.crest_m = 2});
    tank.readings[0].downstream_depth_m = downstream_depth_m;
    EXPECT_NEAR(tank.run(kHourS, 0.3F).max_depth_m, expected_m, 0.05F);
  }
}

TEST(GateControl, AnEmptyTankOpensToAFullerSewerBelow) {
  TestTank tank({make_gate()});
  tank.readings[0] = {.downstream_depth_m = 3, .is_driven = true};
  tank.set_downstream_state(0, kFullPressure);
  tank.run(300, 0);
  EXPECT_EQ(tank.readings[0].position, 1);
}

TEST(GateControl, P1RepeatedSurgesKeepTheDriveUnderItsDutyLimit) {
  TestTank tank({make_gate()});
  tank.set_downstream_state(3 * kShareM3s, 0);
  const TestTank::Totals totals =
      tank.run_with(6 * kHourS, [](int time_s) { return time_s % 720 < 200 ? 3.5F : 0.02F; });
  EXPECT_LT(totals.max_running_s_per_hour, 0.25 * kHourS);
  EXPECT_GT(totals.max_running_s_per_hour, 0.15 * kHourS) << "the surges must exercise the drive";
}

TEST(GateControl, ADiversionOpensOnlyForTheFloodLevel) {
  ActuatorConfig diversion = make_gate();
  diversion.is_diversion = true;
  TestTank tank({make_pump(0.2F), diversion});
  tank.run(kHourS, 0.15F);
  EXPECT_EQ(tank.readings[1].position, 0);
  EXPECT_LT(tank.run(kHourS, 0.5F).max_depth_m, kTankLimitM + kFloatMarginM);
}

TEST(GateControl, RainIsReportedAsUrgentWithinMinutes) {
  TestTank tank({make_gate()});
  tank.run(kHourS, 0.02F);
  EXPECT_EQ(tank.get_publication().urgency, Urgency::kDryWeather);
  tank.run(180, 0.2F);
  EXPECT_EQ(tank.get_publication().urgency, Urgency::kStorm);
}

// Feeds a site with no actuator one depth until its estimate has settled.
Publication publish_at_depth(const SiteConfig& config, float depth_m, bool is_suspect = false,
                             const DemandCurve& demand = {{kShareM3s, kShareM3s}}) {
  ControllerStorage storage;
  ControlLaw law(config, storage.reset());
  const MeshView view{.upstream = {demand, kShareM3s, kShareM3s}};
  for (int64_t time_ms = 0; time_ms <= 60'000; time_ms += kSamplePeriod.count()) {
    law.observe({.time_ms = time_ms, .depth_m = depth_m}, is_suspect && time_ms == 60'000, view);
  }
  return law.get_publication();
}

class InletTest : public testing::Test {
 protected:
  InletTest() {
    config.reach.default_offer_mlps = config.share_mlps;
    config.reach.upstream_volume_m3 = 1000;
    config.reach.outflows_m3s.values.fill(kShareM3s);
  }

  SiteConfig config = make_tank_config({}, SiteRole::kInlet);
};

TEST_F(InletTest, PressureIsZeroUntilTheOutletNearsCapacity) {
  EXPECT_EQ(publish_at_depth(config, 0.5F).pressure, 0);
  EXPECT_GT(publish_at_depth(config, 2.5F).pressure, publish_at_depth(config, 2).pressure);
}

TEST_F(InletTest, PressureRisesWithTheDemandBeforeTheWaterArrives) {
  EXPECT_GT(publish_at_depth(config, 0.5F, false, {{5, 5}}).pressure, 0);
}

TEST_F(InletTest, P4TheOfferShrinksWithFreeVolumeAndWithTravelTime) {
  const uint32_t empty_mlps = publish_at_depth(config, 0.01F).offer_mlps;
  EXPECT_LT(empty_mlps, convert_to_mlps(kShareM3s + kTankAreaM2 * kTankLimitM / 60));
  EXPECT_LT(publish_at_depth(config, 2).offer_mlps, empty_mlps / 2);
  EXPECT_EQ(publish_at_depth(config, kTankLimitM).offer_mlps, config.share_mlps);
  config.reach.travel_time_s = 900;
  EXPECT_LT(publish_at_depth(config, 0.01F).offer_mlps, empty_mlps / 2);
}

TEST_F(InletTest, P4AGaugeThatReadsZeroFromTheBootOffersNoFreeVolume) {
  EXPECT_EQ(publish_at_depth(config, 0).offer_mlps, config.share_mlps);
}

TEST_F(InletTest, P4AnEmptyNodeOffersItsVolumeOnlyWhileItsGaugeShowsNoise) {
  ControllerStorage storage;
  ControlLaw law(config, storage.reset());
  int64_t time_ms = 0;
  const auto observe_zeros = [&](float first_depth_m, int zero_count) {
    for (int index = 0; index <= zero_count; ++index, time_ms += kSamplePeriod.count()) {
      law.observe({.time_ms = time_ms, .depth_m = index == 0 ? first_depth_m : 0}, false, {});
    }
  };
  for (int run = 0; run < 20; ++run) {
    observe_zeros(config.sensor_noise_m, 6);
  }
  EXPECT_GT(law.get_publication().offer_mlps, config.share_mlps);
  observe_zeros(config.sensor_noise_m, 16);
  EXPECT_EQ(law.get_publication().offer_mlps, config.share_mlps);
  for (int index = 0; index < 60; ++index) {
    observe_zeros(0.2F, 0);
  }
  EXPECT_GT(law.get_publication().offer_mlps, config.share_mlps);
  observe_zeros(0.2F, 4);
  EXPECT_EQ(law.get_publication().offer_mlps, config.share_mlps) << "a fall from 0.2 m is no noise";
}

TEST(GateControl, OpenGatesDemandWhatTheyPassAtTheOnsetOfAStorm) {
  TestTank tank({make_gate()});
  tank.readings[0].position = tank.readings[0].target = 1;
  tank.set_downstream_state(2, 0);
  tank.run(1200, 0.02F);
  tank.run(60, 1);
  const BranchFlows& flows = tank.get_publication().flows;
  ASSERT_GT(flows.release_m3s, 0.3F);
  EXPECT_GT(flows.demand.get_max_flow_m3s(), 0.9F * flows.release_m3s);
}

TEST_F(InletTest, P4TheOfferIsWithinTheOutflowAtTheSafetyLimit) {
  config.reach.outlet_flow_m3s = 10 * kShareM3s;  // Reached only with more head.
  EXPECT_LE(publish_at_depth(config, 2.9F).offer_mlps, convert_to_mlps(1.15F * kShareM3s));
}

TEST_F(InletTest, AnAllocationForShortRunsRaisesNoPressure) {
  EXPECT_EQ(publish_at_depth(config, 0.5F, false, DemandCurve::make_constant(5)).pressure, 0);
}

TEST_F(InletTest, KeepsVolumeFreeForThePulsesOfPumps) {
  const Publication steady = publish_at_depth(config, 2.6F);
  config.reach.pulse_volume_m3 = kTankAreaM2;
  const Publication pulsed = publish_at_depth(config, 2.6F);
  EXPECT_GT(pulsed.pressure, steady.pressure);
  EXPECT_LT(pulsed.offer_mlps, steady.offer_mlps);
}

TEST_F(InletTest, P1ASuspectSensorOffersNoFreeVolumeBeyondTheShares) {
  EXPECT_GT(publish_at_depth(config, 1).offer_mlps, config.share_mlps);
  EXPECT_EQ(publish_at_depth(config, 1, true).offer_mlps, convert_to_mlps(kShareM3s / 1.075F))
      << "the outlet must also pass half the metering tolerance";
  config.role = SiteRole::kHolder;
  EXPECT_EQ(publish_at_depth(config, 1, true).offer_mlps, config.share_mlps);
}

TEST(RelayControl, ReportsPressureOnlyNearItsLimit) {
  const SiteConfig config = make_tank_config({}, SiteRole::kRelay);
  EXPECT_EQ(publish_at_depth(config, 2).pressure, 0);
  EXPECT_NEAR(publish_at_depth(config, kTankLimitM).pressure, kFullPressure, 1);
}

}  // namespace
}  // namespace stormmesh::test
