// The radio and the backhaul of a site on an IP network. A broadcast is a datagram to each neighbour.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "core/node/backhaul_multiplexer.h"
#include "platform/drivers/system_clock.h"
#include "platform/link/link_port.h"

namespace stormmesh {

class LinkRadio final : public Radio {
 public:
  LinkRadio(LinkPort& port, Clock& clock, std::span<const NeighbourConfig> neighbours)
      : port_(port), clock_(clock), neighbours_(neighbours) {}

  // Queues a neighbour's frame.
  void accept_message(const LinkMessage& message);
  Instant get_next_slot() const { return next_slot_; }

  std::optional<RadioFrame> receive_frame() override;
  bool can_transmit() override;
  std::span<uint8_t, kMaxPayloadSize> get_transmit_buffer() override { return transmit_buffer_; }
  void transmit_frame(Instant built_at, std::span<const uint8_t> payload) override;

 private:
  struct QueuedFrame {
    uint8_t neighbour_index = 0;
    int64_t earliest_send_us = 0;
    std::vector<uint8_t> payload;
  };

  LinkPort& port_;
  Clock& clock_;
  std::span<const NeighbourConfig> neighbours_;
  // The site loop empties it after each bounded batch of datagrams.
  std::deque<QueuedFrame> frames_;
  std::vector<uint8_t> delivered_bytes_;
  std::array<uint8_t, kMaxPayloadSize> transmit_buffer_{};
  Instant next_slot_;
};

class LinkBackhaul final : public Backhaul {
 public:
  // See BootDevices::get_clock_ratio.
  LinkBackhaul(LinkPort& port, double clock_ratio) : port_(port), clock_ratio_(clock_ratio) {}

  // By their indices.
  void set_historians(const std::vector<size_t>& indices);
  // Queues a message of one of them.
  void accept_message(const LinkMessage& message);

  std::optional<BackhaulMessage> receive_message() override;
  void send_message(std::span<const uint8_t> message) override;

 private:
  int64_t read_time_ms() const;

  LinkPort& port_;
  double clock_ratio_;
  std::vector<size_t> historian_indices_;
  BackhaulMultiplexer multiplexer_;
  std::deque<std::pair<int64_t, std::vector<uint8_t>>> messages_;  // With LinkMessage::earliest_send_us.
  std::vector<uint8_t> delivered_bytes_;
};

}  // namespace stormmesh
