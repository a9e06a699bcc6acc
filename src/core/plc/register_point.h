// Where a site's PLC keeps each reading, and in which format. docs/plc.md is the reference.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "core/plc/config_mark.h"

namespace stormmesh {

// The four tables of the Modbus data model.
enum class RegisterTable : uint8_t { kHolding, kInput, kCoil, kDiscreteInput };
enum class RegisterType : uint8_t { kUint16, kInt16, kUint32, kInt32, kUint64, kFloat32, kFloat64 };
enum class Endianness : uint8_t { kHighFirst, kLowFirst };

constexpr bool is_bit_table(RegisterTable table) {
  return table == RegisterTable::kCoil || table == RegisterTable::kDiscreteInput;
}

// Modbus leaves the order of a value's registers open. It puts a register's high byte first, but some devices
// do not.
struct RegisterOrder {
  Endianness words = Endianness::kHighFirst;
  Endianness bytes = Endianness::kHighFirst;
};

uint64_t join_registers(std::span<const uint16_t> registers, RegisterOrder order);
void split_into_registers(uint64_t bits, RegisterOrder order, std::span<uint16_t> registers);

// A register or a bit in which a device reports on a reading.
struct StatusPoint {
  uint16_t address = 0;
  RegisterTable table = RegisterTable::kHolding;
  std::optional<uint8_t> bit;
};

// One reading: `raw * scale + offset`, in metres, cubic metres, or from 0 to 1 for a position.
struct RegisterPoint {
  uint16_t address = 0;  // As in the request, from 0.
  RegisterTable table = RegisterTable::kHolding;
  RegisterType type = RegisterType::kUint16;
  std::optional<Endianness> word_order;  // These two replace the PLC's.
  std::optional<Endianness> byte_order;
  std::optional<uint8_t> bit;  // The raw value is this bit of the register alone.
  double scale = 1;
  std::optional<double> offset;
  // Totalisers only; see MeterConfig.
  std::optional<double> max_flow_m3s;
  std::optional<uint16_t> refresh_s;
  std::optional<double> rollover;    // The raw count at which it wraps to 0, if not at the end of its type.
  std::optional<StatusPoint> fault;  // Not 0 while the device does not trust its count.
  std::optional<StatusPoint> reset_counter;  // See MeterQuality.
  // An earlier `apply` set this for a renamed node, whose count so far is booked under its old name.
  std::optional<bool> starts_at_first_reading;

  size_t get_register_count() const;
  // `registers` has get_register_count() elements. A coil or a discrete input is a register of 0 or 1.
  double decode_value(std::span<const uint16_t> registers, RegisterOrder default_order) const;
  // The inverse, rounded and saturated.
  void encode_value(double value, RegisterOrder default_order, std::span<uint16_t> registers) const;

 private:
  RegisterOrder select_order(RegisterOrder default_order) const;
};

constexpr RegisterPoint make_register_point(const StatusPoint& status) {
  return {.address = status.address, .table = status.table, .bit = status.bit};
}

struct ActuatorPoints {
  RegisterPoint position;
  std::optional<RegisterPoint> downstream_level;  // Control needs it, and shadow mode does not.
};

struct RainGaugePoints {
  RegisterPoint counter;  // Of the tips.
  double tip_mm = 0;
};

// In the order of the commissioning record. The spans point into storage that outlives its users.
struct RegisterLayout {
  RegisterOrder order;
  RegisterPoint level;
  std::span<const ActuatorPoints> actuators;
  std::span<const std::optional<RegisterPoint>> totalisers;  // Empty for a node without a meter.
  // The first holding register of the control block. Without one, nothing is ever written.
  std::optional<uint16_t> control_block;
  const RainGaugePoints* rain_gauge = nullptr;
  uint8_t cut_out_mask = 0;  // Bit i is set if actuator i is a pump that must not run dry.
  uint32_t test_stamp = 0;   // What the PLC shows once it has passed its test for this site.
  ConfigMark config_mark;
  std::span<const uint32_t> site_stamps;  // The same site's test stamps, with any cut-outs.
  // In place of `control_block`, in shadow mode. It is only read, and the PLC need not have it.
  std::optional<uint16_t> observed_block;

  std::optional<uint16_t> find_block() const { return control_block ? control_block : observed_block; }
};

}  // namespace stormmesh
