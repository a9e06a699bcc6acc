#include "analysis/replay/actuator_history.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "core/protocol/order_log.h"

namespace stormmesh {
namespace {

// From the first missing sample to the alarm, and from the first stalled one; see Controller and
// ActuatorMonitor.
constexpr int64_t kPlcAlarmDelayMs = 30'000;
constexpr int64_t kStuckAlarmDelayMs = 20'000;
constexpr int64_t kResumeDelayMs = kHeartbeatTimeout.count();
// A status rounds a position to a percent.
constexpr float kPositionTolerance = 0.015F;

bool is_raised_alarm(const Record& record, AlarmCode code) {
  return record.kind == RecordKind::kAlarm && AlarmCode{record.detail} == code && record.amount != 0;
}

// The times at which the controller is known to have read its PLC, ascending.
std::vector<int64_t> list_contact_times_ms(std::span<const Record> log, std::span<const LevelRow> levels) {
  constexpr RecordKindBits kSampledKinds =
      get_kind_bit(RecordKind::kCommand) | get_kind_bit(RecordKind::kOutcome) |
      get_kind_bit(RecordKind::kOverflow) | get_kind_bit(RecordKind::kMode) |
      get_kind_bit(RecordKind::kRain) | get_kind_bit(RecordKind::kPermit) |
      get_kind_bit(RecordKind::kShutdown);
  std::vector<int64_t> times_ms;
  std::ranges::transform(levels, std::back_inserter(times_ms), &LevelRow::time_ms);
  for (const Record& record : log) {
    if (is_raised_alarm(record, AlarmCode::kPlcFailure)) {
      times_ms.push_back(record.time_ms - kPlcAlarmDelayMs - kSamplePeriod.count());
    } else if ((get_kind_bit(record.kind) & kSampledKinds) != 0) {
      times_ms.push_back(record.time_ms);
    }
  }
  std::ranges::sort(times_ms);
  return times_ms;
}

// An interval in which one actuator did not follow its commands.
struct Immobility {
  TimeRange range;
  bool is_lockout = false;
};

struct MeasuredPosition {
  int64_t time_ms = 0;
  float position = 0;
  bool is_rounded = false;  // It is from a status, and not from a command's outcome.
};

struct ActuatorLog {
  std::vector<ActuatorSetting> commands;  // With each return to the PLC. By time.
  std::vector<MeasuredPosition> positions;
  std::vector<Immobility> lockouts;
};

struct StuckAlarm {
  TimeRange range;
  uint16_t actuator = 0;  // The record names one, although others of the site may be stuck too.
};

class LogReader {
 public:
  LogReader(std::span<const Record> log, std::span<const LevelRow> levels, size_t actuator_count)
      : actuators(actuator_count), contact_times_ms_(list_contact_times_ms(log, levels)) {
    for (const Record& record : log) {
      if (record.kind == RecordKind::kOutcome && Outcome{record.detail} == Outcome::kNotApplied) {
        refused_keys_.insert({record.key.epoch, static_cast<uint32_t>(record.amount)});
      }
    }
    for (const LevelRow& row : levels) {
      if (row.position_percent) {
        add_position(row.actuator_index.value_or(INT64_MAX),
                     {row.time_ms, static_cast<float>(*row.position_percent) / 100, true});
      }
    }
  }

  void read_record(const Record& record) {
    const bool has_actuator = record.asset < actuators.size();
    if (record.kind == RecordKind::kCommand && has_actuator && !refused_keys_.contains(record.key)) {
      const Reason reason{record.detail};
      actuators[record.asset].commands.push_back(
          {record.time_ms, record.asset,
           reason == Reason::kHardware ? std::nullopt : std::optional(record.value),
           reason == Reason::kOverride ? SettingCause::kOverride : SettingCause::kControl});
    } else if (record.kind == RecordKind::kOutcome) {
      add_position(record.asset, {record.time_ms, record.value});
    } else if (record.kind == RecordKind::kOrderState && has_actuator) {
      read_order_state(record);
    } else if (record.kind == RecordKind::kAlarm) {
      read_alarm(record);
    } else if (record.kind == RecordKind::kBoot || record.kind == RecordKind::kGap) {
      // A boot logs its alarms anew.
      end_stuck_alarm(record.time_ms);
      end_silence(record.time_ms);
    } else if (record.kind == RecordKind::kMode && OperatingMode{record.detail} == OperatingMode::kShadow) {
      return_actuators(record.time_ms, record.time_ms);
    }
  }

