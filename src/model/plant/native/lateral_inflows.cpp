#include "model/plant/native/lateral_inflows.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "model/plant/native/calendar.h"

namespace stormmesh::native {
namespace {

double compute_dry_weather_flow_m3s(const Model& model, const DryWeatherInflow& inflow,
                                    const CalendarTime& time) {
  const auto get_pattern = [&](PatternKind kind) { return inflow.patterns[static_cast<size_t>(kind)]; };
  const bool uses_weekend = time.is_weekend() && get_pattern(PatternKind::kWeekend) != kNoIndex;
  double flow_m3s = inflow.average_m3s;
  for (const PatternKind kind : {PatternKind::kMonthly, PatternKind::kDaily,
                                 uses_weekend ? PatternKind::kWeekend : PatternKind::kHourly}) {
    flow_m3s *= get_pattern_factor(model, get_pattern(kind), time);
  }
  return flow_m3s;
}

// Such an inflow is never a withdrawal, so it can be summed with the others at its node.
bool is_steady(const ExternalInflow& inflow) { return inflow.series == kNoIndex && inflow.baseline_m3s >= 0; }

}  // namespace

LateralInflows::LateralInflows(const Model& model, const Kernels& kernels)
    : model_(model),
      runoff_(model, kernels),
      snow_packs_(model),
      lid_units_(model),
      aquifers_(model, runoff_.get_exchanges()),
      rdii_(model),
      patterned_flows_m3s_(model.nodes.size()),
      steady_flows_m3s_(model.nodes.size()) {
  for (const ExternalInflow& inflow : model.external_inflows) {
    if (!is_steady(inflow)) {
      series_inflows_.push_back(inflow);
    }
  }
}

void LateralInflows::begin_interval(int64_t start_ms, const SliceRunner& runner,
                                    const NodeDepthGetter& get_depth_m) {
  weather_ = compute_weather(model_, start_ms);
  runoff_.select_month(weather_.time);
  snow_packs_.run_interval(weather_, runoff_.get_exchanges());
  runner.run([&](Slice slice) { runoff_.drain_surfaces(slice, weather_); });
  update_patterned_flows(start_ms);
  steady_flows_m3s_ = patterned_flows_m3s_;
  lid_units_.run_interval(weather_, runoff_, steady_flows_m3s_);
  runoff_.deliver(steady_flows_m3s_);
  aquifers_.run_interval(weather_, get_depth_m, runoff_.get_exchanges(), steady_flows_m3s_);
  rdii_.run_interval(weather_, steady_flows_m3s_);
}

void LateralInflows::run_intervals(int64_t start_ms, int64_t end_ms, size_t thread_count) {
  // The last interval runs in full, since it leaves the flows.
  while (thread_count > 1 && runoff_.has_independent_catchments() && start_ms + kForcingIntervalMs < end_ms) {
    const CalendarTime start = get_calendar_time(model_, start_ms);
    int64_t month_end_ms = start_ms;
    while (month_end_ms + kForcingIntervalMs < end_ms &&
           get_calendar_time(model_, month_end_ms).month_index == start.month_index) {
      month_end_ms += kForcingIntervalMs;
    }
    runoff_.select_month(start);
    drain_in_parallel(std::exchange(start_ms, month_end_ms), month_end_ms, thread_count);
  }
  for (; start_ms < end_ms; start_ms += kForcingIntervalMs) {
    begin_interval(start_ms);
  }
}

// No thread waits for another until the end, so they can share their cores with other work.
void LateralInflows::drain_in_parallel(int64_t start_ms, int64_t end_ms, size_t thread_count) {
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([=, this] {
      for (int64_t time_ms = start_ms; time_ms < end_ms; time_ms += kForcingIntervalMs) {
        const Weather weather = compute_weather(model_, time_ms);
        runoff_.drain_surfaces({index, thread_count}, weather);
        if (index == 0) {
          rdii_.run_interval(weather, steady_flows_m3s_);
        }
      }
    });
  }
}

double LateralInflows::interpolate_series(uint32_t index, double time_s) const {
  if (index == kNoIndex) {
    return 0;
  }
  const Curve& series = model_.series[index];
  return time_s >= series.points.front().x && time_s <= series.points.back().x ? series.interpolate(time_s)
                                                                               : 0;
}

void LateralInflows::update_patterned_flows(int64_t time_ms) {
  const CalendarTime time = get_calendar_time(model_, time_ms);
  const int64_t hour = time.day_number * 24 + static_cast<int64_t>(time.second_of_day / 3600);
  if (hour == patterned_hour_) {
    return;
  }
  patterned_hour_ = hour;
  std::ranges::fill(patterned_flows_m3s_, 0);
  for (const DryWeatherInflow& inflow : model_.dry_weather_inflows) {
    patterned_flows_m3s_[inflow.node] += compute_dry_weather_flow_m3s(model_, inflow, time);
  }
  baselines_m3s_.clear();
  for (const ExternalInflow& inflow : model_.external_inflows) {
    const double baseline_m3s =
        inflow.baseline_m3s * get_pattern_factor(model_, inflow.baseline_pattern, time);
    if (is_steady(inflow)) {
      patterned_flows_m3s_[inflow.node] += baseline_m3s;
    } else {
      baselines_m3s_.push_back(baseline_m3s);
    }
  }
}

}  // namespace stormmesh::native
