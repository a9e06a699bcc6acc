#include "services/historian/orders/order_index.h"

#include <algorithm>
#include <deque>

#include "core/protocol/planted_bug.h"
#include "services/historian/orders/author_name.h"

namespace stormmesh {

void OrderIndex::index_order(const StoredOrder& order) {
  if (order.state == OrderState::kRefused) {
    return;
  }
  open_ids_.insert(order.id);
  last_sequence_ = std::max(last_sequence_, order.is_authentic ? order.sequence : 0);
  const uint32_t target_id = order.target_id;
  if (const uint32_t previous_id = std::exchange(indexed_target_ids_[order.id], target_id);
      previous_id != target_id) {
    successors_.erase({previous_id, order.id});
    if (target_id != 0) {
      successors_.emplace(target_id, order.id);
    }
    if (orders.contains(previous_id)) {
      open_ids_.insert(previous_id);
    }
  }
  if (order.successor_id != 0) {
    links_.emplace(order.id, order.successor_id);
  }
  plant_false_successors(order);
}

void OrderIndex::plant_false_successors(const StoredOrder& order) {
  const bool replaces_lockouts = is_bug_planted("lockout_replaces_lockout");
  if (!replaces_lockouts && !is_bug_planted("release_ends_by_date")) {
    return;
  }
  for (const auto& entry : orders) {
    for (const auto& [lockout, other] :
         {std::pair(&order, &entry.second), std::pair(&entry.second, &order)}) {
      const bool is_false_successor =
          replaces_lockouts ? other->action == OrderAction::kLockout && other->sequence > lockout->sequence
                            : is_release(other->action) && lockout->submitted_ms < other->submitted_ms &&
                                  lockout->sequence > other->sequence;
      if (lockout->action == OrderAction::kLockout && is_false_successor) {
        successors_.emplace(lockout->id, other->id);
      }
    }
  }
}

const StoredOrder* OrderIndex::find_order(uint32_t id) const {
  const auto found = orders.find(id);
  return found != orders.end() ? &found->second : nullptr;
}

std::vector<const StoredOrder*> OrderIndex::list_direct_successors(uint32_t id) const {
  std::vector<const StoredOrder*> successors;
  for (auto link = successors_.lower_bound({id, 0}); link != successors_.end() && link->first == id; ++link) {
    successors.push_back(&orders.at(link->second));
  }
  if (const auto link = links_.find(id); link != links_.end()) {
    if (const StoredOrder* linked = find_order(link->second); linked != nullptr && linked->target_id != id) {
      successors.push_back(linked);
    }
  }
  std::ranges::stable_sort(successors, {}, &StoredOrder::sequence);
  return successors;
}

// A site's log can name any target, so there may be cycles.
const StoredOrder* OrderIndex::find_successor(uint32_t id,
                                              const std::function<bool(const StoredOrder&)>& is_match) const {
  std::set<uint32_t> visited_ids{id};
  for (std::deque<uint32_t> queue{id}; !queue.empty(); queue.pop_front()) {
    for (const StoredOrder* successor : list_direct_successors(queue.front())) {
      if (!visited_ids.insert(successor->id).second) {
        continue;
      }
      if (is_match(*successor)) {
        return successor;
      }
      queue.push_back(successor->id);
    }
  }
  return nullptr;
}

bool OrderIndex::is_released(uint32_t id) const {
  return find_successor(id, [](const StoredOrder& order) { return is_release(order.action); }) != nullptr;
}

bool OrderIndex::is_required_lockout(const StoredOrder& order) const {
  const bool has_ended = order.state == OrderState::kSuperseded || order.state == OrderState::kRefused ||
                         order.has_logged_release;
  return order.action == OrderAction::kLockout && order.is_authentic && !has_ended &&
         !has_successor(order.id);
}

const StoredOrder& OrderIndex::find_last_replacement(const StoredOrder& order) const {
  const StoredOrder* last = &order;
  find_successor(order.id, [&](const StoredOrder& successor) {
    last = successor.action == order.action && is_same_author(successor.author, order.author) ? &successor
                                                                                              : last;
    return false;
  });
  return *last;
}

}  // namespace stormmesh
