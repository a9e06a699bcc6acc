// Floods the historian's messages: each site broadcasts each message a few times, without acknowledgements.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "core/protocol/downlink_frame.h"

namespace stormmesh {

class DownlinkRelay {
 public:
  // Queues `downlink`, which the historian sent at `sent_at`, for broadcast from `now` on if `site` is to
  // relay it. False if it has been seen before.
  bool accept(Instant now, const Downlink& downlink, Instant sent_at, SiteIndex site);

  // Instant::max() with an empty queue.
  Instant get_transmit_time() const;
  // Requires `now >= get_transmit_time()`.
  size_t build_frame(Instant now, std::span<uint8_t> payload);

 private:
  struct Entry {
    std::array<uint8_t, kMaxDownlinkSize> frame;  // Smaller than a Downlink.
    Instant sent_at;
    uint32_t due_age_ms = 0;  // Of the next broadcast, from `sent_at`.
    uint8_t frame_size = 0;
    uint8_t repetition_index = 0;
    uint8_t broadcast_count = 0;

    Instant get_due_time() const { return sent_at + Duration(due_age_ms); }
  };

  // Holds the three orders a cycle that the historian sends through one gateway, for 8 broadcasts each.
  static constexpr uint8_t kQueueCapacity = 12;
  // Enough to outlast the echo of a city-wide flood at 30 s a hop.
  static constexpr uint8_t kSerialCapacity = 64;

  uint8_t queued_count_ = 0;
  uint8_t next_serial_index_ = 0;
  std::array<uint32_t, kSerialCapacity> serials_{};
  Instant earliest_frame_time_;
  std::array<Entry, kQueueCapacity> queue_;
};

}  // namespace stormmesh
