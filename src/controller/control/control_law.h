// Max-pressure control of one site: from samples and the mesh's view to settings and figures.
#pragma once

#include <cmath>

#include "controller/control/gate_driver.h"
#include "controller/control/pump_driver.h"
#include "controller/control/reach_estimator.h"
#include "controller/exchange.h"
#include "protocol/site_config.h"

namespace stormmesh {

class ControlLaw {
 public:
  // `config` must outlive the law.
  explicit ControlLaw(const SiteConfig& config);

  // For every sample. `is_suspect` means that the depth reading cannot be trusted.
  void observe(const Sample& sample, bool is_suspect, const MeshView& view) {
    publication_.tag = make_sample_tag(sample.time_ms);
    if (is_quiet(sample) && !is_suspect) {
      return;
    }
    update_figures(sample, is_suspect, view);
  }
  // Whether observe() would read its `view`.
  bool needs_view(const Sample& sample) const { return !is_quiet(sample) && config_.is_owner; }
  // A reading between these two confirms the published figures.
  float get_quiet_low_m() const { return quiet_low_m_; }
  float get_quiet_high_m() const { return quiet_high_m_; }

  // Actuator sites only, after observe() of the same sample. A setting equal to the actuator's
  // present target asks for no command.
  Proposal decide(const Sample& sample, const MeshView& view);
  // After each decide().
  void commit(const Commitment& commitment);

  const Publication& get_publication() const { return publication_; }

 private:
  bool is_quiet(const Sample& sample) const {
    return sample.depth_m < quiet_high_m_ && sample.depth_m > quiet_low_m_;
  }
  void update_figures(const Sample& sample, bool is_suspect, const MeshView& view);
  // Returns whether the release stays above the holding until the equipment has caught up.
  bool drive_actuators(ReleasePlan plan, const Sample& sample, Proposal& proposal);

  Publication publication_;
  float quiet_low_m_ = INFINITY;
  float quiet_high_m_ = -INFINITY;
  const SiteConfig& config_;

  ReachEstimator estimator_;
  int64_t decided_at_ms_ = kNeverMs;
  bool is_suspect_ = false;
  ActuatorMask gates_ = 0;
  ActuatorMask pumps_ = 0;
  ActuatorMask diversions_ = 0;
  ActuatorMask unavailable_ = 0;
  ActuatorMask was_unavailable_ = 0;
  PumpDriver pump_driver_;
  GateDriver gate_driver_;
};

}  // namespace stormmesh
