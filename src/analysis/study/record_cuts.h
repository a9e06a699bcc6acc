// Where a long record is cut into segments. The cuts follow from the input alone. docs/study.md has the
// rules.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/city/city.h"
#include "model/plant/rain_record.h"
#include "simulation/harness/run_options.h"

namespace stormmesh {

inline constexpr int64_t kSegmentHourMs = 3'600'000;
// A segment runs this much dry weather before its start, without control, to fill the pipes.
inline constexpr int64_t kSegmentWarmupMs = 12 * kSegmentHourMs;

// Estimates the time that a part of the record takes to simulate, in ms of dry weather under `passive`.
class CostEstimator {
 public:
  explicit CostEstimator(const RainRecord& wet_weather);

  int64_t estimate_cost(Policy policy, int64_t start_ms, int64_t end_ms) const;

 private:
  int64_t sum_active_ms(int64_t time_ms) const;

  std::vector<RainInterval> active_intervals_;  // Wet weather and the draining after it.
  std::vector<int64_t> earlier_active_ms_;      // By interval: the duration of those before it.
};

// The rain, or for a model without any, the storms in its inflow series.
RainRecord find_wet_weather(const Model& model);

// Ascending, from 0 to the end of the run. Segments take about as long to simulate as `segment_h` of the
// record's average weather. By default that follows from the record's length.
std::vector<int64_t> list_cut_times_ms(const City& city, const RainRecord& wet_weather,
                                       std::optional<double> segment_h);

}  // namespace stormmesh
