// Direct access to a PLC's control block for its acceptance test, without the checks of PlcIo.
//
// Durations are on the PLC's own clock, so a pause of this program fails no check.
#pragma once

#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>
#include <vector>

#include "core/plc/control_block.h"
#include "core/plc/modbus_client.h"
#include "platform/configuration/controller_config.h"
#include "platform/drivers/modbus/descriptor_link.h"
#include "platform/drivers/system_clock.h"

namespace stormmesh {

inline constexpr Duration kMaxScanPeriod{1000};

// The PLC does not do what docs/plc.md requires.
class PlcTestFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct PlcSnapshot {
  PlcHeader header;
  std::vector<PlcActuatorStatus> statuses;
  std::vector<float> positions;
  float level_m = 0;
  // This machine's clock before and after the header was read.
  int64_t request_ms = 0;
  int64_t response_ms = 0;
};

class PlcProbe {
 public:
  // `config` has a control block.
  explicit PlcProbe(const ControllerConfig& config);

  // With the later ConfigMark of the configuration and the last snapshot, also that of an unfinished test.
  uint32_t get_test_stamp() const {
    const std::optional<ConfigMark> mark =
        ConfigMark::decode_register(snapshot_.header.test_stamp | kTestPassedBit, map_.test_stamp);
    return (mark && mark->supersedes(map_.config_mark) ? *mark : map_.config_mark)
        .encode_register(map_.test_stamp);
  }
  const PlcSnapshot& get_snapshot() const { return snapshot_; }
  // From an arbitrary origin, without the time for which the PLC was off.
  Duration get_elapsed_time() const { return elapsed_time_; }
  // Throws ModbusError, and PlcTestFailure if the registers are not those of the site's control block.
  void read_snapshot();

  // While this is true, each poll sends a heartbeat.
  void set_heartbeats(bool are_sent) { sends_heartbeats_ = are_sent; }
  // Polls until `condition` holds, and returns false once the PLC's clock has advanced by `timeout`. Like the
  // next two, it throws std::runtime_error if the program is asked to stop.
  bool wait_until(Duration timeout, const std::function<bool()>& condition);
  void wait_for(Duration duration);
  // Prints `instruction` for the technician, and polls until `condition` holds. The PLC may be silent
  // meanwhile.
  void wait_for_technician(const std::string& instruction, const std::function<bool()>& condition);

  // Not interrupted by a request to stop.
  void wait_for_scan();

  RecordKey get_last_key() const { return key_; }
  // With the next key, and valid from the last snapshot for as long as a controller's command.
  PlcCommand make_command(uint16_t kind, float setting = 0);
  void write_command(size_t actuator_index, const PlcCommand& command);
  void write_value(size_t offset, const auto& value) {
    write_registers(offset, encode_registers(value, map_.order));
  }

 private:
  void poll_plc();
  void read_registers(RegisterTable table, size_t address, std::span<uint16_t> registers);
  double read_point(const RegisterPoint& point);
  void write_registers(size_t offset, std::span<const uint16_t> registers);

  RegisterMap map_;
  Calendar calendar_;
  SystemClock clock_;
  DescriptorLink link_;
  ModbusClient client_;
  PlcSnapshot snapshot_;
  RecordKey key_;
  Duration elapsed_time_{0};
  int64_t clock_change_ms_ = 0;  // When the PLC's clock was last seen to move.
  bool sends_heartbeats_ = false;
};

}  // namespace stormmesh
