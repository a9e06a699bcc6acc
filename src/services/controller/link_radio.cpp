#include "services/controller/link_radio.h"

#include <algorithm>
#include <utility>

namespace stormmesh {
namespace {

// The slot of IEEE 802.15.4 TSCH, for which the controller's send intervals are planned.
constexpr Duration kSlotPeriod{10};

}  // namespace

void LinkRadio::accept_message(const LinkMessage& message) {
  if (message.peer >= kNoSite || message.payload.empty() || message.payload.size() > kMaxPayloadSize) {
    return;
  }
  const auto neighbour = std::ranges::find(neighbours_, message.peer, &NeighbourConfig::site);
  frames_.push_back({neighbour == neighbours_.end() ? kUnlistedNeighbour
                                                    : static_cast<uint8_t>(neighbour - neighbours_.begin()),
                     message.earliest_send_us,
                     {message.payload.begin(), message.payload.end()}});
}

std::optional<RadioFrame> LinkRadio::receive_frame() {
  if (frames_.empty()) {
    return std::nullopt;
  }
  QueuedFrame frame = std::move(frames_.front());
  frames_.pop_front();
  delivered_bytes_ = std::move(frame.payload);
  // One millisecond rounds this age up, and another covers the rounding of the sender's.
  return RadioFrame{frame.neighbour_index, delivered_bytes_,
                    Duration((port_.read_time_us() - frame.earliest_send_us) / 1000 + 2)};
}

bool LinkRadio::can_transmit() {
  const Instant now = clock_.read_time();
  if (now < next_slot_) {
    return false;
  }
  next_slot_ = now + kSlotPeriod;
  return true;
}

void LinkRadio::transmit_frame(Instant built_at, std::span<const uint8_t> payload) {
  // In this order, a pause between the two readings makes the frame seem older.
  const int64_t port_time_us = port_.read_time_us();
  const int64_t built_us = port_time_us - 1000 * (clock_.read_time() - built_at).count();
  port_.send_to_sites(Channel::kRadio, payload, built_us);
}

int64_t LinkBackhaul::read_time_ms() const {
  return static_cast<int64_t>(static_cast<double>(port_.read_time_us()) * clock_ratio_ / 1000);
}

void LinkBackhaul::accept_message(const LinkMessage& message) {
  std::vector bytes(message.payload.begin(), message.payload.end());
  const size_t index = find_historian_index(message.peer).value_or(0);
  const std::span<const uint8_t> adapted =
      historian_indices_.size() > 1 ? multiplexer_.adapt_incoming_message(read_time_ms(), index, bytes)
                                    : bytes;
  if (!adapted.empty()) {
    messages_.emplace_back(message.earliest_send_us, std::vector(adapted.begin(), adapted.end()));
  }
}

void LinkBackhaul::set_historians(const std::vector<size_t>& indices) {
  if (std::exchange(historian_indices_, indices) != indices) {
    multiplexer_ = {};
  }
}

void LinkBackhaul::send_message(std::span<const uint8_t> message) {
  for (const size_t index : historian_indices_) {
    std::vector bytes(message.begin(), message.end());
    if (const std::span<const uint8_t> adapted =
            historian_indices_.size() > 1 ? multiplexer_.adapt_outgoing_message(read_time_ms(), index, bytes)
                                          : message;
        !adapted.empty()) {
      port_.send(get_historian_id(index), Channel::kBackhaul, adapted);
    }
  }
}

std::optional<BackhaulMessage> LinkBackhaul::receive_message() {
  if (messages_.empty()) {
    return {};
  }
  const int64_t earliest_send_us = messages_.front().first;
  delivered_bytes_ = std::move(messages_.front().second);
  messages_.pop_front();
  const double age_us = static_cast<double>(port_.read_time_us() - earliest_send_us) * clock_ratio_;
  return BackhaulMessage{delivered_bytes_, Duration(static_cast<int64_t>(age_us / 1000))};
}

}  // namespace stormmesh
