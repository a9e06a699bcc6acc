// P2: carries a site's records and status toward a gateway, and the historian's messages back.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "controller/event_log/downlink_relay.h"
#include "controller/event_log/event_log.h"
#include "controller/event_log/log_exporter.h"
#include "controller/event_log/order_book.h"
#include "controller/event_log/spool.h"
#include "controller/event_log/status_reporter.h"
#include "controller/event_log/upload_link.h"
#include "controller/platform.h"
#include "protocol/frame_size.h"

namespace stormmesh {

class Uplink {
 public:
  Uplink(const SiteConfig& config, Platform& platform, EventLog& log, uint32_t epoch);

  // Call after EventLog::handle_sample and before deciding. The first call that finds the log recovered
  // restores the standing orders and the spool.
  void restore_orders() {
    if (!has_started_ && log_.is_recovered()) {
      start();
    }
  }

  // Call last in every cycle, after EventLog::commit, and also after the run has ended.
  void handle_cycle(Instant now, const Sample& sample, SiteCondition condition) {
    sample_ms_ = sample.time_ms;
    if (sample.time_ms >= wake_ms_ || sample.is_final ||
        (sample.time_ms >= batch_ms_ && !skip_batch(sample, condition))) {
      run_cycle(now, sample, condition);
    }
  }

  // Until then, handle_cycle does nothing unless a frame or message arrives or the run ends.
  int64_t get_next_cycle_ms() const { return std::min(wake_ms_, batch_ms_); }

  // `waited` is the time since the sender built the frame.
  void handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload, Duration waited);
  void handle_backhaul(Instant now, std::span<const uint8_t> message);
  Instant get_next_transmit_time() const { return transmit_time_; }
  size_t build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload);

  const StandingOrder& get_standing_order(uint8_t actuator_index) const {
    return orders_.get_standing_order(actuator_index);
  }

 private:
  // Returns false if the site has something of its own to send in this batch.
  bool skip_batch(const Sample& sample, SiteCondition condition) {
    if (status_.is_due(sample, condition) || exporter_.has_records()) {
      return false;
    }
    batch_ms_ += kBatchPeriodMs;
    return true;
  }

  void start();
  void run_cycle(Instant now, const Sample& sample, SiteCondition condition);
  bool report_status(const Sample& sample, SiteCondition condition);
  void follow_link(uint32_t previous_begin);
  void handle_downlink(const Downlink& downlink);
  void send_backhaul_messages();
  bool has_downlink_frame() const { return has_downlink_work_ && downlink_relay_.has_due_frame(); }
  bool has_frame() const { return has_downlink_frame() || link_.has_radio_frame(); }
  void schedule_frame(Instant time);

  // On the I/O clock.
  int64_t sample_ms_ = 0;
  int64_t wake_ms_ = 0;
  int64_t batch_ms_ = 0;
  Instant transmit_time_ = Instant::max();
  bool has_started_ = false;
  bool has_run_ended_ = false;
  bool has_downlink_work_ = false;  // Saves most cycles from touching `orders_` and `downlink_relay_`.
  StatusReporter status_;
  EventLog& log_;
  LogExporter exporter_;
  const SiteConfig& config_;
  Platform& platform_;
  uint32_t status_end_ = 0;  // The spool index after the last status.
  Spool spool_;
  UploadLink link_;
  OrderBook orders_;
  DownlinkRelay downlink_relay_;
};

}  // namespace stormmesh
