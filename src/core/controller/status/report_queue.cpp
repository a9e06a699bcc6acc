#include "core/controller/status/report_queue.h"

#include <utility>

namespace stormmesh {
namespace {

constexpr int64_t kTickMs = 500;
// A next hop that lacks a report has polled for it by then, also after a loss burst. One that is dead, or
// that has no reason to poll, must not block the queue.
constexpr int64_t kPendingTimeoutMs = 60'000;
static_assert(2 * kPendingTimeoutMs / kTickMs <= UINT8_MAX);

// More urgent reports than this would fill a busy link with their repeats.
constexpr unsigned kMaxBusyRepeatCount = 8;

}  // namespace

std::span<uint8_t> ReportQueue::add_entry(std::span<const uint8_t> entry) {
  if (!is_open_ || newest_report_.size + entry.size() > kMaxReportEntriesSize) {
    older_reports_[newest_sequence_++ % kReportWindowSize] = newest_report_;
    newest_report_.size = 0;
    due_bits_ <<= 1;
    sent_bits_ <<= 1;
    urgent_bits_ <<= 1;
    std::ranges::for_each(repeat_bits_, [](ReportBits& bits) { bits <<= 1; });
    held_bits_ = add_reports(held_bits_, 1);
    pending_bits_ = add_reports(pending_bits_, 1);
    is_open_ = true;
  }
  urgent_bits_ |= (entry[0] & kUrgentEntryBit) != 0 ? 1 : 0;
  std::copy(entry.begin(), entry.end(), &newest_report_.entries[newest_report_.size]);
  newest_report_.size += entry.size();
  return std::span(newest_report_.entries).first(newest_report_.size).last(entry.size());
}

void ReportQueue::repeat_newest_report() {
  std::ranges::for_each(repeat_bits_, [](ReportBits& bits) { bits |= 1; });
}

ReportBits ReportQueue::take_repeat() {
  if (is_busy() && count_urgent_reports() > kMaxBusyRepeatCount) {
    repeat_bits_ = {};
  }
  const ReportBits bits = repeat_bits_.front();
  std::shift_left(repeat_bits_.begin(), repeat_bits_.end(), 1);
  repeat_bits_.back() = 0;
  return bits;
}

void ReportQueue::expire_reports(int64_t now_ms) {
  const uint32_t previous_tick = std::exchange(now_tick_, static_cast<uint32_t>(now_ms / kTickMs));
  // After a longer time, `sent_ticks_` may have wrapped.
  const ReportBits kept_bits =
      now_tick_ - previous_tick > kPendingTimeoutMs / kTickMs ? 0 : find_reports_in_flight(kPendingTimeoutMs);
  pending_bits_ &= kept_bits | ~sent_bits_;
  sent_bits_ = kept_bits;
}

void ReportQueue::confirm_sent_reports() { pending_bits_ &= ~std::exchange(sent_bits_, 0); }

ReportBits ReportQueue::find_reports_in_flight(int64_t max_age_ms) const {
  ReportBits bits = 0;
  for (ReportBits rest = sent_bits_; rest != 0; rest &= rest - 1) {
    const unsigned age = std::countr_zero(rest);
    const uint8_t tick_count = now_tick_ - sent_ticks_[get_slot(age)];
    bits |= tick_count * kTickMs <= max_age_ms ? ReportBits{1} << age : 0;
  }
  return bits;
}

void ReportQueue::answer_poll(const Poll& poll, int64_t round_trip_ms, EntryPriority min_priority) {
  // A larger distance means that the poll is for another boot, or that the poller knows of no report.
  const uint8_t newer_count = newest_sequence_ - poll.newest_sequence;
  if (newer_count >= kReportWindowSize) {
    release_reports();
    return;
  }
  const bool was_busy = is_busy();
  const ReportBits requested_bits = add_reports(poll.missing_bits, newer_count);
  const ReportBits in_flight_bits = find_reports_in_flight(round_trip_ms) & requested_bits;
  const ReportBits lost_bits = pending_bits_ & sent_bits_ & requested_bits & ~in_flight_bits;
  // An unsent report stays pending, since a poll that lacks it must be for another boot.
  pending_bits_ &= requested_bits | ~sent_bits_;
  sent_bits_ = in_flight_bits;
  if (was_busy) {
    std::ranges::for_each(repeat_bits_, [&](ReportBits& bits) { bits &= requested_bits; });
    due_bits_ |= lost_bits;
    // The repeats of a report would duplicate its copy.
    renumber_reports(lost_bits & ~repeat_bits_.front(), min_priority);
  } else {
    const ReportBits resent_bits = requested_bits & ~in_flight_bits;
    release_reports(resent_bits != 0 ? resent_bits : std::bit_floor(requested_bits));
  }
}

// A lost report would stop the window for another round trip. So its entries join the newest reports, and it
// becomes empty.
void ReportQueue::renumber_reports(ReportBits bits, EntryPriority min_priority) {
  while (bits != 0) {
    const unsigned age = std::bit_width(bits) - 1;
    const ReportBits bit = ReportBits{1} << age;
    // Only the oldest frees the slot that it takes.
    if (bit != std::bit_floor(pending_bits_) && count_free_slots() <= kOwnSlotCount) {
      return;
    }
    pending_bits_ &= ~bit;
    due_bits_ &= ~bit;
    const Report report = std::exchange(get_report(age), {});
    const uint8_t previous_sequence = newest_sequence_;
    std::span<const uint8_t> entries = std::span(report.entries).first(report.size);
    for (auto entry = take_status_entry(entries); !entry.empty(); entry = take_status_entry(entries)) {
      if (get_entry_priority(entry) >= min_priority) {
        add_entry(entry);
      }
    }
    bits = (bits ^ bit) << static_cast<uint8_t>(newest_sequence_ - previous_sequence);
  }
}

void ReportQueue::write_report(ReportHeader header, WireWriter& writer) {
  header.newest_sequence = newest_sequence_;
  if (due_bits_ == 0 && is_busy()) {
    // Another copy of the newest would postpone its retransmission. This sequence is outside the window.
    header.sequence = newest_sequence_ - kReportWindowSize;
    writer.write(header);
    return;
  }
  const ReportBits first_bits =
      is_busy() && (due_bits_ & urgent_bits_) != 0 ? due_bits_ & urgent_bits_ : due_bits_;
  const unsigned age = std::bit_width(first_bits | 1) - 1;
  const ReportBits bit = ReportBits{1} << age;
  due_bits_ &= ~bit;
  sent_bits_ |= bit;
  sent_ticks_[get_slot(age)] = static_cast<uint8_t>(now_tick_);
  is_open_ = is_open_ && age > 0;
  header.sequence = newest_sequence_ - age;
  writer.write(header);
  const Report& report = get_report(age);
  writer.write_bytes(std::span(report.entries).first(report.size));
}

}  // namespace stormmesh
