#pragma once

#include "core/protocol/site_io.h"

namespace stormmesh {

// Below this, a pump's speed feedback may be only the offset and the noise of its transmitter.
inline constexpr float kMinRunningPosition = 0.05F;
// The shortest plausible time from one start to the next.
inline constexpr Duration kMinPumpCycle{120'000};

constexpr bool is_pump_running(const ActuatorReading& reading) {
  return reading.is_driven ? reading.target > 0 : reading.target >= kMinRunningPosition;
}

// Whether `reading` counts more starts than the pump can have made since `time_ms`, which proves that the I/O
// module has retained earlier ones.
constexpr bool counts_starts_before(const ActuatorReading& reading, int64_t time_ms) {
  const Duration span{reading.run_state_since_ms - time_ms};
  return reading.starts_in_last_hour > (span > Duration(0) ? 1 + span / kMinPumpCycle : 0);
}

}  // namespace stormmesh
