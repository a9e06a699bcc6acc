#include "core/node/site_loop.h"

#include <gmock/gmock.h>

#include "model/commissioning/commissioning.h"
#include "platform/drivers/ring_key_store.h"
#include "simulation/harness/disk_medium.h"

namespace stormmesh {
namespace {

// One gate's site on a board whose devices are this fixture.
class SiteLoopTest : public testing::Test, Clock, FieldIo, Radio, Backhaul, Observer {
 protected:
  struct Counts {
    int command_count = 0;
    int heartbeat_count = 0;
    int control_frame_count = 0;
  };

  SiteLoopTest() {
    config_.mode = SiteMode::kMesh;
    config_.parent_index = kNoNeighbour;  // It needs no grant after a reboot.
    config_.rain = {};
    boot();
  }

  void boot() {
    loop = std::make_unique<SiteLoop<Board>>(config_, board_, filter_, storage_.reset(), BootState{++epoch_});
  }

  Counts run_for(Duration duration) {
    counts_ = {};
    for (const Instant end = now_ + duration; now_ < end; now_ += Duration(100)) {
      loop->poll();
    }
    return counts_;
  }

  bool has_logged_internal_error() const {
    const EventLog& log = loop->get_controller().get_log();
    LogCursor cursor = log.find_cursor_after({});
    while (const std::optional<Record> record = log.read_next(cursor)) {
      if (record->kind == RecordKind::kAlarm && AlarmCode{record->detail} == AlarmCode::kInternalError) {
        return true;
      }
    }
    return false;
  }

  std::unique_ptr<SiteLoop<Board>> loop;

 private:
  Instant read_time() override { return now_; }
  // The gate never takes a command, so a working controller keeps sending them.
  const TimedSample* read_sample() override {
    const int64_t time_ms = now_.time_since_epoch().count();
    sample_ = {{time_ms, time_ms, 1 + static_cast<float>(time_ms % 7) / 100, {&gate_, 1}, totals_ml_}, now_};
    return time_ms % kSamplePeriod.count() == 0 ? &sample_ : nullptr;
  }
  void send_command(const Command& /*command*/) override { ++counts_.command_count; }
  void store_synced_key(RecordKey /*key*/) override {}
  void send_heartbeat() override { ++counts_.heartbeat_count; }
  std::optional<RadioFrame> receive_frame() override { return std::nullopt; }
  bool can_transmit() override { return true; }
  std::span<uint8_t, kMaxPayloadSize> get_transmit_buffer() override { return buffer_; }
  void transmit_frame(Instant /*built_at*/, std::span<const uint8_t> payload) override {
    counts_.control_frame_count += (payload[0] & kUplinkFrameBit) == 0 ? 1 : 0;
  }
  std::optional<BackhaulMessage> receive_message() override { return {}; }
  void send_message(std::span<const uint8_t> /*message*/) override {}
  void observe_cycle(const Controller& /*controller*/, const CycleResult& /*result*/) noexcept override {}
  void observe_traffic(const Controller& /*controller*/) noexcept override {}

  Commissioning commissioning_ =
      commission_city(load_city(STORMMESH_SOURCE_DIRECTORY "/examples/pilot/scenario.toml"));
  SiteConfig& config_ = commissioning_.sites.at(2);
  SampleFilter filter_{config_};
  ControllerStorage storage_;
  MemoryMedium disk_;
  RingKeyStore keys_{{}};
  Board board_{*this, *this, *this, *this, disk_, keys_, *this};
  uint32_t epoch_ = 0;
  Instant now_;
  ActuatorReading gate_{.position = 0.5F, .target = 0.5F};
  std::vector<int64_t> totals_ml_ = std::vector<int64_t>(config_.totaliser_count);
  TimedSample sample_;
  std::array<uint8_t, kMaxPayloadSize> buffer_{};
  Counts counts_;
};

TEST_F(SiteLoopTest, P1AFailedInvariantHandsTheGateToTheHardwareBeforeAReboot) {
  using testing::FieldsAre;
  using testing::Gt;
  ASSERT_THAT(run_for(Duration(300'000)), FieldsAre(Gt(0), Gt(0), Gt(0)));

  EXPECT_FALSE(check_invariant(false, 41, 2.5F));
  EXPECT_THAT(run_for(kSamplePeriod), FieldsAre(0, 0, 0));
  EXPECT_FALSE(loop->needs_reboot());
  EXPECT_THAT(run_for(kHeartbeatTimeout + kActionPeriod), FieldsAre(0, 0, 0));
  EXPECT_FALSE(loop->needs_reboot());
  const InvariantFailure failure = loop->get_controller().get_failure().value_or(InvariantFailure{""});
  EXPECT_THAT(failure.file_name, testing::EndsWith("site_loop_test.cpp"));
  EXPECT_THAT(failure.values, testing::ElementsAre(41, 2.5));
  EXPECT_TRUE(has_logged_internal_error());

  run_for(kHeartbeatTimeout);
  ASSERT_TRUE(loop->needs_reboot());
  boot();
  EXPECT_THAT(run_for(Duration(300'000)), FieldsAre(Gt(0), Gt(0), Gt(0)));
}

TEST_F(SiteLoopTest, ADecommissionedSiteStopsItsCommandsAndHeartbeat) {
  ASSERT_GT(run_for(Duration(60'000)).heartbeat_count, 0);
  loop->decommission();
  EXPECT_THAT(run_for(Duration(60'000)), testing::FieldsAre(0, 0, testing::_));
}

}  // namespace
}  // namespace stormmesh
