#include "core/protocol/step_retractor.h"

#include <utility>

#include "core/protocol/reading_context.h"

namespace stormmesh {

std::optional<RecordKey> StepRetractor::add_record(const Record& record, int64_t stored_ml,
                                                   const MeterLedger& before, MeterLedger& ledger) {
  const SpillPhase phase{record.detail};
  if (record.kind != RecordKind::kOverflow) {
    return std::nullopt;
  }
  const std::optional<bool> was_spill_open = std::exchange(is_spill_open_, is_spilling(record));
  const bool is_placeholder = has_placeholder_flags(record);
  if (before.has_reading() && (phase == SpillPhase::kWrap || ledger.reading_ml == before.reading_ml)) {
    if (last_step_) {
      last_step_->ends_on_placeholder |= is_placeholder;
      last_step_->has_wrapped |= phase == SpillPhase::kWrap;
    }
    return std::nullopt;
  }
  // After missing samples, a spill's first step is no SpillPhase::kStart.
  const bool is_isolated = phase == SpillPhase::kStart || record.key.epoch != before.epoch ||
                           (is_spilling(record) && was_spill_open == false);
  const std::optional<Step> step = std::exchange(
      last_step_,
      Step{record.key, before.reading_ml, get_booked_volume_ml(stored_ml), is_isolated, is_placeholder});
  if (!is_isolated && !was_spill_open.has_value()) {
    last_step_.reset();
  }
  if (!before.has_reading() || !is_lower_bound(stored_ml)) {
    return std::nullopt;
  }
  needs_replay_ |= !step;
  // A reset can fall to the 0 that a true spill started from.
  const bool is_taken_back = step && step->is_isolated && ledger.reading_ml == step->old_reading_ml &&
                             !has_flag(record, ReadingFlag::kCanHideFall);
  if (!step || step->booked_ml == 0 || !(is_taken_back || step->ends_on_placeholder)) {
    return std::nullopt;
  }
  // A count between a wrap's end and its start has passed that end, even if the end was a wrong value.
  const bool is_count = !is_placeholder && !(has_flag(record, ReadingFlag::kIsStalled) &&
                                             has_flag(record, ReadingFlag::kCanHideFall));
  if (step->has_wrapped && is_count && before.reading_ml < ledger.reading_ml &&
      ledger.reading_ml < step->old_reading_ml) {
    return std::nullopt;
  }
  ledger.total_ml -= step->booked_ml;
  ledger.retracted_ml += step->booked_ml;
  return step->key;
}

}  // namespace stormmesh
