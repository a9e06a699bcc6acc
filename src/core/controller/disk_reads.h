// A failed read says nothing about what the disk holds, so it must never count as "nothing stored".
#pragma once

#include <cstdint>
#include <span>

#include "core/controller/invariant.h"
#include "core/controller/platform.h"

namespace stormmesh {

// How often a boot scans its ring before it continues without the slots that stay unreadable.
inline constexpr uint8_t kMaxRingScanCount = 6;

inline bool read_with_retries(Disk& disk, uint64_t offset, std::span<uint8_t> bytes) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (disk.read(offset, bytes)) {
      return true;
    }
  }
  return false;
}

}  // namespace stormmesh
