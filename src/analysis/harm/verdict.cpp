#include "analysis/harm/verdict.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "analysis/harm/harm.h"
#include "analysis/harm/matching_runs.h"
#include "analysis/harm/storm_pairs.h"
#include "model/plant/swmm/swmm_hydraulics.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using nlohmann::json;

// These three are fractions of a storm's inflow under `passive`.
constexpr double kMaxAddedRiverFraction = 0.005;
constexpr double kMaxAddedFloodFraction = 0.0001;
constexpr double kMaxAddedStorageFraction = 0.02;
constexpr double kMinFloodLimitM3 = 1;
// An outfall that discharges in dry weather under `passive` too, as a pond's does, varies with any change
// upstream. The limit is this fraction of its volume, from a meter's resolution up to kMinFloodLimitM3.
constexpr double kMaxAddedDryOverflowFraction = 0.001;
constexpr double kMinDryOverflowLimitM3 = 0.001;
constexpr double kMaxGateReversalsPerHour = 12;
constexpr double kMaxGateDutyFraction = 0.25;

constexpr const char* kConservingRuns = "runs that conserve water";
constexpr const char* kRunsWithoutOrders = "runs that have no orders";
constexpr const char* kRunsWithStorms = "runs of this release, which records each storm";
constexpr double kMaxSingleStormS = 24 * 3600;
// Longer than a storm and the time that it may take to drain.
constexpr double kMinYearlyRunS = kMaxSingleStormS + kExtraDrainHours * 3600;
constexpr double kMlPerM3 = 1e6;
constexpr std::array<std::string_view, 3> kStatusNames = {"none", "undecided", "harm"};

std::string format_volume(double volume_m3) {
  if (volume_m3 > 0 && volume_m3 < 0.1) {
    return fmt::format("{:.3g} L", 1000 * volume_m3);
  }
  return volume_m3 < 100 ? fmt::format("{:.3g} m3", volume_m3)
                         : fmt::format("{} m3", fmt::group_digits(std::llround(volume_m3)));
}

// By outfall and year, from the summary of a release that lists them.
std::vector<OutfallRise> list_outfall_rises(const json& run, const json& passive) {
  std::vector<OutfallRise> rises;
  if (passive.is_null() || !run.contains("years") || !passive.contains("years")) {
    return rises;
  }
  for (size_t index = 0; index < std::min(run["years"].size(), passive["years"].size()); ++index) {
    const json& year = run["years"][index];
    const json& passive_year = passive["years"][index];
    if (!year.contains("outfalls") || !passive_year.contains("outfalls")) {
      continue;
    }
    for (const auto& [name, spill] : year["outfalls"].items()) {
      const json passive_spill = passive_year["outfalls"].value(name, json());
      const OutfallRise rise{name,
                             year.at("year"),
                             get_metric(spill, "/volume_ml") / kMlPerM3,
                             get_metric(passive_spill, "/volume_ml") / kMlPerM3,
                             std::llround(get_metric(spill, "/count_12_24")),
                             std::llround(get_metric(passive_spill, "/count_12_24"))};
      if (rise.volume_m3 - rise.passive_volume_m3 >= kMinListedExcessM3 || rise.count > rise.passive_count) {
        rises.push_back(rise);
      }
    }
  }
  return rises;
}

double get_duration_s(const json& summary) { return summary.at("run").value("simulated_s", 0.0); }

auto get_rank(const HarmCheck& check) { return std::pair(check.status, check.value - check.limit); }

// A missing `passive` counts as 0 in every metric, which can only overstate the harm.
class Judge {
 public:
  Judge(const json& run, const json& passive)
      : run_(run), passive_(passive), storms_(pair_storms(run, passive)) {}

  const std::vector<StormPair>& get_storms() const { return storms_; }

  // A fall at one node, or in another storm, offsets no rise.
  HarmCheck check_storm_flooding(const StormPair& storm) const {
    double added_ml = 0;
    std::pair<double, std::string> worst;
    for (const auto& [node, volume_ml] : storm.run.street_ml) {
      const double rise_ml = volume_ml - storm.passive.get_street_ml(node);
      added_ml += std::max(0.0, rise_ml);
      worst = rise_ml > worst.first ? std::pair(rise_ml, node) : worst;
    }
    HarmCheck check = make_volume_check(
        "flooding", worst.first > 0 ? "flooding, most at " + worst.second : "flooding", added_ml / kMlPerM3,
        std::max(kMaxAddedFloodFraction * storm.inflow_ml / kMlPerM3, kMinFloodLimitM3));
    check.node = worst.second;
    return check;
  }