  // The PLC has taken the actuators back if the silence until `end_ms` outlasts its watchdog.
  void end_silence(int64_t end_ms) {
    if (const int64_t timeout_ms = find_timeout_ms(end_ms); timeout_ms < end_ms) {
      return_actuators(timeout_ms, end_ms);
      interruptions.push_back({timeout_ms, end_ms});
    }
  }

  std::vector<ActuatorLog> actuators;
  std::vector<StuckAlarm> stuck_alarms;
  std::vector<TimeRange> interruptions;

 private:
  void add_position(size_t actuator, const MeasuredPosition& measured) {
    if (actuator < actuators.size()) {
      actuators[actuator].positions.push_back(measured);
    }
  }

  void read_order_state(const Record& record) {
    std::vector<Immobility>& lockouts = actuators[record.asset].lockouts;
    const bool was_locked_out = !lockouts.empty() && lockouts.back().range.to_ms == INT64_MAX;
    const std::optional<OrderStatePart> part = parse_order_state_record(record);
    if (!part || part->is_locked_out == was_locked_out) {
      return;
    }
    if (was_locked_out) {
      lockouts.back().range.to_ms = record.time_ms;
    } else {
      lockouts.push_back({{record.time_ms, INT64_MAX}, true});
    }
  }

  void read_alarm(const Record& record) {
    const AlarmCode code{record.detail};
    if (is_raised_alarm(record, AlarmCode::kHardwareTrip)) {
      const int64_t trip_ms = std::min(find_timeout_ms(record.time_ms), record.time_ms - 1);
      return_actuators(trip_ms, record.time_ms);
      interruptions.push_back({trip_ms, record.time_ms});
    } else if (code == AlarmCode::kPlcFailure && record.amount == 0) {
      end_silence(record.time_ms);
    } else if (code == AlarmCode::kStuckActuator && record.amount != 0) {
      stuck_alarms.push_back({{record.time_ms - kStuckAlarmDelayMs, INT64_MAX}, record.asset});
    } else if (code == AlarmCode::kStuckActuator) {
      end_stuck_alarm(record.time_ms);
    }
  }

  void end_stuck_alarm(int64_t time_ms) {
    if (!stuck_alarms.empty()) {
      stuck_alarms.back().range.to_ms = std::min(stuck_alarms.back().range.to_ms, time_ms);
    }
  }

  // When the watchdog expires after the last contact before the sample of `end_ms`, or else `end_ms`.
  int64_t find_timeout_ms(int64_t end_ms) const {
    const auto next = std::ranges::lower_bound(contact_times_ms_, end_ms - kSamplePeriod.count() / 2);
    return next == contact_times_ms_.begin() ? end_ms : *std::prev(next) + kHeartbeatTimeout.count();
  }

  // A sample logs its commands before its alarms, so those of `end_ms` follow the return.
  void return_actuators(int64_t time_ms, int64_t end_ms) {
    for (uint32_t index = 0; index < actuators.size(); ++index) {
      std::vector<ActuatorSetting>& commands = actuators[index].commands;
      auto next = commands.end();
      while (next != commands.begin() && std::prev(next)->time_ms == end_ms) {
        --next;
      }
      commands.insert(next, {time_ms, index});
    }
  }

