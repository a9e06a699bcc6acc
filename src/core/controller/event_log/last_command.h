#pragma once

#include <cstdlib>
#include <optional>

#include "core/controller/event_log/event_log.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// The record of the last command that the actuator of `reading` applied, if that was a setting and is in
// `log`.
inline std::optional<Record> find_last_command(const EventLog& log, const ActuatorReading& reading) {
  if (reading.last_key.sequence == 0) {
    return std::nullopt;
  }
  LogCursor cursor = log.find_cursor_after({reading.last_key.epoch, reading.last_key.sequence - 1});
  const std::optional<Record> record = log.read_required_record(cursor);
  return record && record->key == reading.last_key && record->kind == RecordKind::kCommand ? record
                                                                                           : std::nullopt;
}

// At a boot: whether an override has taken the actuator from the hardware, and the law has not had it since.
inline bool was_taken_by_override(const EventLog& log, uint8_t actuator_index,
                                  const ActuatorReading& reading) {
  if (!reading.is_driven || reading.orders.override_id == 0) {
    return false;
  }
  bool has_override = reading.orders.get_running_override_id() != 0;
  bool has_law_setting = false;  // Since the last return or trip.
  // A trip is logged after the command of its sample, which has retaken the actuator.
  int64_t command_ms = kNeverMs;
  LogCursor cursor = log.find_replay_cursor();
  SectorBuffer buffer;
  while (const std::optional<Record> record = log.read_required_record(cursor, &buffer)) {
    if (record->kind == RecordKind::kCommand && record->asset == actuator_index) {
      const Reason reason{record->detail};
      command_ms = record->time_ms;
      has_override |= reason == Reason::kOverride;
      has_law_setting = reason < Reason::kSafety || (has_law_setting && reason != Reason::kHardware);
    } else if (record->kind == RecordKind::kAlarm && AlarmCode{record->detail} == AlarmCode::kHardwareTrip &&
               record->amount != 0 && record->asset == actuator_index && record->time_ms != command_ms) {
      has_law_setting = false;
    }
  }
  return has_override && !has_law_setting;
}

// How far the site's clock has been set since the actuator's last command, which the I/O module times by
// itself.
inline int64_t measure_clock_step_ms(const EventLog& log, const ActuatorReading& reading) {
  constexpr int64_t kMaxDelayMs = 2 * kActionPeriod.count();
  if (reading.last_change_ms == kNeverMs) {
    return 0;
  }
  const std::optional<Record> command = find_last_command(log, reading);
  const int64_t step_ms = command ? reading.last_change_ms - command->time_ms : 0;
  return std::abs(step_ms) > kMaxDelayMs ? step_ms : 0;
}

}  // namespace stormmesh
