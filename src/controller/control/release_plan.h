// What the pressure law asks of a site's actuators in one decision.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <initializer_list>

#include "protocol/units.h"

namespace stormmesh {

constexpr float convert_to_seconds(Duration duration) { return static_cast<float>(duration.count()) / 1000; }

// Bit i stands for the site's actuator i.
using ActuatorMask = uint8_t;

template <typename Visitor>
void visit_actuators(ActuatorMask mask, Visitor visitor) {
  for (unsigned bits = mask; bits != 0; bits &= bits - 1) {
    visitor(static_cast<size_t>(std::countr_zero(bits)));
  }
}

struct ReleasePlan {
  float holding_m3s = 0;  // Only the flood level justifies more.
  float allowed_m3s = 0;  // What pressure permits within the holding.
  float needed_m3s = 0;   // What drains the reach, within `allowed_m3s`.
  float safety_m3s = 0;   // The least release that stops the level short of the safety limit.
  float inflow_m3s = 0;
  float outflow_m3s = 0;
  float depth_m = 0;
  float rise_mps = 0;
  float area_m2 = 1;
  float overshoot_m = 0;  // How far the level is about to rise past the safety limit, if positive.
  float room_m3 = 0;      // Up to the highest level that the law holds; negative above it.

  // The plan for the remaining actuators once others release `flow_m3s`.
  ReleasePlan subtract_flow(float flow_m3s) const {
    ReleasePlan rest = *this;
    for (float* member :
         {&rest.holding_m3s, &rest.allowed_m3s, &rest.needed_m3s, &rest.safety_m3s, &rest.inflow_m3s}) {
      *member = *member > flow_m3s ? *member - flow_m3s : 0;
    }
    return rest;
  }
};

struct DriveResult {
  float flow_m3s = 0;             // Once the new settings are reached.
  bool is_safety = false;         // The flood level keeps the release above the holding.
  bool is_still_closing = false;  // The release is above the holding until the equipment has caught up.
};

}  // namespace stormmesh
