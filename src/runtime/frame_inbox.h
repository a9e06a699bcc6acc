#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>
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

// A frame that one site has heard.
struct alignas(64) ReceivedFrame {
  ReceivedFrame* next = nullptr;
  uint64_t order = 0;      // The arrival time, and then the neighbour's index in the low byte.
  uint32_t flight_ms = 0;  // From its slot to its arrival.
  uint8_t size = 0;
  std::array<uint8_t, kMaxPayloadSize> bytes{};

  int64_t get_slot_ms() const { return get_arrival_ms() - flight_ms; }
  int64_t get_arrival_ms() const { return static_cast<int64_t>(order >> 8); }
  uint8_t get_neighbour_index() const { return static_cast<uint8_t>(order); }
  std::span<const uint8_t> get_payload() const { return std::span(bytes).first(size); }
};

static_assert(sizeof(ReceivedFrame) == 2 * kCacheLineSize);

// Storage for the inboxes of one thread's sites. It hands out the frame that it last took back, which is
// still in the cache.
class FramePool {
 public:
  ReceivedFrame& allocate() {
    if (free_frames_.empty()) {
      for (ReceivedFrame& frame : blocks_.emplace_back(kBlockSize)) {
        release(frame);
      }
    }
    ReceivedFrame& frame = *free_frames_.back();
    free_frames_.pop_back();
    return frame;
  }
  void release(ReceivedFrame& frame) { free_frames_.push_back(&frame); }

 private:
  static constexpr size_t kBlockSize = 128;

  std::vector<ReceivedFrame*> free_frames_;
  std::vector<std::vector<ReceivedFrame>> blocks_;
};

// The frames that a site has heard and that are still in their hop delay. They leave by arrival time,
// then by neighbour, then in the order of push(), so the interleaving of links changes nothing.
class FrameInbox {
 public:
  // INT64_MAX if the inbox is empty.
  int64_t get_next_arrival_ms() const { return next_arrival_ms_; }

  void push(const Frame& frame, uint8_t neighbour_index, FramePool& pool) {
    ReceivedFrame& received = pool.allocate();
    received.order = static_cast<uint64_t>(frame.arrival_ms) << 8 | neighbour_index;
    received.flight_ms = frame.arrival_ms - frame.slot_ms;
    received.size = frame.size;
    received.bytes = frame.bytes;

    next_arrival_ms_ = std::min(next_arrival_ms_, frame.arrival_ms);
    // The tail's order is kept here, so that appending reads no frame that has left the cache.
    ReceivedFrame** link = &first_;
    if (first_ == nullptr || received.order >= last_order_) {
      link = first_ == nullptr ? &first_ : &last_->next;
      received.next = nullptr;
      last_ = &received;
      last_order_ = received.order;
    } else {
      while ((*link)->order <= received.order) {
        link = &(*link)->next;
      }
      received.next = *link;
    }
    *link = &received;
  }

  // The caller releases the result to a pool.
  ReceivedFrame& pop() {
    ReceivedFrame& frame = *std::exchange(first_, first_->next);
    next_arrival_ms_ = first_ == nullptr ? INT64_MAX : first_->get_arrival_ms();
    return frame;
  }

  [[gnu::always_inline]] void prefetch_first() const {
    if (first_ != nullptr) {
      prefetch_bytes<2 * kCacheLineSize>(first_);
    }
  }
  // Reads what prefetch_first has fetched.
  [[gnu::always_inline]] void prefetch_second() const {
    if (first_ != nullptr && first_->next != nullptr) {
      prefetch_bytes<2 * kCacheLineSize>(first_->next);
    }
  }

 private:
  int64_t next_arrival_ms_ = INT64_MAX;
  ReceivedFrame* first_ = nullptr;
  ReceivedFrame* last_ = nullptr;
  uint64_t last_order_ = 0;
};

}  // namespace stormmesh
