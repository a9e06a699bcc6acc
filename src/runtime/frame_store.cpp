#include "runtime/frame_store.h"

#include <utility>

namespace stormmesh {

void FrameStore::start_block() {
  if (!blocks_.empty()) {
    blocks_.back()->last_arrival_ms = last_arrival_ms_;
  }
  if (!blocks_.empty() && blocks_.front()->last_arrival_ms < released_ms_) {
    blocks_.push_back(std::move(blocks_.front()));
    blocks_.pop_front();
  } else {
    blocks_.push_back(std::make_unique<Block>());
  }
  free_bytes_ = blocks_.back()->bytes;
}

}  // namespace stormmesh
