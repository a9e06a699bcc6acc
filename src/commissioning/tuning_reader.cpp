#include "commissioning/tuning_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <string_view>

#include "support/input_error.h"

namespace stormmesh {
namespace {

struct Parameter {
  std::string_view name;
  float ControlTuning::*member;
  double minimum;
  double maximum;
};

constexpr std::array kParameters{
    Parameter{"pressure_gain", &ControlTuning::pressure_gain, 0, 20},
    Parameter{"overflow_onset", &ControlTuning::overflow_onset, 0, 3},
    Parameter{"overflow_full", &ControlTuning::overflow_full, 0, 2},
    Parameter{"regulator_onset", &ControlTuning::regulator_onset, 0, 1},
    Parameter{"prediction_time_s", &ControlTuning::prediction_time_s, 0, 3600},
    Parameter{"transit_weight", &ControlTuning::transit_weight, 0, 10},
    Parameter{"holder_band", &ControlTuning::holder_band, 0.001, 2},
    Parameter{"regulator_band", &ControlTuning::regulator_band, 0.001, 2},
    Parameter{"regulator_floor", &ControlTuning::regulator_floor, 0, 1},
    Parameter{"holder_weight", &ControlTuning::holder_weight, 0.001, 100},
    Parameter{"regulator_weight", &ControlTuning::regulator_weight, 0.001, 100},
    Parameter{"holder_trend_weight", &ControlTuning::holder_trend_weight, 0, 100},
    Parameter{"regulator_trend_weight", &ControlTuning::regulator_trend_weight, 0, 100},
    Parameter{"upstream_weight", &ControlTuning::upstream_weight, 0, 1},
    Parameter{"free_target", &ControlTuning::free_target, 0.001, 2},
    Parameter{"drain_inflow_factor", &ControlTuning::drain_inflow_factor, 0, 10},
    Parameter{"drain_time_s", &ControlTuning::drain_time_s, 10, 100000},
    Parameter{"drain_share_factor", &ControlTuning::drain_share_factor, 0, 1000},
    Parameter{"idle_demand_factor", &ControlTuning::idle_demand_factor, 0, 1},
    Parameter{"min_demand_factor", &ControlTuning::min_demand_factor, 0, 1},
    Parameter{"level_time_s", &ControlTuning::level_time_s, 0, 600},
    Parameter{"inflow_time_s", &ControlTuning::inflow_time_s, 0, 3600},
    Parameter{"trend_time_s", &ControlTuning::trend_time_s, 0, 10000},
    Parameter{"margin_noise_factor", &ControlTuning::margin_noise_factor, 0, 100},
    Parameter{"inflow_margin_s", &ControlTuning::inflow_margin_s, 0, 600},
    Parameter{"pump_margin_s", &ControlTuning::pump_margin_s, 0, 600},
    Parameter{"chamber_margin_s", &ControlTuning::chamber_margin_s, 0, 600},
    Parameter{"approach_time_s", &ControlTuning::approach_time_s, 10, 3600},
    Parameter{"surge_time_s", &ControlTuning::surge_time_s, 1, 600},
    Parameter{"surge_noise_factor", &ControlTuning::surge_noise_factor, 0, 100},
    Parameter{"surge_gain", &ControlTuning::surge_gain, 0, 20},
    Parameter{"peak_time_s", &ControlTuning::peak_time_s, 0, 10000},
    Parameter{"peak_surge_weight", &ControlTuning::peak_surge_weight, 0, 1},
    Parameter{"gate_deadband", &ControlTuning::gate_deadband, 0, 0.9},
    Parameter{"deadband_floor", &ControlTuning::deadband_floor, 0, 10},
    Parameter{"reversal_deadband", &ControlTuning::reversal_deadband, 0, 10},
    Parameter{"reversal_penalty", &ControlTuning::reversal_penalty, 0, 10},
    Parameter{"reversal_rest_s", &ControlTuning::reversal_rest_s, 0, 600},
    Parameter{"cycle_rest_s", &ControlTuning::cycle_rest_s, 0, 600},
    Parameter{"closing_step", &ControlTuning::closing_step, 0, 1},
    Parameter{"closing_time_s", &ControlTuning::closing_time_s, 1, 3600},
    Parameter{"local_run_on_s", &ControlTuning::local_run_on_s, 0, 600},
};

}  // namespace

ControlTuning read_control_tuning(const Scenario& scenario) {
  ControlTuning tuning;
  for (const auto& [name, value] : scenario.control) {
    const auto parameter = std::ranges::find(kParameters, name, &Parameter::name);
    if (parameter == kParameters.end()) {
      throw InputError(fmt::format("{}: unknown key '{}' in [control]; the keys are {}",
                                   scenario.path.string(), name,
                                   fmt::join(kParameters | std::views::transform(&Parameter::name), ", ")));
    }
    if (!(value >= parameter->minimum && value <= parameter->maximum)) {
      throw InputError(fmt::format("{}: [control] {} is {}, outside the range {} to {}",
                                   scenario.path.string(), name, value, parameter->minimum,
                                   parameter->maximum));
    }
    tuning.*parameter->member = static_cast<float>(value);
  }
  return tuning;
}

}  // namespace stormmesh
