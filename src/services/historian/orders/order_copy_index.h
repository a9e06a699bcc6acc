// Where each order was last copied in the gateways' logs, to tell whether its end may be among lost records.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "services/historian/historian.h"
#include "services/historian/orders/actuator_orders.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/record_store.h"

namespace stormmesh {

// How many gateways log a pending lockout before its operator is told that it is stored. A historian that has
// read all but one fewer has then seen it. Of two gateways only one is required, or else the loss of either
// would hold up lockouts.
size_t count_required_copies(const Catalogue& catalogue);

class OrderCopyIndex {
 public:
  OrderCopyIndex(Database& database, const Catalogue& catalogue, const HistorianOptions& options)
      : database_(database), catalogue_(catalogue), options_(options) {}

  // `key` is that of the copy's last record in the log of `gateway`.
  void add_copy(SiteIndex gateway, RecordKey key, const StoredOrder& copy);
  // The gateways in whose logs this boot has found a copy of `order`.
  size_t count_copies(const StoredOrder& order) const {
    const auto keys = last_keys_.find({get_actuator(order), order.id});
    return keys != last_keys_.end() ? keys->second.size() : 0;
  }
  // Whether `order` has copies, and a hole within an epoch follows each of them in its gateway's log.
  bool are_copies_outdated(const StoredOrder& order, RecordStore& store);

 private:
  void load_stored_copies(RecordStore& store);

  Database& database_;
  const Catalogue& catalogue_;
  const HistorianOptions& options_;
  // By actuator and order id, and then by gateway.
  std::map<std::pair<ActuatorId, uint32_t>, std::map<SiteIndex, RecordKey>> last_keys_;
  bool has_loaded_copies_ = false;
};

}  // namespace stormmesh
