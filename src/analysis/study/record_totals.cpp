#include "analysis/study/record_totals.h"

#include <algorithm>

#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

using nlohmann::json;

// In ascending severity.
constexpr std::array kVerdicts{"-", "held", "partial", "incomplete", "unfinished", "BROKEN"};

void add_numbers(const json& source, std::initializer_list<const char*> keys, json& total) {
  for (const char* key : keys) {
    total[key] = (total.contains(key) ? total[key].get<int64_t>() : 0) + source.at(key).get<int64_t>();
  }
}

void keep_maxima(const json& source, std::initializer_list<const char*> keys, json& total) {
  for (const char* key : keys) {
    total[key] = std::max(total[key], source.at(key));  // Null is less than any number.
  }
}

// Both have `floods_ml` and `peak_ponds_ml`, by node.
void add_street_water(const json& source, json& total) {
  for (const auto& [node, volume_ml] : source.at("floods_ml").items()) {
    add_numbers(source["floods_ml"], {node.c_str()}, total["floods_ml"]);
  }
  for (const auto& [node, volume_ml] : source.at("peak_ponds_ml").items()) {
    keep_maxima(source["peak_ponds_ml"], {node.c_str()}, total["peak_ponds_ml"]);
  }
}

json make_dry_streets() { return {{"floods_ml", json::object()}, {"peak_ponds_ml", json::object()}}; }

// A segment's first storm is the rest of the record's storm that contains its cut.
void add_storms(const Segment& segment, const json& storms, std::span<const StormPeriod> periods,
                json& totals) {
  for (const json& storm : storms) {
    const int64_t start_ms = segment.start_ms + 1000 * storm.at("start_s").get<int64_t>();
    json& total =
        totals[std::ranges::upper_bound(periods, start_ms, {}, &StormPeriod::start_ms) - 1 - periods.begin()];
    add_numbers(storm, {"inflow_ml", "river_spill_ml"}, total);
    add_street_water(storm, total);
  }
}

void add_promises(const Segment& segment, const json& promises, json& totals) {
  const auto get_rank = [](const json& verdict) {
    return std::ranges::find(kVerdicts, verdict) - kVerdicts.begin();
  };
  for (const auto& [name, promise] : promises.items()) {
    json& total = totals[name];
    if (total.is_null()) {
      total = {{"verdict", kVerdicts.front()}, {"segments", json::array()}};
    }
    add_numbers(promise, {"checked_count", "violation_count"}, total);
    if (get_rank(promise["verdict"]) > get_rank(total["verdict"])) {
      total["verdict"] = promise["verdict"];
    }
    if (get_rank(promise["verdict"]) > get_rank("held")) {
      const json& texts = promise[promise["examples"].empty() ? "missing_evidence" : "examples"];
      total["segments"].push_back({{"name", segment.format_name()},
                                   {"start_s", segment.start_ms / 1000},
                                   {"example", texts.empty() ? json("") : texts.front()}});
    }
  }
}

// The 12/24 blocks and the spill events of each outfall continue from one segment into the next.
class SpillTally {
 public:
  explicit SpillTally(const City& city) : city_(city) {
    const SpillMeter meter(city);
    for (const SpillMeter::OutfallYear& year : meter.get_outfall_years()) {
      outfall_years_[{year.year, year.node}] = year;
    }
    for (const SpillMeter::CityYear& year : meter.get_years()) {
      years_[year.year] = {{"year", year.year}, {"outfalls", json::object()}};
    }
  }

  void add_segment(const SegmentResult& result, RecordTotals& totals) {
    for (const json& year : result.summary.at("years")) {
      add_numbers(year, {"wet_weather_inflow_ml", "spill_ml"}, years_.at(year.at("year")));
    }
    for (const SpillMeter::OutfallYear& year : result.outfall_years) {
      SpillMeter::OutfallYear& total = outfall_years_.at({year.year, year.node});
      total.volume_ml += year.volume_ml;
      total.duration_ms += year.duration_ms;
    }
    for (const SpillMeter::Discharge& discharge : result.counted_discharges) {
      outfall_years_.at({discharge.year, discharge.node}).count_12_24 +=
          outfalls_[discharge.node].counter.count_discharge(discharge.start_ms, discharge.end_ms);
    }
    for (const SpillMeter::Discharge& discharge : result.discharges) {
      std::vector<int64_t>& volumes_ml = totals.event_volumes_ml[discharge.node];
      if (discharge.start_ms - std::exchange(outfalls_[discharge.node].last_end_ms, discharge.end_ms) >=
          kSpillEventGapMs) {
        volumes_ml.push_back(0);
      }
      volumes_ml.back() += discharge.volume_ml;
    }
  }

