// What a site's log says of one actuator's orders. It does not depend on the sequence in which the records
// arrive, or on whether the historian has the orders themselves.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "core/protocol/order_log.h"
#include "services/historian/orders/stored_order.h"

namespace stormmesh {

// In no site's log, and stored like an outcome: the order `cause_id` ends this one, whatever its `target_id`
// is. Historians that take one order with different views choose different targets, and all of those count.
inline constexpr OrderOutcome kSuccessorLink{128};

// A kOrderOutcome record, or what a kOrderState record shows.
struct LoggedOutcome : OrderEvent {
  RecordKey key;
  int64_t time_ms = 0;  // On the site's clock.
};

class OrderOutcomes {
 public:
  // Of the records with one order and one outcome, the lowest key counts. Returns whether `logged` does.
  bool add_outcome(const LoggedOutcome& logged);
  // Null if there is none.
  const LoggedOutcome* find_outcome(uint32_t id, OrderOutcome outcome) const;
  // How the order ended or, if it has not been applied, why. Null if the log does not say.
  const LoggedOutcome* find_end(uint32_t id) const;
  // The id under which the historian keeps the order that the record `key` names as `id`. A new PLC counts
  // its local latches from 1 again, so a report that `is_held` after that id's release starts a latch with
  // another id. An outcome alone starts none, since a boot may repeat those of the last latch.
  uint32_t identify_local_latch(uint32_t id, RecordKey key, bool is_held) const;
  // Sets the fields that are not in the order's row.
  void annotate_order(StoredOrder& order) const;

  const auto& get_outcomes() const { return outcomes_; }

 private:
  std::map<std::pair<uint32_t, OrderOutcome>, LoggedOutcome> outcomes_;
};

}  // namespace stormmesh
