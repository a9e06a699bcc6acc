#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/city/city.h"
#include "model/plant/native/layout.h"
#include "model/plant/native/slice.h"
#include "model/plant/native/weather.h"

namespace stormmesh::native {

// Decides when the solver may take longer steps. Surcharged junctions make the network stiff, and spills and
// floods are the results, so all of these get the storm's step (journal/dry-weather-step.md).
class DryWeatherDetector {
 public:
  DryWeatherDetector(const City& city, const Layout& layout);

  // Also call it at the start, since the time before is unknown.
  void mark_wet(int64_t time_ms) { last_wet_ms_ = time_ms; }
  // `weather` is that of the interval from `time_ms` on.
  void observe_rain(int64_t time_ms, const Weather& weather);
  // `depths_m` are by store, and `discharging_nodes` those from which water has just left the network.
  void observe_network(int64_t time_ms, std::span<const float> depths_m,
                       std::span<const uint32_t> discharging_nodes);
  bool is_dry(int64_t time_ms) const;

  int64_t get_last_wet_ms() const { return last_wet_ms_; }

 private:
  std::span<const DischargeClass> discharge_classes_;
  AlignedVector<float> surcharge_depths_m_;  // By store. Infinite at storage nodes and outfalls.
  int64_t last_wet_ms_ = 0;
};

}  // namespace stormmesh::native
