// The items of a spool with the records of an order, which pass its backlog. They may lie beyond the
// receiver's window, where nothing is acknowledged, so each is repeated without waiting for a timeout. It is
// also sent in its turn, like any other.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace stormmesh {

// Times are on the I/O clock.
class UrgentQueue {
 public:
  // A full queue drops the oldest item, which has been sent most often.
  void add_item(int64_t now_ms, uint32_t index) {
    if (count_ == entries_.size()) {
      remove_items_below(entries_[0].index + 1);
    }
    entries_[count_++] = {now_ms, index, kTransmissionCount};
  }

  void remove_items_below(uint32_t index) {
    remove_entries([&](const Entry& entry) { return entry.index < index; });
  }

  // INT64_MAX with an empty queue.
  int64_t get_transmit_time_ms() const {
    return count_ == 0
               ? INT64_MAX
               : std::max(earliest_ms_,
                          std::ranges::min(std::span(entries_).first(count_), {}, &Entry::due_ms).due_ms);
  }

  // Requires `now_ms >= get_transmit_time_ms()`. The item counts as sent.
  uint32_t take_due_index(int64_t now_ms) {
    Entry& due = *std::ranges::min_element(std::span(entries_).first(count_), {}, &Entry::due_ms);
    const uint32_t index = due.index;
    due.due_ms = now_ms + kRepeatPeriodMs;
    --due.remaining_count;
    earliest_ms_ = now_ms + kFrameSpacingMs;
    remove_entries([](const Entry& entry) { return entry.remaining_count == 0; });
    return index;
  }

 private:
  struct Entry {
    int64_t due_ms;
    uint32_t index;
    uint8_t remaining_count;
  };

  // At 30% loss in bursts of 2 s, a hop fails about once in 1,000 items.
  static constexpr uint8_t kTransmissionCount = 7;
  static constexpr int64_t kRepeatPeriodMs = 2000;
  // Leaves a burst of orders at most half of the frames that the backlog may take.
  static constexpr int64_t kFrameSpacingMs = 200;

  void remove_entries(const auto& is_removed) {
    count_ = std::remove_if(entries_.begin(), entries_.begin() + count_, is_removed) - entries_.begin();
  }

  uint8_t count_ = 0;
  int64_t earliest_ms_ = INT64_MIN;
  std::array<Entry, 12> entries_;
};

}  // namespace stormmesh