  void write_years(RecordTotals& totals) {
    for (const auto& [key, year] : outfall_years_) {
      totals.annual_spills.push_back(convert_to_annual_spill(city_, year));
      if (year.volume_ml > 0) {
        // As in summary.json, a name that is not UTF-8 has replacement characters.
        const json name = json::parse(
            json(city_.model.nodes[year.node].name).dump(-1, ' ', false, json::error_handler_t::replace));
        years_[year.year]["outfalls"][name.get<std::string>()] = {{"volume_ml", year.volume_ml},
                                                                  {"count_12_24", year.count_12_24}};
      }
    }
    for (auto& [number, year] : years_) {
      year["captured_fraction"] = compute_captured_fraction(year["spill_ml"], year["wet_weather_inflow_ml"]);
      totals.summary["years"].push_back(year);
    }
  }

 private:
  struct Outfall {
    SpillCounter counter;
    int64_t last_end_ms = kNeverMs;
  };

  const City& city_;
  std::map<int64_t, json> years_;
  std::map<std::pair<int32_t, uint32_t>, SpillMeter::OutfallYear> outfall_years_;  // By year and node.
  std::map<uint32_t, Outfall> outfalls_;                                           // By node.
};

void add_summary(const json& summary, json& total) {
  add_numbers(summary.at("water"),
              {"inflow_ml", "treated_ml", "river_spill_ml", "flood_ml", "other_outflow_ml"}, total["water"]);
  add_street_water(summary["water"], total["water"]);
  total["water"]["final_storage_ml"] = summary["water"].at("final_storage_ml");
  add_numbers(summary.at("control"),
              {"decision_count", "fallback_decision_count", "hardware_trip_count", "gate_move_count",
               "pump_start_count", "over_limit_site_s", "dry_weather_overflow_ml", "wet_weather_inflow_ml"},
              total["control"]);
  keep_maxima(summary["control"],
              {"max_pump_starts_per_hour", "max_gate_reversals_per_hour", "max_gate_duty_fraction",
               "pump_starts_per_hour_limit"},
              total["control"]);
}

void add_cut(int64_t mismatch_ml, CutMismatch& total) {
  ++total.cut_count;
  total.net_ml += mismatch_ml;
  total.absolute_ml += std::abs(mismatch_ml);
  total.largest_ml = std::max(total.largest_ml, std::abs(mismatch_ml));
}

}  // namespace

RecordTotals join_segments(const City& city, std::span<const StormPeriod> periods,
                           std::span<const Segment> segments, const SegmentResults& results) {
  RecordTotals totals;
  json& summary = totals.summary;
  summary["water"] = make_dry_streets();
  summary["water"]["initial_storage_ml"] = results.at(segments.front()).initial_state.storage_ml;
  summary["run"] = {{"policy", get_policy_name(segments.front().policy)},
                    {"start_unix_s", compute_utc_start_s(city)},
                    {"simulated_s", city.model.options.duration_s}};
  for (const StormPeriod& period : periods) {
    json& storm = summary["storms"].emplace_back(make_dry_streets());
    storm.update({{"start_s", period.start_ms / 1000}, {"inflow_ml", 0}, {"river_spill_ml", 0}});
  }
  SpillTally spills(city);
  const SegmentResult* previous = nullptr;
  for (const Segment& segment : segments) {
    const SegmentResult& result = results.at(segment);
    add_summary(result.summary, summary);
    add_storms(segment, result.summary.at("storms"), periods, summary["storms"]);
    add_promises(segment, result.summary.at("promises"), totals.promises);
    spills.add_segment(result, totals);
    for (const auto& [link, start_count] : result.start_counts) {
      totals.start_counts[link] += start_count;
    }
    totals.max_segment_imbalance_ml = std::max(
        totals.max_segment_imbalance_ml, std::abs(result.summary["water"].at("imbalance_ml").get<int64_t>()));
    if (const SegmentResult* earlier = std::exchange(previous, &result)) {
      add_cut(compute_mismatch_ml(*earlier, result), totals.mismatch);
      totals.mismatch.joined_count += segment.source_name.empty() ? 0 : 1;
    }
  }
  summary["water"]["cut_mismatch_ml"] = totals.mismatch.net_ml;
  spills.write_years(totals);
  return totals;
}

}  // namespace stormmesh
