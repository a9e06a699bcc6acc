// The part of the control law that only an owner has: its reach and its actuators.
#pragma once

#include <cstdint>

#include "controller/arena.h"
#include "controller/control/gate_driver.h"
#include "controller/control/pump_driver.h"
#include "controller/control/reach_estimator.h"
#include "controller/exchange.h"
#include "protocol/site_config.h"

namespace stormmesh {

class OwnerLaw {
 public:
  OwnerLaw(const SiteConfig& config, Arena& arena);

  void update_fields(const Sample& sample, const MeshView& view, Publication& publication);
  float get_depth_m() const { return estimator_.get_state().depth_m; }

  // Actuator sites only, after update_fields() of the same sample.
  void decide(const Sample& sample, const MeshView& view, Proposal& proposal, Publication& publication);

  void set_unavailable(ActuatorMask actuators) {
    returned_ = unavailable_ & ~actuators;
    unavailable_ = actuators;
  }

 private:
  void drive_actuators(ReleasePlan& plan, const Sample& sample, Proposal& proposal, DriveResult& result);
  // Returns whether one stays open.
  bool close_diversions(const Sample& sample, Proposal& proposal) const;

  ReachConstants reach_;
  ReachEstimator estimator_;
  int64_t decided_at_ms_ = kNeverMs;
  GateDriver* gate_driver_ = nullptr;  // Null without gates.
  PumpDriver pump_driver_;
  ActuatorMask gates_ = 0;
  ActuatorMask pumps_ = 0;
  ActuatorMask diversions_ = 0;
  ActuatorMask unavailable_ = 0;
  ActuatorMask returned_ = 0;  // Available again since the last decision.
};

}  // namespace stormmesh
