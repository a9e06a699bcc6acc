#pragma once

#include <cstdint>
#include <vector>

#include "model/city/model.h"
#include "model/plant/native/rule_variables.h"
#include "model/plant/native/settings.h"

namespace stormmesh::native {

// The model's [CONTROLS].
class ControlRules {
 public:
  // The rule steps count from `start_ms` before time 0. `clocks_ms` is NativeOptions::rule_clocks_ms.
  ControlRules(const RuleVariables& variables, Settings& settings, int64_t step_ms, bool freezes_clock,
               std::vector<int64_t> clocks_ms, int64_t start_ms);

  // At each of the model's rule steps, sends every link that a rule acts on toward the winning setting.
  void apply(int64_t time_ms);

  void transfer_state(auto& archive) {
    archive.transfer(pid_errors_);
    archive.transfer(measurement_);
  }

 private:
  // The two sides of the last condition that was evaluated in any rule, which feed curves and PID
  // controllers.
  struct Measurement {
    double value = 0;
    double set_point = 0;
    double curve_x = 0;
  };

  struct PidErrors {
    double last = 0;
    double before_last = 0;
  };

  struct Decision {
    const ControlRule* rule;
    float setting;
  };

  void apply_rules(int64_t time_ms);
  bool are_conditions_met(const ControlRule& rule, int64_t time_ms);
  bool is_condition_met(const RuleCondition& condition, int64_t time_ms);
  float compute_setting(const RuleAction& action, size_t action_index, int64_t time_ms);
  double compute_pid_change(const RuleAction& action, PidErrors& errors) const;

  RuleVariables variables_;
  Settings& settings_;
  int64_t period_ms_;
  std::vector<int64_t> clocks_ms_;
  int64_t start_ms_;
  Measurement measurement_;
  std::vector<uint32_t> ruled_links_;
  std::vector<std::optional<Decision>> decisions_;  // By link.
  std::vector<PidErrors> pid_errors_;               // For each action, in the order of the rules.
};

}  // namespace stormmesh::native
