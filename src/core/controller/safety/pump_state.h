#pragma once

#include "core/protocol/site_io.h"

namespace stormmesh {

// Below this, a pump's speed feedback may be only the offset and the noise of its transmitter.
inline constexpr float kMinRunningPosition = 0.05F;

constexpr bool is_pump_running(const ActuatorReading& reading) {
  return reading.is_driven ? reading.target > 0 : reading.target >= kMinRunningPosition;
}

}  // namespace stormmesh
