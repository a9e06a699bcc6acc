// The parameters of the control law. A scenario's [control] table sets them by name; docs/control.md
// explains each.
#pragma once

namespace stormmesh {

struct ControlTuning {
  float overflow_gain = 1.1F;
  float holder_gain = 0.8F;
  float overflow_onset = 0.3F;
  float overflow_full = 1.1F;
  float regulator_onset = 0.57F;
  float regulator_full = 1.1F;
  float holder_band = 0.36F;
  float regulator_band = 0.21F;
  float free_target = 0.24F;
  float holder_branch_weight = 0.0F;
  float regulator_branch_weight = 0.0F;
  float holder_weight = 0.67F;
  float holder_trend_weight = 0.0F;
  float regulator_weight = 1.2F;
  float regulator_trend_weight = 0.0F;
  float trend_time_s = 300.0F;
  float prediction_time_s = 93.0F;
  float offer_horizon_s = 60.0F;
  float drain_time_s = 100.0F;
  float demand_floor = 0.8F;
  float level_time_s = 4.2F;
  float inflow_time_s = 330.0F;
  float surge_time_s = 38.0F;
  float surge_gain = 1.2F;
  float surge_noise_factor = 1.5F;
  float closing_step = 0.05F;
  float closing_time_s = 100.0F;
  float opening_lead = 0.0F;
  float transit_weight = 0.2F;
  float approach_time_s = 180.0F;
  float recovery_time_s = 230.0F;
  float margin_m = 0.0043F;
  float inflow_margin_s = 3.8F;
  float surge_margin_s = 32.0F;
  float peak_time_s = 150.0F;
  float reversal_rest_s = 82.0F;
  float gate_deadband = 0.27F;
  float deadband_floor = 0.46F;
  float reversal_deadband = 0.33F;
  float reversal_penalty = 0.034F;
};

}  // namespace stormmesh
