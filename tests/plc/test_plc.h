// The PLC program of docs/plc.md for a wet well, with the standard map, on virtual time. Requests take time.
#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "core/plc/control_block.h"
#include "core/plc/version1_adapter.h"
#include "core/protocol/order_program.h"
#include "platform/drivers/modbus/register_map.h"
#include "simulation/harness/plc/modbus_responder.h"
#include "simulation/harness/plc/plc_registers.h"

namespace stormmesh::test {

class TestPlc final : public ModbusLink, public Clock {
 public:
  static constexpr float kStartDepthM = 1.5F;
  static constexpr float kStopDepthM = 0.5F;
  static constexpr float kCutOutDepthM = 0.25F;
  static constexpr float kFloatDepthM = 3.3F;

  struct Pump {
    PlcActuatorStatus status;  // Only its target and its key are not derived from the other members.
    OrderRegisters orders;
    Version1OrderWords version1_words{};
    bool is_driven = false;
    bool is_locked_out = false;  // Derived from `orders`, except in version 1.
    bool is_running = false;
    bool is_stuck = false;
    bool ignores_commands = false;
    bool counts_by_feedback = false;  // As the reference programs do. Otherwise by the motor's run signal.
    std::optional<float> position_reading;  // These two replace the true readings.
    std::optional<float> downstream_reading_m;
    float feedback_offset = 0;
    Duration feedback_ramp{0};   // From a start or a stop until the feedback has followed.
    Duration feedback_delay{0};  // From a start until the feedback leaves 0.
    int64_t change_ms = kNeverMs;
    int64_t run_state_ms = kNeverMs;
    std::vector<int64_t> counted_starts_ms;
    bool has_feedback = false;  // These three are the same by the feedback.
    int64_t feedback_state_ms = kNeverMs;
    std::vector<int64_t> feedback_starts_ms;
    int start_count = 0;
    int trip_count = 0;
  };

  explicit TestPlc(size_t pump_count, size_t totaliser_count)
      : map(make_standard_map(pump_count, totaliser_count)), pumps(pump_count) {}

  Instant read_time() override { return Instant(Duration(now_ms)); }

  // The program also scans while the controller waits.
  void advance_time(Duration duration) {
    constexpr Duration kMaxScanPeriod{1000};
    for (; duration > kMaxScanPeriod; duration -= kMaxScanPeriod) {
      run_scan(kMaxScanPeriod);
    }
    run_scan(duration);
  }

  // The controller's clock, between two of its boots.
  void set_time_back(Duration step) {
    response_ms_ = now_ms -= step.count();
    clock_origin_ms_ -= step.count();
    heartbeat_ms -= step.count();
    for (Pump& pump : pumps) {
      for (int64_t* time_ms : {&pump.change_ms, &pump.run_state_ms, &pump.orders.override_end_ms}) {
        *time_ms -= step.count();
      }
      for (int64_t& start_ms : pump.counted_starts_ms) {
        start_ms -= step.count();
      }
    }
  }

  void set_local_latch(size_t pump_index, bool is_set) {
    Pump& pump = pumps[pump_index];
    switch_local_latch(pump.orders, is_set, now_ms);
    pump.status.target = 0;
    pump.change_ms = now_ms;
    run_scan({});
  }

  void run_scan(Duration elapsed) {
    now_ms += elapsed.count();
    level_m -= fall_rate_mps * convert_to_seconds(elapsed) *
               static_cast<float>(std::ranges::count_if(pumps, &Pump::is_running));
    wet_ms_ = is_cut_out_active() ? wet_ms_ : now_ms;
    for (Pump& pump : pumps) {
      if (now_ms >= pump.orders.override_end_ms) {
        end_override(pump.orders, OverrideState::kExpired);
      }
      pump.is_locked_out = header.version == 1 ? pump.is_locked_out : pump.orders.is_locked_out();
      if (pump.is_driven && (now_ms - heartbeat_ms >= kHeartbeatTimeout.count() ||
                             (is_float_active() && pump.status.target < 1))) {
        pump.is_driven = false;
        ++pump.trip_count;
      }
      if (pump.is_driven && Duration(now_ms - wet_ms_) > kCutOutDelay) {
        pump.status.target = 0;
      }
      const bool should_run =
          !pump.is_locked_out && (pump.is_driven ? pump.status.target > 0
                                                 : level_m >= (pump.is_running ? kStopDepthM : kStartDepthM));
      if (should_run != pump.is_running && !pump.is_stuck) {
        pump.is_running = should_run;
        pump.run_state_ms = now_ms;
        if (should_run) {
          ++pump.start_count;
          pump.counted_starts_ms.push_back(now_ms);
        }
      }
      if (pump.has_feedback != (compute_feedback(pump) > 0)) {
        pump.has_feedback = !pump.has_feedback;
        pump.feedback_state_ms = now_ms;
        if (pump.has_feedback) {
          pump.feedback_starts_ms.push_back(now_ms);
        }
      }
    }
  }

