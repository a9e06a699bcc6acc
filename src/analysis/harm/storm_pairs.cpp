#include "analysis/harm/storm_pairs.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using nlohmann::json;

// `volumes` is one of a summary's storms, or its whole water balance.
StormVolumes read_volumes(const json& volumes) {
  StormVolumes result{get_metric(volumes, "/river_spill_ml")};
  for (const char* key : {"floods_ml", "peak_ponds_ml"}) {
    if (volumes.contains(key)) {
      for (const auto& [node, volume_ml] : volumes[key].items()) {
        result.street_ml[node] += volume_ml.get<double>();
      }
    }
  }
  return result;
}

StormPair read_pair(const json& run, const json& passive) {
  return {run.value("start_s", 0.0), get_metric(passive.is_null() ? run : passive, "/inflow_ml"),
          read_volumes(run), read_volumes(passive)};
}

json list_storm_volumes(const json& summary) {
  return has_same_storms(summary, nullptr) ? summary["storms"] : json::array({summary.at("water")});
}

}  // namespace

double StormVolumes::get_street_ml(const std::string& node) const {
  const auto entry = street_ml.find(node);
  return entry == street_ml.end() ? 0 : entry->second;
}

bool has_same_storms(const json& run, const json& passive) {
  const auto get_start_s = [](const json& storm) { return get_metric(storm, "/start_s"); };
  return run.contains("storms") && !run["storms"].empty() &&
         (passive.is_null() ||
          (passive.contains("storms") &&
           std::ranges::equal(run["storms"], passive["storms"], {}, get_start_s, get_start_s)));
}

std::vector<StormPair> pair_storms(const json& run, const json& passive) {
  if (!has_same_storms(run, passive)) {
    return {read_pair(run.at("water"), passive.is_null() ? passive : passive.at("water"))};
  }
  std::vector<StormPair> pairs;
  for (const json& storm : run["storms"]) {
    pairs.push_back(read_pair(storm, passive.is_null() ? passive : passive["storms"][pairs.size()]));
  }
  return pairs;
}

std::map<std::string, double> sum_street_ml(const json& summary) {
  std::map<std::string, double> sums_ml;
  for (const json& storm : list_storm_volumes(summary)) {
    const StormVolumes volumes = read_volumes(storm);
    for (const auto& [node, volume_ml] : volumes.street_ml) {
      sums_ml[node] += volume_ml;
    }
  }
  return sums_ml;
}

double sum_ponded_ml(const json& summary) {
  double sum_ml = 0;
  for (const json& storm : list_storm_volumes(summary)) {
    for (const json& volume_ml : storm.value("peak_ponds_ml", json::object())) {
      sum_ml += volume_ml.get<double>();
    }
  }
  return sum_ml;
}

double get_metric(const json& summary, const char* pointer) {
  if (summary.is_null()) {
    return 0;
  }
  const json::json_pointer path(pointer);
  if (!summary.contains(path) || !summary[path].is_number()) {
    throw InputError(fmt::format("a summary has no number at {}; repeat the run with this release", pointer));
  }
  return summary[path];
}

}  // namespace stormmesh
