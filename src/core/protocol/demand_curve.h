// The flow that a branch, with everything upstream of it, would release at each pressure. Curves add up at a
// junction and are capped at a bottleneck, so their size does not grow with the city.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace stormmesh {

// Pressures are fractions from 0 to 1. The curve is linear between equally spaced points, and never rises.
struct DemandCurve {
  static constexpr size_t kPointCount = 8;
  static constexpr float kPressureStep = 1.0F / (kPointCount - 1);

  std::array<float, kPointCount> flows_m3s{};

  bool operator==(const DemandCurve&) const = default;

  static constexpr DemandCurve make_constant(float flow_m3s) {
    DemandCurve curve;
    curve.flows_m3s.fill(flow_m3s);
    return curve;
  }

  constexpr float get_max_flow_m3s() const { return flows_m3s.front(); }
  constexpr float get_min_flow_m3s() const { return flows_m3s.back(); }

  constexpr float interpolate(float pressure) const {
    const float position = std::min(pressure, 1.0F) * (kPointCount - 1);
    const int index = std::min<int>(position, kPointCount - 2);
    const float weight = position - static_cast<float>(index);
    return (1 - weight) * flows_m3s[index] + weight * flows_m3s[index + 1];
  }

  // The lowest pressure at which the demand is at most `flow_m3s`, or 1 if there is none.
  constexpr float find_pressure(float flow_m3s) const {
    if (flows_m3s[0] <= flow_m3s) {
      return 0;
    }
    for (size_t index = 1; index < kPointCount; ++index) {
      if (flows_m3s[index] <= flow_m3s) {
        const float overshoot = (flow_m3s - flows_m3s[index]) / (flows_m3s[index - 1] - flows_m3s[index]);
        return (static_cast<float>(index) - overshoot) * kPressureStep;
      }
    }
    return 1;
  }

  constexpr DemandCurve& operator+=(const DemandCurve& other) {
    for (size_t index = 0; index < kPointCount; ++index) {
      flows_m3s[index] += other.flows_m3s[index];
    }
    return *this;
  }

  constexpr void clamp_flows(float min_m3s, float max_m3s) {
    for (float& flow_m3s : flows_m3s) {
      flow_m3s = std::max(std::min(flow_m3s, max_m3s), min_m3s);
    }
  }
};

// What a branch reports to its parent. It covers only the water that passes its actuators.
struct BranchFlows {
  DemandCurve demand;
  float release_m3s = 0;       // At this moment.
  float mean_release_m3s = 0;  // With pumps averaged over their cycles.
  float runoff_m3s = 0;  // What enters the subtree, whether it is stored or passed, and passes no overflow.

  bool operator==(const BranchFlows&) const = default;

  constexpr BranchFlows& operator+=(const BranchFlows& other) {
    demand += other.demand;
    release_m3s += other.release_m3s;
    mean_release_m3s += other.mean_release_m3s;
    runoff_m3s += other.runoff_m3s;
    return *this;
  }
};

// A flow on the air: 5 bits of exponent and 11 of mantissa, from 1 mL/s to 4,000 m3/s. Every code is valid.
using FlowCode = uint16_t;
inline constexpr float kMinCodedFlowM3s = 0x1p-20F;
inline constexpr float kMaxCodedFlowM3s = 4000;
inline constexpr int kFlowCodeShift = 12;

constexpr FlowCode encode_flow(float flow_m3s) {
  const float offset_m3s = std::min(std::max(0.0F, flow_m3s), kMaxCodedFlowM3s) + kMinCodedFlowM3s;
  return (std::bit_cast<uint32_t>(offset_m3s) - std::bit_cast<uint32_t>(kMinCodedFlowM3s)) >> kFlowCodeShift;
}

constexpr float decode_flow(FlowCode code) {
  return std::bit_cast<float>((uint32_t{code} << kFlowCodeShift) +
                              std::bit_cast<uint32_t>(kMinCodedFlowM3s)) -
         kMinCodedFlowM3s;
}

}  // namespace stormmesh
