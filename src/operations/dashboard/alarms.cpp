#include "operations/dashboard/alarms.h"

#include <algorithm>
#include <array>
#include <functional>
#include <tuple>
#include <utility>

#include "platform/drivers/system_clock.h"

namespace stormmesh {
namespace {

// An alarm that covers this many occurrences ranks one priority higher than its rule.
constexpr size_t kWidespreadOccurrenceCount = 20;

// From a gateway's return until `replica_failed` clears: a request's timeout of 1 minute, a round of the
// replicas of 5, and the store's next check.
constexpr int64_t kReplicaRecoveryMs = 420'000;

struct AlarmRule {
  std::string_view name;
  AlarmPriority priority;
  bool is_shared_by_neighbours = false;  // Occurrences at neighbouring sites have one cause.
  // It explains these at its own sites, and at the unbroken run of sites around them.
  std::array<std::string_view, 4> consequences{};
};

// A cause precedes its consequences.
constexpr AlarmRule kAlarmRules[] = {
    {"flood", AlarmPriority::kHigh, true, {"high_level"}},
    {"spill", AlarmPriority::kHigh},
    {"down", AlarmPriority::kMedium, true, {"cut_off", "silent", "fallback", "log_backlog"}},
    {"plc_failure", AlarmPriority::kMedium, true},
    {"plc_defect", AlarmPriority::kMedium},
    {"internal_error", AlarmPriority::kMedium},
    {"hardware_trip", AlarmPriority::kMedium},
    {"high_level", AlarmPriority::kMedium, true},
    {"stuck_actuator", AlarmPriority::kMedium},
    {"meter_fault", AlarmPriority::kMedium},
    {"rain_gauge_fault", AlarmPriority::kMedium},
    {"log_failure", AlarmPriority::kMedium},
    {"cut_off", AlarmPriority::kMedium, true, {"silent", "log_backlog"}},
    {"silent", AlarmPriority::kMedium, true, {"log_backlog"}},
    {"historian_down", AlarmPriority::kMedium},
    {"no_standby", AlarmPriority::kMedium},
    {"backup_needed", AlarmPriority::kMedium},
    {"missing_history", AlarmPriority::kMedium},
    {"damaged_records", AlarmPriority::kMedium},
    {"replica_failed", AlarmPriority::kMedium},
    {"suspect_sensor", AlarmPriority::kLow},
    {"log_backlog", AlarmPriority::kLow, true},
    {"clock_jump", AlarmPriority::kLow, true},
};

// By site. Grouping takes them out one by one.
using OccurrencePool = std::vector<std::vector<AlarmOccurrence>>;

// Moves to `members` every occurrence that `is_related` accepts at a member's site or its neighbours, until
// none is left.
void take_connected_occurrences(const City& city, const auto& is_related, OccurrencePool& pool,
                                std::vector<AlarmOccurrence>& members) {
  const auto take_from_site = [&](SiteIndex site) {
    const auto related = std::ranges::stable_partition(pool[site], std::not_fn(is_related));
    members.insert(members.end(), related.begin(), related.end());
    pool[site].erase(related.begin(), related.end());
  };
  for (size_t visited_count = 0; visited_count < members.size();) {
    const SiteIndex site = members[visited_count++].site;
    take_from_site(site);
    std::ranges::for_each(city.sites[site].neighbours, take_from_site);
  }
}

void sort_occurrences(Alarm& alarm) {
  std::ranges::sort(alarm.occurrences, {}, [](const AlarmOccurrence& occurrence) {
    return std::pair(occurrence.raised_ms, occurrence.site);
  });
}

// When a cleared occurrence ended. Empty for one that is raised.
std::optional<int64_t> find_cleared_ms(const AlarmOccurrence& occurrence, const LiveState& state) {
  for (const ClearedAlarm& cleared : state.statuses[occurrence.site].cleared_alarms) {
    if (cleared.alarm == occurrence.alarm && cleared.raised_ms == occurrence.raised_ms) {
      return cleared.cleared_ms;
    }
  }
  return std::nullopt;
}

Alarm take_group(const AlarmRule& rule, const AlarmOccurrence& first, bool is_returned,
                 const LiveState& state, const City& city, OccurrencePool& pool) {
  std::vector<AlarmOccurrence> members{first};
  if (rule.is_shared_by_neighbours) {
    // Occurrences that were never raised together have no common cause.
    const auto is_related = [&](const AlarmOccurrence& other) {
      const auto overlaps = [&](const AlarmOccurrence& member) {
        return other.raised_ms <= find_cleared_ms(member, state) &&
               member.raised_ms <= find_cleared_ms(other, state);
      };
      return other.alarm == rule.name && (!is_returned || std::ranges::any_of(members, overlaps));
    };
    take_connected_occurrences(city, is_related, pool, members);
  }
  Alarm alarm{.priority = rule.priority, .occurrences = members};
  const auto is_consequence = [&](const AlarmOccurrence& other) {
    const SiteIndex blocking_site = state.statuses[other.site].blocking_site;
    const bool has_other_cause =
        other.alarm == "cut_off" &&
        std::ranges::count(alarm.occurrences, blocking_site, &AlarmOccurrence::site) == 0;
    return std::ranges::count(rule.consequences, other.alarm) > 0 && !has_other_cause;
  };
  take_connected_occurrences(city, is_consequence, pool, members);
  for (const AlarmOccurrence& consequence : std::span(members).subspan(alarm.occurrences.size())) {
    alarm.consequences[consequence.alarm].push_back(consequence.site);
  }
  if (members.size() >= kWidespreadOccurrenceCount) {
    alarm.priority = rule.priority == AlarmPriority::kLow ? AlarmPriority::kMedium : AlarmPriority::kHigh;
  }
  // A spill could pass unnoticed, so the sensor must page.
  if (rule.name == get_alarm_name(AlarmCode::kSuspectSensor) &&
      state.statuses[first.site].spill_doubts.has_unobserved_outfall) {
    alarm.priority = AlarmPriority::kMedium;
  }
  sort_occurrences(alarm);
  return alarm;
}

std::vector<Alarm> group_by_cause(OccurrencePool pool, bool is_returned, const LiveState& state,
                                  const City& city) {
  std::vector<Alarm> alarms;
  for (const AlarmRule& rule : kAlarmRules) {
    for (std::vector<AlarmOccurrence>& occurrences : pool) {
      if (const auto entry = std::ranges::find(occurrences, rule.name, &AlarmOccurrence::alarm);
          entry != occurrences.end()) {
        const AlarmOccurrence first = std::move(*entry);
        occurrences.erase(entry);
        alarms.push_back(take_group(rule, first, is_returned, state, city, pool));
      }
    }
  }
  return alarms;
}

// Each historian dates an outage by the arrival of its reports. None ends and returns within a sample.
int64_t get_date_tolerance_ms(const AlarmOccurrence& occurrence) {
  return occurrence.alarm == "down" || occurrence.alarm == "silent" ? kSamplePeriod.count() - 1 : 0;
}

// The acknowledgements and shelvings that are in effect.
class ActionIndex {
 public:
  explicit ActionIndex(const LiveState& state) : time_ms_(state.time_ms) {
    for (const AlarmAction& action : state.alarm_actions) {
      actions_[make_key(action.kind, action.occurrence)] = &action;
    }
  }

