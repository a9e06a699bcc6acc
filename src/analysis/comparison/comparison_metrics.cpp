#include "analysis/comparison/comparison_metrics.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "analysis/harm/storm_pairs.h"
#include "model/plant/plant_statistics.h"
#include "simulation/audit/evidence_rows.h"

namespace stormmesh {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kM3PerMl = 1e-6;

// A volume or count is averaged over seeds and summed over storms. A limit takes the worst of both.
enum class FieldKind : uint8_t { kAmount, kLimit };

struct Metric {
  const char* name;
  FieldKind kind;
  const char* pointer;  // Into summary.json; null for a derived metric.
  double scale = 1;
};

constexpr Metric kMetrics[] = {
    {"spill_m3", FieldKind::kAmount, nullptr},
    {"river_m3", FieldKind::kAmount, "/water/river_spill_ml", kM3PerMl},
    {"flood_m3", FieldKind::kAmount, "/water/flood_ml", kM3PerMl},
    {"residual_m3", FieldKind::kAmount, nullptr},
    {"added_flood_m3", FieldKind::kAmount, nullptr},
    {"inflow_m3", FieldKind::kAmount, "/water/inflow_ml", kM3PerMl},
    {"treated_m3", FieldKind::kAmount, "/water/treated_ml", kM3PerMl},
    {"dry_weather_overflow_m3", FieldKind::kAmount, "/control/dry_weather_overflow_ml", kM3PerMl},
    {"drain_down_h", FieldKind::kLimit, "/control/drain_down_s", 1.0 / 3600},
    {"max_pump_starts_per_hour", FieldKind::kLimit, "/control/max_pump_starts_per_hour"},
    {"max_gate_reversals_per_hour", FieldKind::kLimit, "/control/max_gate_reversals_per_hour"},
    {"max_gate_duty_fraction", FieldKind::kLimit, "/control/max_gate_duty_fraction"},
    {"hardware_trip_count", FieldKind::kAmount, "/control/hardware_trip_count"},
    {"over_limit_site_s", FieldKind::kAmount, "/control/over_limit_site_s"},
    {"idle_treatment_while_holding_m3", FieldKind::kAmount, "/control/idle_treatment_while_holding_ml",
     kM3PerMl},
    {"idle_treatment_otherwise_m3", FieldKind::kAmount, "/control/idle_treatment_otherwise_ml", kM3PerMl},
    {"unused_room_m3", FieldKind::kAmount, nullptr},
    {"stranded_m3", FieldKind::kAmount, "/control/stranded_m3"},
    {"wet_decision_count", FieldKind::kAmount, "/control/wet_decision_count"},
    {"wet_fallback_decision_count", FieldKind::kAmount, "/control/wet_fallback_decision_count"},
    {"news_age_p99_s", FieldKind::kLimit, "/radio/news_age_p99_s"},
    {"peak_airtime_fraction", FieldKind::kLimit, "/radio/peak_airtime_fraction"},
    {"continuity_error_percent", FieldKind::kLimit, nullptr},
    {"violation_count", FieldKind::kLimit, nullptr},
    {"weighted_spill_m3", FieldKind::kAmount, nullptr},
    {"spill_event_count", FieldKind::kAmount, "/control/spill_event_count"},
    {"gate_move_count", FieldKind::kAmount, "/control/gate_move_count"},
    {"pump_start_count", FieldKind::kAmount, "/control/pump_start_count"},
    {"wet_weather_inflow_m3", FieldKind::kAmount, "/control/wet_weather_inflow_ml", kM3PerMl},
    {"ponded_m3", FieldKind::kAmount, nullptr},
};

// The metrics that map assets to volumes, and their keys under "water" in a summary.
constexpr std::pair<const char*, const char*> kAssetVolumes[] = {{"outfalls_m3", "spill_outfalls_ml"},
                                                                 {"flooded_nodes_m3", "street_ml"}};

double get_value(const nlohmann::json& summary, const char* pointer) {
  return summary.value(nlohmann::json::json_pointer(pointer), 0.0);
}

Json measure_run(const nlohmann::json& summary, const nlohmann::json& passive, const nlohmann::json& bounds) {
  const auto compute_excess_m3 = [&](const char* pointer) {
    return std::max(0.0, get_value(summary, pointer) - get_value(passive, pointer)) * kM3PerMl;
  };
  Json run;
  for (const Metric& metric : kMetrics) {
    run[metric.name] = metric.pointer == nullptr ? 0 : get_value(summary, metric.pointer) * metric.scale;
  }
  const double overflow_m3 = run["river_m3"].get<double>() + run["flood_m3"].get<double>();
  run["ponded_m3"] = sum_ponded_ml(summary) * kM3PerMl;
  run["residual_m3"] = compute_excess_m3("/water/final_storage_ml");
  run["spill_m3"] = overflow_m3 + run["residual_m3"].get<double>();
  run["weighted_spill_m3"] = run["spill_m3"].get<double>() - run["river_m3"].get<double>() +
                             get_value(summary, "/control/weighted_river_spill_ml") * kM3PerMl;
  if (!bounds.is_null()) {
    // Free volume beyond the volume that spilled could not have saved any more.
    const double peak_storage_m3 = get_value(summary, "/control/peak_storage_ml") * kM3PerMl;
    run["unused_room_m3"] = std::clamp(bounds["room_m3"].get<double>() - peak_storage_m3, 0.0, overflow_m3);
  }
  run["continuity_error_percent"] = std::abs(get_value(summary, "/water/continuity_error_percent"));
  double violation_count = 0;
  for (const nlohmann::json& promise : summary.at("promises")) {
    violation_count +=
        get_value(promise, "/violation_count") + promise.value("missing_evidence", nlohmann::json()).size();
  }
  run["violation_count"] = violation_count;
  for (const auto& [name, summary_key] : kAssetVolumes) {
    // Asset names are keys of a sorted object, because an ordered one searches linearly.
    nlohmann::json volumes_m3 = summary.at("water").value(summary_key, nlohmann::json::object());
    for (nlohmann::json& volume : volumes_m3) {
      volume = volume.get<double>() * kM3PerMl;
    }
    run[name] = volumes_m3;
  }
  return run;
}

// `weight` multiplies the amounts of each part.
Json combine_metrics(const std::vector<Json>& parts, double weight) {
  Json whole;
  for (const Metric& metric : kMetrics) {
    double value = 0;
    for (const Json& part : parts) {
      const double part_value = part[metric.name];
      value = metric.kind == FieldKind::kLimit ? std::max(value, part_value) : value + weight * part_value;
    }
    whole[metric.name] = value;
  }
  for (const auto& [name, summary_key] : kAssetVolumes) {
    std::map<std::string, double> volumes_m3;
    for (const Json& part : parts) {
      for (const auto& [asset, volume_m3] : part[name].items()) {
        volumes_m3[asset] += weight * volume_m3.get<double>();
      }
    }
    whole[name] = volumes_m3;
  }
  return whole;
}

// The captured fraction of each calendar year, as a mean over the seeds.
Json combine_years(const std::vector<nlohmann::json>& summaries) {
  std::map<int, double> fractions;
  for (const nlohmann::json& summary : summaries) {
    for (const nlohmann::json& year : summary.at("years")) {
      fractions[year.at("year")] += year.at("captured_fraction").get<double>() / summaries.size();
    }
  }
  Json years = Json::array();
  for (const auto& [year, fraction] : fractions) {
    years.push_back({{"year", year}, {"captured_fraction", fraction}});
  }
  return years;
}

std::set<std::string> list_violation_kinds(const std::vector<nlohmann::json>& summaries) {
  std::set<std::string> kinds;
  for (const nlohmann::json& summary : summaries) {
    for (const nlohmann::json& promise : summary.at("promises")) {
      for (const nlohmann::json& violation : promise.value("violations", nlohmann::json())) {
        kinds.insert(violation.at("kind"));
      }
      if (!promise.value("missing_evidence", nlohmann::json()).empty()) {
        kinds.insert("missing_evidence");
      }
    }
  }
  return kinds;
}

Json combine_seeds(const PolicyRuns& runs, const StormResults& storm) {
  const std::vector<nlohmann::json>& passive = storm.policies.front().summaries;
  std::vector<Json> parts;
  std::vector<double> spills_m3;
  for (size_t index = 0; index < runs.summaries.size(); ++index) {
    parts.push_back(
        measure_run(runs.summaries[index], passive[std::min(index, passive.size() - 1)], storm.bounds));
    spills_m3.push_back(parts.back()["spill_m3"]);
  }
  Json metrics = combine_metrics(parts, 1.0 / parts.size());
  metrics["best_seed_spill_m3"] = std::ranges::min(spills_m3);
  metrics["worst_seed_spill_m3"] = std::ranges::max(spills_m3);
  metrics["years"] = combine_years(runs.summaries);
  metrics["violation_kinds"] = list_violation_kinds(runs.summaries);
  if (!runs.verdict.checks.empty()) {
    metrics["harm"] = runs.verdict;
  }
  return metrics;
}

// Adds the metrics that relate one policy to another or to the bound. `row` is a storm or the total.
void relate_policies(Json& row) {
  Json& policies = row["policies"];
  const auto get_spill_m3 = [&](const char* policy) { return policies[policy]["spill_m3"].get<double>(); };
  const double passive_m3 = get_spill_m3("passive");
  const Json estimate_m3 = row["estimate_m3"];
  const Json possible_gain_m3 = estimate_m3.is_null() || !policies.contains("mesh")
                                    ? Json()
                                    : Json(std::max(0.0, get_spill_m3("mesh") - estimate_m3.get<double>()));
  const Json depth_gain_m3 = estimate_m3.is_null()
                                 ? Json()
                                 : Json(estimate_m3.get<double>() - row["deeper_estimate_m3"].get<double>());
  const double avoidable_m3 = row["bound_m3"].is_null() ? 0 : passive_m3 - row["bound_m3"].get<double>();
  for (Json& metrics : policies) {
    const double avoided_m3 = passive_m3 - metrics["spill_m3"].get<double>();
    metrics["captured_fraction"] =
        compute_captured_fraction(metrics["river_m3"].get<double>() + metrics["flood_m3"].get<double>(),
                                  metrics["wet_weather_inflow_m3"]);
    metrics["avoided_fraction"] = avoidable_m3 >= 1 ? Json(avoided_m3 / avoidable_m3) : Json();
  }
  const bool has_radio_gain = policies.contains("local") && policies.contains("mesh");
  const Json radio_gain_m3 = has_radio_gain ? Json(get_spill_m3("local") - get_spill_m3("mesh")) : Json();
  row["radio_gain_m3"] = radio_gain_m3;
  row["possible_gain_m3"] = possible_gain_m3;
  row["depth_gain_m3"] = depth_gain_m3;
}

Json tabulate_storm(const StormResults& storm) {
  Json row{{"name", storm.name}, {"scenario", storm.scenario}};
  for (const char* name : {"bound_m3", "loose_bound_m3", "estimate_m3", "deeper_estimate_m3"}) {
    row[name] = storm.bounds.contains(name) ? Json(storm.bounds[name]) : Json();
  }
  row["unsimulated_policies"] = Json::array();
  for (const PolicyRuns& runs : storm.policies) {
    row["policies"][runs.policy] = combine_seeds(runs, storm);
    if (!runs.is_simulated) {
      row["unsimulated_policies"].push_back(runs.policy);
    }
    // An estimate of the least spill is wrong if a policy spills less.
    constexpr double kRoundingM3 = 0.5;
    if (row["estimate_m3"] > row["policies"][runs.policy]["spill_m3"].get<double>() + kRoundingM3) {
      row["estimate_m3"] = row["deeper_estimate_m3"] = nullptr;
    }
  }
  relate_policies(row);
  return row;
}

Json sum_values(const Json& rows, const Json::json_pointer& pointer) {
  double sum = 0;
  for (const Json& row : rows) {
    if (row[pointer].is_null()) {
      return {};
    }
    sum += row[pointer].get<double>();
  }
  return sum;
}

Json tabulate_total(const Json& storms) {
  Json total{{"name", "total"}};
  for (const char* name : {"bound_m3", "loose_bound_m3", "estimate_m3", "deeper_estimate_m3"}) {
    total[name] = sum_values(storms, Json::json_pointer() / name);
  }
  for (const auto& [policy, unused] : storms.front()["policies"].items()) {
    const Json::json_pointer pointer = Json::json_pointer("/policies") / policy;
    std::vector<Json> parts;
    for (const Json& storm : storms) {
      parts.push_back(storm[pointer]);
    }
    Json metrics = combine_metrics(parts, 1);
    for (const char* name : {"best_seed_spill_m3", "worst_seed_spill_m3"}) {
      metrics[name] = sum_values(storms, pointer / name);
    }
    const auto worst =
        std::ranges::max_element(parts, {}, [](const Json& part) { return part["spill_m3"].get<double>(); });
    metrics["worst_storm"] = storms[worst - parts.begin()]["name"];
    total[pointer] = metrics;
  }
  relate_policies(total);
  return total;
}

std::set<SiteIndex> find_last_actuator_sites(const EvidenceRows<AllocationRow>& allocations,
                                             const EvidenceRows<ReleaseRow>& releases) {
  std::vector<SiteIndex> parents(kNoSite, kNoSite);
  std::vector<bool> has_actuators(kNoSite);
  allocations.scan_rows([&](const AllocationRow& row) { parents[row.branch] = row.site; });
  releases.scan_rows([&](const ReleaseRow& row) { has_actuators[row.site] = true; });
  std::set<SiteIndex> sites;
  for (SiteIndex site = 0; site < kNoSite; ++site) {
    if (!has_actuators[site]) {
      continue;
    }
    SiteIndex downstream = parents[site];
    while (downstream != kNoSite && !has_actuators[downstream]) {
      downstream = parents[downstream];
    }
    if (downstream == kNoSite) {
      sites.insert(site);
    }
  }
  return sites;
}

}  // namespace

