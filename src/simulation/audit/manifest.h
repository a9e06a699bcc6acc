// The limits and capacities that the audit checks against. They are computed from the model and the
// scenario, not copied from the commissioning records, and stored with the evidence.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/city/city.h"
#include "simulation/audit/clock_steps.h"
#include "simulation/audit/permit_facts.h"

namespace stormmesh {

struct AuditedActuator {
  std::string name;
  bool is_pump = false;
  int64_t max_starts_per_hour = 0;
  int64_t min_run_ms = 0;
  int64_t min_rest_ms = 0;
  int64_t stroke_ms = 0;
  double capacity_lps = 0;  // Fully open or running, with its node full to the rim.
  double dry_run_depth_m = 0;
  bool is_left_to_model = false;  // By its commissioning record.
};

// The tightest of the pipes through which the same branches of a site drain.
struct AuditedPipe {
  std::string name;
  double capacity_lps = 0;  // With its manhole full to the rim, and with every link that bypasses it.
  std::vector<SiteIndex> branches;
};

struct AuditedSite {
  std::string name;
  bool is_owner = false;
  // By its commissioning record it takes no grant, and drives its actuators only as the model would.
  bool is_left_to_model = false;
  bool is_overflow = false;
  SiteIndex parent = kNoSite;
  double max_depth_m = 0;
  // Of its outlets. In format version 1, with the empty reach's volume over 60 s.
  double offer_capacity_lps = 0;
  std::vector<AuditedActuator> actuators;
  // The rest is set for owners and actuator sites; see SiteGeometry.
  double full_depth_m = 0;
  double pump_cycle_volume_l = 0;  // Between the model's lowest stop depth and its highest start depth.
  double overflow_capacity_lps = 0;
  double flood_flow_lps = 0;  // The runoff that floods its route; 0 where no cloudburst exempts a release.
  double overflow_share_lps = 0;  // As commissioned, for any site.
  // The least runoff into its subtree at which it may draw on that share; 0 if it never may.
  double draw_threshold_lps = 0;
  // Under this forecast of the runoff, a draw is a false alarm. It is 0 in the evidence of earlier versions.
  double forecast_threshold_lps = 0;
  std::vector<float> pool_volumes_l;
  // Of any site.
  ClockSteps clock_steps;
  std::vector<AuditedPipe> shared_pipes;  // Empty up to format version 5.

  // From `depth_m` up to `full_depth_m`.
  double compute_free_volume_l(double depth_m) const;
};

struct AuditManifest {
  static constexpr int kFormatVersion = 6;

  int format_version = kFormatVersion;
  uint64_t seed = 0;
  int64_t duration_ms = 0;
  bool is_plant_exact = true;            // False for EPA SWMM, which cannot keep P3.
  int64_t historian_clock_error_ms = 0;  // The most that the scenario's faults put into an order's dates.
  bool are_meters_exact = true;          // Otherwise the logged spills may fall short of the true ones.
  int64_t meter_resolution_ml = 1;
  bool has_real_disks = true;  // False in the simulator, which records every damage to a disk.
  double sensor_noise_m = 0;
  std::vector<AuditedSite> sites;  // Empty under a policy without controllers.
  PermitFacts permits;

  // Both throw InputError for an index that the run does not have.
  const AuditedSite& get_site(size_t site) const;
  const AuditedActuator& get_actuator(size_t site, size_t actuator_index) const;

  // Evidence of format version 1 has no true depths for P4 and no acknowledgements, and does not mark a
  // command's falsified sensor.
  bool has_true_state() const { return format_version > 1; }
  // Up to format version 3 there were no overflow shares, and an owner lent the capacity of its overflow.
  bool has_overflow_loans() const { return format_version <= 3; }
  // Up to format version 4 there were no rain permits.
  bool has_permits() const { return format_version > 4; }
  // Up to format version 5 a site without a permit could go on filling.
  bool forbids_refills() const { return format_version > 5; }
  // Noise stays under 5 standard deviations, and readings are whole millimetres.
  double get_max_sensor_error_m() const { return 5 * sensor_noise_m + 0.001; }
};

// `configs` supplies only the control tree, the hold depths, the dry-weather and flood flows, the overflow
// shares and the dry-run depths, and is empty under a policy without controllers.
AuditManifest make_audit_manifest(const City& city, std::span<const SiteConfig> configs, bool is_plant_exact);

// Every machine of a run writes the manifest before the run starts.
void write_audit_manifest(const std::filesystem::path& run_directory, const AuditManifest& manifest);
bool holds_audit_manifest(const std::filesystem::path& run_directory, const AuditManifest& manifest);

// Throws InputError if no directory has a manifest, or if two manifests differ.
AuditManifest read_audit_manifest(std::span<const std::filesystem::path> run_directories);

}  // namespace stormmesh
