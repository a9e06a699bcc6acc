#include "analysis/harm/verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <utility>

#include "analysis/harm/matching_runs.h"
#include "model/plant/swmm/swmm_hydraulics.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using nlohmann::json;

// These three are fractions of the inflow under `passive`.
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
constexpr double kMlPerM3 = 1e6;
constexpr std::array<std::string_view, 3> kStatusNames = {"none", "undecided", "harm"};

// A missing run counts as 0 in every metric, which can only overstate the harm.
double get_metric(const json& summary, const char* pointer) {
  if (summary.is_null()) {
    return 0;
  }
  const json::json_pointer path(pointer);
  if (!summary.contains(path) || !summary[path].is_number()) {
    throw InputError(fmt::format("a summary has no number at {}; repeat the run with this release", pointer));
  }
  return summary[path];
}

std::string format_volume(double volume_m3) {
  if (volume_m3 > 0 && volume_m3 < 0.1) {
    return fmt::format("{:.3g} L", 1000 * volume_m3);
  }
  return volume_m3 < 100 ? fmt::format("{:.3g} m3", volume_m3)
                         : fmt::format("{} m3", fmt::group_digits(std::llround(volume_m3)));
}

// By node: the water that has left over its rim, and the most that has stood above it.
std::map<std::string, double> sum_street_volumes_ml(const json& summary) {
  std::map<std::string, double> volumes_ml;
  if (!summary.is_null()) {
    volumes_ml = summary.at("water").at("floods_ml").get<decltype(volumes_ml)>();
    for (const auto& [node, volume_ml] : summary["water"].value("peak_ponds_ml", decltype(volumes_ml)())) {
      volumes_ml[node] += volume_ml;
    }
  }
  return volumes_ml;
}

class Judge {
 public:
  Judge(const json& run, const json& passive)
      : run_(run),
        passive_(passive),
        inflow_m3_(get_metric(passive.is_null() ? run : passive, "/water/inflow_ml") / kMlPerM3) {}

  HarmCheck check_added_volume(const char* name, const char* noun, const char* pointer,
                               double fraction) const {
    const double added_m3 = (get_metric(run_, pointer) - get_metric(passive_, pointer)) / kMlPerM3;
    return make_volume_check(name, noun, added_m3, fraction * inflow_m3_);
  }

  HarmCheck check_storage() const {
    return check_added_volume("storage", "final storage", "/water/final_storage_ml",
                              kMaxAddedStorageFraction);
  }

  HarmCheck check_dry_overflow() const {
    const char* pointer = "/control/dry_weather_overflow_ml";
    const double passive_ml = get_metric(passive_, pointer);
    return make_volume_check("dry-overflow", "dry-weather overflow",
                             (get_metric(run_, pointer) - passive_ml) / kMlPerM3,
                             std::clamp(kMaxAddedDryOverflowFraction * passive_ml / kMlPerM3,
                                        kMinDryOverflowLimitM3, kMinFloodLimitM3));
  }

  // A fall at one node offsets no rise at another.
  HarmCheck check_flooding() const {
    double added_ml = 0;
    std::pair<double, std::string> worst;
    std::map<std::string, double> passive_ml = sum_street_volumes_ml(passive_);
    for (const auto& [node, volume_ml] : sum_street_volumes_ml(run_)) {
      const double rise_ml = volume_ml - passive_ml[node];
      added_ml += std::max(0.0, rise_ml);
      worst = rise_ml > worst.first ? std::pair(rise_ml, node) : worst;
    }
    HarmCheck check = make_volume_check(
        "flooding", worst.first > 0 ? "flooding, most at " + worst.second : "flooding", added_ml / kMlPerM3,
        std::max(kMaxAddedFloodFraction * inflow_m3_, kMinFloodLimitM3));
    check.node = worst.second;
    return check;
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
  double inflow_m3_;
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
  for (const char* missing_runs : {kConservingRuns, kRunsWithoutOrders}) {
    append_undecided(missing_runs, missing_runs);
  }
  return text.empty() ? "none" : text;
}

void HarmVerdict::merge(const HarmVerdict& other, const std::string& storm) {
  const auto get_rank = [](const HarmCheck& check) {
    return std::pair(check.status, check.value - check.limit);
  };
  for (HarmCheck check : other.checks) {
    check.storm = storm;
    const auto own = std::ranges::find(checks, check.name, &HarmCheck::name);
    if (own == checks.end()) {
      checks.push_back(std::move(check));
    } else if (get_rank(check) > get_rank(*own)) {
      *own = std::move(check);
    }
  }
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
      {judge.check_flooding(),
       judge.check_added_volume("river-spill", "river spill", "/water/river_spill_ml",
                                kMaxAddedRiverFraction),
       judge.check_dry_overflow(), judge.check_pump_starts(start_limit),
       judge.check_gate_wear("gate-reversals", " gate reversals", "/control/max_gate_reversals_per_hour",
                             kMaxGateReversalsPerHour),
       judge.check_gate_wear("gate-duty", "% gate duty", "/control/max_gate_duty_fraction",
                             kMaxGateDutyFraction, 100)}};
  if (runs.run.at("water").contains("continuity_error_percent")) {
    verdict.checks.push_back(check_continuity(runs));
  }
  if (runs.run.at("run").at("policy") != "mesh") {
    return verdict;
  }
  HarmCheck& storage = verdict.checks.emplace_back(judge.check_storage());
  if (storage.status == HarmStatus::kHarm && runs.longer_run.is_null()) {
    storage.status = HarmStatus::kUndecided;
    verdict.needs_longer_runs = true;
  } else if (storage.status == HarmStatus::kHarm) {
    storage = Judge(runs.longer_run, runs.longer_passive).check_storage();
    storage.text += fmt::format(" in runs that last {} h longer", kExtraDrainHours);
  }
  return verdict;
}

void to_json(nlohmann::ordered_json& json, const HarmVerdict& verdict) {
  const auto get_name = [](HarmStatus status) { return kStatusNames[static_cast<size_t>(status)]; };
  json = {{"status", get_name(verdict.get_status())},
          {"text", verdict.format_text()},
          {"extra_drain_h", verdict.needs_longer_runs ? kExtraDrainHours : 0},
          {"checks", nlohmann::ordered_json::array()}};
  for (const HarmCheck& check : verdict.checks) {
    json["checks"].push_back({{"name", check.name},
                              {"status", get_name(check.status)},
                              {"value", check.value},
                              {"limit", check.limit},
                              {"node", check.node},
                              {"storm", check.storm},
                              {"text", check.text}});
  }
}

}  // namespace stormmesh