  HarmCheck check_storm_river_spill(const StormPair& storm) const {
    return make_volume_check("river-spill", "river spill",
                             (storm.run.river_spill_ml - storm.passive.river_spill_ml) / kMlPerM3,
                             kMaxAddedRiverFraction * storm.inflow_ml / kMlPerM3);
  }

  HarmCheck check_flooding() const {
    HarmCheck result = check_each_storm(&Judge::check_storm_flooding);
    double run_ml = 0;
    for (const auto& [node, volume_ml] : storms_.front().run.street_ml) {
      run_ml += volume_ml;
    }
    require_storms(result, run_ml / kMlPerM3 > kMinFloodLimitM3);
    return result;
  }

  HarmCheck check_river_spill() const {
    HarmCheck result = check_each_storm(&Judge::check_storm_river_spill);
    require_storms(result, storms_.front().run.river_spill_ml > 0);
    return result;
  }

  // Compares the ends of these two runs, which are this judge's or continue them. Any storm may have left the
  // water, so the limit is that of the largest, and of the time that the runs continue.
  HarmCheck check_storage(const json& run, const json& passive) const {
    const double inflow_ml = std::ranges::max(storms_, {}, &StormPair::inflow_ml).inflow_ml +
                             get_metric(passive, "/water/inflow_ml") -
                             get_metric(passive_, "/water/inflow_ml");
    const char* pointer = "/water/final_storage_ml";
    return make_volume_check("storage", "final storage",
                             (get_metric(run, pointer) - get_metric(passive, pointer)) / kMlPerM3,
                             kMaxAddedStorageFraction * inflow_ml / kMlPerM3);
  }

  HarmCheck check_dry_overflow() const {
    const char* pointer = "/control/dry_weather_overflow_ml";
    const double passive_ml = get_metric(passive_, pointer);
    return make_volume_check("dry-overflow", "dry-weather overflow",
                             (get_metric(run_, pointer) - passive_ml) / kMlPerM3,
                             std::clamp(kMaxAddedDryOverflowFraction * passive_ml / kMlPerM3,
                                        kMinDryOverflowLimitM3, kMinFloodLimitM3));
  }

  // Where the model's own operation exceeds `limit`, its wear is the limit. By P1, no order does.
  HarmCheck check_pump_starts(double limit) const {
    const char* pointer = "/control/max_pump_starts_per_hour";
    return make_wear_check("pump-starts", " pump starts", pointer,
                           std::max(limit, get_metric(passive_, pointer)), 1);
  }

  // The same, but a baseline's orders can wear a gate, which excuses nothing.
  HarmCheck check_gate_wear(const char* name, const char* noun, const char* pointer, double limit,
                            double text_scale = 1) const {
    const double passive_wear = get_metric(passive_, pointer);
    HarmCheck check =
        make_wear_check(name, noun, pointer,
                        has_passive_orders(passive_) ? limit : std::max(limit, passive_wear), text_scale);
    if (check.status == HarmStatus::kHarm && check.value <= passive_wear) {
      check.status = HarmStatus::kUndecided;
      check.missing_runs = kRunsWithoutOrders;
    }
    return check;
  }

 private:
  // Returns the check of the worst storm.
  HarmCheck check_each_storm(HarmCheck (Judge::*check_storm)(const StormPair&) const) const {
    std::vector<HarmCheck> checks;
    for (const StormPair& storm : storms_) {
      checks.push_back((this->*check_storm)(storm));
      checks.back().storm_start_s = storm.start_s;
    }
    HarmCheck worst = std::ranges::max(checks, {}, get_rank);
    worst.failed_storm_count = std::ranges::count_if(
        checks, [](const HarmCheck& check) { return check.status != HarmStatus::kNone; });
    if (storms_.size() > 1) {
      worst.text += " in the storm " + format_storm_start(worst.storm_start_s);
    }
    if (worst.failed_storm_count > 1) {
      worst.text += fmt::format(", the worst of {} such storms", worst.failed_storm_count);
    }
    return worst;
  }

  // Only a study's summary has a date, since hours are of no use in a decade.
  std::string format_storm_start(double start_s) const {
    const json& run = run_.at("run");
    return run.contains("start_unix_s")
               ? fmt::format("of {:%Y-%m-%d %H:%M}",
                             fmt::gmtime(run["start_unix_s"].get<time_t>() + std::lround(start_s)))
               : fmt::format("at {:.1f} h", start_s / 3600);
  }

