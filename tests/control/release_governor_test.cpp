#include "core/controller/control/release_governor.h"

#include <gtest/gtest.h>

#include "control/test_tank.h"

namespace stormmesh::test {
namespace {

// The surge would fill the reach before the gate could open, but only in the minutes that end at its peak.
TEST(ReleaseGovernor, P4ABriefSurgeUnderTheFullBandOffsetsNoExcess) {
  const std::array gates{make_gate()};
  const SiteConfig config = make_tank_config(gates);
  const ReachConstants reach(config);
  const ReleasePlan plan{.hold = &reach.full, .allocation_m3s = kShareM3s, .inflow_m3s = 1};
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

}  // namespace
}  // namespace stormmesh::test
