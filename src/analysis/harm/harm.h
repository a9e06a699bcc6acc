// Where a policy is worse than `passive`, asset by asset, so that no total can hide it.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <string>

#include "simulation/harness/result_tables.h"

namespace stormmesh {

inline constexpr double kMinListedExcessM3 = 0.5;

// Sums the storms in which a node is worse, and the runs in which an outfall is. The others offset nothing.
class HarmTally {
 public:
  // Each pair of summaries or tables is of one scenario. `weight` multiplies the volumes.
  void add_nodes(const nlohmann::json& summary, const nlohmann::json& passive, double weight = 1);
  void add_outfalls(std::span<const AnnualSpill> spills, std::span<const AnnualSpill> passive,
                    double weight = 1);

  double compute_added_flood_m3() const;
  // These list the assets that gain 0.5 m3 or more as {name, volume_m3, passive_volume_m3}, largest gain
  // first.
  nlohmann::ordered_json list_worse_nodes() const { return list_assets(nodes_); }
  nlohmann::ordered_json list_worse_outfalls() const { return list_assets(outfalls_); }

 private:
  struct Volumes {
    double policy_m3 = 0;
    double passive_m3 = 0;

    double get_excess_m3() const { return policy_m3 - passive_m3; }
  };
  using VolumesByName = std::map<std::string, Volumes>;

  static void add_if_worse(const std::string& name, Volumes volumes, double weight, VolumesByName& sums);
  static nlohmann::ordered_json list_assets(const VolumesByName& sums);

  VolumesByName nodes_;
  VolumesByName outfalls_;
};

}  // namespace stormmesh
