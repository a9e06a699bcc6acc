#pragma once

#include "city/scenario.h"
#include "protocol/control_tuning.h"

namespace stormmesh {

// The defaults, with the scenario's [control] table applied. Throws InputError for an unknown name
// or a value out of range.
ControlTuning read_control_tuning(const Scenario& scenario);

}  // namespace stormmesh
