// A site frees its reach ahead of a cloudburst, and its overflow share backs that release.

#include <gtest/gtest.h>

#include "control/test_tank.h"
#include "core/controller/control/release_plan.h"

namespace stormmesh::test {
namespace {

constexpr int kDecisionPeriodS = 10;
constexpr float kFloodFlowM3s = 2;
constexpr float kAllocationM3s = 0.5F;
// The part of the flood flow from which the law may exceed its allocation.
constexpr float kExemptLoad = 0.47F;

// A reach that is two thirds full, under a downstream pressure that makes it hold its water.
class CloudburstTest : public testing::Test {
 protected:
  CloudburstTest() { config.reach.flood_flow_m3s = kFloodFlowM3s; }

  // Takes one decision. `load` is the reach's inflow as a part of kFloodFlowM3s.
  ReleasePlan plan_at_load(float load) {
    const ReachConstants reach(config);
    state.local_inflow_m3s = state.inflow_m3s = state.trend_inflow_m3s = load * kFloodFlowM3s;
    cloudburst = detector.detect_cloudburst(reach, state, view, kDecisionPeriodS);
    ReleasePlan plan = plan_release(reach, {.depth_m = state.depth_m, .actuators = readings}, state,
                                    Market().forecast_releases(state, compute_drawdown(reach, state), view),
                                    view, Market().get_local_pressure(reach, view), cloudburst);
    plan.hold = nullptr;  // It points into `reach`.
    return plan;
  }

  // `get_load` takes the seconds since this call. Returns the highest reserve fraction.
  template <typename Load>
  float find_max_reserve(int duration_s, Load get_load) {
    float max_fraction = 0;
    for (int time_s = 0; time_s < duration_s; time_s += kDecisionPeriodS) {
      plan_at_load(get_load(static_cast<float>(time_s)));
      max_fraction = std::max(max_fraction, cloudburst.reserve_fraction);
    }
    return max_fraction;
  }

  static float compute_steep_load(float time_s) { return time_s / 1200; }

