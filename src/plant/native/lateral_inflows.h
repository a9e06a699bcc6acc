#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "city/model.h"
#include "plant/native/kernels/kernels.h"
#include "plant/native/runoff.h"
#include "plant/native/slice.h"
#include "plant/native/weather.h"

namespace stormmesh::native {

// The water that reaches each node from the side: runoff, dry-weather flow and external inflows. It needs
// no routing, and nodes have the model's indices.
class LateralInflows {
 public:
  // `model` must outlive this object.
  explicit LateralInflows(const Model& model, const Kernels& kernels = get_kernels(detect_instruction_set()));

  // Call once for each forcing interval, in order.
  void begin_interval(int64_t start_ms, const SliceRunner& runner = {});
  const Weather& get_weather() const { return weather_; }

  // By node, the flow that holds through the interval: all but the time series.
  std::span<const float> get_steady_flows_m3s() const { return steady_flows_m3s_; }

  // Calls visit(node, flow_m3s) for each inflow that follows a time series.
  template <typename Visitor>
  void visit_series_flows(double time_s, Visitor visit) const {
    for (const ExternalInflow* inflow : series_inflows_) {
      const Curve& series = model_.series[inflow->series];
      if (time_s >= series.points.front().x && time_s <= series.points.back().x) {
        visit(inflow->node, inflow->series_scale * series.interpolate(time_s));
      }
    }
  }

  void add_runon(uint32_t subcatchment, float volume_m3) { runoff_.add_runon(subcatchment, volume_m3); }

  void transfer_state(auto& archive) {
    archive.transfer(weather_.rain_mps);
    archive.transfer(steady_flows_m3s_);
    runoff_.transfer_state(archive);
  }

 private:
  void update_patterned_flows(int64_t time_ms);

  const Model& model_;
  Weather weather_;
  Runoff runoff_;
  std::vector<const ExternalInflow*> series_inflows_;
  // Dry-weather flow and baselines change only on the hour.
  std::vector<float> patterned_flows_m3s_;
  int64_t patterned_hour_ = INT64_MIN;
  std::vector<float> steady_flows_m3s_;
};

}  // namespace stormmesh::native
