// Estimates the state of a reach from one noisy depth and the rated outflow, on two time scales.
//
// Over minutes the reach is a level pool, and continuity gives its inflow. Over seconds it is not:
// the water in a full pipe swings against the chamber, so the depth and its rate of change are
// tracked with no model at all.
#pragma once

#include "protocol/site_config.h"

namespace stormmesh {

class ReachEstimator {
 public:
  void reset(const ReachConfig& reach, float depth_m, float outflow_m3s) {
    *this = {};
    depth_m_ = depth_m;
    volume_m3_ = reach.volumes_m3.extrapolate(depth_m);
    outflow_m3s_ = outflow_m3s;
    inflow_m3s_ = outflow_m3s;
  }

  void update(const SiteConfig& config, float elapsed_s, float depth_m, float outflow_m3s) {
    const ControlTuning& tuning = config.tuning;
    // An alpha-beta filter whose two poles lie at the same fading factor.
    const float fading = tuning.level_time_s / (tuning.level_time_s + elapsed_s);
    const float error_m = depth_m - (depth_m_ + rise_mps_ * elapsed_s);
    depth_m_ = depth_m - fading * fading * error_m;
    rise_mps_ += (1 - fading) * (1 - fading) * error_m / elapsed_s;

    const float volume_m3 = config.reach.volumes_m3.extrapolate(depth_m_);
    const float inflow_m3 = volume_m3 - volume_m3_ + outflow_m3s * elapsed_s;
    inflow_m3s_ += (inflow_m3 - inflow_m3s_ * elapsed_s) / (tuning.inflow_time_s + elapsed_s);
    mean_inflow_m3s_ += (inflow_m3 - mean_inflow_m3s_ * elapsed_s) / (tuning.trend_time_s + elapsed_s);
    mean_outflow_m3s_ += (outflow_m3s - mean_outflow_m3s_) * elapsed_s / (tuning.trend_time_s + elapsed_s);
    volume_m3_ = volume_m3;
    outflow_m3s_ = outflow_m3s;
  }

  float get_depth_m() const { return depth_m_; }
  float get_rise_mps() const { return rise_mps_; }
  float get_volume_m3() const { return volume_m3_; }
  float get_outflow_m3s() const { return outflow_m3s_; }
  // Inflows are net of what leaves by links that the site does not drive, so they may be negative.
  float get_inflow_m3s() const { return inflow_m3s_; }
  // These two are averaged over ControlTuning::trend_time_s.
  float get_mean_inflow_m3s() const { return mean_inflow_m3s_; }
  float get_mean_outflow_m3s() const { return mean_outflow_m3s_; }

 private:
  float depth_m_ = 0;
  float rise_mps_ = 0;
  float volume_m3_ = 0;
  float outflow_m3s_ = 0;
  float inflow_m3s_ = 0;
  float mean_inflow_m3s_ = 0;
  float mean_outflow_m3s_ = 0;
};

}  // namespace stormmesh
