// The [modbus] table of a site, which people write. docs/plc.md is the reference.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "platform/drivers/modbus/descriptor_link.h"
#include "platform/drivers/modbus/register_map.h"

namespace stormmesh {

struct PlcSettings {
  std::optional<SocketAddress> tcp;
  std::optional<SerialLine> serial;
  uint8_t unit = ModbusConnection{}.unit;
  uint16_t timeout_ms = ModbusConnection{}.timeout_ms;
  std::optional<uint16_t> request_gap_ms;
  Endianness word_order = Endianness::kHighFirst;
  std::optional<Endianness> byte_order;
  std::optional<uint16_t> control_block;
  std::optional<RegisterPoint> level;
  std::map<std::string, ActuatorPoints> actuators;  // By link.
  std::map<std::string, RegisterPoint> totalisers;  // By node.
  std::optional<RainGaugePoints> rain_gauge;

  ModbusConnection get_connection() const {
    return {tcp, serial, unit, timeout_ms, request_gap_ms.value_or(0)};
  }
  // Requires a level, and points for every actuator.
  RegisterMap make_map(std::span<const std::string> actuator_names,
                       std::span<const std::string> totaliser_names) const;
};

// A node has several totalisers at a site if it has had several meters there. Its point feeds the last.
std::optional<size_t> find_totaliser_index(std::span<const std::string> totaliser_names,
                                           const std::string& node);

// Each returns an empty string, or a message that starts with the offending key.
std::string find_config_error(const StatusPoint& status);
std::string find_config_error(const RegisterPoint& point);
std::string find_config_error(const RainGaugePoints& gauge);
std::string find_config_error(const SerialLine& line);
std::string find_config_error(const PlcSettings& settings);
// Whether `settings` serve a site with these assets. `is_commanding` is false in shadow mode.
std::string find_map_error(const PlcSettings& settings, std::span<const std::string> actuator_names,
                           std::span<const std::string> totaliser_names, bool is_commanding);

}  // namespace stormmesh
