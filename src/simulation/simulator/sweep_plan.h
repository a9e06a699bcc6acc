// How the simulator orders and divides a city's sites, and what it has prepared for each.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "model/commissioning/commissioning.h"
#include "simulation/harness/site_host.h"

namespace stormmesh {

// The sites by position: depth first along the control tree, so that radio neighbours are close in memory
// and a range of positions has few links to other ranges.
std::vector<SiteIndex> order_depth_first(std::span<const SiteTopology> topology);

// Whether the site has work in most sample periods. The others only watch their level and relay logs.
inline bool is_busy(const SiteConfig& config) { return config.mesh.takes_leases || config.is_owner; }

struct SiteLocation {
  uint16_t partition = 0;
  uint16_t index = 0;  // Within the partition.
};

struct SitePlan {
  SiteLocation location;
  const SiteConfig* config = nullptr;
  SiteRadioPlan radio;
  std::vector<SiteFaultEvent> fault_events;
  std::vector<LinkFault> link_faults;
};

// The partitions do not depend on the number of threads, and so neither does the order of any two events.
struct SweepPlan {
  // `commissioning` outlives this object.
  SweepPlan(const City& city, const Commissioning& commissioning, const FaultSchedule& schedule);

  size_t get_partition_count() const { return first_positions.size() - 1; }
  std::span<const SiteIndex> get_partition_sites(size_t partition) const {
    return {order.data() + first_positions[partition], order.data() + first_positions[partition + 1]};
  }
  // The lowest and the highest index among the partition and those that it has links to.
  std::pair<size_t, size_t> find_neighbour_range(size_t partition) const;

  uint64_t seed;
  int64_t duration_ms;
  std::vector<SiteIndex> order;
  std::vector<uint32_t> first_positions;  // Of each partition, and then the number of sites.
  std::vector<SitePlan> sites;            // By site.
  std::vector<int64_t> resume_times_ms;   // At which the pause of some site ends. Ascending.
  std::vector<TimeInterval> wet_intervals;
  // Nothing sent in a window of this length affects any site within it.
  int64_t window_ms = 0;
};

}  // namespace stormmesh
