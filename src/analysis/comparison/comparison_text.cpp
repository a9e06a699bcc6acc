#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "analysis/comparison/comparison.h"
#include "platform/support/csv_field.h"

namespace stormmesh {
namespace {

using Json = nlohmann::ordered_json;
using Table = std::vector<std::vector<std::string>>;
using Formatter = std::string (*)(double);

constexpr size_t kMaxListedOutfallCount = 20;
constexpr size_t kMaxListedWorseCount = 8;  // For each policy.

std::string format_whole(double value) {
  const int64_t whole = std::llround(value);
  return fmt::format("{}{}", whole < 0 ? "-" : "", fmt::group_digits(std::abs(whole)));
}
std::string format_tenths(double value) { return fmt::format("{:.1f}", value); }
std::string format_percent(double fraction) { return fmt::format("{:.1f}%", 100 * fraction); }

std::string format_value(const Json& value, Formatter format = format_whole) {
  if (value.is_null()) {
    return "-";
  }
  return value.is_string() ? value.get<std::string>() : format(value.get<double>());
}

// The first row is the header, and the first column is aligned to the left.
std::string format_table(const Table& table) {
  std::vector<size_t> widths(table.front().size());
  for (const std::vector<std::string>& row : table) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const std::vector<std::string>& row : table) {
    text += fmt::format("{:<{}}", row.front(), widths.front());
    for (size_t column = 1; column < row.size(); ++column) {
      text += fmt::format("  {:>{}}", row[column], widths[column]);
    }
    text += '\n';
  }
  return text + '\n';
}

// A row with one cell for each policy of `storm`.
std::vector<std::string> make_row(std::string label, const Json& storm,
                                  const std::function<std::string(const Json&)>& format_cell) {
  std::vector<std::string> row{std::move(label)};
  for (const Json& metrics : storm["policies"]) {
    row.push_back(format_cell(metrics));
  }
  return row;
}

Table make_header(std::string title, const Json& storm) {
  Table table{{std::move(title)}};
  for (const auto& [policy, metrics] : storm["policies"].items()) {
    table.front().push_back(policy);
  }
  return table;
}

std::vector<Json> list_storms_and_total(const Json& comparison) {
  std::vector<Json> rows = comparison["storms"];
  rows.push_back(comparison["total"]);
  return rows;
}

std::string format_spill(const Json& comparison) {
  Table table = make_header("Spill, m3", comparison["total"]);
  table.front().insert(table.front().end(),
                       {"estimate", "bound", "loose bound", "left to gain", "10 cm buys"});
  for (const Json& storm : list_storms_and_total(comparison)) {
    table.push_back(make_row(storm["name"], storm,
                             [](const Json& metrics) { return format_value(metrics["spill_m3"]); }));
    for (const char* name :
         {"estimate_m3", "bound_m3", "loose_bound_m3", "possible_gain_m3", "depth_gain_m3"}) {
      table.back().push_back(format_value(storm[name]));
    }
  }
  return format_table(table);
}

struct MetricRow {
  const char* label;
  const char* name;
  Formatter format = format_whole;
};

Table make_metric_table(const char* title, const Json& total, std::initializer_list<MetricRow> rows) {
  Table table = make_header(title, total);
  for (const MetricRow& row : rows) {
    table.push_back(make_row(
        row.label, total, [&](const Json& metrics) { return format_value(metrics[row.name], row.format); }));
  }
  return table;
}

std::string format_totals(const Json& total) {
  return format_table(
      make_metric_table("All storms", total,
                        {{"share of avoidable spill avoided", "avoided_fraction", format_percent},
                         {"worst storm", "worst_storm"},
                         {"spill with the best seeds, m3", "best_seed_spill_m3"},
                         {"spill with the worst seeds, m3", "worst_seed_spill_m3"},
                         {"spill with outfall weights, m3", "weighted_spill_m3"},
                         {"spill events over 50 m3", "spill_event_count"},
                         {"wet-weather inflow captured", "captured_fraction", format_percent},
                         {"river spill, m3", "river_m3"},
                         {"flooding that leaves the sewer, m3", "flood_m3"},
                         {"flooding in ponds, m3", "ponded_m3"},
                         {"flooding above passive, node by node, m3", "added_flood_m3"},
                         {"stored at the end above passive, m3", "residual_m3"},
                         {"dry-weather overflow, m3", "dry_weather_overflow_m3"},
                         {"longest drain-down, h", "drain_down_h", format_tenths},
                         {"gate moves", "gate_move_count"},
                         {"pump starts", "pump_start_count"},
                         {"most pump starts in an hour", "max_pump_starts_per_hour"},
                         {"most gate reversals in an hour", "max_gate_reversals_per_hour"},
                         {"highest gate duty in an hour", "max_gate_duty_fraction", format_percent},
                         {"hardware trips", "hardware_trip_count"},
                         {"time above a safety limit, site s", "over_limit_site_s"},
                         {"worst continuity error, %", "continuity_error_percent", format_tenths},
                         {"most promise violations in a run", "violation_count"}}));
}

std::string format_losses(const Json& total) {
  Table table = make_metric_table("Where the water was lost", total,
                                  {{"treatment idle while gates held, m3", "idle_treatment_while_holding_m3"},
                                   {"treatment idle otherwise, m3", "idle_treatment_otherwise_m3"},
                                   {"room unused at peak storage, m3", "unused_room_m3"},
                                   {"flow held but not released, m3", "stranded_m3"}});
  table.push_back(make_row("wet decisions in fallback", total, [](const Json& metrics) {
    const double decision_count = metrics["wet_decision_count"];
    return decision_count > 0
               ? format_percent(metrics["wet_fallback_decision_count"].get<double>() / decision_count)
               : "-";
  }));
  return format_table(table);
}

// Lists the outfalls whose spill changes most between `passive` and `mesh`, or else the last policy.
std::string format_outfalls(const Json& total) {
  const Json& policies = total["policies"];
  const std::string policy = policies.contains("mesh") ? "mesh" : std::prev(policies.end()).key();
  std::vector<std::pair<double, std::string>> changes_m3;
  auto passive_m3 = policies["passive"]["outfalls_m3"].begin();  // Every policy lists the same outfalls.
  for (const auto& [name, volume_m3] : policies[policy]["outfalls_m3"].items()) {
    const double baseline_m3 = *passive_m3++;
    if (std::max(volume_m3.get<double>(), baseline_m3) >= 0.5) {
      changes_m3.emplace_back(volume_m3.get<double>() - baseline_m3, name);
    }
  }
  if (changes_m3.empty()) {
    return "No outfall spilled to the river.\n";
  }
  std::ranges::stable_sort(changes_m3, std::greater(),
                           [](const auto& change) { return std::abs(change.first); });
  const size_t unlisted_count = changes_m3.size() - std::min(changes_m3.size(), kMaxListedOutfallCount);
  changes_m3.resize(changes_m3.size() - unlisted_count);
  std::ranges::sort(changes_m3);

  Table table = make_header("Outfall, m3", total);
  table.front().push_back(policy + " - passive");
  for (const auto& change : changes_m3) {
    table.push_back(make_row(change.second, total, [&](const Json& metrics) {
      return format_value(metrics["outfalls_m3"][change.second]);
    }));
    table.back().push_back(format_whole(change.first));
  }
  return format_table(table) + (unlisted_count > 0 ? fmt::format("{} more outfalls are in {}.\n",
                                                                 unlisted_count, kComparisonJsonName)
                                                   : "");
}

std::string format_worse_assets(const Json& total, const char* title, const char* list_name) {
  Table table{{title, "policy", "passive", "with policy", "added"}};
  for (const auto& [policy, metrics] : total["policies"].items()) {
    const Json assets = metrics.value(list_name, Json::array());
    for (size_t index = 0; index < std::min(assets.size(), kMaxListedWorseCount); ++index) {
      const double volume_m3 = assets[index]["volume_m3"];
      const double passive_m3 = assets[index]["passive_volume_m3"];
      table.push_back({assets[index]["name"], policy, format_whole(passive_m3), format_whole(volume_m3),
                       format_whole(volume_m3 - passive_m3)});
    }
    if (assets.size() > kMaxListedWorseCount) {
      table.push_back(
          {fmt::format("{} more in {}", assets.size() - kMaxListedWorseCount, kComparisonJsonName), policy});
    }
  }
  return table.size() > 1 ? format_table(table) : "";
}

std::string format_verdicts(const Json& comparison) {
  std::string text;
  for (const Json& storm : comparison["storms"]) {
    if (const std::vector<std::string> policies = storm["unsimulated_policies"]; !policies.empty()) {
      text += fmt::format("Nothing is controlled in {} under {}, so the results of passive stand for them.\n",
                          storm["name"].get<std::string>(), fmt::join(policies, ", "));
    }
  }
  for (const auto& [policy, metrics] : comparison["total"]["policies"].items()) {
    if (metrics.contains("harm")) {
      text += fmt::format("Harm under {}: {}\n", policy, metrics["harm"]["text"].get<std::string>());
    }
  }
  return text + '\n';
}

std::string format_csv_value(const Json& value) {
  return value.is_null() ? "" : fmt::format("{:.10g}", value.get<double>());
}

}  // namespace

