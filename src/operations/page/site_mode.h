// A site's mode and alarms, as the dashboard and a deployment's report show them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "services/historian/historian_reader.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {

inline bool has_alarm(const SiteStatus& status, AlarmCode code) {
  return (status.alarm_bits & get_alarm_bit(code)) != 0;
}

// "down", "cut_off" or "silent"; nullopt for a site that reports or is retired, or whose log is complete.
std::optional<std::string_view> find_outage_name(const SiteStatus& status);

// Whether the site's status is current. If not, its readings and alarms are only the last known ones.
bool is_reporting(const SiteStatus& status);
// Whether the site itself raises `spill`, and the historian does not only keep that from an earlier status.
bool is_spill_observed(const SiteStatus& status);

// The reported mode if it still holds. Otherwise the outage's name, "retired", "plc_failure" or "unknown".
std::string_view get_displayed_mode(const SiteStatus& status);

// The alarms that a site last reported, and those that only the control room can raise for it.
std::vector<AlarmOccurrence> list_active_occurrences(SiteIndex site, const SiteStatus& status);
// Their names; none for a retired site.
std::vector<std::string> list_site_alarms(const SiteStatus& status);

}  // namespace stormmesh
