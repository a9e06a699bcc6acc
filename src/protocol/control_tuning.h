// The parameters of the control law. A scenario's [control] table sets them by name; docs/control.md
// explains each.
#pragma once

namespace stormmesh {

struct ControlTuning {
  float overflow_gain = 1.1F;
  float holder_gain = 0.0F;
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
  float prediction_time_s = 93;
  float offer_horizon_s = 120.0F;
  float drain_time_s = 100;
  float demand_floor = 0.5F;
  float level_time_s = 4.2F;
  float inflow_time_s = 330;
  float surge_time_s = 38;
  float surge_gain = 1.2F;
  float surge_noise_factor = 1.5F;
  float opening_lead = 0;
  float transit_weight = 0.5F;
  float approach_time_s = 180;
  float recovery_time_s = 230;
  float margin_m = 0.0043F;
  float inflow_margin_s = 3.8F;
  float surge_margin_s = 32;
  float peak_time_s = 150;
  float reversal_rest_s = 82;
  float gate_deadband = 0.27F;
  float deadband_floor = 0.46F;
  float reversal_deadband = 0.33F;
  float reversal_penalty = 0.034F;
};

}  // namespace stormmesh
