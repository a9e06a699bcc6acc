#include "analysis/report/baselines.h"

#include <algorithm>
#include <fstream>

#include "analysis/comparison_jobs.h"
#include "simulator/simulator.h"
#include "support/temporary_directory.h"
#include "support/text_file.h"
#include "support/worker_pool.h"

namespace stormmesh {
namespace {

using nlohmann::json;

constexpr int kBaselinesFormatVersion = 1;
constexpr size_t kMaxThreadCount = 4;

// Outfalls go by position, since JSON cannot hold every name.
json describe_outcome(const RunSummary& summary) {
  json outfalls_ml = json::array();
  for (const OutfallVolume& outfall : summary.outfalls) {
    if (is_river(outfall.discharge)) {
      outfalls_ml.push_back(outfall.volume_ml);
    }
  }
  return {{"policy", get_policy_name(summary.policy)},
          {"river_spill_ml", summary.ledger.river_spill_ml},
          {"flood_ml", summary.ledger.flood_ml},
          {"final_storage_ml", summary.ledger.storage_ml},
          {"outfalls_ml", outfalls_ml}};
}

json simulate_baselines(const RunDescription& run, const City& city, bool shows_progress) {
  const TemporaryDirectory directory;
  std::vector<ComparisonJob> jobs;
  for (const Policy policy : {Policy::kLocal, Policy::kPassive}) {
    const std::string name(get_policy_name(policy));
    if (name == run.policy || (policy == Policy::kLocal && city.treatment_nodes.empty())) {
      continue;
    }
    const RunOptions options{.output_directory = directory.get_path() / name,
                             .policy = policy,
                             .plant = run.plant == get_plant_name(PlantBackend::kSwmm)
                                          ? PlantBackend::kSwmm
                                          : PlantBackend::kNative,
                             .thread_count = std::clamp<size_t>(get_core_count() / 2, 1, kMaxThreadCount)};
    jobs.push_back(
        {"baseline " + name, [&city, options] { return describe_outcome(simulate(city, options)); }});
  }
  return run_comparison_jobs(jobs, jobs.size(), shows_progress);
}

}  // namespace

json obtain_baselines(const std::filesystem::path& run_directory, const RunDescription& run, const City& city,
                      bool shows_progress) {
  // A new run in the directory removes this file, so it cannot be stale.
  const std::filesystem::path path = run_directory / kBaselinesFileName;
  json cache = json::parse(std::ifstream(path), nullptr, false);
  if (!cache.is_object() || cache["format_version"] != kBaselinesFormatVersion ||
      !cache["outcomes"].is_array()) {
    cache = {{"format_version", kBaselinesFormatVersion},
             {"outcomes", simulate_baselines(run, city, shows_progress)}};
    write_text_file(path, cache.dump() + "\n");
  }
  return cache["outcomes"];
}

}  // namespace stormmesh
