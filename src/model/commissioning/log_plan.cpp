#include "model/commissioning/log_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

#include "core/protocol/link_frame.h"
#include "model/city/site_graph.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

// Every ring holds a week cut off at these sustained rates; a busy site logs 1,000 records in a storm.
constexpr uint32_t kWeekMinutes = 7 * 24 * 60;
constexpr uint32_t kBaseRecordCount = 1024;
constexpr uint32_t kMinRecordsPerActuator = kWeekMinutes;     // A command and its outcome every 2 minutes.
constexpr uint32_t kRecordsPerRiverTotaliser = kWeekMinutes;  // Spilling without a break.
constexpr uint32_t kRecordsPerFloodTotaliser = 7 * 60;        // Flooding for an hour a day.
constexpr uint32_t kRecordsPerRainGauge = kWeekMinutes;       // Raining without a break.

// A spool holds about half an hour of the batches that pass through it in a storm.
constexpr uint32_t kBaseItemCount = 128;
constexpr uint32_t kItemsPerActuatorSite = 32;
constexpr uint32_t kItemsPerSensorSite = 4;

// A command and its outcome at every change that the guard allows, for a week. A city that is commissioned
// for less time cannot be cut off for longer, and real processes preallocate the ring: 4.4 MB an actuator for
// a week.
uint32_t count_records_per_actuator(const City& city) {
  const double duration_s = std::min(city.model.options.duration_s, 60.0 * kWeekMinutes);
  const auto change_count = static_cast<uint32_t>(std::ceil(duration_s * 1000 / kActionPeriod.count()));
  return std::max(2 * change_count, kMinRecordsPerActuator);
}

void size_ring(const City& city, SiteConfig& config) {
  const std::vector<uint32_t>& nodes = city.sites[config.site].totaliser_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    config.log.is_river_totaliser[index] = city.discharge_classes[nodes[index]] != DischargeClass::kFlood;
  }
  config.log.record_capacity =
      compute_record_capacity(city, config.actuators.size(), nodes.size(),
                              config.log.is_river_totaliser.count(), config.has_rain_gauge);
}

void size_spools(std::vector<SiteConfig>& sites) {
  std::vector<SiteIndex> farthest_first(sites.size());
  std::iota(farthest_first.begin(), farthest_first.end(), 0);
  std::ranges::stable_sort(farthest_first, std::greater(),
                           [&](SiteIndex site) { return sites[site].gateway_hop_count; });
  std::vector<uint32_t> item_counts(sites.size());
  for (const SiteIndex index : farthest_first) {
    SiteConfig& site = sites[index];
    item_counts[index] += site.actuators.empty() ? kItemsPerSensorSite : kItemsPerActuatorSite;
    site.log.spool_capacity = std::min(kBaseItemCount + item_counts[index], kMaxSpoolCapacity);
    if (!site.is_gateway && site.gateway_hop_count != kNoRoute) {
      const auto next_hop =
          std::ranges::min_element(site.neighbours, {}, &NeighbourConfig::gateway_hop_count);
      item_counts[next_hop->site] += item_counts[index];
    }
  }
}

}  // namespace

uint32_t compute_record_capacity(const City& city, size_t actuator_count, size_t totaliser_count,
                                 size_t river_count, bool has_rain_gauge) {
  const uint32_t count = kBaseRecordCount + count_records_per_actuator(city) * actuator_count +
                         kRecordsPerRiverTotaliser * river_count +
                         kRecordsPerFloodTotaliser * (totaliser_count - river_count) +
                         (has_rain_gauge ? kRecordsPerRainGauge : 0);
  return count + count / (LogConfig::kReserveDivisor - 1);
}

void plan_logs(const City& city, Commissioning& commissioning) {
  if (const size_t missing_count = count_missing_loggers(city); missing_count > 0) {
    throw InputError(fmt::format(
        "{}: {} nodes can spill or flood, and each of the {} sites logs at most {}; add {} more, with no "
        "actuators",
        city.scenario.sites_path.string(), std::ranges::count_if(city.discharge_classes, is_spill),
        city.sites.size(), kMaxTotalisers, missing_count));
  }
  for (SiteConfig& site : commissioning.sites) {
    size_ring(city, site);
    site.log.reports_on_change = city.scenario.radio.statuses == RadioStatuses::kOnChange;
  }
  size_spools(commissioning.sites);
}

}  // namespace stormmesh
