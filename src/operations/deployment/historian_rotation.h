// Chooses the historian to which an operator's program sends the repeats of one order. It does no I/O.
//
// One historian at a time gets them, since a ticket binds an order to one session. An order has the same id
// at each, so it does no harm if several take it.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "services/historian/orders/order_submission.h"

namespace stormmesh {

// Every `now_ms` is real time on one monotonic clock.
class HistorianRotation {
 public:
  // The historians' clocks run at `clock_speed` times real time.
  HistorianRotation(size_t historian_count, double clock_speed)
      : historian_count_(historian_count),
        progress_timeout_ms_(
            std::max(kAnswerTimeoutMs, static_cast<int64_t>(kProgressTimeoutMs / clock_speed))) {}

  // For the next repeat: an index below `historian_count`.
  size_t select_historian(int64_t now_ms) {
    const bool is_overdue =
        answer_deadline_ms_ && now_ms >= std::min(*answer_deadline_ms_, progress_deadline_ms_);
    if (is_overdue || !answer_deadline_ms_) {
      index_ = (index_ + (is_overdue ? 1 : 0)) % historian_count_;
      answer_deadline_ms_ = now_ms + kAnswerTimeoutMs;
      progress_deadline_ms_ = now_ms + progress_timeout_ms_;
    }
    return index_;
  }

  // Returns false for a late answer of a historian that has lost its turn.
  bool accept_answer(int64_t now_ms, size_t index, const OrderAnswer& answer) {
    if (index != index_) {
      return false;
    }
    // One that is catching up answers without taking the order.
    if (answer.order_id != 0) {
      answer_deadline_ms_ = now_ms + kAnswerTimeoutMs;
    }
    if (answer.is_copy_queued.value_or(false)) {
      progress_deadline_ms_ = now_ms + progress_timeout_ms_;
    }
    return true;
  }

 private:
  // Above the longest commit, during which a historian answers nothing.
  static constexpr int64_t kAnswerTimeoutMs = 2500;
  // Two cycles of a gateway, in which it confirms a copy. A historian that is cut off from the gateways takes
  // an order and keeps answering that it is pending, so this also applies to the wait for the site.
  static constexpr double kProgressTimeoutMs = 12'000;

  size_t historian_count_;
  int64_t progress_timeout_ms_;
  size_t index_ = 0;
  std::optional<int64_t> answer_deadline_ms_;  // Empty before the first repeat.
  int64_t progress_deadline_ms_ = 0;
};

}  // namespace stormmesh
