// The small state of a site that is not in its log: checksummed entries at the fixed offsets of
// disk_layout.h, in a sector that is kept twice, in different 4 KiB pages.
//
// Fault model: either copy may be unreadable or unwritable, for a time or for good; a write may be torn. Each
// copy has a generation, and a write that one copy misses raises the other's, so a stale copy is not read.
#pragma once

#include <cstdint>
#include <source_location>
#include <span>

#include "core/controller/disk_reads.h"
#include "core/controller/platform.h"

namespace stormmesh {

enum class EntryState : uint8_t { kIntact, kEmpty, kUnreadable };

// `entry` starts with its checksum from `seed`. Before it returns kUnreadable, it calls report_failed_read.
EntryState read_superblock_entry(Disk& disk, uint64_t offset, std::span<uint8_t> entry, uint32_t seed,
                                 std::source_location location = std::source_location::current());
// Seals `entry` with `seed`. Returns whether a copy has taken it. Does not sync.
bool write_superblock_entry(Disk& disk, uint64_t offset, std::span<uint8_t> entry, uint32_t seed);

// Once at each boot: rewrites a copy that is stale, or that a new or older disk lacks. Returns false if a
// copy stays unusable. A disk whose ring starts at a `log_offset` up to kSecondSuperblockOffset has only one
// copy.
bool repair_superblock(Disk& disk, uint64_t log_offset);

}  // namespace stormmesh
