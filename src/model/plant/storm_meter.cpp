#include "model/plant/storm_meter.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "model/city/ponding.h"

namespace stormmesh {
namespace {

constexpr int64_t kLedgerPeriodMs = 60'000;

}  // namespace

StormMeter::StormMeter(const City& city, const Hydraulics& hydraulics)
    : city_(city), hydraulics_(hydraulics), periods_(list_storm_periods(city.model)) {
  for (uint32_t node = 0; node < city.model.nodes.size() && city.model.options.allows_ponding; ++node) {
    if (city.model.nodes[node].ponded_area_m2 > 0 && city.discharge_classes[node] == DischargeClass::kFlood) {
      pond_nodes_.push_back(node);
    }
  }
  state_.storms.resize(1);
  state_.start_outflows_ml.resize(city.model.nodes.size());
  state_.peak_depths_m.resize(pond_nodes_.size());
}

void StormMeter::record_period() {
  const NodeDepths depths_m = hydraulics_.get_node_depths_m();
  for (size_t index = 0; index < pond_nodes_.size(); ++index) {
    state_.peak_depths_m[index] = std::max(state_.peak_depths_m[index], depths_m[pond_nodes_[index]]);
  }
}

void StormMeter::record_ledger(int64_t time_ms, const WaterLedger& ledger) {
  state_.has_missed_ledger |= time_ms - std::exchange(state_.time_ms, time_ms) > kLedgerPeriodMs;
  const WaterLedger previous = std::exchange(state_.ledger, ledger);
  const size_t index = state_.storms.size() - 1;
  StormTotals& storm = state_.storms.back();
  storm.inflow_ml += time_ms <= periods_[index].inflow_end_ms ? ledger.inflow_ml - previous.inflow_ml : 0;
  storm.river_spill_ml += ledger.river_spill_ml - previous.river_spill_ml;
  if (index + 1 < periods_.size() && time_ms >= periods_[index + 1].start_ms) {
    storm.floods = list_current_floods();
    std::ranges::copy(hydraulics_.get_node_outflows_ml(), state_.start_outflows_ml.begin());
    std::ranges::fill(state_.peak_depths_m, 0);
    state_.storms.push_back({.start_ms = periods_[index + 1].start_ms});
  }
}

std::vector<StormTotals> StormMeter::list_storms() const {
  if (state_.has_missed_ledger) {
    return {};
  }
  std::vector<StormTotals> storms = state_.storms;
  storms.back().floods = list_current_floods();
  return storms;
}

void StormMeter::set_state(State state) {
  if (state.storms.empty() || state.storms.size() > periods_.size() ||
      state.start_outflows_ml.size() != city_.model.nodes.size() ||
      state.peak_depths_m.size() != pond_nodes_.size()) {
    throw std::runtime_error("the saved plant state has other storms or nodes");
  }
  state_ = std::move(state);
}

std::vector<NodeFlood> StormMeter::list_current_floods() const {
  const std::span<const int64_t> outflows_ml = hydraulics_.get_node_outflows_ml();
  std::vector<NodeFlood> floods;
  for (uint32_t node = 0, pond = 0; node < outflows_ml.size(); ++node) {
    NodeFlood flood{node, outflows_ml[node] - state_.start_outflows_ml[node]};
    if (pond < pond_nodes_.size() && pond_nodes_[pond] == node) {
      flood.peak_pond_ml = std::llround(
          1e6 * compute_ponded_volume_m3(city_.model, city_.model.nodes[node], state_.peak_depths_m[pond++]));
    }
    if (city_.discharge_classes[node] == DischargeClass::kFlood &&
        (flood.flood_ml > 0 || flood.peak_pond_ml > 0)) {
      floods.push_back(flood);
    }
  }
  return floods;
}

}  // namespace stormmesh
