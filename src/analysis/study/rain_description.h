// What a study's page says of its rain.
#pragma once

#include <span>

#include "model/city/city.h"
#include "model/plant/storm_periods.h"
#include "operations/page/page.h"

namespace stormmesh {

// Adds `rain` to the content of study.json, and the depth and peak to each of its storms, which are
// `periods`.
void add_rain_description(const City& city, std::span<const StormPeriod> periods, PageJson& study);

}  // namespace stormmesh
