// The verdict on harm, for every command and tool. docs/comparison.md defines its checks.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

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
};

struct HarmVerdict {
  std::vector<HarmCheck> checks;
  bool needs_longer_runs = false;

  HarmStatus get_status() const;
  // "none", or the checks that are not kNone.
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

void to_json(nlohmann::ordered_json& json, const HarmVerdict& verdict);

}  // namespace stormmesh
