// The receiving end of one status link, at a relay or at the historian. It polls for reports that are missing
// or overdue, and so doubles as the failure detector of their sender.
#pragma once

#include <cstdint>
#include <optional>

#include "core/protocol/status_entry.h"
#include "core/protocol/status_frame.h"

namespace stormmesh {

// What the monitors of one receiver have in common.
struct MonitorContext {
  int64_t now_ms = 0;
  int32_t hop_delay_ms = 0;  // The longest recent delay of a frame.
  ReportingMode mode;
};

// Polls go before reports. Those for busy senders, or of a busy relay, wait for this time to share a frame.
constexpr int64_t align_poll_time_ms(int64_t time_ms) { return (time_ms + 999) / 1000 * 1000; }

class ReportMonitor {
 public:
  ReportMonitor() = default;
  // Expects the first report of `site` by `deadline_ms`.
  ReportMonitor(SiteIndex site, int64_t now_ms, int64_t deadline_ms)
      : poll_ms_(deadline_ms), sent_ms_(now_ms), site_(site) {}

  // kNoSite if the monitor is unused.
  SiteIndex get_site() const { return site_; }

  // For a report that its sender built at `sent_ms`. Returns whether its entries are new. Unless the receiver
  // `has_space` for them, the report stays missing.
  bool handle_report(const MonitorContext& context, const ReportHeader& header, int64_t sent_ms,
                     bool has_space = true);
  // Passes a new mode on.
  void expedite_poll(int64_t now_ms) { poll_ms_ = site_ == kNoSite ? poll_ms_ : now_ms; }

  int64_t get_poll_time_ms() const { return poll_ms_; }
  Poll take_poll(const MonitorContext& context);
  // Call after handle_report and take_poll. A failure is reported at each poll for as long as it lasts.
  std::optional<LivenessReport> take_liveness_report(int64_t now_ms, bool& is_urgent);

 private:
  bool is_delayed_repeat(const ReportHeader& header, int64_t sent_ms) const;

  int64_t poll_ms_ = INT64_MAX;
  int64_t sent_ms_ = 0;  // Of the newest report.
  ReportBits missing_bits_ = 0;
  uint16_t next_report_s_ = 0;     // After `sent_ms_`.
  uint16_t extra_spacing_ms_ = 0;  // Between polls.
  SiteIndex site_ = kNoSite;
  std::optional<uint8_t> epoch_;
  uint8_t newest_sequence_ = 0;
  uint8_t attempt_count_ = 0;
  bool is_reported_down_ = false;
};

}  // namespace stormmesh
