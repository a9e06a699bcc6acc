// Proves that an override never acted. A site makes an order's receipt durable before it commands the
// setting, so the proof is a log without that receipt and without a loss, for as long as the order could
// arrive.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "services/historian/database.h"
#include "services/historian/orders/actuator_orders.h"

namespace stormmesh {

class UnconfirmedOverrides {
 public:
  using Actuators = std::map<ActuatorId, ActuatorOrders>;

  explicit UnconfirmedOverrides(Database& database) : database_(database) {}

  // Before it is first sent.
  void add_override(const StoredOrder& order);
  // For one that an earlier boot took. Any loss in its site's log counts.
  void add_resumed_override(const StoredOrder& order) { spans_[{get_actuator(order), order.id}] = {}; }
  // The site's log had reached `last_key` at `time_ms` or later.
  void record_progress(const Actuators& actuators, SiteIndex site, int64_t time_ms, RecordKey last_key);

  // Whether `order` can no longer arrive, and the log that would show its arrival is on its way.
  bool awaits_log(const StoredOrder& order) const {
    const auto span = spans_.find({get_actuator(order), order.id});
    return span != spans_.end() && span->second.end_key;
  }
  // False if the site's stored log has no receipt of `order`, and no loss since it was taken.
  bool may_have_acted(const StoredOrder& order) const;
  // The unknown overrides that are now kExpired or kSuperseded.
  std::vector<std::pair<OrderReference, OrderState>> take_proven_states(
      const Actuators& actuators, const std::function<RecordKey(SiteIndex)>& get_stored_key);

 private:
  // The part of a site's log in which an override could have arrived.
  struct LogSpan {
    RecordKey start_key;
    std::optional<RecordKey> end_key;
    OrderState state = OrderState::kExpired;  // By what ended the span.
  };

  Database& database_;
  std::map<OrderReference, LogSpan> spans_;
};

}  // namespace stormmesh
