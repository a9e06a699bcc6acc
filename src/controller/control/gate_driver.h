// Turns a release plan into one common setting for a site's gates, within the limits on wear.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "controller/control/release_plan.h"
#include "controller/exchange.h"
#include "protocol/site_config.h"

namespace stormmesh {

class GateDriver {
 public:
  DriveResult drive(const SiteConfig& config, ActuatorMask gates, const ReleasePlan& plan,
                    const Sample& sample, float elapsed_s, Proposal& proposal);

 private:
  // Gate drives are rated for 12 reversals an hour.
  static constexpr size_t kMaxReversalsPerHour = 12;

  std::optional<float> choose_flow(const SiteConfig& config, const ReleasePlan& plan, float flow_m3s,
                                   int64_t time_ms) const;
  bool may_reverse(const ControlTuning& tuning, float relative_change, int64_t time_ms) const;
  void record_motion(float position, float stroke_s, float elapsed_s, int64_t time_ms);
  int count_recent_reversals(int64_t time_ms) const;

  float position_ = -1;  // At the previous decision; negative before the first.
  // The recent peak of ReleasePlan::safety_m3s. Closing no further than this rides out the pulses
  // from pumps upstream.
  float safety_peak_m3s_ = 0;
  int8_t direction_ = 0;
  float travel_s_ = 0;  // The running time of the drive, which fades over an hour.
  bool is_safety_ = false;
  bool is_taking_over_ = false;  // Still closing from an opening that no grant backed.
  int64_t decided_at_ms_ = kNeverMs;
  uint8_t next_reversal_index_ = 0;
  std::array<int32_t, kMaxReversalsPerHour> reversal_expiries_s_{};
};

}  // namespace stormmesh
