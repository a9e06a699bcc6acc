#include "model/city/rain_gaps.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace stormmesh {
namespace {

// A file that repeats unchanged rows lists readings, each of one step.
constexpr size_t kMinRepeatedRowCount = 2;
constexpr double kMaxReadingStepCount = 1.5;
// So may a file with this many wet rows of one step, unless it shows that it merges equal rows. Two equal
// readings are the commonest run, so a file that merges them has many wet rows of two steps.
constexpr size_t kMinRegularWetRowCount = 3;
constexpr size_t kMinMergedPairCount = 10;
// In any other file, a gap is this many times as long as the median wet row. Where rows merge or are
// irregular, drizzle is as long, so a gap must also have this many times the median row's rain.
constexpr double kMaxMedianMultiple = 12;

// Gaps between readings that are each too small to count may still hold this much of all the rain.
constexpr double kMaxHeldFraction = 0.1;

double compute_median(std::vector<double> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

// Of all rows but the last, whose length the file does not give.
struct RowStatistics {
  explicit RowStatistics(std::span<const std::vector<RainReading>> columns) {
    for (size_t row = 0; row + 1 < columns.front().size(); ++row) {
      const double spacing_s = columns.front()[row + 1].start_s - columns.front()[row].start_s;
      double intensity_mps = 0;
      bool is_repeated = true;
      for (const std::vector<RainReading>& column : columns) {
        intensity_mps = std::max(intensity_mps, column[row].intensity_mps);
        is_repeated = is_repeated && column[row].value == column[row + 1].value;
      }
      spacings_s.push_back(spacing_s);
      repeated_count += is_repeated ? 1 : 0;
      if (intensity_mps > 0) {
        wet_spacings_s.push_back(spacing_s);
        wet_depths_mm.push_back(1000 * intensity_mps * spacing_s);
        repeated_wet_count += is_repeated ? 1 : 0;
      }
    }
  }

  bool merges_rows(double step_s) const {
    return std::cmp_greater_equal(
        std::ranges::count_if(wet_spacings_s,
                              [&](double spacing_s) { return std::lround(spacing_s / step_s) == 2; }),
        kMinMergedPairCount);
  }

  std::vector<double> spacings_s;
  std::vector<double> wet_spacings_s;
  std::vector<double> wet_depths_mm;
  size_t repeated_count = 0;
  size_t repeated_wet_count = 0;
};

}  // namespace

RainGapFinder::RainGapFinder(std::span<const std::vector<RainReading>> columns) {
  const RowStatistics rows(columns);
  const std::optional<RegularStep> all_step = find_regular_step(rows.spacings_s);
  const std::optional<RegularStep> wet_step = find_regular_step(rows.wet_spacings_s);
  const auto set_limits = [&](double step_s, double step_count, double max_depth_mm = 0) {
    step_s_ = step_s;
    max_hold_s_ = step_count * step_s;
    max_depth_mm_ = max_depth_mm;
  };
  is_regular_ = wet_step.has_value();
  lists_wet_readings_ = rows.repeated_wet_count >= kMinRepeatedRowCount;
  if (lists_wet_readings_) {
    // A log of a bucket's tips has no row for the steps between them.
    set_limits(std::min(wet_step ? wet_step->step_s : std::ranges::min(rows.wet_spacings_s),
                        all_step ? all_step->step_s : HUGE_VAL),
               kMaxReadingStepCount);
  } else if (all_step && rows.repeated_count >= kMinRepeatedRowCount) {
    is_regular_ = true;
    set_limits(all_step->step_s, kMaxReadingStepCount);
  } else if (wet_step && !rows.merges_rows(wet_step->step_s)) {
    set_limits(wet_step->step_s,
               wet_step->count >= kMinRegularWetRowCount ? kMaxReadingStepCount : kMaxMedianMultiple);
  } else if (rows.wet_spacings_s.size() >= kMinRegularWetRowCount) {
    set_limits(compute_median(rows.wet_spacings_s), kMaxMedianMultiple,
               kMaxMedianMultiple * compute_median(rows.wet_depths_mm));
  } else if (all_step) {
    is_regular_ = true;
    set_limits(all_step->step_s, kMaxMedianMultiple);
  }
}

std::optional<RainRemark> RainGapFinder::find_gap(std::span<const RainReading> readings,
                                                  double duration_s) const {
  const auto compute_added_mm = [&](const RainReading& reading) {
    return reading.end_s - reading.start_s > max_hold_s_
               ? reading.compute_depth_mm(std::max(0.0, reading.start_s + step_s_), duration_s)
               : 0;
  };
  double total_mm = 0;
  double total_added_mm = 0;
  for (const RainReading& reading : readings) {
    total_mm += reading.compute_depth_mm(0, duration_s);
    total_added_mm += compute_added_mm(reading);
  }
  const double max_added_mm = lists_wet_readings_ && total_added_mm > kMaxHeldFraction * total_mm
                                  ? 0
                                  : std::max(kMaxUncertainDepthMm, max_depth_mm_);
  for (size_t row = 0; row < readings.size() && max_hold_s_ > 0; ++row) {
    const RainReading& reading = readings[row];
    const double hold_s = reading.end_s - reading.start_s;
    if (const double added_mm = compute_added_mm(reading); added_mm > max_added_mm) {
      return RainRemark{
          row,
          fmt::format("{0} {1:g} s apart, but a gap of {2:g} s follows this one, in which its value of "
                      "{3:g} would add {4:.3g} mm; fill the gap, or set rain_hold_s under [storm]: to the "
                      "length of a reading, such as {1:g}, if gaps are dry, or above the longest gap if "
                      "values hold through them. If a value is a depth, such as a tip's, also set "
                      "rain_unit = \"mm\"",
                      is_regular_ ? "the rows are" : "the rows are irregular, as in a log of tips; some are",
                      step_s_, hold_s, reading.value, added_mm)};
    }
  }
  return std::nullopt;
}

}  // namespace stormmesh
