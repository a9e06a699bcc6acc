#include "controller/event_log/spool.h"

#include <algorithm>
#include <array>

#include "controller/event_log/disk_layout.h"
#include "protocol/checksum.h"

namespace stormmesh {
namespace {

constexpr uint32_t kHeaderSeed = 0x53504801;  // "SPH", version 1.
constexpr uint32_t kSlotSeed = 0x53505301;    // "SPS", version 1.

// A checksum, the first slot in use and the number in use.
using Header = std::array<uint8_t, kChecksumSize + 2 * sizeof(uint32_t)>;

// A checksum, the item's size and the item.
constexpr size_t kItemOffset = kChecksumSize + 1;
using Slot = std::array<uint8_t, kItemOffset + kMaxItemSize>;
static_assert(sizeof(Slot) <= kSpoolSlotSize);

}  // namespace

void Spool::recover() {
  Header header{};
  const bool is_read = disk_.read(kSpoolHeaderOffset, header);
  if (is_read && is_block_intact(header, kHeaderSeed)) {
    WireReader reader{std::span(header).subspan<kChecksumSize>()};
    begin_slot_ = reader.read<uint32_t>() % capacity_;
    end_ = std::min(reader.read<uint32_t>(), capacity_);
  } else if (!is_read || header != Header{}) {
    // The header is torn. Every intact slot is safe to send again.
    end_ = capacity_;
    ItemBuffer buffer;
    while (end_ > 0 && read(end_ - 1, buffer).empty()) {
      --end_;
    }
  }
  log_items_end_ = end_;
}

uint64_t Spool::get_slot_offset(uint32_t index) const {
  return kSpoolOffset + (begin_slot_ + (index - begin_)) % capacity_ * kSpoolSlotSize;
}

bool Spool::append(std::span<const uint8_t> item, ItemType type) {
  Slot slot;
  slot[kChecksumSize] = item.size();
  std::ranges::copy(item, slot.begin() + kItemOffset);
  const std::span<uint8_t> block = std::span(slot).first(kItemOffset + item.size());
  seal_block(block, kSlotSeed);
  if (get_free_count() == 0 || !disk_.write(get_slot_offset(end_), block)) {
    return false;
  }
  ++end_;
  if (type != ItemType::kStatus) {
    log_items_end_ = end_;
    needs_flush_ = true;
  }
  return true;
}

std::span<const uint8_t> Spool::read(uint32_t index, ItemBuffer& buffer) const {
  Slot slot;
  if (!disk_.read(get_slot_offset(index), slot)) {
    return {};
  }
  const size_t size = slot[kChecksumSize];
  if (size > kMaxItemSize || !is_block_intact(std::span(slot).first(kItemOffset + size), kSlotSeed)) {
    return {};
  }
  std::copy_n(slot.begin() + kItemOffset, kMaxItemSize, buffer.begin());
  return std::span(buffer).first(size);
}

void Spool::release(uint32_t index) {
  const bool had_log_items = has_log_items();
  // An empty spool starts again at slot 0, so a quiet site touches few pages.
  begin_slot_ = index == end_ ? 0 : (begin_slot_ + (index - begin_)) % capacity_;
  begin_ = index;
  if (had_log_items && !has_log_items()) {
    write_header();
  }
}

void Spool::flush() {
  if (needs_flush_) {
    write_header();
    // After a failure the copies are only less durable: the sender of each still holds it.
    disk_.sync();
    needs_flush_ = false;
  }
}

void Spool::write_header() {
  Header header;
  WireWriter writer{std::span(header).subspan<kChecksumSize>()};
  writer.write(begin_slot_);
  writer.write(has_log_items() ? log_items_end_ - begin_ : 0);
  seal_block(header, kHeaderSeed);
  disk_.write(kSpoolHeaderOffset, header);
}

}  // namespace stormmesh
