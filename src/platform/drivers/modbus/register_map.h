#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "core/plc/register_point.h"
#include "core/protocol/meter_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// Owns what a RegisterLayout points to.
struct RegisterMap {
  RegisterOrder order;
  RegisterPoint level;
  std::vector<ActuatorPoints> actuators;
  std::vector<std::optional<RegisterPoint>> totalisers;
  std::optional<uint16_t> control_block;
  std::optional<RainGaugePoints> rain_gauge;
  ActuatorMask cut_out_mask = 0;
  uint32_t test_stamp = 0;
  ConfigMark config_mark;
  std::vector<uint32_t> site_stamps;
  std::optional<uint16_t> observed_block;

  RegisterLayout get_layout() const {
    return {order,        level,         actuators,
            totalisers,   control_block, rain_gauge ? &*rain_gauge : nullptr,
            cut_out_mask, test_stamp,    config_mark,
            site_stamps,  observed_block};
  }
  // For SiteConfig::meters: the first `max_count` totalisers that have a point, those at rivers first.
  std::vector<MeterConfig> list_meters(const std::bitset<kMaxTotalisers>& is_river,
                                       size_t max_count = kMaxMeters) const;
  // For MeterConfig::id: a hash of all that decides which count a totaliser reads from the PLC `plc_name`,
  // and on which scale. Logs store it, so its definition must not change.
  uint32_t compute_meter_id(std::string_view plc_name, size_t totaliser_index) const;
};

// Micrometres, so that it suits any bucket. It follows the last of kMaxActuators in the standard map.
inline constexpr RainGaugePoints kStandardRainGauge{{.address = 40, .type = RegisterType::kUint32}, 0.001};

// The map of a site whose settings give none.
RegisterMap make_standard_map(size_t actuator_count, size_t totaliser_count, bool has_rain_gauge = false);

}  // namespace stormmesh
