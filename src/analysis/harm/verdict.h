// The verdict on harm, for every command and tool. docs/comparison.md defines its checks.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "analysis/harm/storm_pairs.h"
#include "simulation/harness/scenario_checksums.h"

namespace stormmesh {

// In ascending severity. kUndecided exceeds its limit, but a run that is missing could still acquit it.
enum class HarmStatus : uint8_t { kNone, kUndecided, kHarm };

struct HarmCheck {
  std::string name;
  HarmStatus status = HarmStatus::kNone;
  double value = 0;
  double limit = 0;
  std::string node;          // For flooding: where it rises most.
  std::string storm;         // In a merged verdict.
  std::string text;          // The value and the limit in words.
  std::string missing_runs;  // What could decide it, unless that is a passive run or longer runs.
  // These two are for flooding and river spill, whose value and limit are those of the run's worst storm.
  double storm_start_s = 0;
  int64_t failed_storm_count = 0;
};

// An outfall that spills more, or more often, in one calendar year than under `passive`.
struct OutfallRise {
  std::string outfall;
  int64_t year = 0;
  double volume_m3 = 0;
  double passive_volume_m3 = 0;
  int64_t count = 0;  // By the 12/24 method.
  int64_t passive_count = 0;

  auto get_rank() const { return std::pair(count - passive_count, volume_m3 - passive_volume_m3); }
};

struct HarmVerdict {
  std::vector<HarmCheck> checks;
  std::vector<OutfallRise> outfall_rises;  // They do not change the status: control moves spill by design.
  bool is_yearly = false;  // The run is longer than one storm, so the text names `outfall_rises`.
  bool needs_longer_runs = false;

  HarmStatus get_status() const;
  // "none", or the checks that are not kNone, and then the outfalls that spill more.
  std::string format_text() const;
  // Keeps the worse of each check, and labels those of `other` with `storm`.
  void merge(const HarmVerdict& other, const std::string& storm = {});
};

// Each member is the content of a summary.json, of one city under the same faults. Only `run` is required.
struct JudgedRuns {
  nlohmann::json run;
  nlohmann::json passive;
  nlohmann::json longer_run;  // These two last kExtraDrainHours longer.
  nlohmann::json longer_passive;
};

// Throws InputError if a summary lacks a metric.
HarmVerdict judge_harm(const JudgedRuns& runs);

struct StormHarm {
  StormPair volumes;
  HarmCheck flooding;
  HarmCheck river_spill;
};

// The checks of each storm, of which judge_harm() keeps the worst.
std::vector<StormHarm> judge_storms(const nlohmann::json& run, const nlohmann::json& passive);

void to_json(nlohmann::ordered_json& json, const HarmVerdict& verdict);

}  // namespace stormmesh
