#include "services/historian/orders/lockout_replacement.h"

#include <algorithm>

#include "services/historian/orders/author_name.h"

namespace stormmesh {
namespace {

// Whether `lockout` has no target, or one that another order ends too.
bool can_change_target(const OrderIndex& index, const StoredOrder& lockout) {
  return lockout.target_id == 0 || index.list_direct_successors(lockout.target_id).size() > 1;
}

// An order has one target, so `earlier` joins the oldest of the lockouts that `later` replaces. That one may
// be older than `earlier`, which is safe once the I/O module holds one that is not.
std::optional<Replacement> find_link(const ActuatorOrders& entry, const StoredOrder& later,
                                     const StoredOrder& earlier, const IsGivenAfter& is_given_after) {
  bool is_later_held = false;
  for (auto link = entry.orders.find(later.id);
       link != entry.orders.end() && link->second.action == OrderAction::kLockout;
       link = entry.orders.find(link->second.target_id)) {
    const StoredOrder& lockout = link->second;
    const bool is_later = is_given_after(lockout, earlier);
    is_later_held |= is_later && entry.get_held_orders().contains(lockout.id);
    // This also ends a cycle, since two orders name the one at which the walk enters it.
    if (can_change_target(entry, lockout)) {
      return is_later || is_later_held ? std::optional(Replacement{lockout.id, earlier.id}) : std::nullopt;
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_lost_target(const OrderIndex& index, const StoredOrder& lockout, uint32_t target_id) {
  if (lockout.action != OrderAction::kLockout || target_id == 0 || target_id == lockout.target_id) {
    return false;
  }
  const auto is_lockout = [&](const StoredOrder& order) { return order.id == lockout.id; };
  return index.find_successor(target_id, is_lockout) == nullptr && can_change_target(index, lockout);
}

std::vector<const StoredOrder*> list_duplicate_lockouts(std::span<const StoredOrder* const> lockouts) {
  std::vector<const StoredOrder*> duplicates;
  for (size_t index = 0; index < lockouts.size(); ++index) {
    const StoredOrder& lockout = *lockouts[index];
    if (lockout.is_authentic &&
        std::ranges::any_of(lockouts.subspan(index + 1), [&](const StoredOrder* other) {
          return is_same_author(other->author, lockout.author);
        })) {
      duplicates.push_back(&lockout);
    }
  }
  return duplicates;
}

std::optional<Replacement> find_missing_replacement(const ActuatorOrders& entry,
                                                    const IsGivenAfter& is_given_after) {
  const std::vector<const StoredOrder*> lockouts = entry.list_lockouts();
  for (const StoredOrder* later : lockouts) {
    for (const StoredOrder* earlier : lockouts) {
      if (earlier == later || !is_same_author(earlier->author, later->author)) {
        continue;
      }
      if (const std::optional<Replacement> link = find_link(entry, *later, *earlier, is_given_after)) {
        return link;
      }
    }
  }
  return std::nullopt;
}

}  // namespace stormmesh
