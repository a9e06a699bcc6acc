// The regions of a site's disk. Each starts on a sector boundary, so a torn write damages only one.
#pragma once

#include <cstdint>

#include "core/protocol/record.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

inline constexpr uint64_t kSectorSize = 512;
inline constexpr uint64_t kSpoolSlotSize = 96;

inline constexpr uint64_t kDiskPageSize = 4096;  // A host fails reads and writes in these units.

// The entries of the superblock, from the start of either copy. The first copy is the first sector.
inline constexpr uint64_t kLogHeaderOffset = 0;
inline constexpr uint64_t kGenerationOffset = 48;
inline constexpr uint64_t kLockoutCopyOffset = 64;
inline constexpr uint64_t kCalibrationOffset = kSectorSize / 2;
// Releases up to 839d36b kept pumps' starts in the 128 bytes before the next entry.
inline constexpr uint64_t kDriftVerdictOffset = kSectorSize * 7 / 8;
inline constexpr uint64_t kHiddenRangeOffset = kDriftVerdictOffset - 32;
inline constexpr uint64_t kPlcStartCountOffset = kDriftVerdictOffset - 8;
inline constexpr uint64_t kSensorVerdictOffset = kDriftVerdictOffset + 16;
inline constexpr uint64_t kSpikeVerdictOffset = kSensorVerdictOffset + 16;
inline constexpr uint64_t kStuckVerdictOffset = kSpikeVerdictOffset + 16;

inline constexpr uint64_t kSpoolOffset = kSectorSize;
// The last sector of the smallest spool that commissioning makes. The spool leaves out the slots that overlap
// it, so a disk from before the second copy needs no more space, and none of its regions moves.
inline constexpr uint64_t kSecondSuperblockOffset = 3 * kDiskPageSize;

constexpr uint64_t round_up_to_sector(uint64_t size) {
  return (size + kSectorSize - 1) / kSectorSize * kSectorSize;
}

constexpr uint64_t get_log_offset(const LogConfig& config) {
  return kSpoolOffset + round_up_to_sector(config.spool_capacity * kSpoolSlotSize);
}

constexpr uint64_t get_disk_size(const LogConfig& config) {
  return get_log_offset(config) + config.record_capacity * uint64_t{kLogSlotSize};
}

// At a gateway.
constexpr uint64_t get_replica_offset(const LogConfig& config) {
  return round_up_to_sector(get_disk_size(config));
}

}  // namespace stormmesh
