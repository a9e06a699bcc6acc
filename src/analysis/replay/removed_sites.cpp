#include "analysis/replay/removed_sites.h"

#include <algorithm>

#include "model/city/conduit_gates.h"
#include "model/city/input_limits.h"
#include "model/city/sites_file.h"
#include "model/city/text.h"

namespace stormmesh {
namespace {

// By actuator: whether the site gave it a position at some time in the period.
std::vector<bool> list_driven_actuators(const RecordedSite& site, int64_t duration_ms) {
  std::vector<bool> is_driven(site.actuator_names.size());
  for (const ActuatorSetting& setting : site.history.settings) {
    if (setting.time_ms < duration_ms) {
      is_driven[setting.actuator] = setting.position || (setting.time_ms > 0 && is_driven[setting.actuator]);
    }
  }
  return is_driven;
}

bool can_drive_link(const Model& model, uint32_t node, const Link& link) {
  return link.kind == LinkKind::kConduit ? find_conduit_gate_problem(model, link, node).empty()
                                         : link.from_node == node;
}

// Appends to City::sites and to their actuators only, so the result serves format_sites_csv() alone.
class SiteRestorer {
 public:
  explicit SiteRestorer(City& city) : city_(city), nodes_(city.model.nodes), links_(city.model.links) {}

  void restore_site(const RecordedSite& recorded, const SiteConfig& config, int64_t duration_ms) {
    const std::optional<uint32_t> node = nodes_.find_index(recorded.name);
    if (!node) {
      missing_names.push_back(recorded.name);
      return;
    }
    const bool is_removed = city_.site_by_node[*node] == kNoSiteIndex;
    if (is_removed) {
      city_.sites.push_back({.name = recorded.name,
                             .node = *node,
                             .max_depth_m = std::min<double>(
                                 config.max_depth_m, std::max(city_.depth_limits_m[*node], kMinSiteDepthM)),
                             .is_gateway = config.is_gateway,
                             .mode = config.mode});
      has_changes = true;
    }
    Site& site = is_removed ? city_.sites.back() : city_.sites[city_.site_by_node[*node]];
    const std::vector<bool> is_driven = list_driven_actuators(recorded, duration_ms);
    for (size_t index = 0; index < is_driven.size(); ++index) {
      const std::optional<uint32_t> link = links_.find_index(recorded.actuator_names[index]);
      if (link && city_.driver_by_link[*link] != kNoSiteIndex) {
        continue;
      }
      if (!link || !can_drive_link(city_.model, *node, city_.model.links[*link]) ||
          site.actuators.size() == kMaxActuators) {
        if (is_driven[index]) {
          missing_names.push_back(recorded.actuator_names[index]);
        }
      } else if (is_driven[index] || is_removed) {
        site.actuators.push_back({*link});
        has_changes = true;
      }
    }
  }

  bool has_changes = false;
  std::vector<std::string> missing_names;

 private:
  City& city_;
  NameIndex nodes_;
  NameIndex links_;
};

}  // namespace

std::vector<std::string> restore_removed_sites(const Deployment& deployment, const RecordedPeriod& period,
                                               City& city) {
  std::vector<bool> has_levels(period.sites.size());
  for (const LevelSample& sample : period.levels) {
    has_levels.at(sample.site) = true;
  }
  const std::vector<ControllerConfig> configs = deployment.load_sites();
  SiteRestorer restorer(city);
  for (size_t site = 0; site < std::min(period.sites.size(), configs.size()); ++site) {
    const RecordedSite& recorded = period.sites[site];
    if (has_levels[site] || recorded.rain ||
        std::ranges::count(list_driven_actuators(recorded, period.duration_ms), true) > 0) {
      restorer.restore_site(recorded, configs[site].site, period.duration_ms);
    }
  }
  std::vector<std::string> missing_names = std::move(restorer.missing_names);
  if (restorer.has_changes) {
    city = load_city(city.scenario.path, *city.files,
                     {.treatment = deployment.get_record().treatment,
                      .sites_csv = format_sites_csv(city),
                      .skips_rain = true});
  }
  return missing_names;
}

}  // namespace stormmesh
