#include "core/controller/control/cloudburst_detector.h"

#include <algorithm>
#include <utility>

#include "core/protocol/planted_bug.h"

// journal/cloudburst-reserve.md has what each of these costs in spill, and gains in flooding.
namespace stormmesh {
namespace {

// The filter on the runoff averages the surges of gates upstream away, and at a well the rebound of its level
// after a pump has stopped.
constexpr float kRunoffTimeS = 30;
constexpr float kWellRunoffTimeS = 120;
// The rise of the runoff is measured over this time,
constexpr float kRiseTimeS = 240;
// and extrapolated over this one, in which reaches in series must drain.
constexpr float kLeadTimeS = 4000;
// A smaller load says nothing of the storm's peak.
constexpr float kMinLoad = 0.2F;
// The run of a pump behind open gates is spread over this time in the estimate of the inflow.
constexpr float kPulseTimeS = 300;
// A quarter more than P4 requires for its exemption.
constexpr float kExemptLoad = 0.47F;
// P4 accepts no flood flow under a quarter of what a site's outlets could pass to a free outfall.
constexpr float kMinCapacityFraction = 0.35F;
// A site whose overflow share passes this load needs no exemption.
constexpr float kSufficientShareLoad = 1.5F;
// The reserve grows to the whole reach while the forecast grows from a load of 1 by this much.
constexpr float kReserveSpan = 0.2F;
// A whole reserve ends in this time. That of a forecast twice as far up the span first stands for as long.
constexpr float kReserveTimeS = 300;
// Only a runoff above its peak of about this time is rising, so a smaller shower frees no volume again.
constexpr float kPeakTimeS = 7200;
// When a reserve ends, the closing gates make the inflow seem to rise. So a rise first counts from this
// multiple of the load.
constexpr float kClosingSurgeFactor = 2.5F;
// A load that has stopped rising still counts as this multiple, since a peak has gusts.
constexpr float kGustFactor = 1.7F;
// These parts of what the branches and the site release from storage may pass for runoff, for about this
// time.
constexpr float kReleaseErrorFraction = 0.5F;
constexpr float kDrawdownErrorFraction = 0.15F;
constexpr float kErrorTimeS = 400;

}  // namespace

// P4 accepts a draw only in true runoff. Stored water passes for the reach's own runoff when it arrives
// sooner than estimated or swings back, and so does the water of relief pipes. A branch's report
// contains only the relief flow that enters that branch.
// A level that has fallen faster than its pool reads as a negative runoff, and rebounds by as much.
float CloudburstDetector::estimate_load_error(const ReachConstants& reach, const ReachState& state,
                                              const BranchFlows& upstream, float elapsed_s) {
  const ReachConfig& config = reach.config.reach;
  const float released_m3s =
      std::max(upstream.release_m3s, upstream.demand.get_min_flow_m3s()) - upstream.runoff_m3s;
  smooth_value(error_m3s_, 0, elapsed_s, kErrorTimeS + config.travel_time_s);
  error_m3s_ =
      std::max({error_m3s_, kReleaseErrorFraction * released_m3s,
                kDrawdownErrorFraction * (state.outflow_m3s - state.inflow_m3s), -state.local_inflow_m3s});
  // Branches that drain with this pool report part of that water, and the own runoff then reads negative.
  const float own_m3s =
      std::max(load_ * config.flood_flow_m3s - upstream.runoff_m3s,
               std::clamp(-state.local_inflow_m3s, 0.0F, std::max(0.0F, upstream.runoff_m3s)));
  // The error of the outflow enters the load through two filters, so it is taken before and after the second.
  smooth_value(mean_outflow_error_m3s_, state.outflow_error_m3s, elapsed_s, reach.tuning.inflow_time_s);
  smooth_value(lagged_outflow_error_m3s_, mean_outflow_error_m3s_, elapsed_s, reach.tuning.inflow_time_s);
  const float reported_m3s = std::clamp(upstream.runoff_m3s, 0.0F, config.branch_regulated_flow_m3s);
  const float unreported_m3s = had_reports_ ? config.regulated_flow_m3s - reported_m3s : 0;
  return (std::min(own_m3s, error_m3s_ + unreported_m3s) + reported_m3s +
          std::max(mean_outflow_error_m3s_, lagged_outflow_error_m3s_)) /
         config.flood_flow_m3s;
}

Cloudburst CloudburstDetector::detect_cloudburst(const ReachConstants& reach, const ReachState& state,
                                                 const MeshView& view, float elapsed_s) {
  const ReachConfig& config = reach.config.reach;
  if (config.flood_flow_m3s == 0) {
    return {};
  }
  if (is_bug_planted("always_draw_overflow_share")) {
    return {.reserve_fraction = 1};
  }
  // Without the branches' reports, what they release counts as the reach's own runoff.
  const bool has_reports = view.upstream.runoff_m3s > 0;
  const float regulated_m3s = has_reports ? 0 : config.regulated_flow_m3s;
  const float pulse_m3s =
      has_reports ? 0 : std::max(config.pump_flow_m3s, config.pulse_volume_m3 / kPulseTimeS);
  const float load =
      (state.local_inflow_m3s + view.upstream.runoff_m3s - regulated_m3s) / config.flood_flow_m3s;
  // An estimate that starts afresh, or from other data, makes a step that is no rise.
  const float step_m3s =
      view.upstream.runoff_m3s - std::exchange(reported_runoff_m3s_, view.upstream.runoff_m3s);
  if (std::exchange(runoff_revision_, view.upstream.runoff_revision) != view.upstream.runoff_revision) {
    load_ += step_m3s / config.flood_flow_m3s;
    lagged_load_ += step_m3s / config.flood_flow_m3s;
  }
  if (std::exchange(had_reports_, has_reports) != has_reports || state.is_settling) {
    load_ = lagged_load_ = load;
  }
  const bool is_well = reach.config.actuators[0].limits.kind == ActuatorKind::kPump;
  smooth_value(load_, load, elapsed_s, is_well ? kWellRunoffTimeS : kRunoffTimeS);
  smooth_value(lagged_load_, load_, elapsed_s, kRiseTimeS);
  smooth_value(peak_load_, 0, elapsed_s, kPeakTimeS);
  const float pulse_load = pulse_m3s / config.flood_flow_m3s;
  const float min_load = std::max({peak_load_, kMinLoad, kMinLoad / 4 + pulse_load});
  peak_load_ = state.is_settling ? 0 : std::max(peak_load_, load_);

  const bool is_proven = load_ - estimate_load_error(reach, state, view.upstream, elapsed_s) > kMinLoad;

  const float rise = (load_ - lagged_load_) * kLeadTimeS / kRiseTimeS;
  const float forecast = state.is_settling || !is_proven ? 0
                                                         : std::max(load_ > min_load ? load_ + rise : 0,
                                                                    kGustFactor * (load_ - pulse_load));
  const bool had_reserve = reserve_ > 0;
  reserve_ =
      std::clamp(std::max((forecast - 1) / kReserveSpan, reserve_ - elapsed_s / kReserveTimeS), 0.0F, 2.0F);
  if (had_reserve && reserve_ == 0) {
    lagged_load_ = kClosingSurgeFactor * load_;
  }
  // Only water that has arrived proves the runoff. A well's level shows it only over a whole cycle.
  const float arrived_m3s = (is_well ? state.trend_inflow_m3s : state.inflow_m3s) - regulated_m3s - pulse_m3s;
  const float proof_m3s =
      kExemptLoad * std::max(config.flood_flow_m3s, kMinCapacityFraction * reach.capacity_m3s);
  // The overflow share needs no such proof, and mostly suffices.
  const bool is_exempt = config.overflow_share_m3s < kSufficientShareLoad * config.flood_flow_m3s &&
                         reserve_ > 0 && !state.is_settling &&
                         std::min((load_ - pulse_load) * config.flood_flow_m3s, arrived_m3s) > proof_m3s;
  return {std::min(reserve_, 1.0F), is_exempt};
}

}  // namespace stormmesh
