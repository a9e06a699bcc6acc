// A deployment has only the rain gauges that its field.toml maps.
#pragma once

#include <string>

#include "model/city/city.h"
#include "operations/deployment/field_settings.h"

namespace stormmesh {

// Returns `city` with a rain gauge at exactly the sites whose `settings` map one.
City keep_mapped_rain_gauges(City city, const FieldSettings& settings);

// A sentence on the gauges that `settings` map, and on those of `city` that they leave out.
std::string describe_mapped_rain_gauges(const City& city, const FieldSettings& settings);

}  // namespace stormmesh