  // A power cycle, after which the clock reads `clock_time`.
  void restart_program(Duration clock_time = {}) {
    clock_origin_ms_ = now_ms - clock_time.count();
    ++header.program_start_count;
    for (Pump& pump : pumps) {
      pump.is_driven = false;
      pump.change_ms = kNeverMs;
      end_override(pump.orders, OverrideState::kEndedByRestart);
    }
  }

  std::optional<PlcFault> prepare_request(Duration gap) override {
    advance_time(std::max(Duration(0), gap - Duration(now_ms - response_ms_)));
    last_gap = gap;
    return std::nullopt;
  }

  std::optional<PlcFault> send_request(std::span<const uint8_t> frame, size_t /*response_size*/) override {
    const bool is_write = frame[kModbusTcpHeaderSize] == kWriteRegistersCode;
    advance_time(is_write ? write_time : read_time_per_request);
    if (const std::optional<PlcFault> fault =
            inject_fault(read_big_endian(frame, kModbusTcpHeaderSize + 1))) {
      return fault;
    }
    response_ = build_modbus_response(frame, 0, std::bind_front(&TestPlc::handle_request, this));
    if (read_big_endian(frame, kModbusTcpHeaderSize + 1) == get_address(0)) {
      advance_time(std::exchange(response_delay, {}));
    }
    response_ms_ = now_ms;
    return std::nullopt;
  }

  std::optional<PlcFault> receive_bytes(std::span<uint8_t> bytes) override {
    std::copy_n(response_.begin(), bytes.size(), bytes.begin());
    response_.erase(response_.begin(), response_.begin() + std::ssize(bytes));
    return std::nullopt;
  }

  bool wait_for_input() override { return false; }
  void disconnect() override {}

  uint32_t read_clock_ms() const { return now_ms - clock_origin_ms_; }
  uint16_t get_address(size_t control_block_offset) const {
    return map.control_block.value_or(0) + control_block_offset;
  }

  uint16_t get_command_address(size_t pump_index) const {
    return get_address(header.version == 1 ? get_version1_command_offset(pump_index)
                                           : get_command_offset(pumps.size(), pump_index));
  }

  RegisterMap map;
  std::vector<Pump> pumps;
  PlcHeader header;
  int64_t now_ms = 10'000'000;
  int64_t heartbeat_ms = kNeverMs;
  float level_m = 1;
  float fall_rate_mps = 0;  // For each pump that runs.
  float level_error_m = 0;
  std::optional<float> frozen_level_m;       // Replaces the reading.
  std::optional<uint32_t> stopped_clock_ms;  // Replaces the clock in the header.
  bool has_level_switches = false;  // With both stuck open, a test shows what the controller does by itself.
  uint16_t cleared_flags = 0;       // Of each status.
  int write_count = 0;
  Duration read_time_per_request{1};
  Duration write_time{1};
  Duration last_gap{0};
  Duration response_delay{0};  // After the next reading of the control block, once.
  std::function<bool()> is_level_invalid = [] { return false; };
  // Called with the address of each request, which has no effect if it returns a fault.
  std::function<std::optional<PlcFault>(uint16_t)> inject_fault = [](uint16_t) { return std::nullopt; };

 private:
  bool is_cut_out_active() const { return has_level_switches && level_m <= kCutOutDepthM; }
  bool is_float_active() const { return has_level_switches && level_m >= kFloatDepthM; }
  bool has_expired(uint32_t deadline_ms) const {
    return static_cast<int32_t>(deadline_ms - read_clock_ms()) < 0;
  }

  void store_value(size_t address, const auto& value) {
    std::ranges::copy(encode_registers(value, map.order), &registers_[address]);
  }

  float compute_feedback(const Pump& pump) const {
    const float ramp_fraction = Duration(now_ms - pump.run_state_ms) >= pump.feedback_ramp
                                    ? 1
                                    : convert_to_seconds(Duration(now_ms - pump.run_state_ms)) /
                                          convert_to_seconds(pump.feedback_ramp);
    const float running_feedback =
        Duration(now_ms - pump.run_state_ms) < pump.feedback_delay ? 0 : ramp_fraction;
    return pump.is_running ? running_feedback : std::max(1 - ramp_fraction, pump.feedback_offset);
  }

