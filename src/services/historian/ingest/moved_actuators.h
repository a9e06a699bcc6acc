// Orders belong to a site's actuator, and do not follow a link that passes to another site.
#pragma once

#include "services/historian/orders/actuator_orders.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// Another site in service that has the link of `actuator`, or null.
const CatalogueSite* find_other_driver(const Catalogue& catalogue, ActuatorId actuator);
// Those that have such a site in `next`, and none in `installed`.
std::vector<ActuatorId> list_moved_actuators(const Catalogue& installed, const Catalogue& next);
// Throws InputError if one of `moved_actuators` has a lockout or an override whose end has not been sent.
void check_moved_actuators(Database& database, const Catalogue& next,
                           std::span<const ActuatorId> moved_actuators);

}  // namespace stormmesh
