#include "audit/manifest.h"

#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>
#include <optional>

#include "audit/capacity.h"
#include "audit/evidence_file.h"
#include "support/input_error.h"

namespace stormmesh {

// NOLINTBEGIN(readability-identifier-naming)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditedActuator, name, is_pump, max_starts_per_hour, min_run_ms,
                                   min_rest_ms, stroke_ms, capacity_lps, dry_run_depth_m)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditedSite, name, is_owner, parent, max_depth_m, offer_capacity_lps,
                                   actuators)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AuditManifest, seed, duration_ms, is_plant_exact, sensor_noise_m, sites)
// NOLINTEND(readability-identifier-naming)

namespace {

constexpr int kFormatVersion = 1;
constexpr double kLitresPerCubicMetre = 1000;

std::filesystem::path get_manifest_path(const std::filesystem::path& run_directory) {
  return get_evidence_directory(run_directory) / "manifest.cbor";
}

int64_t convert_to_ms(double seconds) { return std::llround(seconds * 1000); }

AuditedActuator describe_actuator(const Model& model, const DrivenLink& driven,
                                  const ActuatorConfig& config) {
  const Link& link = model.links[driven.link];
  const bool is_pump = link.kind == LinkKind::kPump;
  return {.name = link.name,
          .is_pump = is_pump,
          .max_starts_per_hour = driven.limits.pump_starts_per_hour,
          .min_run_ms = convert_to_ms(driven.limits.pump_min_run_s),
          .min_rest_ms = convert_to_ms(driven.limits.pump_min_rest_s),
          .stroke_ms = is_pump ? 0 : convert_to_ms(driven.limits.gate_stroke_s),
          .capacity_lps = kLitresPerCubicMetre * audit::compute_link_capacity_m3s(model, link),
          .dry_run_depth_m = config.limits.dry_run_depth_m};
}

}  // namespace

AuditManifest make_audit_manifest(const City& city, std::span<const SiteConfig> configs,
                                  bool is_plant_exact) {
  AuditManifest manifest{.seed = city.scenario.seed,
                         .duration_ms = convert_to_ms(city.model.options.duration_s),
                         .is_plant_exact = is_plant_exact,
                         .sensor_noise_m = city.scenario.sensors.noise_m};
  std::vector<uint32_t> owner_nodes;
  for (const SiteConfig& config : configs) {
    if (config.is_owner || config.parent_index == kNoNeighbour) {
      owner_nodes.push_back(city.sites[config.site].node);
    }
  }
  const std::vector<double> capacities_m3s = audit::compute_offer_capacities_m3s(city, owner_nodes);
  for (const SiteConfig& config : configs) {
    const Site& site = city.sites[config.site];
    const bool has_parent = config.parent_index != kNoNeighbour;
    AuditedSite& audited = manifest.sites.emplace_back(
        AuditedSite{.name = site.name,
                    .is_owner = config.is_owner || !has_parent,
                    .parent = has_parent ? config.neighbours[config.parent_index].site : kNoSite,
                    .max_depth_m = site.max_depth_m,
                    .offer_capacity_lps = kLitresPerCubicMetre * capacities_m3s[site.node]});
    for (size_t index = 0; index < site.actuators.size(); ++index) {
      audited.actuators.push_back(
          describe_actuator(city.model, site.actuators[index], config.actuators[index]));
    }
  }
  return manifest;
}

void write_audit_manifest(const std::filesystem::path& run_directory, const AuditManifest& manifest) {
  nlohmann::json document = manifest;
  document["format_version"] = kFormatVersion;
  std::filesystem::create_directories(get_evidence_directory(run_directory));
  std::ofstream file(get_manifest_path(run_directory), std::ios::binary);
  nlohmann::json::to_cbor(document, file);
  if (!file.flush()) {
    throw std::runtime_error(fmt::format("{}: write failed", get_manifest_path(run_directory).string()));
  }
}

AuditManifest read_audit_manifest(std::span<const std::filesystem::path> run_directories) {
  std::optional<nlohmann::json> first;
  for (const std::filesystem::path& run_directory : run_directories) {
    const std::filesystem::path path = get_manifest_path(run_directory);
    std::ifstream file(path, std::ios::binary);
    if (!file) {
      continue;
    }
    nlohmann::json document = nlohmann::json::from_cbor(file, /*strict=*/true, /*allow_exceptions=*/false);
    if (!document.is_object() || document.value("format_version", 0) != kFormatVersion) {
      throw InputError(fmt::format("{}: not a manifest of format version {}", path.string(), kFormatVersion));
    }
    if (first && document != *first) {
      throw InputError(
          fmt::format("{} holds a different run than the directories before it", run_directory.string()));
    }
    first = std::move(document);
  }
  if (!first) {
    throw InputError(fmt::format("{} holds no run: {} is missing", run_directories.front().string(),
                                 get_manifest_path(run_directories.front()).string()));
  }
  return first->get<AuditManifest>();
}

}  // namespace stormmesh
