// A Kalman filter for the depth at a site and the inflow to its reach. The reach is a level pool
// whose outflow is known, and the inflow is a random walk.
#pragma once

namespace stormmesh {

class LevelFilter {
 public:
  struct Step {
    float elapsed_s = 0;
    float measured_depth_m = 0;
    float outflow_m3s = 0;
    float area_m2 = 1;
    float depth_variance_m2 = 0;     // Of the measurement.
    float inflow_variance_rate = 0;  // (m3/s)2 per second.
  };

  void reset(float depth_m, float inflow_m3s) {
    *this = {};
    depth_m_ = depth_m;
    inflow_m3s_ = inflow_m3s;
  }

  void update(const Step& step) {
    const float rise_per_flow = step.elapsed_s / step.area_m2;
    depth_m_ += rise_per_flow * (inflow_m3s_ - step.outflow_m3s);
    inflow_variance_ += step.inflow_variance_rate * step.elapsed_s;
    depth_variance_ += rise_per_flow * (2 * covariance_ + rise_per_flow * inflow_variance_);
    covariance_ += rise_per_flow * inflow_variance_;

    const float weight = 1 / (depth_variance_ + step.depth_variance_m2);
    const float weighted_error = (step.measured_depth_m - depth_m_) * weight;
    depth_m_ += depth_variance_ * weighted_error;
    inflow_m3s_ += covariance_ * weighted_error;
    inflow_variance_ -= covariance_ * covariance_ * weight;
    covariance_ *= step.depth_variance_m2 * weight;
    depth_variance_ *= step.depth_variance_m2 * weight;
  }

  float get_depth_m() const { return depth_m_; }
  // Net of any outflow that Step::outflow_m3s omits, so it may be negative.
  float get_inflow_m3s() const { return inflow_m3s_; }

 private:
  float depth_m_ = 0;
  float inflow_m3s_ = 0;
  float depth_variance_ = 0;
  float covariance_ = 0;
  float inflow_variance_ = 0;
};

}  // namespace stormmesh
