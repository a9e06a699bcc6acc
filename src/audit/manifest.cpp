#include "audit/manifest.h"

#include <fcntl.h>

#include <cmath>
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

AuditManifest decode_manifest(std::span<const std::byte> bytes, const std::filesystem::path& path) {
  const auto* data = reinterpret_cast<const uint8_t*>(bytes.data());
  const nlohmann::json document =
      nlohmann::json::from_cbor(data, data + bytes.size(), /*strict=*/true, /*allow_exceptions=*/false);
  if (!document.is_object() || document.value("format_version", 0) != kFormatVersion) {
    throw InputError(fmt::format("{}: not a manifest of format version {}", path.string(), kFormatVersion));
  }
  return document.get<AuditManifest>();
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
  const std::filesystem::path path = get_manifest_path(run_directory);
  const std::vector<uint8_t> bytes = nlohmann::json::to_cbor(document);
  write_all(open_file(path, O_WRONLY | O_CREAT | O_TRUNC), std::as_bytes(std::span(bytes)), path);
}

AuditManifest read_audit_manifest(std::span<const std::filesystem::path> run_directories) {
  std::optional<AuditManifest> manifest;
  std::vector<std::byte> first_bytes;
  for (const std::filesystem::path& run_directory : run_directories) {
    const std::filesystem::path path = get_manifest_path(run_directory);
    if (!exists(path)) {
      continue;
    }
    std::vector<std::byte> bytes = read_file_bytes(path);
    if (!manifest) {
      manifest = decode_manifest(bytes, path);
      first_bytes = std::move(bytes);
    } else if (bytes != first_bytes) {
      decode_manifest(bytes, path);  // Damage is the more exact cause.
      throw InputError(
          fmt::format("{} holds a different run than the directories before it", run_directory.string()));
    }
  }
  if (!manifest) {
    throw InputError(fmt::format("{} holds no run: {} is missing", run_directories.front().string(),
                                 get_manifest_path(run_directories.front()).string()));
  }
  return std::move(*manifest);
}

}  // namespace stormmesh
