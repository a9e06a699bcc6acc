// Turns a release plan into starts and stops of a site's pumps. They cycle between their usual depths as far
// as the plan's mean flow allows, and space their starts so that one is left when the well fills.
#pragma once

#include "core/controller/control/pump_station.h"
#include "core/controller/control/release_governor.h"

namespace stormmesh {

class PumpDriver {
 public:
  // For every decision, with all of the outlet's pumps, available or not.
  void record_starts(const Sample& sample, ActuatorMask pumps) { starts_.record_starts(sample, pumps); }
  // P4's account outlasts a boot, and the log does not hold it. So no pump starts by choice until the
  // allocation has covered the largest excess that an earlier boot can have left.
  void assume_excess(float excess_m3) { allocation_excess_m3_ = excess_m3; }
  // `gate_flow_m3s` is what the outlet's gates release, which counts against the same governor.
  void drive(const DriveInput& input, ActuatorMask pumps, const ReleaseGovernor& governor,
             float gate_flow_m3s, Proposal& proposal, DriveResult& result);
  // Whether no pump runs, and the present inflow will start none soon.
  bool is_start_distant(const ReachConstants& reach, const Sample& sample, const ReachState& state,
                        ActuatorMask pumps) const;

 private:
  struct Decision;
  struct Switch {
    const PumpStation::Pump* pump;
    MoveCause cause;
  };

  bool is_awaiting_start_depth(const Sample& sample, const ReachState& state, ActuatorMask pumps) const;
  bool can_stay_idle(const DriveInput& input, ActuatorMask pumps) const;
  void switch_pumps(const Decision& decision, Proposal& proposal, DriveResult& result);
  std::optional<Switch> choose_stop(const Decision& decision, DriveResult& result);
  std::optional<Switch> choose_start(const Decision& decision, float& min_allocation_m3s) const;

  StartHistory starts_;
  // How far the pumps have run ahead of the plan's goal, and of the allocation.
  float goal_excess_m3_ = 0;
  float allocation_excess_m3_ = 0;
  float start_depth_m_ = 0;     // Of the first pump, as of the last call of switch_pumps.
  float start_inflow_m3s_ = 0;  // At the last start. A running pump draws on the pipes, and hides part of it.
  bool is_safety_ = false;
  bool has_start_flooded_ = false;     // The surge of the present run's start flooded the outlet.
  bool was_start_forced_ = false;      // The well was full at the last start.
  bool is_run_inherited_ : 1 = false;  // The governor has not seen all of the present run.
  // The law has shifted the cycle of a well that dry weather does not fill. The storm may leave more water
  // under the start depth than the model's own operation would, so one more run drains it.
  bool needs_final_run_ : 1 = false;
};

}  // namespace stormmesh
