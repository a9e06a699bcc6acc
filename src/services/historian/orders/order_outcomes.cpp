#include "services/historian/orders/order_outcomes.h"

#include "core/protocol/planted_bug.h"

namespace stormmesh {

bool OrderOutcomes::add_outcome(const LoggedOutcome& logged) {
  const auto [entry, is_first] = outcomes_.try_emplace({logged.order_id, logged.outcome}, logged);
  if (!is_first && logged.key >= entry->second.key) {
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

uint32_t OrderOutcomes::identify_local_latch(uint32_t id, RecordKey key, bool is_held) const {
  // Odd, so that every count is visited, and far from the counts that a PLC reaches.
  constexpr uint16_t kCountStride = 4099;
  for (uint32_t step_count = 0; is_local_latch_id(id) && step_count < UINT16_MAX; ++step_count) {
    const uint32_t next_id = kSiteLatchFlag | static_cast<uint16_t>(id + kCountStride);
    const LoggedOutcome* end = find_outcome(id, OrderOutcome::kReleased);
    const LoggedOutcome* next_start = find_outcome(next_id, OrderOutcome::kApplied);
    if (end == nullptr || key <= end->key ||
        !(is_held || (next_start != nullptr && next_start->key <= key))) {
      break;
    }
    id = next_id;
  }
  return id;
}

void OrderOutcomes::annotate_order(StoredOrder& order) const {
  const LoggedOutcome* end =
      order.acknowledged_ms && is_bug_planted("ignore_order_end") ? nullptr : find_end(order.id);
  order.end =
      end != nullptr ? std::optional(OrderEnd{end->outcome, end->cause_id, end->time_ms}) : std::nullopt;
  order.is_restored = find_outcome(order.id, OrderOutcome::kRestored) != nullptr;
  order.has_logged_release = end != nullptr && find_outcome(order.id, OrderOutcome::kReleased) != nullptr;
  const LoggedOutcome* link = find_outcome(order.id, kSuccessorLink);
  order.successor_id = link != nullptr ? link->cause_id : 0;
}

}  // namespace stormmesh
