#include "core/controller/event_log/superblock.h"

#include <algorithm>
#include <array>
#include <optional>

#include "core/controller/disk_reads.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/protocol/checksum.h"
#include "core/protocol/wire.h"

namespace stormmesh {
namespace {

constexpr uint32_t kGenerationSeed = 0x53425001;  // "SBP", version 1.
using GenerationEntry = std::array<uint8_t, kChecksumSize + sizeof(uint32_t)>;

struct Copy {
  uint64_t offset = 0;
  bool is_readable = false;
  std::optional<uint32_t> generation;
};

// Without a generation, the first copy is that of a new or older disk, and the second does not exist.
std::array<Copy, 2> read_copies(Disk& disk) {
  std::array<Copy, 2> copies{{{0}, {kSecondSuperblockOffset}}};
  for (Copy& copy : copies) {
    GenerationEntry entry;
    copy.is_readable = read_with_retries(disk, copy.offset + kGenerationOffset, entry);
    if (copy.is_readable && is_block_intact(entry, kGenerationSeed)) {
      copy.generation = WireReader(std::span(entry).subspan<kChecksumSize>()).read<uint32_t>();
    }
  }
  if (copies[0].is_readable && !copies[0].generation && !copies[1].generation) {
    copies[0].generation = 0;
  }
  return copies;
}

bool is_current(const Copy& copy, const std::array<Copy, 2>& copies) {
  return copy.generation && copy.generation == std::max(copies[0].generation, copies[1].generation);
}

bool write_generation(Disk& disk, const Copy& copy, uint32_t generation) {
  GenerationEntry entry;
  WireWriter{std::span(entry).subspan<kChecksumSize>()}.write(generation);
  seal_block(entry, kGenerationSeed);
  return disk.write(copy.offset + kGenerationOffset, entry);
}

}  // namespace

EntryState read_superblock_entry(Disk& disk, uint64_t offset, std::span<uint8_t> entry, uint32_t seed,
                                 std::source_location location) {
  const std::array<Copy, 2> copies = read_copies(disk);
  EntryState state = EntryState::kUnreadable;
  for (const Copy& copy : copies) {
    if (is_current(copy, copies) && read_with_retries(disk, copy.offset + offset, entry)) {
      if (is_block_intact(entry, seed)) {
        return EntryState::kIntact;
      }
      state = EntryState::kEmpty;
    }
  }
  if (state == EntryState::kUnreadable) {
    report_failed_read(offset, entry.size(), location);
  }
  return state;
}

bool write_superblock_entry(Disk& disk, uint64_t offset, std::span<uint8_t> entry, uint32_t seed) {
  seal_block(entry, seed);
  const std::array<Copy, 2> copies = read_copies(disk);
  const auto write_copy = [&](const Copy& copy) {
    return is_current(copy, copies) && disk.write(copy.offset + offset, entry);
  };
  const std::array is_written{write_copy(copies[0]), write_copy(copies[1])};
  if (is_written[0] == is_written[1]) {
    return is_written[0];
  }
  const Copy& written = copies[is_written[0] ? 0 : 1];
  return write_generation(disk, written, written.generation.value_or(0) + 1);
}

bool repair_superblock(Disk& disk, uint64_t log_offset) {
  const std::array<Copy, 2> copies = read_copies(disk);
  const bool is_first_current = is_current(copies[0], copies);
  if (log_offset <= kSecondSuperblockOffset || (is_first_current && is_current(copies[1], copies))) {
    return is_first_current;
  }
  const Copy& source = copies[is_first_current ? 0 : 1];
  const Copy& target = copies[is_first_current ? 1 : 0];
  std::array<uint8_t, kSectorSize> sector;
  // An unreadable copy may be the newer one.
  if (!source.generation || !target.is_readable || !read_with_retries(disk, source.offset, sector)) {
    return false;
  }
  // The source's generation precedes the target's, and the target's follows its entries.
  std::ranges::fill(std::span(sector).subspan(kGenerationOffset, sizeof(GenerationEntry)), 0);
  return write_generation(disk, source, *source.generation) && disk.write(target.offset, sector) &&
         disk.sync() && write_generation(disk, target, *source.generation);
}

}  // namespace stormmesh