Json tabulate_storms(const std::vector<StormResults>& storms) {
  Json rows = Json::array();
  std::map<std::string, HarmVerdict> verdicts;
  for (const StormResults& storm : storms) {
    rows.push_back(tabulate_storm(storm));
    for (const PolicyRuns& runs : storm.policies) {
      verdicts[runs.policy].merge(runs.verdict, storm.name);
    }
  }
  Json total = tabulate_total(rows);
  for (const auto& [policy, verdict] : verdicts) {
    if (!verdict.checks.empty()) {
      total["policies"][policy]["harm"] = verdict;
    }
  }
  return {{"storms", rows}, {"total", total}};
}

double compute_stranded_volume_m3(const std::filesystem::path& run_directory) {
  constexpr int64_t kMinuteMs = 60'000;
  const EvidenceRows<AllocationRow> allocations(std::span(&run_directory, 1));
  const EvidenceRows<ReleaseRow> releases(std::span(&run_directory, 1));
  const std::set<SiteIndex> sites = find_last_actuator_sites(allocations, releases);
  EvidenceRows<AllocationRow>::Cursor allocation_cursor(allocations);
  EvidenceRows<ReleaseRow>::Cursor release_cursor(releases);
  std::vector<uint32_t> allocations_mlps(kNoSite);
  int64_t river_spill_ml = 0;
  double stranded_m3 = 0;
  scan_evidence<LedgerRow>(run_directory, [&](const LedgerRow& ledger) {
    const bool is_spilling = ledger.river_spill_ml > std::exchange(river_spill_ml, ledger.river_spill_ml);
    // Between spills, the cursors advance an hour at a time.
    if (!is_spilling && ledger.time_ms % (60 * kMinuteMs) != 0) {
      return;
    }
    // The allocation in the middle of the minute stands for its mean.
    for (const AllocationRow& allocation : allocation_cursor.take_rows(ledger.time_ms - kMinuteMs / 2)) {
      allocations_mlps[allocation.branch] = allocation.flow_mlps;
    }
    for (const ReleaseRow& release : release_cursor.take_rows(ledger.time_ms)) {
      if (is_spilling && release.time_ms == ledger.time_ms && sites.contains(release.site)) {
        const double unused_lps = std::max(0.0, allocations_mlps[release.site] / 1000.0 - release.flow_lps);
        stranded_m3 += unused_lps * kMinuteMs * kM3PerMl;
      }
    }
  });
  return stranded_m3;
}

}  // namespace stormmesh
