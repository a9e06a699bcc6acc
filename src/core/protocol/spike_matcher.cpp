#include "core/protocol/spike_matcher.h"

#include <cstdlib>
#include <utility>

#include "core/protocol/reading_context.h"

namespace stormmesh {
namespace {

constexpr int64_t kMinuteMs = 60'000;
// A spike exceeds its neighbours by this factor.
constexpr int64_t kSpikeRatio = 8;

bool is_same_error_period(int64_t left_ms, int64_t right_ms) {
  return std::abs(left_ms - right_ms) <= kMaxErrorDurationMs;
}

// A longer step spans an outage, and may hold a whole spill.
bool is_observed(int64_t duration_ms) { return duration_ms <= kMinuteMs + kMeterConfirmation.count(); }

// A reset can fall to the 0 that a true spill started from.
bool can_be_reset(const Record& record) {
  const bool is_first_of_boot = has_flag(record, ReadingFlag::kHasNegativeOffset);
  return has_flag(record, ReadingFlag::kCanHideFall) ||
         (is_first_of_boot && SpillPhase{record.detail} == SpillPhase::kJump);
}

}  // namespace

std::optional<SpikeMatcher::Spike> SpikeMatcher::add_reading(const Record& record, int64_t stored_ml,
                                                             const MeterLedger& before,
                                                             const MeterLedger& ledger) {
  if (const int64_t booked_ml = get_booked_volume_ml(stored_ml); booked_ml > 0 && before.has_reading()) {
    add_step(record, booked_ml, ledger.time_ms - before.time_ms);
  }
  const bool has_fallen = is_lower_bound(stored_ml) && ledger.reading_ml < before.reading_ml;
  if (has_fallen) {
    fall_ml_ = can_be_reset(record) || !is_observed(ledger.time_ms - before.time_ms)
                   ? 0
                   : before.reading_ml - ledger.reading_ml;
    fall_time_ms_ = record.time_ms;
    fall_water_ml_ = record.time_ms - step_time_ms_ <= kMaxRefreshMs ? get_recent_ml() : 0;
  } else if (ledger.reading_ml - before.reading_ml > get_booked_volume_ml(stored_ml)) {
    fall_ml_ = 0;
  }
  if (candidate_ && (candidate_->later_step_count >= std::ssize(recent_ml_) || !is_spilling(record))) {
    const Spike spike = *std::exchange(candidate_, std::nullopt);
    if (!has_fallen && matches_fall(spike)) {
      fall_ml_ = 0;
      return spike;
    }
    if (!spike_ || spike.booked_ml >= spike_->booked_ml ||
        !is_same_error_period(spike.time_ms, spike_->time_ms)) {
      spike_ = spike;
    }
  }
  if (has_fallen && spike_) {
    if (const Spike spike = *std::exchange(spike_, std::nullopt); matches_fall(spike)) {
      fall_ml_ = 0;
      return spike;
    }
  }
  return std::nullopt;
}

void SpikeMatcher::discard_step(RecordKey key) {
  for (std::optional<Spike>* spike : {&candidate_, &spike_}) {
    if (*spike && (*spike)->key == key) {
      spike->reset();
    }
  }
}

void SpikeMatcher::add_step(const Record& record, int64_t booked_ml, int64_t duration_ms) {
  if (record.time_ms - std::exchange(step_time_ms_, record.time_ms) > kMaxRefreshMs) {
    recent_ml_ = {};
  }
  const bool is_start = SpillPhase{record.detail} == SpillPhase::kStart;
  const int64_t sample_count = is_start ? 1 : std::max<int64_t>(1, duration_ms / kSamplePeriod.count());
  const int64_t minute_ml = booked_ml * (kMinuteMs / kSamplePeriod.count()) / sample_count;
  if (candidate_) {
    candidate_->neighbour_ml = std::max(candidate_->neighbour_ml, minute_ml);
    ++candidate_->later_step_count;
    if (candidate_->booked_ml / kSpikeRatio <= minute_ml) {
      recent_ml_ = {std::exchange(candidate_, std::nullopt)->minute_ml, recent_ml_[0]};
    }
  }
  if (!candidate_ && (is_start || is_observed(duration_ms)) &&
      std::min(booked_ml, minute_ml) / kSpikeRatio > get_recent_ml()) {
    candidate_ = Spike{record.key, record.time_ms, booked_ml, minute_ml, get_recent_ml()};
  } else {
    recent_ml_ = {minute_ml, recent_ml_[0]};
  }
}

bool SpikeMatcher::matches_fall(const Spike& spike) const {
  const int64_t water_ml = spike.booked_ml - fall_ml_;
  return is_same_error_period(spike.time_ms, fall_time_ms_) && water_ml >= 0 &&
         std::max(water_ml, fall_water_ml_) <= fall_ml_ / kSpikeRatio &&
         water_ml <= 2 * spike.neighbour_ml + fall_water_ml_;
}

}  // namespace stormmesh
