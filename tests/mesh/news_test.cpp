// P1: how figures age on their way through the tree, and when a site sends.
#include <gtest/gtest.h>

#include "mesh/test_network.h"

namespace stormmesh {
namespace {

constexpr int64_t kMinuteMs = 60'000;

// The inlet, then a gate, a relay and a gate in a line, and a sensor above them.
class NewsP1 : public testing::Test {
 protected:
  static constexpr size_t kInlet = 0;
  static constexpr size_t kLowerGate = 1;
  static constexpr size_t kRelay = 2;
  static constexpr size_t kUpperGate = 3;
  static constexpr size_t kSensor = 4;

  void SetUp() override {
    get_site(kInlet).publication.pressure = 150;
    get_site(kLowerGate).publication.pressure = 70;
    network_.run_for(2 * kMinuteMs);
  }
  void TearDown() override { EXPECT_EQ(network_.get_violation(), ""); }

  TestNetwork::Site& get_site(size_t site) { return network_.get_site(site); }
  const MeshView& get_upper_view() { return get_site(kUpperGate).view; }

  uint64_t count_frames(size_t site, int64_t duration_ms) {
    const uint64_t before = get_site(site).frame_count;
    network_.run_for(duration_ms);
    return get_site(site).frame_count - before;
  }

  TestTree tree_{{{},
                  {.parent = kInlet, .share_mlps = 1000},
                  {.parent = kLowerGate, .role = SiteRole::kRelay, .share_mlps = 1000},
                  {.parent = kRelay, .share_mlps = 1000},
                  {.parent = kUpperGate, .role = SiteRole::kRelay}}};
  TestNetwork network_{tree_, 1};
};

TEST_F(NewsP1, ViewCarriesThePressuresAndTheTagOfTheOldestSample) {
  EXPECT_EQ(get_upper_view().pressures[kInletPressure], 150);
  EXPECT_EQ(get_upper_view().pressures[kOwnerPressure], 70);
  EXPECT_GE(get_true_age_ms(get_upper_view().news_tag, network_.get_time_ms()), 3 * 3'000);
}

TEST_F(NewsP1, RelayedPressureExpiresWhileTheOwnersOwnStaysFresh) {
  network_.kill(kInlet);
  const SampleTag last_tag = make_sample_tag(network_.get_time_ms() - 1);
  network_.run_for(kMinuteMs);
  EXPECT_TRUE(get_upper_view().has_news);
  EXPECT_EQ(get_upper_view().pressures[kInletPressure], 0);
  EXPECT_EQ(get_upper_view().pressures[kOwnerPressure], 70);
  EXPECT_FALSE(get_site(kLowerGate).view.has_news);
  EXPECT_LE(get_site(kUpperGate).mesh->get_inlet_tag(), last_tag);
}

TEST_F(NewsP1, RelayThatKeepsSendingDoesNotKeepADeadOwnersNewsAlive) {
  network_.kill(kLowerGate);
  EXPECT_GT(count_frames(kRelay, kMinuteMs), 3);
  EXPECT_FALSE(get_upper_view().has_news);
}

TEST_F(NewsP1, FramesThatWaitedThroughAPauseAreNotFresh) {
  get_site(kUpperGate).is_paused = true;
  network_.run_for(30'000);
  network_.kill(kRelay);
  network_.run_for(55'000);
  get_site(kUpperGate).is_paused = false;
  for (int sample = 0; sample < 4; ++sample) {
    network_.run_for(5'000);
    EXPECT_FALSE(get_upper_view().has_news);
  }
}

TEST_F(NewsP1, SumsPassThroughARelayAndExpire) {
  get_site(kUpperGate).publication = {.demand_mlps = 700, .sums = {.room_m3 = 40, .fill_rate_lps = -3}};
  get_site(kRelay).publication.sums = {.room_m3 = 2};
  get_site(kInlet).publication.is_urgent = true;
  network_.run_for(2 * kMinuteMs);
  EXPECT_EQ(get_site(kLowerGate).view.upstream, (BranchSums{42, -3}));
  EXPECT_EQ(get_site(kLowerGate).view.upstream_demand_mlps, 700);
  network_.kill(kUpperGate);
  network_.run_for(kMinuteMs);
  EXPECT_LE(get_site(kLowerGate).view.upstream.room_m3, 2);
}

TEST_F(NewsP1, SensorIsSilentUntilItHasSomethingToReport) {
  EXPECT_EQ(count_frames(kSensor, 10 * kMinuteMs), 0);
  EXPECT_TRUE(get_site(kSensor).mesh->is_idle());
  get_site(kSensor).publication.sums.room_m3 = 5;
  network_.run_for(15'000);
  EXPECT_EQ(get_upper_view().upstream.room_m3, 5);
}

TEST_F(NewsP1, AlertFromASensorRaisesTheInletsRateUntilItHasPassed) {
  const uint64_t calm_count = count_frames(kInlet, 5 * kMinuteMs);
  get_site(kSensor).publication.is_urgent = true;
  EXPECT_EQ(count_frames(kSensor, 30'000), 1);
  get_site(kSensor).publication.is_urgent = false;
  EXPECT_GT(count_frames(kInlet, 5 * kMinuteMs), calm_count * 3 / 2);
  network_.run_for(15 * kMinuteMs);
  EXPECT_NEAR(count_frames(kInlet, 5 * kMinuteMs), calm_count, 1);
}

TEST(Mesh, IgnoresMalformedFramesAndUnknownNeighbours) {
  const TestTree tree({{}, {.parent = 0, .share_mlps = 1000}});
  Mesh inlet(tree.get_config(0), Instant(), 1);
  Mesh gate(tree.get_config(1), Instant(), 1);
  inlet.publish(Instant(), Instant(), {});
  std::array<uint8_t, kMaxPayloadSize> bytes{};
  const std::span payload(bytes.data(), inlet.build_frame(Instant(), bytes));
  gate.handle_frame(Instant(), 0, payload.first(payload.size() - 1), Duration(0));
  gate.handle_frame(Instant(), 0, {}, Duration(0));
  gate.handle_frame(Instant(), 1, payload, Duration(0));
  gate.handle_frame(Instant(), kNoNeighbour, payload, Duration(0));
  inlet.handle_frame(Instant(), kNoNeighbour, payload, Duration(0));
  EXPECT_FALSE(gate.get_view(Instant()).has_news);
  gate.handle_frame(Instant(), 0, payload, Duration(0));
  EXPECT_TRUE(gate.get_view(Instant()).has_news);
}

}  // namespace
}  // namespace stormmesh
