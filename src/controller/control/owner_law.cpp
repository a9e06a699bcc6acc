#include "controller/control/owner_law.h"

#include <algorithm>
#include <bit>

#include "controller/control/reach_report.h"
#include "controller/control/release_plan.h"

namespace stormmesh {
namespace {

constexpr float kMaxDecisionGapS = 3 * convert_to_seconds(kActionPeriod);
// An open diversion shuts again below this fraction of the safety limit.
constexpr float kDiversionCloseFraction = 0.9F;

Pressure quantise_fill(float fill) {
  return static_cast<Pressure>(std::clamp<float>(fill * kFullPressure, 0, UINT8_MAX));
}

}  // namespace

OwnerLaw::OwnerLaw(const SiteConfig& config, Arena& arena) : reach_(config, arena) {
  for (size_t index = 0; index < config.actuators.size(); ++index) {
    const ActuatorConfig& actuator = config.actuators[index];
    const bool is_pump = actuator.limits.kind == ActuatorKind::kPump;
    (actuator.is_diversion ? diversions_ : is_pump ? pumps_ : gates_) |= 1U << index;
  }
  if (gates_ != 0) {
    gate_driver_ = &arena.create<GateDriver>(config.actuators[std::countr_zero(gates_)].limits.stroke);
  }
}

void OwnerLaw::update_fields(const Sample& sample, const MeshView& view, Publication& publication) {
  estimator_.update(reach_, sample);
  report_reach(reach_, estimator_.get_state(), view, ((gates_ | pumps_) & ~unavailable_) != 0, publication);
}

void OwnerLaw::decide(const Sample& sample, const MeshView& view, Proposal& proposal,
                      Publication& publication) {
  ReleasePlan plan = plan_release(reach_, estimator_.get_state(), view);
  proposal.own_pressure = quantise_fill(plan.priority);
  proposal.downstream_pressure = quantise_fill(plan.target);
  DriveResult result;
  drive_actuators(plan, sample, proposal, result);
  const bool is_diverting = diversions_ != 0 && close_diversions(sample, proposal);
  if (result.is_safety || is_diverting) {
    proposal.reason = Reason::kSafety;
  }
  report_demand(reach_, estimator_.get_state(), std::max(plan.demand_m3s, result.min_allocation_m3s),
                publication);
  publication.ceiling_mlps =
      std::max(view.allocation_mlps, result.is_still_closing ? publication.ceiling_mlps : 0);
}

// Gravity goes first, and pumps lift what is left.
void OwnerLaw::drive_actuators(ReleasePlan& plan, const Sample& sample, Proposal& proposal,
                               DriveResult& result) {
  const float elapsed_s =
      std::min(convert_to_seconds(Duration(sample.time_ms - decided_at_ms_)), ReachEstimator::kMaxSampleGapS);
  decided_at_ms_ = sample.time_ms;
  const ActuatorMask gates = gates_ & ~unavailable_;
  const ActuatorMask pumps = pumps_ & ~unavailable_;
  bool is_taking_over = elapsed_s > kMaxDecisionGapS || returned_ != 0;
  visit_actuators(gates | pumps, [&](size_t index) { is_taking_over |= !sample.actuators[index].is_driven; });
  const DriveInput input{reach_, sample, estimator_.get_state(), plan, elapsed_s, is_taking_over};

  const float fixed_m3s = compute_outflow_m3s(reach_, sample, unavailable_);
  result.flow_m3s = fixed_m3s;
  if (fixed_m3s > 0) {
    plan.subtract_flow(fixed_m3s);
  }
  if (gates != 0) {
    gate_driver_->drive(input, gates, proposal, result);
  }
  if (pumps != 0) {
    if (result.flow_m3s > fixed_m3s) {
      plan.subtract_flow(result.flow_m3s - fixed_m3s);
    }
    pump_driver_.drive(input, pumps, proposal, result);
  }
}

// Only the guard opens a diversion.
bool OwnerLaw::close_diversions(const Sample& sample, Proposal& proposal) const {
  const bool is_level_high = sample.depth_m > kDiversionCloseFraction * reach_.config.get_flood_reading_m();
  bool is_any_open = false;
  visit_actuators(diversions_, [&](size_t index) {
    const bool stays_open = sample.actuators[index].target > 0 && is_level_high;
    proposal.set_setting(index, sample.actuators[index], stays_open ? 1 : 0);
    is_any_open |= stays_open;
  });
  return is_any_open;
}

}  // namespace stormmesh
