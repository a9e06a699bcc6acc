// The items that a site is uploading, its own and relayed ones: a circular FIFO on its disk. An item stays
// until the historian has committed it, so a record that has left its site survives the loss of that site's
// disk.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "core/controller/arena.h"
#include "core/controller/platform.h"
#include "core/protocol/site_config.h"
#include "core/protocol/upload_item.h"

namespace stormmesh {

// The space for an item in a slot, which the stored format fixes.
using SpoolBuffer = std::array<uint8_t, 84>;
static_assert(kMaxItemSize <= sizeof(SpoolBuffer));

// Fewer than `config.spool_capacity` if the second copy of the superblock lies among them.
uint32_t count_spool_slots(const LogConfig& config);
// The item in a slot of the disk, whether or not it is still in use. Empty if the slot holds none.
std::span<const uint8_t> read_spool_slot(Disk& disk, uint32_t slot_index, SpoolBuffer& buffer);

// Indices count from 0 at each boot.
class Spool {
 public:
  Spool(const SiteConfig& config, Arena& arena, Disk& disk);

  // Adopts the items of the previous boot. Call once, before any append.
  void recover();
  // In place of recover(), for a spool whose capacity may have grown: moves the items from before its wrap
  // to the end, where recover() expects them.
  void relocate_wrapped_items();

  // Passes over the slots of a bad page. False if the spool is full or the disk fails.
  bool append(std::span<const uint8_t> item);
  // Empty if the copy is unreadable. The historian then asks the origin for the records again.
  std::span<const uint8_t> read(uint32_t index, SpoolBuffer& buffer) const;
  // Whether one of the newest kMaxFingerprintCount items, from `first_index` on, equals `item`.
  bool contains(std::span<const uint8_t> item, uint32_t first_index) const;
  // Frees the items below `index`.
  void release(uint32_t index);
  // One sync covers every append since the last call.
  void flush();

  // After a failed append: writes a byte that no slot uses, to see whether the disk has recovered.
  void probe_disk();
  bool has_failed() const { return has_failed_; }
  // The disk has failed, or a slot has and has not been used since.
  bool has_bad_slot() const { return has_failed_ || bad_slot_index_ != kNoSlot; }

  uint32_t get_begin() const { return begin_; }
  uint32_t get_end() const { return end_; }
  uint32_t get_count() const { return end_ - begin_; }
  uint32_t get_free_count() const { return capacity_ - get_count(); }
  // The last eighth of the slots is for urgent items, so that orders pass while nothing is committed.
  uint32_t count_free_slots(bool is_urgent) const {
    return get_free_count() - (is_urgent ? 0 : std::min(get_free_count(), capacity_ / 8));
  }
  bool is_congested() const { return get_count() > capacity_ / 2; }

 private:
  static constexpr uint32_t kMaxFingerprintCount = 2048;
  static constexpr uint16_t kNoSlot = UINT16_MAX;

  bool write_slot(uint32_t skipped_count, std::span<const uint8_t> item);
  uint32_t get_slot_index(uint32_t index) const { return (begin_slot_ + (index - begin_)) % capacity_; }
  uint32_t get_fingerprinted_begin() const { return end_ - std::min(get_count(), kMaxFingerprintCount); }
  uint8_t& get_fingerprint_entry(uint32_t index) const {
    return fingerprints_[index & (fingerprints_.size() - 1)];
  }

  uint32_t begin_ = 0;
  uint32_t end_ = 0;
  uint32_t begin_slot_ = 0;
  uint32_t next_serial_ = 0;
  uint32_t capacity_;
  uint16_t bad_slot_index_ = kNoSlot;
  bool needs_flush_ = false;
  bool has_failed_ = false;
  std::span<uint8_t> fingerprints_;  // A ring whose size is a power of two.
  Disk& disk_;
};

}  // namespace stormmesh
