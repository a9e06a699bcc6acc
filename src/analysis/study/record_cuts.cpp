#include "analysis/study/record_cuts.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "model/plant/storm_periods.h"
#include "model/plant/wet_record.h"
#include "simulation/harness/fault_schedule.h"

namespace stormmesh {
namespace {

constexpr int64_t kDayMs = 24 * kSegmentHourMs;
// The controllers boot at a cut, and have at least this long to form their mesh before the rain.
constexpr int64_t kBootMs = kSegmentHourMs;
// The default length gives this many segments, between a length at which the warm-ups take a tenth of the
// time and one at which the evidence of 32 running segments of 2,400 sites takes a few GB.
constexpr int64_t kDefaultSegmentCount = 64;
constexpr int64_t kMinDefaultSegmentMs = 2 * kDayMs;
constexpr int64_t kMaxDefaultSegmentMs = 7 * kDayMs;
// Cuts that are taken in any order, with a least distance, lie this fraction of their mean distance apart.
constexpr double kMinSpacingFraction = 0.7;
// Measured on Lindmere; see journal/study-segments.md.
constexpr int64_t kActiveAfterRainMs = 6 * kSegmentHourMs;
constexpr int64_t kMeshDryCost = 2;
constexpr int64_t kMeshActiveCost = 12;

struct Candidate {
  int64_t time_ms = 0;
  int64_t dry_ms = 0;  // Since the last rain, fault or order.
};

// An override counts from when the historian takes it, which `faults` can delay until they end.
int64_t find_order_end_ms(const Scenario& scenario, const OperatorEvent& order,
                          std::span<const RainInterval> faults, int64_t duration_ms) {
  if (order.action != OperatorAction::kLockout) {
    const int64_t time_ms = convert_to_ms(order.time_s);
    const auto fault = std::ranges::upper_bound(faults, time_ms, {}, &RainInterval::end_ms);
    const bool is_delayed = fault != faults.end() && fault->start_ms <= time_ms;
    return (is_delayed ? fault->end_ms : time_ms) + convert_to_ms(order.for_s);
  }
  int64_t end_ms = duration_ms;
  for (const OperatorEvent& release : scenario.operator_events) {
    if (release.action == OperatorAction::kRelease && release.time_s > order.time_s &&
        release.site == order.site && release.actuator_index == order.actuator_index &&
        (release.owner.empty() ? release.by : release.owner) == order.by) {
      end_ms = std::min(end_ms, convert_to_ms(release.time_s));
    }
  }
  return end_ms;
}

// A segment starts with healthy sites and no orders, so faults and orders exclude a cut as rain does.
std::vector<RainInterval> list_busy_intervals(const City& city, std::vector<RainInterval> intervals) {
  std::vector<RainInterval> faults;
  faults.reserve(city.scenario.faults.size());
  for (const Fault& fault : city.scenario.faults) {
    faults.push_back({convert_to_ms(fault.start_s), convert_to_ms(fault.start_s + fault.duration_s) + 1});
  }
  faults = unite_intervals(std::move(faults)).intervals;
  intervals.insert(intervals.end(), faults.begin(), faults.end());
  for (const OperatorEvent& order : city.scenario.operator_events) {
    intervals.push_back(
        {convert_to_ms(order.time_s),
         find_order_end_ms(city.scenario, order, faults, convert_to_ms(city.model.options.duration_s)) + 1});
  }
  return unite_intervals(std::move(intervals)).intervals;
}

// The dry time after which the model's rules decide in a segment as in the record, whose past rain, timers
// and clock restart at a cut. Empty if none is enough. `cut_time_window` shifts the clock of a plain
// condition.
std::optional<int64_t> find_rule_memory_ms(const Model& model) {
  int64_t memory_ms = 0;
  bool is_bounded = true;
  // `constant` is what a condition compares `variable` with, if that is its only use.
  const auto add_variable = [&](RuleVariable variable, std::optional<double> constant) {
    if (variable.attribute == RuleAttribute::kGaugePastDepth) {
      memory_ms = std::max(memory_ms, variable.hour_count * kSegmentHourMs);
    } else if (variable.attribute == RuleAttribute::kElapsedTime) {
      is_bounded &= constant.has_value();
    } else if (variable.attribute == RuleAttribute::kLinkTimeOpen ||
               variable.attribute == RuleAttribute::kLinkTimeClosed) {
      is_bounded &= constant && convert_to_ms(*constant) <= kBootMs;
    }
  };
  for (const ControlRule& rule : model.rules) {
    for (const RuleCondition& condition : rule.conditions) {
      add_variable(condition.left, condition.right ? std::nullopt : std::optional(condition.value));
      if (condition.right) {
        add_variable(*condition.right, std::nullopt);
      }
    }
  }
  if (!model.rule_expressions.empty()) {
    for (const NamedVariable& named : model.rule_variables) {
      add_variable(named.variable, std::nullopt);
    }
  }
  return is_bounded ? std::optional(memory_ms) : std::nullopt;
}

// The last whole hour that leaves kBootMs in each dry spell, and each day before it.
std::vector<Candidate> list_candidates(std::vector<RainInterval> busy_intervals, int64_t duration_ms,
                                       int64_t min_dry_ms) {
  busy_intervals.push_back({duration_ms, duration_ms});
  std::vector<Candidate> candidates;
  int64_t dry_start_ms = 0;
  for (const RainInterval& interval : busy_intervals) {
    const int64_t last_ms =
        (std::min(interval.start_ms, duration_ms) - kBootMs) / kSegmentHourMs * kSegmentHourMs;
    for (int64_t time_ms = last_ms; time_ms >= dry_start_ms + min_dry_ms; time_ms -= kDayMs) {
      candidates.push_back({time_ms, time_ms - dry_start_ms});
    }
    dry_start_ms = interval.end_ms;
  }
  return candidates;
}

}  // namespace

CostEstimator::CostEstimator(const RainRecord& wet_weather) {
  std::vector<RainInterval> intervals = wet_weather.intervals;
  for (RainInterval& interval : intervals) {
    interval.end_ms += kActiveAfterRainMs;
  }
  active_intervals_ = unite_intervals(std::move(intervals)).intervals;
  int64_t sum_ms = 0;
  for (const RainInterval& interval : active_intervals_) {
    earlier_active_ms_.push_back(sum_ms);
    sum_ms += interval.end_ms - interval.start_ms;
  }
}

int64_t CostEstimator::estimate_cost(Policy policy, int64_t start_ms, int64_t end_ms) const {
  const int64_t active_ms = sum_active_ms(end_ms) - sum_active_ms(start_ms);
  return policy == Policy::kPassive
             ? end_ms - start_ms
             : kMeshActiveCost * active_ms + kMeshDryCost * (end_ms - start_ms - active_ms);
}

int64_t CostEstimator::sum_active_ms(int64_t time_ms) const {
  const auto next = std::ranges::upper_bound(active_intervals_, time_ms, {}, &RainInterval::start_ms);
  return next == active_intervals_.begin() ? 0
                                           : earlier_active_ms_[next - active_intervals_.begin() - 1] +
                                                 std::min(next[-1].end_ms, time_ms) - next[-1].start_ms;
}

RainRecord find_wet_weather(const Model& model) {
  if (std::optional<RainRecord> rain = make_wet_record(model)) {
    return *std::move(rain);
  }
  std::vector<RainInterval> storms;
  for (const StormPeriod& period : list_storm_periods(model)) {
    storms.push_back({period.start_ms, period.inflow_end_ms - kStormDrainMs});
  }
  return unite_intervals(std::move(storms));
}

std::vector<int64_t> list_cut_times_ms(const City& city, const RainRecord& wet_weather,
                                       std::optional<double> segment_h) {
  const int64_t duration_ms = convert_to_ms(city.model.options.duration_s);
  const std::optional<int64_t> rule_memory_ms = find_rule_memory_ms(city.model);
  if (!rule_memory_ms) {
    return {0, duration_ms};
  }
  const double segment_ms = segment_h
                                ? *segment_h * kSegmentHourMs
                                : static_cast<double>(std::clamp(duration_ms / kDefaultSegmentCount,
                                                                 kMinDefaultSegmentMs, kMaxDefaultSegmentMs));
  const CostEstimator estimator(wet_weather);
  const double min_cost = kMinSpacingFraction * segment_ms / static_cast<double>(duration_ms) *
                          static_cast<double>(estimator.estimate_cost(Policy::kMesh, 0, duration_ms));
  const auto is_long_enough = [&](int64_t start_ms, int64_t end_ms) {
    return static_cast<double>(estimator.estimate_cost(Policy::kMesh, start_ms, end_ms)) >= min_cost;
  };
  // The longer the weather has been dry, the less a network remembers of it.
  std::vector<Candidate> candidates =
      list_candidates(list_busy_intervals(city, wet_weather.intervals), duration_ms,
                      std::max(kSegmentWarmupMs, *rule_memory_ms));
  std::ranges::stable_sort(candidates, std::greater(), &Candidate::dry_ms);
  std::set<int64_t> times_ms{0, duration_ms};
  for (const Candidate& candidate : candidates) {
    const auto next = times_ms.upper_bound(candidate.time_ms);
    if (is_long_enough(*std::prev(next), candidate.time_ms) && is_long_enough(candidate.time_ms, *next)) {
      times_ms.insert(candidate.time_ms);
    }
  }
  return {times_ms.begin(), times_ms.end()};
}

}  // namespace stormmesh