  // The totals of a long run can hide a storm's excess, unless they are too small to hold one.
  void require_storms(HarmCheck& check, bool may_hide_excess) const {
    if (check.status == HarmStatus::kNone && may_hide_excess && !has_same_storms(run_, passive_) &&
        get_duration_s(run_) > kMaxSingleStormS) {
      check.status = HarmStatus::kUndecided;
      check.missing_runs = kRunsWithStorms;
      check.text += " over all storms";
    }
  }

  HarmCheck make_wear_check(const char* name, const char* noun, const char* pointer, double limit,
                            double text_scale) const {
    HarmCheck check = make_check(name, get_metric(run_, pointer), limit);
    check.text = fmt::format("{:.4g}{} in an hour (limit {:.4g})", text_scale * check.value, noun,
                             text_scale * check.limit);
    return check;
  }

  HarmCheck make_check(const char* name, double value, double limit) const {
    const HarmStatus excess_status = passive_.is_null() ? HarmStatus::kUndecided : HarmStatus::kHarm;
    return {.name = name,
            .status = value <= limit ? HarmStatus::kNone : excess_status,
            .value = value,
            .limit = limit};
  }

  HarmCheck make_volume_check(const char* name, const std::string& noun, double added_m3,
                              double limit_m3) const {
    HarmCheck check = make_check(name, added_m3, limit_m3);
    check.text = fmt::format("adds {}{} of {} (limit {})", passive_.is_null() ? "up to " : "",
                             format_volume(std::max(0.0, added_m3)), noun, format_volume(limit_m3));
    return check;
  }

  const json& run_;
  const json& passive_;
  std::vector<StormPair> storms_;
};

// Water that the solver loses is missing from the spill, so such runs cannot show that there is no harm.
HarmCheck check_continuity(const JudgedRuns& runs) {
  HarmCheck check{.name = "continuity", .limit = kMaxContinuityErrorPercent, .missing_runs = kConservingRuns};
  for (const json* summary : {&runs.run, &runs.passive, &runs.longer_run, &runs.longer_passive}) {
    check.value = std::max(check.value, std::abs(get_metric(*summary, "/water/continuity_error_percent")));
  }
  check.status = check.value <= check.limit ? HarmStatus::kNone : HarmStatus::kUndecided;
  check.text = fmt::format("EPA SWMM's continuity error is {:.3g}% (limit {:g}%)", check.value, check.limit);
  return check;
}

std::string join_checks(const std::vector<HarmCheck>& checks, HarmStatus status,
                        std::string_view missing_runs = {}) {
  std::vector<std::string> texts;
  for (const HarmCheck& check : checks) {
    if (check.status == status && check.missing_runs == missing_runs) {
      texts.push_back(check.storm.empty() ? check.text : fmt::format("{} in {}", check.text, check.storm));
    }
  }
  return fmt::to_string(fmt::join(texts, "; "));
}

}  // namespace

HarmStatus HarmVerdict::get_status() const {
  return checks.empty() ? HarmStatus::kUndecided : std::ranges::max(checks, {}, &HarmCheck::status).status;
}

std::string HarmVerdict::format_text() const {
  std::string text = join_checks(checks, HarmStatus::kHarm);
  const auto append_undecided = [&](const std::string& description, std::string_view missing_runs) {
    if (const std::string undecided = join_checks(checks, HarmStatus::kUndecided, missing_runs);
        !undecided.empty()) {
      text += fmt::format("{}undecided without {}: {}", text.empty() ? "" : "; ", description, undecided);
    }
  };
  append_undecided(
      needs_longer_runs ? fmt::format("runs that last {} h longer", kExtraDrainHours) : "a passive run", {});
  for (const char* missing_runs : {kConservingRuns, kRunsWithoutOrders, kRunsWithStorms}) {
    append_undecided(missing_runs, missing_runs);
  }
  std::vector<std::string> rises;
  rises.reserve(outfall_rises.size());
  for (const OutfallRise& rise : outfall_rises) {
    rises.push_back(fmt::format("{} ({}: {} to {} spills, {} to {})", rise.outfall, rise.year,
                                rise.passive_count, rise.count, format_volume(rise.passive_volume_m3),
                                format_volume(rise.volume_m3)));
  }
  return (text.empty() ? "none" : text) +
         (is_yearly && !rises.empty() ? fmt::format("; more spill at {}", fmt::join(rises, ", ")) : "");
}

