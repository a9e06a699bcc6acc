#pragma once

#include "platform/configuration/plc_settings.h"
#include "platform/configuration/toml_fields.h"

namespace stormmesh {

STORMMESH_NAMES(RegisterTable, "holding", "input", "coil", "discrete_input")
STORMMESH_NAMES(RegisterType, "uint16", "int16", "uint32", "int32", "uint64", "float32", "float64")
STORMMESH_NAMES(Endianness, "high_first", "low_first")
STORMMESH_NAMES(Parity, "even", "odd", "none")

STORMMESH_FIELDS(StatusPoint, address, table, bit)
STORMMESH_FIELDS(RegisterPoint, address, table, type, word_order, byte_order, bit, scale, offset,
                 max_flow_m3s, refresh_s, rollover, fault, reset_counter, starts_at_first_reading)
STORMMESH_FIELDS(ActuatorPoints, position, downstream_level)
STORMMESH_FIELDS(RainGaugePoints, counter, tip_mm)
STORMMESH_FIELDS(SerialLine, device, baud, parity, stop_bits)
STORMMESH_FIELDS(PlcSettings, tcp, serial, unit, timeout_ms, request_gap_ms, word_order, byte_order,
                 control_block, level, actuators, totalisers, rain_gauge)

template <>
inline constexpr bool kHasDefaults<PlcSettings> = true;
template <>
inline constexpr bool kHasDefaults<RegisterPoint> = true;
template <>
inline constexpr std::string_view kRequiredKey<RegisterPoint> = "address";
template <>
inline constexpr bool kHasDefaults<StatusPoint> = true;
template <>
inline constexpr std::string_view kRequiredKey<StatusPoint> = "address";
template <>
inline constexpr bool kHasDefaults<SerialLine> = true;
template <>
inline constexpr std::string_view kRequiredKey<SerialLine> = "device";

}  // namespace stormmesh
