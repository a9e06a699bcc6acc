// P2: carries a site's records and status toward a gateway, and orders back.
#pragma once

#include <cstdint>
#include <span>

#include "controller/event_log/event_log.h"
#include "controller/platform.h"
#include "protocol/order.h"

namespace stormmesh {

// What the controller reports of itself, beyond the sample.
struct SiteCondition {
  OperatingMode mode = OperatingMode::kMesh;
  uint8_t alarm_bits = 0;  // See get_alarm_bit.

  bool operator==(const SiteCondition&) const = default;
};

class Uplink {
 public:
  Uplink(const SiteConfig& config, Platform& platform, EventLog& log, uint32_t epoch);

  // Call last in every cycle, after EventLog::commit, and also after the run has ended.
  void handle_cycle(Instant now, const Sample& sample, SiteCondition condition);
  // `waited` is the time since the sender built the frame.
  void handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload, Duration waited);
  void handle_backhaul(Instant now, std::span<const uint8_t> message);
  Instant get_next_transmit_time() const;
  size_t build_frame(Instant now, std::span<uint8_t, 106> payload);

  // Orders logged before this boot show after the first handle_cycle.
  const StandingOrder& get_standing_order(uint8_t actuator_index) const;
};

}  // namespace stormmesh
