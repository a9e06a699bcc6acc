#include "analysis/replay/replay_answers.h"

#include <fmt/format.h>

#include <cmath>

#include "analysis/replay/level_fit.h"
#include "analysis/replay/qualifications.h"
#include "model/city/text.h"
#include "model/plant/city_totals.h"
#include "platform/configuration/site_config_fields.h"

namespace stormmesh {
namespace {

constexpr int kReplayFormatVersion = 2;

std::string format_m3(double volume_ml) {
  return fmt::format("{} m3", fmt::group_digits(std::llround(std::abs(volume_ml) / 1e6)));
}

double compute_mean(std::span<const ReplayOutcome> outcomes, const auto& get_value) {
  double sum = 0;
  for (const ReplayOutcome& outcome : outcomes) {
    sum += static_cast<double>(get_value(outcome));
  }
  return sum / static_cast<double>(outcomes.size());
}

PageJson describe_case(const City& city, std::span<const ReplayOutcome> outcomes) {
  const auto sum_outflows = [&](const ReplayOutcome& outcome) {
    WaterLedger ledger;
    add_outflows(city, outcome.outflows_ml, ledger);
    return ledger;
  };
  const auto get_spill_ml = [&](const ReplayOutcome& outcome) {
    return sum_outflows(outcome).river_spill_ml;
  };
  return {
      {"river_spill_ml", compute_mean(outcomes, get_spill_ml)},
      {"seed_river_spills_ml", describe_each(outcomes, get_spill_ml)},
      {"flood_ml",
       compute_mean(outcomes, [&](const ReplayOutcome& outcome) { return sum_outflows(outcome).flood_ml; })},
      {"ponded_ml", compute_mean(outcomes, std::mem_fn(&ReplayOutcome::ponded_ml))},
      {"final_storage_ml", compute_mean(outcomes, std::mem_fn(&ReplayOutcome::final_storage_ml))}};
}

PageJson describe_outfalls(const RecordedPeriod& period, const City& city, const ReplayOutcomes& outcomes) {
  const NameIndex names(city.model.nodes);
  std::map<uint32_t, MeteredSpill> metered_spills;
  for (const auto& [name, spill] : period.spills) {
    metered_spills[names.find_index(name).value_or(kNoIndex)] = spill;
  }
  PageJson outfalls = PageJson::array();
  for (uint32_t node = 0; node < city.model.nodes.size(); ++node) {
    if (!is_river(city.discharge_classes[node])) {
      continue;
    }
    const auto get_volume_ml = [node](const ReplayOutcome& outcome) { return outcome.outflows_ml[node]; };
    const MeteredSpill& metered = metered_spills[node];
    outfalls.push_back({{"name", city.model.nodes[node].name},
                        {"passive_ml", compute_mean(outcomes.passive, get_volume_ml)},
                        {"operated_ml", compute_mean(outcomes.operated, get_volume_ml)},
                        {"mesh_ml", compute_mean(outcomes.mesh, get_volume_ml)},
                        {"metered_ml", metered.volume_ml},
                        {"is_metered_in_full", metered.is_complete}});
  }
  return outfalls;
}

// By site. Below the depth at which its first pump starts, a well's level is a matter of the cycle's phase.
std::vector<double> list_cycle_depths_m(const City& city) {
  std::vector<double> depths_m(city.sites.size());
  for (const Link& link : city.model.links) {
    if (const SiteIndex site = city.site_by_node[link.from_node];
        link.kind == LinkKind::kPump && link.pump.startup_depth_m > 0 && site != kNoSiteIndex) {
      depths_m[site] = depths_m[site] > 0 ? std::min(depths_m[site], link.pump.startup_depth_m)
                                          : link.pump.startup_depth_m;
    }
  }
  return depths_m;
}

PageJson describe_fit(const LevelFit& fit) {
  if (fit.get_sample_count() == 0) {
    return nullptr;
  }
  const std::optional<double> efficiency = fit.compute_efficiency();
  return {{"sample_count", fit.get_sample_count()},
          {"efficiency", efficiency ? PageJson(*efficiency) : PageJson()},
          {"rms_error_m", fit.compute_rms_error_m()},
          {"mean_error_m", fit.compute_mean_error_m()},
          {"peak_error_m", fit.compute_peak_error_m()},
          {"is_poor", fit.is_poor()}};
}

PageJson describe_sites(const ReplayModel& model, const ReplayOutcome& operated) {
  const std::vector<double> cycle_depths_m = list_cycle_depths_m(model.city);
  std::vector<LevelFit> fits(model.city.sites.size());
  for (size_t index = 0; const LevelSample& sample : model.levels) {
    fits[sample.site].add_sample(
        std::max<double>(sample.depth_m, cycle_depths_m[sample.site]),
        std::max<double>(operated.sampled_depths_m.at(index++), cycle_depths_m[sample.site]));
  }
  PageJson sites = PageJson::array();
  for (size_t site = 0; site < fits.size(); ++site) {
    const OperatedMode& mode = model.modes[site];
    sites.push_back(
        {{"name", model.city.sites[site].name},
         {"mode", mode.mode ? PageJson(list_enumerator_names(*mode.mode).at(static_cast<size_t>(*mode.mode)))
                            : PageJson()},
         {"has_interruption", mode.has_interruption},
         {"fit", describe_fit(fits[site])}});
  }
  return sites;
}

// As in "saved 20 m3 of 100 m3 of river spill (20.0%)".
std::string describe_saving(double passive_ml, double controlled_ml) {
  return controlled_ml > passive_ml
             ? fmt::format("added {} to {} of river spill", format_m3(controlled_ml - passive_ml),
                           format_m3(passive_ml))
             : fmt::format("saved {} of {} of river spill ({:.1f}%)", format_m3(passive_ml - controlled_ml),
                           format_m3(passive_ml),
                           passive_ml > 0 ? 100 * (1 - controlled_ml / passive_ml) : 0);
}

std::string describe_answer(const PageJson& cases, const ReplayOutcomes& outcomes) {
  const auto describe = [&](const char* name) {
    return describe_saving(cases["passive"]["river_spill_ml"], cases[name]["river_spill_ml"]);
  };
  if (outcomes.controlled_site_count == 0) {
    return "No site was in control. Control would have " + describe("mesh");
  }
  return "Control " + describe("operated") +
         (outcomes.controlled_site_count < outcomes.commandable_site_count
              ? fmt::format(" at {} sites. At all {} it would have {}", outcomes.controlled_site_count,
                            outcomes.commandable_site_count, describe("mesh"))
              : "");
}

}  // namespace

PageJson describe_replay(const RecordedPeriod& period, const ReplayModel& model,
                         const ReplayOutcomes& outcomes) {
  const PageJson cases{{"passive", describe_case(model.city, outcomes.passive)},
                       {"operated", describe_case(model.city, outcomes.operated)},
                       {"mesh", describe_case(model.city, outcomes.mesh)}};
  const auto describe_gauge = [](const RecordedGauge& gauge) {
    return PageJson{{"site", gauge.site}, {"depth_mm", gauge.depth_mm}, {"gap_s", gauge.gap_ms / 1000}};
  };
  PageJson replay{{"format_version", kReplayFormatVersion},
                  {"start_unix_s", period.start_unix_s},
                  {"duration_s", period.duration_ms / 1000},
                  {"answer", describe_answer(cases, outcomes)},
                  {"qualifications", nullptr},
                  {"controlled_site_count", outcomes.controlled_site_count},
                  {"commandable_site_count", outcomes.commandable_site_count},
                  {"cases", cases},
                  {"outfalls", describe_outfalls(period, model.city, outcomes)},
                  {"gauges", describe_each(model.gauges, describe_gauge)},
                  {"unmeasured_gauges", model.unmeasured_gauges},
                  {"expired_series", model.expired_series},
                  {"missing_assets", model.missing_assets},
                  {"sites", describe_sites(model, outcomes.operated.front())}};
  replay["qualifications"] = list_qualifications(replay);
  return replay;
}

PageJson describe_replay_series(const ReplayModel& model, const ReplayOutcomes& outcomes) {
  constexpr int32_t kNoReading = -1;
  const FrameGrid& grid = outcomes.grid;
  std::vector<int32_t> measured_mm(model.city.sites.size() * grid.frame_count, kNoReading);
  for (const LevelSample& sample : model.levels) {
    int32_t& peak_mm = measured_mm[grid.find_value_index(sample.site, sample.time_ms)];
    peak_mm = std::max({peak_mm, 0, static_cast<int32_t>(std::lround(1000 * sample.depth_m))});
  }
  const MeanRain rain(model.city.model);
  std::vector<float> rain_mm_per_h;
  for (int64_t frame = 0; frame < grid.frame_count; ++frame) {
    const double start_s = static_cast<double>(kReplayLeadMs + frame * grid.frame_ms) / 1000;
    rain_mm_per_h.push_back(
        rain.compute_mm_per_h(start_s, start_s + static_cast<double>(grid.frame_ms) / 1000));
  }
  return {{"frame_s", grid.frame_ms / 1000},
          {"rain_mm_per_h", rain_mm_per_h},
          {"measured", encode_column(measured_mm)},
          {"passive", encode_column(outcomes.passive.front().peak_depths_mm)},
          {"operated", encode_column(outcomes.operated.front().peak_depths_mm)},
          {"mesh", encode_column(outcomes.mesh.front().peak_depths_mm)}};
}

std::string format_replay_text(const PageJson& replay) {
  std::string text = fmt::format("{}.\n", replay["answer"].get<std::string>());
  for (const PageJson& qualification : replay["qualifications"]) {
    text += fmt::format("Qualified: {}\n", qualification["text"].get<std::string>());
  }
  const auto good_count = std::ranges::count_if(replay["sites"], [](const PageJson& site) {
    return !site["fit"].is_null() && site["fit"]["is_poor"] == false;
  });
  return text + fmt::format("The model fits the measured level at {} of {} sites.\n", good_count,
                            replay["sites"].size());
}

}  // namespace stormmesh
