// The parameters of the control law. A scenario's [control] table sets them by name; docs/control.md
// explains each.
#pragma once

namespace stormmesh {

struct ControlTuning {
  float proportional_band = 0.1F;
};

}  // namespace stormmesh
