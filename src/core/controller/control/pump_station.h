// One decision's view of a site's pumps: which runs, which is next, and when each may start again.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "core/controller/control/release_plan.h"
#include "core/controller/control/start_history.h"

namespace stormmesh {

enum class StartKind : uint8_t {
  kRegular,  // Evenly spaced, and of no larger pump, whose pulse the sewer below would have to take.
  kAny,      // Whatever the pumps' limits allow.
};

class PumpStation {
 public:
  struct Pump {
    size_t index = 0;
    bool is_running = false;
    float flow_m3s = 0;
    float dry_depth_m = 0;  // Where it must stop.
    int spare_start_count = 0;
    float start_wait_s = 0;      // Until it has rested and has a start left, if it stops now.
    float following_wait_s = 0;  // If it starts now: until it may start once more.
    float paced_wait_s = 0;      // Until a start also keeps to the even spacing of its starts.
  };

  PumpStation(const DriveInput& input, ActuatorMask pumps, const StartHistory& starts);
  PumpStation(const PumpStation&) = delete;

  // What the pumps can lift in `delay_s`, if `stopped` stops now and starts of `kind` follow.
  float sum_available_flows_m3s(const Pump* stopped, float delay_s, StartKind kind) const;
  // The least allocation under which a minimum run at `pumped_m3s` keeps P4.
  float compute_min_allocation_m3s(float pumped_m3s) const;

  // Null if no pump's limits allow that now.
  const Pump* next_to_start = nullptr;
  const Pump* next_to_stop = nullptr;
  size_t running_count = 0;
  int spare_start_count = 0;
  float flow_m3s = 0;
  float capacity_m3s = 0;
  float tolerance_m3 = 0;  // P4: how far the pumps may run ahead of the allocation.
  // Where the model would start one more pump and stop one, and the volume of its cycle with one pump.
  float start_depth_m = 0;
  float stop_depth_m = 0;
  float usual_volume_m3 = 0;
  float first_start_depth_m = 0;
  float dry_depth_m = -INFINITY;  // Of the running pumps.
  float min_run_s = 0;
  float last_start_age_s = kSecondsPerHour;
  bool is_outlet_flooded = false;  // The manhole that a running pump discharges into is full to its rim.

 private:
  void add_pump(const DriveInput& input, size_t index, const StartHistory& starts);

  std::array<Pump, kMaxActuators> pumps_;  // In the order of their start depths.
  size_t pump_count_ = 0;
};

}  // namespace stormmesh
