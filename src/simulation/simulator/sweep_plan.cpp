#include "simulation/simulator/sweep_plan.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "platform/support/sort_unique.h"

namespace stormmesh {
namespace {

// A partition's state stays in the level 2 cache from its samples to its last window.
constexpr size_t kMeanPartitionSize = 75;
// The work of a busy site, where that of another is 1.
constexpr size_t kBusySiteWeight = 10;
// Shorter windows have too little work to repay the exchange between partitions.
constexpr int64_t kMinDividedWindowMs = 250;

// The least time that a frame takes to arrive. Carrier sense needs each slot finished before the next begins.
int64_t choose_window_ms(const RadioConfig& radio) {
  const int64_t lookahead_ms =
      radio.slot_ms + (radio.access == RadioAccess::kCsma ? 0 : radio.min_hop_delay_ms);
  return std::min(lookahead_ms, kSamplePeriod.count());
}

// Returns the first positions of `partition_count` ranges of about equal work, and then the end.
std::vector<uint32_t> divide_sites(std::span<const SiteIndex> order, std::span<const SiteConfig> configs,
                                   size_t partition_count) {
  std::vector<size_t> work_before{0};
  for (const SiteIndex site : order) {
    work_before.push_back(work_before.back() + (is_busy(configs[site]) ? kBusySiteWeight : 1));
  }
  std::vector<uint32_t> first_positions;
  for (size_t partition = 0; partition <= partition_count; ++partition) {
    const size_t work = work_before.back() * partition / partition_count;
    first_positions.push_back(std::ranges::lower_bound(work_before, work) - work_before.begin());
  }
  return first_positions;
}

std::vector<int64_t> list_resume_times_ms(std::span<const SitePlan> sites) {
  std::vector<int64_t> times_ms;
  for (const SitePlan& site : sites) {
    for (bool is_paused = false; const SiteFaultEvent& event : site.fault_events) {
      if (std::exchange(is_paused, event.faults_after.is_paused) && !is_paused) {
        times_ms.push_back(event.time_ms);
      }
    }
  }
  sort_unique(times_ms);
  return times_ms;
}

}  // namespace

std::vector<SiteIndex> order_depth_first(std::span<const SiteTopology> topology) {
  std::vector<std::vector<SiteIndex>> children(topology.size());
  std::vector<SiteIndex> stack;
  for (size_t site = topology.size(); site-- > 0;) {
    (topology[site].parent == kNoSite ? stack : children[topology[site].parent]).push_back(site);
  }
  std::vector<SiteIndex> order;
  while (!stack.empty()) {
    order.push_back(stack.back());
    stack.pop_back();
    stack.insert(stack.end(), children[order.back()].begin(), children[order.back()].end());
  }
  return order;
}

SweepPlan::SweepPlan(const City& city, const Commissioning& commissioning, const FaultSchedule& schedule)
    : seed(city.scenario.seed),
      duration_ms(std::llround(city.model.options.duration_s * 1000)),
      order(order_depth_first(commissioning.topology)),
      wet_intervals(find_wet_intervals(city.model)) {
  for (SiteRadioPlan& radio : plan_radios(city, commissioning.sites)) {
    const SiteIndex site = sites.size();
    std::vector<LinkFault> link_faults = schedule.collect_link_faults(site, radio.links);
    sites.push_back({.config = &commissioning.sites[site],
                     .radio = std::move(radio),
                     .fault_events = schedule.collect_site_events(site),
                     .link_faults = std::move(link_faults)});
  }
  resume_times_ms = list_resume_times_ms(sites);
  const RadioConfig& radio = sites.front().radio.config;
  window_ms = choose_window_ms(radio);
  const bool is_divided = window_ms >= kMinDividedWindowMs && radio.access == RadioAccess::kSlots;
  const size_t partition_count =
      is_divided ? (order.size() + kMeanPartitionSize - 1) / kMeanPartitionSize : 1;
  first_positions = divide_sites(order, commissioning.sites, partition_count);
  for (size_t partition = 0; partition < partition_count; ++partition) {
    for (uint16_t index = 0; const SiteIndex site : get_partition_sites(partition)) {
      sites[site].location = {static_cast<uint16_t>(partition), index++};
    }
  }
}

std::pair<size_t, size_t> SweepPlan::find_neighbour_range(size_t partition) const {
  std::pair range(partition, partition);
  for (const SiteIndex site : get_partition_sites(partition)) {
    for (const RadioLink& link : sites[site].radio.links) {
      const size_t other = sites[link.neighbour].location.partition;
      range = {std::min(range.first, other), std::max(range.second, other)};
    }
  }
  return range;
}

}  // namespace stormmesh
