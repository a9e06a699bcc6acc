// A gauge's level travels down its own branch and up the others, and ends with its gauge or its route.
#include <gtest/gtest.h>

#include "mesh/test_network.h"

namespace stormmesh {
namespace {

constexpr size_t kRelayCount = 4;
// The sites of make_two_branches().
constexpr size_t kInlet = 0;
constexpr size_t kGauge = 2 * kRelayCount + 1;
constexpr size_t kFarGate = kGauge + 1;
constexpr size_t kGaugeRelay = 3;
constexpr uint8_t kZone = 17;
constexpr int64_t kHopCount = 2 * (kRelayCount + 1);

class RainExchangeTest : public testing::Test {
 protected:
  RainExchangeTest() {
    tree.add_rain_gauge(kGauge, kZone, convert_to_rain_level(30));
    start_network(1, {});
  }

  void start_network(uint64_t seed, TestChannel channel) {
    network = std::make_unique<TestNetwork>(tree, seed, channel);
    set_level(kRecentRain);
    network->run_for(300'000);
  }
  void set_level(RainLevel level) { network->get_site(kGauge).publication.rain_level = level; }
  RainLevel get_level(size_t site) { return network->get_site(site).view.rain.get_level(kZone); }
  // Gives up after 20 minutes.
  int64_t measure_delay_ms(size_t site, RainLevel level) {
    const int64_t start_ms = network->get_time_ms();
    while (get_level(site) != level && network->get_time_ms() < start_ms + 1'200'000) {
      network->run_for(1000);
    }
    return network->get_time_ms() - start_ms;
  }

  TestTree tree{make_two_branches(kRelayCount, 100'000)};
  std::unique_ptr<TestNetwork> network;
};

// The gauge and the gate each wait for a sample.
TEST_F(RainExchangeTest, ARevocationTakesOnlyTheDelayOfItsHops) {
  ASSERT_EQ(get_level(kFarGate), kRecentRain);
  set_level(kMaxRainLevel);
  EXPECT_LE(measure_delay_ms(kFarGate, kMaxRainLevel), kHopCount * 5'000 + 10'000);
}

TEST(RainExchange, EachOfManyBranchesIsHeardAtOnceAndForgottenInAMinute) {
  constexpr size_t kBranchCount = 12;
  std::vector<TestSite> sites(kBranchCount + 1, {.parent = 0, .role = SiteRole::kHolder, .share_mlps = 1000});
  sites[0] = {};
  TestTree tree(sites);
  for (size_t gauge = 1; gauge <= kBranchCount; ++gauge) {
    tree.add_rain_gauge(gauge, gauge, convert_to_rain_level(30));
  }
  TestNetwork network(tree, 1, {});
  for (size_t gauge = 1; gauge <= kBranchCount; ++gauge) {
    network.get_site(gauge).publication.rain_level = kRecentRain;
  }
  network.run_for(300'000);
  for (size_t gauge = 1; gauge <= kBranchCount; ++gauge) {
    const auto get_level = [&] {
      return network.get_site(gauge % kBranchCount + 1).view.rain.get_level(gauge);
    };
    EXPECT_EQ(get_level(), kRecentRain) << "gauge " << gauge;
    network.get_site(gauge).publication.rain_level = kMaxRainLevel;
    network.run_for(20'000);
    EXPECT_EQ(get_level(), kMaxRainLevel) << "gauge " << gauge;
    network.get_site(gauge).publication.rain_level = kRecentRain;
    network.run_for(110'000);
    EXPECT_EQ(get_level(), kRecentRain) << "gauge " << gauge;
  }
  EXPECT_EQ(network.get_violation(), "");
}

TEST_F(RainExchangeTest, ARevocationCrossesTenLossyHopsInAMinuteAndAHalf) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    start_network(seed, {.loss = 0.3, .duplication = 0.1, .straggler_probability = 0.02});
    set_level(kMaxRainLevel);
    EXPECT_LE(measure_delay_ms(kFarGate, kMaxRainLevel), 90'000) << "seed " << seed;
    EXPECT_EQ(network->get_violation(), "");
  }
}

TEST_F(RainExchangeTest, ALevelFallsAgain) {
  set_level(kMaxRainLevel);
  network->run_for(120'000);
  set_level(kRecentRain);
  EXPECT_LE(measure_delay_ms(kFarGate, kRecentRain), 180'000);
  EXPECT_EQ(get_level(kGauge), kRecentRain);
}

TEST_F(RainExchangeTest, P1ADeadGaugeOrRelayEndsTheLevelEverywhere) {
  set_level(kUnknownRain);
  EXPECT_LE(measure_delay_ms(kFarGate, kUnknownRain), 240'000);
  EXPECT_LE(measure_delay_ms(kGauge, kUnknownRain), 60'000);
  set_level(kRecentRain);
  EXPECT_LE(measure_delay_ms(kFarGate, kRecentRain), 120'000);
  network->kill(kGaugeRelay);
  EXPECT_LE(measure_delay_ms(kFarGate, kUnknownRain), 180'000);
}

// The audit allows a revocation 45 s and 8 s for each hop. The gauge's last level lasts 58 s more.
TEST(RainExchange, P1TheEndOfAGaugeCrossesThirtyLossyHopsAsFastAsARevocation) {
  constexpr size_t kNearGate = 1;
  constexpr size_t kDeepGauge = 30;
  std::vector<TestSite> sites{{}, {.parent = kInlet, .share_mlps = 1000}};
  for (size_t site = 2; site <= kDeepGauge; ++site) {
    sites.push_back({.parent = static_cast<SiteIndex>(site == 2 ? kInlet : site - 1),
                     .role = site == kDeepGauge ? SiteRole::kHolder : SiteRole::kRelay,
                     .share_mlps = 1000});
  }
  TestTree tree(sites);
  tree.add_rain_gauge(kDeepGauge, kZone, convert_to_rain_level(30));
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    TestNetwork network(tree, seed, {.loss = 0.3});
    const auto get_level = [&] { return network.get_site(kNearGate).view.rain.get_level(kZone); };
    network.get_site(kDeepGauge).publication.rain_level = kRecentRain;
    network.run_for(900'000);
    ASSERT_EQ(get_level(), kRecentRain) << "seed " << seed;
    network.get_site(kDeepGauge).publication.rain_level = kUnknownRain;
    network.run_for(58'000 + 45'000 + 8'000 * kDeepGauge);
    EXPECT_EQ(get_level(), kUnknownRain) << "seed " << seed;
  }
}

TEST_F(RainExchangeTest, AnIslandKeepsItsOwnGauge) {
  network->kill(kInlet);
  network->run_for(600'000);
  EXPECT_EQ(get_level(kFarGate), kUnknownRain);
  EXPECT_EQ(get_level(kGauge), kRecentRain);
}

TEST_F(RainExchangeTest, AGateBehindARelayWithoutAParentHasANeighbourButNoState) {
  network->kill(kInlet);
  network->run_for(600'000);
  const MeshView& view = network->get_site(kFarGate).view;
  EXPECT_FALSE(view.has_downstream_state);
  EXPECT_TRUE(view.has_live_neighbour);
  network->kill(kFarGate - 2);
  network->run_for(90'000);
  EXPECT_FALSE(view.has_live_neighbour);
}

}  // namespace
}  // namespace stormmesh
