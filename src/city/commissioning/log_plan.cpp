#include "city/commissioning/log_plan.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "protocol/link_frame.h"

namespace stormmesh {
namespace {

// The ring holds a week cut off at these sustained rates; docs/log.md compares them with a storm's.
constexpr uint32_t kWeekMinutes = 7 * 24 * 60;
constexpr uint32_t kBaseRecordCount = 1024;
constexpr uint32_t kRecordsPerActuator = kWeekMinutes;        // A command and its outcome every 2 minutes.
constexpr uint32_t kRecordsPerRiverTotaliser = kWeekMinutes;  // Spilling without a break.
constexpr uint32_t kRecordsPerFloodTotaliser = 7 * 60;        // Flooding for an hour a day.

// A spool holds about half an hour of the batches that pass through it in a storm.
constexpr uint32_t kBaseItemCount = 128;
constexpr uint32_t kItemsPerActuatorSite = 32;
constexpr uint32_t kItemsPerSensorSite = 4;
constexpr uint32_t kMaxItemCount = 16'384;

// Sets every site's hop count by breadth-first search, and returns the sites that have one, nearest first.
std::vector<SiteIndex> assign_hop_counts(std::vector<SiteConfig>& sites) {
  std::vector<SiteIndex> order;
  for (SiteConfig& site : sites) {
    site.gateway_hop_count = site.is_gateway ? 0 : kNoRoute;
    if (site.is_gateway) {
      order.push_back(site.site);
    }
  }
  for (size_t index = 0; index < order.size(); ++index) {
    const int hop_count = sites[order[index]].gateway_hop_count + 1;
    for (const NeighbourConfig& neighbour : sites[order[index]].neighbours) {
      if (hop_count < sites[neighbour.site].gateway_hop_count) {
        sites[neighbour.site].gateway_hop_count = hop_count;
        order.push_back(neighbour.site);
      }
    }
  }
  return order;
}

void size_ring(const City& city, SiteConfig& config) {
  config.log.record_capacity = kBaseRecordCount + kRecordsPerActuator * config.actuators.size();
  const std::vector<uint32_t>& nodes = city.sites[config.site].totaliser_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const bool is_river = city.discharge_classes[nodes[index]] != DischargeClass::kFlood;
    config.log.is_river_totaliser[index] = is_river;
    config.log.record_capacity += is_river ? kRecordsPerRiverTotaliser : kRecordsPerFloodTotaliser;
  }
}

void size_spools(std::vector<SiteConfig>& sites, const std::vector<SiteIndex>& nearest_first) {
  std::vector<uint32_t> item_counts(sites.size());
  for (const SiteIndex index : std::views::reverse(nearest_first)) {
    SiteConfig& site = sites[index];
    item_counts[index] += site.actuators.empty() ? kItemsPerSensorSite : kItemsPerActuatorSite;
    site.log.spool_capacity = std::min(kBaseItemCount + item_counts[index], kMaxItemCount);
    if (!site.is_gateway) {
      const auto next_hop =
          std::ranges::min_element(site.neighbours, {}, &NeighbourConfig::gateway_hop_count);
      item_counts[next_hop->site] += item_counts[index];
    }
  }
}

}  // namespace

void plan_logs(const City& city, Commissioning& commissioning) {
  const std::vector<SiteIndex> nearest_first = assign_hop_counts(commissioning.sites);
  for (NeighbourConfig& neighbour : commissioning.neighbours) {
    neighbour.gateway_hop_count = commissioning.sites[neighbour.site].gateway_hop_count;
  }
  for (SiteConfig& site : commissioning.sites) {
    size_ring(city, site);
  }
  size_spools(commissioning.sites, nearest_first);
}

}  // namespace stormmesh
