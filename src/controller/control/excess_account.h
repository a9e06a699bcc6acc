// P4: what a site's gates have released beyond both its allocation and the inflow that a full reach may pass.
#pragma once

#include <algorithm>

namespace stormmesh {

class ExcessAccount {
 public:
  // `backed_m3s` is the flow that the allocation or a full reach justifies now, and `capacity_m3s` that of
  // the open gates.
  void record_flow(float flow_m3s, float backed_m3s, float capacity_m3s, float elapsed_s) {
    backed_age_s_ += elapsed_s;
    if (backed_m3s >= backed_m3s_ || backed_age_s_ > kGraceTimeS) {
      backed_m3s_ = backed_m3s;
      backed_age_s_ = 0;
    }
    excess_s_ =
        std::clamp(excess_s_ + (flow_m3s - backed_m3s_) * elapsed_s / capacity_m3s, 0.0F, kMaxExcessS);
  }

  // The gates must close now, whatever their deadband and their wear.
  bool is_exhausted() const { return excess_s_ == kMaxExcessS; }

 private:
  // These two leave most of the metering tolerance for the closing itself.
  static constexpr float kGraceTimeS = 110;
  static constexpr float kMaxExcessS = 1;

  float backed_m3s_ = 0;
  float backed_age_s_ = 0;
  float excess_s_ = 0;  // In seconds of the capacity.
};

}  // namespace stormmesh
