// P1: what an order does to a PLC's registers.
#include "core/protocol/order_registers.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "core/protocol/order_program.h"

namespace stormmesh {
namespace {

using testing::ElementsAre;

class OrderRegistersTest : public testing::Test {
 protected:
  // For the present version, and with 600 s to run.
  ReceivedOrder make_order(uint32_t id, OrderAction action, uint32_t target_id = 0) const {
    return {{.id = id,
             .action = action,
             .setting = 0.5F,
             .target_id = target_id,
             .base_version = read_order_set(reading).version},
            sample.time_ms + 600'000};
  }
  bool try_order(const ReceivedOrder& order) {
    const std::optional<OrderUpdate> update = plan_order(sample, order);
    if (update) {
      EXPECT_TRUE(execute_order_command(reading.orders, make_command(*update)));
      reading.is_locked_out = reading.orders.is_locked_out();
      sample.time_ms += 10'000;
    }
    return update.has_value();
  }
  Command make_command(const OrderUpdate& update) const {
    return {.sample_time_ms = sample.time_ms,
            .value = update.setting,
            .order = update.arguments,
            .kind = update.kind};
  }

  ActuatorReading reading;
  Sample sample{.time_ms = 5000, .actuators = {&reading, 1}};
};

TEST_F(OrderRegistersTest, AHeldLockoutAppliesAgainOnlyToReplaceAnother) {
  for (const uint32_t id : {1, 2, 3, 4}) {
    ASSERT_TRUE(try_order(make_order(id, OrderAction::kLockout)));
  }
  for (const uint32_t target_id : {0, 3, 5}) {
    EXPECT_FALSE(try_order(make_order(3, OrderAction::kLockout, target_id)));
  }
  EXPECT_TRUE(try_order(make_order(3, OrderAction::kLockout, 1)));
  EXPECT_THAT(read_order_set(reading).ids, ElementsAre(2, 3, 4, 0));
}

TEST_F(OrderRegistersTest, AReplayedOrderChangesNothing) {
  using enum OrderAction;
  std::vector<ReceivedOrder> applied_orders;
  for (const auto& [action, target_id] : {std::pair(kOverride, 0),
                                          {kLockout, 0},
                                          {kLockout, 0},
                                          {kRelease, 3},
                                          {kRemove, 2},
                                          {kOverride, 0},
                                          {kRelease, 6},
                                          {kRelease, 0},
                                          {kLockout, 0},
                                          {kLockout, 9}}) {
    ASSERT_TRUE(
        try_order(applied_orders.emplace_back(make_order(applied_orders.size() + 1, action, target_id))));
    for (const ReceivedOrder& replayed : applied_orders) {
      EXPECT_FALSE(try_order(replayed)) << replayed.order.id << " after " << applied_orders.size();
    }
  }
  EXPECT_THAT(read_order_set(reading).ids, ElementsAre(10, 0, 0, 0));
}

TEST_F(OrderRegistersTest, P1TheLatchHoldsUntilTheLastLockoutIsReleased) {
  for (uint32_t id = 1; id <= kMaxLockoutCount; ++id) {
    ASSERT_TRUE(try_order(make_order(id, OrderAction::kLockout)));
  }
  EXPECT_FALSE(try_order(make_order(5, OrderAction::kLockout)));
  for (const uint32_t target_id : {2, 2, 0, 77, 4, 1}) {
    ASSERT_TRUE(try_order(make_order(100, OrderAction::kRelease, target_id)));
    EXPECT_TRUE(reading.is_locked_out);
    EXPECT_FALSE(try_order(make_order(101, OrderAction::kOverride)));
  }
  EXPECT_THAT(read_order_set(reading).ids, ElementsAre(3, 0, 0, 0));
  ASSERT_TRUE(try_order(make_order(102, OrderAction::kRelease, 3)));
  EXPECT_FALSE(reading.is_locked_out);
}

TEST_F(OrderRegistersTest, ThePlcIgnoresACommandWhoseSampleMissedALocalLatch) {
  const Command command = make_command(plan_order(sample, make_order(1, OrderAction::kOverride)).value());
  for (const bool is_set : {true, false}) {
    switch_local_latch(reading.orders, is_set, sample.time_ms);
    const OrderRegisters expected = reading.orders;
    EXPECT_FALSE(execute_order_command(reading.orders, command));
    EXPECT_EQ(reading.orders, expected);
  }
}

TEST_F(OrderRegistersTest, ALockoutCannotArriveAfterItsRelease) {
  const ReceivedOrder lockout = make_order(1, OrderAction::kLockout);
  ASSERT_TRUE(try_order(make_order(2, OrderAction::kRelease, 1)));
  EXPECT_FALSE(try_order(lockout));
}

TEST_F(OrderRegistersTest, AReleaseOfAnotherOrderLeavesAnOverrideItsTime) {
  ASSERT_TRUE(try_order(make_order(1, OrderAction::kOverride)));
  ASSERT_TRUE(try_order(make_order(2, OrderAction::kRelease, 77)));
  EXPECT_EQ(reading.orders.get_running_override_id(), 1);
  EXPECT_EQ(reading.orders.override_end_ms - sample.time_ms, 580'000);
}

}  // namespace
}  // namespace stormmesh
