#include "services/historian/ingest/moved_actuators.h"

#include <fmt/format.h>

#include "platform/support/input_error.h"
#include "platform/support/text_file.h"
#include "services/historian/ingest/catch_up.h"
#include "services/historian/orders/order_table.h"

namespace stormmesh {

const CatalogueSite* find_other_driver(const Catalogue& catalogue, ActuatorId actuator) {
  const CatalogueSite& own_site = catalogue[actuator.site];
  for (const CatalogueSite& site : catalogue) {
    for (const std::string& link : site.actuators) {
      if (&site != &own_site && !site.is_retired &&
          equals_ignoring_case(link, own_site.actuators[actuator.index])) {
        return &site;
      }
    }
  }
  return nullptr;
}

std::vector<ActuatorId> list_moved_actuators(const Catalogue& installed, const Catalogue& next) {
  std::vector<ActuatorId> actuators;
  for (ActuatorId actuator; actuator.site < std::min(installed.size(), next.size()); ++actuator.site) {
    const size_t actuator_count =
        std::min(installed[actuator.site].actuators.size(), next[actuator.site].actuators.size());
    for (size_t index = 0; index < actuator_count; ++index) {
      actuator.index = index;
      if (find_other_driver(next, actuator) != nullptr && find_other_driver(installed, actuator) == nullptr) {
        actuators.push_back(actuator);
      }
    }
  }
  return actuators;
}

void check_moved_actuators(Database& database, const Catalogue& next,
                           std::span<const ActuatorId> moved_actuators) {
  std::map<ActuatorId, ActuatorOrders> entries = read_actuator_orders(database);
  const Completeness completeness = read_stored_completeness(database);
  // Without a gateway in service, a catch-up never ends.
  const bool has_gateway =
      query_integer(database, "SELECT count(*) FROM sites WHERE is_gateway <> 0 AND is_retired = 0") > 0;
  for (const ActuatorId actuator : moved_actuators) {
    const ActuatorOrders& entry = entries[actuator];
    for (const auto& [id, order] : entry.orders) {
      if (entry.is_live(order) && !entry.has_successor(id) &&
          (order.action == OrderAction::kLockout || completeness.heartbeat_ms < order.expires_at_ms)) {
        throw InputError(
            fmt::format("{} cannot pass from site '{}' to '{}' while it has the {} {} by '{}'; apply again "
                        "after its release",
                        next[actuator.site].actuators[actuator.index], next[actuator.site].name,
                        find_other_driver(next, actuator)->name, get_order_action_name(order.action), id,
                        order.get_owner()));
      }
    }
    if ((completeness.is_catching_up && has_gateway) ||
        std::ranges::count(completeness.lacking_sites, actuator.site) > 0) {
      throw InputError(fmt::format(
          "{} cannot pass to another site while the historian may lack its orders; apply again once it has "
          "caught up, and `revoke` the site '{}' first if that is dead",
          next[actuator.site].actuators[actuator.index], next[actuator.site].name));
    }
  }
}

}  // namespace stormmesh
