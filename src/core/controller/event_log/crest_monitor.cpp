#include "core/controller/event_log/crest_monitor.h"

#include <algorithm>
#include <cmath>

#include "core/controller/event_log/meter_tracker.h"

namespace stormmesh {
namespace {

// Over a crest by this much, even a round pipe passes more than the 2 L/s that keep a meter's spill open.
constexpr float kMinOverflowHeadM = 0.05F;
constexpr int kMaxDebounceCount = kMeterConfirmation / kSamplePeriod;

}  // namespace

void CrestMonitor::Debouncer::add_sample(bool is_sample_above, int64_t elapsed_ms) {
  const int step =
      (is_sample_above ? 1 : -1) *
      static_cast<int>(std::clamp<int64_t>(elapsed_ms / kSamplePeriod.count(), 1, kMaxDebounceCount));
  count = std::clamp(count + step, 0, kMaxDebounceCount);
  is_above = count == kMaxDebounceCount || (count > 0 && is_above != 0) ? 1 : 0;
}

void CrestMonitor::add_sample(int64_t time_ms, float depth_m, bool is_stale) {
  const bool is_missing =
      std::isnan(depth_m) || (is_stale && depth_m - crest_.depth_m >= -noise_m_ - crest_.uncertain_range_m);
  depth_m = is_stale ? NAN : depth_m;
  const bool follows_outage = time_ms - last_depth_ms_ > kMaxObservedGapMs;
  const float head_m = depth_m - crest_.depth_m;
  if (head_m < kMinOverflowHeadM || follows_outage) {
    overflow_start_ms_ = INT64_MAX;
  } else if (head_m >= kMinOverflowHeadM) {
    overflow_start_ms_ = std::min(overflow_start_ms_, time_ms);
  }
  if (follows_outage || crest_.no_spill_depth_m <= 0 || depth_m >= crest_.no_spill_depth_m) {
    low_sample_count_ = 0;
  } else if (low_sample_count_ < UINT16_MAX) {
    ++low_sample_count_;
  }
  // A sample after an outage ends it only at the next call, so that callers see kUnknown in between.
  has_level_ = !follows_outage;
  previous_depth_ms_ = last_depth_ms_;
  if (std::isnan(depth_m)) {
    missing_start_ms_ = std::min(missing_start_ms_, time_ms);
    missing_count_ += is_missing && missing_count_ < UINT8_MAX ? 1 : 0;
  } else if (has_level_) {
    missing_start_ms_ = INT64_MAX;
    missing_count_ = 0;
  }
  if (!std::isnan(depth_m)) {
    // Water that spills over a wide rim stands exactly at the crest, and 84% of its samples pass this test.
    lowest_crest_.add_sample(head_m >= -noise_m_ - crest_.uncertain_range_m, time_ms - last_depth_ms_);
    highest_crest_.add_sample(head_m >= -noise_m_, time_ms - last_depth_ms_);
    last_depth_ms_ = time_ms;
  }
  crest_start_ms_ = get_level() >= CrestLevel::kUncertain ? std::min(crest_start_ms_, time_ms) : INT64_MAX;
}

CrestLevel CrestMonitor::get_level() const {
  if (!has_level_) {
    return CrestLevel::kUnknown;
  }
  if (highest_crest_.is_above != 0) {
    return CrestLevel::kOver;
  }
  return lowest_crest_.is_above != 0 ? CrestLevel::kUncertain : CrestLevel::kBelow;
}

LevelEvidence CrestMonitor::get_evidence(int64_t time_ms) const {
  const auto add_travel_time = [&](int64_t start_ms) {
    return start_ms == INT64_MAX ? start_ms : start_ms + crest_.travel_time.count();
  };
  return {add_travel_time(overflow_start_ms_),
          add_travel_time(crest_start_ms_),
          add_travel_time(time_ms - int64_t{low_sample_count_} * kSamplePeriod.count()),
          missing_count_ > kMaxDebounceCount + 1 ? missing_start_ms_ : INT64_MAX,
          get_level(),
          !crest_.has_other_source};
}

}  // namespace stormmesh
