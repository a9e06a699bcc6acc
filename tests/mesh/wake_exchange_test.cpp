// The mesh rests once no site has a cause, and one cause wakes all of it.
#include <gtest/gtest.h>

#include "mesh/test_network.h"

namespace stormmesh {
namespace {

constexpr int64_t kMinuteMs = 60'000;
constexpr size_t kRelayCount = 4;
// The sites of make_two_branches().
constexpr size_t kInlet = 0;
constexpr size_t kNearGate = 2 * kRelayCount + 1;
constexpr size_t kFarGate = kNearGate + 1;
constexpr size_t kNearRelay = 3;
constexpr TestChannel kLossyChannel{.loss = 0.3, .duplication = 0.1, .straggler_probability = 0.02};

class WakeExchangeTest : public testing::Test {
 protected:
  void start_at_rest(uint64_t seed = 1, TestChannel channel = {}) {
    network = std::make_unique<TestNetwork>(*tree, seed, channel);
    for (size_t site = 0; site < tree->get_size(); ++site) {
      set_cause(site, false);
    }
    network->run_for(30 * kMinuteMs);
    ASSERT_EQ(count_resting_sites(), tree->get_size());
  }
  void set_cause(size_t site, bool has_cause) { network->get_site(site).has_wake_cause = has_cause; }
  size_t count_resting_sites() {
    size_t count = 0;
    for (size_t site = 0; site < tree->get_size(); ++site) {
      count += network->get_site(site).is_resting ? 1 : 0;
    }
    return count;
  }
  uint64_t count_frames() {
    uint64_t count = 0;
    for (size_t site = 0; site < tree->get_size(); ++site) {
      count += network->get_site(site).frame_count;
    }
    return count;
  }

  std::optional<TestTree> tree{std::in_place, make_two_branches(kRelayCount, 100'000)};
  std::unique_ptr<TestNetwork> network;
};

TEST_F(WakeExchangeTest, AMeshAtRestSendsNothing) {
  start_at_rest(1, kLossyChannel);
  const uint64_t frame_count = count_frames();
  network->run_for(600 * kMinuteMs);
  EXPECT_EQ(count_frames(), frame_count);
  EXPECT_EQ(network->get_violation(), "");
}

TEST_F(WakeExchangeTest, OneCauseWakesEverySiteAcrossTenLossyHops) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    start_at_rest(seed, kLossyChannel);
    set_cause(kNearGate, true);
    network->run_for(2 * kMinuteMs);
    EXPECT_EQ(count_resting_sites(), 0) << "seed " << seed;
    network->run_for(kMinuteMs / 2);
    EXPECT_TRUE(network->get_site(kFarGate).view.has_downstream_state) << "seed " << seed;
    EXPECT_EQ(network->get_violation(), "");
  }
}

TEST_F(WakeExchangeTest, ASiteWaitsForNewStateFromTheInlet) {
  start_at_rest();
  set_cause(kNearGate, true);
  network->run_for(20'000);
  EXPECT_TRUE(network->get_site(kNearGate).view.is_waking);
  EXPECT_EQ(network->get_site(kNearGate).mesh->get_inlet_tag(), std::nullopt);
  network->run_for(50'000);
  EXPECT_FALSE(network->get_site(kNearGate).view.is_waking);
}

// No site may control without downstream state because its neighbour has begun to rest.
TEST_F(WakeExchangeTest, TheSitesRestTogetherAfterTheLastCause) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    start_at_rest(seed, {.loss = 0.2});
    set_cause(kNearGate, true);
    network->run_for(static_cast<int64_t>(5 + seed) * kMinuteMs);
    set_cause(kNearGate, false);
    for (int second = 0; second < 21 * 60; second += 5) {
      network->run_for(5000);
      const TestNetwork::Site& gate = network->get_site(kFarGate);
      ASSERT_TRUE(gate.is_resting ? second >= 14 * 60 : gate.view.has_downstream_state) << "seed " << seed;
    }
    EXPECT_EQ(count_resting_sites(), tree->get_size());
  }
}

TEST_F(WakeExchangeTest, ALastingCauseKeepsADeepSewerAwake) {
  tree.emplace(make_two_branches(30, 100'000));
  start_at_rest(1, kLossyChannel);
  set_cause(tree->get_size() - 1, true);
  network->run_for(12 * kMinuteMs);
  for (int minute = 0; minute < 120; ++minute) {
    network->run_for(kMinuteMs);
    ASSERT_EQ(count_resting_sites(), 0) << "minute " << minute;
  }
}

TEST_F(WakeExchangeTest, ALastingCauseKeepsASiteAwakeBehindNinetyLossyHops) {
  tree.emplace(make_two_branches(44, 100'000));
  start_at_rest(1, kLossyChannel);
  set_cause(tree->get_size() - 1, true);
  network->run_for(15 * kMinuteMs);
  for (int minute = 0; minute < 120; ++minute) {
    network->run_for(kMinuteMs);
    ASSERT_EQ(count_resting_sites(), 0) << "minute " << minute;
  }
}

// Its waiver outlasts the time for which a boot keeps the mesh awake, and `apply` waits for its recovery.
TEST_F(WakeExchangeTest, AnOverflowInADeepSewerRecoversFromARebootBeforeItRests) {
  tree.emplace(make_two_branches(45, 100'000, SiteRole::kOverflow));
  start_at_rest();
  network->boot(kNearRelay);
  network->run_for(60 * kMinuteMs);
  EXPECT_FALSE(network->get_site(kNearRelay).mesh->get_leases().inherits_allocation);
  EXPECT_EQ(count_resting_sites(), tree->get_size());
}

TEST_F(WakeExchangeTest, ASiteThatWasDeafWakesWhenItReceivesAgain) {
  start_at_rest();
  network->get_site(kFarGate).is_deaf = true;
  set_cause(kInlet, true);
  network->run_for(7 * kMinuteMs);
  EXPECT_EQ(count_resting_sites(), 1);
  network->get_site(kFarGate).is_deaf = false;
  network->run_for(45'000);
  EXPECT_EQ(count_resting_sites(), 0);
}

TEST_F(WakeExchangeTest, AnIslandWakesAndRestsByItself) {
  start_at_rest();
  network->kill(kNearRelay);
  set_cause(kNearGate, true);
  network->run_for(4 * kMinuteMs);
  EXPECT_FALSE(network->get_site(kNearRelay + 2).is_resting);
  EXPECT_FALSE(network->get_site(kNearGate).view.is_waking);
  EXPECT_TRUE(network->get_site(kInlet).is_resting);
  set_cause(kNearGate, false);
  network->run_for(25 * kMinuteMs);
  const uint64_t frame_count = count_frames();
  network->run_for(60 * kMinuteMs);
  EXPECT_EQ(count_frames(), frame_count);
}

TEST_F(WakeExchangeTest, ADelayOfZeroKeepsTheMeshAwake) {
  network = std::make_unique<TestNetwork>(tree->disable_rest(), 1);
  for (size_t site = 0; site < tree->get_size(); ++site) {
    set_cause(site, false);
  }
  network->run_for(120 * kMinuteMs);
  EXPECT_EQ(count_resting_sites(), 0);
  EXPECT_TRUE(network->get_site(kFarGate).view.has_downstream_state);
}

}  // namespace
}  // namespace stormmesh
