#include "services/historian/ingest/site_alarms.h"

#include <algorithm>
#include <utility>

#include "core/protocol/meter_config.h"
#include "core/protocol/status_frame.h"
#include "services/historian/meters/interval.h"
#include "services/historian/store/clock_step_table.h"

namespace stormmesh {
namespace {

// Statuses may miss a shorter pause of an alarm even without a fault.
constexpr int64_t kMinPauseMs = 3 * kFastStatusPeriodMs;

// Keeps the occurrence unless it overlaps or precedes the last one of its alarm.
void add_late_alarm(StatusRow& row, const ClearedAlarm& occurrence) {
  const auto last = std::ranges::find(row.cleared_alarms, occurrence.alarm, &ClearedAlarm::alarm);
  if (last == row.cleared_alarms.end()) {
    row.cleared_alarms.push_back(occurrence);
  } else if (last->cleared_ms < occurrence.raised_ms) {
    *last = occurrence;
  }
}

// Calls `visit` with each AlarmCode of `bits`.
void visit_alarms(unsigned bits, const auto& visit) {
  for (size_t code = 0; code < kAlarmCodeCount && bits >> code != 0; ++code) {
    if ((bits >> code & 1U) != 0) {
      visit(static_cast<AlarmCode>(code));
    }
  }
}

}  // namespace

void add_cleared_alarm(StatusRow& row, const ClearedAlarm& occurrence) {
  std::erase_if(row.cleared_alarms, [&](const ClearedAlarm& last) { return last.alarm == occurrence.alarm; });
  row.cleared_alarms.push_back(occurrence);
}

void update_alarm(StatusRow& row, const char* alarm, std::optional<int64_t>& raised_ms, bool is_raised,
                  int64_t time_ms) {
  if (is_raised) {
    raised_ms = raised_ms.value_or(time_ms);
  } else if (raised_ms) {
    add_cleared_alarm(row, {alarm, *raised_ms, time_ms});
    raised_ms.reset();
  }
}

void ReportedAlarms::add_status(AlarmBits alarm_bits, int64_t sampled_ms, bool follows_outage,
                                StatusRow& row) {
  visit_alarms(alarm_bits & interrupted_bits_, [&](AlarmCode code) {
    const auto last = std::ranges::find(row.cleared_alarms, get_alarm_name(code), &ClearedAlarm::alarm);
    if (last != row.cleared_alarms.end() && sampled_ms - last->cleared_ms <= kMinPauseMs) {
      row.alarm_raised_ms[static_cast<size_t>(code)] = last->raised_ms;
      row.cleared_alarms.erase(last);
    }
  });
  interrupted_bits_ =
      (interrupted_bits_ | (follows_outage ? row.status.condition.alarm_bits : 0)) & ~alarm_bits;
  visit_alarms(alarm_bits | row.status.condition.alarm_bits, [&](AlarmCode code) {
    const bool is_raised = (alarm_bits & get_alarm_bit(code)) != 0;
    update_alarm(row, get_alarm_name(code), row.alarm_raised_ms[static_cast<size_t>(code)], is_raised,
                 sampled_ms);
    if (std::optional<int64_t>& start_ms = row.logged_start_ms[static_cast<size_t>(code)];
        !is_raised && start_ms <= sampled_ms) {
      start_ms.reset();
    }
  });
}

void add_overtaken_alarms(StatusRow& row, AlarmBits alarm_bits, int64_t sampled_ms) {
  const int64_t cleared_ms = row.sampled_ms.value_or(sampled_ms);
  visit_alarms(alarm_bits & ~row.status.condition.alarm_bits, [&](AlarmCode code) {
    add_late_alarm(row, {get_alarm_name(code), std::min(sampled_ms, cleared_ms), cleared_ms});
  });
}

void add_meter_alarm(StatusRow& row, int64_t step_ms) {
  constexpr auto kIndex = static_cast<size_t>(AlarmCode::kMeterFault);
  if (!row.alarm_raised_ms[kIndex] && !row.logged_start_ms[kIndex]) {
    add_late_alarm(row, {get_alarm_name(AlarmCode::kMeterFault), step_ms, step_ms + kMeterAlarmHoldMs});
  }
}

void LoggedAlarms::add_record(const Record& record, int64_t time_ms, const CatalogueSite& site,
                              StatusRow& row) {
  if (record.kind == RecordKind::kBoot) {
    // A controller raises its alarms anew after a boot.
    visit_alarms(~0U, [&](AlarmCode code) { end_occurrence(code, time_ms, row); });
  } else if (record.kind == RecordKind::kAlarm && record.detail < kAlarmCodeCount) {
    // The other alarms have one state for the whole site, whichever asset their records name.
    const AlarmCode code{record.detail};
    set_alarm(code, code == AlarmCode::kMeterFault ? record.asset : UINT16_MAX, record.amount != 0, time_ms,
              row);
  } else if (record.kind == RecordKind::kOverflow && is_level_reading(record)) {
    add_level_reading(SpillPhase{record.detail} == SpillPhase::kOverCrest, time_ms, row);
  } else if (const SpillPhase phase{record.detail}; record.kind == RecordKind::kOverflow &&
                                                    record.asset < site.totalisers.size() &&
                                                    phase <= SpillPhase::kFinal) {
    set_alarm(site.totalisers[record.asset].is_river ? AlarmCode::kSpill : AlarmCode::kFlood, record.asset,
              phase <= SpillPhase::kContinue, time_ms, row);
  }
}

// A reading describes the level since the previous one, and none follows soon to say that a spill has ended.
// So each extends a cleared occurrence.
void LoggedAlarms::add_level_reading(bool is_over_crest, int64_t time_ms, StatusRow& row) {
  const int64_t start_ms = level_spill_start_ms_.value_or(time_ms);
  level_spill_start_ms_ = is_over_crest ? start_ms : time_ms;
  if (!is_over_crest ||
      row.alarm_raised_ms[static_cast<size_t>(AlarmCode::kSpill)].value_or(INT64_MAX) <= time_ms) {
    return;
  }
  const char* name = get_alarm_name(AlarmCode::kSpill);
  const auto last = std::ranges::find(row.cleared_alarms, name, &ClearedAlarm::alarm);
  if (last != row.cleared_alarms.end() && last->raised_ms == start_ms) {
    last->cleared_ms = std::max(last->cleared_ms, time_ms);
  } else {
    add_late_alarm(row, {name, start_ms, time_ms});
  }
}

void LoggedAlarms::set_alarm(AlarmCode code, uint16_t asset, bool is_raised, int64_t time_ms,
                             StatusRow& row) {
  std::vector<uint16_t>& assets = occurrences_[static_cast<size_t>(code)].assets;
  const bool was_raised = std::erase(assets, asset) > 0;
  if (is_raised) {
    if (assets.empty() && !was_raised) {
      begin_occurrence(code, time_ms, row);
    }
    assets.push_back(asset);
  } else if (assets.empty()) {
    end_occurrence(code, time_ms, row);
  }
}

void LoggedAlarms::begin_occurrence(AlarmCode code, int64_t time_ms, StatusRow& row) {
  const auto index = static_cast<size_t>(code);
  Occurrence& occurrence = occurrences_[index];
  // A stored start is that of a spill that has gone on across a boot of the historian.
  occurrence.start_ms = row.logged_start_ms[index] = row.logged_start_ms[index].value_or(time_ms);
  std::optional<int64_t>& raised_ms = row.alarm_raised_ms[index];
  const std::optional<int64_t> end_ms = occurrence.previous_end_ms;
  if (!end_ms || time_ms - *end_ms <= kMinPauseMs) {
    return;
  }
  // Statuses that missed the pause have merged two occurrences, whether or not they have shown the last end.
  const auto last = std::ranges::find(row.cleared_alarms, get_alarm_name(code), &ClearedAlarm::alarm);
  if (raised_ms && *raised_ms <= *end_ms) {
    add_cleared_alarm(row, {get_alarm_name(code), *raised_ms, *end_ms});
    raised_ms = time_ms;
  } else if (last != row.cleared_alarms.end() && last->raised_ms <= *end_ms && last->cleared_ms >= time_ms) {
    last->cleared_ms = *end_ms;
  }
}

void LoggedAlarms::end_occurrence(AlarmCode code, int64_t time_ms, StatusRow& row) {
  const auto index = static_cast<size_t>(code);
  const std::optional<int64_t> stored_ms = std::exchange(row.logged_start_ms[index], std::nullopt);
  const std::optional<int64_t> start_ms = stored_ms ? stored_ms : occurrences_[index].start_ms;
  if (!start_ms) {
    // The start may precede the historian's boot, and a status may have reset the stored one.
    occurrences_[index].previous_end_ms = occurrences_[index].previous_end_ms.value_or(time_ms);
    return;
  }
  occurrences_[index] = {.previous_end_ms = time_ms};
  if (row.alarm_raised_ms[index].value_or(INT64_MAX) > time_ms) {
    add_late_alarm(row, {get_alarm_name(code), *start_ms, time_ms});
  }
}

void UnmeasuredAlarms::correct_dates(int64_t lead_ms, StatusRow& row) const {
  const auto correct_date = [&](int64_t date_ms) { return std::max<int64_t>(0, date_ms - lead_ms); };
  // An uncorrected date is the site's own, or the time of its arrival if that is earlier.
  const auto is_uncorrected = [&](int64_t time_ms, int64_t date_ms) {
    return time_ms >= correct_date(date_ms) + kMinClockStepMs && time_ms <= date_ms;
  };
  for (const auto& [alarm, raised_ms, cleared_ms] : site_dated_row_.cleared_alarms) {
    const auto last = std::ranges::find(row.cleared_alarms, alarm, &ClearedAlarm::alarm);
    if (last != row.cleared_alarms.end() && is_uncorrected(last->raised_ms, raised_ms)) {
      *last = {alarm, correct_date(raised_ms), correct_date(cleared_ms)};
    }
  }
  for (size_t code = 0; code < kAlarmCodeCount; ++code) {
    const std::optional<int64_t> date_ms = site_dated_row_.logged_start_ms[code];
    std::optional<int64_t>& start_ms = row.logged_start_ms[code];
    if (date_ms && start_ms && is_uncorrected(*start_ms, *date_ms)) {
      start_ms = correct_date(*date_ms);
    }
  }
}

}  // namespace stormmesh
