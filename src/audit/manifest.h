// The limits and capacities that the audit checks against. They are computed from the model and the
// scenario, not copied from the commissioning records, and stored with the evidence.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "city/city.h"
#include "protocol/site_config.h"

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
};

struct AuditedSite {
  std::string name;
  bool is_owner = false;
  SiteIndex parent = kNoSite;
  double max_depth_m = 0;
  double offer_capacity_lps = 0;
  std::vector<AuditedActuator> actuators;
};

struct AuditManifest {
  uint64_t seed = 0;
  int64_t duration_ms = 0;
  bool is_plant_exact = true;  // False for EPA SWMM, which cannot keep P3.
  double sensor_noise_m = 0;
  std::vector<AuditedSite> sites;  // Empty under a policy without controllers.
};

// `configs` supplies only the control tree and the dry-run depths, and is empty under a policy without
// controllers.
AuditManifest make_audit_manifest(const City& city, std::span<const SiteConfig> configs, bool is_plant_exact);

// Every machine of a run writes the manifest before the run starts.
void write_audit_manifest(const std::filesystem::path& run_directory, const AuditManifest& manifest);

// Throws InputError if no directory has a manifest, or if two manifests differ.
AuditManifest read_audit_manifest(std::span<const std::filesystem::path> run_directories);

}  // namespace stormmesh
