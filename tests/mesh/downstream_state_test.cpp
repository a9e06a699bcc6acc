// P1: how fields age on their way through the tree, and when a site sends.
#include <gtest/gtest.h>

#include "mesh/test_network.h"

namespace stormmesh {
namespace {

constexpr int64_t kMinuteMs = 60'000;

// The inlet, then a gate, a relay and a gate in a line, and a sensor above them.
class DownstreamStateP1 : public testing::Test {
 protected:
  static constexpr size_t kInlet = 0;
  static constexpr size_t kLowerGate = 1;
  static constexpr size_t kRelay = 2;
  static constexpr size_t kUpperGate = 3;
  static constexpr size_t kSensor = 4;

  void SetUp() override {
    get_site(kInlet).publication.pressure = 150;
    get_site(kLowerGate).publication.pressure = 70;
    get_site(kInlet).publication.offer_mlps = get_site(kLowerGate).publication.offer_mlps = 1000;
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
  TestNetwork network_{tree_.disable_rest(), 1};
};

TEST_F(DownstreamStateP1, ViewCarriesTheHighestPressureAndTheTagOfTheOwnersSample) {
  EXPECT_EQ(get_upper_view().pressure, 150);
  EXPECT_GE(get_true_age_ms(get_upper_view().downstream_state_tag, network_.get_time_ms()), 2 * 3'000);
  EXPECT_GE(get_true_age_ms(*get_site(kUpperGate).mesh->get_inlet_tag(), network_.get_time_ms()), 3 * 3'000);
}

TEST_F(DownstreamStateP1, OwnerDropsAnExpiredPressureAndKeepsPublishingItsOwn) {
  network_.kill(kInlet);
  const SampleTag last_tag = make_sample_tag(network_.get_time_ms() - 1);
  network_.run_for(kMinuteMs);
  EXPECT_FALSE(get_site(kLowerGate).view.has_downstream_state);
  network_.run_for(kMinuteMs / 2);
  EXPECT_TRUE(get_upper_view().has_downstream_state);
  EXPECT_EQ(get_upper_view().pressure, 70);
  EXPECT_LE(get_site(kUpperGate).mesh->get_inlet_tag(), last_tag);
}

TEST_F(DownstreamStateP1, RelayThatKeepsSendingDoesNotKeepADeadOwnersDownstreamStateAlive) {
  network_.kill(kLowerGate);
  EXPECT_GT(count_frames(kRelay, kMinuteMs), 3);
  EXPECT_FALSE(get_upper_view().has_downstream_state);
}

TEST_F(DownstreamStateP1, RelayWithoutValidSampleEndsDownstreamStateAndResumesIt) {
  get_site(kRelay).publication.pressure = 190;
  network_.run_for(30'000);
  get_site(kRelay).has_valid_sample = false;
  const SampleTag last_tag = make_sample_tag(network_.get_time_ms() - 1);
  network_.run_for(45'000);
  EXPECT_EQ(get_upper_view().pressure, 190);
  EXPECT_EQ(get_upper_view().downstream_state_tag, last_tag);
  network_.run_for(15'000);
  EXPECT_FALSE(get_upper_view().has_downstream_state);
  get_site(kRelay).has_valid_sample = true;
  network_.run_for(30'000);
  EXPECT_EQ(get_upper_view().pressure, 190);
}

TEST_F(DownstreamStateP1, ReportExpiresWithItsSampleAndIsNotRepeated) {
  get_site(kLowerGate).demand_mlps = 3000;
  get_site(kInlet).publication.urgency = Urgency::kStorm;
  network_.run_for(2 * kMinuteMs);
  ASSERT_TRUE(get_site(kInlet).view.has_live_neighbour);
  get_site(kLowerGate).has_valid_sample = false;
  network_.run_for(65'000);
  for (int count = 0; count < 60; ++count) {
    ASSERT_FALSE(get_site(kInlet).view.has_live_neighbour) << count;
    network_.run_for(10'000);
  }
  get_site(kLowerGate).has_valid_sample = true;
  network_.run_for(30'000);
  EXPECT_TRUE(get_site(kInlet).view.has_live_neighbour);
}

TEST_F(DownstreamStateP1, FramesThatWaitedThroughAPauseAreNotFresh) {
  get_site(kUpperGate).is_paused = true;
  network_.run_for(30'000);
  network_.kill(kRelay);
  network_.run_for(55'000);
  get_site(kUpperGate).is_paused = false;
  for (int sample = 0; sample < 4; ++sample) {
    network_.run_for(5'000);
    EXPECT_FALSE(get_upper_view().has_downstream_state);
  }
}

TEST_F(DownstreamStateP1, DemandPassesThroughARelayAndExpiresToTheLastRelease) {
  get_site(kUpperGate).demand_mlps = 3000;
  get_site(kInlet).publication.urgency = Urgency::kStorm;
  network_.run_for(2 * kMinuteMs);
  const BranchFlows& flows = get_site(kLowerGate).view.upstream;
  EXPECT_NEAR(flows.demand.get_max_flow_m3s(), 0.003, 2e-5);
  EXPECT_NEAR(flows.release_m3s, 0.001, 2e-5);
  network_.kill(kUpperGate);
  network_.run_for(kMinuteMs);
  EXPECT_NEAR(get_site(kRelay).view.upstream.demand.get_max_flow_m3s(), 0.001, 2e-5);
  network_.run_for(kMinuteMs / 2);  // A report interval, a hop and a sample period.
  EXPECT_NEAR(flows.demand.get_max_flow_m3s(), 0.001, 2e-5);
}

TEST_F(DownstreamStateP1, SensorAndRelayNeedNoCycles) {
  EXPECT_EQ(count_frames(kSensor, 10 * kMinuteMs), 0);
  EXPECT_TRUE(get_site(kSensor).mesh->is_idle());
  EXPECT_TRUE(get_site(kRelay).mesh->is_idle());
  EXPECT_FALSE(get_site(kLowerGate).mesh->is_idle());
}

TEST_F(DownstreamStateP1, IdleRelayStillAddsAndWithdrawsItsOwnPressure) {
  get_site(kRelay).publication.pressure = 190;
  network_.run_for(30'000);
  EXPECT_EQ(get_upper_view().pressure, 190);
  get_site(kRelay).publication.pressure = 0;
  network_.run_for(30'000);
  EXPECT_EQ(get_upper_view().pressure, 150);
}

TEST_F(DownstreamStateP1, GateIsSilentInDryWeatherUntilItNeedsMoreThanItsShare) {
  get_site(kUpperGate).demand_mlps = 990;
  EXPECT_EQ(count_frames(kUpperGate, 10 * kMinuteMs), 0);
  get_site(kUpperGate).demand_mlps = 1500;
  network_.run_for(kMinuteMs);
  EXPECT_NEAR(get_site(kLowerGate).view.upstream.demand.get_max_flow_m3s(), 0.0015, 2e-5);
}

TEST_F(DownstreamStateP1, DrainingStartsTheReportsAndLeavesTheDownstreamStateAtItsDryWeatherRate) {
  const uint64_t dry_weather_count = count_frames(kInlet, 5 * kMinuteMs);
  get_site(kInlet).publication.urgency = Urgency::kDraining;
  EXPECT_NEAR(count_frames(kInlet, 5 * kMinuteMs), dry_weather_count, 1);
  EXPECT_NEAR(count_frames(kUpperGate, 5 * kMinuteMs), 15, 1);
  get_site(kInlet).publication.urgency = Urgency::kDryWeather;
  network_.run_for(12 * kMinuteMs);
  EXPECT_EQ(count_frames(kUpperGate, 5 * kMinuteMs), 0);
}

TEST_F(DownstreamStateP1, AlertFromASensorTakesOneFrameAndStartsTheReports) {
  get_site(kSensor).publication.urgency = Urgency::kDraining;
  EXPECT_EQ(count_frames(kSensor, 2 * kMinuteMs), 1);
  EXPECT_NEAR(count_frames(kUpperGate, 5 * kMinuteMs), 15, 1);
}

TEST_F(DownstreamStateP1, StormRaisesTheInletsRateUntilHoursAfterItHasPassed) {
  const uint64_t dry_weather_count = count_frames(kInlet, 5 * kMinuteMs);
  get_site(kUpperGate).publication.urgency = Urgency::kStorm;
  network_.run_for(2 * kMinuteMs);
  get_site(kUpperGate).publication.urgency = Urgency::kDryWeather;
  network_.run_for(120 * kMinuteMs);
  EXPECT_GT(count_frames(kInlet, 5 * kMinuteMs), dry_weather_count * 3 / 2);
  network_.run_for(70 * kMinuteMs);
  EXPECT_NEAR(count_frames(kInlet, 5 * kMinuteMs), dry_weather_count, 1);
}

TEST(EconomySending, KeepsTheDryWeatherRateInAStorm) {
  const auto count_inlet_frames = [](RadioSending sending, Urgency urgency) {
    const TestTree tree({{}, {.parent = 0}}, {.sending = sending});
    TestNetwork network(tree, 1);
    network.get_site(0).publication.urgency = urgency;
    network.run_for(5 * kMinuteMs);
    return network.get_site(0).frame_count;
  };
  const uint64_t dry_weather_count = count_inlet_frames(RadioSending::kUrgency, Urgency::kDryWeather);
  EXPECT_GT(count_inlet_frames(RadioSending::kUrgency, Urgency::kStorm), dry_weather_count * 3 / 2);
  EXPECT_EQ(count_inlet_frames(RadioSending::kEconomy, Urgency::kStorm), dry_weather_count);
}

TEST(StormQuorum, OneSiteOfManyDoesNotDeclareAStormAndTwoDo) {
  std::vector<TestSite> sites{{}};
  for (SiteIndex index = 1; index <= 120; ++index) {
    sites.push_back({.parent = static_cast<SiteIndex>((index - 1) / 8)});
  }
  const TestTree tree(sites);
  TestNetwork network(tree, 1);
  const auto count_leaf_parents_frames = [&] {
    network.run_for(3 * kMinuteMs);
    const uint64_t before = network.get_site(10).frame_count;
    network.run_for(2 * kMinuteMs);
    return network.get_site(10).frame_count - before;
  };
  network.get_site(0).publication.urgency = Urgency::kDraining;
  const uint64_t draining_count = count_leaf_parents_frames();
  network.get_site(100).publication.urgency = Urgency::kStorm;
  EXPECT_NEAR(count_leaf_parents_frames(), draining_count, 3);
  network.get_site(120).publication.urgency = Urgency::kStorm;
  EXPECT_GT(count_leaf_parents_frames(), draining_count * 3 / 2);
}

TEST(DownstreamStateTimer, RepeatsAtDoublingIntervalsAndForwardsANewWaveAfterTheGap) {
  DownstreamStateTimer timer({ShortDuration(500), ShortDuration(1000), ShortDuration(5000)});
  const auto send = [&] {
    const Instant due = timer.get_due();
    timer.restart(due);
    return due.time_since_epoch().count();
  };
  timer.start_wave(Instant());
  for (const int64_t expected_ms : {0, 1000, 3000, 7000, 12'000}) {
    EXPECT_EQ(send(), expected_ms);
  }
  timer.start_wave(Instant(Duration(12'100)));
  EXPECT_EQ(send(), 12'100);
  timer.start_wave(Instant(Duration(12'200)));
  EXPECT_EQ(send(), 12'600);
  EXPECT_EQ(send(), 13'600);
}

TEST(Mesh, IgnoresMalformedFramesAndUnknownNeighbours) {
  const TestTree tree({{}, {.parent = 0, .share_mlps = 1000}});
  ControllerStorage storage;
  Arena& arena = storage.reset();
  Mesh inlet(tree.get_config(0), arena, Instant(), 1, false);
  Mesh gate(tree.get_config(1), arena, Instant(), 1, false);
  inlet.publish(Instant(), Instant(), {});
  std::array<uint8_t, kMaxPayloadSize> bytes{};
  const std::span payload(bytes.data(), inlet.build_frame(Instant(), bytes));
  gate.handle_frame(Instant(), 0, payload.first(payload.size() - 1), Duration(0));
  gate.handle_frame(Instant(), 0, {}, Duration(0));
  gate.handle_frame(Instant(), 1, payload, Duration(0));
  gate.handle_frame(Instant(), kNoNeighbour, payload, Duration(0));
  inlet.handle_frame(Instant(), kNoNeighbour, payload, Duration(0));
  EXPECT_FALSE(gate.get_view(Instant()).has_downstream_state);
  gate.handle_frame(Instant(), 0, payload, Duration(0));
  EXPECT_TRUE(gate.get_view(Instant()).has_downstream_state);
}

}  // namespace
}  // namespace stormmesh
