// The copy of a city's input file that EPA SWMM runs. Original rows keep their line numbers, so
// SWMM's messages refer to the user's file. Additions, and rules that use them, follow the last line.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "model/city/city.h"

namespace stormmesh::swmm {

enum class RunPhase : uint8_t {
  kWarmUp,  // Dry weather up to the model's start. Saves a hot start file.
  kStorm,   // Starts from that file if the scenario has a warm-up.
};

struct RewrittenInput {
  std::string text;
  // SWMM's rules override any setting from outside, and cannot be switched off during a run. The
  // actions on a drivable link therefore act on a stand-in: a pump between two nodes of its own
  // that never carry water. This maps the link to the name of that pump.
  std::map<uint32_t, std::string> stand_in_names;
};

// `drivable_links` lose their pump start and stop depths and their rule actions. Every file that
// SWMM writes goes to `work_directory`.
RewrittenInput rewrite_input(const City& city, const std::vector<uint32_t>& drivable_links, RunPhase phase,
                             const std::filesystem::path& work_directory);

// The links that some policy can drive: none in a city without treatment, where only `passive` runs.
std::vector<uint32_t> list_controllable_links(const City& city);
bool has_controllable_gate(const City& city);

// In whole seconds, as SWMM's calendar is.
int64_t get_phase_duration_s(const City& city, RunPhase phase);

}  // namespace stormmesh::swmm
