// The control room's alarms: one for each cause, with a priority and a state. docs/alarms.md lists
// them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "operations/dashboard/live_state.h"

namespace stormmesh {

enum class AlarmPriority : uint8_t { kHigh, kMedium, kLow };
enum class AlarmState : uint8_t {
  kUnacknowledged,
  kAcknowledged,
  kReturned,  // It cleared before anyone acknowledged it.
  kShelved,
};

struct Alarm {
  AlarmPriority priority = AlarmPriority::kLow;
  AlarmState state = AlarmState::kUnacknowledged;
  std::vector<AlarmOccurrence> occurrences;  // Of one alarm at neighbouring sites; oldest first, never empty.
  std::map<std::string, std::vector<SiteIndex>> consequences;  // What the cause explains at other sites.
  std::optional<AlarmAction> action;                           // For kAcknowledged and kShelved.
  std::optional<int64_t> cleared_ms;  // Of the last occurrence to clear, if all have.
  bool is_current = true;             // False if it is only the last word of sites that do not report now.
  std::optional<int64_t> logged_start_ms;  // Of an active alarm, by its sites' logs.

  // Raised and not shelved.
  bool is_active() const {
    return state == AlarmState::kUnacknowledged || state == AlarmState::kAcknowledged;
  }
};

const char* get_priority_name(AlarmPriority priority);
// Of a single occurrence.
AlarmPriority get_alarm_priority(std::string_view name);

// Whether `status` tells if the alarm `name` is raised now.
bool is_alarm_current(const SiteStatus& status, std::string_view name);

bool is_alarm_name(std::string_view name);

std::vector<std::string_view> list_alarm_names();

// The occurrences whose acknowledgements list_alarms may look up. It does not read `alarm_actions`.
std::vector<OccurrencePattern> list_occurrence_patterns(const LiveState& state);

// By priority, and then newest first. Acknowledging an alarm does not move it.
std::vector<Alarm> list_alarms(const LiveState& state, const City& city);

}  // namespace stormmesh