  std::vector<int64_t> contact_times_ms_;
  std::set<RecordKey> refused_keys_;
};

using Positions = std::span<const MeasuredPosition>;

// Those that were measured in `range`, or else the last before it.
Positions select_positions(Positions positions, TimeRange range) {
  const auto get_time_ms = &MeasuredPosition::time_ms;
  const auto first = std::ranges::lower_bound(positions, range.from_ms, {}, get_time_ms);
  const auto end = std::ranges::lower_bound(first, positions.end(), range.to_ms, {}, get_time_ms);
  return {first == end && first != positions.begin() ? std::prev(first) : first, end};
}

// Replaces the settings in `range` by `replacements`, which ascend. The one that `range` hides holds after
// it.
void replace_settings(TimeRange range, std::vector<ActuatorSetting> replacements,
                      std::vector<ActuatorSetting>& settings) {
  const auto first = std::ranges::lower_bound(settings, range.from_ms, {}, &ActuatorSetting::time_ms);
  const auto end =
      std::ranges::lower_bound(first, settings.end(), range.to_ms, {}, &ActuatorSetting::time_ms);
  if (range.to_ms != INT64_MAX) {
    replacements.push_back(end == settings.begin()
                               ? ActuatorSetting{.actuator = replacements.front().actuator}
                               : *std::prev(end));
    replacements.back().time_ms = range.to_ms;
  }
  settings.insert(settings.erase(first, end), replacements.begin(), replacements.end());
}

void follow_positions(uint32_t actuator, const Immobility& immobility, ActuatorLog& log) {
  const TimeRange range = immobility.range;
  const auto next = std::ranges::lower_bound(log.commands, range.from_ms, {}, &ActuatorSetting::time_ms);
  const bool follows_operator =
      next != log.commands.begin() && (std::prev(next)->cause == SettingCause::kOverride ||
                                       std::prev(next)->cause == SettingCause::kImmobileByOperator);
  std::vector<ActuatorSetting> measured;
  for (const auto& [time_ms, position, is_rounded] : select_positions(log.positions, range)) {
    if (measured.empty() || std::abs(measured.back().position.value_or(0) - position) > kPositionTolerance) {
      // Only a crew moves an actuator that is locked out.
      const bool is_by_operator = follows_operator || (immobility.is_lockout && !measured.empty());
      measured.push_back({measured.empty() ? range.from_ms : time_ms, actuator, position,
                          is_by_operator ? SettingCause::kImmobileByOperator : SettingCause::kImmobile});
    } else if (!is_rounded) {
      measured.back().position = position;  // Half a percent is much of a throttled gate's flow.
    }
  }
  if (measured.empty() || range.to_ms <= range.from_ms) {
    return;
  }
  const std::optional<float> last_position = measured.back().position;
  replace_settings(range, std::move(measured), log.commands);
  // A driven actuator does not resume its earlier setting after a release, and soon gets a command. One that
  // gets none went to the hardware during the lockout, which no record shows.
  const auto resumed = std::ranges::lower_bound(log.commands, range.to_ms, {}, &ActuatorSetting::time_ms);
  if (immobility.is_lockout && resumed != log.commands.end() && resumed->position) {
    const auto next_command = std::next(resumed);
    const bool is_driven =
        next_command != log.commands.end() && next_command->time_ms - range.to_ms <= kResumeDelayMs;
    *resumed = {range.to_ms, actuator, is_driven ? last_position : std::nullopt};
  }
}

// For an actuator that a stuck alarm does not name: its commands have no effect until it is seen to move.
void ignore_commands_until_movement(TimeRange range, ActuatorLog& log) {
  const Positions positions = select_positions(log.positions, range);
  if (positions.empty()) {
    return;
  }
  const float position = positions.front().position;
  const auto moved = std::ranges::find_if(
      positions, [&](const auto& entry) { return std::abs(entry.position - position) > kPositionTolerance; });
  range.to_ms = moved == positions.end() ? range.to_ms : std::prev(moved)->time_ms;
  for (ActuatorSetting& command : log.commands) {
    if (command.position && command.time_ms >= range.from_ms && command.time_ms < range.to_ms) {
      command.position = position;
    }
  }
}

}  // namespace

ActuatorHistory reconstruct_actuator_history(std::span<const Record> log, std::span<const LevelRow> levels,
                                             size_t actuator_count, bool is_down) {
  LogReader reader(log, levels, actuator_count);
  for (const Record& record : log) {
    reader.read_record(record);
  }
  if (is_down) {
    reader.end_silence(INT64_MAX);
  }
  ActuatorHistory history{.interruptions = std::move(reader.interruptions)};
  std::ranges::transform(reader.stuck_alarms, std::back_inserter(history.interruptions), &StuckAlarm::range);
  for (uint32_t index = 0; ActuatorLog & actuator : reader.actuators) {
    std::ranges::stable_sort(actuator.commands, {}, &ActuatorSetting::time_ms);
    std::ranges::stable_sort(actuator.positions, {}, &MeasuredPosition::time_ms);
    for (const StuckAlarm& alarm : reader.stuck_alarms) {
      if (alarm.actuator == index) {
        follow_positions(index, {alarm.range}, actuator);
      } else {
        ignore_commands_until_movement(alarm.range, actuator);
      }
    }
    for (const Immobility& lockout : actuator.lockouts) {
      follow_positions(index, lockout, actuator);
    }
    history.settings.insert(history.settings.end(), actuator.commands.begin(), actuator.commands.end());
    ++index;
  }
  std::ranges::stable_sort(history.settings, {}, &ActuatorSetting::time_ms);
  return history;
}

}  // namespace stormmesh
