#include "analysis/study/rain_description.h"

#include <algorithm>

#include "model/plant/spill_meter.h"
#include "simulation/harness/fault_schedule.h"

namespace stormmesh {
namespace {

// A cloudburst is defined by its rain of this duration, so a longer step than half of it averages one away.
constexpr int64_t kPeakDurationMs = 20 * 60'000;
constexpr int64_t kMaxFineStepMs = kPeakDurationMs / 2;

// A file may leave out the rows that repeat a value, so the step is the lowest decile of the wet rows'
// durations. Returns 0 if there are none.
int64_t estimate_step_ms(const std::vector<RainInterval>& intervals, int64_t start_ms, int64_t end_ms) {
  std::vector<int64_t> durations_ms;
  for (auto interval = std::ranges::lower_bound(intervals, start_ms, {}, &RainInterval::start_ms);
       interval != intervals.end() && interval->start_ms < end_ms; ++interval) {
    durations_ms.push_back(interval->end_ms - interval->start_ms);
  }
  if (durations_ms.empty()) {
    return 0;
  }
  const auto decile = durations_ms.begin() + std::ssize(durations_ms) / 10;
  std::ranges::nth_element(durations_ms, decile);
  return *decile;
}

// At the gauge that has the most, over the windows that start with an interval between the two times.
double compute_peak_mm_per_h(std::span<const std::vector<RainInterval>> gauges, int64_t start_ms,
                             int64_t end_ms) {
  double peak_mm = 0;
  for (const std::vector<RainInterval>& intervals : gauges) {
    for (auto first = std::ranges::lower_bound(intervals, start_ms, {}, &RainInterval::start_ms);
         first != intervals.end() && first->start_ms < end_ms; ++first) {
      const int64_t window_end_ms = first->start_ms + kPeakDurationMs;
      double depth_mm = 0;
      for (auto interval = first; interval != intervals.end() && interval->start_ms < window_end_ms;
           ++interval) {
        depth_mm += interval->compute_depth_mm(first->start_ms, window_end_ms);
      }
      peak_mm = std::max(peak_mm, depth_mm);
    }
  }
  return peak_mm * 3.6e6 / kPeakDurationMs;
}

}  // namespace

void add_rain_description(const City& city, std::span<const StormPeriod> periods, PageJson& study) {
  const RainRecord rain{.gauge_intervals = list_gauge_intervals(city.model)};
  const int64_t duration_ms = convert_to_ms(city.model.options.duration_s);
  PageJson& description = study["rain"] = {{"peak_duration_s", kPeakDurationMs / 1000},
                                           {"max_fine_step_s", kMaxFineStepMs / 1000},
                                           {"warnings", city.model.rain_warnings}};
  const std::vector<std::string> gauge_users = list_gauge_users(city.model);
  const SpillMeter meter(city);
  int64_t start_ms = 0;
  for (const SpillMeter::CityYear& year : meter.get_years()) {
    const int64_t end_ms = std::min(year.end_ms, duration_ms);
    int64_t step_ms = 0;  // Of the coarsest gauge in use.
    for (size_t gauge = 0; gauge < gauge_users.size(); ++gauge) {
      if (!gauge_users[gauge].empty()) {
        step_ms = std::max(step_ms, estimate_step_ms(rain.gauge_intervals[gauge], start_ms, end_ms));
      }
    }
    description["years"].push_back({{"year", year.year},
                                    {"duration_s", (end_ms - start_ms) / 1000},
                                    {"depth_mm", rain.compute_depth_mm(start_ms, end_ms)},
                                    {"step_s", step_ms / 1000},
                                    {"is_coarse", step_ms > kMaxFineStepMs}});
    start_ms = end_ms;
  }
  for (size_t index = 0; index < periods.size(); ++index) {
    const int64_t end_ms = index + 1 < periods.size() ? periods[index + 1].start_ms : duration_ms;
    study["storms"][index].update(
        {{"depth_mm",
          rain.compute_depth_mm(periods[index].start_ms, std::min(end_ms, periods[index].inflow_end_ms))},
         {"peak_mm_per_h", compute_peak_mm_per_h(rain.gauge_intervals, periods[index].start_ms, end_ms)}});
  }
}

}  // namespace stormmesh
