#include "model/plant/native/aquifers.h"

#include <algorithm>
#include <array>

namespace stormmesh::native {
namespace {

// The unsaturated zone keeps this depth and this deficit of moisture, by which the equations divide.
constexpr double kMinUpperDepthM = 3e-4;
constexpr double kMinDeficit = 1e-3;

// One aquifer in one interval. Rates are over the subcatchment's whole area.
struct Conditions {
  double area_m2 = 0;
  double infiltration_mps = 0;
  double node_height_m = 0;
  double conductivity_mps = 0;  // Of the unsaturated zone.
  double percolation_mps = 0;
  double upper_evaporation_mps = 0;
  double lower_evaporation_mps = 0;
};

void set_percolation(const Aquifer& aquifer, Aquifers::State state, Conditions& conditions) {
  const double upper_depth_m = aquifer.surface_height_m - state.height_m;
  const double excess = std::max(state.moisture - aquifer.field_capacity, 0.0);
  conditions.conductivity_mps =
      aquifer.conductivity_mps *
      compute_exponential((state.moisture - aquifer.porosity) * aquifer.conductivity_slope);
  conditions.percolation_mps =
      std::min(conditions.conductivity_mps * (1 + 2 * aquifer.tension_slope_m * excess / upper_depth_m),
               upper_depth_m * excess / kForcingIntervalS);
}

// `used_mps` is the part of `potential_mps` that the surface has taken.
void set_evaporation(const Aquifer& aquifer, Aquifers::State state, double upper_fraction,
                     double potential_mps, double used_mps, Conditions& conditions) {
  const double available_mps = conditions.infiltration_mps > 0 ? 0 : std::max(potential_mps - used_mps, 0.0);
  if (state.moisture > aquifer.wilting_point) {
    conditions.upper_evaporation_mps = std::min(upper_fraction * potential_mps, available_mps);
  }
  if (const double reach_m = aquifer.evaporation_depth_m - (aquifer.surface_height_m - state.height_m);
      reach_m > 0) {
    conditions.lower_evaporation_mps =
        std::min(reach_m / aquifer.evaporation_depth_m * (1 - upper_fraction) * potential_mps,
                 available_mps - conditions.upper_evaporation_mps);
  }
}

struct Outflows {
  double lateral_mps;
  double deep_mps;
};

// The coefficients and the expressions are in the file's units.
Outflows compute_outflows(const Aquifer& aquifer, Aquifers::State state, const Conditions& conditions,
                          const UnitScales& units) {
  const double rate_mps = units.rain_depth_m / 3600;
  const double table = state.height_m / units.length_m;
  const double level = conditions.node_height_m / units.length_m;
  const double threshold = aquifer.threshold_height_m / units.length_m;
  const auto evaluate = [&](const Expression& expression) {
    const std::array values = {table,
                               level,
                               threshold,
                               aquifer.surface_height_m / units.length_m,
                               aquifer.conductivity_mps / rate_mps,
                               conditions.conductivity_mps / rate_mps,
                               state.moisture,
                               aquifer.porosity,
                               conditions.infiltration_mps / rate_mps,
                               conditions.percolation_mps / rate_mps,
                               conditions.area_m2 / units.land_area_m2};
    return expression.evaluate([&](uint32_t index) { return values[index]; });
  };
  double flow = 0;
  if (table > threshold) {
    flow = aquifer.a1 * compute_power(table - threshold, aquifer.b1) -
           aquifer.a2 * (aquifer.b2 == 0 ? 1 : compute_power(level - threshold, aquifer.b2)) +
           aquifer.a3 * table * level;
    flow = aquifer.a3 == 0 ? flow : std::max(flow, 0.0);
  }
  flow += aquifer.added_flow ? evaluate(*aquifer.added_flow) : 0;
  return {flow * units.length_m * units.length_m * units.length_m / units.land_area_m2,
          aquifer.deep_loss ? evaluate(*aquifer.deep_loss) * rate_mps
                            : aquifer.deep_loss_mps * state.height_m / aquifer.surface_height_m};
}

Aquifers::State bound_state(const Aquifer& aquifer, Aquifers::State state) {
  return {std::min(std::max(state.height_m, 0.0), aquifer.surface_height_m - kMinUpperDepthM),
          std::min(std::max(state.moisture, aquifer.wilting_point), aquifer.porosity - kMinDeficit)};
}

double compute_free_depth_m(const Aquifer& aquifer, Aquifers::State state) {
  return (aquifer.surface_height_m - state.height_m) * (aquifer.porosity - state.moisture);
}

}  // namespace

Aquifers::Aquifers(const Model& model, std::span<LandExchange> exchanges) : model_(model) {
  for (const Subcatchment& land : model.subcatchments) {
    open_areas_m2_.push_back(land.get_pervious_area_m2());
  }
  for (const LidUnit& unit : model.lid_units) {
    open_areas_m2_[unit.subcatchment] +=
        model.lid_designs[unit.design].is_pervious() ? unit.count * unit.area_m2 : 0;
  }
  for (const Aquifer& aquifer : model.aquifers) {
    states_.push_back(bound_state(aquifer, {aquifer.initial_height_m, aquifer.initial_moisture}));
    exchanges[aquifer.subcatchment].max_infiltration_m = compute_max_infiltration_m(states_.size() - 1);
  }
}

float Aquifers::compute_max_infiltration_m(size_t index) const {
  const Aquifer& aquifer = model_.aquifers[index];
  return compute_free_depth_m(aquifer, states_[index]) * model_.subcatchments[aquifer.subcatchment].area_m2 /
         std::max(open_areas_m2_[aquifer.subcatchment], 1e-6);
}

void Aquifers::run_interval(const Weather& weather, const NodeDepthGetter& get_depth_m,
                            std::span<LandExchange> exchanges, std::span<float> inflows_m3s) {
  const UnitScales units = get_unit_scales(model_.options.flow_units);
  for (size_t index = 0; index < states_.size(); ++index) {
    const Aquifer& aquifer = model_.aquifers[index];
    const Subcatchment& land = model_.subcatchments[aquifer.subcatchment];
    if (open_areas_m2_[aquifer.subcatchment] == 0) {
      continue;  // As in SWMM, an aquifer under sealed land is idle.
    }
    LandExchange& exchange = exchanges[aquifer.subcatchment];
    State& state = states_[index];
    const auto convert_to_rate_mps = [&](double pervious_m, double lid_m3) {
      return (pervious_m * land.get_pervious_area_m2() + lid_m3) / (land.area_m2 * kForcingIntervalS);
    };
    const double node_depth_m = get_depth_m ? get_depth_m(aquifer.node) : 0;
    Conditions conditions{
        .area_m2 = land.area_m2,
        .infiltration_mps = convert_to_rate_mps(exchange.infiltration_m, exchange.lid_infiltration_m3),
        .node_height_m = model_.nodes[aquifer.node].invert_m - aquifer.bottom_m +
                         (aquifer.fixed_node_depth_m > 0 ? aquifer.fixed_node_depth_m : node_depth_m)};
    set_percolation(aquifer, state, conditions);
    set_evaporation(aquifer, state,
                    aquifer.upper_evaporation_fraction *
                        get_pattern_factor(model_, aquifer.upper_evaporation_pattern, weather.time),
                    weather.evaporation_mps * open_areas_m2_[aquifer.subcatchment] / land.area_m2,
                    convert_to_rate_mps(exchange.evaporation_m, exchange.lid_evaporation_m3), conditions);
    const Outflows outflows = compute_outflows(aquifer, state, conditions, units);
    // A dry node has nothing to give.
    const double max_inflow_m = node_depth_m > 0 ? compute_free_depth_m(aquifer, state) : 0;
    const double lateral_m = std::max(
        std::min(outflows.lateral_mps * kForcingIntervalS, state.height_m * aquifer.porosity), -max_inflow_m);
    const double lower_gain_m =
        (conditions.percolation_mps - conditions.lower_evaporation_mps - outflows.deep_mps) *
            kForcingIntervalS -
        lateral_m;
    const double upper_gain_m =
        (conditions.infiltration_mps - conditions.upper_evaporation_mps - conditions.percolation_mps) *
        kForcingIntervalS;
    // One after the other, the two changes conserve water exactly. What the upper zone cannot hold sinks.
    const double upper_depth_m = aquifer.surface_height_m - state.height_m;
    const double moisture = state.moisture + upper_gain_m / upper_depth_m;
    state = bound_state(aquifer, {state.height_m, moisture});
    state.height_m +=
        (lower_gain_m + (moisture - state.moisture) * upper_depth_m) / (aquifer.porosity - state.moisture);
    state = bound_state(aquifer, state);
    exchange.max_infiltration_m = compute_max_infiltration_m(index);
    inflows_m3s[aquifer.node] += lateral_m * land.area_m2 / kForcingIntervalS;
  }
}

void Aquifers::append_volumes(std::vector<double>& volumes_m3) const {
  for (size_t index = 0; const State& state : states_) {
    const Aquifer& aquifer = model_.aquifers[index++];
    const double area_m2 = model_.subcatchments[aquifer.subcatchment].area_m2;
    volumes_m3.push_back(area_m2 * state.height_m * aquifer.porosity);
    volumes_m3.push_back(area_m2 * (aquifer.surface_height_m - state.height_m) * state.moisture);
  }
}

}  // namespace stormmesh::native
