// The parameters of the control law. A scenario's [control] table sets them by name. docs/control.md
// explains the law, and journal/control-law.md how the defaults were found.
#pragma once

namespace stormmesh {

struct ControlTuning {
  // Pressure.
  float pressure_gain = 1.02F;  // From the highest pressure downstream to the target filling degree.
  float overflow_onset =
      0.74F;  // Pressure 0 at an overflow without actuators, as a part of its saturation depth.
  float overflow_full = 1.07F;    // Pressure 1 there, as a part of its crest depth.
  float regulator_onset = 0.86F;  // Pressure 0 at an overflow with actuators, as a filling degree.
  float prediction_time_s = 50;   // How far ahead an overflow without actuators reports its level.
  float transit_weight = 1.5F;    // The multiple of the water in transit that an offer allows for.

  // Release.
  float holder_band = 0.32F;     // The difference of filling degree that changes the release by one share.
  float regulator_band = 0.13F;  // The same at an overflow.
  float regulator_floor = 0.3F;  // In shares: the least release that pressure leaves an overflow.
  float holder_weight =
      0.21F;  // Multiplies the odds of fill to free volume. Below 1, this free volume is used first.
  float regulator_weight = 0.97F;        // The same at an overflow.
  float holder_trend_weight = 1.45F;     // Added to the weight for each filling an hour that flows in.
  float regulator_trend_weight = 0.34F;  // The same at an overflow.
  float upstream_weight = 0.36F;         // How much the free volume of the next actuators upstream counts.
  float free_target = 0.26F;             // Below this target a site also drains.
  float drain_inflow_factor = 1.15F;     // Draining passes this multiple of the inflow,
  float drain_time_s = 70;               // and the stored volume in this time,
  float drain_share_factor = 1.7F;       // but the latter at no more than this many shares.
  float idle_demand_factor = 0.8F;  // The part of its share that a site asks for while pressure allows it,
  float min_demand_factor = 0.2F;   // and the part that it always asks for.

  // Estimation.
  float level_time_s = 6;     // The memory of the filter for depth and its rate.
  float inflow_time_s = 240;  // The memory of the inflow that the safety release follows.
  float trend_time_s = 750;   // The memory of the inflow that serves as a forecast.

  // The safety limit.
  float margin_noise_factor = 3;    // Free volume is kept for this many standard deviations of sensor noise,
  float inflow_margin_s = 1.5F;     // for the inflow of this time,
  float pump_margin_s = 44;         // and for the largest pump upstream running this long.
  float chamber_margin_s = 26;      // That pump running this long must not lift the chamber to the float.
  float approach_time_s = 180;      // The time constant of filling the last free volume.
  float surge_time_s = 25;          // How far ahead the level is extrapolated.
  float surge_noise_factor = 2.6F;  // Standard deviations of sensor noise added to that level.
  float surge_gain = 2.5F;          // From the predicted overshoot to the increase in release.
  float peak_time_s = 100;          // The decay time of the peak release under which a gate does not close.
  float peak_surge_weight = 0.8F;   // How much a surge counts toward that peak.

  // Gate movement. Flows are fractions of the present flow.
  float gate_deadband = 0.26F;      // A smaller change is not commanded.
  float deadband_floor = 0.8F;      // In shares: the least flow that counts as the present flow.
  float reversal_deadband = 0.12F;  // A smaller change does not reverse a gate.
  float reversal_penalty = 0.018F;  // Added to that for each reversal of the last hour.
  float reversal_rest_s = 33;       // For each such reversal: the least time since the last one,
  float cycle_rest_s = 59;          // and since the one before it.
  float closing_step = 0.032F;      // One decision cuts the flow by at most this much,
  float closing_time_s = 100;       // and by what fills the chamber's headroom in this time.

  // The outage at the end of a run that a pump's share must cover under the local rule. 70 keeps a station
  // with one pump inside P4's tolerance through any outage. It is off because such a station then seldom
  // starts below its safety limit, which adds 19% to `local`'s spill. Turn it on where the bound matters more
  // than the storage; see journal/gates-and-pumps.md.
  float local_run_on_s = 0;
};

inline constexpr ControlTuning kDefaultTuning;

}  // namespace stormmesh
