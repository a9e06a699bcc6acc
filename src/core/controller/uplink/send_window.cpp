#include "core/controller/uplink/send_window.h"

#include <algorithm>

namespace stormmesh {

void SendWindow::restart(uint32_t committed_end) {
  delivered_end_ = sent_end_ = overtaken_end_ = committed_end;
  receiver_epoch_.reset();
  receiver_end_ = 0;
  credit_count_ = kMaxCreditCount;
  is_received_.reset();
  is_expired_.reset();
  markers_.clear();
}

uint32_t SendWindow::handle_header(const LinkHeader& header, uint32_t committed_end) {
  // A receiver that has rebooted may have lost what it confirmed, so delivery moves backwards.
  if (receiver_epoch_ && *receiver_epoch_ != header.epoch) {
    restart(committed_end);
  }
  receiver_epoch_ = header.epoch;
  credit_count_ = header.credit_count;
  return std::max(committed_end, markers_.take_committed(header.committed_end).value_or(0));
}

void SendWindow::handle_acknowledgement(const LinkHeader& header,
                                        const LinkAcknowledgement& acknowledgement) {
  receiver_end_ = std::max(receiver_end_, header.spool_end);
  const uint32_t previous_end = delivered_end_;
  if (acknowledgement.received_end > delivered_end_) {
    slide(acknowledgement.received_end - delivered_end_);
  }
  if (acknowledgement.received.any()) {
    // Only items that were sent can have been received.
    is_received_ |= (acknowledgement.received >> (delivered_end_ - acknowledgement.received_end)) &
                    ~(~ItemBits() << (sent_end_ - delivered_end_));
    is_expired_ &= ~is_received_;
  }
  // A receiver with many senders forgets its window, and then confirms each item only once.
  while (is_received_[0]) {
    slide(1);
  }
  if (delivered_end_ != previous_end) {
    markers_.add(receiver_end_, delivered_end_);
  }
}

void SendWindow::slide(uint32_t item_count) {
  is_received_ >>= item_count;
  is_expired_ >>= item_count;
  first_expired_offset_ = 0;
  delivered_end_ += item_count;
  sent_end_ = std::max(sent_end_, delivered_end_);
}

void SendWindow::expire_items(uint8_t cycle, uint8_t timeout_cycles) {
  first_expired_offset_ = 0;
  for (uint32_t index = delivered_end_; index < sent_end_; ++index) {
    const uint32_t offset = index - delivered_end_;
    const auto age_cycles = static_cast<uint8_t>(cycle - sent_cycles_[index % kLinkWindowSize]);
    if (age_cycles >= timeout_cycles && !is_received_[offset]) {
      is_expired_[offset] = true;
    }
  }
}

void SendWindow::expire_overtaken_items() {
  uint32_t end = sent_end_;
  while (end > delivered_end_ && !is_received_[end - 1 - delivered_end_]) {
    --end;
  }
  first_expired_offset_ = 0;
  for (overtaken_end_ = std::max(overtaken_end_, delivered_end_); overtaken_end_ < end; ++overtaken_end_) {
    is_expired_[overtaken_end_ - delivered_end_] = !is_received_[overtaken_end_ - delivered_end_];
  }
}

std::optional<uint32_t> SendWindow::find_due_index(uint32_t end) const {
  uint32_t offset = sent_end_ - delivered_end_;
  if (is_expired_.any()) {
    for (offset = first_expired_offset_; !is_expired_[offset];) {
      ++offset;
    }
  }
  // Items that the receiver holds out of order have taken their space already.
  const bool has_space =
      offset < credit_count_ || (credit_count_ > 0 && offset < credit_count_ + is_received_.count());
  const uint32_t index = delivered_end_ + offset;
  return index < end && offset < kLinkWindowSize && has_space ? std::optional(index) : std::nullopt;
}

void SendWindow::mark_sent(uint32_t index, uint8_t cycle) {
  is_expired_[index - delivered_end_] = false;
  first_expired_offset_ = index - delivered_end_;
  sent_cycles_[index % kLinkWindowSize] = cycle;
  sent_end_ = std::max(sent_end_, index + 1);
}

}  // namespace stormmesh
