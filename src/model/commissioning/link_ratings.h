// The flows that a model's links pass, in the form that a controller can evaluate.
#pragma once

#include <cstddef>

#include "core/protocol/site_config.h"
#include "model/city/city.h"

namespace stormmesh {

// Stands for the capacity of an ideal pump or a dummy conduit, which pass whatever arrives.
inline constexpr double kUnlimitedFlowM3s = 100;

template <typename Function>
UniformTable tabulate_function(double start_m, double end_m, Function function) {
  constexpr double kMinSpanM = 1e-3;
  const double step_m = std::max(end_m - start_m, kMinSpanM) / UniformTable::kIntervalCount;
  UniformTable table{.start_m = static_cast<float>(start_m),
                     .intervals_per_m = static_cast<float>(1 / step_m)};
  for (size_t index = 0; index < table.values.size(); ++index) {
    table.values[index] = static_cast<float>(function(start_m + step_m * static_cast<double>(index)));
  }
  return table;
}

// What `link` passes, fully open and with a free outlet, when the depth at its end `node` is `depth_m`.
double estimate_link_capacity_m3s(const Model& model, const Link& link, uint32_t node, double depth_m);

ActuatorConfig commission_actuator(const Model& model, const Site& site, const DrivenLink& driven);

// Whether any of the model's rules sets `link`.
bool has_control_rule(const Model& model, uint32_t link);

}  // namespace stormmesh
