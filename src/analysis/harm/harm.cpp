#include "analysis/harm/harm.h"

#include <algorithm>
#include <vector>

#include "analysis/harm/storm_pairs.h"

namespace stormmesh {

void HarmTally::add_nodes(const nlohmann::json& summary, const nlohmann::json& passive, double weight) {
  for (const StormPair& storm : pair_storms(summary, passive)) {
    for (const auto& [node, volume_ml] : storm.run.street_ml) {
      add_if_worse(node, {volume_ml / 1e6, storm.passive.get_street_ml(node) / 1e6}, weight, nodes_);
    }
  }
}

void HarmTally::add_outfalls(std::span<const AnnualSpill> spills, std::span<const AnnualSpill> passive,
                             double weight) {
  // A run has a row for each year that it touches.
  VolumesByName totals;
  for (const AnnualSpill& spill : spills) {
    totals[spill.outfall].policy_m3 += spill.volume_m3;
  }
  for (const AnnualSpill& spill : passive) {
    totals[spill.outfall].passive_m3 += spill.volume_m3;
  }
  for (const auto& [name, volumes] : totals) {
    add_if_worse(name, volumes, weight, outfalls_);
  }
}

double HarmTally::compute_added_flood_m3() const {
  double sum_m3 = 0;
  for (const auto& [name, volumes] : nodes_) {
    sum_m3 += volumes.get_excess_m3();
  }
  return sum_m3;
}

void HarmTally::add_if_worse(const std::string& name, Volumes volumes, double weight, VolumesByName& sums) {
  if (volumes.get_excess_m3() > 0) {
    Volumes& sum = sums[name];
    sum.policy_m3 += weight * volumes.policy_m3;
    sum.passive_m3 += weight * volumes.passive_m3;
  }
}

nlohmann::ordered_json HarmTally::list_assets(const VolumesByName& sums) {
  std::vector<std::pair<std::string, Volumes>> assets(sums.begin(), sums.end());
  std::ranges::stable_sort(assets, std::greater(),
                           [](const auto& asset) { return asset.second.get_excess_m3(); });
  auto rows = nlohmann::ordered_json::array();
  for (const auto& [name, volumes] : assets) {
    if (volumes.get_excess_m3() >= kMinListedExcessM3) {
      rows.push_back(
          {{"name", name}, {"volume_m3", volumes.policy_m3}, {"passive_volume_m3", volumes.passive_m3}});
    }
  }
  return rows;
}

}  // namespace stormmesh
