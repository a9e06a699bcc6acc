#include "core/controller/uplink/router.h"

namespace stormmesh {
namespace {

// A longer detour counts as no route, which ends counting to infinity in a loop that is cut off.
constexpr unsigned kMaxDetourHopCount = 48;

}  // namespace

Router::Router(const SiteConfig& config) : site_(config.site), config_(config) {
  for (size_t index = 0; index < config.neighbours.size(); ++index) {
    hop_counts_[index] = config.neighbours[index].gateway_hop_count;
  }
  select_route();
}

bool Router::select_route() {
  uint8_t best_index = kNoNeighbour;
  unsigned best_hop_count = config_.is_gateway && is_backhaul_usable_ ? 0 : kNoRoute;
  for (size_t index = 0; index < config_.neighbours.size(); ++index) {
    const unsigned hop_count = hop_counts_[index] + 1U;
    // The current next hop wins ties, since a change sends every uncommitted item again.
    const bool is_better =
        hop_count < best_hop_count || (hop_count == best_hop_count && index == next_hop_index_);
    if (is_better && (avoided_bits_ >> index & 1U) == 0 && hop_count < kNoRoute &&
        hop_count <= config_.gateway_hop_count + kMaxDetourHopCount) {
      best_index = index;
      best_hop_count = hop_count;
    }
  }
  // The other routes may have led back to this site. Trying them again would count to infinity for ever.
  if (best_hop_count == kNoRoute && avoided_bits_ != 0) {
    avoided_bits_ = 0;
    return select_route();
  }
  for (size_t index = 0; index < config_.neighbours.size() && best_index == kNoNeighbour; ++index) {
    best_index = config_.neighbours[index].gateway_hop_count < config_.gateway_hop_count ? index : best_index;
  }
  const bool has_changed = best_index != next_hop_index_ || best_hop_count != hop_count_;
  next_hop_index_ = best_index;
  next_hop_ = best_index == kNoNeighbour ? kNoSite : config_.neighbours[best_index].site;
  hop_count_ = best_hop_count;
  is_on_detour_ = hop_count_ != config_.gateway_hop_count;
  return has_changed;
}

}  // namespace stormmesh
