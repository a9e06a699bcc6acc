// The pressure law as pure functions. docs/control.md explains it.
#pragma once

#include <algorithm>

#include "controller/exchange.h"
#include "protocol/control_tuning.h"

namespace stormmesh {

// 0 at `start`, 1 at `end`, and not limited above.
inline float compute_ramp(float value, float start, float end) {
  return std::max(0.0F, (value - start) / std::max(end - start, 1e-3F));
}

// The filling degree toward which the pressures downstream ask a site to hold.
inline float compute_target_fill(const ControlTuning& tuning, const MeshView& view) {
  const auto& pressures = view.pressures;
  const float overflow_pressure =
      std::max({pressures[kOverflowPressure], pressures[kBottleneckPressure], pressures[kInletPressure]});
  return std::max(tuning.overflow_gain * overflow_pressure,
                  tuning.holder_gain * static_cast<float>(pressures[kOwnerPressure])) /
         kFullPressure;
}

// Multiplies the odds fill : room by `weight`, so that empty and full stay 0 and 1.
inline float weight_fill(float fill, float weight) { return fill * weight / (fill * weight + 1 - fill); }

}  // namespace stormmesh
