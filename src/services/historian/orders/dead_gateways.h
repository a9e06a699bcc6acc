// The gateways that were unreachable while the store had every order. Their logs hold no order that the store
// lacks, unless it is older than their last return.
#pragma once

#include <functional>
#include <set>

#include "services/historian/store/catalogue.h"
#include "services/historian/store/database.h"

namespace stormmesh {

class DeadGateways {
 public:
  DeadGateways(Database& database, const Catalogue& catalogue);

  bool contains(SiteIndex gateway) const { return gateways_.contains(gateway); }
  // Stores a change in a transaction of its own.
  void update_gateways(const std::function<bool(SiteIndex)>& is_dead);

 private:
  Database& database_;
  const Catalogue& catalogue_;
  std::set<SiteIndex> gateways_;
};

}  // namespace stormmesh
