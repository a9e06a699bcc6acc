#include "operations/deployment/deployed_city.h"

#include <map>

#include "model/city/text.h"
#include "operations/deployment/network_file.h"
#include "services/historian/meters/spill_totals.h"

namespace stormmesh {
namespace {

// Finds assets by name. One that has since left the model is added to it, because its history remains.
class AssetResolver {
 public:
  explicit AssetResolver(City& city)
      : city_(city), original_(city.model), nodes_(original_.nodes), links_(original_.links) {}

  uint32_t resolve_node(const std::string& name) {
    if (const std::optional<uint32_t> node = nodes_.find_index(name)) {
      return *node;
    }
    const auto [entry, is_new] = added_nodes_.emplace(make_node_key(name), city_.model.nodes.size());
    if (is_new) {
      city_.model.nodes.emplace_back().name = name;
      city_.discharge_classes.push_back(DischargeClass::kFlood);
    }
    return entry->second;
  }

  uint32_t resolve_link(const std::string& name, uint32_t site_node) {
    if (const std::optional<uint32_t> link = links_.find_index(name)) {
      return *link;
    }
    Link& link = city_.model.links.emplace_back();
    link.name = name;
    link.from_node = link.to_node = site_node;
    return city_.model.links.size() - 1;
  }

 private:
  City& city_;
  Model original_;  // Owns the names in the two indices.
  NameIndex nodes_;
  NameIndex links_;
  std::map<std::string, uint32_t> added_nodes_;
};

// A directory of an earlier release has no network file until the next `apply`.
City load_applied_network(const Deployment& deployment) {
  const DeploymentRecord& record = deployment.get_record();
  return exists(deployment.get_network_path())
             ? load_network(deployment.get_network_path())
             : load_city(record.scenario, {.treatment = record.treatment, .skips_rain = true});
}

// A node counts as the historian books it, which is not as the network has it before a rollout has begun.
void apply_booked_classes(const Catalogue& catalogue, AssetResolver& resolver, City& city) {
  for (const auto& [name, is_river_node] : find_present_classes(catalogue)) {
    const uint32_t node = resolver.resolve_node(name);
    if (DischargeClass& discharge = city.discharge_classes[node]; is_river(discharge) != is_river_node) {
      discharge = is_river_node ? DischargeClass::kRiver : DischargeClass::kFlood;
    }
  }
}

}  // namespace

City load_deployed_city(const Deployment& deployment) {
  City city = load_applied_network(deployment);
  AssetResolver resolver(city);
  city.sites.clear();
  const std::vector<ControllerConfig> configs = deployment.load_sites();
  // In an incomplete rollout, the historian may lack a new site, or have assets that a site's file lacks.
  Catalogue catalogue = deployment.load_historian().make_settings(deployment.get_directory()).catalogue;
  catalogue.resize(std::min(catalogue.size(), configs.size()));
  for (const CatalogueSite& entry : catalogue) {
    const ControllerConfig& config = configs[city.sites.size()];
    Site site{.name = config.name,
              .node = resolver.resolve_node(config.name),
              .max_depth_m = config.site.max_depth_m,
              .is_gateway = config.site.is_gateway,
              .mode = config.site.mode};
    if (config.site.has_rain_gauge && config.state != ServiceState::kRetired && !entry.is_retired) {
      site.rain_gauge = city.model.gauges.size();
      city.model.gauges.push_back({.name = config.name});
    }
    for (const std::string& name : entry.actuators) {
      site.actuators.push_back({resolver.resolve_link(name, site.node)});
    }
    for (const CatalogueTotaliser& totaliser : entry.totalisers) {
      site.totaliser_nodes.push_back(resolver.resolve_node(totaliser.node));
    }
    std::ranges::transform(config.neighbours, std::back_inserter(site.neighbours), &NeighbourConfig::site);
    city.sites.push_back(std::move(site));
  }
  apply_booked_classes(catalogue, resolver, city);
  city.adjacency = NodeAdjacency(city.model);
  city.site_by_node.assign(city.model.nodes.size(), kNoSiteIndex);
  city.logger_by_node.assign(city.model.nodes.size(), kNoSiteIndex);
  city.driver_by_link.assign(city.model.links.size(), kNoSiteIndex);
  for (SiteIndex index = 0; const Site& site : city.sites) {
    city.site_by_node[site.node] = index;
    // The file of a revoked site stays as it was.
    const bool is_in_service = configs[index].state != ServiceState::kRetired && !catalogue[index].is_retired;
    // A node without a meter has no logger, so that nothing shows its spill as 0.
    for (size_t totaliser = 0; const CatalogueTotaliser& entry : catalogue[index].totalisers) {
      if (const uint32_t node = site.totaliser_nodes[totaliser++];
          configs[index].modbus.totalisers.contains(entry.node) &&
          (is_in_service || city.logger_by_node[node] == kNoSiteIndex)) {
        city.logger_by_node[node] = index;
      }
    }
    for (const DrivenLink& actuator : site.actuators) {
      city.driver_by_link[actuator.link] = index;
    }
    ++index;
  }
  return city;
}

}  // namespace stormmesh
