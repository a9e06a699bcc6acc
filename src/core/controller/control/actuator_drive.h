// What the gate and pump drivers have in common.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

#include "core/protocol/site_io.h"
#include "core/protocol/units.h"

namespace stormmesh {

inline constexpr float kSecondsPerHour = 3600;
inline constexpr float kNegligibleFlowM3s = 0.002F;

template <typename Visitor>
void visit_actuators(ActuatorMask mask, Visitor visitor) {
  for (unsigned bits = mask; bits != 0; bits &= bits - 1) {
    visitor(static_cast<size_t>(std::countr_zero(bits)));
  }
}

// Each driver adds its own part.
struct DriveResult {
  float flow_m3s = 0;              // Once the new settings are reached.
  float mean_flow_m3s = 0;         // The same, with pumps averaged over their cycles.
  float min_allocation_m3s = 0;    // The equipment cannot release under a smaller allocation.
  float drain_demand_m3s = 0;      // The allocation that a weir needs to pass its goal.
  bool is_holding = false;         // The actuators pass less than they would by themselves.
  bool is_blocking_river = false;  // Those to the river do, above the dry range.
  bool is_safety = false;          // The flood level keeps the release above the allocation.
  bool is_still_closing = false;   // The release is above the allocation until the equipment has caught up.
  bool is_out_of_starts =
      false;  // P4 requires a stop after which no pump could start before the well is full.
};

}  // namespace stormmesh
