#include "operations/dashboard/metrics.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "operations/dashboard/alarms.h"
#include "operations/dashboard/outfall_state.h"
#include "operations/page/page.h"

namespace stormmesh {
namespace {

std::string format_metric_header(std::string_view name, std::string_view type, std::string_view help) {
  return fmt::format("# HELP stormmesh_{0} {2}\n# TYPE stormmesh_{0} {1}\n", name, type, help);
}

std::string format_metric(std::string_view name, std::string_view type, std::string_view help, double value) {
  return format_metric_header(name, type, help) + fmt::format("stormmesh_{} {}\n", name, value);
}

using Counts = std::map<std::string_view, size_t>;

std::string format_counts(std::string_view name, std::string_view help, std::string_view label,
                          const Counts& counts) {
  std::string text = format_metric_header(name, "gauge", help);
  for (const auto& [value, count] : counts) {
    text += fmt::format("stormmesh_{}{{{}=\"{}\"}} {}\n", name, label, value, count);
  }
  return text;
}

// A zero for each name up to `last`, so that no series comes and goes.
template <typename Enum>
Counts make_zero_counts(Enum last, const char* (*get_name)(Enum)) {
  Counts counts;
  for (uint8_t index = 0; index <= static_cast<uint8_t>(last); ++index) {
    counts[get_name(Enum{index})] = 0;
  }
  return counts;
}

std::string format_site_metrics(const LiveState& state) {
  Counts modes = make_zero_counts(OperatingMode::kShadow, get_mode_name);
  Counts orders = make_zero_counts(OrderState::kUnknown, get_order_state_name);
  modes["unknown"] = modes["down"] = modes["cut_off"] = modes["silent"] = modes["plc_failure"] =
      modes["retired"] = 0;
  Counts alarms;
  for (const std::string_view alarm : list_alarm_names()) {
    alarms[alarm] = 0;
  }
  double backlog_count = 0;
  double missing_count = 0;
  for (const SiteStatus& status : state.statuses) {
    ++modes[get_displayed_mode(status)];
    backlog_count += status.backlog_count;
    missing_count += status.catch_up_stage == CatchUpStage::kComplete ? 0 : 1;
    for (const std::string& alarm : list_site_alarms(status)) {
      ++alarms.at(alarm);
    }
  }
  for (const StoreAlarm& alarm : state.store_alarms) {
    alarms.at(get_store_alarm_name(alarm.kind)) += alarm.cleared_ms ? 0 : 1;
  }
  for (const auto& [order_state, count] : state.order_counts) {
    orders[get_order_state_name(order_state)] += count;
  }
  return format_counts("sites", "Sites by their last reported mode.", "mode", modes) +
         format_counts("alarms", "Sites with each alarm raised.", "alarm", alarms) +
         format_counts("orders", "Operators' orders by state.", "state", orders) +
         format_metric("missing_sites", "gauge", "Sites that the historian has not caught up with.",
                       missing_count) +
         format_metric("log_backlog_records", "gauge", "Records that the sites hold unacknowledged.",
                       backlog_count);
}

// The format wants UTF-8, and escapes backslashes and quotes. A model's names hold no line break.
std::string escape_label_value(const std::string& name) {
  std::string escaped;
  for (const char character : PageJson::parse(format_json(name)).get<std::string>()) {
    escaped.append(character == '\\' || character == '"' ? 1 : 0, '\\') += character;
  }
  return escaped;
}

// The `outfall` labels of an occurrence.
struct OutfallLabels {
  std::vector<std::string>
      active;  // Its site's outfalls, joined. For a spill, each that spills, or "A or B".
  std::vector<std::string> raised;  // Each label that it may have had, unless that outfall's spill has ended.
};

OutfallLabels list_outfall_labels(std::string_view alarm, SiteIndex site,
                                  const std::vector<OutfallState>& outfalls, const City& city) {
  const bool is_spill_alarm = alarm == get_alarm_name(AlarmCode::kSpill);
  std::vector<std::string> names;
  OutfallLabels labels;
  for (const OutfallState& outfall : outfalls) {
    if (outfall.site == site && site != kNoSite) {
      names.push_back(city.model.nodes[outfall.node].name);
      if (is_spill_alarm && outfall.is_spilling.value_or(false)) {
        labels.active.push_back(names.back());
      }
      if (is_spill_alarm && outfall.is_spilling.value_or(true)) {
        labels.raised.push_back(names.back());
      }
    }
  }
  labels.raised.push_back(fmt::to_string(fmt::join(names, is_spill_alarm ? " or " : ", ")));
  if (labels.active.empty()) {
    labels.active.push_back(labels.raised.back());
  }
  return labels;
}

// By labels. Names that differ only in bytes that are not UTF-8 share a series, since a scrape may not repeat
// one.
using Series = std::map<std::string, size_t>;

std::string format_series(std::string_view name, std::string_view help, const Series& series) {
  std::string text = format_metric_header(name, "gauge", help);
  for (const auto& [labels, value] : series) {
    text += fmt::format("stormmesh_{}{{{}}} {}\n", name, labels, value);
  }
  return text;
}

std::string format_site_label(SiteIndex site, const City& city) {
  return fmt::format(R"(site="{}")", site == kNoSite ? "" : escape_label_value(city.sites[site].name));
}

size_t count_affected_sites(const Alarm& alarm) {
  std::set<SiteIndex> sites;
  for (const AlarmOccurrence& occurrence : alarm.occurrences) {
    sites.insert(occurrence.site);
  }
  for (const auto& [name, affected_sites] : alarm.consequences) {
    sites.insert(affected_sites.begin(), affected_sites.end());
  }
  return sites.size();
}

// Whether the occurrence is known only from a status that was stored before the historian's boot.
bool predates_boot(const AlarmOccurrence& occurrence, const LiveState& state) {
  return occurrence.site < state.statuses.size() &&
         state.statuses[occurrence.site].catch_up_stage == CatchUpStage::kUnknown &&
         !is_alarm_current(state.statuses[occurrence.site], occurrence.alarm);
}

// Empty unless the occurrence must page even after its end. Otherwise the real time since its start.
std::optional<size_t> find_returned_age_s(const Alarm& alarm, const AlarmOccurrence& occurrence,
                                          const LiveState& state) {
  // stormmesh-rules.yml looks as far back for an alert of the occurrence.
  constexpr double kMaxAgeS = 3 * 86'400;
  // A start after the end is from a clock that has since been set back.
  if (alarm.state != AlarmState::kReturned || occurrence.raised_ms > alarm.cleared_ms ||
      get_alarm_priority(occurrence.alarm) != AlarmPriority::kHigh || state.clock_speed <= 0) {
    return std::nullopt;
  }
  // The site's first status corrects the dates of its log for its clock.
  if (const SiteStatus* status =
          occurrence.site < state.statuses.size() ? &state.statuses[occurrence.site] : nullptr;
      status != nullptr && status->catch_up_stage == CatchUpStage::kUnknown &&
      status->reachability == Reachability::kReachable) {
    return std::nullopt;
  }
  const double age_s = static_cast<double>(state.time_ms - occurrence.raised_ms) / 1000 / state.clock_speed;
  return age_s >= 0 && age_s < kMaxAgeS ? std::optional(static_cast<size_t>(age_s)) : std::nullopt;
}

// A series names one alarm at one site, so no other site changes its labels but for the priority. An alert
// starts with `active_alarm`, which omits consequences, and lasts as long as `raised_alarm`.
std::string format_alarm_metrics(const LiveState& state, const City& city) {
  const std::vector<OutfallState> outfalls = list_outfall_states(state, city);
  const auto format_labels = [&](std::string_view alarm, SiteIndex site) {
    return fmt::format(R"(alarm="{}",{})", alarm, format_site_label(site, city));
  };
  const auto format_outfall_labels = [&](std::string_view alarm, SiteIndex site, const std::string& outfall) {
    return fmt::format(R"({},outfall="{}")", format_labels(alarm, site), escape_label_value(outfall));
  };
  Series active;
  Series raised;
  Series shelved;
  Series spill_starts_s;
  Series returned_ages_s;
  Series returned_starts_s;
  const auto add_raised_alarm = [&](std::string_view alarm, SiteIndex site) {
    for (const std::string& outfall : list_outfall_labels(alarm, site, outfalls, city).raised) {
      raised[format_outfall_labels(alarm, site, outfall)] = 1;
    }
  };
  for (const Alarm& alarm : list_alarms(state, city)) {
    const size_t site_count = count_affected_sites(alarm);
    for (const AlarmOccurrence& occurrence : alarm.occurrences) {
      const auto& [name, site, raised_ms] = occurrence;
      if (alarm.state == AlarmState::kShelved) {
        shelved[format_labels(name, site)] = 1;
      } else if (const std::optional<size_t> age_s = find_returned_age_s(alarm, occurrence, state)) {
        const std::string outfall = list_outfall_labels(name, site, outfalls, city).raised.back();
        returned_ages_s[format_outfall_labels(name, site, outfall)] = *age_s;
        returned_starts_s[format_outfall_labels(name, site, outfall)] =
            std::max<int64_t>(0, raised_ms) / 1000;
      } else if (alarm.is_active() && !state.silent_historians.empty() &&
                 name == get_store_alarm_name(StoreAlarmKind::kHistorianDown)) {
        for (const std::string& historian : state.silent_historians) {
          const std::string labels = fmt::format(R"(alarm="{}",site="{}",outfall="")", name, historian);
          raised[labels] = 1;
          active[fmt::format(R"({},priority="{}")", labels, get_priority_name(alarm.priority))] = 1;
        }
      } else if (alarm.is_active() && !predates_boot(occurrence, state)) {
        add_raised_alarm(name, site);
        if (name == std::string_view(get_alarm_name(AlarmCode::kSpill))) {
          spill_starts_s[format_site_label(site, city)] = std::max<int64_t>(0, raised_ms) / 1000;
        }
        for (const std::string& outfall : list_outfall_labels(name, site, outfalls, city).active) {
          active[fmt::format(R"({},priority="{}")", format_outfall_labels(name, site, outfall),
                             get_priority_name(alarm.priority))] += site_count;
        }
      }
    }
    for (const auto& [name, sites] : alarm.consequences) {
      if (alarm.is_active() && is_alarm_name(name)) {
        std::ranges::for_each(sites, std::bind_front(add_raised_alarm, name));
      }
    }
  }
  Series reporting;
  for (SiteIndex site = 0; site < std::min(state.statuses.size(), city.sites.size()); ++site) {
    if (!state.statuses[site].is_retired) {
      reporting[format_site_label(site, city)] = is_reporting(state.statuses[site]) ? 1 : 0;
    }
  }
  return format_series("active_alarm", "The sites that the cause of each active alarm affects.", active) +
         format_series("raised_alarm", "1 for each active alarm and each of its consequences.", raised) +
         format_series("shelved_alarm", "1 for each shelved alarm.", shelved) +
         format_series("spill_start_seconds", "When the site's active spill began.", spill_starts_s) +
         format_series("returned_alarm_age_seconds",
                       "The time since the start of each spill or flood that has ended unacknowledged.",
                       returned_ages_s) +
         format_series("returned_alarm_start_seconds",
                       "That start, which a step of the clock does not change.", returned_starts_s) +
         format_series("site_reporting", "Whether the historian has a current status of the site.",
                       reporting);
}

// A retraction lowers a total, which would read as a reset, so a new label value starts another series.
std::string format_spill_series(std::string_view name, std::string labels, const LoggedSpill& spill) {
  if (spill.retracted_ml != 0) {
    labels += fmt::format(R"({}retracted_ml="{}")", labels.empty() ? "" : ",", spill.retracted_ml);
  }
  return fmt::format("stormmesh_{}{} {}\n", name, labels.empty() ? "" : "{" + labels + "}",
                     spill.total_ml / 1e6);
}

// The `node` label keeps apart names that differ only in bytes that are not UTF-8.
std::string format_spill_metrics(const LiveState& state, const City& city) {
  constexpr std::string_view kTotalName = "river_spill_cubic_meters_total";
  std::string totals =
      format_metric_header(kTotalName, "counter", "The logged spill of each metered river outfall.");
  std::optional<LoggedSpill> flood;
  bool is_flood_incomplete = false;
  for (size_t node = 0; const std::optional<LoggedSpill>& counter : list_counters(state, city)) {
    if (is_river(city.discharge_classes[node]) && counter) {
      const std::string labels =
          fmt::format(R"(outfall="{}",node="{}")", escape_label_value(city.model.nodes[node].name), node);
      totals += format_spill_series(kTotalName, labels, *counter);
    } else if (!is_river(city.discharge_classes[node]) && city.logger_by_node[node] != kNoSiteIndex) {
      LoggedSpill& sum = flood ? *flood : flood.emplace();
      sum.total_ml += counter.value_or(LoggedSpill{}).total_ml;
      sum.retracted_ml += counter.value_or(LoggedSpill{}).retracted_ml;
      is_flood_incomplete = is_flood_incomplete || !counter;
    }
    ++node;
  }
  // The sum must not fall when a manhole loses its meter or becomes a river outfall.
  std::vector<LoggedSpill> past_floods = state.former_floods;
  std::ranges::copy_if(state.spills, std::back_inserter(past_floods), [&](const LoggedSpill& spill) {
    return !is_river(city.discharge_classes[spill.node]) && city.logger_by_node[spill.node] == kNoSiteIndex;
  });
  for (const LoggedSpill& spill : past_floods) {
    if (flood) {
      flood->total_ml += spill.total_ml;
      flood->retracted_ml += spill.retracted_ml;
      is_flood_incomplete |= state.statuses[spill.site].catch_up_stage != CatchUpStage::kComplete;
    }
  }
  if (flood && !is_flood_incomplete) {
    constexpr std::string_view kFloodName = "flood_cubic_meters_total";
    totals += format_metric_header(kFloodName, "counter", "Logged flooding at the metered manholes.") +
              format_spill_series(kFloodName, "", *flood);
  }
  int64_t suspect_ml = 0;
  for (const LoggedSpill& spill : state.spills) {
    suspect_ml += spill.suspect_ml;
  }
  totals += format_metric("suspect_spill_cubic_meters", "gauge",
                          "What meters have counted that may not be water. No counter includes it.",
                          suspect_ml / 1e6);
  totals += format_metric("provisional_spill_totalisers", "gauge",
                          "Totalisers whose counters include a record that has no replica yet.",
                          std::ranges::count(state.spills, true, &LoggedSpill::is_provisional));
  return totals + format_metric("unknown_spill_totalisers", "gauge",
                                "Totalisers whose counters leave out a volume that is unknown.",
                                std::ranges::count(state.spills, true, &LoggedSpill::has_unknown_volume));
}

}  // namespace

std::string format_metrics(const LiveState& state, const City& city) {
  const bool is_readable = state.phase != RunPhase::kWaiting;
  std::string text = format_metric("historian_readable", "gauge",
                                   "Whether the historian's database can be read.", is_readable ? 1 : 0);
  Counts phases = make_zero_counts(RunPhase::kEnded, get_phase_name);
  phases[get_phase_name(state.phase)] = 1;
  if (is_readable) {
    text += format_counts("phase", "1 for the dashboard's present phase.", "phase", phases);
  }
  // Without current data there are no other series, since a zero would read as no spill and no alarm.
  if (is_readable && state.phase != RunPhase::kStalled) {
    text +=
        format_metric("simulated_seconds", "gauge", "The time on the run's clock.", state.time_ms / 1000.0) +
        format_site_metrics(state) + format_alarm_metrics(state, city) + format_spill_metrics(state, city);
  }
  return text;
}

}  // namespace stormmesh
