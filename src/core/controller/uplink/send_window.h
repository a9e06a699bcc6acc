// The sending end of one upload link: selective repeat over the indices of a spool.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>
#include <optional>

#include "core/controller/uplink/commit_markers.h"
#include "core/protocol/link_frame.h"

namespace stormmesh {

// Time is counted in sample cycles, modulo 256.
class SendWindow {
 public:
  // Forgets the receiver, so that every item from `committed_end` on is sent again.
  void restart(uint32_t committed_end);

  // Call for each frame from the receiver. Returns the index below which this site's items are committed.
  uint32_t handle_header(const LinkHeader& header, uint32_t committed_end);
  void handle_acknowledgement(const LinkHeader& header, const LinkAcknowledgement& acknowledgement);

  // Marks for retransmission the items that have been in flight for `timeout_cycles` or more.
  void expire_items(uint8_t cycle, uint8_t timeout_cycles);
  // The same, once for each item, for those that a later one has overtaken. For a link that seldom reorders.
  void expire_overtaken_items();
  // The lowest index below `end` that is due to be sent and that the receiver has space for.
  std::optional<uint32_t> find_due_index(uint32_t end) const;
  void mark_sent(uint32_t index, uint8_t cycle);

  // The receiver holds every item below this index.
  uint32_t get_delivered_end() const { return delivered_end_; }

  // The items below `end` that the receiver has not confirmed.
  uint32_t count_missing_items(uint32_t end) const {
    return end - std::min<uint32_t>(end, delivered_end_ + is_received_.count());
  }
  bool is_receiver_full() const { return credit_count_ == 0; }

 private:
  using ItemBits = std::bitset<kLinkWindowSize>;

  void slide(uint32_t item_count);

  uint32_t delivered_end_ = 0;
  uint32_t sent_end_ = 0;
  uint32_t overtaken_end_ = 0;
  uint32_t receiver_end_ = 0;         // All that the receiver has confirmed is below this index of its spool.
  uint8_t first_expired_offset_ = 0;  // No item before it has expired.
  uint8_t credit_count_ = kMaxCreditCount;
  std::optional<uint32_t> receiver_epoch_;
  // Both count from `delivered_end_`.
  ItemBits is_received_;
  ItemBits is_expired_;
  CommitMarkers<uint32_t> markers_;
  std::array<uint8_t, kLinkWindowSize> sent_cycles_;
};

}  // namespace stormmesh
