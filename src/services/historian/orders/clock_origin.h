// Relates the historian's clock, which takes the date at each start, to a monotonic clock that outlasts it.
#pragma once

#include <cstdint>

namespace stormmesh {

struct ClockOrigin {
  uint64_t id = 0;        // Of the monotonic clock. It changes when the machine boots.
  int64_t offset_ms = 0;  // The historian's clock minus that one.
};

}  // namespace stormmesh
