#include "core/controller/status/report_monitor.h"

#include <algorithm>
#include <utility>

#include "core/controller/status/report_queue.h"

namespace stormmesh {
namespace {

// Covers the wait for a radio slot, and the drift of two clocks over a fast period.
constexpr int64_t kMarginMs = 700;

// Nearly every first or second poll is answered, so each gets a round trip. The others follow closely, and a
// last round trip ends the series. journal/status-traffic.md has the rate of false reports.
constexpr uint8_t kSlowPollCount = 2;
constexpr uint8_t kPollCount = 14;
constexpr int64_t kPollSpacingMs = 1800;
// The slow mode has no deadline of 3 minutes, so its series outlasts loss bursts of twice the length.
constexpr int64_t kSlowModePollSpacingMs = 8000;
// A link that was reported down and came back by itself has long loss bursts. Its series then lasts twice
// that outage, and shrinks again by half in about an hour of reports.
constexpr int64_t kMaxBurstMs = 600'000;
constexpr int64_t kMaxExtraSpacingMs = 40'000;
constexpr int kSpacingDecayDivisor = 256;

// The historian dates a report by its arrival, which may wait for a tick.
constexpr int64_t kPromiseErrorMs = 6000;

// The reports that a monitor asks of a sender that it did not know.
constexpr unsigned kInitialReportCount = 2;

}  // namespace

// Nothing measures the delay of the backhaul. But a sender promises a later periodic report only in the one
// that it had promised before.
bool ReportMonitor::is_delayed_repeat(const ReportHeader& header, int64_t sent_ms) const {
  const int64_t promised_ms = sent_ms_ + next_report_s_ * int64_t{1000};
  const int64_t interval_ms = header.next_report_s * int64_t{1000};
  return epoch_ == header.epoch && static_cast<int8_t>(header.newest_sequence - newest_sequence_) <= 0 &&
         interval_ms <= kFastStatusPeriodMs && sent_ms < promised_ms - kPromiseErrorMs &&
         sent_ms + interval_ms > promised_ms + kPromiseErrorMs;
}

bool ReportMonitor::handle_report(const MonitorContext& context, const ReportHeader& header, int64_t sent_ms,
                                  bool has_space) {
  const bool is_poll_pending = attempt_count_ == 0 && epoch_ && (missing_bits_ != 0 || next_report_s_ == 0);
  const int64_t outage_ms = sent_ms - sent_ms_ - next_report_s_ * int64_t{1000};
  if (is_reported_down_ && epoch_ == header.epoch && outage_ms < kMaxBurstMs) {
    extra_spacing_ms_ =
        std::clamp<int64_t>(2 * outage_ms / kPollCount, extra_spacing_ms_, kMaxExtraSpacingMs);
  }
  extra_spacing_ms_ -= (extra_spacing_ms_ + kSpacingDecayDivisor - 1) / kSpacingDecayDivisor;
  if ((sent_ms >= sent_ms_ && !is_delayed_repeat(header, sent_ms)) || !epoch_) {
    const uint8_t report_count = header.newest_sequence - header.sequence + 1;
    missing_bits_ =
        epoch_ == header.epoch
            ? add_reports(missing_bits_, static_cast<uint8_t>(header.newest_sequence - newest_sequence_))
            : add_reports(0, std::max<unsigned>(report_count, kInitialReportCount));
    epoch_ = uint8_t{header.epoch};
    newest_sequence_ = header.newest_sequence;
    sent_ms_ = sent_ms;
    next_report_s_ = header.next_report_s;
  }
  const uint8_t age = newest_sequence_ - header.sequence;
  const ReportBits bit =
      age < kReportWindowSize && epoch_ == header.epoch && has_space ? ReportBits{1} << age : 0;
  const bool is_new = (missing_bits_ & bit) != 0;
  missing_bits_ &= ~bit;
  attempt_count_ = 0;
  const bool lacks_mode = context.mode.historian_boot != 0 && ReportingMode{header.mode} != context.mode;
  // Frames overtake each other, so a missing one has until the end of its own delay.
  const int64_t due_ms = sent_ms_ + (missing_bits_ != 0 || lacks_mode ? 0 : next_report_s_ * int64_t{1000});
  const int64_t poll_ms = next_report_s_ == 0 ? align_poll_time_ms(context.now_ms + 1)
                                              : due_ms + context.hop_delay_ms + kMarginMs;
  // A stream of reports must not postpone the poll for ever.
  poll_ms_ = is_poll_pending && due_ms == sent_ms_ ? std::min(poll_ms_, poll_ms) : poll_ms;
  return is_new;
}

Poll ReportMonitor::take_poll(const MonitorContext& context) {
  const Poll poll{site_, newest_sequence_, missing_bits_, attempt_count_};
  attempt_count_ = std::min(attempt_count_ + 1, kPollCount + 1);
  int64_t wait_ms = (context.mode.is_fast != 0 || context.mode.historian_boot == 0 ? kPollSpacingMs
                                                                                   : kSlowModePollSpacingMs) +
                    extra_spacing_ms_;
  if (attempt_count_ > kPollCount) {
    wait_ms = context.mode.is_fast != 0 ? kFastStatusPeriodMs : kSlowStatusPeriodMs / 6;
  } else if (next_report_s_ == 0 && attempt_count_ < kPollCount) {
    wait_ms = align_poll_time_ms(context.now_ms + kPollSpacingMs + extra_spacing_ms_) - context.now_ms;
  } else if (attempt_count_ <= kSlowPollCount || attempt_count_ == kPollCount) {
    wait_ms = std::max(2 * int64_t{context.hop_delay_ms} + kMarginMs, 3 * kPollSpacingMs);
  }
  poll_ms_ = context.now_ms + wait_ms;
  return poll;
}

std::optional<LivenessReport> ReportMonitor::take_liveness_report(int64_t now_ms, bool& is_urgent) {
  const bool is_down = attempt_count_ > kPollCount;
  is_urgent = std::exchange(is_reported_down_, is_down) != is_down;
  if (!is_down && !is_urgent) {
    return std::nullopt;
  }
  return LivenessReport{site_, is_down ? static_cast<uint32_t>((now_ms - sent_ms_) / 1000) : 0};
}

}  // namespace stormmesh
