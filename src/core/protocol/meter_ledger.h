// P3: turns the logged readings of one totaliser into volumes. The historian runs it, because only the
// historian still has the previous reading after a site has lost its disk.
//
// Fault model: between two records the meter may have been reset, restored or replaced, and the site may
// have been down. The site has filtered out blips, and marks the wraps, jumps and sample gaps that it saw.
//
// The rule: a step books the least volume of all its explanations, and is a lower bound if another has more.
#pragma once

#include <array>
#include <cstdint>

#include "core/protocol/record.h"

namespace stormmesh {

// A negative stored volume is a lower bound.
constexpr int64_t encode_lower_bound(int64_t volume_ml) { return -1 - volume_ml; }
constexpr bool is_lower_bound(int64_t stored_ml) { return stored_ml < 0; }
constexpr int64_t get_booked_volume_ml(int64_t stored_ml) {
  return is_lower_bound(stored_ml) ? -1 - stored_ml : stored_ml;
}

// Whether `record` concerns the ledger of the totaliser in its `asset`. An alarm's `value` is the number of
// seconds for which the meter has given no number, if that is too long for a blip, and otherwise 0.
constexpr bool is_meter_record(const Record& record) {
  return record.kind == RecordKind::kOverflow ||
         (record.kind == RecordKind::kAlarm && AlarmCode{record.detail} == AlarmCode::kMeterFault);
}

// Whether the site holds a spill open at an overflow record.
constexpr bool is_spilling(const Record& reading) {
  const SpillPhase phase{reading.detail};
  return phase == SpillPhase::kStart || phase == SpillPhase::kContinue || phase == SpillPhase::kWrap;
}

struct MeterLedger {
  static constexpr int64_t kNoneMl = INT64_MAX;

  int64_t total_ml = 0;  // The sum of the booked volumes.
  // These three are of the last reading. Totalisers start at 0, and epochs at 1.
  int64_t reading_ml = 0;
  int64_t time_ms = 0;
  uint32_t epoch = 0;
  int64_t drop_ml = 0;           // The last implausible step, if it was a fall and has not been reversed.
  bool has_risen = true;         // Since the last implausible step.
  int64_t unknown_time_ms = -1;  // Of the last lower bound. Negative if there has been none.
  // The two lowest readings that implausible steps started from. A meter that shows 0 may return to a true
  // count, which is at least the lowest of them that is not 0 itself.
  std::array<int64_t, 2> old_readings_ml{kNoneMl, kNoneMl};
  bool is_suspect = false;  // It has had an alarm or a lower bound, so it may also fail while unobserved.
  bool is_stalled = false;  // It has not moved since its site found it not to be counting.
  // When its site reported that it gives no number. Negative if it has given one since.
  int64_t unread_ms = -1;
  int64_t retracted_ml = 0;  // What StepRetractor has taken off `total_ml`.

  bool has_reading() const { return epoch != 0 || total_ml != 0; }
  bool is_unread() const { return unread_ms >= 0; }
  bool has_unknown_volume() const { return unknown_time_ms >= 0; }

  // Takes the totaliser's next record for which is_meter_record holds. Returns the stored volume since the
  // last reading.
  int64_t add_record(const Record& record);
  // Takes the site's kGap records, in order with the others.
  void add_log_gap(const Record& gap);
  // The last step of add_record, for a caller that replaces a record's volume.
  void add_volume(int64_t stored_ml, int64_t record_time_ms);

 private:
  int64_t book_step(const Record& record, int64_t next_ml);
  bool is_plausible_rise(const Record& record, int64_t step_ml) const;
  bool can_hide_fall(const Record& record, int64_t step_ml) const;
};

}  // namespace stormmesh
