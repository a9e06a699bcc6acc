// One site's view of the shared IEEE 802.15.4 channel. Both hosts drive it in the same way:
//
//   sender     slot = get_next_slot_ms(t); at that time, if is_channel_clear(slot), pull a frame from
//              the controller, and arrival = transmit(slot, size)
//   neighbour  is_audible = hear(link, slot, size), at any time before `arrival`; then at `arrival`,
//              deliver the frame if is_audible and resolve_collision(slot). For a frame that
//              RadioLink::address_mask filters out, overhear(slot, size) is enough
//
// A Radio touches no other site's state. Its draws depend only on the order of the frames on each
// link, so a host may interleave links and sites as it likes. Times are on the I/O clock.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/frame_size.h"
#include "radio/loss_process.h"
#include "radio/radio_plan.h"
#include "support/random.h"

namespace stormmesh {

inline constexpr int64_t kAirtimeWindowMs = 10'000;

struct RadioStatistics {
  uint64_t frame_count = 0;      // Transmitted.
  uint64_t collision_count = 0;  // Audible frames destroyed by another sender or by half duplex.
  uint64_t peak_airtime_ns = 0;  // Of the site and its neighbours, in the busiest window.

  double get_peak_airtime_fraction() const { return peak_airtime_ns / (kAirtimeWindowMs * 1e6); }
};

class Radio {
 public:
  Radio(const RadioConfig& config, std::span<const RadioLink> links);

  // The start of the first slot at or after `earliest_ms` in which the site may transmit. It is
  // later than the site's last transmission and, under CSMA, includes a random backoff.
  int64_t get_next_slot_ms(int64_t earliest_ms) const {
    const int64_t from_ms = std::max(earliest_ms, idle_from_ms_);
    if (config_.access == RadioAccess::kCsma) [[unlikely]] {
      return get_backoff_slot_ms(from_ms);
    }
    const int64_t remainder_ms =
        (from_ms + config_.slotframe_ms - 1 - config_.slot_offset_ms) % config_.slotframe_ms;
    return from_ms + config_.slotframe_ms - 1 - remainder_ms;
  }

  // Carrier sense: false if a neighbour's frame in this slot has been heard already. The caller
  // then asks for a slot from `slot_ms + 1`. Always true with scheduled slots. Under CSMA, it needs
  // a host that passes each frame to `hear` before the next site transmits.
  bool is_channel_clear(int64_t slot_ms) const {
    return config_.access == RadioAccess::kSlots || count_occupants(slot_ms) == 0;
  }

  // Returns when the frame reaches the neighbours: the end of the slot plus the hop delay.
  int64_t transmit(int64_t slot_ms, size_t payload_size) {
    ++frame_count_;
    idle_from_ms_ = slot_ms + config_.slot_ms;
    overhear(slot_ms, payload_size);
    const uint32_t delay_range_ms = config_.max_hop_delay_ms - config_.min_hop_delay_ms;
    return idle_from_ms_ + config_.min_hop_delay_ms + random_.draw_index(delay_range_ms + 1);
  }

  // Takes note of a neighbour's transmission that is addressed to other sites. It uses airtime and
  // interferes, as does a frame that the link loses.
  void overhear(int64_t slot_ms, size_t payload_size) {
    const auto index = static_cast<uint32_t>(static_cast<uint64_t>(slot_ms) / kAirtimeWindowMs);
    AirtimeWindow& window = windows_[index % windows_.size()];
    window.byte_count = (window.index == index ? window.byte_count : 0) + kFrameOverheadSize + payload_size;
    window.index = index;
    peak_byte_count_ = std::max(peak_byte_count_, window.byte_count);
    if (can_collide_) [[unlikely]] {
      occupy_slot(slot_ms);
    }
  }

  // Takes note of a neighbour's transmission to this site, and returns false if the link loses it.
  bool hear(size_t link_index, int64_t slot_ms, size_t payload_size) {
    overhear(slot_ms, payload_size);
    return !links_[link_index].is_lost(slot_ms, loss_seed_ + link_index);
  }

  // Whether an audible frame survived: no other neighbour, nor the site itself, used its slot.
  bool resolve_collision(int64_t slot_ms) {
    if (can_collide_ && count_occupants(slot_ms) > 1) [[unlikely]] {
      ++collision_count_;
      return false;
    }
    return true;
  }

  // The hook for faults: 1 for a partition, the value of a radio_loss, or RadioLink::mean_loss to
  // restore the link. It applies to the frames heard from now on.
  void set_link_loss(size_t link_index, float mean_loss) {
    links_[link_index].set_mean_loss(mean_loss, config_.burst_ms);
  }

  RadioStatistics get_statistics() const {
    return {frame_count_, collision_count_, uint64_t{peak_byte_count_} * config_.byte_duration_ns};
  }

 private:
  struct AirtimeWindow {
    uint32_t index = 0;
    uint32_t byte_count = 0;
  };

  int64_t get_backoff_slot_ms(int64_t from_ms) const;
  void occupy_slot(int64_t slot_ms);
  size_t count_occupants(int64_t slot_ms) const;

  // The members that a receiver uses come first, then a sender's.
  // Two windows are open, because a host may report different links' frames out of order.
  std::array<AirtimeWindow, 2> windows_{};
  uint32_t peak_byte_count_ = 0;
  bool can_collide_;
  uint64_t loss_seed_;
  boost::container::small_vector<LossProcess, 4> links_;
  int64_t idle_from_ms_ = 0;
  uint64_t frame_count_ = 0;
  Random random_;
  RadioConfig config_;
  uint64_t collision_count_ = 0;
  std::vector<int64_t> occupied_slots_ms_;  // Ascending, with an entry for each transmission.
};

}  // namespace stormmesh
