#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/city/model.h"
#include "model/plant/native/aquifers.h"
#include "model/plant/native/kernels/kernels.h"
#include "model/plant/native/lid_units.h"
#include "model/plant/native/rdii.h"
#include "model/plant/native/runoff.h"
#include "model/plant/native/slice.h"
#include "model/plant/native/snow_packs.h"
#include "model/plant/native/weather.h"

namespace stormmesh::native {

// The water that reaches each node from the side: runoff, groundwater, RDII, dry-weather flow and external
// inflows. It needs no routing, and nodes have the model's indices.
class LateralInflows {
 public:
  // `model` must outlive this object.
  explicit LateralInflows(const Model& model, const Kernels& kernels = get_kernels(detect_instruction_set()));

  // Call once for each forcing interval, in order. Without `get_depth_m`, the aquifers see empty nodes.
  void begin_interval(int64_t start_ms, const SliceRunner& runner = {},
                      const NodeDepthGetter& get_depth_m = {});
  // As begin_interval() for each interval from `start_ms` up to `end_ms`, for a caller that needs only the
  // state. That does not depend on `thread_count`.
  void run_intervals(int64_t start_ms, int64_t end_ms, size_t thread_count);
  const Weather& get_weather() const { return weather_; }

  // By node, the flow that holds through the interval: all but those of visit_series_flows().
  std::span<const float> get_steady_flows_m3s() const { return steady_flows_m3s_; }

  // Calls visit(node, flow_m3s) for each external inflow that has a time series or is a withdrawal. The flow
  // includes its baseline.
  template <typename Visitor>
  void visit_series_flows(double time_s, Visitor visit) const {
    // Consecutive inflows often scale the same series.
    uint32_t series = kNoIndex;
    double value = 0;
    for (size_t index = 0; index < baselines_m3s_.size(); ++index) {
      const ExternalInflow& inflow = series_inflows_[index];
      if (inflow.series != series) {
        series = inflow.series;
        value = interpolate_series(series, time_s);
      }
      visit(inflow.node, baselines_m3s_[index] + inflow.series_scale * value);
    }
  }

  const Aquifers& get_aquifers() const { return aquifers_; }
  void add_runon(uint32_t subcatchment, float volume_m3) { runoff_.add_runon(subcatchment, volume_m3); }

  // Must follow a restore into an object that has run, since the state has only a part of those flows.
  void invalidate_patterned_flows() { patterned_hour_ = INT64_MIN; }

  void transfer_state(auto& archive) {
    archive.transfer(weather_.rain_mps);
    archive.transfer(steady_flows_m3s_);
    archive.transfer(baselines_m3s_);
    runoff_.transfer_state(archive);
    snow_packs_.transfer_state(archive);
    lid_units_.transfer_state(archive);
    aquifers_.transfer_state(archive);
    rdii_.transfer_state(archive);
  }

 private:
  double interpolate_series(uint32_t index, double time_s) const;
  void drain_in_parallel(int64_t start_ms, int64_t end_ms, size_t thread_count);
  void update_patterned_flows(int64_t time_ms);

  const Model& model_;
  Weather weather_;
  Runoff runoff_;
  SnowPacks snow_packs_;
  LidUnits lid_units_;
  Aquifers aquifers_;
  Rdii rdii_;
  std::vector<ExternalInflow> series_inflows_;
  // Dry-weather flow and baselines change only on the hour.
  std::vector<float> patterned_flows_m3s_;
  std::vector<double> baselines_m3s_;  // Of series_inflows_.
  int64_t patterned_hour_ = INT64_MIN;
  std::vector<float> steady_flows_m3s_;
};

}  // namespace stormmesh::native
