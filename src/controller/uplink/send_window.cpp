#include "controller/uplink/send_window.h"

#include <algorithm>

namespace stormmesh {

void SendWindow::restart(uint32_t committed_end) {
  delivered_end_ = sent_end_ = committed_end;
  receiver_epoch_.reset();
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
  if (acknowledgement.received_end > delivered_end_) {
    const uint32_t delivered_count = acknowledgement.received_end - delivered_end_;
    is_received_ >>= delivered_count;
    is_expired_ >>= delivered_count;
    first_expired_offset_ = 0;
    delivered_end_ = acknowledgement.received_end;
    sent_end_ = std::max(sent_end_, delivered_end_);
    markers_.add(header.spool_end, delivered_end_);
  }
  if (acknowledgement.received.any()) {
    is_received_ |= acknowledgement.received >> (delivered_end_ - acknowledgement.received_end);
    is_expired_ &= ~is_received_;
  }
}

void SendWindow::expire_items(uint8_t cycle, uint8_t timeout_cycles) {
  first_expired_offset_ = 0;
  for (uint32_t index = delivered_end_; index < sent_end_; ++index) {
    const uint32_t offset = index - delivered_end_;
    const auto age_cycles = static_cast<uint8_t>(cycle - sent_cycles_[index % kLinkWindowSize]);
    // The first item is missing whatever the bitmap says, so that a false bit cannot stall the link.
    if (age_cycles >= timeout_cycles && (offset == 0 || !is_received_[offset])) {
      is_expired_[offset] = true;
    }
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
