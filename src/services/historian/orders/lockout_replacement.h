// An author's new lockout replaces their last. These functions complete that link for a lockout that the
// historian took while it lacked the earlier one.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "services/historian/orders/actuator_orders.h"

namespace stormmesh {

// Those of `lockouts` whose author also has a later entry. The historian could not tell which is the later.
std::vector<const StoredOrder*> list_duplicate_lockouts(std::span<const StoredOrder* const> lockouts);

struct Replacement {
  uint32_t id = 0;  // Of the lockout that replaces the lockout `target_id`.
  uint32_t target_id = 0;
};

// Must be false in case of doubt: a lockout that replaced a later one would hand that one to its own release.
using IsGivenAfter = std::function<bool(const StoredOrder& later, const StoredOrder& earlier)>;

// A link that joins two live lockouts of one author, if there is a safe one.
std::optional<Replacement> find_missing_replacement(const ActuatorOrders& entry,
                                                    const IsGivenAfter& is_given_after);

}  // namespace stormmesh
