#include "operations/accounts/reused_name.h"

#include <fmt/format.h>

#include "operations/deployment/store_selector.h"
#include "platform/support/input_error.h"
#include "services/historian/historian_reader.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/current_orders.h"
#include "services/historian/orders/order_table.h"

namespace stormmesh {
namespace {

// The names of the assets.
std::vector<std::string> list_locked_assets(const HistorianReader& reader, const std::string& name) {
  const Catalogue catalogue = reader.read_catalogue();
  Database& store = reader.get_database();
  std::vector<std::string> assets;
  for (const auto& [actuator, entry] : read_actuator_orders(store, select_current_orders(store).condition)) {
    if (std::ranges::any_of(entry.orders, [&, &orders = entry](const auto& item) {
          const StoredOrder& order = item.second;
          return order.action == OrderAction::kLockout && orders.is_live(order) &&
                 is_same_author(order.author, name);
        })) {
      assets.push_back(catalogue.at(actuator.site).actuators.at(actuator.index));
    }
  }
  return assets;
}

}  // namespace

void refuse_inherited_lockouts(const Deployment& deployment, const std::string& name) {
  std::vector<std::string> assets;
  try {
    assets = list_locked_assets(HistorianReader(StoreSelector(deployment).select_location()), name);
  } catch (const std::runtime_error& error) {
    throw InputError(fmt::format(
        "a removed account had the name '{}', and only a store shows whether it has lockouts: {}. Run this "
        "command on a historian's machine, or choose another name",
        name, error.what()));
  }
  if (!assets.empty()) {
    throw InputError(fmt::format(
        "the removed account '{}' has lockouts on {}, which the new one could release. Have a supervisor "
        "remove them, or choose another name",
        name, fmt::join(assets, ", ")));
  }
}

}  // namespace stormmesh
