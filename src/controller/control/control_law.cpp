#include "controller/control/control_law.h"

#include <algorithm>

#include "controller/control/reach_report.h"
#include "controller/control/release_plan.h"

namespace stormmesh {
namespace {

// A reading this many standard deviations from the estimate is news. The floor covers a noiseless sensor.
constexpr float kQuietNoiseFactor = 4;
constexpr float kMinQuietBandM = 0.02F;
constexpr float kMaxDecisionGapS = 3 * convert_to_seconds(kActionPeriod);
// An open diversion shuts again below this fraction of the safety limit.
constexpr float kDiversionCloseFraction = 0.9F;

}  // namespace

ControlLaw::ControlLaw(const SiteConfig& config) : config_(config) {
  publication_.offer_mlps = config.reach.standing_offer_mlps;
  for (size_t index = 0; index < config.actuators.size(); ++index) {
    const ActuatorConfig& actuator = config.actuators[index];
    const bool is_pump = actuator.limits.kind == ActuatorKind::kPump;
    (actuator.is_diversion ? diversions_ : is_pump ? pumps_ : gates_) |= 1U << index;
  }
}

// A relay sleeps below its onset. An actuator site sleeps between decisions while the level is steady.
// Other owners are few, and update at every sample.
void ControlLaw::update_figures(const Sample& sample, bool is_suspect, const MeshView& view) {
  is_suspect_ = is_suspect;
  quiet_high_m_ = -INFINITY;
  if (is_suspect) {
    report_suspect_sensor(config_, publication_);
    return;
  }
  const float band_m = std::max(kQuietNoiseFactor * config_.sensor_noise_m, kMinQuietBandM);
  if (!config_.is_owner) {
    report_relay_depth(config_, sample.depth_m, publication_);
    const float onset_m = kRelayOnsetFraction * config_.max_depth_m;
    quiet_low_m_ = sample.depth_m <= onset_m ? -INFINITY : sample.depth_m - band_m;
    quiet_high_m_ = sample.depth_m <= onset_m ? onset_m : sample.depth_m + band_m;
    return;
  }
  estimator_.update(config_, sample);
  const ReachState& state = estimator_.get_state();
  report_reach(config_, state, view, ((gates_ | pumps_) & ~unavailable_) != 0, publication_);
  if (!config_.actuators.empty()) {
    quiet_low_m_ = state.depth_m - band_m;
    quiet_high_m_ = state.depth_m + band_m;
  }
}

Proposal ControlLaw::decide(const Sample& sample, const MeshView& view) {
  Proposal proposal{.reason = view.has_news ? Reason::kMesh : Reason::kLocal};
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    proposal.settings[index] = sample.actuators[index].target;
  }
  if (is_suspect_) {
    return proposal;
  }
  if (estimator_.get_time_ms() != sample.time_ms) {
    update_figures(sample, false, view);
  }
  const ReleasePlan plan = plan_release(config_, estimator_.get_state(), view);
  report_demand(config_, estimator_.get_state(), plan.demand_m3s, publication_);
  const bool is_still_closing = drive_actuators(plan, sample, proposal);
  publication_.ceiling_mlps = std::max(view.holding_mlps, is_still_closing ? publication_.ceiling_mlps : 0);
  return proposal;
}

// Gravity goes first, and pumps lift what is left. Only the guard opens a diversion.
bool ControlLaw::drive_actuators(ReleasePlan plan, const Sample& sample, Proposal& proposal) {
  const float elapsed_s =
      std::min(convert_to_seconds(Duration(sample.time_ms - decided_at_ms_)), ReachEstimator::kMaxSampleGapS);
  decided_at_ms_ = sample.time_ms;
  bool is_taking_over = elapsed_s > kMaxDecisionGapS || (was_unavailable_ & ~unavailable_) != 0;
  visit_actuators((gates_ | pumps_) & ~unavailable_,
                  [&](size_t index) { is_taking_over |= !sample.actuators[index].is_driven; });
  const DriveInput input{config_, sample, estimator_.get_state(), plan, elapsed_s, is_taking_over};
  DriveResult gates;
  DriveResult pumps;
  if (unavailable_ != 0) {
    plan.subtract_flow(compute_outflow_m3s(config_, sample, unavailable_));
  }
  if (const ActuatorMask available = gates_ & ~unavailable_) {
    gates = gate_driver_.drive(input, available, proposal);
  }
  if (const ActuatorMask available = pumps_ & ~unavailable_) {
    plan.subtract_flow(gates.flow_m3s);
    pumps = pump_driver_.drive(input, available, proposal);
  }
  bool is_safety = gates.is_safety || pumps.is_safety;
  visit_actuators(diversions_, [&](size_t index) {
    const bool stays_open = sample.actuators[index].target > 0 &&
                            sample.depth_m > kDiversionCloseFraction * config_.get_flood_reading_m();
    proposal.settings[index] = stays_open ? 1 : 0;
    is_safety |= stays_open;
  });
  if (is_safety) {
    proposal.reason = Reason::kSafety;
  }
  return gates.is_still_closing || pumps.is_still_closing;
}

void ControlLaw::commit(const Commitment& commitment) {
  was_unavailable_ = unavailable_;
  unavailable_ = 0;
  for (size_t index = 0; index < config_.actuators.size(); ++index) {
    unavailable_ |= static_cast<unsigned>(commitment.is_unavailable[index]) << index;
  }
}

}  // namespace stormmesh
