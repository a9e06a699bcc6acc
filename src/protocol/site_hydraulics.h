// The geometry that commissioning gives a site, and the flows and volumes that follow from it.
// Depths and heights are measured from the invert of the site's node.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace stormmesh {

// Leases count flow in integer millilitres a second. Rounds down, and saturates at 1,000 m3/s.
constexpr uint32_t convert_to_mlps(float flow_m3s) {
  return static_cast<uint32_t>(std::clamp(flow_m3s, 0.0F, 1e3F) * 1e6F);
}
constexpr float convert_to_m3s(uint32_t flow_mlps) { return static_cast<float>(flow_mlps) * 1e-6F; }

// A function of one length, linear between equally spaced points and constant outside them.
struct UniformTable {
  static constexpr size_t kIntervalCount = 16;

  float start_m = 0;
  float step_m = 1;
  std::array<float, kIntervalCount + 1> values{};

  float interpolate(float x_m) const { return extrapolate(std::min(x_m, start_m + step_m * kIntervalCount)); }

  // As interpolate, but the last interval's slope continues above the table.
  float extrapolate(float x_m) const {
    const float position = std::max((x_m - start_m) / step_m, 0.0F);
    const size_t index = find_interval(position);
    return values[index] + (position - static_cast<float>(index)) * (values[index + 1] - values[index]);
  }

  // Of the nearest interval.
  float get_slope(float x_m) const {
    const size_t index = find_interval((x_m - start_m) / step_m);
    return (values[index + 1] - values[index]) / step_m;
  }

  static size_t find_interval(float position) {
    return position > 0 ? static_cast<int>(std::min(position, kIntervalCount - 1.0F)) : 0;
  }
};

// Each kind states what Rating::table holds.
enum class RatingKind : uint8_t {
  kSideOrifice,    // Height of the opening to discharge coefficient times area, in m2.
  kBottomOrifice,  // The same.
  kWeir,           // Head over the crest to free flow in m3/s. Closing raises the crest.
  kDepthCurve,     // Depth over `crest_m` to flow in m3/s at setting 1.
  kHeadCurve,      // Upstream minus downstream level to flow in m3/s at setting 1.
};

// The flow through one actuator.
struct Rating {
  RatingKind kind = RatingKind::kSideOrifice;
  float crest_m = 0;
  float height_m = 0;             // Of an orifice's or weir's full opening.
  float downstream_invert_m = 0;  // Negative where the downstream node lies lower.
  UniformTable table;

  // Never negative, and never decreasing in `setting`.
  float compute_flow_m3s(float setting, float depth_m, float downstream_depth_m) const;
};

}  // namespace stormmesh
