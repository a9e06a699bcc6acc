// The receiving end of one upload link, at a relay or at the historian.
#pragma once

#include <cstdint>

#include "core/protocol/link_frame.h"

namespace stormmesh {

class ReceiveWindow {
 public:
  explicit ReceiveWindow(SiteIndex sender = kNoSite) : state_{.site = sender} {}

  // Call for each frame before its items. A late frame of an earlier boot also restarts the window, which
  // costs some duplicates. Refusing lower epochs would let one false epoch shut the sender's successor out.
  void synchronise(const LinkHeader& header) {
    // A boot that repeats an epoch starts with a shorter spool than has been received.
    if (header.epoch != state_.epoch ||
        (header.committed_end == 0 && header.spool_end < state_.received_end)) {
      state_ = {.site = state_.site, .epoch = header.epoch};
    }
    // The sender no longer holds what it knows to be committed, whichever way that went.
    if (header.committed_end > state_.received_end) {
      state_.received >>= header.committed_end - state_.received_end;
      state_.received_end = header.committed_end;
      slide();
    }
  }

  // False for a duplicate, and for an index beyond the window.
  bool is_expected(uint32_t index) const {
    const uint32_t offset = index - state_.received_end;
    return offset < kLinkWindowSize && !state_.received[offset];
  }

  bool is_beyond_window(uint32_t index) const { return index >= state_.received_end + kLinkWindowSize; }

  void mark_received(uint32_t index) {
    state_.received[index - state_.received_end] = true;
    slide();
  }

  SiteIndex get_sender() const { return state_.site; }
  const LinkAcknowledgement& get_acknowledgement() const { return state_; }

 private:
  void slide() {
    for (; state_.received[0]; ++state_.received_end) {
      state_.received >>= 1;
    }
  }

  LinkAcknowledgement state_;
};

}  // namespace stormmesh
