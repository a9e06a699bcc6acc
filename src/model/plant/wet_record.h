#pragma once

#include <optional>

#include "model/city/model.h"
#include "model/plant/rain_record.h"

namespace stormmesh {

// When the weather is wet: make_rain_record(), and the storms in the model's saved runoff and RDII files. A
// runoff file replaces the gauges, as it does in SWMM. Returns nothing if neither describes the weather.
std::optional<RainRecord> make_wet_record(const Model& model);

}  // namespace stormmesh
