#include "model/plant/native/dry_weather.h"

#include <algorithm>
#include <cmath>

#include "model/city/gravity_directions.h"

namespace stormmesh::native {
namespace {

// Longer than a catchment takes to respond, and than the cycle of a pump that surcharges its outlet.
constexpr int64_t kMinDryMs = 2 * 3'600'000;
// 2 mm/h. Lighter rain changes the flows about as slowly as sewage does.
constexpr float kMaxDryRainMps = 2e-3F / 3600;

// The highest crown of the conduits at a junction, or its rim if it has none.
double find_surcharge_depth_m(const City& city, uint32_t node) {
  double crown_m = 0;
  for (const uint32_t index : city.adjacency.get_links(node)) {
    if (const Link& link = city.model.links[index]; is_true_conduit(link)) {
      crown_m = std::max(crown_m, get_end_offset_m(link, node) + link.section.full_depth_m);
    }
  }
  return crown_m > 0 ? crown_m : city.model.nodes[node].max_depth_m;
}

}  // namespace

DryWeatherDetector::DryWeatherDetector(const City& city, const Layout& layout)
    : discharge_classes_(city.discharge_classes), surcharge_depths_m_(layout.get_store_count(), INFINITY) {
  for (uint32_t node = 0; node < city.model.nodes.size(); ++node) {
    if (const NodeKind kind = city.model.nodes[node].kind;
        kind != NodeKind::kStorage && kind != NodeKind::kOutfall) {
      surcharge_depths_m_[layout.store_by_node[node]] = find_surcharge_depth_m(city, node);
    }
  }
}

void DryWeatherDetector::observe_rain(int64_t time_ms, const Weather& weather) {
  if (std::ranges::any_of(weather.rain_mps, [](float rain_mps) { return rain_mps > kMaxDryRainMps; })) {
    mark_wet(time_ms);
  }
}

void DryWeatherDetector::observe_network(int64_t time_ms, std::span<const float> depths_m,
                                         std::span<const uint32_t> discharging_nodes) {
  if (std::ranges::any_of(discharging_nodes,
                          [this](uint32_t node) { return is_spill(discharge_classes_[node]); })) {
    mark_wet(time_ms);
    return;
  }
  // Without an early exit, the compiler vectorises this.
  int32_t surcharged_count = 0;
  for (size_t store = 0; store < surcharge_depths_m_.size(); ++store) {
    surcharged_count += depths_m[store] > surcharge_depths_m_[store] ? 1 : 0;
  }
  if (surcharged_count > 0) {
    mark_wet(time_ms);
  }
}

bool DryWeatherDetector::is_dry(int64_t time_ms) const { return time_ms - last_wet_ms_ >= kMinDryMs; }

}  // namespace stormmesh::native