  void update_registers() {
    const float noise_m = static_cast<float>(now_ms / kSamplePeriod.count() % 3) / 1000;
    store_value(map.level.address,
                is_level_invalid() ? NAN : frozen_level_m.value_or(level_m + level_error_m + noise_m));
    header.actuator_count = pumps.size();
    header.clock_ms = stopped_clock_ms.value_or(read_clock_ms());
    store_value(get_address(0), header);
    for (size_t index = 0; Pump & pump : pumps) {
      store_value(map.actuators[index].position.address,
                  pump.position_reading.value_or(compute_feedback(pump)));
      store_value(map.actuators[index].downstream_level.value_or(RegisterPoint{}).address,
                  pump.downstream_reading_m.value_or(0.02F + noise_m));
      store_status(index++, pump);
    }
  }

  void store_status(size_t index, Pump& pump) {
    const auto start_count =
        std::ranges::count_if(pump.counts_by_feedback ? pump.feedback_starts_ms : pump.counted_starts_ms,
                              [&](int64_t start_ms) { return now_ms - start_ms < 3'600'000; });
    const LevelSwitch high_switch = is_float_active() ? LevelSwitch::kFloat : LevelSwitch::kNone;
    PlcActuatorStatus& status = pump.status;
    status = make_plc_status(
        {.target = status.target,
         .last_key = status.last_key,
         .last_change_ms = pump.change_ms,
         .run_state_since_ms = pump.counts_by_feedback ? pump.feedback_state_ms : pump.run_state_ms,
         .orders = pump.orders,
         .starts_in_last_hour = static_cast<uint16_t>(start_count),
         .is_driven = pump.is_driven,
         .level_switch = is_cut_out_active() ? LevelSwitch::kCutOut : high_switch},
        now_ms);
    status.flags &= ~cleared_flags;
    if (header.version != 1) {
      store_value(get_address(get_status_offset(index)), status);
      return;
    }
    store_value(get_address(get_version1_status_offset(index)),
                Version1Status{static_cast<uint16_t>((pump.is_driven ? 1 : 0) | (pump.is_locked_out ? 2 : 0)),
                               status.starts_in_last_hour, status.target, status.last_key,
                               status.change_age_ms, status.run_state_age_ms, pump.version1_words});
  }

  void apply_command(Pump& pump, const PlcCommand& command) {
    const int32_t sample_age_ms = static_cast<int32_t>(read_clock_ms() - command.sample_clock_ms);
    if (pump.ignores_commands || sample_age_ms < 0 || has_expired(command.not_after_clock_ms) ||
        command.key <= pump.status.last_key) {
      return;
    }
    if (command.kind == 0 || command.kind == 4) {
      if (pump.is_locked_out || std::max(pump.change_ms, pump.run_state_ms) > now_ms - sample_age_ms) {
        return;
      }
      pump.status.target = command.setting;
      pump.is_driven = command.kind == 0;
      pump.change_ms = now_ms;
    } else {
      const Command order{.sample_time_ms = now_ms - sample_age_ms + 1,
                          .value = command.setting,
                          .order = command.order,
                          .kind = static_cast<CommandKind>(command.kind)};
      const bool is_change = is_actuator_change(order, pump.is_locked_out);
      if (header.version == 1) {
        pump.version1_words = std::bit_cast<Version1OrderWords>(command.order);
        pump.is_locked_out = command.kind == 1 || (command.kind == 3 && pump.is_locked_out);
      } else if (!execute_order_command(pump.orders, order)) {
        return;
      }
      pump.status.target = command.kind == 1 ? 0 : pump.status.target;
      pump.change_ms = is_change ? now_ms : pump.change_ms;
    }
    pump.status.last_key = command.key;
    heartbeat_ms = now_ms;
    advance_time({});
  }

  ModbusResult handle_request(const ModbusRequest& request) {
    if (!request.is_write) {
      update_registers();
      std::copy_n(&registers_[request.address], request.registers.size(), request.registers.begin());
      return ModbusResult::kDone;
    }
    ++write_count;
    const size_t offset = request.address - get_address(0);
    if (offset == kBootCountOffset) {
      header.boot_count = decode_registers<uint32_t>(request.registers, map.order);
    } else if (offset == kSyncedKeyOffset) {
      header.synced_key = decode_registers<RecordKey>(request.registers, map.order);
    } else if (offset == kTestStampOffset) {
      header.test_stamp = decode_registers<uint32_t>(request.registers, map.order);
    } else if (offset != kHeartbeatOffset) {
      apply_command(pumps.at((request.address - get_command_address(0)) / kCommandRegisterCount),
                    decode_registers<PlcCommand>(request.registers, map.order));
    } else if (!has_expired(decode_registers<uint32_t>(request.registers, map.order))) {
      heartbeat_ms = now_ms;
    }
    return ModbusResult::kDone;
  }

  std::vector<uint16_t> registers_ = std::vector<uint16_t>(8192);
  std::vector<uint8_t> response_;
  int64_t response_ms_ = 0;
  int64_t wet_ms_ = 0;  // When the cut-out switch was last inactive.
  int64_t clock_origin_ms_ = 0;
};

}  // namespace stormmesh::test
