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

uint64_t get_slot_offset(uint32_t slot_index) { return kSpoolOffset + slot_index * kSpoolSlotSize; }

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

std::span<const uint8_t> read_spool_slot(Disk& disk, uint32_t slot_index, SpoolBuffer& buffer) {
  Slot slot;
  if (!read_slot(disk, get_slot_offset(slot_index), slot)) {
    return {};
  }
  buffer = slot.item;
  return std::span(buffer).first(slot.header.item_size);
}

Spool::Spool(const SiteConfig& config, Arena& arena, Disk& disk)
    : capacity_(config.log.spool_capacity),
      fingerprints_(arena.create_array<uint8_t>(std::min(std::bit_ceil(capacity_), kMaxFingerprintCount))),
      disk_(disk) {}

// Items that were committed after the last append are adopted too. Sending them again does no harm.
void Spool::recover() {
  for (uint32_t index = 0; index < capacity_; ++index) {
    Slot slot;
    if (!read_slot_bytes(disk_, get_slot_offset(index), slot)) {
      first_slot_ = index < std::min<uint32_t>(capacity_ / 2, UINT16_MAX) ? index + 1 : first_slot_;
      begin_slot_ = end_ == 0 ? first_slot_ : begin_slot_;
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

bool Spool::append(std::span<const uint8_t> item) {
  Slot slot;
  slot.header = {0, next_serial_, static_cast<uint16_t>(get_count()), static_cast<uint8_t>(item.size())};
  std::ranges::copy(item, slot.item.begin());
  const std::span<uint8_t> block = slot.get_block();
  seal_block(block, kSlotSeed);
  if (get_free_count() == 0) {
    return false;
  }
  if (!disk_.write(get_slot_offset(get_slot_index(end_)), block)) {
    has_failed_ = true;
    return false;
  }
  get_fingerprint_entry(end_++) = get_fingerprint(item);
  ++next_serial_;
  needs_flush_ = true;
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
  // An empty spool starts again at its first slot, so a quiet site touches few pages.
  begin_slot_ = index == end_ ? first_slot_ : (begin_slot_ + (index - begin_)) % capacity_;
  begin_ = index;
}

void Spool::probe_disk() {
  has_failed_ = !disk_.write(get_slot_offset(get_slot_index(end_)) + sizeof(Slot), std::array<uint8_t, 1>{});
}

void Spool::flush() {
  if (needs_flush_) {
    // After a failure the copies are only less durable: the sender of each still holds it.
    disk_.sync();
    needs_flush_ = false;
  }
}

}  // namespace stormmesh
