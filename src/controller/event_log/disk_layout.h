// The regions of a site's disk. Each starts on a sector boundary, so a torn write damages only one.
#pragma once

#include <cstdint>

#include "protocol/record.h"
#include "protocol/site_config.h"

namespace stormmesh {

inline constexpr uint64_t kSectorSize = 512;
inline constexpr uint64_t kSpoolSlotSize = 96;

struct DiskLayout {
  static constexpr uint64_t kLogHeaderOffset = 0;
  static constexpr uint64_t kSpoolHeaderOffset = kSectorSize;
  static constexpr uint64_t kRoutesOffset = 2 * kSectorSize;
  uint64_t spool_offset = 0;
  uint64_t log_offset = 0;
  uint64_t size = 0;
};

constexpr DiskLayout get_disk_layout(const LogConfig& config) {
  const auto round_up = [](uint64_t size) { return (size + kSectorSize - 1) / kSectorSize * kSectorSize; };
  const uint64_t spool_offset = DiskLayout::kRoutesOffset + round_up(config.city_site_count);
  const uint64_t log_offset = spool_offset + round_up(config.spool_capacity * kSpoolSlotSize);
  return {spool_offset, log_offset, log_offset + config.record_capacity * uint64_t{kLogSlotSize}};
}

}  // namespace stormmesh
