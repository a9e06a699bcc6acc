#include "platform/configuration/plc_requirements.h"

#include <fmt/format.h>

#include <string>

#include "core/protocol/checksum.h"

namespace stormmesh {

RegisterMap add_plc_requirements(const ControllerConfig& config, RegisterMap map) {
  for (size_t index = 0; index < config.actuators.size(); ++index) {
    const ActuatorLimits& limits = config.actuators[index].limits;
    map.cut_out_mask |= (limits.kind == ActuatorKind::kPump && limits.dry_run_depth_m > 0 ? 1U : 0U) << index;
  }
  // PLCs retain the stamp, so its definition must not change. It is never the 0 of a new PLC.
  const std::string text = fmt::format("{} {} {}", config.name, config.actuators.size(), map.cut_out_mask);
  map.test_stamp = compute_crc32c({reinterpret_cast<const uint8_t*>(text.data()), text.size()}) | 1U;
  map.config_mark = ConfigMark::make(config.program.deployment_id, config.program.version);
  return map;
}

}  // namespace stormmesh
