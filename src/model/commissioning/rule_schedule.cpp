#include "model/commissioning/rule_schedule.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <set>

#include "model/plant/native/calendar.h"

namespace stormmesh {
namespace {

constexpr double kDayS = 86'400;
// A state that lasts longer from the model's start is its usual operation, such as a seasonal setting.
constexpr double kHorizonS = 7 * kDayS;
// Each state costs one trial run.
constexpr size_t kMaxStateCount = 4;
// A flow that lasts under a third of the schedule's period, such as a flush, is not the network's capacity.
constexpr double kMinPeriodFraction = 1.0 / 3;
// The clock of a state is this soon after its event, since only the first day's clock times are events.
constexpr int64_t kMaxOffsetMs = 600'000;

// 0, the times at which a condition or a scheduled setting can change, and kHorizonS.
std::vector<int64_t> list_event_times_ms(const Model& model) {
  std::set<int64_t> times_ms;
  const auto add_time = [&](double time_s) {
    times_ms.insert(std::llround(1000 * std::clamp(time_s, 0.0, kHorizonS)));
  };
  add_time(0);
  add_time(kHorizonS);
  const native::CalendarTime start = native::get_calendar_time(model, 0);
  for (const ControlRule& rule : model.rules) {
    for (const RuleCondition& condition : rule.conditions) {
      if (condition.right) {
        continue;
      }
      if (condition.left.attribute == RuleAttribute::kElapsedTime) {
        add_time(condition.value);
      } else if (condition.left.attribute == RuleAttribute::kClockTime) {
        add_time(std::fmod(condition.value - start.second_of_day + kDayS, kDayS));
        add_time(std::fmod(kDayS - start.second_of_day, kDayS));
        add_time(kDayS);
      } else if (condition.left.attribute == RuleAttribute::kDate) {
        const double day_s =
            (condition.value - static_cast<double>(start.day_number)) * kDayS - start.second_of_day;
        add_time(day_s);
        add_time(day_s + kDayS);
      }
    }
    for (const auto* actions : {&rule.then_actions, &rule.else_actions}) {
      for (const RuleAction& action : *actions) {
        if (action.kind == RuleActionKind::kTimeSeries) {
          std::ranges::for_each(model.series[action.table].points, add_time, &CurvePoint::x);
        }
      }
    }
  }
  return {times_ms.begin(), times_ms.end()};
}

bool is_schedule_daily(const Model& model) {
  return std::ranges::any_of(model.rules, [](const ControlRule& rule) {
    return std::ranges::any_of(rule.conditions, [](const RuleCondition& condition) {
      return condition.left.attribute == RuleAttribute::kClockTime;
    });
  });
}

}  // namespace

int64_t get_daily_start_duration_ms(const Model& model) {
  return is_schedule_daily(model) ? list_event_times_ms(model)[1] : 0;
}

int64_t get_min_capacity_duration_ms(const Model& model) {
  return std::llround(1000 * kMinPeriodFraction * (is_schedule_daily(model) ? kDayS : kHorizonS));
}

std::vector<ScheduleState> list_schedule_states(const Model& model) {
  const std::vector<int64_t> times_ms = list_event_times_ms(model);
  // A state lasts from the event with its index until the next. State 0 is that of the model's start.
  std::vector<size_t> indices(times_ms.size() - 2);
  std::iota(indices.begin(), indices.end(), 1);
  const auto get_duration_ms = [&](size_t index) { return times_ms[index + 1] - times_ms[index]; };
  std::ranges::stable_sort(indices, std::greater(), get_duration_ms);
  indices.resize(std::min(indices.size(), kMaxStateCount));
  std::ranges::sort(indices);

  std::vector<ScheduleState> states;
  int64_t total_ms = 0;
  for (const size_t last_index : indices) {
    ScheduleState& state = states.emplace_back();
    state.duration_ms = get_duration_ms(last_index);
    state.recurs_daily = is_schedule_daily(model) && times_ms[last_index] < std::llround(1000 * kDayS);
    total_ms += state.duration_ms;
    for (size_t index = 0; index <= last_index; ++index) {
      // The second day begins at the clock time of state 0, which may be shorter than kMaxOffsetMs.
      const size_t first_day_index = times_ms[index] == std::llround(1000 * kDayS) ? 0 : index;
      const int64_t offset_ms =
          std::min({get_duration_ms(index) / 2, get_duration_ms(first_day_index) / 2, kMaxOffsetMs});
      state.rule_clocks_ms.insert(state.rule_clocks_ms.end(), {times_ms[index], times_ms[index] + offset_ms});
    }
  }
  return total_ms < get_min_capacity_duration_ms(model) ? std::vector<ScheduleState>() : states;
}

}  // namespace stormmesh