  const AlarmAction* find_action(AlarmActionKind kind, const AlarmOccurrence& occurrence) const {
    const int64_t tolerance_ms = get_date_tolerance_ms(occurrence);
    const auto entry = actions_.lower_bound(make_key(kind, occurrence, -tolerance_ms));
    if (entry == actions_.end() || entry->first > make_key(kind, occurrence, tolerance_ms)) {
      return nullptr;
    }
    const AlarmAction& action = *entry->second;
    // A clock that is set back must not extend a shelving.
    const bool applies = kind != AlarmActionKind::kShelve ||
                         (time_ms_ < action.until_ms && time_ms_ >= action.time_ms - kMaxDateErrorMs);
    return applies ? &action : nullptr;
  }

  bool covers(const AlarmOccurrence& occurrence) const {
    return find_action(AlarmActionKind::kAcknowledge, occurrence) != nullptr ||
           find_action(AlarmActionKind::kShelve, occurrence) != nullptr;
  }

  // Null unless there is one for every occurrence, so a site that joins an alarm makes it unacknowledged.
  const AlarmAction* find_common_action(AlarmActionKind kind, const Alarm& alarm) const {
    const auto has_action = [&](const AlarmOccurrence& occurrence) {
      return find_action(kind, occurrence) != nullptr;
    };
    return std::ranges::all_of(alarm.occurrences, has_action) ? find_action(kind, alarm.occurrences.back())
                                                              : nullptr;
  }

