// Reads the same storms from the summaries of a run and its baseline.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace stormmesh {

struct StormVolumes {
  double river_spill_ml = 0;
  // By node: the water that has left over its rim, and the most that has stood above it.
  std::map<std::string, double> street_ml;

  double get_street_ml(const std::string& node) const;
};

struct StormPair {
  double start_s = 0;
  double inflow_ml = 0;  // Under `passive`, if there is such a run.
  StormVolumes run;
  StormVolumes passive;
};

// Whether both summaries list the same storms. Those of earlier releases list none. `passive` may be null.
bool has_same_storms(const nlohmann::json& run, const nlohmann::json& passive);

// Each storm, or the whole run as one unless has_same_storms(). A null `passive` has no spill or flooding.
std::vector<StormPair> pair_storms(const nlohmann::json& run, const nlohmann::json& passive);

// By node, StormVolumes::street_ml summed over the storms of `summary`.
std::map<std::string, double> sum_street_ml(const nlohmann::json& summary);
// The part of all those that ponded. It returns to the sewer, so `water.flood_ml` lacks it.
double sum_ponded_ml(const nlohmann::json& summary);

// The number at `pointer`, or 0 if `summary` is null. Throws InputError if it is missing.
double get_metric(const nlohmann::json& summary, const char* pointer);

}  // namespace stormmesh
