// A record key in a site's superblock. It is held twice and written in turn, so that a torn write
// leaves an older one. An older key only uploads some records twice, so a write needs neither a sync nor
// success.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/event_log/superblock.h"
#include "core/protocol/checksum.h"
#include "core/protocol/wire.h"

namespace stormmesh {

class KeyCheckpoint {
 public:
  // `index` counts the checkpoints in the superblock.
  explicit KeyCheckpoint(uint8_t index) : next_copy_(2 * index) {}

  // Zero if neither copy is intact, and nullopt if one is unreadable.
  std::optional<RecordKey> read_key(Disk& disk) const {
    RecordKey key;
    for (const unsigned copy : {next_copy_ + 0U, next_copy_ ^ 1U}) {
      Block block;
      const EntryState state = read_superblock_entry(disk, get_offset(copy), block, kSeed);
      if (state == EntryState::kUnreadable) {
        return std::nullopt;
      }
      if (state == EntryState::kIntact) {
        key = std::max(key, WireReader(std::span(block).subspan<kChecksumSize>()).read<RecordKey>());
      }
    }
    return key;
  }

  void write_key(Disk& disk, RecordKey key) {
    Block block;
    WireWriter{std::span(block).subspan<kChecksumSize>()}.write(key);
    write_superblock_entry(disk, get_offset(next_copy_), block, kSeed);
    next_copy_ ^= 1U;
  }

 private:
  static constexpr uint32_t kSeed = 0x41434B01;  // "ACK", version 1.
  using Block = std::array<uint8_t, kChecksumSize + sizeof(RecordKey)>;

  static uint64_t get_offset(unsigned copy) { return kLogHeaderOffset + copy * sizeof(Block); }

  uint8_t next_copy_;
};

}  // namespace stormmesh
