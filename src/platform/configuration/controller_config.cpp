#include "platform/configuration/controller_config.h"

#include "core/protocol/upload_item.h"
#include "platform/configuration/plc_settings_fields.h"
#include "platform/configuration/site_config_fields.h"

namespace stormmesh {

STORMMESH_NAMES(ServiceState, "standby", "active", "retired")
STORMMESH_FIELDS(TotaliserMeter, index, name, revision, generation)
STORMMESH_FIELDS(ControllerConfig, format_version, name, state, state_directory, added_spool_capacity,
                 actuator_names, totaliser_names, river_totalisers, totaliser_meters, program, modbus, site,
                 tuning, actuators, neighbours, bottlenecks, keys, links, revocations)

namespace {

// Above any depth that a model can state. Models seal a manhole with a huge surcharge depth.
constexpr double kMaxDepthM = 1e13;

struct Bound {
  std::string_view key;
  double value;
  double min;
  double max;
};

std::string find_broken_bound(std::initializer_list<Bound> bounds) {
  for (const Bound& bound : bounds) {
    if (!(bound.value >= bound.min && bound.value <= bound.max)) {
      return fmt::format("{} is {:g}; expected {:g} to {:g}", bound.key, bound.value, bound.min, bound.max);
    }
  }
  return {};
}

double count_elements(const auto& values) { return static_cast<double>(values.size()); }

}  // namespace

// A dry_run_depth_m of -1 marks a pump that cannot run dry.
std::string find_config_error(const ActuatorLimits& limits) {
  return find_broken_bound({{"dry_run_depth_m", limits.dry_run_depth_m, -1, kMaxDepthM}});
}

std::string find_config_error(const BottleneckConfig& pipe) {
  return find_broken_bound(
      {{"assured_mlps", static_cast<double>(pipe.assured_mlps), 0, static_cast<double>(pipe.capacity_mlps)}});
}

std::string find_config_error(const PoolTable& table) {
  const auto& steps = table.point_steps;
  return steps.front() == 0 && steps.back() == PoolTable::kStepCount &&
                 std::ranges::adjacent_find(steps, std::greater_equal()) == steps.end()
             ? ""
             : fmt::format("point_steps must ascend from 0 to {}", PoolTable::kStepCount);
}

// The core trusts its commissioning record, so whatever sizes or indexes its memory is checked here.
std::string find_config_error(const ControllerConfig& config) {
  const SiteConfig& site = config.site;
  const RainConfig& rain = site.rain;
  const double parent_index = site.parent_index == kNoNeighbour ? -1 : site.parent_index;
  const double actuator_count = count_elements(config.actuators);
  const double totaliser_count = count_elements(config.totaliser_names);
  const double id = config.program.id;
  std::string error = find_broken_bound({
      {"site.site", static_cast<double>(site.site), id, id},
      {"the number of actuators", actuator_count, 0, kMaxActuators},
      {"the number of actuator_names", count_elements(config.actuator_names), actuator_count, actuator_count},
      {"the number of neighbours", count_elements(config.neighbours), 0, kMaxNeighbours},
      {"the number of totaliser_names", totaliser_count, 0, kMaxTotalisers},
      {"site.totaliser_count", static_cast<double>(site.totaliser_count), totaliser_count, totaliser_count},
      {"site.parent_index", parent_index, -1, count_elements(config.neighbours) - 1},
      {"site.sensor_range_m", site.sensor_range_m, 0.001, kMaxDepthM},
      {"site.max_depth_m", site.max_depth_m, 0.001, site.sensor_range_m},
      {"site.sensor_noise_m", site.sensor_noise_m, 0, 10},
      {"site.rain.zone", static_cast<double>(rain.zone.value_or(0)), 0, kRainZoneCount - 1},
      {"site.rain.revoking_level", static_cast<double>(rain.revoking_level), rain.needs_permit ? 1.0 : 0,
       kMaxRainLevel},
      {"site.rain.covering_zones", static_cast<double>(rain.covering_zones), rain.is_revocable() ? 1.0 : 0,
       kAllRainZones},
      {"site.rain.urgent_level", static_cast<double>(rain.urgent_level),
       rain.zone || rain.is_revocable() ? 1.0 : 0, kMaxRainLevel},
      {"site.log.record_capacity", static_cast<double>(site.log.record_capacity), 1024, 1e8},
      {"site.log.spool_capacity", static_cast<double>(site.log.spool_capacity), 32, 1e6},
      {"added_spool_capacity", static_cast<double>(config.added_spool_capacity.value_or(0)), 0,
       std::max(0.0, double{kMaxSpoolCapacity} - site.log.spool_capacity)},
  });
  const bool must_be_owner = !config.actuators.empty() || site.parent_index == kNoNeighbour;
  if (site.is_owner != (site.role != SiteRole::kRelay) || (must_be_owner && !site.is_owner)) {
    return "site.is_owner and site.role disagree with each other, the actuators or site.parent_index";
  }
  if (error.empty()) {
    error = find_map_error(config.modbus, config.actuator_names, config.totaliser_names,
                           site.mode != SiteMode::kShadow);
    error.insert(0, error.empty() ? "" : "modbus.");
  }
  return error;
}

ControllerConfig ControllerConfig::parse_text(std::string_view text, const std::filesystem::path& path) {
  return parse_toml_fields<ControllerConfig>(text, path);
}

std::vector<ConfigEntry> ControllerConfig::list_entries() const { return list_toml_entries(*this); }

TotaliserMeter ControllerConfig::get_meter(size_t totaliser_index) const {
  const auto meter = std::ranges::find(totaliser_meters, totaliser_index, &TotaliserMeter::index);
  return meter == totaliser_meters.end()
             ? TotaliserMeter{static_cast<uint16_t>(totaliser_index), totaliser_names[totaliser_index]}
             : *meter;
}

void ControllerConfig::set_site_config(const SiteConfig& config) {
  site = config;
  tuning = *std::exchange(site.tuning, nullptr);
  actuators.assign(config.actuators.begin(), config.actuators.end());
  neighbours.assign(config.neighbours.begin(), config.neighbours.end());
  bottlenecks.assign(config.bottlenecks.begin(), config.bottlenecks.end());
  site.actuators = {};
  site.neighbours = {};
  site.bottlenecks = {};
}

SiteConfig ControllerConfig::make_site_config() const {
  SiteConfig config = site;
  config.log.spool_capacity += added_spool_capacity.value_or(0);
  config.tuning = &tuning;
  config.actuators = actuators;
  config.neighbours = neighbours;
  config.bottlenecks = bottlenecks;
  return config;
}

RegisterMap ControllerConfig::make_register_map() const {
  RegisterMap map = modbus.make_map(actuator_names, totaliser_names);
  if (site.mode == SiteMode::kShadow) {
    map.observed_block = std::exchange(map.control_block, std::nullopt);
  }
  return map;
}

std::string ControllerConfig::find_successor_error(const ControllerConfig& next,
                                                   const std::filesystem::path& directory) const {
  if (has_older_keys(next.keys, keys)) {
    return kOlderKeysError;
  }
  const bool keeps_log =
      weakly_canonical(directory / next.state_directory) == weakly_canonical(directory / state_directory) &&
      next.site.log.record_capacity >= site.log.record_capacity &&
      next.site.log.spool_capacity == site.log.spool_capacity;
  return keeps_log ? ""
                   : "state_directory and site.log.spool_capacity cannot change and site.log.record_capacity "
                     "cannot fall, "
                     "because the log would be lost";
}

bool ControllerConfig::needs_reboot_from(const ControllerConfig& previous) const {
  ControllerConfig adjusted = previous;
  adjusted.program.version = program.version;
  adjusted.keys = keys;
  adjusted.links = links;
  adjusted.revocations = revocations;
  if (previous.state == ServiceState::kActive && state == ServiceState::kRetired) {
    adjusted.state = state;
  }
  return adjusted.list_entries() != list_entries();
}

}  // namespace stormmesh
