// Turns a release plan into starts and stops of a site's fixed-speed pumps. Their mean flow follows
// the plan, and they take turns so that each stays within its starts per hour.
#pragma once

#include "controller/control/release_plan.h"

namespace stormmesh {

class PumpDriver {
 public:
  DriveResult drive(const DriveInput& input, ActuatorMask pumps, Proposal& proposal);

 private:
  // The volume that the plan has allowed and the pumps have not lifted, from 0 to one cycle's volume.
  // A pump starts when it is full and stops when it is empty.
  float credit_m3_ = 0;
  bool is_safety_ = false;
};

}  // namespace stormmesh
