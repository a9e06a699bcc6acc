// A pump station's site loop and PLC driver, connected to a TestPlc and a disk whose syncs take time.
#pragma once

#include <gmock/gmock.h>

#include <memory>
#include <ostream>

#include "common/small_city.h"
#include "core/node/site_loop.h"
#include "core/plc/plc_io.h"
#include "core/protocol/downlink_frame.h"
#include "core/protocol/order_log.h"
#include "core/protocol/replica_frame.h"
#include "model/commissioning/commissioning.h"
#include "platform/drivers/heap_arena.h"
#include "platform/drivers/ring_key_store.h"
#include "plc/test_plc.h"
#include "simulation/harness/disk_medium.h"

namespace stormmesh {

inline std::ostream& operator<<(std::ostream& stream, const OrderEvent& event) {
  return stream << event.order_id << " " << kOrderOutcomeNames.at(static_cast<size_t>(event.outcome))
                << " by " << event.cause_id;
}

}  // namespace stormmesh

namespace stormmesh::test {

using namespace std::chrono_literals;

class StationTest : public testing::Test, FieldIo, Radio, Backhaul, Observer, Disk {
 protected:
  static constexpr float kDryLevelM = 0.1F;

  // The pumps' dry-run depth is 0.25 m, and `max_depth_m` is 3.
  void create_station(size_t pump_count = 1) {
    static const Commissioning kCommissioning = commission_city(parse_city(make_small_city_texts()));
    config = kCommissioning.sites.at(kWellSite);
    ActuatorConfig pump = config.actuators.front();
    pump.is_left_to_model = false;
    actuators.assign(pump_count, pump);
    config.actuators = actuators;
    plc = std::make_unique<TestPlc>(pump_count, config.totaliser_count);
    plc->map.cut_out_mask = UINT8_MAX;
  }

  // Gives each actuator's two readings a request of their own.
  void scatter_registers() const {
    for (ActuatorPoints& points : plc->map.actuators) {
      points.position.table = RegisterTable::kInput;
    }
  }

  BootState boot_controller() {
    io_ = std::make_unique<PlcIo>(ModbusClient(*plc, *plc, ModbusFraming::kTcp, 1), plc->map.get_layout(),
                                  *plc, io_arena_.reset());
    const BootState boot = io_->start_boot(0).value_or(BootState{});
    epoch_ = boot.epoch;
    config.mode = boot.may_drive ? config.mode : SiteMode::kShadow;
    board_ = std::make_unique<Board>(Board{*plc, *this, *this, *this, *this, keys_, *this});
    loop_ = std::make_unique<SiteLoop<Board>>(config, *board_, filter_, storage_.reset(), boot);
    return boot;
  }

  // Returns whether `condition` became true within `timeout`.
  bool run_until(Duration timeout, const std::function<bool()>& condition) {
    for (const Instant end = plc->read_time() + timeout; !condition(); plc->advance_time(100ms)) {
      if (plc->read_time() >= end) {
        return false;
      }
      loop_->poll();
    }
    return true;
  }

  void run_for(Duration duration) {
    run_until(duration, [] { return false; });
  }

  // Stores the override in the PLC, as the command for its order would.
  void store_override(uint8_t pump_index, float setting, Duration duration = 24h) const {
    OrderRegisters& orders = plc->pumps[pump_index].orders;
    execute_order_command(
        orders, {.sample_time_ms = plc->now_ms,
                 .value = setting,
                 .order = {orders.version, orders.version + 1, 1, static_cast<uint32_t>(duration.count())},
                 .kind = CommandKind::kOverride});
  }

  // Delivers `order` as a neighbour would.
  void send_order(Order order, Duration age = {}) {
    order.site = config.site;
    std::array<uint8_t, kMaxDownlinkSize> frame;
    const size_t size = encode_downlink({.serial = order.id + static_cast<uint32_t>(age.count()),
                                         .hop_limit = 1,
                                         .body = SignedOrder{order, sign_order({}, order)},
                                         .age_ms = static_cast<uint32_t>(age.count())},
                                        frame);
    loop_->handle_frame({.neighbour_index = 0, .payload = std::span(frame).first(size)});
  }

  // Boots the controller, and runs every pump under an override just above its dry-run depth.
  void start_driven_pumps() {
    plc->level_m = 0.4F;
    for (size_t index = 0; index < actuators.size(); ++index) {
      store_override(index, 1);
    }
    boot_controller();
    run_for(60s);
    ASSERT_EQ(count_running_pumps(), actuators.size());
  }

  // Fills and drains the well `cycle_count` times under an override that runs the pump.
  void request_starts(int cycle_count) {
    store_override(0, 1);
    for (int index = 0; index < cycle_count; ++index) {
      plc->level_m = 0.4F;
      run_for(100s);
      plc->level_m = kDryLevelM;
      run_for(30s);
    }
  }

  OrderSet read_held_orders() const {
    const TestPlc::Pump& pump = plc->pumps[0];
    return read_order_set(
        {.orders = plc->header.version == 1
                       ? decode_version1_orders(pump.version1_words, pump.is_locked_out, pump.status.last_key)
                       : pump.orders,
         .is_locked_out = pump.is_locked_out});
  }

  // Delivers `order` for the PLC's present version, and waits until the site has logged its outcome.
  void execute_order(Order order) {
    order.base_version = read_held_orders().version;
    send_order(order);
    run_for(60s);
  }

