// Sends an operator's order to the historian of a cluster or a deployment, which passes it over the mesh.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <stdexcept>
#include <string>

#include "core/protocol/order.h"
#include "operations/deployment/order_link.h"
#include "platform/drivers/monotonic_time.h"
#include "services/historian/historian_reader.h"

namespace stormmesh {

struct OperatorOrder {
  OrderAction action = OrderAction::kRelease;
  std::string asset;  // A link that a controller drives, in any letter case.
  std::string author;
  double setting = 0;  // Overrides only, as is `duration_s`, which is simulated time.
  double duration_s = 0;
  uint32_t target_id = 0;  // Releases only, as is `owner`; see OrderRequest.
  std::string owner;
  UnslewedTimer age_timer;   // Runs from when the operator gave the order,
  bool is_age_known = true;  // unless this is false.
  int64_t prior_age_us = 0;  // At the start of `age_timer`, for an order that another program has passed on.
  bool has_login = false;    // Set by authorise_order.
  // Its client can try another `watch`, so the wait for its acknowledgement prolongs none for its durability.
  // An override that a historian may have taken waits in full, since it is not repeated.
  bool has_fallback = false;
};

struct OrderReceipt {
  uint32_t order_id = 0;
  OrderState state = OrderState::kPending;  // The historian keeps sending a pending order.
  std::string warning;                      // See OrderAnswer.
  uint32_t target_id = 0;                   // Likewise.
};

// For an order with `has_fallback` that no historian can have taken.
struct OrderNotTakenError : std::runtime_error {
  using runtime_error::runtime_error;
};

// Returns once the order is durable at the historian and at a gateway, and either it is in force or
// `acknowledgement_timeout` has passed. Until the order is durable, it gives up once `is_cancelled` returns
// true.
//
// Throws InputError for an order that the historian refuses; and std::runtime_error if the historian does not
// answer, cannot judge the order yet, or no gateway confirms a copy.
OrderReceipt send_order(
    OrderLink& link, const OperatorOrder& order, std::chrono::milliseconds acknowledgement_timeout = {},
    const std::function<bool()>& is_cancelled = [] { return false; });

}  // namespace stormmesh
