// The flow that P4 exempts, from the site's own sensors. P4 meters whole minutes, and a site does not know
// where they begin. So it meters a minute that ends at every decision, and relies on the worst alignment.
#pragma once

#include <algorithm>
#include <array>

#include "core/controller/control/inflow_meter.h"

namespace stormmesh {

// What passes the actuators that the law drives.
struct Release {
  float flow_m3s = 0;  // By their ratings.
  // By the fall of the level. A chamber falls faster than its pool, so this adds to an excess but backs
  // nothing.
  float drawdown_m3s = 0;
  float gate_position = 0;  // 0 without gates.
  bool must_save_travel = false;
  bool is_pumping = false;
  bool is_backed_up = false;  // Water enters the reach through the gates.
  bool is_metered = true;  // Otherwise the gates lose too little head, and even the direction is uncertain.
};

class ExemptionWindow {
 public:
  // A level is on one side of a depth once it is this many standard deviations of sensor noise from it.
  static constexpr float kLevelNoiseFactor = 2;

  ExemptionWindow(const SiteConfig& config, ActuatorMask actuators);

  // Once for each decision, after `meter` has taken it.
  void record_release(const DriveInput& input, const Release& release, const InflowMeter& meter);

  // The reach counts as full in the minute that has just ended.
  bool was_full() const { return was_full_; }
  // The largest allocation or exempt flow of the look-back. A minute that has not ended yet is taken to be
  // like the latest.
  float get_backed_flow_m3s() const { return std::max(settled_m3s_, minutes_[0].backed_m3s); }
  // The same, from the minutes that have ended.
  float get_settled_flow_m3s() const { return settled_m3s_; }
  // Over the look-back, in which only the minutes of a full reach count.
  float get_mean_inflow_m3s() const { return mean_inflow_m3s_; }
  // In the last minute.
  float get_min_gate_position() const { return min_gate_position_; }

 private:
  static constexpr int kSlotsPerMinute = 6;
  static constexpr int kMaxMinuteCount = 6;

  // The state at the end of one decision period.
  struct Slot {
    float depth_m = 0;
    float peak_depth_m = 0;  // What a surge may have reached between two decisions.
    float volume_m3 = 0;
    float flow_m3s = 0;  // The mean of the period.
    float allocation_m3s = 0;
    float holding_m3s = 0;
    float gate_position = 0;
    bool is_metered = false;
  };
  struct Minute {
    float backed_m3s = 0;  // Whatever the noise.
    float inflow_m3s = 0;  // With its noise; 0 unless the reach was full in every alignment.
  };

  void add_slot(const DriveInput& input, const Slot& slot, float noise_m3, bool is_pumping);
  Slot summarize_minute() const;
  float find_settled_flow_m3s() const;

  float opening_delay_s_ = 0;  // Until the equipment answers a rising level.
  int minute_count_ = 0;       // Of the look-back.
  int64_t slot_number_ = -1;
  float flow_m3s_ = 0;  // At the last decision.
  float settled_m3s_ = 0;
  float mean_inflow_m3s_ = 0;
  float min_gate_position_ = 0;
  bool was_full_ = false;
  bool was_pumping_down_ = false;
  // The latest first.
  std::array<Slot, kSlotsPerMinute + 1> slots_;
  std::array<Minute, kSlotsPerMinute * kMaxMinuteCount> minutes_;
};

}  // namespace stormmesh
