// A SiteHost around a real controller: its half-duplex radio, and the memory of the largest site.
#include "simulation/harness/site_host.h"

#include <gtest/gtest.h>

#include <vector>

namespace stormmesh {
namespace {

constexpr RadioConfig kCsmaRadio{.slot_ms = 10,
                                 .slotframe_ms = 10,
                                 .min_hop_delay_ms = 1000,
                                 .max_hop_delay_ms = 1000,
                                 .byte_duration_ns = 32'000,
                                 .access = RadioAccess::kCsma,
                                 .can_collide = true};

// Lays out one site as a controller's process does, and keeps the frames that it sends.
class HostedSite final : private SiteOutput, private BootCounter {
 public:
  explicit HostedSite(const SiteConfig& config)
      : history_{LeaseTracer(config)},
        filter_(config),
        actuators_(config.actuators.size()),
        totalisers_ml_(config.totaliser_count),
        host_({&config, kCsmaRadio}, {context_, medium_, history_, receiver_}, filter_, arena_) {
    host_.try_boot(0, *this);
  }

  // Stops directly after the site's first transmission, and returns that frame.
  Frame run_until_transmission() {
    constexpr int64_t kTimeoutMs = 600'000;
    for (int64_t time_ms = 0; sent_frames_.empty() && time_ms < kTimeoutMs; ++time_ms) {
      if (time_ms % kSamplePeriod.count() == 0) {
        host_.handle_sample(time_ms,
                            {.time_ms = time_ms, .actuators = actuators_, .totalisers_ml = totalisers_ml_});
      }
      host_.run_until(time_ms);
    }
    return sent_frames_.at(0);
  }

  // Receives a neighbour's frame in `slot_ms`, and runs until it has arrived.
  void receive_frame(int64_t slot_ms) {
    const int64_t arrival_ms = slot_ms + kCsmaRadio.slot_ms + kCsmaRadio.min_hop_delay_ms;
    const std::array<uint8_t, 1> payload{};
    receiver_.receive(context_.frames.copy_frame({slot_ms, arrival_ms, payload}), 0, context_.frames);
    host_.run_until(arrival_ms + 1);
  }

  const SiteStatistics& get_statistics() const { return statistics_; }
  const Receiver& get_channel() const { return receiver_.channel; }
  const Controller& get_controller() const { return *host_.find_running_controller(); }

 private:
  bool has_boot_counter() override { return true; }
  bool is_counter_permanent() override { return true; }
  std::optional<BootState> start_boot(uint32_t /*last_epoch*/) override { return BootState{1}; }
  void send_frame(SiteIndex /*site*/, const FrameView& frame) override {
    sent_frames_.push_back(Frame::copy_from(frame));
  }
  void send_command(SiteIndex /*site*/, const Command& /*command*/, int64_t /*now_ms*/) override {}
  void send_synced_key(SiteIndex /*site*/, RecordKey /*key*/) override {}
  void send_backhaul(SiteIndex /*site*/, Channel /*channel*/, std::span<const uint8_t> /*message*/) override {
  }
  void record(const OfferRow& /*row*/) override {}
  void record(const AllocationRow& /*row*/) override {}
  void record(const HandoverRow& /*row*/) override {}
  void record(const UnsyncedCommandRow& /*row*/) override {}
  void record(const DiskDamageRow& /*row*/) override {}

