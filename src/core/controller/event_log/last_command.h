#pragma once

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

}  // namespace stormmesh
