#include "platform/configuration/plc_settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/plc/control_block.h"

namespace stormmesh {
namespace {

constexpr size_t kAddressCount = 65'536;
// 0 is a broadcast on a serial line, and the rest up to 255 are reserved. Modbus TCP uses 0 and 255 for a
// server that is not behind a gateway.
constexpr uint8_t kMaxUnit = 247;
constexpr uint16_t kMaxRequestGapMs = 1000;
constexpr uint16_t kMinRefreshS = kSamplePeriod.count() / 1000;
constexpr uint16_t kMaxRefreshS = 900;
constexpr double kMinTipMm = 0.001;
constexpr double kMaxTipMm = 1;
constexpr double kMinRollover = 100;
constexpr double kMaxOffsetM3 = 1e9;

std::vector<std::pair<std::string, RegisterPoint>> list_points(const PlcSettings& settings) {
  std::vector<std::pair<std::string, RegisterPoint>> points;
  const auto add_point = [&](std::string key, const std::optional<RegisterPoint>& point) {
    if (point) {
      points.emplace_back(std::move(key), *point);
    }
  };
  add_point("level", settings.level);
  for (const auto& [name, actuator] : settings.actuators) {
    add_point("actuators." + name + ".position", actuator.position);
    add_point("actuators." + name + ".downstream_level", actuator.downstream_level);
  }
  for (const auto& [name, point] : settings.totalisers) {
    add_point("totalisers." + name, point);
    if (point.fault) {
      add_point("totalisers." + name + ".fault", make_register_point(*point.fault));
    }
    if (point.reset_counter) {
      add_point("totalisers." + name + ".reset_counter", make_register_point(*point.reset_counter));
    }
  }
  if (settings.rain_gauge) {
    add_point("rain_gauge.counter", settings.rain_gauge->counter);
  }
  return points;
}

std::string find_control_block_error(const PlcSettings& settings, size_t first_address) {
  const size_t register_count = count_control_block_registers(settings.actuators.size());
  const size_t end_address = first_address + register_count;
  if (end_address > kAddressCount) {
    return fmt::format("control_block is {}, and its {} registers pass the last address", first_address,
                       register_count);
  }
  for (const auto& [key, point] : list_points(settings)) {
    if (point.table == RegisterTable::kHolding && point.address < end_address &&
        point.address + point.get_register_count() > first_address) {
      return fmt::format("{} has address {}, within the control block from {} to {}", key, point.address,
                         first_address, end_address - 1);
    }
  }
  return {};
}

std::string find_unknown_name(const auto& points, std::span<const std::string> names,
                              std::string_view table) {
  for (const auto& entry : points) {
    if (std::ranges::find(names, entry.first) == names.end()) {
      return fmt::format("{}.{} is not one of the site's {}: {}", table, entry.first, table,
                         fmt::join(names, ", "));
    }
  }
  return {};
}

}  // namespace

RegisterMap PlcSettings::make_map(std::span<const std::string> actuator_names,
                                  std::span<const std::string> totaliser_names) const {
  RegisterMap map{.order = {word_order, byte_order.value_or(Endianness::kHighFirst)},
                  .level = level.value_or(RegisterPoint{}),
                  .control_block = control_block,
                  .rain_gauge = rain_gauge};
  for (const std::string& name : actuator_names) {
    map.actuators.push_back(actuators.at(name));
  }
  map.totalisers.resize(totaliser_names.size());
  for (const auto& [name, point] : totalisers) {
    if (const std::optional<size_t> index = find_totaliser_index(totaliser_names, name)) {
      map.totalisers[*index] = point;
    }
  }
  return map;
}

std::optional<size_t> find_totaliser_index(std::span<const std::string> totaliser_names,
                                           const std::string& node) {
  const auto last = std::find(totaliser_names.rbegin(), totaliser_names.rend(), node);
  return last == totaliser_names.rend() ? std::nullopt
                                        : std::optional<size_t>(totaliser_names.rend() - last - 1);
}

std::string find_config_error(const StatusPoint& status) {
  return find_config_error(make_register_point(status));
}

std::string find_config_error(const RegisterPoint& point) {
  if (point.address + point.get_register_count() > kAddressCount) {
    return fmt::format("address is {}, and the value's {} registers pass the last address", point.address,
                       point.get_register_count());
  }
  if (point.bit && (*point.bit > 15 || is_bit_table(point.table))) {
    return fmt::format("bit is {}; expected 0 to 15, in a holding or input register", *point.bit);
  }
  if ((point.bit || is_bit_table(point.table)) && point.type != RegisterType::kUint16) {
    return "type does not apply to a single bit";
  }
  if (const double flow_m3s = point.max_flow_m3s.value_or(1);
      !(flow_m3s >= 0.001 && flow_m3s <= kUnboundedFlowM3s)) {
    return fmt::format("max_flow_m3s is {}; expected 0.001 to {}", flow_m3s, kUnboundedFlowM3s);
  }
  if (const uint16_t refresh_s = point.refresh_s.value_or(kMinRefreshS);
      refresh_s < kMinRefreshS || refresh_s > kMaxRefreshS) {
    return fmt::format("refresh_s is {}; expected {} to {}", refresh_s, kMinRefreshS, kMaxRefreshS);
  }
  if (const double rollover = point.rollover.value_or(kMinRollover); !(rollover >= kMinRollover)) {
    return fmt::format("rollover is {}; expected {} or more", rollover, kMinRollover);
  }
  if (point.reset_counter && (point.reset_counter->bit || is_bit_table(point.reset_counter->table))) {
    return "reset_counter is a single bit, which two resets would leave unchanged; expected a register";
  }
  return point.scale == 0 ? "scale is 0" : "";
}

std::string find_config_error(const RainGaugePoints& gauge) {
  if (gauge.counter.bit || is_bit_table(gauge.counter.table)) {
    return "counter is a single bit; expected a register in which the PLC counts the tips";
  }
  if (gauge.counter.scale < 0 || gauge.counter.offset) {
    return "counter has an offset or a negative scale; only the steps of a rising count are rain";
  }
  return gauge.tip_mm >= kMinTipMm && gauge.tip_mm <= kMaxTipMm
             ? ""
             : fmt::format("tip_mm is {}; expected {} to {}", gauge.tip_mm, kMinTipMm, kMaxTipMm);
}

std::string find_config_error(const SerialLine& line) {
  if (std::ranges::find(kBaudRates, line.baud) == kBaudRates.end()) {
    return fmt::format("baud is {}; expected one of {}", line.baud, fmt::join(kBaudRates, ", "));
  }
  return line.stop_bits == 1 || line.stop_bits == 2
             ? ""
             : fmt::format("stop_bits is {}; expected 1 or 2", line.stop_bits);
}

std::string find_config_error(const PlcSettings& settings) {
  if (settings.tcp.has_value() == settings.serial.has_value()) {
    return "tcp or serial must be given, and not both";
  }
  const bool is_direct_unit = settings.tcp && (settings.unit == 0 || settings.unit == UINT8_MAX);
  if (!is_direct_unit && (settings.unit == 0 || settings.unit > kMaxUnit)) {
    return fmt::format("unit is {}; expected 1 to {}, or 0 or 255 over TCP", settings.unit, kMaxUnit);
  }
  if (settings.timeout_ms == 0 || settings.timeout_ms > kSamplePeriod.count()) {
    return fmt::format("timeout_ms is {}; expected 1 to {}", settings.timeout_ms, kSamplePeriod.count());
  }
  if (settings.request_gap_ms > kMaxRequestGapMs) {
    return fmt::format("request_gap_ms is {}; expected 0 to {}", settings.request_gap_ms.value_or(0),
                       kMaxRequestGapMs);
  }
  for (const auto& [name, point] : settings.totalisers) {
    // What a meter counted before commissioning would otherwise be logged as one spill.
    if (!point.offset) {
      return fmt::format("totalisers.{}.offset is missing; give minus the meter's reading today, in m3",
                         name);
    }
    if (!(std::fabs(*point.offset) <= kMaxOffsetM3)) {
      return fmt::format("totalisers.{0}.offset is {1}; expected -{2:g} to {2:g}", name, *point.offset,
                         kMaxOffsetM3);
    }
  }
  for (const auto& [key, point] : list_points(settings)) {
    if (!key.starts_with("totalisers.") && (point.max_flow_m3s || point.refresh_s || point.rollover)) {
      return key + " has max_flow_m3s, refresh_s or rollover, which apply only to a totaliser";
    }
    if (!key.starts_with("totalisers.") && (point.fault || point.reset_counter)) {
      return key + " has fault or reset_counter, which apply only to a totaliser";
    }
  }
  return settings.control_block ? find_control_block_error(settings, *settings.control_block) : "";
}

std::string find_map_error(const PlcSettings& settings, std::span<const std::string> actuator_names,
                           std::span<const std::string> totaliser_names, bool is_commanding) {
  if (!settings.level) {
    return "level is missing";
  }
  if (std::string error = find_unknown_name(settings.actuators, actuator_names, "actuators");
      !error.empty()) {
    return error;
  }
  for (const std::string& name : actuator_names) {
    const auto entry = settings.actuators.find(name);
    if (entry == settings.actuators.end()) {
      return fmt::format("actuators.{}.position is missing", name);
    }
    if (is_commanding && !(settings.control_block && entry->second.downstream_level)) {
      return (settings.control_block ? fmt::format("actuators.{}.downstream_level", name) : "control_block") +
             " is missing; only shadow mode does without it";
    }
  }
  return find_unknown_name(settings.totalisers, totaliser_names, "totalisers");
}

}  // namespace stormmesh