  // The modelled devices take memory too, which a board does not give to them.
  alignas(kArenaAlignment) std::array<std::byte, 2 * ControllerStorage::kSize> bytes_{};
  Arena arena_{bytes_};
  SiteStatistics statistics_;
  HostContext context_{*this, statistics_, WetWeather({}), FrameStore()};
  MemoryMedium medium_;
  SiteHistory history_;
  SiteReceiver receiver_{kCsmaRadio};
  SampleFilter filter_;
  std::vector<ActuatorReading> actuators_;
  std::vector<int64_t> totalisers_ml_;
  std::vector<Frame> sent_frames_;
  SiteHost host_;
};

// A site without actuators, whose only frames are uploads to the gateway next to it.
SiteConfig make_sensor_site() {
  static constexpr std::array kNeighbours{NeighbourConfig{.site = 1}};
  return {.site = 0,
          .parent_index = 0,
          .gateway_hop_count = 1,
          .max_depth_m = 2,
          .sensor_range_m = 3,
          .neighbours = kNeighbours};
}

TEST(SiteHost, CannotReceiveWhileItTransmits) {
  const SiteConfig config = make_sensor_site();
  HostedSite site(config);
  site.receive_frame(site.run_until_transmission().slot_ms);
  EXPECT_EQ(site.get_statistics().collision_count, 1);
}

TEST(SiteHost, ReceivesInTheSlotAfterItsOwn) {
  const SiteConfig config = make_sensor_site();
  HostedSite site(config);
  site.receive_frame(site.run_until_transmission().slot_ms + kCsmaRadio.slot_ms);
  EXPECT_EQ(site.get_statistics().collision_count, 0);
}

TEST(SiteHost, OwnFramesCountInPeakAirtime) {
  const SiteConfig config = make_sensor_site();
  HostedSite site(config);
  const Frame frame = site.run_until_transmission();
  EXPECT_EQ(site.get_statistics().frame_count, 1);
  EXPECT_DOUBLE_EQ(site.get_channel().get_peak_airtime_fraction(),
                   (kFrameOverheadSize + frame.size) * 32e-6 / 10);
}

class IdlePlatform final : public Platform {
  Disk& get_disk() override { return disk_; }
  void send_command(const Command& /*command*/) override {}
  void send_backhaul(std::span<const uint8_t> /*message*/) override {}
  bool verify_order(const Order& /*order*/, const OrderTag& /*tag*/) override { return false; }
  LogTag compute_upload_tag(std::span<const uint8_t> /*message*/) override { return {}; }
  bool verify_receipt_tag(std::span<const uint8_t> /*message*/, const LogTag& /*tag*/) override {
    return false;
  }

  MemoryMedium disk_;
};

// An exhausted arena traps. Gates take more memory than pumps, and gateways more than other sites.
TEST(SiteHost, TheLargestSiteFitsInControllerStorage) {
  const std::vector<ActuatorConfig> gates(kMaxActuators, {.limits = {.stroke = Duration(60'000)}});
  std::vector<NeighbourConfig> branches;
  for (SiteIndex site = 1; site <= kMaxNeighbours; ++site) {
    branches.push_back({site, true, true, 1000, 1, true});
  }
  SiteConfig config{.site = 0,
                    .role = SiteRole::kInlet,
                    .is_owner = true,
                    .is_gateway = true,
                    .totaliser_count = kMaxTotalisers,
                    .max_depth_m = 2,
                    .sensor_range_m = 3,
                    .reach = {.full_depth_m = 2, .default_offer_mlps = 1000 * kMaxNeighbours},
                    .actuators = gates,
                    .neighbours = branches};
  config.log.is_river_totaliser.set();
  config.has_rain_gauge = true;
  config.rain = {.zone = 0, .urgent_level = kMaxRainLevel};
  alignas(kArenaAlignment) std::array<std::byte, 2 * ControllerStorage::kSize> bytes{};
  Arena arena(bytes);
  SampleFilter filter(config);
  IdlePlatform platform;
  const Controller controller(config, platform, filter, arena, Instant(), 1);
  EXPECT_LE(arena.get_used_size(), ControllerStorage::kSize);
  EXPECT_LT(sizeof(ControllerStorage) + sizeof filter + sizeof controller, 32 * 1024);
  HostedSite site(config);
  EXPECT_GT(site.run_until_transmission().size, 0);
  EXPECT_TRUE(site.get_controller().get_log().is_healthy());
}

}  // namespace
}  // namespace stormmesh
