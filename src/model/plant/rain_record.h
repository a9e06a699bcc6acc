// When it rained during a run, at the resolution of the gauges. A controller knows only its tipping bucket.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/city/model.h"

namespace stormmesh {

// An interval of constant rain.
struct RainInterval {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  double intensity_mm_per_h = 0;

  // The rain of this interval between the two times, which must overlap it.
  double compute_depth_mm(int64_t from_ms, int64_t to_ms) const;
  bool operator==(const RainInterval&) const = default;
};

struct RainRecord {
  // The intensity of the wettest gauge, so that a shower over one district counts. Disjoint and ascending.
  std::vector<RainInterval> intervals;
  // Those of each gauge, if there are several and they are known.
  std::vector<std::vector<RainInterval>> gauge_intervals;

  // At the gauge that has the most between the two times. Without `gauge_intervals`, an upper bound of that.
  double compute_depth_mm(int64_t start_ms, int64_t end_ms) const;
  // The last time with rain, up to `time_ms`.
  std::optional<int64_t> find_last_rain_ms(int64_t time_ms) const;
};

// Wet weather whose rain is unknown, within a run of `duration_s`. Its intensity is infinite.
RainInterval make_wet_interval(double start_s, double end_s, double duration_s);
// Joins the `intervals` that overlap, at the higher intensity, and drops the empty ones.
RainRecord unite_intervals(std::vector<RainInterval> intervals);

// By gauge: its rain within the run, with the monthly factors of [ADJUSTMENTS].
std::vector<std::vector<RainInterval>> list_gauge_intervals(const Model& model);

// Returns nothing if the gauges do not describe the weather: the model has none, or
// they stay dry while it has inflow time series or interface files, which may hold its storm.
std::optional<RainRecord> make_rain_record(const Model& model);
// The same with `gauge_intervals`.
std::optional<RainRecord> make_rain_record_by_gauge(const Model& model);

}  // namespace stormmesh
