// Turns a release plan into starts and stops of a site's fixed-speed pumps. Their mean flow follows
// the plan, and they take turns so that each stays within its starts per hour.
#pragma once

#include "controller/control/release_plan.h"

namespace stormmesh {

class PumpDriver {
 public:
  void drive(const DriveInput& input, ActuatorMask pumps, Proposal& proposal, DriveResult& result);

 private:
  bool can_stay_idle(const DriveInput& input, ActuatorMask pumps, float credit_m3) const;
  void switch_pumps(const DriveInput& input, ActuatorMask pumps, Proposal& proposal, DriveResult& result);
  float compute_usable_m3(const ReachState& state) const {
    return (state.depth_m - stop_depth_m_) * state.area_m2;
  }

  // The volume that the plan has allowed and the pumps have not lifted, from 0 to one cycle's volume.
  // A pump starts when it is full and stops when it is empty.
  float credit_m3_ = 0;
  // As of the last call of switch_pumps.
  float cycle_volume_m3_ = 0;
  float stop_depth_m_ = 0;
  bool is_safety_ = false;
};

}  // namespace stormmesh
