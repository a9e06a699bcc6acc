#include "simulation/harness/plc/plc_registers.h"

#include <algorithm>

#include "core/plc/rain_counter.h"

namespace stormmesh {
namespace {

// The time nearest to `now_ms` at which the wrapping clock reads `clock_ms`.
int64_t unwrap_clock(uint32_t clock_ms, int64_t now_ms) {
  return now_ms + static_cast<int32_t>(clock_ms - static_cast<uint32_t>(now_ms));
}

Command convert_command(const PlcCommand& command, size_t actuator_index, int64_t now_ms) {
  constexpr int64_t kPeriodMs = kSamplePeriod.count();
  const bool is_return = command.kind == PlcCommand::kReturnKind;
  return {.key = command.key,
          .sample_time_ms = unwrap_clock(command.sample_clock_ms + 1, now_ms) / kPeriodMs * kPeriodMs,
          .not_after_ms = unwrap_clock(command.not_after_clock_ms, now_ms),
          .value = command.setting,
          .sampled_depth_m = command.sampled_depth_m,
          .order = command.order,
          .downstream_state_tag = static_cast<SampleTag>(command.downstream_state_tag),
          .actuator_index = static_cast<uint8_t>(actuator_index),
          .kind = is_return ? CommandKind::kSet : static_cast<CommandKind>(command.kind),
          .reason = is_return ? Reason::kHardware : static_cast<Reason>(command.reason)};
}

}  // namespace

PlcActuatorStatus make_plc_status(const ActuatorReading& reading, int64_t now_ms) {
  const auto get_age_ms = [&](int64_t time_ms) {
    return static_cast<uint32_t>(std::clamp<int64_t>(now_ms - time_ms, 0, kMaxPlcAgeMs));
  };
  const OrderRegisters& orders = reading.orders;
  const int64_t remaining_ms = orders.get_running_override_id() != 0 ? orders.override_end_ms - now_ms : 0;
  return {.flags = static_cast<uint16_t>(
              (reading.is_driven ? PlcActuatorStatus::kDrivenFlag : 0) |
              (orders.is_latched_locally ? PlcActuatorStatus::kLocalLatchFlag : 0) |
              (reading.level_switch == LevelSwitch::kCutOut ? PlcActuatorStatus::kCutOutFlag : 0) |
              (reading.level_switch == LevelSwitch::kFloat ? PlcActuatorStatus::kFloatFlag : 0) |
              PlcActuatorStatus::kCutOutFittedFlag | PlcActuatorStatus::kFloatFittedFlag),
          .starts_in_last_hour = reading.starts_in_last_hour,
          .target = reading.target,
          .last_key = reading.last_key,
          .change_age_ms = get_age_ms(reading.last_change_ms),
          .run_state_age_ms = get_age_ms(reading.run_state_since_ms),
          .order_version = orders.version,
          .lockout_ids = orders.lockout_ids,
          .last_order_id = orders.last_order_id,
          .ended_order_id = orders.ended_order_id,
          .override_id = orders.override_id,
          .override_setting = orders.override_setting,
          .override_remaining_ms = static_cast<uint32_t>(std::max<int64_t>(0, remaining_ms)),
          .override_state = static_cast<uint16_t>(orders.override_state),
          .local_latch_count = orders.local_latch_count,
          .local_latch_age_ms = get_age_ms(orders.local_latch_change_ms)};
}

PlcRegisters::PlcRegisters(RegisterMap map)
    : map_(std::move(map)),
      arena_(RegisterImage::compute_arena_size(map_.get_layout())),
      image_(map_.get_layout(), arena_.reset()) {}

void PlcRegisters::encode_readings(const Sample& sample) {
  const auto encode_point = [&](const std::optional<RegisterPoint>& point, double value) {
    if (point) {
      point->encode_value(value, map_.order, image_.find_registers(*point));
    }
  };
  for (size_t index = 0; index < sample.totalisers_ml.size(); ++index) {
    encode_point(map_.totalisers[index], static_cast<double>(sample.totalisers_ml[index]) / 1e6);
  }
  encode_point(map_.level, sample.depth_m);
  if (const std::optional<RainGaugePoints>& gauge = map_.rain_gauge) {
    encode_rain_um(*gauge, sample.rain_um, map_.order, image_.find_registers(gauge->counter));
  }
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    encode_point(map_.actuators[index].position, sample.actuators[index].position);
    encode_point(map_.actuators[index].downstream_level, sample.actuators[index].downstream_depth_m);
  }
}

void PlcRegisters::encode_control_block(const Sample& sample, BootState boot, int64_t now_ms) {
  if (!map_.control_block) {
    return;
  }
  size_t address = *map_.control_block;
  const auto append_value = [&](const auto& value) {
    const auto registers = encode_registers(value, map_.order);
    std::ranges::copy(registers,
                      image_.find_registers(RegisterTable::kHolding, address, registers.size()).begin());
    address += registers.size();
  };
  append_value(PlcHeader{.actuator_count = static_cast<uint16_t>(sample.actuators.size()),
                         .clock_ms = static_cast<uint32_t>(now_ms) - clock_origin_ms_,
                         .boot_count = boot.epoch,
                         .synced_key = boot.synced_key,
                         .program_start_count = program_start_count_,
                         .test_stamp = map_.test_stamp});
  for (const ActuatorReading& reading : sample.actuators) {
    append_value(make_plc_status(reading, now_ms));
  }
}

PlcWrite PlcRegisters::decode_write(const ModbusRequest& request, int64_t now_ms) const {
  if (!map_.control_block || request.address < *map_.control_block) {
    return {};
  }
  const size_t offset = request.address - *map_.control_block;
  const std::span<const uint16_t> registers = request.registers;
  if (offset == kBootCountOffset && registers.size() == kSyncedKeyOffset - kBootCountOffset) {
    return BootCountWrite{decode_registers<uint32_t>(registers, map_.order)};
  }
  if (offset == kSyncedKeyOffset && registers.size() == kHeartbeatOffset - kSyncedKeyOffset) {
    return decode_registers<RecordKey>(registers, map_.order);
  }
  if (offset == kHeartbeatOffset && registers.size() == kProgramStartCountOffset - kHeartbeatOffset) {
    return HeartbeatWrite{
        unwrap_clock(decode_registers<uint32_t>(registers, map_.order) + clock_origin_ms_, now_ms)};
  }
  if (offset == kTestStampOffset && registers.size() == kFirstStatusOffset - kTestStampOffset) {
    return TestStampWrite{decode_registers<uint32_t>(registers, map_.order)};
  }
  const size_t first_command_offset = get_command_offset(map_.actuators.size(), 0);
  if (offset >= first_command_offset && offset < count_control_block_registers(map_.actuators.size()) &&
      (offset - first_command_offset) % kCommandRegisterCount == 0 &&
      registers.size() == kCommandRegisterCount) {
    auto command = decode_registers<PlcCommand>(registers, map_.order);
    command.sample_clock_ms += clock_origin_ms_;
    command.not_after_clock_ms += clock_origin_ms_;
    return convert_command(command, (offset - first_command_offset) / kCommandRegisterCount, now_ms);
  }
  return {};
}

}  // namespace stormmesh
