// What keeps equipment at rest in a sewer that differs from its model.
#include <gtest/gtest.h>

#include "control/test_tank.h"

namespace stormmesh::test {
namespace {

// The pressure of an inlet at a steady `depth_m` whose branches must release twenty times its capacity.
float publish_pressure(float depth_m, float pulse_volume_m3, uint8_t parent_index = kNoNeighbour) {
  SiteConfig config = make_tank_config({}, SiteRole::kInlet);
  config.parent_index = parent_index;
  config.reach.upstream_volume_m3 = 1000;
  config.reach.pulse_volume_m3 = pulse_volume_m3;
  config.reach.outflows_m3s.values.fill(kShareM3s);
  ControllerStorage storage;
  ControlLaw law(config, storage.reset());
  constexpr float kFlowM3s = 20 * kShareM3s;
  const MeshView view{.upstream = {DemandCurve::make_constant(kFlowM3s), kShareM3s, kFlowM3s}};
  // The branches' least demand counts as far as its mean over 900 s bears it out: three quarters by then.
  for (int64_t time_ms = 0; time_ms <= 1'200'000; time_ms += kSamplePeriod.count()) {
    law.observe({.time_ms = time_ms, .depth_m = depth_m}, false, view);
  }
  return convert_to_fraction(law.get_publication().pressure);
}

TEST(DryWeather, AReachInItsDryRangeMakesNoSiteStoreWater) {
  EXPECT_LE(publish_pressure(0.28F, 0), kHoldingPressure);
  EXPECT_EQ(publish_pressure(0.32F, 0), 1);
}

TEST(DryWeather, TheDryRangeHoldsThePulsesOfPumpsButEndsShortOfTheCrest) {
  EXPECT_LE(publish_pressure(1.2F, kTankAreaM2), kHoldingPressure);
  EXPECT_EQ(publish_pressure(1.4F, kTankAreaM2), 1);
  EXPECT_EQ(publish_pressure(0.85F * kTankLimitM, 100 * kTankAreaM2), 1);
}

TEST(DryWeather, AnOverflowThatHasLostItsParentKeepsNoVolumeForPulses) {
  EXPECT_EQ(publish_pressure(1.2F, kTankAreaM2, /*parent_index=*/0), 1);
}

TEST(DryWeather, AShadowSiteAssumesTheLoanThatItWouldGetUnlessFlowIsScarce) {
  const auto proposes_closing = [](SiteMode mode, Pressure pressure) {
    const std::array actuators{make_gate()};
    SiteConfig config = make_tank_config(actuators);
    config.mode = mode;
    ControllerStorage storage;
    ControlLaw law(config, storage.reset());
    const MeshView view{
        .has_downstream_state = true, .allocation_mlps = config.share_mlps, .pressure = pressure};
    const ActuatorReading gate{.position = 1, .target = 1};
    bool is_closing = false;
    for (int64_t time_ms = 0; time_ms < 1'800'000; time_ms += kActionPeriod.count()) {
      // The flow through the open gate rises slowly to over twice its share.
      const float depth_m = 0.3F * static_cast<float>(time_ms) / 1'800'000;
      is_closing |= law.decide({.time_ms = time_ms, .depth_m = depth_m, .actuators = {&gate, 1}}, false, view)
                        .get_setting(0, gate) < 1;
    }
    return is_closing;
  };
  EXPECT_TRUE(proposes_closing(SiteMode::kMesh, 0));
  EXPECT_FALSE(proposes_closing(SiteMode::kShadow, 0));
  EXPECT_TRUE(proposes_closing(SiteMode::kShadow, kFullPressure));
}

TEST(DryWeather, AWeirThatHoldsAShallowPoolReturnsToRest) {
  TestTank tank({make_gate(RatingKind::kWeir)});
  tank.depth_m = 0.27F;
  tank.readings[0] = {.position = 0.925F, .target = 0.925F, .is_driven = true};
  tank.set_downstream_state(1, 0);
  tank.run(3600, 0.02F);
  EXPECT_EQ(tank.readings[0].position, 1);
}

TEST(DryWeather, APumpThatTheModelNeverStopsReturnsToRunningAfterAStorm) {
  ActuatorConfig pump = make_pump(0.6F);
  pump.start_depth_m = pump.stop_depth_m = pump.limits.dry_run_depth_m = 0;
  pump.rating.table = tabulate_function(0, kTankLimitM, [](double depth_m) { return 0.6 * depth_m; });
  TestTank tank({pump});
  tank.view.allocation_mlps = convert_to_mlps(1);
  tank.depth_m = 2;
  tank.run(2 * 3600, 0.8F * kShareM3s);
  EXPECT_EQ(tank.run(2 * 3600, 0.8F * kShareM3s).command_count, 0);
  EXPECT_EQ(tank.readings[0].target, 1);
}

}  // namespace
}  // namespace stormmesh::test
