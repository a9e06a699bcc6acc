#include "runtime/frame_store.h"

namespace stormmesh {

void FrameStore::start_block() {
  if (!blocks_.empty()) {
    // A frame that was stored after its arrival time is delivered only by the next release.
    blocks_.back().last_arrival_ms = std::max(last_arrival_ms_, released_ms_);
  }
  if (!blocks_.empty() && blocks_.front().last_arrival_ms < released_ms_) {
    blocks_.splice(blocks_.end(), blocks_, blocks_.begin());
  } else {
    blocks_.emplace_back();
  }
  free_bytes_ = blocks_.back().bytes;
}

}  // namespace stormmesh
