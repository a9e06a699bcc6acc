#include "core/controller/control/release_governor.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "control/test_tank.h"
#include "core/controller/control/gate_group.h"

namespace stormmesh::test {
namespace {

// The surge would fill the reach before the gate could open, but only in the minutes that end at its peak.
TEST(ReleaseGovernor, P4ABriefSurgeUnderTheFullBandOffsetsNoExcess) {
  const std::array gates{make_gate()};
  const SiteConfig config = make_tank_config(gates);
  const ReachConstants reach(config);
  const ReleasePlan plan{
      .hold = &reach.full, .allocation_m3s = kShareM3s, .holding_m3s = kShareM3s, .inflow_m3s = 1};
  ReleaseGovernor governor(config, 1);
  Sample sample;
  const auto record_decisions = [&](int count, float depth_m) {
    for (int index = 0; index < count; ++index) {
      sample.time_ms += kActionPeriod.count();
      governor.record_release({reach, sample, {.depth_m = depth_m}, plan, 10, false}, {.flow_m3s = 0.3F});
    }
  };
  record_decisions(60, 1.8F);
  ASSERT_TRUE(governor.is_spent());
  record_decisions(2, 2.5F);
  ASSERT_FALSE(governor.is_in_band());
  ASSERT_GT(governor.get_max_flow_m3s(), 0.6F);
  record_decisions(1, 1.8F);
  EXPECT_TRUE(governor.is_spent());
}

class FullReachGovernorTest : public testing::Test {
 protected:
  static constexpr float kFlowM3s = 0.2F;

  void record_decisions(int count, float depth_m, float drawdown_m3s = 0) {
    for (int index = 0; index < count; ++index) {
      sample_.time_ms += kActionPeriod.count();
      sample_.depth_m = depth_m;
      governor_.record_release({reach_, sample_, {.depth_m = depth_m}, plan_, 10, false},
                               {.flow_m3s = kFlowM3s, .drawdown_m3s = drawdown_m3s});
    }
  }

  const ReleaseGovernor& get_governor() const { return governor_; }

 private:
  std::array<ActuatorConfig, 1> gates_{make_gate()};
  SiteConfig config_ = make_tank_config(gates_);
  ReachConstants reach_{config_};
  ReleasePlan plan_{
      .hold = &reach_.full, .allocation_m3s = kShareM3s, .holding_m3s = kShareM3s, .inflow_m3s = 2};
  Sample sample_;
  ReleaseGovernor governor_{config_, 1};
};

TEST_F(FullReachGovernorTest, P4TheStepOfARepairedGaugeIsNoInflow) {
  record_decisions(60, 2.65F);
  const float steady_m3s = get_governor().get_max_flow_m3s();
  for (int index = 0; index < 30; ++index) {
    record_decisions(1, 2.85F);
    ASSERT_LE(get_governor().get_inflow_m3s(), 1.01F * kFlowM3s) << index;
    ASSERT_LE(get_governor().get_max_flow_m3s(), 1.01F * steady_m3s) << index;
  }
}

TEST_F(FullReachGovernorTest, ASuddenRiseThatGoesOnIsInflow) {
  record_decisions(60, 1.6F);
  for (int index = 1; index <= 12; ++index) {
    record_decisions(1, 1.6F + 0.1F * static_cast<float>(index));
  }
  EXPECT_GT(get_governor().get_inflow_m3s(), 4 * kFlowM3s);
}

TEST_F(FullReachGovernorTest, P4ADrawdownAddsToTheExcessAndBacksNoRelease) {
  record_decisions(60, 2.7F);
  const float steady_m3s = get_governor().get_max_flow_m3s();
  record_decisions(3, 2.7F, /*drawdown_m3s=*/3);
  EXPECT_TRUE(get_governor().has_excess());
  record_decisions(12, 2.4F);
  EXPECT_LE(get_governor().get_max_flow_m3s(), steady_m3s);
}

// The trial run had the mean tide, at which a backwater of `dry_depth_m` passed only `dry_flow_m3s`.
void expect_open_gate_metered(float dry_depth_m, float dry_flow_m3s) {
  const std::array gates{make_gate()};
  SiteConfig config = make_tank_config(gates);
  config.reach.dry_depth_m = dry_depth_m;
  config.reach.low_depth_m = dry_depth_m;
  config.reach.dry_flow_m3s = dry_flow_m3s;
  config.reach.outflows_m3s.values.fill(0.02F);
  const ReachConstants reach(config);
  const std::array readings{ActuatorReading{.position = 1, .target = 1}};
  const Sample sample{.depth_m = 0.5F, .actuators = readings};
  const ReachState state{.depth_m = 0.5F, .outflow_m3s = gates[0].rating.compute_flow_m3s(1, 0.5F, 0)};
  const ReleasePlan plan{.hold = &reach.full, .allocation_m3s = kShareM3s, .holding_m3s = kShareM3s};
  const DriveInput input{reach, sample, state, plan, 10, false};
  EXPECT_FLOAT_EQ(GateGroup(input, 1).get_present_flow_m3s(), state.outflow_m3s);
}

TEST(GateGroup, P4OpenGatesAreMeteredUnderADryWeatherDepthOfBackwater) {
  expect_open_gate_metered(0.9F, 0.02F);
}

TEST(GateGroup, P4AThrottleThatIsSubmergedInDryWeatherIsMetered) { expect_open_gate_metered(1.5F, 1); }

class GateGroupTest : public testing::Test {
 protected:
  // Valid until the next call.
  GateGroup make_group(float depth_m, ActuatorMask mask) {
    sample_.depth_m = state_.depth_m = depth_m;
    return {input_, mask};
  }

