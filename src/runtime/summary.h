// The result of a run, as summary.json and as text. docs/results.md defines each figure.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "audit/audit.h"
#include "city/city.h"
#include "plant/hydraulics.h"
#include "runtime/run_options.h"
#include "runtime/site_statistics.h"

namespace stormmesh {

struct OutfallVolume {
  std::string name;
  DischargeClass discharge = DischargeClass::kRiver;
  int64_t volume_ml = 0;

  bool operator==(const OutfallVolume&) const = default;
};

// Measured by the plant, under every policy.
struct EquipmentSummary {
  double over_limit_site_s = 0;
  int64_t hardware_trip_count = 0;
  int64_t max_pump_starts_per_hour = 0;
  int64_t max_gate_reversals_per_hour = 0;
  double max_gate_duty_fraction = 0;  // The most of any hour that a gate's drive ran.

  bool operator==(const EquipmentSummary&) const = default;
};

struct RunSummary {
  Policy policy = Policy::kMesh;
  PlantKind plant = PlantKind::kNative;
  uint64_t seed = 0;

  WaterLedger ledger;
  std::optional<double> continuity_error;  // As a fraction of inflow, on a plant that cannot keep P3.
  std::vector<OutfallVolume> outfalls;     // Every outfall and permitted overflow, in the model's order.
  EquipmentSummary equipment;

  SiteStatistics sites;  // Merged over all sites.
  int64_t record_count = 0;
  double drain_s = 0;                        // From the storm's end until the logs had reached the historian.
  std::vector<std::string> undrained_sites;  // Their logs had not all arrived when the run gave up.
  std::vector<std::string> fallback_sites;   // Mesh sites that were down or had no news at the end.

  AuditReport audit;
  double simulated_s = 0;
  double wall_s = 0;
};

// `node_outflows_ml` is as from Hydraulics::get_node_outflows_ml().
std::vector<OutfallVolume> list_outfall_volumes(const City& city, std::span<const int64_t> node_outflows_ml);

std::string format_summary_json(const RunSummary& summary);
std::string format_summary_text(const RunSummary& summary);

}  // namespace stormmesh
