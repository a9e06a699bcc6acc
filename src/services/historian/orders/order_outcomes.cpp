#include "services/historian/orders/order_outcomes.h"

#include "core/protocol/planted_bug.h"

namespace stormmesh {

bool OrderOutcomes::add_outcome(const LoggedOutcome& logged) {
  const auto [entry, is_first] = outcomes_.try_emplace({logged.order_id, logged.outcome}, logged);
  // A new PLC counts its local latches from 1 again, so one of those ids can end several times.
  const bool keeps_last = is_site_latch(logged.order_id) && logged.outcome == OrderOutcome::kReleased;
  if (!is_first && !(keeps_last ? logged.key > entry->second.key : logged.key < entry->second.key)) {
    return false;
  }
  entry->second = logged;
  return true;
}

const LoggedOutcome* OrderOutcomes::find_outcome(uint32_t id, OrderOutcome outcome) const {
  const auto found = outcomes_.find({id, outcome});
  return found != outcomes_.end() ? &found->second : nullptr;
}

const LoggedOutcome* OrderOutcomes::find_end(uint32_t id) const {
  const bool was_applied = find_outcome(id, OrderOutcome::kApplied) != nullptr;
  const LoggedOutcome* first = nullptr;
  for (auto entry = outcomes_.lower_bound({id, {}}); entry != outcomes_.end() && entry->first.first == id;
       ++entry) {
    const LoggedOutcome& logged = entry->second;
    if ((was_applied ? is_known_end(logged.outcome) : is_refusal(logged.outcome)) &&
        (first == nullptr || logged.key < first->key)) {
      first = &logged;
    }
  }
  // A known cause explains an unknown end, but a refused copy does not prove that no other acted.
  const LoggedOutcome* unknown_end = find_outcome(id, OrderOutcome::kEndedUnknown);
  return first == nullptr || (unknown_end != nullptr && !was_applied) ? unknown_end : first;
}

void OrderOutcomes::annotate_order(StoredOrder& order) const {
  const LoggedOutcome* end =
      order.acknowledged_ms && is_bug_planted("ignore_order_end") ? nullptr : find_end(order.id);
  order.end =
      end != nullptr ? std::optional(OrderEnd{end->outcome, end->cause_id, end->time_ms}) : std::nullopt;
  order.is_restored = find_outcome(order.id, OrderOutcome::kRestored) != nullptr;
}

}  // namespace stormmesh