 private:
  using Key = std::tuple<SiteIndex, AlarmActionKind, std::string_view, int64_t>;

  static Key make_key(AlarmActionKind kind, const AlarmOccurrence& occurrence, int64_t offset_ms = 0) {
    return {occurrence.site, kind, occurrence.alarm,
            kind == AlarmActionKind::kAcknowledge ? occurrence.raised_ms + offset_ms : 0};
  }

  int64_t time_ms_;
  std::map<Key, const AlarmAction*> actions_;
};

// Neither holds a shelved occurrence, so that hides none of its consequences, and none of its neighbours.
struct OccurrencePools {
  OccurrencePool active;
  OccurrencePool returned;
};

OccurrencePools collect_occurrences(const LiveState& state, const ActionIndex& actions) {
  const OccurrencePool empty_pool(state.statuses.size());
  OccurrencePools pools{empty_pool, empty_pool};
  for (size_t index = 0; index < state.statuses.size(); ++index) {
    const auto site = static_cast<SiteIndex>(index);
    const SiteStatus& status = state.statuses[site];
    const std::vector<AlarmOccurrence> active = list_active_occurrences(site, status);
    for (const AlarmOccurrence& occurrence : active) {
      // No status will clear an alarm of a retired site.
      if (status.is_retired && actions.find_action(AlarmActionKind::kAcknowledge, occurrence) != nullptr) {
        continue;
      }
      if (actions.find_action(AlarmActionKind::kShelve, occurrence) == nullptr) {
        pools.active[site].push_back(occurrence);
      }
    }
    if (status.mode == OperatingMode::kFallback && !find_outage_name(status) && !status.is_retired) {
      pools.active[site].push_back({"fallback", site});  // It has no rule, so it is only ever a consequence.
    }
    for (const ClearedAlarm& cleared : status.cleared_alarms) {
      const AlarmOccurrence occurrence{cleared.alarm, site, cleared.raised_ms};
      if (std::ranges::count(active, cleared.alarm, &AlarmOccurrence::alarm) == 0 &&
          !actions.covers(occurrence)) {
        pools.returned[site].push_back(occurrence);
      }
    }
  }
  return pools;
}

void set_active_state(Alarm& alarm, const ActionIndex& actions) {
  if (const AlarmAction* action = actions.find_common_action(AlarmActionKind::kAcknowledge, alarm)) {
    alarm.state = AlarmState::kAcknowledged;
    alarm.action = *action;
  }
}

bool is_current(const Alarm& alarm, const LiveState& state) {
  return std::ranges::any_of(alarm.occurrences, [&](const AlarmOccurrence& occurrence) {
    if (occurrence.site >= state.statuses.size()) {
      return true;  // An alarm of the whole store.
    }
    return is_alarm_current(state.statuses[occurrence.site], occurrence.alarm);
  });
}

// The first status that shows an alarm may be much later, as after the loss of the historian's disk.
std::optional<int64_t> find_logged_start_ms(const Alarm& alarm, const LiveState& state) {
  std::optional<int64_t> earliest_ms;
  for (const AlarmOccurrence& occurrence : alarm.occurrences) {
    if (occurrence.site >= state.statuses.size()) {
      continue;
    }
    for (size_t code = 0;
         const std::optional<int64_t> start_ms : state.statuses[occurrence.site].logged_start_ms) {
      if (occurrence.alarm == get_alarm_name(static_cast<AlarmCode>(code++)) && start_ms) {
        earliest_ms = std::min(earliest_ms.value_or(*start_ms), *start_ms);
      }
    }
  }
  return earliest_ms;
}

void set_returned_state(Alarm& alarm, const LiveState& state) {
  alarm.state = AlarmState::kReturned;
  for (const AlarmOccurrence& occurrence : alarm.occurrences) {
    const std::vector<ClearedAlarm>& cleared_alarms = state.statuses[occurrence.site].cleared_alarms;
    const int64_t cleared_ms =
        std::ranges::find(cleared_alarms, occurrence.alarm, &ClearedAlarm::alarm)->cleared_ms;
    alarm.cleared_ms = std::max(alarm.cleared_ms.value_or(cleared_ms), cleared_ms);
  }
}

// Whether the gateway is unreachable, or its last outage began before `cleared_ms` and ended less than
// kReplicaRecoveryMs before it. `cleared_ms` is empty while the alarm is active.
bool explains_replica_failure(const SiteStatus& gateway, std::optional<int64_t> cleared_ms, int64_t now_ms) {
  std::optional<int64_t> outage_start_ms = gateway.returned_ms;
  for (const ClearedAlarm& cleared : gateway.cleared_alarms) {
    if ((cleared.alarm == "down" || cleared.alarm == "silent") && cleared.cleared_ms == gateway.returned_ms) {
      outage_start_ms = cleared.raised_ms;
    }
  }
  return find_outage_name(gateway) ||
         (gateway.returned_ms > cleared_ms.value_or(now_ms) - kReplicaRecoveryMs &&
          outage_start_ms <= cleared_ms.value_or(INT64_MAX));
}

// These share no cause, so each is an alarm by itself.
void append_store_alarms(const LiveState& state, const ActionIndex& actions, std::vector<Alarm>& alarms) {
  for (const auto& [kind, site, raised_ms, cleared_ms] : state.store_alarms) {
    const AlarmOccurrence occurrence{std::string(get_store_alarm_name(kind)), site, raised_ms};
    // The gateway's own alarm says more.
    const bool is_explained = kind == StoreAlarmKind::kReplicaFailed &&
                              explains_replica_failure(state.statuses.at(site), cleared_ms, state.time_ms);
    if (is_explained || (cleared_ms && actions.covers(occurrence)) ||
        actions.find_action(AlarmActionKind::kShelve, occurrence) != nullptr) {
      continue;
    }
    Alarm& alarm =
        alarms.emplace_back(Alarm{.priority = get_alarm_priority(occurrence.alarm),
                                  .state = cleared_ms ? AlarmState::kReturned : AlarmState::kUnacknowledged,
                                  .occurrences = {occurrence},
                                  .cleared_ms = cleared_ms});
    set_active_state(alarm, actions);
  }
}

struct LastOccurrence {
  int64_t raised_ms = 0;
  std::optional<int64_t> cleared_ms;
};

// Of the alarm and the site of `action`. Without one, it counts as cleared at the action's time.
LastOccurrence find_last_occurrence(const LiveState& state, const AlarmAction& action) {
  const AlarmOccurrence& shelved = action.occurrence;
  LastOccurrence last{shelved.raised_ms, action.time_ms};
  for (const StoreAlarm& alarm : state.store_alarms) {
    if (alarm.site == shelved.site && get_store_alarm_name(alarm.kind) == shelved.alarm) {
      last = {alarm.raised_ms, alarm.cleared_ms};
    }
  }
  if (shelved.site >= state.statuses.size()) {
    return last;
  }
  const SiteStatus& status = state.statuses[shelved.site];
  for (const ClearedAlarm& cleared : status.cleared_alarms) {
    last = cleared.alarm == shelved.alarm ? LastOccurrence{cleared.raised_ms, cleared.cleared_ms} : last;
  }
  for (const AlarmOccurrence& active : list_active_occurrences(shelved.site, status)) {
    last = active.alarm == shelved.alarm ? LastOccurrence{active.raised_ms} : last;
  }
  return last;
}

// One for each shelving that is in effect, whether or not its alarm is raised: it silences the next
// occurrence.
void append_shelved_alarms(const LiveState& state, const ActionIndex& actions, std::vector<Alarm>& alarms) {
  std::map<std::tuple<std::string_view, std::string_view, int64_t, int64_t>, Alarm> shelvings;
  for (const AlarmAction& action : state.alarm_actions) {
    if (actions.find_action(AlarmActionKind::kShelve, action.occurrence) != &action) {
      continue;
    }
    const std::string& name = action.occurrence.alarm;
    const auto [raised_ms, cleared_ms] = find_last_occurrence(state, action);
    Alarm& alarm = shelvings
                       .try_emplace({name, action.author, action.time_ms, action.until_ms},
                                    Alarm{.priority = get_alarm_priority(name),
                                          .state = AlarmState::kShelved,
                                          .action = action,
                                          .cleared_ms = cleared_ms})
                       .first->second;
    alarm.occurrences.push_back({name, action.occurrence.site, raised_ms});
    alarm.cleared_ms = alarm.cleared_ms && cleared_ms ? std::max(alarm.cleared_ms, cleared_ms) : std::nullopt;
  }
  for (auto& [key, alarm] : shelvings) {
    sort_occurrences(alarm);
    alarms.push_back(std::move(alarm));
  }
}

}  // namespace

const char* get_priority_name(AlarmPriority priority) {
  static constexpr std::array kNames{"high", "medium", "low"};
  return kNames.at(static_cast<size_t>(priority));
}

AlarmPriority get_alarm_priority(std::string_view name) {
  const auto* const rule = std::ranges::find(kAlarmRules, name, &AlarmRule::name);
  return rule == std::end(kAlarmRules) ? AlarmPriority::kLow : rule->priority;
}

bool is_alarm_current(const SiteStatus& status, std::string_view name) {
  static constexpr std::array<std::string_view, 4> kAlarmsWithoutReadings{"plc_failure", "log_failure",
                                                                          "internal_error", "log_backlog"};
  const bool lacks_readings =
      has_alarm(status, AlarmCode::kPlcFailure) && std::ranges::count(kAlarmsWithoutReadings, name) == 0;
  const bool is_kept_spill = name == get_alarm_name(AlarmCode::kSpill) &&
                             has_alarm(status, AlarmCode::kSpill) && !is_spill_observed(status);
  return (is_reporting(status) && !lacks_readings && !is_kept_spill) || find_outage_name(status) == name;
}

bool is_alarm_name(std::string_view name) {
  return std::ranges::count(kAlarmRules, name, &AlarmRule::name) > 0;
}

std::vector<std::string_view> list_alarm_names() {
  std::vector<std::string_view> names;
  std::ranges::transform(kAlarmRules, std::back_inserter(names), &AlarmRule::name);
  return names;
}

std::vector<OccurrencePattern> list_occurrence_patterns(const LiveState& state) {
  std::vector<OccurrencePattern> patterns;
  const auto append_pattern = [&](const AlarmOccurrence& occurrence) {
    patterns.push_back({occurrence, get_date_tolerance_ms(occurrence)});
  };
  for (SiteIndex site = 0; const SiteStatus& status : state.statuses) {
    std::ranges::for_each(list_active_occurrences(site, status), append_pattern);
    for (const ClearedAlarm& cleared : status.cleared_alarms) {
      append_pattern({cleared.alarm, site, cleared.raised_ms});
    }
    ++site;
  }
  for (const StoreAlarm& alarm : state.store_alarms) {
    append_pattern({std::string(get_store_alarm_name(alarm.kind)), alarm.site, alarm.raised_ms});
  }
  return patterns;
}

std::vector<Alarm> list_alarms(const LiveState& state, const City& city) {
  const ActionIndex actions(state);
  OccurrencePools pools = collect_occurrences(state, actions);
  std::vector<Alarm> alarms = group_by_cause(std::move(pools.active), false, state, city);
  for (Alarm& alarm : alarms) {
    set_active_state(alarm, actions);
  }
  append_shelved_alarms(state, actions, alarms);
  for (Alarm& alarm : alarms) {
    alarm.is_current = is_current(alarm, state);
    alarm.logged_start_ms = find_logged_start_ms(alarm, state);
  }
  for (Alarm& alarm : group_by_cause(std::move(pools.returned), true, state, city)) {
    set_returned_state(alarms.emplace_back(std::move(alarm)), state);
  }
  append_store_alarms(state, actions, alarms);
  std::ranges::stable_sort(alarms, {}, [](const Alarm& alarm) {
    return std::pair(alarm.priority, -alarm.occurrences.front().raised_ms);
  });
  return alarms;
}

}  // namespace stormmesh
