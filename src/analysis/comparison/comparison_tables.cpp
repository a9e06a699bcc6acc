#include "analysis/comparison/comparison_tables.h"

#include <algorithm>
#include <map>

#include "analysis/harm/harm.h"
#include "platform/support/csv_field.h"

namespace stormmesh {
namespace {

using Json = nlohmann::ordered_json;

struct RunTables {
  std::vector<NodeResult> nodes;
  std::vector<AnnualSpill> annual;

  explicit RunTables(const std::filesystem::path& run_directory)
      : nodes(read_node_results(run_directory)), annual(read_annual_spills(run_directory)) {}

  // Turns the mean of `run_count` - 1 runs into the mean of `run_count`.
  void add_to_mean(const RunTables& run, size_t run_count) {
    const auto update_mean = [&](double& mean, double value) { mean += (value - mean) / run_count; };
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index].peak_depth_m = std::max(nodes[index].peak_depth_m, run.nodes.at(index).peak_depth_m);
      update_mean(nodes[index].over_limit_s, run.nodes[index].over_limit_s);
      update_mean(nodes[index].flood_m3, run.nodes[index].flood_m3);
    }
    for (size_t index = 0; index < annual.size(); ++index) {
      update_mean(annual[index].volume_m3, run.annual.at(index).volume_m3);
      update_mean(annual[index].duration_h, run.annual[index].duration_h);
      update_mean(annual[index].count_12_24, run.annual[index].count_12_24);
    }
  }
};

void describe_harm(const HarmTally& tally, Json& metrics) {
  metrics["added_flood_m3"] = tally.compute_added_flood_m3();
  metrics["worse_nodes"] = tally.list_worse_nodes();
  metrics["worse_outfalls"] = tally.list_worse_outfalls();
}

// Adds each seed's harm to both tallies, and returns the mean over the seeds.
RunTables combine_seeds(const PolicyRuns& runs, const PolicyRuns& passive_runs, HarmTally& storm_tally,
                        HarmTally& total_tally) {
  RunTables mean(runs.directories.front());
  for (size_t index = 0; index < runs.directories.size(); ++index) {
    const RunTables run(runs.directories[index]);
    const size_t passive_index = std::min(index, passive_runs.directories.size() - 1);
    const RunTables passive(passive_runs.directories[passive_index]);
    for (HarmTally* tally : {&storm_tally, &total_tally}) {
      tally->add_nodes(runs.summaries[index], passive_runs.summaries[passive_index],
                       1.0 / runs.directories.size());
      tally->add_outfalls(run.annual, passive.annual, 1.0 / runs.directories.size());
    }
    mean.add_to_mean(run, index + 1);
  }
  return mean;
}

}  // namespace

Json describe_annual_spills(const std::vector<AnnualSpill>& spills) {
  Json rows = Json::array();
  for (const AnnualSpill& spill : spills) {
    rows.push_back({{"year", spill.year},
                    {"outfall", spill.outfall},
                    {"volume_m3", spill.volume_m3},
                    {"duration_h", spill.duration_h},
                    {"count_12_24", spill.count_12_24}});
  }
  return rows;
}

ComparisonTables compare_assets(const std::vector<StormResults>& storms, Json& comparison) {
  const std::string header_prefix = "storm,policy,";
  ComparisonTables tables{header_prefix + std::string(NodeResult::kHeader),
                          header_prefix + std::string(AnnualSpill::kHeader)};
  std::map<std::string, HarmTally> total_tallies;
  for (size_t index = 0; index < storms.size(); ++index) {
    for (const PolicyRuns& runs : storms[index].policies) {
      HarmTally tally;
      const RunTables mean =
          combine_seeds(runs, storms[index].policies.front(), tally, total_tallies[runs.policy]);
      Json& metrics = comparison["storms"][index]["policies"][runs.policy];
      describe_harm(tally, metrics);
      metrics["annual"] = describe_annual_spills(mean.annual);
      const std::string row_prefix = escape_csv_field(storms[index].name) + ',' + runs.policy + ',';
      tables.nodes_csv += format_rows(mean.nodes, row_prefix);
      tables.annual_csv += format_rows(mean.annual, row_prefix);
    }
  }
  for (const auto& [policy, tally] : total_tallies) {
    describe_harm(tally, comparison["total"]["policies"][policy]);
  }
  return tables;
}

}  // namespace stormmesh
