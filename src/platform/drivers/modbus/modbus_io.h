// PlcIo on Linux: it adds the link, the memory, and messages about faults.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>

#include "core/plc/plc_io.h"
#include "platform/drivers/diagnostics.h"
#include "platform/drivers/heap_arena.h"
#include "platform/drivers/modbus/descriptor_link.h"
#include "platform/drivers/modbus/register_map.h"
#include "platform/drivers/system_clock.h"

namespace stormmesh {

class ModbusError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

std::string describe_plc_fault(const PlcFault& fault);
ModbusClient make_modbus_client(const ModbusConnection& connection, ModbusLink& link, Clock& clock);

class ModbusIo final : public FieldIo {
 public:
  // A test rig turns `logs_faults` off, since all its sites would report each pause of the plant.
  ModbusIo(const ModbusConnection& connection, RegisterMap map, IoClock& clock, bool logs_faults = true);
  ModbusIo(const ModbusIo&) = delete;
  ModbusIo& operator=(const ModbusIo&) = delete;

  // See PlcIo.
  std::optional<uint32_t> read_last_epoch();
  std::optional<BootState> start_boot(uint32_t last_epoch);
  bool has_control_block() const { return io_.has_control_block(); }
  void replace_config_mark(ConfigMark mark) { io_.replace_config_mark(mark); }
  // Describes PlcIo::get_defect.
  std::optional<std::string> find_defect() const;
  int64_t get_next_sample_ms() const { return io_.get_next_sample_ms(); }
  // Reads a sample whether or not one is due. Throws ModbusError if the PLC gives none.
  const TimedSample& poll_sample();

  const TimedSample* read_sample() override;
  void send_command(const Command& command) override { io_.send_command(command); }
  void store_synced_key(RecordKey key) override { io_.store_synced_key(key); }
  void send_heartbeat() override { io_.send_heartbeat(); }

 private:
  RegisterMap map_;
  IoClock& clock_;
  DescriptorLink link_;
  HeapArena arena_;
  PlcIo io_;
  FaultLog read_faults_;
  FaultLog write_faults_;
};

}  // namespace stormmesh
