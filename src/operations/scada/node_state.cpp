#include "operations/scada/node_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "operations/dashboard/alarms.h"
#include "operations/dashboard/outfall_state.h"

namespace stormmesh::scada {
namespace {

// Above a heartbeat's period and the duration of a read, so that their jitter republishes no time.
constexpr int64_t kMaxOriginErrorMs = 5000;

template <typename Value>
Metric make_metric(std::string_view name, const std::optional<Value>& value, Quality quality,
                   std::string_view unit = {}) {
  return {.name = std::string(name),
          .value = value.value_or(Value{}),
          .is_null = !value,
          .quality = !value && quality == Quality::kGood ? Quality::kBad : quality,
          .unit = unit};
}

Quality get_freshness(bool is_current) { return is_current ? Quality::kGood : Quality::kStale; }

Metric make_alarm_metric(std::string_view prefix, std::string_view alarm, bool is_raised, Quality quality) {
  return {.name = std::string(prefix).append(alarm),
          .value = is_raised,
          .quality = quality,
          .priority = get_priority_name(get_alarm_priority(alarm))};
}

void mark_stale(std::vector<Metric>& metrics) {
  for (Metric& metric : metrics) {
    metric.quality = Quality::kStale;
    metric.unix_ms = 0;
  }
}

// Those that a site's status shows. An outage is the death of its device.
std::vector<std::string_view> list_device_alarms() {
  std::vector<std::string_view> names{"log_backlog"};
  for (size_t code = 0; code < kAlarmCodeCount; ++code) {
    names.emplace_back(get_alarm_name(static_cast<AlarmCode>(code)));
  }
  return names;
}

void append_readings(const Site& site, const SiteStatus& status, const City& city, const TimeConverter& times,
                     std::vector<Metric>& metrics) {
  const bool has_readings = status.time_ms && !has_alarm(status, AlarmCode::kPlcFailure);
  const int64_t sampled_ms = times.convert_to_unix_ms(status.time_ms.value_or(0));
  const auto append_reading = [&](std::string_view name, std::optional<double> value, bool is_suspect,
                                  std::string_view unit) {
    metrics.push_back(make_metric(name, has_readings ? value : std::nullopt,
                                  is_suspect ? Quality::kBad : Quality::kGood, unit));
    metrics.back().unix_ms = sampled_ms;
  };
  append_reading(
      "Level",
      std::isnan(status.depth_m) ? std::nullopt : std::optional(std::round(1000.0 * status.depth_m) / 1000),
      has_alarm(status, AlarmCode::kSuspectSensor), "m");
  for (size_t index = 0; index < site.actuators.size(); ++index) {
    append_reading(
        fmt::format("Actuators/{}/Position", escape_name(city.model.links[site.actuators[index].link].name)),
        index < status.positions.size() && !std::isnan(status.positions[index])
            ? std::optional(std::round(100.0 * status.positions[index]))
            : std::nullopt,
        false, "%");
  }
  metrics.push_back(make_metric(
      "Sample Time", status.time_ms ? std::optional(DateTime{sampled_ms}) : std::nullopt, Quality::kGood));
}

void append_rain(const RecentRain& rain, const SiteStatus& status, std::vector<Metric>& metrics) {
  const PageJson description = describe_recent_rain(rain, status);
  const bool is_behind = status.catch_up_stage != CatchUpStage::kComplete;
  const Quality quality = description["state"] == "counting" ? get_freshness(!is_behind) : Quality::kBad;
  metrics.push_back(make_metric("Rain/Last Hour",
                                rain.logged_ms ? std::optional(rain.last_hour_um / 1000.0) : std::nullopt,
                                quality, "mm"));
  metrics.push_back({"Rain/Is Lower Bound", description.value("is_lower_bound", true)});
}

Device make_device(SiteIndex index, const LiveState& state, const City& city, const TimeConverter& times) {
  static const std::vector<std::string_view> kAlarms = list_device_alarms();
  const Site& site = city.sites[index];
  const SiteStatus& status = state.statuses[index];
  Device device{
      escape_name(site.name), is_reporting(status), {{"Mode", std::string(get_displayed_mode(status))}}};
  append_readings(site, status, city, times, device.metrics);
  if (site.rain_gauge != kNoIndex) {
    const auto rain = std::ranges::find(state.rain_gauges, index, &RecentRain::site);
    append_rain(rain == state.rain_gauges.end() ? RecentRain{} : *rain, status, device.metrics);
  }
  const std::vector<std::string> raised = list_site_alarms(status);
  for (const std::string_view alarm : kAlarms) {
    device.metrics.push_back(make_alarm_metric("Alarms/", alarm, std::ranges::count(raised, alarm) > 0,
                                               get_freshness(is_alarm_current(status, alarm))));
  }
  return device;
}

void append_outfalls(const LiveState& state, const City& city, std::vector<Metric>& metrics) {
  for (const OutfallState& outfall : list_outfall_states(state, city)) {
    const std::string path = fmt::format("Outfalls/{}/", escape_name(city.model.nodes[outfall.node].name));
    const Quality quality = get_freshness(outfall.site == kNoSite ||
                                          is_alarm_current(state.statuses[outfall.site], "meter_fault"));
    metrics.push_back(make_metric(path + "Spilling", outfall.is_spilling, quality));
    const std::optional<LoggedSpill>& counter = outfall.counter;
    metrics.push_back(
        make_metric(path + "Volume", counter ? std::optional(counter->total_ml / 1e6) : std::nullopt,
                    quality == Quality::kGood && outfall.is_silent ? Quality::kBad : quality, "m3"));
    metrics.push_back({path + "Is Lower Bound", !counter || counter->has_unknown_volume});
  }
}

// As the dashboard lists them: one for each cause.
void append_alarm_counts(const LiveState& state, const City& city, std::vector<Metric>& metrics) {
  std::map<AlarmPriority, int64_t> counts{
      {AlarmPriority::kHigh, 0}, {AlarmPriority::kMedium, 0}, {AlarmPriority::kLow, 0}};
  for (const Alarm& alarm : list_alarms(state, city)) {
    counts[alarm.priority] += alarm.is_active() ? 1 : 0;
  }
  for (const auto& [priority, count] : counts) {
    metrics.push_back({.name = fmt::format("Alarm Counts/{}", get_priority_name(priority)),
                       .value = count,
                       .quality = get_freshness(state.phase == RunPhase::kRunning)});
  }
}

void append_historian_alarms(const LiveState& state, std::vector<Metric>& metrics) {
  std::set<std::string_view> excluded{"down", "cut_off", "silent"};
  std::ranges::copy(list_device_alarms(), std::inserter(excluded, excluded.end()));
  for (const std::string_view name : list_alarm_names()) {
    const auto is_raised = [&](const StoreAlarm& alarm) {
      return !alarm.cleared_ms && get_store_alarm_name(alarm.kind) == name;
    };
    if (!excluded.contains(name)) {
      metrics.push_back(make_alarm_metric(
          "Historian/Alarms/", name, std::ranges::any_of(state.store_alarms, is_raised), Quality::kGood));
    }
  }
}

}  // namespace

void TimeConverter::synchronise_clocks(const LiveState& state, int64_t unix_ms) {
  if (state.clock_speed > 0) {
    clock_speed_ = state.clock_speed;
  } else if (origin_unix_ms_ != 0 || state.phase != RunPhase::kEnded) {
    return;
  }
  const int64_t origin_unix_ms = unix_ms - std::llround((state.time_ms + state.stalled_ms) / clock_speed_);
  if (std::abs(origin_unix_ms - origin_unix_ms_) > kMaxOriginErrorMs) {
    origin_unix_ms_ = origin_unix_ms;
  }
}

int64_t TimeConverter::convert_to_unix_ms(int64_t time_ms) const {
  return origin_unix_ms_ + std::llround(time_ms / clock_speed_);
}

NodeState make_node_state(const LiveState& state, const City& city, const TimeConverter& times) {
  const bool is_current = state.phase == RunPhase::kRunning || state.phase == RunPhase::kCatchingUp;
  NodeState node;
  for (size_t site = 0; site < city.sites.size(); ++site) {
    const SiteStatus& status = state.statuses.at(site);
    if (status.is_retired) {
      continue;
    }
    Device& device = node.devices.emplace_back(make_device(site, state, city, times));
    // On the node, because every metric of a dead device is stale.
    node.metrics.push_back({"Reachability/" + device.id, std::string(find_outage_name(status).value_or(
                                                             device.is_online ? "reporting" : "unknown"))});
    device.is_online &= is_current;
    if (!device.is_online) {
      mark_stale(device.metrics);
    }
  }
  append_outfalls(state, city, node.metrics);
  append_alarm_counts(state, city, node.metrics);
  append_historian_alarms(state, node.metrics);
  if (!is_current) {
    mark_stale(node.metrics);
  }
  node.metrics.push_back({"Historian/Phase", std::string(get_phase_name(state.phase))});
  return node;
}

}  // namespace stormmesh::scada
