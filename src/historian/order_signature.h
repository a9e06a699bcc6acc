// Authenticates orders end to end. Hosts implement Platform::verify_order with is_order_authentic.
#pragma once

#include <array>
#include <cstdint>

#include "protocol/order.h"

namespace stormmesh {

using OrderKey = std::array<uint8_t, 32>;

OrderTag sign_order(const OrderKey& key, const Order& order);
bool is_order_authentic(const OrderKey& key, const Order& order, const OrderTag& tag);

}  // namespace stormmesh
