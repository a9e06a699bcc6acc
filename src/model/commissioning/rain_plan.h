// Decides in which zone each rain gauge publishes, and which zones cover each site.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/commissioning/commissioning.h"

namespace stormmesh {

class RainPlan {
 public:
  // Requires the topology and the roles. Without `uses_gauges`, no zone covers any site.
  RainPlan(const City& city, const Commissioning& commissioning, bool uses_gauges);

  // Whether a gauge's level can reach the site along the control tree.
  bool is_covered(SiteIndex site) const { return covering_zones_[site] != 0; }

  // Requires each RainConfig::needs_permit. `flood_rains_mm_per_h` is by site; see assign_flood_flows().
  void assign_revoking_levels(std::span<const double> flood_rains_mm_per_h,
                              std::span<SiteConfig> sites) const;

  // Requires the neighbours and each RainConfig::revoking_level.
  void configure_sites(Commissioning& commissioning) const;

 private:
  std::vector<SiteIndex> select_gauges(const City& city, const Commissioning& commissioning);
  void cover_districts(const City& city, const Commissioning& commissioning,
                       std::span<const SiteIndex> gauges);

  // All by site.
  std::vector<SiteIndex> districts_;  // The first site on its route that has an overflow, or else its root.
  // The last site on its route that rain maps reach. A site in mode `local` sends and receives none.
  std::vector<SiteIndex> roots_;
  std::vector<std::optional<uint8_t>> zones_;
  std::vector<bool> reports_rain_;  // A gauge in use stands at it or upstream of it.
  std::vector<RainZoneMask> covering_zones_;
};

// By site: the gauges in its covering zones whose levels reach it. Separate networks may share a zone.
std::vector<std::vector<SiteIndex>> list_covering_gauges(const City& city,
                                                         const Commissioning& commissioning);

// Renumbers the zones so that each gauge keeps the one that it has in `installed`, which is by site and may
// end with sites that the city lacks. During a rollout, sites with either version of their files then mean
// the same gauges by a zone.
void keep_installed_zones(const City& city, std::span<const RainConfig> installed,
                          Commissioning& commissioning);

}  // namespace stormmesh