std::string format_comparison_text(const Json& comparison) {
  const Json& total = comparison["total"];
  return fmt::format("Plant: {}; seeds for each storm: {}\n\n", comparison["plant"].get<std::string>(),
                     comparison["seed_count"].get<int>()) +
         format_spill(comparison) + format_verdicts(comparison) + format_totals(total) +
         format_losses(total) +
         format_worse_assets(total, "Nodes that flood more than under passive, m3", "worse_nodes") +
         format_worse_assets(total, "Outfalls that spill more than under passive, m3", "worse_outfalls") +
         format_outfalls(total);
}

std::string format_comparison_csv(const Json& comparison) {
  std::vector<std::string> metric_names;
  for (const auto& [name, value] : comparison["storms"].front()["policies"].front().items()) {
    if (!value.is_structured()) {
      metric_names.push_back(name);
    }
  }
  std::string text =
      fmt::format("storm,policy,{},bound_m3,loose_bound_m3,estimate_m3,deeper_estimate_m3,harm\n",
                  fmt::join(metric_names, ","));
  for (const Json& storm : list_storms_and_total(comparison)) {
    for (const auto& [policy, metrics] : storm["policies"].items()) {
      text += escape_csv_field(storm["name"].get<std::string>()) + ',' + policy;
      for (const std::string& name : metric_names) {
        text += ',' + format_csv_value(metrics[name]);
      }
      for (const char* name : {"bound_m3", "loose_bound_m3", "estimate_m3", "deeper_estimate_m3"}) {
        text += ',' + format_csv_value(storm[name]);
      }
      text += fmt::format(",{}\n", metrics.value(Json::json_pointer("/harm/status"), ""));
    }
  }
  return text;
}

}  // namespace stormmesh
