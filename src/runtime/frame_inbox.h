#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "protocol/frame_size.h"
#include "protocol/prefetch.h"

namespace stormmesh {

// One broadcast. Times are on the I/O clock.
struct Frame {
  int64_t slot_ms = 0;     // When the sender built and transmitted it.
  int64_t arrival_ms = 0;  // When its hop delay ends.
  uint8_t size = 0;
  std::array<uint8_t, kMaxPayloadSize> bytes{};

  std::span<const uint8_t> get_payload() const { return std::span(bytes).first(size); }
};

// The frames that a site has heard and that are still in their hop delay. They leave by arrival time,
// then by neighbour, then in the order of push(), so the interleaving of links changes nothing.
class FrameInbox {
 public:
  struct alignas(64) Entry {
    int64_t slot_ms;
    uint16_t link_index;
    uint8_t neighbour_index;
    uint8_t size;
    std::array<uint8_t, kMaxPayloadSize> bytes;

    std::span<const uint8_t> get_payload() const { return std::span(bytes).first(size); }
  };

  FrameInbox() {
    while (entries_.size() < kInitialCapacity) {
      grow();
    }
  }

  // INT64_MAX if the inbox is empty.
  int64_t get_next_arrival_ms() const { return next_arrival_ms_; }

  void push(const Frame& frame, uint16_t link_index, uint8_t neighbour_index) {
    if (count_ == keys_.size() && !grow()) [[unlikely]] {
      return;
    }
    const uint64_t entry_index = keys_[count_] & kEntryMask;
    Entry& entry = entries_[entry_index];
    entry.slot_ms = frame.slot_ms;
    entry.link_index = link_index;
    entry.neighbour_index = neighbour_index;
    entry.size = frame.size;
    // Most frames fit the entry's first cache line.
    std::memcpy(entry.bytes.data(), frame.bytes.data(), kShortPayloadSize);
    if (frame.size > kShortPayloadSize) {
      entry.bytes = frame.bytes;
    }
    const uint64_t order = static_cast<uint64_t>(frame.arrival_ms) << kArrivalShift |
                           uint64_t{neighbour_index} << kEntryBitCount;
    size_t index = count_++;
    for (; index > 0 && (keys_[index - 1] & ~kEntryMask) <= order; --index) {
      keys_[index] = keys_[index - 1];
    }
    keys_[index] = order | entry_index;
    next_arrival_ms_ = std::min(next_arrival_ms_, frame.arrival_ms);
  }

  // The result is valid until the next push().
  const Entry& pop() {
    --count_;
    next_arrival_ms_ = count_ == 0 ? INT64_MAX : static_cast<int64_t>(keys_[count_ - 1] >> kArrivalShift);
    return entries_[keys_[count_] & kEntryMask];
  }

  // A site seldom has more than a few frames in flight.
  [[gnu::always_inline]] void prefetch() const {
    __builtin_prefetch(keys_.data());
    prefetch_bytes<3 * sizeof(Entry) - kCacheLineSize>(entries_.data());
  }

 private:
  static constexpr size_t kInitialCapacity = 4;
  static constexpr int kEntryBitCount = 16;
  static constexpr int kArrivalShift = kEntryBitCount + 8;
  static constexpr uint64_t kEntryMask = (1U << kEntryBitCount) - 1;
  static constexpr size_t kShortPayloadSize = 64 - offsetof(Entry, bytes);

  bool grow() {
    if (keys_.size() > kEntryMask) {
      return false;
    }
    keys_.push_back(entries_.size());
    entries_.emplace_back();
    return true;
  }

  int64_t next_arrival_ms_ = INT64_MAX;
  size_t count_ = 0;
  // The first `count_` descend; the low bits of the others name the free entries, most recently used first.
  std::vector<uint64_t> keys_;
  std::vector<Entry> entries_;
};

}  // namespace stormmesh
