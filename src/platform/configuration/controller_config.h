// The one file that `stormmesh-controller --config` reads.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/protocol/site_config.h"
#include "platform/configuration/plc_settings.h"
#include "platform/configuration/program_config.h"

namespace stormmesh {

enum class ServiceState : uint8_t {
  kStandby,  // A new site, for which the others are not yet configured. It only answers `stormmesh apply`.
  kActive,
  kRetired,  // It closes and delivers its log; see Controller::decommission.
};

// Listed for a totaliser unless its meter has the name of its node, the revision 0 and no generation.
struct TotaliserMeter {
  uint16_t index = 0;
  std::string name;
  uint32_t revision = 0;  // The deployment's version that last changed how the meter's count is decoded.
  // The version that gave the meter to this totaliser from another one, or in place of another meter.
  std::optional<uint32_t> generation;
};

struct ControllerConfig {
  uint32_t format_version = kConfigFormatVersion;
  std::string name;
  ServiceState state = ServiceState::kActive;
  std::string state_directory = "state";  // Relative to the file.
  // Beyond site.log.spool_capacity, which fixes the layout of the log file.
  std::optional<uint32_t> added_spool_capacity;
  std::vector<std::string> actuator_names;
  std::vector<std::string> totaliser_names;      // See find_totaliser_index.
  std::bitset<kMaxTotalisers> river_totalisers;  // The others meter street flooding.
  std::vector<TotaliserMeter> totaliser_meters;
  ProgramConfig program;
  PlcSettings modbus;
  SiteConfig site;  // Without what it points to, which is in the next four members.
  ControlTuning tuning;
  std::vector<ActuatorConfig> actuators;
  std::vector<NeighbourConfig> neighbours;
  std::vector<BottleneckConfig> bottlenecks;
  SiteKeyRing keys;
  std::vector<LinkPeer> links;
  std::vector<Revocation> revocations;

  // Throws InputError with the file, line and key.
  static ControllerConfig parse_text(std::string_view text, const std::filesystem::path& path);
  std::vector<ConfigEntry> list_entries() const;

  SiteIndex get_parent() const {
    return site.parent_index == kNoNeighbour ? kNoSite : neighbours[site.parent_index].site;
  }

  TotaliserMeter get_meter(size_t totaliser_index) const;

  void set_site_config(const SiteConfig& config);
  // The result points into this object.
  SiteConfig make_site_config() const;
  // Without the control block in shadow mode, so that nothing can be written.
  RegisterMap make_register_map() const;
  // Why a running controller cannot go from this to `next`, or an empty string.
  std::string find_successor_error(const ControllerConfig& next,
                                   const std::filesystem::path& directory) const;
  // Whether a controller must boot again to go from `previous` to this. Keys and links change without.
  bool needs_reboot_from(const ControllerConfig& previous) const;
};

}  // namespace stormmesh
