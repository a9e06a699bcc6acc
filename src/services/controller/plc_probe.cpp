#include "services/controller/plc_probe.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "platform/configuration/plc_requirements.h"
#include "platform/configuration/process_control.h"
#include "platform/drivers/modbus/modbus_io.h"

namespace stormmesh {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollPeriod = 200ms;
constexpr Duration kTechnicianTimeout = 30min;
// A running PLC updates its clock at least once a second.
constexpr Duration kStoppedClockTimeout = 10s;

RegisterMap make_test_map(const ControllerConfig& config) {
  RegisterMap map = add_plc_requirements(config, config.make_register_map());
  map.control_block = config.modbus.control_block;
  return map;
}

}  // namespace

PlcProbe::PlcProbe(const ControllerConfig& config)
    : map_(make_test_map(config)),
      calendar_(config.program.calendar),
      clock_(calendar_),
      link_(config.modbus.get_connection()),
      client_(make_modbus_client(config.modbus.get_connection(), link_, clock_)),
      clock_change_ms_(clock_.read_ms()) {}

void PlcProbe::read_registers(RegisterTable table, size_t address, std::span<uint16_t> registers) {
  if (const std::optional<PlcFault> fault = client_.read_registers(table, address, registers)) {
    throw ModbusError(describe_plc_fault(*fault));
  }
}

double PlcProbe::read_point(const RegisterPoint& point) {
  std::vector<uint16_t> registers(point.get_register_count());
  read_registers(point.table, point.address, registers);
  return point.decode_value(registers, map_.order);
}

void PlcProbe::write_registers(size_t offset, std::span<const uint16_t> registers) {
  if (const std::optional<PlcFault> fault =
          client_.write_registers(map_.control_block.value_or(0) + offset, registers, Instant::max())) {
    throw ModbusError(describe_plc_fault(*fault));
  }
}

void PlcProbe::read_snapshot() {
  client_.start_cycle();
  const size_t address = map_.control_block.value_or(0);
  PlcSnapshot next{.request_ms = clock_.read_ms()};
  std::array<uint16_t, kStatusRegisterCount> registers{};
  read_registers(RegisterTable::kHolding, address, std::span(registers).first(kFirstStatusOffset));
  next.response_ms = clock_.read_ms() + 1;
  next.header = decode_registers<PlcHeader>(registers, map_.order);
  if (next.header.version != kControlBlockVersion || next.header.actuator_count != map_.actuators.size()) {
    throw PlcTestFailure(fmt::format("control_block has version {} and {} actuators; expected {} and {}",
                                     next.header.version, next.header.actuator_count, kControlBlockVersion,
                                     map_.actuators.size()));
  }
  for (const ActuatorPoints& points : map_.actuators) {
    read_registers(RegisterTable::kHolding, address + get_status_offset(next.statuses.size()), registers);
    key_ = std::max(
        key_,
        next.statuses.emplace_back(decode_registers<PlcActuatorStatus>(registers, map_.order)).last_key);
    next.positions.push_back(static_cast<float>(read_point(points.position)));
  }
  next.level_m = static_cast<float>(read_point(map_.level));
  if (key_.sequence < kFirstTestSequence) {
    key_ = {std::max(key_.epoch, next.header.boot_count), kFirstTestSequence};
  }
  // A clock that restarts from over half of its range seems to have advanced.
  if (next.header.program_start_count == snapshot_.header.program_start_count) {
    elapsed_time_ += Duration(
        std::max<int32_t>(0, static_cast<int32_t>(next.header.clock_ms - snapshot_.header.clock_ms)));
  }
  if (next.header.clock_ms != snapshot_.header.clock_ms) {
    clock_change_ms_ = next.response_ms;
  }
  snapshot_ = std::move(next);
}

void PlcProbe::poll_plc() {
  if (ProcessControl::is_stop_requested()) {
    throw std::runtime_error("the test was interrupted");
  }
  std::this_thread::sleep_for(std::chrono::microseconds(calendar_.convert_to_real_us(kPollPeriod)));
  read_snapshot();
  if (sends_heartbeats_) {
    write_value(kHeartbeatOffset, static_cast<uint32_t>(snapshot_.header.clock_ms + kActionPeriod.count()));
  }
}

bool PlcProbe::wait_until(Duration timeout, const std::function<bool()>& condition) {
  const PlcHeader start = snapshot_.header;
  while (!condition()) {
    if (snapshot_.header.clock_ms - start.clock_ms >= timeout.count()) {
      return false;
    }
    poll_plc();
    if (snapshot_.header.program_start_count != start.program_start_count) {
      throw PlcTestFailure("the PLC's program has restarted by itself");
    }
    if (snapshot_.request_ms > clock_change_ms_ + kStoppedClockTimeout.count()) {
      throw PlcTestFailure(describe_plc_fault({PlcError::kStoppedClock}));
    }
  }
  return true;
}

void PlcProbe::wait_for(Duration duration) {
  wait_until(duration, [] { return false; });
}

void PlcProbe::wait_for_scan() {
  std::this_thread::sleep_for(
      std::chrono::microseconds(calendar_.convert_to_real_us(kMaxScanPeriod + kPollPeriod)));
  read_snapshot();
}

void PlcProbe::wait_for_technician(const std::string& instruction, const std::function<bool()>& condition) {
  fmt::print("DO: {}\n", instruction);
  std::fflush(stdout);
  const Instant deadline = clock_.read_time() + kTechnicianTimeout;
  do {
    if (clock_.read_time() > deadline) {
      throw PlcTestFailure(fmt::format("the PLC has not shown it within {} minutes: {}",
                                       kTechnicianTimeout / 1min, instruction));
    }
    try {
      poll_plc();
    } catch (const ModbusError&) {
      continue;
    }
  } while (!condition());
}

PlcCommand PlcProbe::make_command(uint16_t kind, float setting) {
  ++key_.sequence;
  const uint32_t clock_ms = snapshot_.header.clock_ms;
  return {.kind = kind,
          .reason = static_cast<uint16_t>(Reason::kOverride),
          .setting = setting,
          .sample_clock_ms = clock_ms - 1,
          .not_after_clock_ms = static_cast<uint32_t>(clock_ms + kActionPeriod.count()),
          .key = key_};
}

void PlcProbe::write_command(size_t actuator_index, const PlcCommand& command) {
  write_value(get_command_offset(map_.actuators.size(), actuator_index), command);
}

}  // namespace stormmesh
