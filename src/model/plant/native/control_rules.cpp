#include "model/plant/native/control_rules.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

namespace stormmesh::native {
namespace {

// How far apart two values may be and still be equal. An instant matches the nearest evaluation.
double get_tolerance(RuleAttribute attribute, int64_t period_ms) {
  switch (attribute) {
    case RuleAttribute::kElapsedTime:
    case RuleAttribute::kClockTime:
    case RuleAttribute::kLinkTimeOpen:
    case RuleAttribute::kLinkTimeClosed:
      return period_ms / 2000.0;
    case RuleAttribute::kGaugeIntensity:
      return 1e-12;
    default:
      return 1e-7;  // Settings and depths are floats.
  }
}

bool compare(double left, RuleRelation relation, double right, double tolerance) {
  const bool is_equal = left >= right - tolerance && left < right + tolerance;
  switch (relation) {
    case RuleRelation::kEqual:
      return is_equal;
    case RuleRelation::kNotEqual:
      return !is_equal;
    case RuleRelation::kLess:
      return left < right && !is_equal;
    case RuleRelation::kLessOrEqual:
      return left < right || is_equal;
    case RuleRelation::kGreater:
      return left > right && !is_equal;
    case RuleRelation::kGreaterOrEqual:
      return left > right || is_equal;
  }
  return false;
}

}  // namespace

ControlRules::ControlRules(const RuleVariables& variables, Settings& settings, int64_t step_ms,
                           bool freezes_clock, std::vector<int64_t> clocks_ms, int64_t start_ms)
    : variables_(variables),
      settings_(settings),
      period_ms_(step_ms * std::max(std::llround(variables.model.options.rule_step_s * 1000 / step_ms), 1LL)),
      clocks_ms_(std::move(clocks_ms)),
      start_ms_(start_ms),
      decisions_(variables.model.links.size()) {
  // Not at 0, so that `SIMULATION TIME > 0`, the idiom for "always", is true.
  if (freezes_clock) {
    variables_.max_clock_ms = period_ms_;
  }
  std::set<uint32_t> links;
  for (const ControlRule& rule : variables.model.rules) {
    for (const auto* actions : {&rule.then_actions, &rule.else_actions}) {
      for (const RuleAction& action : *actions) {
        links.insert(action.link);
        pid_errors_.emplace_back();
      }
    }
  }
  ruled_links_.assign(links.begin(), links.end());
}

void ControlRules::apply(int64_t time_ms) {
  if (ruled_links_.empty() || (start_ms_ + time_ms) % period_ms_ != 0) {
    return;
  }
  if (clocks_ms_.empty()) {
    apply_rules(time_ms);
    return;
  }
  for (size_t index = time_ms < period_ms_ ? 0 : clocks_ms_.size() - 1; index < clocks_ms_.size(); ++index) {
    variables_.fixed_clock_ms = clocks_ms_[index];
    apply_rules(time_ms);
  }
}

void ControlRules::apply_rules(int64_t time_ms) {
  size_t first_action = 0;
  for (const ControlRule& rule : variables_.model.rules) {
    const bool is_met = are_conditions_met(rule, time_ms);
    size_t action_index = first_action + (is_met ? 0 : rule.then_actions.size());
    for (const RuleAction& action : is_met ? rule.then_actions : rule.else_actions) {
      const float setting = compute_setting(action, action_index++, time_ms);
      std::optional<Decision>& decision = decisions_[action.link];
      if (!decision || decision->rule == &rule || rule.priority > decision->rule->priority) {
        decision = {&rule, setting};
      }
    }
    first_action += rule.then_actions.size() + rule.else_actions.size();
  }
  for (const uint32_t link : ruled_links_) {
    if (decisions_[link]) {
      settings_.apply_rule_action(link, decisions_[link]->setting);
      decisions_[link].reset();
    } else {
      settings_.clear_rule_action(link);
    }
  }
}

bool ControlRules::are_conditions_met(const ControlRule& rule, int64_t time_ms) {
  bool is_met = true;
  for (const RuleCondition& condition : rule.conditions) {
    if (condition.is_or) {
      is_met = is_met || is_condition_met(condition, time_ms);
    } else if (is_met) {
      is_met = is_condition_met(condition, time_ms);
    } else {
      break;
    }
  }
  return is_met;
}

bool ControlRules::is_condition_met(const RuleCondition& condition, int64_t time_ms) {
  const std::optional<double> left = variables_.evaluate(condition.left, time_ms);
  const std::optional<double> right =
      condition.right ? variables_.evaluate(*condition.right, time_ms) : condition.value;
  if (!left || !right) {
    return false;
  }
  const RuleAttribute attribute = condition.left.attribute;
  const bool matches_instant =
      (attribute == RuleAttribute::kElapsedTime || attribute == RuleAttribute::kClockTime) &&
      condition.relation <= RuleRelation::kNotEqual;
  if (!matches_instant) {
    measurement_ = {*left, *right, *left * condition.curve_scale + condition.curve_offset};
  }
  return compare(*left, condition.relation, *right, get_tolerance(attribute, period_ms_));
}

float ControlRules::compute_setting(const RuleAction& action, size_t action_index, int64_t time_ms) {
  const Model& model = variables_.model;
  double setting = action.setting;
  if (action.kind == RuleActionKind::kCurve) {
    setting = model.curves[action.table].interpolate(measurement_.curve_x);
  } else if (action.kind == RuleActionKind::kTimeSeries) {
    setting = model.series[action.table].interpolate(variables_.get_clock_ms(time_ms) / 1000.0);
  } else if (action.kind == RuleActionKind::kPid) {
    setting = settings_.get_rule_target(action.link) + compute_pid_change(action, pid_errors_[action_index]);
  }
  // Only a pump can run above its rating.
  return std::max(model.links[action.link].kind == LinkKind::kPump ? setting : std::min(setting, 1.0), 0.0);
}

double ControlRules::compute_pid_change(const RuleAction& action, PidErrors& errors) const {
  // The velocity form, on the error as a fraction of the set point.
  const double period_s = period_ms_ / 1000.0;
  const double scale = measurement_.set_point != 0 ? measurement_.set_point : measurement_.value;
  const double error = scale != 0 ? (measurement_.set_point - measurement_.value) / scale : 0;
  // SWMM forgets an error that has stopped changing, so that the proportional term acts on it again.
  constexpr double kMinChange = 1e-4;
  if (std::abs(error - errors.last) < kMinChange) {
    errors = {};
  }
  const double integral = action.pid_integral_time_s > 0 ? error * period_s / action.pid_integral_time_s : 0;
  const double derivative =
      action.pid_derivative_time_s * (error - 2 * errors.last + errors.before_last) / period_s;
  const double change = action.pid_gain * (error - errors.last + integral + derivative);
  errors = {error, errors.last};
  return change;
}

}  // namespace stormmesh::native
