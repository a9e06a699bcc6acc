#include "operations/page/site_mode.h"

#include <algorithm>
#include <array>

namespace stormmesh {

std::optional<std::string_view> find_outage_name(const SiteStatus& status) {
  static constexpr std::array<std::optional<std::string_view>, 4> kNames{std::nullopt, "down", "cut_off",
                                                                         "silent"};
  return status.is_complete || status.is_retired ? std::nullopt
                                                 : kNames.at(static_cast<size_t>(status.reachability));
}

bool is_reporting(const SiteStatus& status) {
  return status.time_ms && status.catch_up_stage >= CatchUpStage::kReporting && !find_outage_name(status) &&
         !status.is_retired && !status.predates_return();
}

bool is_spill_observed(const SiteStatus& status) {
  return has_alarm(status, AlarmCode::kSpill) && !status.spill_doubts.has_unresolved_spill;
}

std::string_view get_displayed_mode(const SiteStatus& status) {
  if (!is_reporting(status)) {
    return find_outage_name(status).value_or(status.is_retired ? "retired" : "unknown");
  }
  return has_alarm(status, AlarmCode::kPlcFailure) ? get_alarm_name(AlarmCode::kPlcFailure)
                                                   : get_mode_name(status.mode);
}

std::vector<AlarmOccurrence> list_active_occurrences(SiteIndex site, const SiteStatus& status) {
  std::vector<AlarmOccurrence> occurrences;
  for (size_t index = 0; index < kAlarmCodeCount; ++index) {
    if (const auto code = static_cast<AlarmCode>(index); has_alarm(status, code)) {
      occurrences.push_back(
          {get_alarm_name(code), site, status.alarm_raised_ms[index].value_or(status.time_ms.value_or(0))});
    }
  }
  if (const std::optional<std::string_view> outage = find_outage_name(status)) {
    occurrences.push_back({std::string(*outage), site, status.unreachable_since_ms.value_or(0)});
  }
  if (status.backlog_since_ms && !status.is_complete && !status.is_retired) {
    occurrences.push_back({"log_backlog", site, *status.backlog_since_ms});
  }
  return occurrences;
}

std::vector<std::string> list_site_alarms(const SiteStatus& status) {
  if (status.is_retired) {
    return {};
  }
  std::vector<std::string> names;
  std::ranges::transform(list_active_occurrences(0, status), std::back_inserter(names),
                         &AlarmOccurrence::alarm);
  return names;
}

}  // namespace stormmesh
