#include "controller/control/control_law.h"

#include <algorithm>

#include "controller/control/reach_report.h"

namespace stormmesh {
namespace {

// A reading this many standard deviations from the estimate is downstream state. The floor covers a noiseless
// sensor.
constexpr float kQuietNoiseFactor = 4;
constexpr float kMinQuietBandM = 0.02F;

}  // namespace

ControlLaw::ControlLaw(const SiteConfig& config, Arena& arena)
    : publication_{.offer_mlps = config.reach.default_offer_mlps},
      quiet_band_m_(std::max(kQuietNoiseFactor * config.sensor_noise_m, kMinQuietBandM)),
      owner_(config.is_owner ? &arena.create<OwnerLaw>(config, arena) : nullptr),
      config_(config) {}

// A relay sleeps below its onset. An actuator site sleeps between decisions while the level is steady.
// Other owners are few, and update at every sample.
void ControlLaw::update_fields(const Sample& sample, bool is_suspect, const MeshView& view) {
  if (is_suspect) {
    quiet_high_m_ = -INFINITY;
    report_suspect_sensor(config_, publication_);
  } else if (owner_ != nullptr) {
    owner_->update_fields(sample, view, publication_);
    if (!sample.actuators.empty()) {
      set_quiet_depth(owner_->get_depth_m());
    }
  } else {
    report_relay_depth(sample.depth_m / config_.max_depth_m, publication_);
    set_quiet_depth(sample.depth_m);
    if (const float onset_m = kRelayOnsetFraction * config_.max_depth_m; sample.depth_m <= onset_m) {
      quiet_low_m_ = -INFINITY;
      quiet_high_m_ = onset_m;
    }
  }
}

void ControlLaw::set_quiet_depth(float depth_m) {
  quiet_low_m_ = depth_m - quiet_band_m_;
  quiet_high_m_ = depth_m + quiet_band_m_;
}

Proposal ControlLaw::decide(const Sample& sample, bool is_suspect, const MeshView& view) {
  publication_.tag = make_sample_tag(sample.time_ms);
  update_fields(sample, is_suspect, view);
  Proposal proposal{.reason = view.has_downstream_state ? Reason::kMesh : Reason::kLocal};
  if (!is_suspect) {
    owner_->decide(sample, view, proposal, publication_);
  }
  return proposal;
}

}  // namespace stormmesh
