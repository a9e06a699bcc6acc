#include "core/controller/control/exemption_window.h"

#include <gtest/gtest.h>

#include "control/test_tank.h"

namespace stormmesh::test {
namespace {

constexpr float kInBandM = 2.7F;
constexpr float kUnderBandM = 2.5F;
// A minute, the time to react and the stroke of make_gate().
constexpr int kLookBackS = 300;

class ExemptionWindowTest : public testing::Test {
 protected:
  // The decisions of `duration_s`, at a constant depth and release.
  void record(int duration_s, float depth_m, float flow_m3s, bool is_metered = true) {
    for (int time_s = 0; time_s < duration_s; time_s += 10) {
      sample_.time_ms += 10'000;
      const ReachState state{.depth_m = depth_m, .outflow_m3s = flow_m3s};
      const DriveInput input{reach_, sample_, state, plan_, 10, false};
      meter_.update(input, flow_m3s);
      window_.record_release(input, {.flow_m3s = flow_m3s, .is_metered = is_metered}, meter_);
    }
  }

  void skip(int duration_s) { sample_.time_ms += duration_s * int64_t{1000}; }
  float get_backed_flow_m3s() const { return window_.get_backed_flow_m3s(); }
  void set_holding(float holding_m3s) { plan_.holding_m3s = holding_m3s; }

 private:
  static SiteConfig make_config(std::span<const ActuatorConfig> gates, const ControlTuning& tuning) {
    SiteConfig config = make_tank_config(gates);
    config.tuning = &tuning;
    return config;
  }

  std::array<ActuatorConfig, 1> gates_{make_gate()};
  ControlTuning tuning_;
  SiteConfig config_ = make_config(gates_, tuning_);
  ReachConstants reach_{config_};
  ReleasePlan plan_{
      .hold = &reach_.full, .allocation_m3s = kShareM3s, .holding_m3s = kShareM3s, .inflow_m3s = 1};
  Sample sample_;
  InflowMeter meter_;
  ExemptionWindow window_{config_, 1};
};

TEST_F(ExemptionWindowTest, P4OnlyTheAllocationBacksAReachThatIsNotFull) {
  record(600, kUnderBandM, 0.5F);
  EXPECT_EQ(get_backed_flow_m3s(), kShareM3s);
}

TEST_F(ExemptionWindowTest, P4TheInflowOfAFullReachIsBackedForTheLookBack) {
  record(600, kInBandM, 0.5F);
  EXPECT_NEAR(get_backed_flow_m3s(), 0.5F, 0.01F);
  record(kLookBackS - 60, kUnderBandM, 0.5F);
  EXPECT_GT(get_backed_flow_m3s(), 0.45F);
  record(60, kUnderBandM, 0.5F);
  EXPECT_EQ(get_backed_flow_m3s(), kShareM3s);
}

// The rest of the holding goes to an overridden gate.
TEST_F(ExemptionWindowTest, P4AReachIsAboutToFillOnlyByAnInflowAboveItsWholeHolding) {
  record(600, kUnderBandM, 2);
  EXPECT_GT(get_backed_flow_m3s(), 1.5F);
  set_holding(2);
  record(600, kUnderBandM, 2);
  EXPECT_EQ(get_backed_flow_m3s(), kShareM3s);
}

// The gain of 20 m3 is inflow only in the one alignment whose minute ends at the peak.
TEST_F(ExemptionWindowTest, P4ABriefRiseIntoTheBandBacksNoMoreThanTheRelease) {
  record(600, kUnderBandM, 0.2F);
  record(10, kInBandM, 0.2F);
  record(70, kUnderBandM, 0.2F);
  EXPECT_NEAR(get_backed_flow_m3s(), 0.2F, 0.04F);
  EXPECT_LE(get_backed_flow_m3s(), 0.2F);
}

TEST_F(ExemptionWindowTest, P4APauseUsesUpTheLookBack) {
  record(600, kInBandM, 0.5F);
  skip(kLookBackS + 60);
  record(10, kUnderBandM, 0.5F);
  EXPECT_EQ(get_backed_flow_m3s(), kShareM3s);
}

TEST_F(ExemptionWindowTest, P4ARunOfSpikesIsNoInflow) {
  record(600, 1, 0.2F);
  record(70, kInBandM, 0.2F);
  record(10, 1, 0.2F);
  EXPECT_LE(get_backed_flow_m3s(), 0.2F);
}

TEST_F(ExemptionWindowTest, P4TheFlowOfDrownedGatesBacksNoLaterRelease) {
  record(600, kInBandM, 0.5F, /*is_metered=*/false);
  EXPECT_EQ(get_backed_flow_m3s(), kShareM3s);
}

// The well has a crest at 2 m, and its level is between that and the band of its safety limit.
TEST(ExemptionWindow, P4APumpRunAboveACrestIsNotBackedOnceTheOutletIsOverItsLimit) {
  const std::array pumps{make_pump(0.5F)};
  SiteConfig config = make_tank_config(pumps);
  config.reach.full_depth_m = 2;
  const ReachConstants reach(config);
  std::array readings{ActuatorReading{.position = 1, .target = 1}};
  Sample sample{.depth_m = 2.2F, .actuators = readings};
  const ReachState state{.depth_m = sample.depth_m};
  InflowMeter meter;
  ExemptionWindow window(config, 1);
  const auto record_run = [&](const HoldLevel& hold, float outlet_depth_m) {
    readings[0].downstream_depth_m = outlet_depth_m;
    const ReleasePlan plan{
        .hold = &hold, .allocation_m3s = kShareM3s, .holding_m3s = kShareM3s, .inflow_m3s = 1};
    for (int index = 0; index < 60; ++index) {
      sample.time_ms += kActionPeriod.count();
      const DriveInput input{reach, sample, state, plan, 10, false};
      meter.update(input, 0.5F);
      window.record_release(input, {.flow_m3s = 0.5F, .is_pumping = true}, meter);
    }
  };
  record_run(reach.full, 0);
  EXPECT_NEAR(window.get_backed_flow_m3s(), 0.5F, 0.01F);
  record_run(reach.limit, config.reach.max_outlet_depth_m + 0.1F);
  EXPECT_EQ(window.get_backed_flow_m3s(), kShareM3s);
  EXPECT_FALSE(window.was_full());
}

}  // namespace
}  // namespace stormmesh::test
