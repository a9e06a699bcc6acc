#pragma once

namespace stormmesh {

// Leaves the core's resources to its other hardware thread for some cycles.
inline void pause_spin_loop() {
#ifdef __x86_64__
  __builtin_ia32_pause();
#endif
}

}  // namespace stormmesh
