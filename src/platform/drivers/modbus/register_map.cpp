#include "platform/drivers/modbus/register_map.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <limits>
#include <string>

#include "core/plc/meter_points.h"
#include "core/protocol/checksum.h"

namespace stormmesh {

std::vector<MeterConfig> RegisterMap::list_meters(const std::bitset<kMaxTotalisers>& is_river,
                                                  size_t max_count) const {
  std::vector<MeterConfig> meters;
  for (uint16_t index = 0; const std::optional<RegisterPoint>& point : totalisers) {
    if (point) {
      meters.push_back(make_meter_config(*point, index));
    }
    ++index;
  }
  std::ranges::stable_partition(meters,
                                [&](const MeterConfig& meter) { return is_river[meter.totaliser_index]; });
  meters.resize(std::min(meters.size(), max_count));
  return meters;
}

uint32_t RegisterMap::compute_meter_id(std::string_view plc_name, size_t totaliser_index) const {
  constexpr uint32_t kMaxExactInteger = 1U << std::numeric_limits<float>::digits;
  const RegisterPoint& point = totalisers.at(totaliser_index).value();
  const std::string text = fmt::format(
      "{} {} {} {} {} {} {} {} {}", plc_name, point.address, fmt::underlying(point.table),
      fmt::underlying(point.type), fmt::underlying(point.word_order.value_or(order.words)),
      fmt::underlying(point.byte_order.value_or(order.bytes)), point.bit.value_or(UINT8_MAX),
      std::bit_cast<uint64_t>(point.scale), std::bit_cast<uint64_t>(point.offset.value_or(0) + 0.0));
  return 1 + compute_crc32c({reinterpret_cast<const uint8_t*>(text.data()), text.size()}) % kMaxExactInteger;
}

RegisterMap make_standard_map(size_t actuator_count, size_t totaliser_count, bool has_rain_gauge) {
  constexpr size_t kFirstTotaliserAddress = 100;
  constexpr uint16_t kControlBlockAddress = 5000;  // Above the last of 1,024 totalisers.
  const auto make_float = [](size_t address) {
    return RegisterPoint{.address = static_cast<uint16_t>(address), .type = RegisterType::kFloat32};
  };
  RegisterMap map{.level = make_float(0), .control_block = kControlBlockAddress};
  for (size_t index = 0; index < actuator_count; ++index) {
    map.actuators.push_back({make_float(2 + 4 * index), make_float(4 + 4 * index)});
  }
  for (size_t index = 0; index < totaliser_count; ++index) {
    map.totalisers.emplace_back(
        RegisterPoint{.address = static_cast<uint16_t>(kFirstTotaliserAddress + 4 * index),
                      .type = RegisterType::kUint64,
                      .scale = 1e-6,
                      .offset = 0});
  }
  if (has_rain_gauge) {
    map.rain_gauge = kStandardRainGauge;
  }
  return map;
}

}  // namespace stormmesh