void HarmVerdict::merge(const HarmVerdict& other, const std::string& storm) {
  for (HarmCheck check : other.checks) {
    check.storm = storm;
    const auto own = std::ranges::find(checks, check.name, &HarmCheck::name);
    if (own == checks.end()) {
      checks.push_back(std::move(check));
    } else if (get_rank(check) > get_rank(*own)) {
      *own = std::move(check);
    }
  }
  for (const OutfallRise& rise : other.outfall_rises) {
    const auto own = std::ranges::find_if(outfall_rises, [&](const OutfallRise& candidate) {
      return candidate.outfall == rise.outfall && candidate.year == rise.year;
    });
    if (own == outfall_rises.end()) {
      outfall_rises.push_back(rise);
    } else if (rise.get_rank() > own->get_rank()) {
      *own = rise;
    }
  }
  is_yearly |= other.is_yearly;
  needs_longer_runs |= other.needs_longer_runs;
}

HarmVerdict judge_harm(const JudgedRuns& runs) {
  const Judge judge(runs.run, runs.passive);
  // Summaries of earlier releases lack this and water.floods_ml.
  const double start_limit = get_metric(runs.run, "/control/pump_starts_per_hour_limit");
  get_metric(runs.passive, "/control/pump_starts_per_hour_limit");
  const auto has_ponds = [](const json& summary) { return summary.at("water").contains("peak_ponds_ml"); };
  if (!runs.passive.is_null() && has_ponds(runs.run) != has_ponds(runs.passive)) {
    throw InputError(
        "only one of the summaries has water.peak_ponds_ml; repeat the other run with this release");
  }
  HarmVerdict verdict{
      {judge.check_flooding(), judge.check_river_spill(), judge.check_dry_overflow(),
       judge.check_pump_starts(start_limit),
       judge.check_gate_wear("gate-reversals", " gate reversals", "/control/max_gate_reversals_per_hour",
                             kMaxGateReversalsPerHour),
       judge.check_gate_wear("gate-duty", "% gate duty", "/control/max_gate_duty_fraction",
                             kMaxGateDutyFraction, 100)}};
  verdict.outfall_rises = list_outfall_rises(runs.run, runs.passive);
  verdict.is_yearly = get_duration_s(runs.run) > kMinYearlyRunS;
  if (runs.run.at("water").contains("continuity_error_percent")) {
    verdict.checks.push_back(check_continuity(runs));
  }
  if (runs.run.at("run").at("policy") != "mesh") {
    return verdict;
  }
  HarmCheck& storage = verdict.checks.emplace_back(judge.check_storage(runs.run, runs.passive));
  if (storage.status == HarmStatus::kHarm && runs.longer_run.is_null()) {
    storage.status = HarmStatus::kUndecided;
    verdict.needs_longer_runs = true;
  } else if (storage.status == HarmStatus::kHarm) {
    storage = judge.check_storage(runs.longer_run, runs.longer_passive);
    storage.text += fmt::format(" in runs that last {} h longer", kExtraDrainHours);
  }
  return verdict;
}

std::vector<StormHarm> judge_storms(const json& run, const json& passive) {
  const Judge judge(run, passive);
  std::vector<StormHarm> storms;
  for (const StormPair& storm : judge.get_storms()) {
    storms.push_back({storm, judge.check_storm_flooding(storm), judge.check_storm_river_spill(storm)});
  }
  return storms;
}

void to_json(nlohmann::ordered_json& json, const HarmVerdict& verdict) {
  const auto get_name = [](HarmStatus status) { return kStatusNames[static_cast<size_t>(status)]; };
  json = {{"status", get_name(verdict.get_status())},
          {"text", verdict.format_text()},
          {"extra_drain_h", verdict.needs_longer_runs ? kExtraDrainHours : 0},
          {"checks", nlohmann::ordered_json::array()},
          {"outfall_rises", nlohmann::ordered_json::array()}};
  for (const OutfallRise& rise : verdict.outfall_rises) {
    json["outfall_rises"].push_back({{"outfall", rise.outfall},
                                     {"year", rise.year},
                                     {"volume_m3", rise.volume_m3},
                                     {"passive_volume_m3", rise.passive_volume_m3},
                                     {"count_12_24", rise.count},
                                     {"passive_count_12_24", rise.passive_count}});
  }
  for (const HarmCheck& check : verdict.checks) {
    json["checks"].push_back({{"name", check.name},
                              {"status", get_name(check.status)},
                              {"value", check.value},
                              {"limit", check.limit},
                              {"node", check.node},
                              {"storm", check.storm},
                              {"storm_start_s", check.storm_start_s},
                              {"failed_storm_count", check.failed_storm_count},
                              {"text", check.text}});
  }
}

}  // namespace stormmesh
