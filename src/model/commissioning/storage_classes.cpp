#include "model/commissioning/storage_classes.h"

#include <fmt/format.h>

#include <algorithm>

namespace stormmesh {
namespace {

struct StorageTotal {
  size_t site_count = 0;
  double volume_m3 = 0;
};

std::string list_covering_gauges(const City& city, const Commissioning& commissioning, RainZoneMask zones) {
  std::vector<std::string_view> names;
  for (const SiteConfig& config : commissioning.sites) {
    if (config.rain.zone && (zones >> *config.rain.zone & 1) != 0) {
      names.push_back(city.sites[config.site].name);
    }
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

std::vector<std::string> summarise_storage(const City& city, const Commissioning& commissioning) {
  StorageTotal always;
  StorageTotal permitted;
  StorageTotal uncovered;
  size_t other_count = 0;
  for (const SiteConfig& config : commissioning.sites) {
    const bool has_failed_trial = commissioning.harmed_nodes[config.site] != kNoIndex;
    if (config.takes_grants() || has_failed_trial) {
      StorageTotal& total = !has_failed_trial ? always : config.takes_grants() ? permitted : uncovered;
      ++total.site_count;
      total.volume_m3 += commissioning.tried_volumes_m3[config.site];
    } else if (!config.actuators.empty()) {
      ++other_count;
    }
  }
  std::vector<std::string> lines{
      fmt::format("always: {} sites with {:.0f} m3, which pass the design storm", always.site_count,
                  always.volume_m3),
      fmt::format("under a rain permit: {} sites with {:.0f} m3, whose stored water would add flooding in it",
                  permitted.site_count, permitted.volume_m3),
      fmt::format("never: {} sites that would need a permit, and {} where control cannot help",
                  uncovered.site_count, other_count)};
  if (uncovered.site_count > 0) {
    lines.push_back(fmt::format("{} would let those {} sites store {:.0f} m3",
                                city.scenario.uses_rain_permits ? "a rain gauge in each of their networks"
                                                                : "rain_permits = true, with gauges,",
                                uncovered.site_count, uncovered.volume_m3));
  }
  return lines;
}

std::vector<std::string> describe_permits(const City& city, const Commissioning& commissioning) {
  std::vector<std::string> lines;
  for (const SiteConfig& config : commissioning.sites) {
    if (const RainConfig& rain = config.rain; rain.is_revocable()) {
      lines.push_back(fmt::format(
          "'{}' {}, and hands over from {:g} mm/h at {}", city.sites[config.site].name,
          rain.needs_permit ? fmt::format("needs a permit to protect '{}'",
                                          city.model.nodes[commissioning.harmed_nodes[config.site]].name)
                            : "needs no permit",
          kRainLevelsMmPerH[rain.revoking_level],
          list_covering_gauges(city, commissioning, rain.covering_zones)));
    }
  }
  return lines;
}

}  // namespace stormmesh
