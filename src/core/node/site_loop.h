// The site loop: one boot of a controller, joined to its devices. A deployment, the Cortex-M4 build, the
// simulator and `stormmesh cluster` all run this class, and differ only in the devices.
#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/controller/controller.h"
#include "core/node/devices.h"
#include "core/node/plc_start_store.h"
#include "core/node/replica_batch.h"

namespace stormmesh {

// The devices behind their interfaces. A host with thousands of sites passes SiteLoop a type of its own with
// the same getters, so that the calls are inlined.
struct Board {
  Clock& clock;
  FieldIo& field_io;
  Radio& radio;
  Backhaul& backhaul;
  Disk& disk;
  KeyStore& keys;
  Observer& observer;

  Clock& get_clock() const { return clock; }
  FieldIo& get_field_io() const { return field_io; }
  Radio& get_radio() const { return radio; }
  Backhaul& get_backhaul() const { return backhaul; }
  Disk& get_disk() const { return disk; }
  KeyStore& get_keys() const { return keys; }
  Observer& get_observer() const { return observer; }
};

template <typename Devices>
class SiteLoop final : private Platform {
 public:
  // Does no I/O. All but `boot` outlive the node.
  SiteLoop(const SiteConfig& config, Devices& devices, SampleFilter& filter, Arena& arena, BootState boot)
      : devices_(devices),
        epoch_(boot.epoch),
        has_river_meter_(!config.meters.empty() && config.log.is_river_totaliser.any()),
        controller_(config, *this, filter, arena, read_time(), boot.epoch, boot.synced_key) {
    if (!boot.may_drive) {
      controller_.report_plc_defect();
    }
  }

  // One turn of the loop. Call it when a device has input, and by Controller::get_next_transmit_time.
  void poll() {
    // Each frame or message may sync the disk, so a queue of them must not keep a due sample waiting.
    const Instant input_deadline = read_time() + kMaxInputTime;
    // P1: the time precedes the device's reading of an age, so a pause between the two makes the input older.
    for (Instant now = read_time();
         const std::optional<RadioFrame> frame = devices_.get_radio().receive_frame(); now = read_time()) {
      handle_frame(*frame, now);
      if (read_time() >= input_deadline) {
        poll_sample();
      }
    }
    ReplicaBatch batch(devices_.get_disk());
    for (Instant now = read_time();
         const std::optional<BackhaulMessage> message = devices_.get_backhaul().receive_message();
         now = read_time()) {
      handle_queued_backhaul(*message, now, batch);
      if (read_time() >= input_deadline) {
        poll_sample();
      }
    }
    batch.commit_writes(devices_.get_backhaul());
    poll_sample();
    if (controller_.get_next_transmit_time() <= read_time() && devices_.get_radio().can_transmit()) {
      transmit_frame();
    }
  }

  // The four steps of poll(), for a host that knows which one is due.
  void handle_frame(const RadioFrame& frame) { handle_frame(frame, read_time()); }
  void handle_backhaul(const BackhaulMessage& message) { handle_backhaul(message, read_time()); }

  void handle_sample(const Sample& sample, Instant sampled_at) {
    last_sample_ms_ = sample.time_ms;
    const CycleResult result = controller_.handle_sample(read_time(), sampled_at, sample);
    if (sample.has_readings) {
      devices_.get_observer().observe_cycle(controller_, result);
    }
    if (result.has_heartbeat && !sample.actuators.empty()) {
      devices_.get_field_io().send_heartbeat();
    }
    if (const RecordKey key = controller_.get_log().get_last_key(); key != stored_synced_key_) {
      stored_synced_key_ = key;
      devices_.get_field_io().store_synced_key(key);
    }
    // P1: a module that has served elsewhere ignores every command of this epoch, a lockout too.
    for (const ActuatorReading& reading : sample.actuators) {
      if (reading.last_key.epoch >= epoch_ && reading.last_key > stored_synced_key_) [[unlikely]] {
        needs_higher_epoch_ = true;
      }
    }
  }

  void transmit_frame() {
    const Instant now = read_time();
    const std::span<uint8_t, kMaxPayloadSize> buffer = devices_.get_radio().get_transmit_buffer();
    const size_t size = controller_.build_frame(now, buffer);
    devices_.get_observer().observe_traffic(controller_);
    if (size > 0) {
      devices_.get_radio().transmit_frame(now, buffer.first(size));
    }
  }

