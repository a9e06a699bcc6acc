// Which of the model's rain gauges stands at which site; see Site::rain_gauge.
#pragma once

#include <vector>

#include "model/city/city.h"

namespace stormmesh {

// Puts each gauge that feeds a subcatchment or RDII at a site in its catchment that has none yet, if there is
// one. It prefers a site with an actuator, and then the site fewest radio hops from the gauge's area, which
// fewest dead relays can cut off. The result does not depend on the rain. Needs City::logger_by_node.
void place_rain_gauges(City& city);

// Leaves a gauge at exactly the sites for which `has_gauge` is true, also in City::commissioning_city. A site
// that had none gets the gauge over most of its own catchment, or else that of the site fewest radio hops
// away. In a model without rain catchments it gets none.
void move_rain_gauges(const std::vector<bool>& has_gauge, City& city);

// Gives each site of `target` the gauge that has the same name as the one at that site of `source`, if any.
void copy_rain_gauges(const City& source, City& target);

}  // namespace stormmesh