  std::array<ActuatorConfig, 2> gates{make_gate(), make_gate()};
  std::array<ActuatorReading, 2> readings{};

 private:
  SiteConfig config_ = make_tank_config(gates);
  ReachConstants reach_{config_};
  Sample sample_{.actuators = readings};
  ReachState state_;
  ReleasePlan plan_{.hold = &reach_.full};
  DriveInput input_{reach_, sample_, state_, plan_, 10, false};
};

TEST_F(GateGroupTest, P4GatesAreBackedUpOnlyIfNoneDischarges) {
  readings[0].downstream_depth_m = 3.5F;
  EXPECT_FALSE(make_group(1, 0b11).is_backed_up());
  readings[1].downstream_depth_m = 3.5F;
  EXPECT_TRUE(make_group(1, 0b11).is_backed_up());
}

// The gates' downstream node lies 2 m lower.
TEST_F(GateGroupTest, P4AReverseHeadWithinTheGaugesErrorsIsNoBackflow) {
  readings[0] = {.position = 1, .target = 1};
  readings[0].downstream_depth_m = 4.09F;
  EXPECT_FALSE(make_group(2, 1).is_backed_up());
  EXPECT_GT(make_group(2, 1).get_present_flow_m3s(), gates[0].rating.compute_flow_m3s(1, 2.05F, 4.04F));
  readings[0].downstream_depth_m = 4.15F;
  EXPECT_TRUE(make_group(2, 1).is_backed_up());
}

TEST_F(GateGroupTest, P4AGateAboveTheWaterIsMeteredForAGaugeThatReadsLow) {
  readings[0] = {.position = 0.5F, .target = 0.5F};
  EXPECT_GE(ReleaseGovernor::add_tolerance(make_group(0.2F, 1).get_present_flow_m3s()),
            gates[0].rating.compute_flow_m3s(0.5F, 0.25F, 0));
}

TEST_F(GateGroupTest, P4EachGateIsMeteredAtItsOwnPosition) {
  readings[1].position = 0.5F;
  EXPECT_FLOAT_EQ(make_group(2, 0b11).get_present_flow_m3s(), gates[1].rating.compute_flow_m3s(0.5F, 2, 0));
}

// With no storm declared. `depth_m` and `head_m` are as read, and the true flow is that at the worst errors.
void expect_no_hidden_flow(RatingKind kind, float depth_m, float head_m, float holding_m3s) {
  const std::array gates{make_gate(kind)};
  const Rating& rating = gates[0].rating;
  const SiteConfig config = make_tank_config(gates);
  const ReachConstants reach(config);
  const float downstream_m = depth_m - head_m - rating.downstream_invert_m;
  const std::array readings{ActuatorReading{.downstream_depth_m = downstream_m, .position = 1, .target = 1}};
  const Sample sample{.depth_m = depth_m, .actuators = readings};
  const ReachState state{.depth_m = depth_m,
                         .outflow_m3s = rating.compute_flow_m3s(1, depth_m, downstream_m)};
  const ReleasePlan plan{.hold = &reach.full, .allocation_m3s = holding_m3s, .holding_m3s = holding_m3s};
  const DriveInput input{reach, sample, state, plan, 10, false};
  EXPECT_GE(ReleaseGovernor::add_tolerance(GateGroup(input, 1).get_present_flow_m3s()),
            rating.compute_flow_m3s(1, depth_m + kMaxGaugeErrorM, downstream_m - kMaxGaugeErrorM))
      << "depth_m " << depth_m << ", head_m " << head_m;
}

TEST(GateGroup, P4NoErrorOfTheGaugesHidesTheFlowOfAnOpenGate) {
  for (const RatingKind kind : {RatingKind::kSideOrifice, RatingKind::kWeir}) {
    for (const float head_m : {-0.05F, 0.0F, 0.05F, 0.1F, 0.5F}) {
      expect_no_hidden_flow(kind, 0.03F, head_m, kShareM3s / 10);
      expect_no_hidden_flow(kind, 0.08F, head_m, kShareM3s / 10);
    }
    for (const float depth_m : {0.12F, 0.2F, 0.29F, 0.5F, 1.2F, 2.5F}) {
      for (const float head_m : {-0.05F, 0.0F, 2.0F}) {
        expect_no_hidden_flow(kind, depth_m, head_m, kShareM3s);
      }
    }
  }
}

TEST(GateGroup, KnownBugOppositeErrorsHideNoFlowOfAnOpenDrownedGate) {
  EXPECT_NONFATAL_FAILURE(expect_no_hidden_flow(RatingKind::kSideOrifice, 1.2F, 0.1F, kShareM3s), "head_m");
}

// With the whole share and no storm declared, such a reading is taken as it is.
TEST(GateGroup, KnownBugAGaugeThatReadsTheDryWeatherDepthHidesNoFlow) {
  const std::array gates{make_gate()};
  const auto compute_true_flow_m3s = [&](double depth_m) {
    return gates[0].rating.compute_flow_m3s(1, depth_m, 0);
  };
  SiteConfig config = make_tank_config(gates);
  config.reach.outflows_m3s = tabulate_function(0, 0.8, compute_true_flow_m3s);
  const ReachConstants reach(config);
  const float depth_m = config.reach.dry_depth_m;
  const std::array readings{ActuatorReading{.position = 1, .target = 1}};
  const Sample sample{.depth_m = depth_m, .actuators = readings};
  const ReachState state{.depth_m = depth_m, .outflow_m3s = compute_true_flow_m3s(depth_m)};
  const ReleasePlan plan{.hold = &reach.full, .allocation_m3s = kShareM3s, .holding_m3s = kShareM3s};
  const DriveInput input{reach, sample, state, plan, 10, false};
  const float metered_m3s = ReleaseGovernor::add_tolerance(GateGroup(input, 1).get_present_flow_m3s());
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(metered_m3s, compute_true_flow_m3s(depth_m + kMaxGaugeErrorM)),
                          "metered_m3s");
}

}  // namespace
}  // namespace stormmesh::test
