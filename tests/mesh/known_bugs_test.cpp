// Open bugs of the mesh, each as an expected failure. README.md lists them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "mesh/test_network.h"

namespace stormmesh {
namespace {

// A report has the age of its sender's sample, and not of the demand that it passes on.
TEST(KnownMeshBugs, DemandFromTwentyRelaysAwayIsUnderAMinuteOld) {
  constexpr size_t kRelayCount = 20;
  constexpr size_t kGate = 2 * kRelayCount + 1;
  TestTree tree(make_two_branches(kRelayCount, 100'000));
  TestNetwork network(tree, 1);
  const auto get_demand_m3s = [&] { return network.get_site(0).view.upstream.demand.get_max_flow_m3s(); };
  network.get_site(0).publication.urgency = Urgency::kStorm;
  network.get_site(kGate).demand_mlps = 90'000;
  network.run_for(900'000);
  const float old_demand_m3s = get_demand_m3s();
  network.get_site(kGate).demand_mlps = 10'000;
  network.run_for(60'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_demand_m3s(), old_demand_m3s), "old_demand_m3s");
  network.run_for(600'000);
  EXPECT_LT(get_demand_m3s(), old_demand_m3s);
}

}  // namespace
}  // namespace stormmesh
