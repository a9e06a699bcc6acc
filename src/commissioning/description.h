#pragma once

#include <string>

#include "city/city.h"

namespace stormmesh {

// What `stormmesh check` prints: the city, the defaults taken, and what will limit a run. Commissions the
// city if it has a treatment outfall, so it throws InputError for what commissioning refuses.
std::string describe_city(const City& city);

}  // namespace stormmesh
