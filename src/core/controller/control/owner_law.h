// The part of the control law that only an owner has: its reach and its actuators.
#pragma once

#include <cstdint>

#include "core/controller/arena.h"
#include "core/controller/control/demand.h"
#include "core/controller/control/gate_driver.h"
#include "core/controller/control/handover_policy.h"
#include "core/controller/control/outlet_gauges.h"
#include "core/controller/control/pump_driver.h"
#include "core/controller/control/rain_permit.h"
#include "core/controller/control/reach_estimator.h"
#include "core/controller/control/refill_monitor.h"
#include "core/controller/exchange.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

class OwnerLaw {
 public:
  OwnerLaw(const SiteConfig& config, Arena& arena);

  // For a sample between two decisions.
  void observe(const Sample& sample, const MeshView& view) {
    OutletGauges::Readings readings;
    estimator_.update(reach_, outlet_gauges_.remove_spikes(sample, readings), view.upstream);
  }
  void restore_state(const EventLog& log, const Sample& sample);
  void log_permit(EventLog& log) { permit_.log_state(log); }
  void update_handover(const Sample& sample, const MeshView& view);
  // In place of update_handover and decide while the mesh rests.
  void rest(int64_t time_ms) {
    permit_.rest(time_ms);
    handover_policy_.record_rest();
  }
  ActuatorMask get_handover_mask() const { return handover_policy_.is_handed_over() ? ~ActuatorMask{0} : 0; }
  // Once in each kActionPeriod, whether or not the site has actuators.
  void decide(const Sample& raw_sample, const MeshView& view, Proposal& proposal, Publication& publication);

  const ReachState& get_state() const { return estimator_.get_state(); }
  PermitState get_permit_state() const { return permit_.get_state(); }
  bool has_dry_inflow() const;
  int64_t get_next_decision_ms() const { return decided_at_ms_ + kActionPeriod.count(); }

  void set_unavailable(ActuatorMask actuators) {
    returned_ = unavailable_ & ~actuators;
    unavailable_ = actuators;
  }

 private:
  // The actuators that release toward one destination.
  struct Outlet {
    ReleaseGovernor* governor = nullptr;  // Null without actuators.
    GateDriver* gate_driver = nullptr;    // Null without gates.
    PumpDriver pump_driver;
    ActuatorMask gates = 0;
    ActuatorMask pumps = 0;
    ActuatorMask worn_gates = 0;  // Those whose wear is followed: the last that were available.
  };

  DriveResult drive_actuators(const Sample& sample, ReleasePlan plan, float elapsed_s, Proposal& proposal);
  DriveResult drive_outlet(Outlet& outlet, const Sample& sample, ReleasePlan plan, float elapsed_s,
                           Proposal& proposal);
  OutletRange measure_outlet(const Sample& sample, const MeshView& view, const DriveResult& result,
                             Pressure pressure) const;
  Urgency detect_urgency(Pressure pressure) const;

  ReachConstants reach_;
  OutletGauges outlet_gauges_;
  ReachEstimator estimator_;
  Market market_;
  RainPermit permit_;
  HandoverPolicy handover_policy_;
  RefillMonitor refill_monitor_;
  int64_t decided_at_ms_ = kNeverMs;

  Outlet sewer_;
  Outlet river_;
  ActuatorMask unavailable_ = 0;
  ActuatorMask returned_ = 0;  // Available again since the last decision.
};

}  // namespace stormmesh