  // Whether an invariant failed so long ago that the hardware has taken the actuators back, or the I/O
  // module needs a higher epoch. The host should then replace this node with a new boot. State that is
  // still unreadable postpones that, since a boot would only interrupt orders and uploads.
  bool needs_reboot() {
    if (const std::optional<InvariantFailure>& failure = controller_.get_failure()) {
      if (reboot_time_ == Instant::max() || (read_time() >= reboot_time_ && is_still_unreadable(*failure))) {
        reboot_time_ = read_time() + 2 * kHeartbeatTimeout;
      }
    }
    return needs_higher_epoch_ || read_time() >= reboot_time_;
  }

  // P2: call it last, when the host stops or replaces this boot in an orderly way.
  void shut_down(int64_t clock_step_ms = 0) { controller_.log_shutdown(last_sample_ms_, clock_step_ms); }

  // See Controller.
  bool end_control() { return controller_.end_control(); }
  void decommission() { controller_.decommission(); }
  void close_log_at_final_record() { controller_.close_log_at_final_record(); }
  std::optional<CycleResult> skip_idle_sample(const Sample& sample) {
    return controller_.skip_idle_sample(sample);
  }
  void confirm_absorbed_sample(Instant sampled_at, int64_t true_time_ms) {
    controller_.confirm_absorbed_sample(sampled_at, true_time_ms);
  }
  const Controller& get_controller() const { return controller_; }

 private:
  static constexpr Duration kMaxInputTime{250};

  Instant read_time() { return devices_.get_clock().read_time(); }
  bool is_still_unreadable(const InvariantFailure& failure) {
    std::array<uint8_t, kSectorSize / 4> bytes;  // The largest block of required state.
    const size_t size =
        std::min(static_cast<size_t>(failure.is_failed_read ? failure.values[1] : 0), bytes.size());
    return size > 0 &&
           !devices_.get_disk().read(static_cast<uint64_t>(failure.values[0]), std::span(bytes).first(size));
  }
  void poll_sample() {
    const TimedSample* timed = devices_.get_field_io().read_sample();
    if (timed == nullptr) {
      return;
    }
    needs_higher_epoch_ |= timed->needs_higher_epoch;
    Sample sample = timed->sample;
    const std::optional<uint32_t> start_count = timed->program_start_count;
    const bool is_metered = has_river_meter_ && sample.has_readings;
    sample.may_follow_stop |= is_metered && plc_starts_.detect_restart(devices_.get_disk(), start_count);
    handle_sample(sample, timed->sampled_at);
    if (is_metered && start_count && controller_.get_log().is_healthy()) {
      plc_starts_.store_count(devices_.get_disk(), *start_count);
    }
  }

  void handle_frame(const RadioFrame& frame, Instant now) {
    controller_.handle_frame(now, frame.neighbour_index, frame.payload, frame.age);
    devices_.get_observer().observe_traffic(controller_);
  }

  void handle_backhaul(const BackhaulMessage& message, Instant now) {
    controller_.handle_backhaul(now, message.payload, message.age);
    devices_.get_observer().observe_traffic(controller_);
  }

  void handle_queued_backhaul(const BackhaulMessage& message, Instant now, ReplicaBatch& batch) {
    const bool is_replica_request = !message.payload.empty() && message.payload[0] == kReplicaFrameTag;
    const bool is_write = is_replica_request && message.payload.size() == kMaxReplicaMessageSize;
    // A read must return only durable blocks.
    if (is_replica_request && (!is_write || batch.is_full())) {
      batch.commit_writes(devices_.get_backhaul());
    }
    batch_ = is_write ? &batch : nullptr;
    handle_backhaul(message, now);
    batch_ = nullptr;
  }

  Disk& get_disk() override { return batch_ != nullptr ? static_cast<Disk&>(*batch_) : devices_.get_disk(); }
  void send_command(const Command& command) override { devices_.get_field_io().send_command(command); }
  void send_backhaul(std::span<const uint8_t> message) override {
    if (batch_ != nullptr) {
      batch_->add_reply(message);
    } else {
      devices_.get_backhaul().send_message(message);
    }
  }
  bool verify_order(const Order& order, const OrderTag& tag) override {
    return devices_.get_keys().verify_order(order, tag);
  }
  LogTag compute_upload_tag(std::span<const uint8_t> message) override {
    return devices_.get_keys().compute_upload_tag(message);
  }
  bool verify_receipt_tag(std::span<const uint8_t> message, const LogTag& tag) override {
    return devices_.get_keys().verify_receipt_tag(message, tag);
  }

  Devices& devices_;
  ReplicaBatch* batch_ = nullptr;  // Only while a queued replica write is served.
  uint32_t epoch_;
  bool has_river_meter_;
  PlcStartStore plc_starts_;
  RecordKey stored_synced_key_;
  int64_t last_sample_ms_ = 0;
  bool needs_higher_epoch_ = false;
  Controller controller_;
  Instant reboot_time_ = Instant::max();
};

}  // namespace stormmesh
