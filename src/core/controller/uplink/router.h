// Chooses the next hop toward a gateway: distance-vector routing with poisoned reverse. It starts from the
// commissioned hop counts and learns from link headers, so a healthy network exchanges no routing frames.
//
// A site without a route says so, and meanwhile keeps sending to its commissioned next hop. Those hops form
// no loop, and a link that was only in a long loss burst carries items again as soon as it recovers.
#pragma once

#include <array>
#include <cstdint>

#include "core/protocol/link_frame.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

class Router {
 public:
  explicit Router(const SiteConfig& config);

  // These return whether the route has changed.
  bool handle_header(uint8_t neighbour_index, const LinkHeader& header) {
    return set_hop_count(neighbour_index, header.next_hop == site_ ? kNoRoute : header.hop_count);
  }
  bool abandon_next_hop() { return set_hop_count(next_hop_index_, kNoRoute); }
  // Takes no route through the present next hop, until there is no other or clear_avoided_neighbours().
  bool avoid_next_hop() {
    avoided_bits_ |= next_hop_index_ == kNoNeighbour ? 0 : 1U << next_hop_index_;
    return select_route();
  }
  bool clear_avoided_neighbours() {
    avoided_bits_ = 0;
    return select_route();
  }
  // A gateway without its backhaul routes as any other site.
  bool set_backhaul_usable(bool is_usable) {
    is_backhaul_usable_ = is_usable;
    return select_route();
  }

  uint8_t get_hop_count() const { return hop_count_; }
  bool has_route() const { return hop_count_ != kNoRoute; }
  // The hop count that sets the time of the site's transmissions.
  uint8_t get_wave_hop_count() const { return has_route() ? hop_count_ : config_.gateway_hop_count; }
  // kNoNeighbour and kNoSite at a gateway, and at a site that is connected to none.
  uint8_t get_next_hop_index() const { return next_hop_index_; }
  SiteIndex get_next_hop() const { return next_hop_; }
  SiteIndex get_site() const { return site_; }
  bool is_gateway() const { return hop_count_ == 0; }
  bool is_on_detour() const { return is_on_detour_; }

 private:
  bool set_hop_count(uint8_t neighbour_index, uint8_t hop_count) {
    if (hop_counts_[neighbour_index] == hop_count) {
      return false;
    }
    hop_counts_[neighbour_index] = hop_count;
    return select_route();
  }
  bool select_route();

  // Copies spare a frame the cache misses of `config_`.
  SiteIndex site_;
  SiteIndex next_hop_ = kNoSite;
  bool is_on_detour_ = false;
  bool is_backhaul_usable_ = true;
  uint8_t hop_count_ = kNoRoute;
  uint8_t next_hop_index_ = kNoNeighbour;
  std::array<uint8_t, kMaxNeighbours> hop_counts_{};
  uint32_t avoided_bits_ = 0;  // By neighbour index.
  const SiteConfig& config_;
};

}  // namespace stormmesh
