// Max-pressure control of one site: from samples and the mesh's view to settings and fields.
#pragma once

#include <cmath>

#include "core/controller/arena.h"
#include "core/controller/control/owner_law.h"
#include "core/controller/control/rain_intensity.h"
#include "core/controller/control/wake_monitor.h"
#include "core/controller/exchange.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

class ControlLaw {
 public:
  // `config` must outlive the law.
  ControlLaw(const SiteConfig& config, Arena& arena);

  // For every sample. `is_suspect` means that the depth reading cannot be trusted.
  void observe(const Sample& sample, bool is_suspect, const MeshView& view) {
    publication_.tag = make_sample_tag(sample.get_true_time_ms());
    if (is_suspect || !is_quiet(sample)) {
      update_fields(sample, is_suspect, view);
    }
    publish_rain(sample);
  }
  // Whether observe() would read its `view`.
  bool needs_view(const Sample& sample) const { return !is_quiet(sample) && owner_ != nullptr; }
  // A reading between these two confirms the published fields.
  float get_quiet_low_m() const { return quiet_low_m_; }
  float get_quiet_high_m() const { return quiet_high_m_; }

  // Returns whether the site has a cause to keep the mesh awake. Call it before each decide() or rest(), or
  // at a site without actuators before each observe().
  bool check_wake_causes(const Sample& sample, bool is_suspect, bool is_spilling) {
    const bool has_rain = rain_monitor_ != nullptr && rain_monitor_->check_rain(sample);
    return level_monitor_.check_level(config_, sample, is_suspect, is_spilling) || has_rain;
  }
  const LevelWakeMonitor& get_level_monitor() const { return level_monitor_; }
  // These two replace an owner's observe() and decide() while the mesh rests.
  void observe_at_rest(const Sample& sample) { publish_rain(sample); }
  Proposal rest(const Sample& sample);

  // Before the first decide() of a boot: takes the gates' wear of the last hour, and the permit, from `log`.
  void restore_state(const EventLog& log, const Sample& sample) { owner_->restore_state(log, sample); }
  // After each decide().
  void log_permit(EventLog& log) { owner_->log_permit(log); }
  // Before each decide(). Without it the law never leaves its actuators to the hardware.
  void update_handover(const Sample& sample, const MeshView& view) { owner_->update_handover(sample, view); }
  // Actuator sites only, in place of observe().
  Proposal decide(const Sample& sample, bool is_suspect, const MeshView& view);
  // After each decide(): the actuators that are locked out, overridden or stuck.
  void set_unavailable(ActuatorMask actuators) { owner_->set_unavailable(actuators); }

  PermitState get_permit_state() const { return owner_->get_permit_state(); }
  bool has_dry_inflow() const { return owner_ == nullptr || owner_->has_dry_inflow(); }
  const Publication& get_publication() const { return publication_; }

 private:
  bool is_quiet(const Sample& sample) const {
    return sample.depth_m < quiet_high_m_ && sample.depth_m > quiet_low_m_;
  }
  void publish_rain(const Sample& sample) {
    if (rain_intensity_ != nullptr) {
      publication_.rain_level = rain_intensity_->update_level(sample);
    }
  }
  void update_fields(const Sample& sample, bool is_suspect, const MeshView& view);
  void run_owner_law(const Sample& sample, const MeshView& view, Proposal& proposal);
  void set_quiet_depth(float depth_m);

  Publication publication_;
  float quiet_low_m_ = INFINITY;
  float quiet_high_m_ = -INFINITY;
  OwnerLaw* owner_;                // Null at a relay.
  RainIntensity* rain_intensity_;  // Null unless the site publishes a gauge.
  RainWakeMonitor* rain_monitor_;  // Null without a gauge.
  LevelWakeMonitor level_monitor_;
  const SiteConfig& config_;
};

}  // namespace stormmesh
