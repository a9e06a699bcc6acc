#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "controller/exchange.h"
#include "controller/mesh/flow_schedule.h"
#include "protocol/frame_size.h"
#include "protocol/site_config.h"

namespace stormmesh {

class Mesh {
 public:
  // `epoch` is 1 at a site's first boot ever.
  Mesh(const SiteConfig& config, Instant now, uint32_t epoch);

  MeshView get_view(Instant now) const;
  void publish(Instant now, Instant sampled_at, const Publication& publication);

  void handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload, Duration waited);
  Instant get_next_transmit_time() const;
  size_t build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload);

  // Changes only in `publish` and `handle_frame`, and only together with `get_lease_version`.
  LeaseSnapshot get_leases() const;
  uint32_t get_lease_version() const;
  // The sample behind the newest news from the plant inlet that the site has received since its boot.
  std::optional<SampleTag> get_inlet_tag() const;
};

}  // namespace stormmesh
