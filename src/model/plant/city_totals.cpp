#include "model/plant/city_totals.h"

#include <cmath>

#include <algorithm>

#include "model/plant/native/calendar.h"
#include "model/plant/native/weather.h"

namespace stormmesh {

void add_outflows(const City& city, std::span<const int64_t> node_outflows_ml, WaterLedger& ledger) {
  for (size_t node = 0; node < node_outflows_ml.size(); ++node) {
    const int64_t outflow_ml = node_outflows_ml[node];
    if (outflow_ml == 0) {
      continue;
    }
    switch (city.discharge_classes[node]) {
      case DischargeClass::kFlood:
        ledger.flood_ml += outflow_ml;
        break;
      case DischargeClass::kOverflow:
      case DischargeClass::kRiver:
        ledger.river_spill_ml += outflow_ml;
        break;
      case DischargeClass::kTreatment:
        ledger.treated_ml += outflow_ml;
        break;
      case DischargeClass::kOther:
        ledger.other_outflow_ml += outflow_ml;
        break;
    }
  }
}

MeanRain::MeanRain(const Model& model) : model_(model), gauge_weights_(model.gauges.size()) {
  double total_area_m2 = 0;
  for (const Subcatchment& subcatchment : model.subcatchments) {
    total_area_m2 += subcatchment.area_m2;
  }
  if (total_area_m2 == 0) {
    return;
  }
  for (const Subcatchment& subcatchment : model.subcatchments) {
    if (subcatchment.gauge != kNoIndex) {
      gauge_weights_[subcatchment.gauge] += subcatchment.area_m2 / total_area_m2;
    }
  }
}

float MeanRain::compute_mm_per_h(double start_s, double end_s) const {
  double depth_m = 0;
  for (size_t gauge = 0; gauge < gauge_weights_.size(); ++gauge) {
    depth_m +=
        gauge_weights_[gauge] * native::integrate_rain_m(model_.gauges[gauge].intensities, start_s, end_s);
  }
  depth_m *= model_.climate
                 .rain_factors[native::get_calendar_time(model_, std::llround(1000 * start_s)).month_index];
  return end_s > start_s ? static_cast<float>(depth_m / (end_s - start_s) * 1000 * 3600) : 0;
}

}  // namespace stormmesh
