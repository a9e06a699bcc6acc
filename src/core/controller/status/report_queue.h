// The sending end of one status link: packs entries into numbered reports, and keeps the newest in RAM.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "core/controller/arena.h"
#include "core/protocol/status_frame.h"

namespace stormmesh {

// The bits of `count` new reports, after those of `bits`.
constexpr ReportBits add_reports(ReportBits bits, unsigned count) {
  return count < kReportWindowSize ? ~(~bits << count) : ~ReportBits{0};
}

// An urgent report is sent this many more times, whatever follows it. At 30% loss in bursts of 2 s, a hop
// then loses one in 3,000.
inline constexpr size_t kUrgentRepeatCount = 8;

class ReportQueue {
 public:
  explicit ReportQueue(Arena& arena)
      : older_reports_(arena.get_buffer_arena().create<std::array<Report, kReportWindowSize>>()) {}

  // Returns its copy of `entry`.
  std::span<uint8_t> add_entry(std::span<const uint8_t> entry) {
    if (!is_open_ || newest_report_.size + entry.size() > kMaxReportEntriesSize) {
      older_reports_[newest_sequence_++ % kReportWindowSize] = newest_report_;
      newest_report_.size = 0;
      due_bits_ <<= 1;
      std::ranges::for_each(repeat_bits_, [](ReportBits& bits) { bits <<= 1; });
      held_bits_ = add_reports(held_bits_, 1);
      is_open_ = true;
    }
    std::copy(entry.begin(), entry.end(), &newest_report_.entries[newest_report_.size]);
    newest_report_.size += entry.size();
    return std::span(newest_report_.entries).first(newest_report_.size).last(entry.size());
  }

  // Adds the newest report to the next `count` repeats.
  void repeat_newest_report(size_t count) {
    std::ranges::for_each(std::span(repeat_bits_).first(count), [](ReportBits& bits) { bits |= 1; });
  }
  bool has_repeats() const { return repeat_bits_.front() != 0; }
  // Returns the reports of the next repeat.
  ReportBits take_repeat() {
    const ReportBits bits = repeat_bits_.front();
    std::shift_left(repeat_bits_.begin(), repeat_bits_.end(), 1);
    repeat_bits_.back() = 0;
    return bits;
  }

  // Reports wait here for more entries, until release_reports makes them due.
  unsigned get_held_count() const { return std::popcount(held_bits_); }
  // Makes the held reports and those of `bits` due, or else the newest.
  void release_reports(ReportBits bits = 0) {
    due_bits_ = std::max<ReportBits>(due_bits_ | held_bits_ | bits, 1);
    held_bits_ = 0;
  }
  void answer_poll(const Poll& poll) {
    // A larger distance means that the poll is for another boot, or that the poller knows of no report.
    const uint8_t newer_count = newest_sequence_ - poll.newest_sequence;
    release_reports(newer_count < kReportWindowSize ? add_reports(poll.missing_bits, newer_count) : 0);
  }

  bool has_due_report() const { return due_bits_ != 0; }
  // Writes the oldest due report, with `header` completed by its sequences.
  void write_report(ReportHeader header, WireWriter& writer) {
    const unsigned age = std::bit_width(due_bits_) - 1;
    due_bits_ ^= ReportBits{1} << age;
    is_open_ = is_open_ && age > 0;
    header.sequence = newest_sequence_ - age;
    header.newest_sequence = newest_sequence_;
    writer.write(header);
    const Report& report = get_report(age);
    writer.write_bytes(std::span(report.entries).first(report.size));
  }

 private:
  struct Report {
    uint8_t size = 0;
    std::array<uint8_t, kMaxReportEntriesSize> entries;
  };

  const Report& get_report(unsigned age) const {
    return age == 0 ? newest_report_ : older_reports_[(newest_sequence_ - age) % kReportWindowSize];
  }

  ReportBits due_bits_ = 0;
  ReportBits held_bits_ = 0;
  std::array<ReportBits, kUrgentRepeatCount> repeat_bits_{};
  uint8_t newest_sequence_ = 0;
  bool is_open_ = false;  // The newest report has not been sent, so it can still grow.
  Report newest_report_{};
  std::array<Report, kReportWindowSize>& older_reports_;  // By sequence.
};

}  // namespace stormmesh
