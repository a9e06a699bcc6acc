#include "analysis/study/study_answers.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "analysis/harm/storm_pairs.h"
#include "analysis/harm/verdict.h"
#include "analysis/study/equivalent_tanks.h"

namespace stormmesh {
namespace {

// Less street water than this at a node, in one storm, does not count as a flood.
constexpr double kMinFloodMl = 1e6;

PageJson describe_policy(const RecordTotals& totals) {
  nlohmann::json water = totals.summary["water"];
  water["ponded_ml"] = std::llround(sum_ponded_ml(totals.summary));
  water.erase("floods_ml");
  water.erase("peak_ponds_ml");
  nlohmann::json years = totals.summary["years"];
  for (nlohmann::json& year : years) {
    year.erase("outfalls");
  }
  const auto describe_row = [](const AnnualSpill& row) {
    return PageJson{{"year", row.year},
                    {"outfall", row.outfall},
                    {"volume_m3", row.volume_m3},
                    {"duration_h", row.duration_h},
                    {"count_12_24", row.count_12_24}};
  };
  return {{"water", water},
          {"control", totals.summary["control"]},
          {"promises", totals.promises},
          {"max_segment_imbalance_ml", totals.max_segment_imbalance_ml},
          {"cuts",
           {{"count", totals.mismatch.cut_count},
            {"joined_count", totals.mismatch.joined_count},
            {"net_mismatch_ml", totals.mismatch.net_ml},
            {"absolute_mismatch_ml", totals.mismatch.absolute_ml},
            {"largest_mismatch_ml", totals.mismatch.largest_ml}}},
          {"captured_fraction",
           compute_captured_fraction(water["river_spill_ml"].get<double>() + water["flood_ml"].get<double>(),
                                     totals.summary["control"]["wet_weather_inflow_ml"])},
          {"years", years},
          {"annual", describe_each(totals.annual_spills, describe_row)}};
}

PageJson describe_volumes(const StormVolumes& volumes) {
  double street_ml = 0;
  for (const auto& [node, volume_ml] : volumes.street_ml) {
    street_ml += volume_ml;
  }
  return {{"river_spill_ml", volumes.river_spill_ml}, {"street_ml", street_ml}};
}

PageJson describe_storm(const StormHarm& storm) {
  PageJson harms = PageJson::array();
  for (const HarmCheck* check : {&storm.flooding, &storm.river_spill}) {
    if (check->status != HarmStatus::kNone) {
      harms.push_back(check->text);
    }
  }
  return {{"start_s", storm.volumes.start_s},
          {"inflow_ml", storm.volumes.inflow_ml},
          {"passive", describe_volumes(storm.volumes.passive)},
          {"mesh", describe_volumes(storm.volumes.run)},
          {"added_flood_m3", storm.flooding.value},
          {"harms", harms}};
}

PageJson describe_flooded_nodes(std::span<const StormHarm> storms) {
  struct Floods {
    int64_t storm_count = 0;
    double street_ml = 0;
  };
  std::map<std::string, std::array<Floods, 2>> nodes;
  for (const StormHarm& storm : storms) {
    for (size_t index = 0; const StormVolumes* volumes : {&storm.volumes.passive, &storm.volumes.run}) {
      for (const auto& [node, street_ml] : volumes->street_ml) {
        nodes[node][index].storm_count += street_ml >= kMinFloodMl ? 1 : 0;
        nodes[node][index].street_ml += street_ml;
      }
      ++index;
    }
  }
  std::erase_if(
      nodes, [](const auto& node) { return node.second[0].storm_count + node.second[1].storm_count == 0; });
  return describe_each(nodes, [](const auto& node) {
    const auto describe = [](const Floods& floods) {
      return PageJson{{"storm_count", floods.storm_count}, {"street_ml", floods.street_ml}};
    };
    return PageJson{
        {"name", node.first}, {"passive", describe(node.second[0])}, {"mesh", describe(node.second[1])}};
  });
}

int64_t get_volume_ml(const PageJson& policy, const char* key) { return policy["water"][key]; }

std::string format_volume_m3(double volume_ml) {
  const int64_t volume_m3 = std::llround(volume_ml / 1e6);
  return fmt::format("{}{}", volume_m3 < 0 ? "-" : "", fmt::group_digits(std::abs(volume_m3)));
}

}  // namespace

PageJson describe_study_answers(const City& city, const RecordTotals& passive, const RecordTotals& mesh) {
  const std::vector<StormHarm> storms = judge_storms(mesh.summary, passive.summary);
  const int64_t saving_ml = passive.summary["water"]["river_spill_ml"].get<int64_t>() -
                            mesh.summary["water"]["river_spill_ml"].get<int64_t>();
  const auto describe_actuator = [&](const auto& entry) {
    const Link& link = city.model.links[entry.first];
    return PageJson{{"name", link.name},
                    {"is_pump", link.kind == LinkKind::kPump},
                    {"passive", entry.second},
                    {"mesh", mesh.start_counts.at(entry.first)}};
  };
  const auto describe_tank = [&](const auto& entry) {
    return PageJson{{"outfall", city.model.nodes[entry.first].name}, {"volume_ml", entry.second}};
  };
  return {{"policies", {{"passive", describe_policy(passive)}, {"mesh", describe_policy(mesh)}}},
          {"storms", describe_each(storms, describe_storm)},
          {"min_flood_ml", kMinFloodMl},
          {"flooded_nodes", describe_flooded_nodes(storms)},
          {"actuators", describe_each(passive.start_counts, describe_actuator)},
          {"equivalent_tanks",
           describe_each(size_equivalent_tanks(passive.event_volumes_ml, saving_ml), describe_tank)}};
}

std::string format_study_text(const PageJson& study) {
  const PageJson& passive = study["policies"]["passive"];
  const PageJson& mesh = study["policies"]["mesh"];
  std::string text = fmt::format(
      "{:.1f} days, {} storm{}\n\n{:<36}{:>14}{:>14}\n", study["duration_s"].get<double>() / 86'400,
      study["storm_count"].get<int64_t>(), study["storm_count"] == 1 ? "" : "s", "", "passive", "mesh");
  const auto append_row = [&](std::string_view label, const auto& format_cell) {
    text += fmt::format("{:<36}{:>14}{:>14}\n", label, format_cell(passive), format_cell(mesh));
  };
  const auto append_volumes = [&](std::string_view label, const char* pointer) {
    append_row(label, [&](const PageJson& policy) {
      return format_volume_m3(policy[PageJson::json_pointer(pointer)]);
    });
  };
  append_volumes("river spill, m3", "/water/river_spill_ml");
  append_row("street flooding, m3", [](const PageJson& policy) {
    return format_volume_m3(get_volume_ml(policy, "flood_ml") + get_volume_ml(policy, "ponded_ml"));
  });
  append_row("12/24 count", [](const PageJson& policy) {
    double count = 0;
    for (const PageJson& row : policy["annual"]) {
      count += row["count_12_24"].get<double>();
    }
    return count;
  });
  append_row("segments", [](const PageJson& policy) { return policy["cuts"]["count"].get<int64_t>() + 1; });
  for (const auto& [name, promise] : mesh["promises"].items()) {
    append_row(name + " in each segment", [&name = name](const PageJson& policy) {
      return policy["promises"][name]["verdict"].get<std::string>();
    });
  }
  append_volumes("mismatch at cuts, net, m3", "/cuts/net_mismatch_ml");
  append_volumes("mismatch at cuts, absolute sum, m3", "/cuts/absolute_mismatch_ml");
  const int64_t passive_ml = get_volume_ml(passive, "river_spill_ml");
  if (const int64_t saving_ml = passive_ml - get_volume_ml(mesh, "river_spill_ml"); saving_ml > 0) {
    double tank_ml = 0;
    for (const PageJson& tank : study["equivalent_tanks"]) {
      tank_ml += tank["volume_ml"].get<double>();
    }
    text +=
        fmt::format("\nControl saves {} m3 of river spill ({:.1f}%), as would {} m3 of tanks.",
                    format_volume_m3(saving_ml), 100.0 * saving_ml / passive_ml, format_volume_m3(tank_ml));
  }
  std::set<std::string> outfalls;
  for (const PageJson& rise : study["harm"]["outfall_rises"]) {
    outfalls.insert(rise["outfall"]);
  }
  return text + fmt::format("\nHarm: {}\nOutfalls that spill more, or more often, in some year: {}\n",
                            study["harm"]["text"].get<std::string>(), outfalls.size());
}

}  // namespace stormmesh
