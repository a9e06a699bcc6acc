// The parameters of the control law. A scenario's [control] table sets them by name. docs/control.md
// explains the law, and journal/demand-curves.md and journal/level-hold.md how the defaults were found.
#pragma once

namespace stormmesh {

struct ControlTuning {
  float horizon_s = 3300;       // Sites compare the filling degrees that they would reach in this time.
  float transit_weight = 1;     // The multiple of the water in transit that an offer allows for.
  float inflow_time_s = 90;     // The memory of the estimate of a reach's inflow.
  float approach_time_s = 150;  // The time constant of filling the last free volume.
  float reserve_time_s = 3;     // A full site keeps the inflow of this time as free volume.
  float surge_time_s = 30;      // How far ahead a rising level is extrapolated.
  float gate_deadband = 0.2F;   // A smaller relative change of flow is not commanded.
  float rest_delay_s = 900;     // From the last cause until the mesh may rest; 0 keeps it awake.
};

inline constexpr ControlTuning kDefaultTuning;

}  // namespace stormmesh
