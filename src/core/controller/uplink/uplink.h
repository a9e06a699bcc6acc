// P2: carries a site's records and status toward a gateway, and the historian's messages back.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/arena.h"
#include "core/controller/event_log/event_log.h"
#include "core/controller/orders/order_book.h"
#include "core/controller/platform.h"
#include "core/protocol/downlink_frame.h"
#include "core/protocol/frame_size.h"
#include "core/protocol/status_entry.h"

namespace stormmesh {

class Uplink {
 public:
  Uplink(const SiteConfig& config, Arena& arena, Platform& platform, EventLog& log, uint32_t epoch);

  // Call after EventLog::handle_sample and before deciding. The first call that finds the log recovered
  // recovers the spool. A lockout that the PLC has lost is due from this call on, so no setting precedes
  // it.
  void restore_orders(const Sample& sample) {
    if (!has_started_) {
      start();
    }
    if (has_started_ && !sample.actuators.empty()) {
      check_order_registers(sample);
    }
  }

  // From now on records leave at once instead of in batches, and their acknowledgement is polled for.
  void start_draining() { is_draining_ = true; }
  // See StatusLink.
  void set_resting(bool is_resting);
  // The records so far leave in this cycle.
  void expedite_records() {
    is_expedited_ = true;
    wake_ms_ = 0;
  }

  // Call last in every cycle, after EventLog::commit. `log` is the one given to the constructor.
  void handle_cycle(Instant now, const Sample& sample, SiteCondition condition, const EventLog& log) {
    if (static_cast<uint16_t>(log.get_last_key().sequence) != noticed_sequence_) {
      schedule_batch(sample, log);
    }
    if (sample.time_ms >= get_next_cycle_ms() || condition != condition_ || is_draining_) {
      run_cycle(now, sample, condition);
    }
  }

  // Until this time, handle_cycle does nothing unless a record is logged, the
  // condition or a latch changes, a frame or message arrives or the uplink is draining.
  int64_t get_next_cycle_ms() const { return std::min(wake_ms_, status_ms_); }

  // `neighbour_index` may be kUnlistedNeighbour. `waited` is the time since the sender built the frame.
  void handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload, Duration waited);
  void handle_backhaul(Instant now, std::span<const uint8_t> message, Duration waited);
  Instant get_next_transmit_time() const { return transmit_time_; }
  size_t build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload);

  // Of the site's own last record that has entered the spool.
  RecordKey get_exported_key() const;

  // See OrderBook.
  const ReceivedOrder* find_due_order(uint8_t actuator_index) const {
    return has_orders_ ? get_orders().find_due_order(actuator_index) : nullptr;
  }

 private:
  // All that a cycle with nothing to send does not touch.
  struct State;

  void start();
  const OrderBook& get_orders() const;
  void schedule_batch(const Sample& sample, const EventLog& log);
  void check_order_registers(const Sample& sample);
  void run_cycle(Instant now, const Sample& sample, SiteCondition condition);
  bool run_downlink_cycle(const Sample& sample);
  void run_upload_cycle(Instant now, const Sample& sample);
  void report_status(const Sample& sample);
  void handle_status_frame(Instant now, std::optional<SiteIndex> sender, std::span<const uint8_t> frame,
                           Duration waited);
  void update_urgent_time();
  void update_transmit_time();
  size_t build_upload_frame(Instant now, std::span<uint8_t> payload);
  void follow_route(int64_t now_ms);
  void schedule_cycle(int64_t now_ms);
  void follow_link(int64_t now_ms, uint32_t previous_begin);
  void handle_downlink(Instant now, const Downlink& downlink, Duration waited);
  void send_backhaul_messages();
  void schedule_frame(Instant time);

  State& state_;
  int64_t wake_ms_ = 0;    // Of the next upload cycle, on the I/O clock.
  int64_t status_ms_ = 0;  // When a status may be due.
  Instant transmit_time_ = Instant::max();
  SiteCondition condition_;        // At the last cycle.
  uint16_t noticed_sequence_ = 0;  // The low half of that of the last record for which a batch is scheduled.
  uint8_t hop_count_ = 0;          // The link's, which sets the time of the batch.
  bool has_started_ : 1 = false;
  bool has_clock_ : 1 = false;  // A cycle has related the I/O clock to the monotonic one.
  bool has_orders_ : 1 = false;
  bool is_draining_ : 1 = false;
  bool is_expedited_ : 1 = false;
};

}  // namespace stormmesh
