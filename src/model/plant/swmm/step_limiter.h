// SWMM accepts a step whose iteration has not converged, which loses or creates water. At a drowned gate the
// iteration converges only at a short step, and VARIABLE_STEP takes no account of orifices.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "model/plant/swmm/swmm_session.h"

namespace stormmesh::swmm {

// Halves the routing step after each unconverged step. Doubles it, up to ROUTING_STEP, after kRecoveryTimeS
// of converged ones.
class StepLimiter {
 public:
  explicit StepLimiter(Session& session)
      : session_(session), routing_step_s_(session.get_value(Property::kRoutingStep)) {}

  // Call after each step, with its length.
  void update_limit(double step_s) {
    converged_time_s_ += step_s;
    const int64_t count = session_.get_unconverged_step_count();
    if (std::exchange(unconverged_step_count_, count) != count) {
      set_limit(std::max(limit_s_ / 2, kMinStepS));
    } else if (converged_time_s_ >= kRecoveryTimeS) {
      set_limit(2 * limit_s_);
    }
  }

 private:
  static constexpr double kMinStepS = 0.5;  // SWMM's default MINIMUM_STEP.
  static constexpr double kRecoveryTimeS = 60;

  void set_limit(double limit_s) {
    limit_s_ = std::min(limit_s, routing_step_s_);
    converged_time_s_ = 0;
    session_.set_max_step_s(limit_s_);
  }

  Session& session_;
  double routing_step_s_;
  double limit_s_ = routing_step_s_;
  double converged_time_s_ = 0;
  int64_t unconverged_step_count_ = 0;
};

}  // namespace stormmesh::swmm
