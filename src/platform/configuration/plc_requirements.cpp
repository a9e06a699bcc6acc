#include "platform/configuration/plc_requirements.h"

#include <fmt/format.h>

#include <string>

#include "core/protocol/checksum.h"

namespace stormmesh {
namespace {

// PLCs retain the stamp, so its definition must not change. It is never the 0 of a new PLC.
uint32_t compute_test_stamp(const ControllerConfig& config, unsigned cut_out_mask) {
  const std::string text = fmt::format("{} {} {}", config.name, config.actuators.size(), cut_out_mask);
  return compute_crc32c({reinterpret_cast<const uint8_t*>(text.data()), text.size()}) | 1U;
}

}  // namespace

RegisterMap add_plc_requirements(const ControllerConfig& config, RegisterMap map) {
  unsigned pump_mask = 0;
  for (size_t index = 0; index < config.actuators.size(); ++index) {
    const ActuatorLimits& limits = config.actuators[index].limits;
    pump_mask |= (limits.kind == ActuatorKind::kPump ? 1U : 0U) << index;
    map.cut_out_mask |= (limits.kind == ActuatorKind::kPump && limits.dry_run_depth_m > 0 ? 1U : 0U) << index;
  }
  map.test_stamp = compute_test_stamp(config, map.cut_out_mask);
  for (unsigned mask = 0; mask <= pump_mask && !config.actuators.empty(); ++mask) {
    if ((mask & ~pump_mask) == 0) {
      map.site_stamps.push_back(compute_test_stamp(config, mask));
    }
  }
  map.config_mark = ConfigMark::make(config.program.deployment_id, config.program.version);
  return map;
}

}  // namespace stormmesh
