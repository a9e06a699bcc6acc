#include "services/historian/orders/dead_gateways.h"

namespace stormmesh {

DeadGateways::DeadGateways(Database& database, const Catalogue& catalogue)
    : database_(database), catalogue_(catalogue) {
  for (Statement query(database, "SELECT site_id FROM dead_gateways"); query.step();) {
    gateways_.insert(query.get<SiteIndex>(0));
  }
}

void DeadGateways::update_gateways(const std::function<bool(SiteIndex)>& is_dead) {
  std::set<SiteIndex> gateways;
  for (size_t site = 0; site < catalogue_.size(); ++site) {
    if (catalogue_[site].is_gateway && !catalogue_[site].is_retired && is_dead(site)) {
      gateways.insert(site);
    }
  }
  if (gateways == gateways_) {
    return;
  }
  Transaction transaction(database_);
  database_.execute("DELETE FROM dead_gateways");
  Statement insert(database_, "INSERT INTO dead_gateways VALUES(?)");
  for (const SiteIndex gateway : gateways) {
    insert.run(gateway);
  }
  transaction.commit();
  gateways_ = std::move(gateways);
}

}  // namespace stormmesh
