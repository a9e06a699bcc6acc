// Judges an operator's request against the actuator's orders. Every refusal is an InputError.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "services/historian/orders/actuator_orders.h"
#include "services/historian/orders/order_submission.h"
#include "services/historian/store/catalogue.h"

namespace stormmesh {

// The id of the order of every repeat of a request, on any historian.
constexpr uint32_t derive_order_id(uint64_t request_id) { return request_id % kMaxOrderId + 1; }
// A release by name is stored as one order for each target. The last has the request's `release_id`, and each
// other part has this id.
uint32_t derive_release_part_id(uint32_t release_id, uint32_t target_id);

// Whether the lockouts in force and pending leave no slot for another author.
bool is_module_full(const ActuatorOrders& entry);

// The part of `release` that ends `target`.
StoredOrder make_release_part(const StoredOrder& release, const StoredOrder& target);

// Finds the asset by its name, which unlike an index means the same under every list of sites.
OrderRequest resolve_submission(SessionTime now, const Catalogue& catalogue,
                                const OrderSubmission& submission);
// Checks what does not depend on other orders.
void validate_request(const Catalogue& catalogue, const OrderRequest& request);

// The order as requested, with no target and no sequence.
StoredOrder make_requested_order(int64_t now_ms, uint32_t id, const OrderRequest& request);

// Whether a stored order was taken before or after the operator gave a request.
enum class Precedence : uint8_t { kEarlier, kUnknown, kLater };

struct Admission {
  const std::string& asset;
  const ActuatorOrders& entry;
  bool is_entry_current = false;  // Otherwise the historian is still catching up with the site.
  std::function<Precedence(const StoredOrder&)> compare_order;
};

// The orders that carry out `request`, which end with `requested`. There are several only for a release by an
// author who has several orders live, and none for a release by name while a target has Precedence::kUnknown.
std::vector<StoredOrder> admit_request(const OrderRequest& request, StoredOrder requested,
                                       const Admission& admission);

// What the operator of `order` must know besides its state, or nothing.
std::string compose_warning(const Catalogue& catalogue, const ActuatorOrders& entry,
                            const StoredOrder& order);

}  // namespace stormmesh