  std::vector<OrderEvent> list_order_events() const {
    std::vector<OrderEvent> events;
    for (const Record& record : list_records(RecordKind::kOrderOutcome)) {
      events.push_back(parse_order_outcome_record(record).value_or(OrderEvent{}));
    }
    return events;
  }

  MeshView get_mesh_view() const { return loop_->get_controller().get_mesh().get_view(plc->read_time()); }
  bool end_control() const { return loop_->end_control(); }
  bool needs_reboot() const { return loop_->needs_reboot(); }
  size_t count_running_pumps() const { return std::ranges::count_if(plc->pumps, &TestPlc::Pump::is_running); }

  // Drains the well, and returns the time until the last pump has stopped, or 600 s.
  int64_t measure_dry_run_s() {
    const int64_t start_ms = plc->now_ms;
    plc->level_m = kDryLevelM;
    return run_until(600s, [&] { return count_running_pumps() == 0; })
               ? (std::ranges::max(plc->pumps, {}, &TestPlc::Pump::run_state_ms).run_state_ms - start_ms) /
                     1000
               : 600;
  }

  std::vector<Record> list_records(RecordKind kind) const {
    std::vector<Record> records;
    const EventLog& log = loop_->get_controller().get_log();
    LogCursor cursor = log.find_cursor_after({});
    while (const std::optional<Record> record = log.read_next(cursor)) {
      if (record->kind == kind) {
        records.push_back(*record);
      }
    }
    return records;
  }

  // 1 for each raising and 0 for each clearing.
  std::vector<int64_t> list_alarm_changes(AlarmCode code) const {
    std::vector<int64_t> changes;
    for (const Record& record : list_records(RecordKind::kAlarm)) {
      if (AlarmCode{record.detail} == code) {
        changes.push_back(record.amount);
      }
    }
    return changes;
  }

  SiteConfig config;
  std::vector<ActuatorConfig> actuators;
  std::unique_ptr<TestPlc> plc;
  MemoryMedium medium;
  Duration sync_time{0};
  int queued_replica_write_count = 0;
  int replica_reply_count = 0;
  int uplink_frame_count = 0;
  FrameAge min_sent_age_ms = kUnknownAge;  // Of downstream state.
  uint16_t max_latency_ms = 0;             // Of each sample.
  bool is_sync_failing = false;
  std::function<bool(uint64_t offset, size_t size)> is_read_failing;
  std::function<std::optional<RadioFrame>()> receive_next_frame;  // Called once.

 private:
  const TimedSample* read_sample() override {
    const TimedSample* sample = io_->read_sample(plc->now_ms);
    if (sample == nullptr) {
      return nullptr;
    }
    sample_ = *sample;
    sample_.sample.max_latency_ms = max_latency_ms;
    return &sample_;
  }
  void send_command(const Command& command) override { io_->send_command(command); }
  void store_synced_key(RecordKey key) override { io_->store_synced_key(key); }
  void send_heartbeat() override { io_->send_heartbeat(); }

  bool read(uint64_t offset, std::span<uint8_t> bytes) override {
    return !(is_read_failing && is_read_failing(offset, bytes.size())) && medium.read(offset, bytes);
  }
  bool write(uint64_t offset, std::span<const uint8_t> bytes) override { return medium.write(offset, bytes); }
  bool reserve(uint64_t size) override { return medium.reserve(size); }
  bool sync() override {
    plc->advance_time(sync_time);
    return !is_sync_failing;
  }

  std::optional<RadioFrame> receive_frame() override {
    return receive_next_frame ? std::exchange(receive_next_frame, {})() : std::nullopt;
  }
  bool can_transmit() override { return true; }
  std::span<uint8_t, kMaxPayloadSize> get_transmit_buffer() override { return frame_; }
  void transmit_frame(Instant /*built_at*/, std::span<const uint8_t> payload) override {
    uplink_frame_count += (payload[0] & kUplinkFrameBit) != 0 ? 1 : 0;
    if (const auto frame = ControlFrameReader::parse(payload); frame && frame->has_downstream_state()) {
      min_sent_age_ms = std::min(min_sent_age_ms, frame->read_downstream_state().age_ms);
    }
  }
  std::optional<BackhaulMessage> receive_message() override {
    if (queued_replica_write_count == 0) {
      return std::nullopt;
    }
    --queued_replica_write_count;
    WireWriter(replica_write_).write(ReplicaHeader{.epoch = epoch_});
    return BackhaulMessage{replica_write_, {}};
  }
  void send_message(std::span<const uint8_t> message) override {
    replica_reply_count += message[0] == kReplicaFrameTag ? 1 : 0;
  }
  void observe_cycle(const Controller& /*controller*/, const CycleResult& /*result*/) noexcept override {}
  void observe_traffic(const Controller& /*controller*/) noexcept override {}

  TimedSample sample_;
  SampleFilter filter_{config};
  ControllerStorage storage_;
  HeapArena io_arena_{16'384};
  RingKeyStore keys_{{}};
  uint32_t epoch_ = 0;
  std::unique_ptr<PlcIo> io_;
  std::unique_ptr<Board> board_;
  std::unique_ptr<SiteLoop<Board>> loop_;
  std::array<uint8_t, kMaxPayloadSize> frame_{};
  std::array<uint8_t, kMaxReplicaMessageSize> replica_write_{};
};

}  // namespace stormmesh::test
