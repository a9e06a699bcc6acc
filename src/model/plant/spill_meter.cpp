#include "model/plant/spill_meter.h"

#include <chrono>
#include <cmath>
#include <utility>

namespace stormmesh {
namespace {

// An event counts if it exceeds this volume.
constexpr int64_t kEventThresholdMl = 50'000'000;

std::vector<SpillMeter::CityYear> list_years(const ModelOptions& options) {
  using namespace std::chrono;
  const sys_seconds start{seconds(options.start_unix_s)};
  std::vector<SpillMeter::CityYear> years;
  year current = year_month_day(floor<days>(start)).year();
  do {
    const int number = static_cast<int>(current++);
    years.push_back({number, milliseconds(sys_days(current / January / 1) - start).count()});
  } while (years.back().end_ms < std::llround(options.duration_s * 1000));
  return years;
}

}  // namespace

SpillMeter::SpillMeter(const City& city, DischargeObserver observe_discharge)
    : city_(city),
      observe_discharge_(std::move(observe_discharge)),
      outfall_by_node_(city.model.nodes.size(), kNoIndex),
      outflows_ml_(city.model.nodes.size()),
      years_(list_years(city.model.options)) {
  std::vector<uint32_t> nodes;
  for (uint32_t node = 0; node < outfall_by_node_.size(); ++node) {
    if (is_river(city.discharge_classes[node])) {
      outfall_by_node_[node] = nodes.size();
      nodes.push_back(node);
    }
  }
  outfalls_.resize(nodes.size());
  for (const CityYear& year : years_) {
    for (const uint32_t node : nodes) {
      outfall_years_.push_back({static_cast<int32_t>(year.year), node});
    }
  }
}

void SpillMeter::record_period(int64_t start_ms, int64_t end_ms, const Hydraulics& hydraulics) {
  if (start_ms >= years_[year_index_].end_ms) {
    ++year_index_;
  }
  const std::span<const int64_t> outflows_ml = hydraulics.get_node_outflows_ml();
  for (const uint32_t node : hydraulics.get_discharging_nodes()) {
    const int64_t volume_ml = outflows_ml[node] - std::exchange(outflows_ml_[node], outflows_ml[node]);
    if (volume_ml == 0 || !is_spill(city_.discharge_classes[node])) {
      continue;
    }
    years_[year_index_].spill_ml += volume_ml;
    if (outfall_by_node_[node] != kNoIndex) {
      record_discharge(outfall_by_node_[node], start_ms, end_ms, volume_ml);
    }
  }
  count_discharges(end_ms);
}

void SpillMeter::count_discharges(int64_t now_ms) {
  const bool ends_period =
      now_ms % kFlowPeriodMs == 0 || static_cast<double>(now_ms) >= city_.model.options.duration_s * 1000;
  for (size_t index = 0; index < outfalls_.size(); ++index) {
    if (outfalls_[index].uncounted_ml > 0 && (ends_period || outfalls_[index].last_discharge_ms < now_ms)) {
      count_discharge(index);
    }
  }
}

void SpillMeter::count_discharge(size_t outfall_index) {
  Outfall& outfall = outfalls_[outfall_index];
  OutfallYear& year = outfall_years_[year_index_ * outfalls_.size() + outfall_index];
  const Discharge discharge{year.year, year.node, outfall.uncounted_start_ms, outfall.last_discharge_ms,
                            std::exchange(outfall.uncounted_ml, 0)};
  const bool is_counted = is_counted_flow(discharge.volume_ml, discharge.end_ms - discharge.start_ms);
  if (is_counted) {
    year.count_12_24 += outfall.counter.count_discharge(discharge.start_ms, discharge.end_ms);
  }
  if (observe_discharge_) {
    observe_discharge_(discharge, is_counted);
  }
}

void SpillMeter::record_discharge(uint32_t outfall_index, int64_t start_ms, int64_t end_ms,
                                  int64_t volume_ml) {
  Outfall& outfall = outfalls_[outfall_index];
  OutfallYear& year = outfall_years_[year_index_ * outfalls_.size() + outfall_index];
  year.volume_ml += volume_ml;
  year.duration_ms += end_ms - start_ms;
  const bool starts_spill = start_ms > outfall.last_discharge_ms;
  outfall.uncounted_start_ms = outfall.uncounted_ml > 0 ? outfall.uncounted_start_ms : start_ms;
  outfall.uncounted_ml += volume_ml;

  const int64_t previous_ml =
      start_ms - outfall.last_discharge_ms < kSpillEventGapMs ? outfall.event_volume_ml : 0;
  outfall.event_volume_ml = previous_ml + volume_ml;
  outfall.last_discharge_ms = end_ms;
  if (previous_ml <= kEventThresholdMl && outfall.event_volume_ml > kEventThresholdMl) {
    ++event_count_;
  }
  if (starts_spill) {
    count_discharge(outfall_index);
  }
}

void SpillMeter::add_statistics(PlantStatistics& statistics) const {
  statistics.spill_event_count = event_count_;
  for (const OutfallYear& year : outfall_years_) {
    statistics.weighted_river_spill_ml +=
        city_.outfall_weights[year.node] * static_cast<double>(year.volume_ml);
  }
  for (const CityYear& year : years_) {
    statistics.wet_weather_inflow_ml += year.wet_weather_inflow_ml;
  }
}

}  // namespace stormmesh
