#pragma once

#include <string>
#include <vector>

#include "city/city.h"

namespace stormmesh {

// What will limit the controllers. Commissions the city if it has a treatment outfall, so it throws
// InputError for what commissioning refuses.
std::vector<std::string> list_control_warnings(const City& city);

// What `stormmesh check` prints: the city and the defaults taken.
std::string describe_city(const City& city);

}  // namespace stormmesh
