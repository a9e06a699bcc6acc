#include "core/protocol/step_retractor.h"

#include <algorithm>
#include <utility>

#include "core/protocol/reading_context.h"

namespace stormmesh {

std::optional<RecordKey> StepRetractor::add_record(const Record& record, int64_t stored_ml,
                                                   const MeterLedger& before, MeterLedger& ledger) {
  if (record.kind != RecordKind::kOverflow) {
    return std::nullopt;
  }
  has_first_reading_ |= !before.has_reading();
  needs_replay_ |= !has_first_reading_ && ledger.drop_ml > 0 &&
                   record.time_ms - ledger.unknown_time_ms <= kMaxErrorDurationMs;
  const std::optional<SpikeMatcher::Spike> spike = spikes_.add_reading(record, stored_ml, before, ledger);
  if (is_trickle(record, get_booked_volume_ml(stored_ml))) {
    spikes_.discard_step(record.key);
    if (get_booked_volume_ml(stored_ml) == last_step_->booked_ml) {
      spikes_.discard_step(last_step_->key);
    }
  }
  const std::optional<Step> step = update_last_step(record, stored_ml, before, ledger);
  if (!step && !spike) {
    return std::nullopt;
  }
  const auto [key, booked_ml] =
      step ? std::pair(step->key, step->booked_ml) : std::pair(spike->key, spike->booked_ml);
  spikes_.discard_step(key);
  if (last_step_ && last_step_->key == key) {
    last_step_->booked_ml = 0;
  }
  ledger.total_ml -= booked_ml;
  ledger.retracted_ml += booked_ml;
  return key;
}

// Whether a step continues the last one at a flow that is too small to keep the spill open.
bool StepRetractor::is_trickle(const Record& record, int64_t booked_ml) const {
  const int64_t pause_ms = last_step_ ? record.time_ms - last_step_->time_ms : INT64_MAX;
  return pause_ms <= kMaxRefreshMs && booked_ml > 0 &&
         booked_ml <= std::min(last_step_->booked_ml, kMinFlowMlPerMs * pause_ms);
}

std::optional<StepRetractor::Step> StepRetractor::update_last_step(const Record& record, int64_t stored_ml,
                                                                   const MeterLedger& before,
                                                                   const MeterLedger& ledger) {
  const SpillPhase phase{record.detail};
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
  const int64_t booked_ml = get_booked_volume_ml(stored_ml);
  const std::optional<Step> step =
      std::exchange(last_step_, Step{record.key, record.time_ms, before.reading_ml, booked_ml,
                                     is_isolated && !is_trickle(record, booked_ml), is_placeholder});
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
  return step;
}

}  // namespace stormmesh
