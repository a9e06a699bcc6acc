// The registers of a modelled PLC: how it shows the plant's readings, and what a write to it means.
#pragma once

#include <cstdint>
#include <span>
#include <variant>

#include "core/node/devices.h"
#include "core/plc/control_block.h"
#include "core/plc/register_image.h"
#include "platform/drivers/heap_arena.h"
#include "platform/drivers/modbus/register_map.h"
#include "simulation/harness/plc/modbus_responder.h"

namespace stormmesh {

struct BootCountWrite {
  uint32_t boot_count = 0;
};
struct HeartbeatWrite {
  int64_t not_after_ms = 0;
};
struct TestStampWrite {
  uint32_t test_stamp = 0;
};
// The RecordKey is the synced key. std::monostate stands for an illegal address.
using PlcWrite =
    std::variant<std::monostate, BootCountWrite, RecordKey, HeartbeatWrite, TestStampWrite, Command>;

// Of a PLC with both level switches. `now_ms` is on the clock of `reading`.
PlcActuatorStatus make_plc_status(const ActuatorReading& reading, int64_t now_ms);

class PlcRegisters {
 public:
  explicit PlcRegisters(RegisterMap map);

  // The PLC's clock is 0 at `time_ms` on the I/O clock.
  void restart_program(int64_t time_ms) {
    clock_origin_ms_ = time_ms;
    ++program_start_count_;
  }
  void set_test_stamp(uint32_t test_stamp) { map_.test_stamp = test_stamp; }
  // `sample` has a reading for each totaliser of the map.
  void encode_readings(const Sample& sample);
  // Does nothing without a control block.
  void encode_control_block(const Sample& sample, BootState boot, int64_t now_ms);
  // Empty for an illegal address.
  std::span<const uint16_t> find_registers(const ModbusRequest& request) {
    return image_.find_registers(request.table, request.address, request.registers.size());
  }
  PlcWrite decode_write(const ModbusRequest& request, int64_t now_ms) const;

 private:
  RegisterMap map_;
  HeapArena arena_;
  RegisterImage image_;
  uint32_t clock_origin_ms_ = 0;
  uint32_t program_start_count_ = 1;
};

}  // namespace stormmesh