  std::vector<ActuatorConfig> actuators{make_gate()};
  std::vector<ActuatorReading> readings{1};
  SiteConfig config = make_tank_config(actuators);
  ReachState state{.depth_m = 2, .steady_depth_m = 2, .area_m2 = kTankAreaM2, .volume_m3 = 2 * kTankAreaM2};
  MeshView view{.has_downstream_state = true,
                .allocation_mlps = convert_to_mlps(kAllocationM3s),
                .pressure = kFullPressure};
  CloudburstDetector detector;
  Cloudburst cloudburst;
};

TEST_F(CloudburstTest, P4ASteepRiseFreesTheReachAndExceedsTheAllocationOnlyFromTheExemptLoad) {
  for (int time_s = 0; time_s <= 1200; time_s += kDecisionPeriodS) {
    const float load = compute_steep_load(static_cast<float>(time_s));
    const ReleasePlan plan = plan_at_load(load);
    SCOPED_TRACE(testing::Message() << "load " << load);
    if (load < 0.2F) {
      ASSERT_FALSE(plan.is_cloudburst());
      ASSERT_TRUE(plan.is_holding);
      ASSERT_LT(plan.goal_m3s, 0.01F);
    } else if (load > 0.25F) {
      ASSERT_EQ(cloudburst.reserve_fraction, 1);
      ASSERT_FALSE(plan.is_holding);
      ASSERT_GT(plan.emptying_m3s, state.inflow_m3s + state.volume_m3 / 300) << "must drain within 300 s";
      ASSERT_EQ(plan.goal_m3s, plan.allocation_m3s);
    }
    if (load <= kExemptLoad) {
      ASSERT_FLOAT_EQ(plan.allocation_m3s, kAllocationM3s);
    } else if (load > kExemptLoad + 0.05F) {
      ASSERT_EQ(plan.goal_m3s, std::max(plan.emptying_m3s, config.reach.outlet_flow_m3s));
    }
  }
}

TEST_F(CloudburstTest, P4RunoffThatOnlyTheBranchesReportIsNotExempt) {
  for (int time_s = 0; time_s <= 1200; time_s += kDecisionPeriodS) {
    view.upstream.runoff_m3s = kFloodFlowM3s * compute_steep_load(static_cast<float>(time_s));
    ASSERT_FLOAT_EQ(plan_at_load(0.05F).allocation_m3s, kAllocationM3s) << time_s << " s";
  }
  EXPECT_EQ(cloudburst.reserve_fraction, 1);
}

TEST_F(CloudburstTest, P4TheOverflowShareCountsOnlyWhileTheSiteKeepsAReserve) {
  config.reach.overflow_share_m3s = 3;
  view.has_downstream_state = false;
  EXPECT_FLOAT_EQ(plan_at_load(0.05F).allocation_m3s, kAllocationM3s);
  find_max_reserve(400, compute_steep_load);
  const ReleasePlan plan = plan_at_load(0.35F);
  ASSERT_FALSE(cloudburst.is_exempt);
  EXPECT_FLOAT_EQ(plan.allocation_m3s, kAllocationM3s + 3);
  EXPECT_GT(plan.goal_m3s, kAllocationM3s);
  find_max_reserve(900, [](float) { return 0.05F; });
  EXPECT_FLOAT_EQ(plan_at_load(0.05F).allocation_m3s, kAllocationM3s);
}

TEST_F(CloudburstTest, TheReserveEndsWithinFifteenMinutesOfTheRunoff) {
  ASSERT_EQ(find_max_reserve(1200, compute_steep_load), 1);
  find_max_reserve(900, [](float) { return 0.05F; });
  EXPECT_EQ(cloudburst.reserve_fraction, 0);
  EXPECT_TRUE(plan_at_load(0.05F).is_holding);
}

TEST_F(CloudburstTest, ASlowRiseFreesTheReachOnlyNearTheFloodFlow) {
  constexpr int kRiseS = 3 * 3600;
  EXPECT_EQ(find_max_reserve(kRiseS, [](float time_s) { return 0.5F * time_s / kRiseS; }), 0);
  EXPECT_FLOAT_EQ(plan_at_load(0.5F).allocation_m3s, kAllocationM3s);
  EXPECT_EQ(find_max_reserve(kRiseS, [](float time_s) { return 0.5F + 0.5F * time_s / kRiseS; }), 1);
}

TEST_F(CloudburstTest, TheCycleOfAPumpUpstreamIsNoRise) {
  const auto get_load = [](float time_s) { return std::fmod(time_s, 900.0F) < 180 ? 0.5F : 0.02F; };
  config.reach.pump_flow_m3s = 0.48F * kFloodFlowM3s;
  EXPECT_EQ(find_max_reserve(4 * 3600, get_load), 0);
  config.reach.pump_flow_m3s = 0;
  EXPECT_EQ(find_max_reserve(900, get_load), 1) << "the same pulse without a pump is runoff";
}

TEST_F(CloudburstTest, APulseUnderTheRecentPeakIsNoRise) {
  find_max_reserve(3600, [](float) { return 0.5F; });
  ASSERT_EQ(cloudburst.reserve_fraction, 0);
  const auto get_load = [](float time_s) { return std::fmod(time_s, 900.0F) < 720 ? 0.02F : 0.3F; };
  EXPECT_EQ(find_max_reserve(1800, get_load), 0);
  detector = {};
  EXPECT_EQ(find_max_reserve(1800, get_load), 1) << "the same pulse without an earlier peak is a rise";
}

TEST_F(CloudburstTest, TheReserveStandsWhileTheReachDrainsAndTheRunoffRises) {
  find_max_reserve(400, compute_steep_load);
  state.certain_drawdown_m3s = 0.1F;
  find_max_reserve(1200, [](float time_s) { return 0.33F + time_s / 4000; });
  EXPECT_EQ(cloudburst.reserve_fraction, 1);
}

TEST_F(CloudburstTest, P4ASiteWithAnAmpleOverflowShareClaimsNoExemption) {
  config.reach.overflow_share_m3s = 2 * kFloodFlowM3s;
  ASSERT_EQ(find_max_reserve(1200, compute_steep_load), 1);
  EXPECT_FALSE(cloudburst.is_exempt);
}

TEST_F(CloudburstTest, P4ALargeOutletRaisesTheRunoffThatProvesAnExemption) {
  config.reach.outlet_flow_m3s = 10 * kFloodFlowM3s;
  ASSERT_EQ(find_max_reserve(1200, compute_steep_load), 1);
  EXPECT_FALSE(cloudburst.is_exempt);
  find_max_reserve(300, [](float) { return 1.7F; });
  EXPECT_TRUE(cloudburst.is_exempt);
}

TEST_F(CloudburstTest, AnEstimateThatSettlesAfterABootIsNoRise) {
  state.is_settling = true;
  EXPECT_EQ(find_max_reserve(240, [](float time_s) { return time_s < 60 ? 0.9F : 0.3F; }), 0);
  state.is_settling = false;
  EXPECT_EQ(find_max_reserve(900, [](float) { return 0.3F; }), 0);
}

TEST_F(CloudburstTest, TheFirstReportOfTheBranchesIsNoRise) {
  find_max_reserve(900, [](float) { return 0.05F; });
  view.upstream.runoff_m3s = 0.3F * kFloodFlowM3s;
  EXPECT_EQ(find_max_reserve(900, [](float) { return 0.05F; }), 0);
}

TEST_F(CloudburstTest, TheClosingAtTheEndOfAReserveStartsNoNewOne) {
  ASSERT_EQ(find_max_reserve(400, compute_steep_load), 1);
  for (int count = 0; count < 200 && cloudburst.reserve_fraction > 0; ++count) {
    plan_at_load(0.33F);
  }
  EXPECT_EQ(find_max_reserve(900, [](float time_s) { return time_s > 150 && time_s < 300 ? 0.48F : 0.33F; }),
            0);
  EXPECT_EQ(find_max_reserve(300, [](float time_s) { return 0.33F + compute_steep_load(time_s); }), 1);
}

TEST_F(CloudburstTest, P4TheReboundAfterADrawdownStartsNoReserve) {
  for (const float outflow_m3s : {0.0F, kFloodFlowM3s}) {
    detector = {};
    state.outflow_m3s = outflow_m3s;
    plan_at_load(0);
    state.outflow_m3s = 0;
    EXPECT_EQ(find_max_reserve(200, [](float) { return 0.25F; }), outflow_m3s == 0 ? 1 : 0);
  }
}

TEST_F(CloudburstTest, P4TheReboundAfterANegativeRunoffStartsNoReserve) {
  find_max_reserve(60, [](float) { return -0.3F; });
  EXPECT_EQ(find_max_reserve(200, [](float) { return 0.3F; }), 0);
  EXPECT_EQ(find_max_reserve(200, [](float) { return 0.6F; }), 1);
}

TEST_F(CloudburstTest, P4StoredWaterAndReliefPipesStartNoReserve) {
  view.upstream.runoff_m3s = 0.01F;
  for (const auto& [release_m3s, relief_m3s] : {std::pair{0.0F, 0.0F}, {1.0F, 0.0F}, {0.0F, 1.0F}}) {
    detector = {};
    view.upstream.release_m3s = release_m3s;
    config.reach.regulated_flow_m3s = relief_m3s;
    plan_at_load(0);
    EXPECT_EQ(find_max_reserve(200, [](float) { return 0.3F; }), release_m3s + relief_m3s == 0 ? 1 : 0);
  }
}

TEST_F(CloudburstTest, P4ReliefFlowThatABranchReportsAsRunoffStartsNoReserve) {
  for (const float relief_m3s : {0.0F, 1.0F}) {
    detector = {};
    config.reach.regulated_flow_m3s = config.reach.branch_regulated_flow_m3s = relief_m3s;
    view.upstream.runoff_m3s = 0.01F;
    plan_at_load(0);
    view.upstream.runoff_m3s = 0.4F * kFloodFlowM3s;
    EXPECT_EQ(find_max_reserve(200, [](float) { return 0.0F; }), relief_m3s == 0 ? 1 : 0);
  }
}

TEST_F(CloudburstTest, AReliefPipeIntoTheSitesOwnReachHidesNoRunoffOfABranch) {
  config.reach.regulated_flow_m3s = 1;
  view.upstream.runoff_m3s = 0.01F;
  plan_at_load(0);
  view.upstream.runoff_m3s = 0.4F * kFloodFlowM3s;
  EXPECT_EQ(find_max_reserve(200, [](float) { return 0.0F; }), 1);
}

TEST_F(CloudburstTest, P4TheRunoffOfABranchThatReportsAgainIsNoRise) {
  for (const bool is_revised : {false, true}) {
    detector = {};
    view.upstream = {.runoff_m3s = 0.05F * kFloodFlowM3s};
    ASSERT_EQ(find_max_reserve(600, [](float) { return 0.0F; }), 0);
    view.upstream = {.runoff_m3s = 0.25F * kFloodFlowM3s,
                     .runoff_revision = static_cast<uint8_t>(is_revised)};
    EXPECT_EQ(find_max_reserve(200, [](float) { return 0.0F; }) == 0, is_revised);
  }
}

// The estimator and the detector on noisy gauges, with no inflow at all.
class FalseRunoffTest : public testing::Test {
 protected:
  static bool starts_reserve(const ActuatorConfig& actuator, float depth_m, float downstream_depth_m) {
    SiteConfig config = make_tank_config(std::span(&actuator, 1));
    config.reach.flood_flow_m3s = 0.1F;
    const ReachConstants reach(config);
    ReachEstimator estimator;
    CloudburstDetector detector;
    Random random(1);
    const auto add_noise = [&](float true_m) {
      return true_m + 0.017F * static_cast<float>(random.draw_between(-1, 1));
    };
    for (int64_t time_ms = 0; time_ms < 3'600'000; time_ms += 5000) {
      const ActuatorReading reading{.downstream_depth_m = add_noise(downstream_depth_m), .position = 1};
      estimator.update(
          reach, {.time_ms = time_ms, .depth_m = add_noise(depth_m), .actuators = std::span(&reading, 1)},
          {});
      if (detector.detect_cloudburst(reach, estimator.get_state(), {}, 5).reserve_fraction > 0) {
        return true;
      }
    }
    return false;
  }
};

// The node below the gate lies 2 m lower.
TEST_F(FalseRunoffTest, P4NoiseAcrossADrownedGateStartsNoReserve) {
  EXPECT_FALSE(starts_reserve(make_gate(), 2, 4));
  EXPECT_TRUE(starts_reserve(make_gate(), 2, 3.97F)) << "a head loss of 3 cm is a true flow";
}

TEST_F(FalseRunoffTest, P4APumpThatRunsInAnEmptyWellStartsNoReserve) {
  EXPECT_FALSE(starts_reserve(make_pump(0.2F), 0.02F, 0));
  EXPECT_TRUE(starts_reserve(make_pump(0.2F), 0.5F, 0));
}

TEST_F(CloudburstTest, ASiteWithoutAFloodFlowKeepsNoReserve) {
  config.reach.flood_flow_m3s = 0;
  EXPECT_EQ(find_max_reserve(3600, compute_steep_load), 0);
}

}  // namespace
}  // namespace stormmesh::test
