// The parameters of the control law. A scenario's [control] table sets them by name; docs/control.md
// explains each.
#pragma once

namespace stormmesh {

struct ControlTuning {
  float overflow_gain = 1.3F;
  float holder_gain = 0.0F;
  float overflow_onset = 0.55F;
  float overflow_full = 0.97F;
  float regulator_onset = 0.0F;
  float regulator_full = 1.0F;
  float holder_band = 0.1F;
  float regulator_band = 0.1F;
  float free_target = 0.1F;
  float holder_branch_weight = 0.0F;
  float regulator_branch_weight = 0.0F;
  float holder_weight = 1.0F;
  float holder_trend_weight = 0.0F;
  float regulator_weight = 1.0F;
  float regulator_trend_weight = 0.0F;
  float trend_time_s = 300.0F;
  float prediction_time_s = 60.0F;
  float offer_horizon_s = 120.0F;
  float drain_time_s = 300.0F;
  float demand_floor = 0.5F;
  float level_time_s = 12.0F;
  float inflow_time_s = 90.0F;
  float surge_time_s = 25.0F;
  float surge_gain = 0.7F;
  float surge_noise_factor = 2.0F;
  float opening_lead = 0.5F;
  float transit_weight = 0.5F;
  float approach_time_s = 300.0F;
  float recovery_time_s = 150.0F;
  float margin_m = 0.02F;
  float inflow_margin_s = 5.0F;
  float surge_margin_s = 10.0F;
  float peak_time_s = 200.0F;
  float reversal_rest_s = 40.0F;
  float gate_deadband = 0.1F;
  float deadband_floor = 0.5F;
  float reversal_deadband = 0.2F;
  float reversal_penalty = 0.08F;
};

}  // namespace stormmesh
