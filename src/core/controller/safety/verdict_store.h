// P1: keeps the verdicts on a level sensor across boots. Reaching one again takes minutes, dry weather or a
// level switch, and the guard would act on the sensor meanwhile.
#pragma once

#include <array>
#include <cstdint>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/event_log/superblock.h"
#include "core/controller/safety/drift_monitor.h"
#include "core/controller/safety/spike_filter.h"
#include "core/controller/safety/switch_check.h"
#include "core/protocol/checksum.h"
#include "core/protocol/wire.h"

namespace stormmesh {

// `Verdict` is stored as it is, at `DiskOffset` in the superblock, under a checksum from `Seed`.
template <typename Verdict, uint64_t DiskOffset, uint32_t Seed>
class VerdictStore {
 public:
  // The default, if the disk holds no verdict.
  Verdict read_verdict(Disk& disk) {
    if (Block block; read_superblock_entry(disk, DiskOffset, block, Seed) == EntryState::kIntact) {
      stored_ = WireReader(std::span<const uint8_t>(block).subspan(kChecksumSize)).read<Verdict>();
    }
    return stored_;
  }

  const Verdict& get_stored_verdict() const { return stored_; }

  // Writes only a change. After a failure the next call tries again.
  void store_verdict(Disk& disk, Verdict verdict) {
    if (verdict == stored_) {
      return;
    }
    Block block{};
    WireWriter(std::span<uint8_t>(block).subspan(kChecksumSize)).write(verdict);
    if (write_superblock_entry(disk, DiskOffset, block, Seed) && disk.sync()) {
      stored_ = verdict;
    }
  }

 private:
  using Block = std::array<uint8_t, kChecksumSize + sizeof(Verdict)>;

  Verdict stored_;
};

struct SensorVerdict {
  float frozen_m = 0;  // The reading, for ReadingFault::kFrozen.
  ReadingFault reading_fault = ReadingFault::kNone;
  SwitchVerdict switch_verdict = SwitchVerdict::kNone;
  bool is_intermittent = false;
  uint8_t reserved = 0;

  bool operator==(const SensorVerdict&) const = default;
};

static_assert(sizeof(DriftVerdict) == 2 && sizeof(SensorVerdict) == 8 && sizeof(SpikeVerdict) == 6);
using DriftStore = VerdictStore<DriftVerdict, kDriftVerdictOffset, 0x44524601>;     // "DRF", version 1.
using SensorStore = VerdictStore<SensorVerdict, kSensorVerdictOffset, 0x53454E01>;  // "SEN", version 1.
using SpikeStore = VerdictStore<SpikeVerdict, kSpikeVerdictOffset, 0x53504B01>;     // "SPK", version 1.

}  // namespace stormmesh
