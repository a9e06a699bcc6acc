// A failed read says nothing about what the disk holds, so it must never count as "nothing stored".
#pragma once

#include <cstdint>
#include <source_location>
#include <span>

#include "core/controller/invariant.h"
#include "core/controller/platform.h"

namespace stormmesh {

inline bool read_with_retries(Disk& disk, uint64_t offset, std::span<uint8_t> bytes) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (disk.read(offset, bytes)) {
      return true;
    }
  }
  return false;
}

// For state without which a boot must neither command nor overwrite it. A failure ends the boot's control;
// see Controller::get_failure.
inline bool read_required_state(Disk& disk, uint64_t offset, std::span<uint8_t> bytes,
                                std::source_location location = std::source_location::current()) {
  return check_invariant(read_with_retries(disk, offset, bytes), offset, bytes.size(), location);
}

}  // namespace stormmesh
