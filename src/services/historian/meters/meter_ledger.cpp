#include "services/historian/meters/meter_ledger.h"

#include <utility>

#include "core/protocol/spill_counter.h"

namespace stormmesh {

MeterLedger::Booking MeterLedger::add_record(const MeterRecord& next) {
  first_epoch = std::min(first_epoch, next.record.key.epoch);
  const MeterState previous = std::exchange(state, advance_state(state, next));
  if (next.record.kind != RecordKind::kOverflow) {
    return {};
  }
  const int64_t stored_ml = classify_interval(previous, next);
  const int64_t step_ml = compute_step_ml(previous, next.record);
  add_interval(previous, next.record, stored_ml);
  return {stored_ml, step_ml != 0 && (is_lower_bound(stored_ml) || open_range.contains(step_ml))};
}

void MeterLedger::add_interval(const MeterState& previous, const Record& reading, int64_t stored_ml) {
  total_ml = std::min(total_ml + get_booked_volume_ml(stored_ml), kMaxReadingMl);
  suspect_ml = std::min(suspect_ml + get_suspect_volume_ml(stored_ml), kMaxReadingMl);
  volume_key = stored_ml != 0 ? pack_key(reading.key) : volume_key;
  has_unknown_volume |= is_lower_bound(stored_ml);
  fault_time_ms = shows_meter_fault(previous, reading, stored_ml) ? reading.time_ms : fault_time_ms;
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
