// P4, part 4: bounds a site's release, through gates and pumps alike, by its allocation and by the inflow
// that a full reach may pass, whatever the law proposes. It keeps the account that docs/promises.md defines,
// from estimates and with margins.
#pragma once

#include <algorithm>

#include "core/controller/control/exemption_window.h"
#include "core/controller/control/inflow_meter.h"
#include "core/controller/control/release_plan.h"

namespace stormmesh {

class ReleaseGovernor {
 public:
  ReleaseGovernor(const SiteConfig& config, ActuatorMask actuators);

  // Adds the part of P4's metering tolerance that the governor uses.
  static float add_tolerance(float flow_m3s);
  // Removes the part that it leaves for the errors of its estimates.
  static float remove_tolerance(float flow_m3s);

  // For a boot that does not know what an earlier one has spent. Returns the excess that it assumes.
  float spend_tolerance() { return excess_m3_ = burst_m3_; }
  // Once for each decision.
  void record_release(const DriveInput& input, const Release& release);

  // The reach may pass its inflow.
  bool is_full() const { return is_full_; }
  // The level alone shows that, so it holds in every alignment of P4's minutes.
  bool is_in_band() const { return is_in_band_; }
  // The level is at the flood level or over a crest.
  bool is_overfull() const { return is_overfull_; }
  // Errs low.
  float get_inflow_m3s() const { return std::max(meter_.get_inflow_m3s(), window_.get_mean_inflow_m3s()); }
  // The largest flow that keeps the excess volume within its tolerance until the equipment has acted on it.
  float get_max_flow_m3s() const { return backed_m3s_ + spare_m3_ / (InflowMeter::kMeteringTimeS / 2); }
  // The excess has used its whole tolerance.
  bool is_spent() const { return excess_m3_ > 0 && spare_m3_ == 0; }
  bool has_excess() const { return excess_m3_ > 0; }

 private:
  void detect_full_reach(const DriveInput& input, const Release& release);

  float stroke_s_ = 0;
  float burst_m3_ = 0;
  InflowMeter meter_;
  ExemptionWindow window_;
  float excess_m3_ = 0;
  float initial_position_ = 1;  // When the release was last backed.
  float peak_surplus_m3s_ = 0;  // Since then.
  float backed_m3s_ = 0;        // Now, with the tolerance.
  float spare_m3_ = 0;          // What `excess_m3_` leaves of its tolerance.
  bool has_backflow_ = false;
  bool is_in_band_ = false;
  bool is_full_ = false;
  bool is_overfull_ = false;
};

}  // namespace stormmesh
