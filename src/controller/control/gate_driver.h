// Turns a release plan into one common setting for a site's gates, within the limits on wear.
#pragma once

#include <cstdint>
#include <optional>

#include "controller/control/gate_wear.h"
#include "controller/control/release_plan.h"

namespace stormmesh {

class GateDriver {
 public:
  // `stroke` is that of the first gate, which stands for all.
  explicit GateDriver(Duration stroke) : stroke_s_(convert_to_seconds(stroke)) {}

  void drive(const DriveInput& input, ActuatorMask gates, Proposal& proposal, DriveResult& result);

 private:
  // Both take the present flow. No result means that the gates stay where they are.
  std::optional<float> choose_flow(const DriveInput& input, float flow_m3s) const;
  bool is_change_worthwhile(const DriveInput& input, float flow_m3s, float goal_m3s) const;
  bool fits_duty_limit(const ReleasePlan& plan, float flow_m3s, float position, float setting) const;
  void update_authority(const DriveInput& input, bool is_above_allocation, bool is_moving);

  float stroke_s_;
  // The recent peak of the release that the flood level needs. Closing no further than this rides
  // out the pulses from pumps upstream.
  float safety_peak_m3s_ = 0;
  bool is_safety_ = false;
  bool is_taking_over_ = false;  // Still closing from an opening that no grant backed.
  GateWear wear_;
};

}  // namespace stormmesh
