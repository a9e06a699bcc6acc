#include "core/protocol/meter_ledger.h"

#include <algorithm>
#include <utility>

#include "core/protocol/meter_config.h"
#include "core/protocol/planted_bug.h"
#include "core/protocol/reading_context.h"

namespace stormmesh {
namespace {

// No controller logs a reading beyond this. The bound keeps a forged one from overflowing the sums.
constexpr int64_t kMaxReadingMl = int64_t{1} << 53;

// A saved count is taken to lack at most this part of the count, a quarter.
constexpr int64_t kUnsavedCountDivisor = 4;

// In `epoch`: records are missing after the last reading, within its boot.
constexpr uint32_t kLogGapEpoch = UINT32_MAX;

bool can_restore_saved_count(int64_t step_ml, int64_t fall_ml) {
  return fall_ml > 0 && (step_ml >= fall_ml || step_ml > fall_ml - fall_ml / kUnsavedCountDivisor);
}

}  // namespace

int64_t MeterLedger::add_record(const Record& record) {
  if (record.kind != RecordKind::kOverflow) {
    is_suspect = true;
    unread_ms = record.value > 0 ? record.time_ms : unread_ms;
    return 0;
  }
  const int64_t next_ml = std::clamp(record.amount, -kMaxReadingMl, kMaxReadingMl);
  const bool is_origin = !has_reading() && has_flag(record, ReadingFlag::kAtOrigin);
  int64_t stored_ml =
      SpillPhase{record.detail} == SpillPhase::kWrap || is_origin ? 0 : book_step(record, next_ml);
  is_suspect |= is_lower_bound(stored_ml);
  // Nothing vouches for a meter through a long silence, or dates the water that it counted.
  const bool ends_silence = has_reading() && has_flag(record, ReadingFlag::kFollowsOutage) && stored_ml > 0 &&
                            get_reading_time_ms(record) - time_ms > kMaxMeterSilenceMs;
  // An exact return shows that nothing spilled meanwhile.
  const bool has_stall =
      has_flag(record, ReadingFlag::kIsStalled) && (stored_ml != 0 || next_ml == reading_ml);
  is_stalled = next_ml == reading_ml && (is_stalled || has_stall);
  // A meter that gave no number may not have counted. Readings from before that time may still be logged.
  const bool ends_unread_time =
      is_unread() && (record.key.epoch != epoch || get_reading_time_ms(record) >= unread_ms);
  unread_ms = ends_unread_time ? -1 : unread_ms;
  if (ends_silence || ends_unread_time || has_stall || is_stalled ||
      has_flag(record, ReadingFlag::kCanHideWrap)) {
    stored_ml = encode_lower_bound(get_booked_volume_ml(stored_ml));
  }
  add_volume(stored_ml, record.time_ms);
  reading_ml = is_bug_planted("hide_spill_after_fall") ? std::max(reading_ml, next_ml) : next_ml;
  time_ms = get_reading_time_ms(record);
  epoch = record.key.epoch;
  return stored_ml;
}

void MeterLedger::add_volume(int64_t stored_ml, int64_t record_time_ms) {
  total_ml = std::min(total_ml + get_booked_volume_ml(stored_ml), kMaxReadingMl);
  unknown_time_ms = is_lower_bound(stored_ml) ? record_time_ms : unknown_time_ms;
}

void MeterLedger::add_log_gap(const Record& gap) {
  // A gap without a count of records lasts until the next boot.
  if (is_suspect && gap.key.epoch == epoch && gap.amount > 0) {
    epoch = kLogGapEpoch;
  }
}

int64_t MeterLedger::book_step(const Record& record, int64_t next_ml) {
  const int64_t step_ml = next_ml - reading_ml;
  if (step_ml == 0) {
    return can_hide_fall(record, step_ml) ? encode_lower_bound(0) : 0;
  }
  // A PLC restores its count after showing 0, or someone adds the old count to the offset and restarts.
  const bool keeps_offset = has_flag(record, ReadingFlag::kHasNegativeOffset) ||
                            (has_flag(record, ReadingFlag::kHasZeroOffset) && reading_ml >= 0);
  const bool can_reverse_drop =
      drop_ml > 0 && (!has_risen || (record.key.epoch != epoch && (!keeps_offset || step_ml == drop_ml)));
  if (step_ml < 0 || !(is_plausible_rise(record, step_ml) || is_bug_planted("book_implausible_step"))) {
    const bool was_no_count = has_flag(record, ReadingFlag::kIsStalled) &&
                              SpillPhase{record.detail} == SpillPhase::kJump && !has_risen;
    const bool is_exact_return =
        can_reverse_drop && step_ml == drop_ml && !has_flag(record, ReadingFlag::kCanHideFall);
    // The old count may still return after a second fall, or a step from one placeholder to another.
    const bool keeps_drop = step_ml > 0 ? has_flag(record, ReadingFlag::kCanHideFall) : !has_risen;
    drop_ml = std::max<int64_t>(0, (can_reverse_drop && keeps_drop ? drop_ml : 0) - step_ml);
    has_risen = false;
    if (!was_no_count && reading_ml != old_readings_ml[0] && reading_ml < old_readings_ml[1]) {
      old_readings_ml = {std::min(old_readings_ml[0], reading_ml), std::max(old_readings_ml[0], reading_ml)};
    }
    return is_exact_return ? 0 : encode_lower_bound(0);
  }
  // A count that returns from a fall may have gained this much.
  const int64_t max_gain_ml =
      compute_volume_ml(decode_reading_context(record).max_flow_m3s, kMaxMeterSilenceMs);
  const int64_t highest_old_ml = old_readings_ml[old_readings_ml[1] == kNoneMl ? 0 : 1];
  // No reading since its confirmation shows that the value of an implausible rise has lasted.
  const bool follows_high_jump =
      !has_risen && highest_old_ml < reading_ml - max_gain_ml && drop_ml == 0 && time_ms < unknown_time_ms;
  has_risen = !can_reverse_drop || step_ml != drop_ml;
  bool reaches_old_reading = false;
  for (int64_t& old_ml : old_readings_ml) {
    reaches_old_reading |= old_ml != kNoneMl && can_restore_saved_count(step_ml, old_ml - reading_ml);
    old_ml = old_ml <= next_ml ? old_ml : kNoneMl;  // The meter counts, so it does not merely show 0.
  }
  if (can_reverse_drop && step_ml >= drop_ml) {
    return encode_lower_bound(step_ml - std::exchange(drop_ml, 0));
  }
  // A PLC that showed 0 may also return to a saved count, which lacks only the latest water.
  if (can_reverse_drop && (reaches_old_reading || can_restore_saved_count(step_ml, drop_ml))) {
    return encode_lower_bound(0);
  }
  // Missing samples can also hide the end of one wrong value and the start of another.
  return can_hide_fall(record, step_ml) ? encode_lower_bound(follows_high_jump ? 0 : step_ml) : step_ml;
}

bool MeterLedger::is_plausible_rise(const Record& record, int64_t step_ml) const {
  const ReadingContext context = decode_reading_context(record);
  const float max_flow_m3s = context.max_flow_m3s;
  const int64_t interval_ms =
      std::max<int64_t>(0, get_reading_time_ms(record) - time_ms) + context.refresh_ms;
  // A stalled meter may have been replaced. A value that has never counted may be wrong, and its wrap a
  // return.
  if (SpillPhase{record.detail} == SpillPhase::kJump || is_stalled ||
      has_flag(record, ReadingFlag::kIsStalled) ||
      (!has_risen && has_flag(record, ReadingFlag::kHasWrapped))) {
    return false;
  }
  if (record.key.epoch != epoch) {
    return step_ml <= compute_volume_ml(max_flow_m3s, interval_ms);
  }
  // The site has checked the step sample by sample, but its record of a jump may have been lost.
  return max_flow_m3s >= kUnboundedFlowM3s ||
         step_ml <= compute_volume_ml(max_flow_m3s, interval_ms + kMaxRefreshMs);
}

// A reset or a restored count that a spill has made up for leaves no trace in the readings. It is assumed
// only of a meter that has failed before, since otherwise no volume across a reboot would be exact.
bool MeterLedger::can_hide_fall(const Record& record, int64_t step_ml) const {
  return is_suspect && !is_bug_planted("trust_unobserved_meter") &&
         (has_flag(record, ReadingFlag::kCanHideFall) || epoch == kLogGapEpoch ||
          (record.key.epoch != epoch && step_ml != 0));
}

}  // namespace stormmesh
