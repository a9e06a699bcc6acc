// The result of a run, as summary.json and as text. docs/results.md defines each metric.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "model/plant/hydraulics.h"
#include "model/plant/plant_statistics.h"
#include "model/plant/spill_meter.h"
#include "platform/support/serialiser.h"
#include "simulation/audit/audit.h"
#include "simulation/harness/run_options.h"
#include "simulation/harness/scenario_checksums.h"
#include "simulation/harness/site_statistics.h"

namespace stormmesh {

struct OutfallVolume {
  std::string name;
  DischargeClass discharge = DischargeClass::kRiver;
  int64_t volume_ml = 0;

  bool operator==(const OutfallVolume&) const = default;
  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.name, self.discharge, self.volume_ml);
  }
};

// StormTotals with the nodes' names.
struct StormSummary {
  int64_t start_ms = 0;
  int64_t inflow_ml = 0;
  int64_t river_spill_ml = 0;
  std::vector<OutfallVolume> floods;
  std::vector<OutfallVolume> ponds;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.start_ms, self.inflow_ml, self.river_spill_ml, self.floods, self.ponds);
  }
};

// A row of annual.csv that has a spill.
struct OutfallYearSummary {
  int64_t year = 0;
  std::string name;
  int64_t volume_ml = 0;
  int64_t count_12_24 = 0;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.year, self.name, self.volume_ml, self.count_12_24);
  }
};

struct RunSummary {
  Policy policy = Policy::kMesh;
  PlantBackend plant = PlantBackend::kNative;
  uint64_t seed = 0;
  uint32_t forcing_checksum = 0;  // See compute_forcing_checksum.
  ScenarioChecksums checksums;
  ScenarioChecksums checksums_before_drain;  // Without the last kExtraDrainHours; 0 for a shorter run.

  WaterLedger ledger;
  std::optional<double> continuity_error;  // As a fraction of inflow, on a plant that cannot keep P3.
  std::vector<OutfallVolume> outfalls;     // Every outfall and permitted overflow, in the model's order.
  std::vector<OutfallVolume> floods;       // Every node that flooded a street.
  std::vector<OutfallVolume> ponds;        // The peak of every node at which water has ponded.
  std::vector<SpillMeter::CityYear> years;
  std::vector<OutfallYearSummary> outfall_years;
  std::vector<StormSummary> storms;  // Empty if the run began under a release that did not record them.
  PlantStatistics plant_statistics;
  double pump_starts_per_hour_limit = 0;  // The highest that the scenario gives any pump.

  SiteStatistics sites;  // Merged over all sites.
  int64_t record_count = 0;
  double drain_s = 0;                        // From the storm's end until the logs had reached the historian.
  std::vector<std::string> undrained_sites;  // Their logs had not all arrived when the run gave up.
  std::vector<std::string>
      fallback_sites;  // Mesh sites that were down or had no downstream state at the end.

  AuditReport audit;
  double simulated_s = 0;
  double wall_s = 0;
};

std::string format_summary_json(const RunSummary& summary);
std::string format_summary_text(const RunSummary& summary);

}  // namespace stormmesh
