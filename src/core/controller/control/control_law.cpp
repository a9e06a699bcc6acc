#include "core/controller/control/control_law.h"

#include <algorithm>

#include "core/controller/control/dry_range.h"
#include "core/controller/mesh/allocation.h"

namespace stormmesh {
namespace {

// A reading this many standard deviations from the estimate is a change. The floor covers a noiseless sensor.
constexpr float kQuietNoiseFactor = 4;
constexpr float kMinQuietBandM = 0.02F;
// The highest pressure at which gates upstream stay at rest.
constexpr auto kMaxRestPressure = static_cast<Pressure>(kHoldingPressure * kFullPressure);

// With no reach to measure, a site passes on what its pipe takes. P1: a suspect sensor offers no free volume
// beyond the shares. It claims no pressure either, which would hold every site upstream on no evidence.
// Nor does it demand its share, which can be far more than the sewer further down passes.
Publication make_blind_publication(const SiteConfig& config, bool is_suspect) {
  const ReachConfig& reach = config.reach;
  uint32_t offer_mlps = reach.default_offer_mlps;
  if (!config.is_owner) {
    offer_mlps = std::max(offer_mlps, convert_to_mlps(reach.outlet_flow_m3s));
  } else if (is_suspect && config.role != SiteRole::kHolder) {
    // The branches may exceed their grants by half the metering tolerance, which an overflow would spill
    // unseen.
    offer_mlps = std::min(
        offer_mlps,
        convert_to_mlps(std::max(reach.dry_flow_m3s, reach.outlet_flow_m3s / (1 + kMeteringFraction / 2))));
  }
  return {.offer_mlps = offer_mlps,
          .inflow_m3s = config.bottlenecks.empty() ? 0 : INFINITY,
          .flows = {.demand = DemandCurve::make_constant(
                        std::min(convert_to_m3s(config.share_mlps), config.reach.dry_flow_m3s))}};
}

// A shadow site holds only its share. In control it would borrow what it demands while flow is not scarce.
MeshView assume_loan(MeshView view, const DemandCurve& demand) {
  if (view.has_downstream_state && view.pressure <= kMaxRestPressure) {
    view.allocation_mlps =
        std::max(view.allocation_mlps, convert_to_mlps(kHeadroomFactor * demand.get_max_flow_m3s()));
  }
  return view;
}

}  // namespace

ControlLaw::ControlLaw(const SiteConfig& config, Arena& arena)
    : publication_(make_blind_publication(config, /*is_suspect=*/false)),
      owner_(config.is_owner ? &arena.create<OwnerLaw>(config, arena) : nullptr),
      rain_intensity_(config.rain.zone ? &arena.create<RainIntensity>() : nullptr),
      rain_monitor_(config.has_rain_gauge ? &arena.create<RainWakeMonitor>() : nullptr),
      level_monitor_(config),
      config_(config) {}

// A relay without bottlenecks sleeps below its onset. Other relays, and actuator sites between their
// decisions, sleep while the level is steady. Other owners are few, and take every sample.
void ControlLaw::update_fields(const Sample& sample, bool is_suspect, const MeshView& view) {
  if (is_suspect) {
    quiet_high_m_ = -INFINITY;
    publication_ = make_blind_publication(config_, is_suspect);
    publication_.tag = make_sample_tag(sample.get_true_time_ms());
  } else if (owner_ == nullptr) {
    const float limit_m = std::max(config_.max_depth_m, config_.reach.full_depth_m);
    const float onset_m = compute_relay_onset_m(config_);
    publication_.pressure =
        convert_to_pressure((sample.depth_m - onset_m) / std::max(limit_m - onset_m, kMinQuietBandM));
    set_quiet_depth(sample.depth_m);
    if (!config_.bottlenecks.empty()) {
      publication_.inflow_m3s = config_.reach.outflows_m3s.interpolate(sample.depth_m);
    } else if (sample.depth_m <= onset_m) {
      quiet_low_m_ = -INFINITY;
      quiet_high_m_ = onset_m;
    }
  } else if (sample.actuators.empty() && sample.time_ms >= owner_->get_next_decision_ms()) {
    Proposal unused;
    run_owner_law(sample, view, unused);
  } else {
    owner_->observe(sample, view);
  }
}

// No site upstream starts to store water for a reach that is still in its dry range, and below its crest.
// An overflow that is the root of an island also protects the silent site below it, whose crest may be lower.
void ControlLaw::run_owner_law(const Sample& sample, const MeshView& view, Proposal& proposal) {
  const bool was_holding = publication_.pressure > kMaxRestPressure;
  if (config_.mode == SiteMode::kShadow) [[unlikely]] {
    owner_->decide(sample, assume_loan(view, publication_.flows.demand), proposal, publication_);
  } else {
    owner_->decide(sample, view, proposal, publication_);
  }
  if (!config_.bottlenecks.empty()) {
    publication_.inflow_m3s = owner_->get_state().local_inflow_m3s + view.upstream.mean_release_m3s;
  }
  const ReachConfig& reach = config_.reach;
  const bool is_island_overflow =
      !view.has_downstream_state && config_.parent_index != kNoNeighbour && !config_.takes_grants();
  if (!was_holding && !is_island_overflow && publication_.pressure > kMaxRestPressure &&
      reach.full_depth_m > reach.dry_depth_m + 2 * kDryDepthMarginM &&
      is_in_dry_range(reach, owner_->get_state().depth_m)) {
    publication_.pressure = kMaxRestPressure;
  }
}

void ControlLaw::set_quiet_depth(float depth_m) {
  const float band_m = std::max(kQuietNoiseFactor * config_.sensor_noise_m, kMinQuietBandM);
  quiet_low_m_ = depth_m - band_m;
  quiet_high_m_ = depth_m + band_m;
}

Proposal ControlLaw::rest(const Sample& sample) {
  owner_->rest(sample.time_ms);
  publish_rain(sample);
  return {.to_hardware = static_cast<ActuatorMask>(~0U), .handover_cause = MoveCause::kNoPermit};
}

Proposal ControlLaw::decide(const Sample& sample, bool is_suspect, const MeshView& view) {
  Proposal proposal{.reason = view.has_downstream_state ? Reason::kMesh : Reason::kLocal};
  if (is_suspect) {
    update_fields(sample, is_suspect, view);
  } else {
    publication_.tag = make_sample_tag(sample.get_true_time_ms());
    run_owner_law(sample, view, proposal);
    set_quiet_depth(owner_->get_state().depth_m);
  }
  publish_rain(sample);
  proposal.to_hardware = owner_->get_handover_mask();
  if (!allows_storage(get_permit_state())) {
    proposal.handover_cause = MoveCause::kNoPermit;
  }
  return proposal;
}

}  // namespace stormmesh
