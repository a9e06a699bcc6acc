#include "analysis/watch/live_state.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "analysis/page/site_events.h"

namespace stormmesh {
namespace {

// An actuator that moves at every decision logs this many records in about 20 minutes.
constexpr uint32_t kBacklogAlarmCount = 256;
constexpr std::string_view kSilentAlarm = "silent";
constexpr std::string_view kBacklogAlarm = "log_backlog";
constexpr std::string_view kUnknownMode = "unknown";
constexpr std::array kPhaseNames{"waiting", "running", "ended"};

std::string_view get_status_mode(const SiteStatus& status) {
  return status.time_ms ? get_mode_name(status.mode) : kUnknownMode;
}

PageJson describe_status(const SiteStatus& status, int64_t time_ms) {
  PageJson json{{"mode", get_status_mode(status)}};
  if (status.last_received_ms) {
    json["heard_s"] = *status.last_received_ms / 1000;
  }
  if (status.time_ms) {
    json["sampled_s"] = *status.time_ms / 1000;
    json["depth_mm"] = std::lround(1000 * status.depth_m);
    json["backlog_count"] = status.backlog_count;
  }
  for (const float position : status.positions) {
    json["position_percents"].push_back(std::lround(100 * position));
  }
  for (const std::string_view alarm : list_alarms(status, time_ms)) {
    json["alarms"].push_back(alarm);
  }
  return json;
}

// Calls `visit` with the site, the node and the newest reading of every totaliser.
void visit_spill_totals(const LiveState& state, const City& city, auto visit) {
  for (size_t site = 0; site < state.spill_totals_ml.size(); ++site) {
    for (size_t index = 0; index < state.spill_totals_ml[site].size(); ++index) {
      visit(site, city.sites[site].totaliser_nodes[index], state.spill_totals_ml[site][index]);
    }
  }
}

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
  Counts alarms = make_zero_counts(AlarmCode::kSpill, get_alarm_name);
  Counts orders = make_zero_counts(OrderState::kExpired, get_order_state_name);
  modes[kUnknownMode] = alarms[kSilentAlarm] = alarms[kBacklogAlarm] = 0;
  double backlog_count = 0;
  for (const SiteStatus& status : state.statuses) {
    ++modes[get_status_mode(status)];
    backlog_count += status.backlog_count;
    for (const std::string_view alarm : list_alarms(status, state.time_ms)) {
      ++alarms[alarm];
    }
  }
  for (const StoredOrder& order : state.orders) {
    ++orders[get_order_state_name(order.state)];
  }
  return format_counts("sites", "Sites by their last reported mode.", "mode", modes) +
         format_counts("alarms", "Sites with each alarm raised.", "alarm", alarms) +
         format_counts("orders", "Operators' orders by state.", "state", orders) +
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

// The `node` label keeps apart names that differ only in bytes that are not UTF-8.
std::string format_spill_metrics(const LiveState& state, const City& city) {
  constexpr std::string_view kName = "river_spill_cubic_meters_total";
  std::string text =
      format_metric_header(kName, "counter", "The newest logged reading of each river totaliser.");
  int64_t flood_ml = 0;
  visit_spill_totals(state, city, [&](size_t, uint32_t node, int64_t total_ml) {
    if (is_river(city.discharge_classes[node])) {
      text += fmt::format("stormmesh_{}{{outfall=\"{}\",node=\"{}\"}} {}\n", kName,
                          escape_label_value(city.model.nodes[node].name), node, total_ml / 1e6);
    } else {
      flood_ml += total_ml;
    }
  });
  return text +
         format_metric("flood_cubic_meters_total", "counter", "Logged street flooding.", flood_ml / 1e6);
}

}  // namespace

LiveState read_live_state(const HistorianReader& reader, std::optional<int64_t> clock_ms) {
  LiveState state{.phase = clock_ms ? RunPhase::kRunning : RunPhase::kEnded,
                  .time_ms = std::max<int64_t>(0, clock_ms.value_or(0)),
                  .statuses = reader.read_statuses(),
                  .spill_totals_ml = reader.read_spill_totals(),
                  .orders = reader.read_orders()};
  for (const SiteStatus& status : state.statuses) {
    state.time_ms = std::max(state.time_ms, status.last_received_ms.value_or(0));
  }
  return state;
}

std::vector<std::string_view> list_alarms(const SiteStatus& status, int64_t time_ms) {
  std::vector<std::string_view> alarms;
  for (uint8_t code = 0; code <= static_cast<uint8_t>(AlarmCode::kSpill); ++code) {
    if ((status.alarm_bits & get_alarm_bit(AlarmCode{code})) != 0) {
      alarms.emplace_back(get_alarm_name(AlarmCode{code}));
    }
  }
  if (!status.is_complete && status.unreachable_since_ms.value_or(time_ms) < time_ms) {
    alarms.push_back(kSilentAlarm);
  }
  if (!status.is_complete && status.backlog_count >= kBacklogAlarmCount) {
    alarms.push_back(kBacklogAlarm);
  }
  return alarms;
}

PageJson describe_live_state(const LiveState& state, const City& city) {
  PageJson sites = PageJson::array();
  for (const SiteStatus& status : state.statuses) {
    sites.push_back(describe_status(status, state.time_ms));
  }
  PageJson spills = PageJson::array();
  visit_spill_totals(state, city, [&](size_t site, uint32_t node, int64_t total_ml) {
    if (total_ml > 0) {
      spills.push_back({{"site", site}, {"node", node}, {"total_ml", total_ml}});
    }
  });
  return {{"phase", kPhaseNames.at(static_cast<size_t>(state.phase))},
          {"problem", state.problem},
          {"time_s", state.time_ms / 1000},
          {"sites", std::move(sites)},
          {"spills", std::move(spills)},
          {"orders", describe_orders(state.orders)}};
}

std::string format_metrics(const LiveState& state, const City& city) {
  const bool is_readable = state.phase != RunPhase::kWaiting;
  std::string text = format_metric("historian_readable", "gauge",
                                   "Whether the historian's database can be read.", is_readable ? 1 : 0);
  // Without data there are no series, since a zero would read as no spill and no alarm.
  if (is_readable) {
    text +=
        format_metric("simulated_seconds", "gauge", "The time on the run's clock.", state.time_ms / 1000.0) +
        format_site_metrics(state) + format_spill_metrics(state, city);
  }
  return text;
}

}  // namespace stormmesh
