#include "protocol/site_hydraulics.h"

#include <cmath>

namespace stormmesh {
namespace {

constexpr float kTwiceGravityMps2 = 19.62F;

// Villemonte's factor (1 - r^1.5)^0.385 for a drowned weir, with the exponent rounded to 3/8 so
// that square roots suffice and every processor gives the same result.
float compute_submergence_factor(float head_m, float downstream_head_m) {
  if (downstream_head_m <= 0) {
    return 1;
  }
  const float ratio = downstream_head_m / head_m;
  const float fourth_root = std::sqrt(std::sqrt(1 - ratio * std::sqrt(ratio)));
  return fourth_root * std::sqrt(fourth_root);
}

}  // namespace

float Rating::compute_flow_m3s(float setting, float depth_m, float downstream_depth_m) const {
  const float head_m = depth_m - crest_m;
  const float downstream_head_m = downstream_depth_m + downstream_invert_m - crest_m;
  if (kind == RatingKind::kDepthCurve) {
    return setting * table.interpolate(head_m);
  }
  if (kind == RatingKind::kHeadCurve) {
    return setting * table.interpolate(head_m - downstream_head_m);
  }
  if (head_m <= 0 || head_m <= downstream_head_m) {
    return 0;
  }

  if (kind == RatingKind::kWeir) {
    const float rise_m = (1 - setting) * height_m;
    if (head_m <= rise_m) {
      return 0;
    }
    return table.interpolate(head_m - rise_m) *
           compute_submergence_factor(head_m - rise_m, downstream_head_m - rise_m);
  }
  const bool is_side = kind == RatingKind::kSideOrifice;
  const float wetted_m = is_side ? std::min(setting * height_m, head_m) : setting * height_m;
  const float outlet_head_m = std::max(downstream_head_m, is_side ? wetted_m / 2 : 0.0F);
  return table.interpolate(wetted_m) * std::sqrt(kTwiceGravityMps2 * (head_m - outlet_head_m));
}

}  // namespace stormmesh
