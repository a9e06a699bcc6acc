// The geometry that commissioning gives a site, and the flows and volumes that follow from it.
// Depths and heights are measured from the invert of the site's node.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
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
  float intervals_per_m = 1;
  std::array<float, kIntervalCount + 1> values{};

  float get_point_m(size_t index) const { return start_m + static_cast<float>(index) / intervals_per_m; }

  float interpolate(float x_m) const {
    const float position = get_position(x_m);
    const int index = find_interval(position);
    return values[index] + (position - static_cast<float>(index)) * (values[index + 1] - values[index]);
  }

  // In intervals from the start, from 0 to kIntervalCount.
  float get_position(float x_m) const {
    return std::min(std::max(0.0F, (x_m - start_m) * intervals_per_m), float{kIntervalCount});
  }
  static int find_interval(float position) { return std::min<int>(position, kIntervalCount - 1); }
};

// Depth to the volume of a pool, linear between points and constant outside them. A pool's area changes
// abruptly at a pipe's crown, so the points are chosen from a finer grid.
struct PoolTable {
  static constexpr size_t kIntervalCount = UniformTable::kIntervalCount;
  static constexpr uint8_t kStepsPerInterval = 8;
  static constexpr uint8_t kStepCount = kIntervalCount * kStepsPerInterval;

  float start_m = 0;
  float intervals_per_m = 1;  // On average.
  std::array<float, kIntervalCount + 1> values{};
  // The grid step of each point. They ascend from 0 to kStepCount.
  std::array<uint8_t, kIntervalCount + 1> point_steps{0,  8,  16, 24, 32,  40,  48,  56, 64,
                                                      72, 80, 88, 96, 104, 112, 120, 128};

  float get_point_m(size_t index) const {
    return start_m + static_cast<float>(point_steps[index]) / (kStepsPerInterval * intervals_per_m);
  }
  float interpolate(float depth_m) const;
  // The nearest interval, for a depth outside the table.
  size_t find_interval(float depth_m) const;
};

// Caches one interval of a table, so that an argument that changes slowly seldom reads the table.
class TableCursor {
 public:
  // Every call must pass the same `table`. The last interval's slope continues above it.
  float extrapolate(const PoolTable& table, float x_m) {
    if (x_m < low_m_ || x_m > high_m_) [[unlikely]] {
      x_m = std::max(x_m, table.start_m);
      load_interval(table, x_m);
    }
    return low_value_ + (x_m - low_m_) * slope_;
  }

  // At the last argument.
  float get_slope() const { return slope_; }

 private:
  void load_interval(const PoolTable& table, float x_m);

  float low_m_ = INFINITY;
  float high_m_ = -INFINITY;
  float low_value_ = 0;
  float slope_ = 0;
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
  float compute_flow_m3s(float setting, float depth_m, float downstream_depth_m) const {
    const float head_m = depth_m - crest_m;
    const float downstream_head_m = downstream_depth_m + downstream_invert_m - crest_m;
    const float opening_m = setting * height_m;
    if (kind != RatingKind::kSideOrifice || head_m < opening_m) {
      return compute_other_flow_m3s(setting, head_m, downstream_head_m);
    }
    return compute_orifice_flow_m3s(opening_m, head_m - std::max(downstream_head_m, opening_m / 2));
  }

 private:
  float compute_orifice_flow_m3s(float opening_m, float head_loss_m) const {
    constexpr float kTwiceGravityMps2 = 19.62F;
    return table.interpolate(opening_m) * std::sqrt(kTwiceGravityMps2 * std::max(0.0F, head_loss_m));
  }
  // Out of line, because most gates in use are side orifices under water.
  float compute_other_flow_m3s(float setting, float head_m, float downstream_head_m) const;
};

}  // namespace stormmesh
