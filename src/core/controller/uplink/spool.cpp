#include "core/controller/uplink/spool.h"

#include <algorithm>
#include <array>
#include <bit>

#include "core/controller/disk_reads.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/protocol/checksum.h"

namespace stormmesh {
namespace {

constexpr uint32_t kSlotSeed = 0x53505302;  // "SPS", version 2.

// The spool has no header of its own, which would double the pages that a sync writes. The newest slot says
// which slots were in use when it was written.
struct [[gnu::packed]] SlotHeader {
  uint32_t checksum = 0;
  uint32_t serial = 0;         // Counts the appends of all boots, and may wrap.
  uint16_t earlier_count = 0;  // The items in the spool before this one.
  uint8_t item_size = 0;
};

struct [[gnu::packed]] Slot {
  SlotHeader header;
  SpoolBuffer item;

  // The bytes up to the end of the item.
  std::span<uint8_t> get_block() {
    return {reinterpret_cast<uint8_t*>(this), sizeof header + header.item_size};
  }
};
static_assert(sizeof(Slot) < kSpoolSlotSize);

// The slots that overlap the second copy of the superblock have no index.
constexpr uint32_t kFirstOmittedSlot = (kSecondSuperblockOffset - kSpoolOffset) / kSpoolSlotSize;
constexpr uint32_t kOmittedSlotCount =
    (kSecondSuperblockOffset + kSectorSize - kSpoolOffset + kSpoolSlotSize - 1) / kSpoolSlotSize -
    kFirstOmittedSlot;
// The slots that overlap one page, and the next one.
constexpr uint32_t kMaxAttemptedSlotCount = kDiskPageSize / kSpoolSlotSize + 3;

uint64_t get_slot_offset(uint32_t slot_index) {
  return kSpoolOffset +
         (slot_index + (slot_index < kFirstOmittedSlot ? 0 : kOmittedSlotCount)) * kSpoolSlotSize;
}

bool read_slot_bytes(Disk& disk, uint64_t offset, Slot& slot) {
  return read_with_retries(disk, offset, {reinterpret_cast<uint8_t*>(&slot), sizeof slot});
}

bool is_slot_intact(Slot& slot) {
  return slot.header.item_size <= kMaxItemSize && is_block_intact(slot.get_block(), kSlotSeed);
}

bool read_slot(Disk& disk, uint64_t offset, Slot& slot) {
  return read_slot_bytes(disk, offset, slot) && is_slot_intact(slot);
}

// An item ends with its authentication tag, so this byte is uniformly distributed.
uint8_t get_fingerprint(std::span<const uint8_t> item) { return item.empty() ? 0 : item.back(); }

}  // namespace

uint32_t count_spool_slots(const LogConfig& config) {
  return config.spool_capacity -
         (std::clamp(config.spool_capacity, kFirstOmittedSlot, kFirstOmittedSlot + kOmittedSlotCount) -
          kFirstOmittedSlot);
}

std::span<const uint8_t> read_spool_slot(Disk& disk, uint32_t slot_index, SpoolBuffer& buffer) {
  Slot slot;
  if (!read_slot(disk, get_slot_offset(slot_index), slot)) {
    return {};
  }
  buffer = slot.item;
  return std::span(buffer).first(slot.header.item_size);
}

Spool::Spool(const SiteConfig& config, Arena& arena, Disk& disk)
    : capacity_(count_spool_slots(config.log)),
      fingerprints_(arena.create_array<uint8_t>(std::min(std::bit_ceil(capacity_), kMaxFingerprintCount))),
      disk_(disk) {}

// Items that were committed after the last append are adopted too. Sending them again does no harm.
void Spool::recover() {
  for (uint32_t index = 0; index < capacity_; ++index) {
    Slot slot;
    if (!read_slot_bytes(disk_, get_slot_offset(index), slot)) {
      bad_slot_index_ = index;
    } else if (is_slot_intact(slot) &&
               (end_ == 0 || static_cast<int32_t>(slot.header.serial - next_serial_) >= 0)) {
      next_serial_ = slot.header.serial + 1;
      end_ = std::min<uint32_t>(slot.header.earlier_count + 1, capacity_);
      begin_slot_ = (index + 1 + capacity_ - end_) % capacity_;
    }
  }
  for (uint32_t index = get_fingerprinted_begin(); index < end_; ++index) {
    SpoolBuffer buffer;
    get_fingerprint_entry(index) = get_fingerprint(read(index, buffer));
  }
}

// From the top down, so that an interrupted call overwrites only slots that it has copied.
void Spool::relocate_wrapped_items() {
  recover();
  for (uint32_t slot_index = capacity_; slot_index-- > 0;) {
    Slot slot;
    if (!read_slot(disk_, get_slot_offset(slot_index), slot)) {
      continue;
    }
    if (const uint32_t index = slot.header.serial - (next_serial_ - end_);
        index < end_ && get_slot_index(index) > slot_index) {
      needs_flush_ |= disk_.write(get_slot_offset(get_slot_index(index)), slot.get_block());
    }
  }
  flush();
}

// A slot that fails keeps its index, so that the newest slot's count still spans the items before it. It is
// uploaded as an empty item, or as the older item that it holds.
bool Spool::append(std::span<const uint8_t> item) {
  const uint32_t attempt_count = std::min(get_free_count(), has_failed_ ? 1 : kMaxAttemptedSlotCount);
  for (uint32_t skipped_count = 0; skipped_count < attempt_count; ++skipped_count) {
    if (write_slot(skipped_count, item)) {
      end_ += skipped_count;
      get_fingerprint_entry(end_++) = get_fingerprint(item);
      next_serial_ += skipped_count + 1;
      needs_flush_ = true;
      return true;
    }
  }
  has_failed_ = has_failed_ || attempt_count > 0;
  return false;
}

// Writes the slot that is `skipped_count` after the end, and returns whether it can be read back.
bool Spool::write_slot(uint32_t skipped_count, std::span<const uint8_t> item) {
  Slot slot;
  slot.header = {0, next_serial_ + skipped_count, static_cast<uint16_t>(get_count() + skipped_count),
                 static_cast<uint8_t>(item.size())};
  std::ranges::copy(item, slot.item.begin());
  seal_block(slot.get_block(), kSlotSeed);
  const uint32_t slot_index = get_slot_index(end_ + skipped_count);
  const uint64_t offset = get_slot_offset(slot_index);
  if (!disk_.write(offset, slot.get_block()) || !read_slot_bytes(disk_, offset, slot)) {
    return false;
  }
  if (skipped_count > 0) {
    bad_slot_index_ = get_slot_index(end_);
  } else if (slot_index == bad_slot_index_) {
    bad_slot_index_ = kNoSlot;
  }
  return true;
}

std::span<const uint8_t> Spool::read(uint32_t index, SpoolBuffer& buffer) const {
  return read_spool_slot(disk_, get_slot_index(index), buffer);
}

bool Spool::contains(std::span<const uint8_t> item, uint32_t first_index) const {
  SpoolBuffer buffer;
  for (uint32_t index = std::max(first_index, get_fingerprinted_begin()); index < end_; ++index) {
    if (get_fingerprint_entry(index) == get_fingerprint(item) &&
        std::ranges::equal(read(index, buffer), item)) {
      return true;
    }
  }
  return false;
}

void Spool::release(uint32_t index) {
  begin_slot_ = get_slot_index(index);
  begin_ = index;
}

void Spool::probe_disk() {
  has_failed_ = std::ranges::none_of(std::array{end_, end_ + capacity_ / 2}, [&](uint32_t index) {
    return disk_.write(get_slot_offset(get_slot_index(index)) + sizeof(Slot), std::array<uint8_t, 1>{});
  });
}

void Spool::flush() {
  if (needs_flush_) {
    // After a failure the copies are only less durable: the sender of each still holds it.
    disk_.sync();
    needs_flush_ = false;
  }
}

}  // namespace stormmesh
