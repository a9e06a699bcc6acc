// The sending end of one status link: packs entries into numbered reports, and keeps the newest in RAM.
//
// A report is pending until a poll shows that the next hop has it, or none has asked for it in time. The
// holder of the queue adds no relayed entry that would overwrite a pending report.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "core/controller/arena.h"
#include "core/protocol/status_entry.h"
#include "core/protocol/status_frame.h"

namespace stormmesh {

// The bits of `count` new reports, after those of `bits`.
constexpr ReportBits add_reports(ReportBits bits, unsigned count) {
  return count < kReportWindowSize ? ~(~bits << count) : ~ReportBits{0};
}

// An urgent report is sent this many more times, whatever follows it. At 30% loss in bursts of 2 s, a hop
// then loses one in 3,000.
inline constexpr size_t kUrgentRepeatCount = 8;

// The last slots of a queue are for the site's own entries, which no other site holds.
inline constexpr unsigned kOwnSlotCount = 2;

class ReportQueue {
 public:
  explicit ReportQueue(Arena& arena)
      : older_reports_(arena.get_buffer_arena().create<std::array<Report, kReportWindowSize>>()) {}

  // Returns its copy of `entry`.
  std::span<uint8_t> add_entry(std::span<const uint8_t> entry);

  // Adds the newest report to the next kUrgentRepeatCount repeats.
  void repeat_newest_report();
  bool has_repeats() const { return repeat_bits_.front() != 0; }
  // Returns the reports of the next repeat.
  ReportBits take_repeat();

  // Call it before each use of the queue at a new time.
  void expire_reports(int64_t now_ms);
  // The reports that can be added before the oldest pending one is overwritten.
  unsigned count_free_slots() const { return std::countl_zero(pending_bits_); }
  // A busy queue needs the next hop's polls as acknowledgements.
  bool is_busy() const { return count_free_slots() < kReportWindowSize / 2; }
  unsigned count_urgent_reports() const { return std::popcount(urgent_bits_ & pending_bits_); }
  // For a link without acknowledgements.
  void confirm_sent_reports();

  // Reports wait here for more entries, until release_reports makes them due.
  unsigned get_held_count() const { return std::popcount(held_bits_); }
  // Makes the held reports and those of `bits` due.
  void release_reports(ReportBits bits = 0) {
    due_bits_ |= held_bits_ | bits;
    held_bits_ = 0;
  }
  // A report that was sent within `round_trip_ms` may have been in flight when the next hop built `poll`. A
  // busy queue does not send the lost entries below `min_priority` again.
  void answer_poll(const Poll& poll, int64_t round_trip_ms, EntryPriority min_priority);

  bool has_due_report() const { return due_bits_ != 0; }
  // Whether a report other than the newest, which may still grow, is due or held.
  bool has_closed_report() const { return (due_bits_ | held_bits_) > 1; }
  // Writes the oldest due report, or else the newest, with `header` completed by its sequences.
  void write_report(ReportHeader header, WireWriter& writer);

 private:
  struct Report {
    uint8_t size = 0;
    std::array<uint8_t, kMaxReportEntriesSize> entries;
  };

  unsigned get_slot(unsigned age) const { return (newest_sequence_ - age) % kReportWindowSize; }
  Report& get_report(unsigned age) { return age == 0 ? newest_report_ : older_reports_[get_slot(age)]; }
  ReportBits find_reports_in_flight(int64_t max_age_ms) const;
  void renumber_reports(ReportBits bits, EntryPriority min_priority);

  ReportBits due_bits_ = 0;
  ReportBits held_bits_ = 0;
  ReportBits pending_bits_ = 0;
  ReportBits urgent_bits_ = 0;
  ReportBits sent_bits_ = 0;  // Sent recently, and neither confirmed nor found lost since.
  uint32_t now_tick_ = 0;
  std::array<ReportBits, kUrgentRepeatCount> repeat_bits_{};
  std::array<uint8_t, kReportWindowSize> sent_ticks_{};  // By slot, for `sent_bits_`. The low byte.
  uint8_t newest_sequence_ = 0;
  bool is_open_ = false;  // The newest report has not been sent, so it can still grow.
  Report newest_report_{};
  std::array<Report, kReportWindowSize>& older_reports_;  // By slot.
};

}  // namespace stormmesh
