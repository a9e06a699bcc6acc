// A site's refusal covers only the copy of an order that it has just received. The order never acted if the
// site's log, from when the historian took the order until that refusal, has lost no record and has no
// command for it: a site makes each command durable before it sends it.
#pragma once

#include <set>
#include <span>

#include "services/historian/orders/stored_order.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// An order that its PLC has not shown, and that cannot arrive after the site's record `end_key`.
struct UndeliveredOrder {
  const StoredOrder* order = nullptr;
  RecordKey end_key;
};

// The ids of those `orders` of `site` that may have acted all the same. Its log must be stored up to their
// keys.
std::set<uint32_t> find_doubtful_orders(Database& database, SiteIndex site,
                                        std::span<const UndeliveredOrder> orders);

}  // namespace stormmesh
