#include "model/radio/radio_plan.h"

#include <algorithm>
#include <cmath>

#include "core/protocol/control_frame.h"
#include "platform/support/random.h"

namespace stormmesh {
namespace {

// The default TSCH timeslot of IEEE 802.15.4.
constexpr uint32_t kMinSlotMs = 10;
// Its macTsTxOffset: the time from the start of a slot to the frame, which covers the receiver's guard time.
constexpr double kTransmitOffsetMs = 2.12;
// Keeps the radio's draws apart from the other streams of the scenario's seed.
constexpr uint64_t kRadioStream = 0x7261'6469'6FULL;

using RadioGraph = std::span<const std::vector<SiteIndex>>;

// Greedy distance-2 colouring: a site's slot differs from those of its neighbours, which gives half
// duplex, and from those of their neighbours, which removes hidden terminals.
std::vector<uint32_t> assign_slots(RadioGraph neighbours) {
  const auto unassigned = static_cast<uint32_t>(neighbours.size());
  std::vector<uint32_t> slots(neighbours.size(), unassigned);
  std::vector<uint32_t> excluded_for_site(neighbours.size() + 1, unassigned);
  for (uint32_t site = 0; site < neighbours.size(); ++site) {
    for (const SiteIndex neighbour : neighbours[site]) {
      excluded_for_site[slots[neighbour]] = site;
      for (const SiteIndex second_neighbour : neighbours[neighbour]) {
        excluded_for_site[slots[second_neighbour]] = site;
      }
    }
    uint32_t slot = 0;
    while (excluded_for_site[slot] == site) {
      ++slot;
    }
    slots[site] = slot;
  }
  return slots;
}

RadioConfig make_common_config(const RadioSettings& settings, uint32_t slot_count) {
  RadioConfig config;
  config.byte_duration_ns = std::lround(8e9 / settings.bitrate_bps);
  const double longest_frame_ms = (kFrameOverheadSize + kMaxPayloadSize) * 8e3 / settings.bitrate_bps;
  config.slot_ms =
      std::max(kMinSlotMs, static_cast<uint32_t>(std::ceil(kTransmitOffsetMs + longest_frame_ms)));
  config.slotframe_ms = config.slot_ms * slot_count;
  config.min_hop_delay_ms = std::lround(settings.hop_delay_s[0] * 1000);
  config.max_hop_delay_ms = std::lround(settings.hop_delay_s[1] * 1000);
  config.burst_ms = settings.burst_s * 1000;
  config.access = settings.access;
  return config;
}

bool has_shared_slot(SiteIndex site, std::span<const SiteIndex> neighbours, std::span<const uint32_t> slots) {
  std::vector<uint32_t> received_slots{slots[site]};
  for (const SiteIndex neighbour : neighbours) {
    received_slots.push_back(slots[neighbour]);
  }
  std::ranges::sort(received_slots);
  return std::ranges::adjacent_find(received_slots) != received_slots.end();
}

uint8_t make_address_mask(const SiteConfig& site, uint8_t neighbour_index) {
  const bool uses_downstream_state = neighbour_index == site.parent_index && site.mesh.takes_leases;
  return kUplinkFrameBit | kHasExtensionsBit | (uses_downstream_state ? kHasDownstreamStateBit : 0) |
         (site.neighbours[neighbour_index].is_child ? kHasReportBit : 0);
}

}  // namespace

std::vector<SiteRadioPlan> plan_radios(RadioGraph neighbours, const RadioSettings& settings, uint64_t seed) {
  const std::vector<uint32_t> slots = settings.access == RadioAccess::kSlots
                                          ? assign_slots(neighbours)
                                          : std::vector<uint32_t>(neighbours.size(), 0);
  const RadioConfig common = make_common_config(settings, std::ranges::max(slots) + 1);
  std::vector<SiteRadioPlan> plans(neighbours.size());
  for (size_t site = 0; site < plans.size(); ++site) {
    Random random(derive_seed(derive_seed(seed, kRadioStream), site));
    SiteRadioPlan& plan = plans[site];
    plan.config = common;
    plan.config.seed = random.draw_bits();
    plan.config.slot_offset_ms = slots[site] * common.slot_ms;
    plan.config.can_collide = has_shared_slot(site, neighbours[site], slots);
    for (const SiteIndex neighbour : neighbours[site]) {
      const std::vector<SiteIndex>& opposite = neighbours[neighbour];
      plan.links.push_back({
          .mean_loss = static_cast<float>(random.draw_between(settings.loss[0], settings.loss[1])),
          .neighbour = neighbour,
          .reverse_index = static_cast<uint16_t>(std::ranges::lower_bound(opposite, site) - opposite.begin()),
      });
    }
  }
  return plans;
}

std::vector<SiteRadioPlan> plan_radios(const City& city, std::span<const SiteConfig> sites) {
  std::vector<std::vector<SiteIndex>> neighbours;
  neighbours.reserve(city.sites.size());
  for (const Site& site : city.sites) {
    neighbours.push_back(site.neighbours);
  }
  std::vector<SiteRadioPlan> plans = plan_radios(neighbours, city.scenario.radio, city.scenario.seed);
  for (const SiteConfig& site : sites) {
    for (RadioLink& link : plans[site.site].links) {
      const auto found = std::ranges::find(site.neighbours, link.neighbour, &NeighbourConfig::site);
      const bool is_listed = found != site.neighbours.end();
      link.neighbour_index = is_listed ? found - site.neighbours.begin() : kUnlistedNeighbour;
      link.address_mask = is_listed ? make_address_mask(site, link.neighbour_index) : kUplinkFrameBit;
      link.listener = site.site;
    }
  }
  return plans;
}

}  // namespace stormmesh
