#include "services/historian/meters/meter_ledger.h"

#include <utility>

#include "core/protocol/spill_counter.h"
#include "services/historian/meters/fall_matching.h"

namespace stormmesh {

MeterLedger::Booking MeterLedger::add_record(const MeterRecord& next) {
  const MeterState previous = std::exchange(state, advance_state(state, next));
  if (next.record.kind != RecordKind::kOverflow) {
    return {};
  }
  const int64_t stored_ml = classify_interval(previous, next);
  const int64_t step_ml = compute_step_ml(previous, next.record);
  const bool is_booked_rise = get_booked_volume_ml(stored_ml) > 0;
  const bool needs_replay =
      (is_booked_rise && can_reverse_fall(step_ml, open_fall_ml)) ||
      (step_ml != 0 && is_lower_bound(stored_ml) && state.time_ms - rise_time_ms <= 2 * kMaxErrorDurationMs);
  rise_time_ms = is_booked_rise ? state.time_ms : rise_time_ms;
  // Only a replay knows the sum of a jump's steps.
  open_fall_ml = step_ml != 0 && stored_ml == kUnknownVolume ? 1 : open_fall_ml;
  add_interval(previous, next.record, stored_ml);
  return {stored_ml, needs_replay};
}

void MeterLedger::add_interval(const MeterState& previous, const Record& reading, int64_t stored_ml) {
  total_ml = std::min(total_ml + get_booked_volume_ml(stored_ml), kMaxReadingMl);
  suspect_ml = std::min(suspect_ml + get_suspect_volume_ml(stored_ml), kMaxReadingMl);
  has_unknown_volume |= is_lower_bound(stored_ml);
  fault_time_ms = shows_meter_fault(reading, stored_ml) ? reading.time_ms : fault_time_ms;
  const int64_t end_ms = get_reading_time_ms(reading);
  if (SpillPhase{reading.detail} == SpillPhase::kOverCrest && reading.key.epoch == previous.epoch &&
      end_ms > previous.time_ms && covers_interval(reading, end_ms - previous.time_ms)) {
    SpillCounter counter(level_spills.counted_until_ms);
    level_spills.duration_ms += end_ms - previous.time_ms;
    level_spills.count_12_24 += counter.count_discharge(previous.time_ms, end_ms);
    level_spills.counted_until_ms = counter.get_counted_until_ms();
  }
}

}  // namespace stormmesh
