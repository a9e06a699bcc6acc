#include "simulation/harness/summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <nlohmann/json.hpp>

#include "model/plant/swmm/swmm_hydraulics.h"

namespace stormmesh {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kSummaryFormatVersion = 1;
constexpr size_t kMaxListedCount = 12;

// An ordered_json object searches linearly, and a large city has thousands of outfalls.
nlohmann::json make_volumes_json(const std::vector<OutfallVolume>& nodes) {
  nlohmann::json volumes_ml = nlohmann::json::object();
  for (const OutfallVolume& node : nodes) {
    volumes_ml[node.name] = node.volume_ml;
  }
  return volumes_ml;
}

Json make_water_json(const RunSummary& summary) {
  const WaterLedger& ledger = summary.ledger;
  Json water{{"inflow_ml", ledger.inflow_ml},
             {"treated_ml", ledger.treated_ml},
             {"river_spill_ml", ledger.river_spill_ml},
             {"flood_ml", ledger.flood_ml},
             {"other_outflow_ml", ledger.other_outflow_ml},
             {"initial_storage_ml", ledger.initial_storage_ml},
             {"final_storage_ml", ledger.storage_ml},
             {"imbalance_ml", ledger.get_imbalance_ml()},
             {"outfalls_ml", make_volumes_json(summary.outfalls)},
             {"floods_ml", make_volumes_json(summary.floods)},
             {"peak_ponds_ml", make_volumes_json(summary.ponds)}};
  if (summary.continuity_error) {
    water["continuity_error_percent"] = 100 * *summary.continuity_error;
  }
  return water;
}

Json make_years_json(const RunSummary& summary) {
  Json years = Json::array();
  for (const SpillMeter::CityYear& year : summary.years) {
    nlohmann::json outfalls = nlohmann::json::object();
    for (const OutfallYearSummary& outfall : summary.outfall_years) {
      if (outfall.year == year.year) {
        outfalls[outfall.name] = {{"volume_ml", outfall.volume_ml}, {"count_12_24", outfall.count_12_24}};
      }
    }
    years.push_back(
        {{"year", year.year},
         {"wet_weather_inflow_ml", year.wet_weather_inflow_ml},
         {"spill_ml", year.spill_ml},
         {"captured_fraction", compute_captured_fraction(year.spill_ml, year.wet_weather_inflow_ml)},
         {"outfalls", outfalls}});
  }
  return years;
}

Json make_storms_json(const RunSummary& summary) {
  Json storms = Json::array();
  for (const StormSummary& storm : summary.storms) {
    storms.push_back({{"start_s", storm.start_ms / 1000},
                      {"inflow_ml", storm.inflow_ml},
                      {"river_spill_ml", storm.river_spill_ml},
                      {"floods_ml", make_volumes_json(storm.floods)},
                      {"peak_ponds_ml", make_volumes_json(storm.ponds)}});
  }
  return storms;
}

Json make_control_json(const RunSummary& summary) {
  Json control{{"decision_count", summary.sites.decision_count},
               {"fallback_decision_count", summary.sites.fallback_decision_count},
               {"wet_decision_count", summary.sites.wet_decision_count},
               {"wet_fallback_decision_count", summary.sites.wet_fallback_decision_count},
               {"boot_count", summary.sites.boot_count},
               {"final_fallback_sites", summary.fallback_sites},
               {"min_counted_flow_lps", kMinCountedFlowLps},
               {"pump_starts_per_hour_limit", summary.pump_starts_per_hour_limit}};
  control.update(Json(summary.plant_statistics));
  return control;
}

Json make_radio_json(const SiteStatistics& sites) {
  return {{"frame_count", sites.frame_count},
          {"collision_count", sites.collision_count},
          {"rejected_datagram_count", sites.rejected_datagram_count},
          {"peak_airtime_fraction", sites.peak_airtime_fraction},
          {"news_age_p50_s", sites.news_ages.compute_percentile_s(0.5)},
          {"news_age_p99_s", sites.news_ages.compute_percentile_s(0.99)},
          {"news_age_max_s", sites.news_ages.get_max_s()}};
}

Json make_violations_json(const PromiseReport& promise) {
  Json groups = Json::array();
  for (const ViolationGroup& group : promise.groups) {
    groups.push_back({{"kind", get_violation_kind_name(group.kind)},
                      {"site", group.site},
                      {"count", group.count},
                      {"first_ms", group.first_ms},
                      {"last_ms", group.last_ms},
                      {"first_example", group.first_example},
                      {"gauge_error_m", group.gauge_error_m}});
  }
  return groups;
}

Json make_promises_json(const AuditReport& audit) {
  Json promises;
  for (size_t index = 0; index < audit.promises.size(); ++index) {
    const PromiseReport& promise = audit.promises[index];
    promises[fmt::format("P{}", index + 1)] = {{"verdict", audit.get_verdict(index)},
                                               {"missing_evidence", promise.missing_evidence},
                                               {"checked_count", promise.checked_count},
                                               {"violation_count", promise.violation_count},
                                               {"examples", promise.examples},
                                               {"notes", promise.notes},
                                               {"violations", make_violations_json(promise)}};
    for (const PromisePart& part : promise.parts) {
      promises[fmt::format("P{}", index + 1)]["parts"][part.name] = {
          {"verdict", audit.get_verdict(index, part)}, {"violation_count", part.violation_count}};
    }
  }
  return promises;
}

std::string format_volume_line(std::string_view label, int64_t volume_ml) {
  return fmt::format("  {:<26}{:>14} m3\n", label,
                     fmt::group_digits(std::llround(std::abs(volume_ml) / 1e6)));
}

std::string format_spills(const RunSummary& summary) {
  std::vector<OutfallVolume> spills;
  std::ranges::copy_if(summary.outfalls, std::back_inserter(spills), [](const OutfallVolume& outfall) {
    return is_spill(outfall.discharge) && outfall.volume_ml > 0;
  });
  if (spills.empty()) {
    return "No spill to the river\n";
  }
  std::ranges::stable_sort(spills, std::greater(), &OutfallVolume::volume_ml);
  std::string text = fmt::format("Spill to the river, by outfall (events over 50 m3: {})\n",
                                 summary.plant_statistics.spill_event_count);
  int64_t unlisted_ml = 0;
  for (size_t index = 0; index < spills.size(); ++index) {
    if (index < kMaxListedCount) {
      text += format_volume_line(spills[index].name, spills[index].volume_ml);
    } else {
      unlisted_ml += spills[index].volume_ml;
    }
  }
  if (unlisted_ml > 0) {
    text += format_volume_line(fmt::format("{} more", spills.size() - kMaxListedCount), unlisted_ml);
  }
  return text;
}

std::string format_continuity_error(double error_percent) {
  return fmt::format(
      "  {:<26}{:>14.3f} %{}\n", "continuity error", error_percent,
      std::abs(error_percent) <= kMaxContinuityErrorPercent
          ? ""
          : fmt::format(", beyond {:g} %: these volumes are unreliable", kMaxContinuityErrorPercent));
}

std::string format_balance(const RunSummary& summary) {
  const WaterLedger& ledger = summary.ledger;
  const int64_t stored_ml = ledger.storage_ml - ledger.initial_storage_ml;
  int64_t ponded_ml = 0;
  for (const StormSummary& storm : summary.storms) {
    for (const OutfallVolume& pond : storm.ponds) {
      ponded_ml += pond.volume_ml;
    }
  }
  return "Water balance\n" + format_volume_line("inflow", ledger.inflow_ml) +
         format_volume_line("treated", ledger.treated_ml) +
         format_volume_line("river spill", ledger.river_spill_ml) +
         format_volume_line("street flooding", ledger.flood_ml) +
         (ledger.other_outflow_ml == 0 ? "" : format_volume_line("other outfalls", ledger.other_outflow_ml)) +
         format_volume_line(stored_ml < 0 ? "drawn from storage" : "added to storage", stored_ml) +
         (summary.continuity_error
              ? format_continuity_error(100 * *summary.continuity_error)
              : fmt::format("  {:<26}{:>14} ml\n", "imbalance", ledger.get_imbalance_ml())) +
         (ponded_ml == 0
              ? ""
              : "Outside the balance\n" + format_volume_line("street flooding in ponds", ponded_ml));
}

std::string format_site_list(const std::vector<std::string>& names) {
  const auto listed = std::span(names).first(std::min(names.size(), kMaxListedCount));
  return fmt::format("{} sites: {}{}", names.size(), fmt::join(listed, ", "),
                     listed.size() < names.size() ? ", ..." : "");
}

std::string format_control(const RunSummary& summary) {
  const SiteStatistics& sites = summary.sites;
  const PlantStatistics& equipment = summary.plant_statistics;
  std::string text =
      fmt::format("Equipment  at most {} pump starts and {} gate reversals in an hour; {} hardware trips\n",
                  equipment.max_pump_starts_per_hour, equipment.max_gate_reversals_per_hour,
                  equipment.hardware_trip_count);
  text += fmt::format("           {} gate moves and {} pump starts in all\n",
                      fmt::group_digits(equipment.gate_move_count),
                      fmt::group_digits(equipment.pump_start_count));
  if (!has_controllers(summary.policy)) {
    return text;
  }
  text +=
      fmt::format("Control    {} decisions, {} of them fallbacks to the local rule\n",
                  fmt::group_digits(sites.decision_count), fmt::group_digits(sites.fallback_decision_count));
  text += fmt::format("Radio      {} frames, {} collisions, peak airtime {:.1f}%\n",
                      fmt::group_digits(sites.frame_count), fmt::group_digits(sites.collision_count),
                      100 * sites.peak_airtime_fraction);
  if (summary.policy == Policy::kMesh) {
    text += fmt::format(
        "News age   from the plant inlet in wet weather: median {:.0f} s, p99 {:.0f} s, worst {:.0f} s\n",
        sites.news_ages.compute_percentile_s(0.5), sites.news_ages.compute_percentile_s(0.99),
        sites.news_ages.get_max_s());
  }
  text += fmt::format("Log        {} records in the historian; {}\n", fmt::group_digits(summary.record_count),
                      summary.undrained_sites.empty()
                          ? fmt::format("complete {:.0f} s after the storm", summary.drain_s)
                          : "incomplete for " + format_site_list(summary.undrained_sites));
  if (sites.missed_deadline_count > 0) {
    text += fmt::format("Deadlines  {} missed\n", fmt::group_digits(sites.missed_deadline_count));
  }
  return text;
}

Json make_checksums_json(const ScenarioChecksums& checksums) {
  return {{"forcing", checksums.forcing},
          {"stuck_actuators", checksums.stuck_actuators},
          {"events", checksums.events}};
}

std::vector<std::string> list_outfalls(const RunSummary& summary, DischargeClass discharge) {
  std::vector<std::string> names;
  for (const OutfallVolume& outfall : summary.outfalls) {
    if (outfall.discharge == discharge) {
      names.push_back(outfall.name);
    }
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace

std::string format_summary_json(const RunSummary& summary) {
  const Json json{{"format_version", kSummaryFormatVersion},
                  {"water", make_water_json(summary)},
                  {"years", make_years_json(summary)},
                  {"storms", make_storms_json(summary)},
                  {"control", make_control_json(summary)},
                  {"radio", make_radio_json(summary.sites)},
                  {"log",
                   {{"record_count", summary.record_count},
                    {"drain_s", summary.drain_s},
                    {"undrained_sites", summary.undrained_sites}}},
                  {"promises", make_promises_json(summary.audit)},
                  {"run",
                   {{"policy", get_policy_name(summary.policy)},
                    {"plant", get_plant_name(summary.plant)},
                    {"seed", summary.seed},
                    {"forcing_checksum", summary.forcing_checksum},
                    {"checksums", make_checksums_json(summary.checksums)},
                    {"checksums_before_drain", make_checksums_json(summary.checksums_before_drain)},
                    {"treatment", list_outfalls(summary, DischargeClass::kTreatment)},
                    {"other_outfalls", list_outfalls(summary, DischargeClass::kOther)},
                    {"wall_s", summary.wall_s},
                    {"simulated_s", summary.simulated_s},
                    {"missed_deadline_count", summary.sites.missed_deadline_count}}}};
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string format_summary_text(const RunSummary& summary) {
  return fmt::format("Policy {} on the {} plant, seed {}: {:g} h simulated in {:.1f} s\n\n{}\n{}\n{}\n{}",
                     get_policy_name(summary.policy), get_plant_name(summary.plant), summary.seed,
                     summary.simulated_s / 3600, summary.wall_s, format_spills(summary),
                     format_balance(summary), format_control(summary), format_audit_report(summary.audit));
}

}  // namespace stormmesh
