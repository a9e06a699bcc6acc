// P3: classes the interval between two readings of a meter as measured, suspect or unknown. The historian
// does it, because only the historian still has the previous reading after a site has lost its disk.
//
// Fault model: between two records the meter may have been reset, restored or replaced, and the site may
// have been down. The site has filtered out blips, and marks the wraps, jumps and sample gaps that it saw.
#pragma once

#include <algorithm>
#include <cstdint>

#include "core/protocol/reading_context.h"
#include "services/historian/meters/stored_volume.h"

namespace stormmesh {

// Whether `record` concerns the ledger of the totaliser in its `asset`. An alarm's `value` is the number of
// seconds for which the meter has given no number, if that is too long for a blip, and otherwise 0.
constexpr bool is_meter_record(const Record& record) {
  return record.kind == RecordKind::kOverflow || record.kind == RecordKind::kMeter ||
         (record.kind == RecordKind::kAlarm && AlarmCode{record.detail} == AlarmCode::kMeterFault);
}

// Whether the site holds a spill open at an overflow record.
constexpr bool is_spilling(const Record& reading) {
  const SpillPhase phase{reading.detail};
  return phase == SpillPhase::kStart || phase == SpillPhase::kContinue || phase == SpillPhase::kWrap ||
         phase == SpillPhase::kOverCrest;
}

// Whether an overflow record is of an outfall without a meter, and so has no count.
constexpr bool is_level_reading(const Record& reading) {
  const SpillPhase phase{reading.detail};
  return phase == SpillPhase::kBelowCrest || phase == SpillPhase::kOverCrest || phase == SpillPhase::kNoLevel;
}

constexpr int64_t clamp_reading_ml(const Record& reading) {
  return std::clamp(reading.amount, -kMaxReadingMl, kMaxReadingMl);
}

// Whether a level reading describes all of the `duration_ms` since the previous reading of the same boot.
bool covers_interval(const Record& level_reading, int64_t duration_ms);

// Of a boot whose kBoot record is lost. It differs from every logged id.
inline constexpr int32_t kLostMeterId = -1;

// What a meter's device has said of its count since the last reading. A later value overrules an earlier one.
enum class DeviceEvidence : uint8_t {
  kNoReset,  // Its reset counter is unchanged.
  kNone,
  kFault,  // Its fault bit has been set, and is clear again.
  kReset,
};

// How a reading's totaliser relates to that of the meter's previous reading.
enum class Handover : uint8_t {
  kNone,
  kSameScale,   // The meter has moved, or its node has another name or class.
  kOtherScale,  // `apply` has changed its decoding.
};

struct MeterRecord {
  Record record;  // is_meter_record holds.
  // The `value` of its boot's kBoot record. Release 839d36b logged one id for all of a site's meters there.
  int32_t boot_meter_id = 0;
  Handover handover = Handover::kNone;
};

// What a meter's records so far say of its next interval.
struct MeterState {
  static constexpr int64_t kUnobservedMs = -2;

  // These four are of the last reading. Commissioning sets the count to 0, and epochs start at 1.
  int64_t reading_ml = 0;
  int64_t time_ms = 0;
  uint32_t epoch = 0;
  int32_t meter_id = 0;        // See MeterConfig::id.
  bool has_risen = true;       // Since the last implausible step.
  bool has_failed = false;     // It has had an alarm or a lower bound, so it may also fail while unobserved.
  bool is_stalled = false;     // It has not moved since its site found it not to be counting.
  bool has_log_gap = false;    // Records of the last reading's boot are missing after it.
  bool is_level_only = false;  // See is_level_reading.
  // When its site reported that it gives no number. Negative if it has given one since, and then
  // kUnobservedMs if a MeterReport::kUnobserved has followed the last reading.
  int64_t unread_ms = -1;
  int32_t next_meter_id = 0;  // Logged for the next reading, or 0.
  int32_t reset_count = -1;   // Negative without a reset counter.
  DeviceEvidence device_evidence = DeviceEvidence::kNone;
  bool has_device_fault = false;

  bool has_reading() const { return epoch != 0 || reading_ml != 0; }
  bool is_unread() const { return unread_ms >= 0; }
  bool ends_unobserved_boot(const Record& reading) const {
    return unread_ms == kUnobservedMs && reading.key.epoch != epoch;
  }
};

// The change of the count at an overflow record, other than by a wrap.
int64_t compute_step_ml(const MeterState& previous, const Record& reading);
// The stored volume of the interval that the overflow record of `next` ends.
int64_t classify_interval(const MeterState& previous, const MeterRecord& next);
// The state after `next`, which may be an alarm or a report.
MeterState advance_state(MeterState state, const MeterRecord& next);

// Whether a lower bound at `reading` has a cause other than the level or the PLC, and so calls for an
// inspection.
inline bool shows_meter_fault(const MeterState& previous, const Record& reading, int64_t stored_ml) {
  const bool lacked_witness = SpillPhase{reading.detail} == SpillPhase::kAtCrest ||
                              (previous.ends_unobserved_boot(reading) &&
                               stored_ml == encode_lower_bound(compute_step_ml(previous, reading)));
  return is_lower_bound(stored_ml) && !is_level_reading(reading) && !lacked_witness;
}

}  // namespace stormmesh
