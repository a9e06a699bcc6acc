#include <gtest/gtest.h>

#include "operations/page/order_description.h"

namespace stormmesh {
namespace {

StoredOrder make_acknowledged_order(uint32_t id, OrderAction action, int64_t acknowledged_ms) {
  return {.id = id,
          .action = action,
          .expires_at_ms = 60'000,
          .state = OrderState::kAcknowledged,
          .acknowledged_ms = acknowledged_ms};
}

TEST(OrderDescriptionTest, AnOverrideEndsAtItsExpiryOrAtAnEarlierRelease) {
  std::vector orders{make_acknowledged_order(1, OrderAction::kOverride, 10'000),
                     make_acknowledged_order(2, OrderAction::kRelease, 90'000)};
  orders[1].target_id = 1;
  const PageJson expired = describe_orders(orders, {})[0];
  EXPECT_EQ(expired["ended_s"], 60);
  EXPECT_FALSE(expired.contains("ended_by"));
  orders[1].acknowledged_ms = 30'000;
  const PageJson released = describe_orders(orders, {})[0];
  EXPECT_EQ(released["ended_s"], 30);
  EXPECT_EQ(released["ended_by"], 2);
}

TEST(OrderDescriptionTest, TheHardwaresLatchDecidesWhichLockoutsAreInForce) {
  const std::vector orders{make_acknowledged_order(1, OrderAction::kLockout, 10'000),
                           make_acknowledged_order(7, OrderAction::kLockout, 20'000)};
  const std::vector<ActiveOrderStatus> active_orders{{.id = 7, .since_ms = 20'000}};
  const PageJson rows = describe_orders(orders, active_orders);
  ASSERT_EQ(rows.size(), 2U);
  EXPECT_TRUE(rows[0].contains("ended_s"));
  EXPECT_EQ(rows[1]["acknowledged_s"], 20);
  EXPECT_FALSE(rows[1].contains("ended_s"));
}

TEST(OrderDescriptionTest, AnEndIsListedAsItsSiteLoggedIt) {
  std::vector orders{make_acknowledged_order(1, OrderAction::kOverride, 10'000),
                     make_acknowledged_order(kMaxOrderId + 2, OrderAction::kLockout, 30'000)};
  orders[0].end = {OrderOutcome::kEndedByLocalLatch, 0, 30'000};
  orders[1].end = {OrderOutcome::kReleased, 0, 45'000};
  const PageJson rows = describe_orders(orders, {});
  EXPECT_EQ(rows[0]["ended_s"], 30);
  EXPECT_EQ(rows[0]["end_cause"], "ended_by_local_latch");
  EXPECT_EQ(rows[1]["ended_s"], 45);
}

TEST(OrderDescriptionTest, ALockoutIsMarkedWhileItsPlcLacksItAndOnceItIsRestored) {
  std::vector orders{make_acknowledged_order(1, OrderAction::kLockout, 10'000)};
  orders[0].end = {OrderOutcome::kEndedUnknown, 0, 20'000};
  EXPECT_EQ(describe_orders(orders, {})[0]["is_resent"], true);
  orders[0].is_restored = true;
  const PageJson row = describe_orders(orders, std::vector<ActiveOrderStatus>{{.id = 1}})[0];
  EXPECT_EQ(row["restored"], true);
  EXPECT_FALSE(row.contains("is_resent") || row.contains("ended_s"));
}

}  // namespace
}  // namespace stormmesh
