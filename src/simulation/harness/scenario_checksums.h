// Identifies what a run was subjected to, so that a verdict on harm can refuse runs of different scenarios.
#pragma once

#include <cstdint>

namespace stormmesh {

struct City;
struct Model;

// Water that `mesh` still stores at the end is harm only if it remains in runs that are this much longer.
inline constexpr int kExtraDrainHours = 72;

struct ScenarioChecksums {
  uint32_t forcing = 0;          // The rain, time series, inflows and files that only SWMM reads.
  uint32_t stuck_actuators = 0;  // The only faults that change the flows under `passive`.
  uint32_t events = 0;           // All faults and operators' orders.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.forcing, self.stuck_actuators, self.events);
  }
};

// Continues `checksum` over the monthly rain factors, and the files that only SWMM reads.
uint32_t checksum_unread_forcing(const Model& model, uint32_t checksum);

// Covers what precedes `end_s`.
ScenarioChecksums compute_scenario_checksums(const City& city, double end_s);

}  // namespace stormmesh
