#include "analysis/report/renamed_meters.h"

#include <algorithm>
#include <map>
#include <memory>
#include <set>

#include "operations/deployment/network_file.h"
#include "services/historian/meters/spill_totals.h"

namespace stormmesh {

// Only a rename needs the file, so its damage blocks no other report.
NodePredicate load_node_predicate(const Deployment& deployment) {
  return [path = deployment.get_network_path(),
          keys = std::make_shared<std::set<std::string>>()](const std::string& name) {
    if (keys->empty() && exists(path)) {
      for (const City city = load_network(path); const Node& node : city.model.nodes) {
        keys->insert(make_node_key(node.name));
      }
    }
    return keys->empty() || keys->contains(make_node_key(name));
  };
}

std::vector<RenamedMeter> list_renamed_meters(const Deployment& deployment,
                                              const NodePredicate& is_in_model) {
  // Only the configuration says which meter a totaliser reads.
  const Catalogue catalogue = deployment.load_historian().make_settings(deployment.get_directory()).catalogue;
  std::map<std::string, std::multimap<uint32_t, TotaliserId>> totalisers_by_meter;  // And by generation.
  std::map<std::string, std::set<std::string>> meters_by_node;
  for (SiteIndex site = 0; const CatalogueSite& entry : catalogue) {
    for (uint16_t index = 0; const CatalogueTotaliser& totaliser : entry.totalisers) {
      if (totaliser.is_river) {
        const std::string meter = make_node_key(totaliser.meter.value_or(totaliser.node));
        totalisers_by_meter[meter].emplace(totaliser.generation.value_or(0), TotaliserId{site, index});
        meters_by_node[make_node_key(totaliser.node)].insert(meter);
      }
      ++index;
    }
    ++site;
  }
  std::vector<RenamedMeter> meters;
  for (const auto& [meter, totalisers] : totalisers_by_meter) {
    RenamedMeter names;
    for (const auto& [generation, id] : totalisers) {
      const std::string node_key = make_node_key(catalogue[id.site].totalisers[id.index].node);
      if (names.empty() || names.back().node_key != node_key) {
        names.push_back({node_key});
      }
      names.back().totalisers.push_back(id);
    }
    if (names.size() > 1) {
      meters.push_back(std::move(names));
    }
  }
  std::erase_if(meters, [&](const RenamedMeter& names) {
    return std::ranges::any_of(names, [&](const MeterName& name) {
      return meters_by_node[name.node_key].size() > 1 ||
             (name.node_key != names.back().node_key && is_in_model(name.node_key));
    });
  });
  return meters;
}

}  // namespace stormmesh
