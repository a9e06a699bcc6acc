// Expected failures; journal/orders-that-no-record-decides.md has the cause of each.
#include <gtest/gtest-spi.h>

#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;

using KnownOrderBugs = OrderFixture;

TEST_F(KnownOrderBugs, APendingLockoutIsLostWithTheStoreAndEveryGatewaysDisk) {
  target.stop();
  lock_out("crew");
  network.run_for(300);
  ASSERT_TRUE(read_orders().at(0).is_replicated());
  network.sites[0].disk = {};
  network.sites[0].boot();
  replace_historian_disk();
  network.run_for(900);
  target.boot();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_until([&] { return target.actuator.is_locked_out; })),
                          "is_locked_out");
}

TEST_F(KnownOrderBugs, AnUnseenLocalLatchThatRepeatsACountHasNoRow) {
  const auto count_latches = [&] {
    return std::ranges::count_if(read_orders(),
                                 [](const StoredOrder& order) { return is_local_latch_id(order.id); });
  };
  const auto hold_latch = [&] {
    target.set_local_latch(true);
    network.run_for(900);
    target.set_local_latch(false);
    network.run_for(900);
  };
  hold_latch();
  target.replace_plc();
  network.run_for(900);
  ASSERT_EQ(count_latches(), 1);
  target.stop();
  hold_latch();
  target.boot();
  network.run_for(1800);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_latches(), 2), "count_latches");
}

TEST_F(KnownOrderBugs, AnOverrideJustAfterALocalLatchIsSuperseded) {
  network.loss = 0;
  network.run_for(10);  // A commit falls between the two reports.
  target.set_local_latch(true);
  network.run_for(35);
  target.set_local_latch(false);
  network.run_for(5);
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(900);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_held_ids(), ElementsAre(id)), "list_held_ids");
}

// As when one command goes through two `watch` processes, each of which gives the order an id.
TEST_F(KnownOrderBugs, AReleaseByIdLeavesItsAuthorsEarlierLockoutAfterTwoRestarts) {
  lock_out("crew");
  network.run_for(600);
  replace_historian_disk();
  const uint32_t id = lock_out("crew");
  network.start_historian();
  network.run_for(1800);
  submit_release("crew", "", id);
  network.run_for(900);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(list_held_ids(), IsEmpty()), "list_held_ids");
  submit_order(kRelease);
  EXPECT_TRUE(run_until([&] { return !target.actuator.is_locked_out; }));
}

using KnownOrderBugsWithTwoGateways = TwoGatewayFixture;

TEST_F(KnownOrderBugsWithTwoGateways, AReleaseWaitsForADeadGatewayBesideADeadPeer) {
  lock_out("crew");
  network.run_for(600);
  network.sites[0].stop();
  network.run_for(600);
  network.peer_indices = {1};
  network.start_historian();
  const int64_t start_ms = network.now_ms;
  ASSERT_TRUE(repeat_order(kRelease));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(network.now_ms - start_ms, 240'000), "start_ms");
}

}  // namespace
}  // namespace stormmesh::test
