#include "core/protocol/site_hydraulics.h"

#include <cmath>

namespace stormmesh {
namespace {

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

// A weir's flow grows with the head to the power of 1.5. A straight line through the table's first interval
// would overstate it severalfold at a head of a few centimetres.
float interpolate_weir_flow_m3s(const UniformTable& table, float head_m) {
  return table.interpolate(head_m) * std::sqrt(std::min(1.0F, table.get_position(head_m)));
}

}  // namespace

float PoolTable::interpolate(float depth_m) const {
  const size_t index = find_interval(depth_m);
  const float low_m = get_point_m(index);
  const float fraction = std::clamp((depth_m - low_m) / (get_point_m(index + 1) - low_m), 0.0F, 1.0F);
  return values[index] + fraction * (values[index + 1] - values[index]);
}

size_t PoolTable::find_interval(float depth_m) const {
  const float step = (depth_m - start_m) * intervals_per_m * kStepsPerInterval;
  return std::count_if(point_steps.begin() + 1, point_steps.end() - 1,
                       [=](uint8_t point_step) { return static_cast<float>(point_step) <= step; });
}

void TableCursor::load_interval(const PoolTable& table, float x_m) {
  const size_t index = table.find_interval(x_m);
  low_m_ = table.get_point_m(index);
  const float high_m = table.get_point_m(index + 1);
  high_m_ = index + 1 < PoolTable::kIntervalCount ? high_m : INFINITY;
  low_value_ = table.values[index];
  slope_ = (table.values[index + 1] - low_value_) / (high_m - low_m_);
}

float Rating::compute_other_flow_m3s(float setting, float head_m, float downstream_head_m) const {
  if (kind == RatingKind::kDepthCurve) {
    return setting * table.interpolate(head_m);
  }
  if (kind == RatingKind::kHeadCurve) {
    return setting * table.interpolate(head_m - downstream_head_m);
  }
  if (kind == RatingKind::kBottomOrifice) {
    return compute_orifice_flow_m3s(setting * height_m, head_m - std::max(0.0F, downstream_head_m));
  }
  const float rise_m = kind == RatingKind::kWeir ? (1 - setting) * height_m : 0;
  if (head_m <= std::max(rise_m, downstream_head_m)) {
    return 0;
  }
  // A side orifice whose top is above the water is a weir.
  const float opening_m = setting * height_m;
  const float free_m3s = kind == RatingKind::kWeir
                             ? interpolate_weir_flow_m3s(table, head_m - rise_m)
                             : compute_orifice_flow_m3s(opening_m, head_m / 2) * head_m / opening_m;
  return free_m3s * compute_submergence_factor(head_m - rise_m, downstream_head_m - rise_m);
}

}  // namespace stormmesh
