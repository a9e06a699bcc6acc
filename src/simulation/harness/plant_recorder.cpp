#include "simulation/harness/plant_recorder.h"

#include <utility>

#include "model/city/ponding.h"
#include "simulation/harness/result_tables.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

// A resumed plant produces the rows after its checkpoint again. The stored ones were not synced, and after
// a power loss some of them may read as zeros.
template <typename Row>
void store_rows(EvidenceWriter<Row>& writer, const RowBatch<Row>& batch) {
  if (writer.get_row_count() > batch.first_index) {
    writer.truncate_rows(batch.first_index);
  }
  writer.append(batch.rows);
}

StormSummary summarise_storm(const Model& model, const StormTotals& storm) {
  StormSummary summary{storm.start_ms, storm.inflow_ml, storm.river_spill_ml};
  for (const NodeFlood& flood : storm.floods) {
    const std::string& name = model.nodes.at(flood.node).name;
    if (flood.flood_ml > 0) {
      summary.floods.push_back({name, DischargeClass::kFlood, flood.flood_ml});
    }
    if (flood.peak_pond_ml > 0) {
      summary.ponds.push_back({name, DischargeClass::kFlood, flood.peak_pond_ml});
    }
  }
  return summary;
}

}  // namespace

std::unique_ptr<Plant> make_plant(const City& city, const RunOptions& options,
                                  std::span<const SiteIndex> site_order) {
  const PlantUse use = options.policy == Policy::kPassive ? PlantUse::kPassive : PlantUse::kControlled;
  return std::make_unique<Plant>(city, make_hydraulics(city, options.plant, use), site_order);
}

PlantRecorder::PlantRecorder(const std::filesystem::path& run_directory, const City& city)
    : run_directory_(run_directory),
      city_(city),
      actuations_(run_directory),
      holding_back_(run_directory),
      releases_(run_directory),
      ledger_(run_directory),
      depths_(run_directory),
      runoff_(run_directory),
      gauge_errors_(run_directory),
      time_series_(run_directory, city) {}

void PlantRecorder::record(Plant& plant, MeshSnapshot mesh) {
  const PlantEvidence evidence = plant.take_evidence();
  store_rows(actuations_, evidence.actuations);
  store_rows(holding_back_, evidence.holding_back);
  store_rows(releases_, evidence.releases);
  store_rows(ledger_, evidence.ledger);
  store_rows(depths_, evidence.depths);
  store_rows(runoff_, evidence.runoff);
  store_rows(gauge_errors_, evidence.gauge_errors);
  if (is_frame_due(plant.get_time_ms())) {
    time_series_.append(plant.get_time_ms(), plant.get_hydraulics(), std::move(mesh));
  }
  if (plant.is_finished()) {
    write_result_tables(run_directory_, city_, plant);
  }
}

void PlantRecorder::flush() {
  actuations_.flush();
  holding_back_.flush();
  releases_.flush();
  ledger_.flush();
  depths_.flush();
  runoff_.flush();
  gauge_errors_.flush();
}

void PlantRecorder::sync() {
  actuations_.sync();
  holding_back_.sync();
  releases_.sync();
  ledger_.sync();
  depths_.sync();
  runoff_.sync();
  gauge_errors_.sync();
}

RunSummary summarise_plant(const City& city, const RunOptions& options, const Plant& plant) {
  const Hydraulics& hydraulics = plant.get_hydraulics();
  RunSummary summary{.policy = options.policy,
                     .plant = options.plant,
                     .seed = city.scenario.seed,
                     .forcing_checksum = compute_forcing_checksum(city.model),
                     .checksums = compute_scenario_checksums(city, city.model.options.duration_s),
                     .ledger = hydraulics.compute_ledger(),
                     .continuity_error = hydraulics.compute_continuity_error(),
                     .years = plant.get_spill_meter().get_years(),
                     .plant_statistics = plant.compute_statistics(),
                     .simulated_s = city.model.options.duration_s};
  if (const double end_s = summary.simulated_s - kExtraDrainHours * 3600; end_s > 0) {
    summary.checksums_before_drain = compute_scenario_checksums(city, end_s);
  }
  const std::span<const int64_t> outflows_ml = hydraulics.get_node_outflows_ml();
  for (size_t node = 0; node < city.model.nodes.size(); ++node) {
    if (city.discharge_classes[node] != DischargeClass::kFlood) {
      summary.outfalls.push_back(
          {city.model.nodes[node].name, city.discharge_classes[node], outflows_ml[node]});
    } else if (outflows_ml[node] > 0) {
      summary.floods.push_back({city.model.nodes[node].name, DischargeClass::kFlood, outflows_ml[node]});
    }
    const double ponded_m3 = compute_ponded_volume_m3(city.model, city.model.nodes[node],
                                                      plant.get_node_history().get_peak_depth_m(node));
    if (ponded_m3 > 0 && city.discharge_classes[node] == DischargeClass::kFlood) {
      summary.ponds.push_back(
          {city.model.nodes[node].name, DischargeClass::kFlood, std::llround(1e6 * ponded_m3)});
    }
  }
  for (const StormTotals& storm : plant.get_storm_meter().list_storms()) {
    summary.storms.push_back(summarise_storm(city.model, storm));
  }
  for (const SpillMeter::OutfallYear& year : plant.get_spill_meter().get_outfall_years()) {
    if (year.volume_ml > 0) {
      summary.outfall_years.push_back(
          {year.year, city.model.nodes[year.node].name, year.volume_ml, year.count_12_24});
    }
  }
  summary.pump_starts_per_hour_limit = city.scenario.limits.pump_starts_per_hour;
  for (const AssetLimitsOverride& asset : city.scenario.asset_limits) {
    summary.pump_starts_per_hour_limit =
        std::max<double>(summary.pump_starts_per_hour_limit, asset.limits.pump_starts_per_hour);
  }
  return summary;
}

}  // namespace stormmesh
