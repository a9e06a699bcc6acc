// Operators' orders, from the historian over the mesh into a site's log and back.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "log/test_network.h"
#include "support/input_error.h"

namespace stormmesh::test {
namespace {

constexpr SiteIndex kTarget = 5;

class Orders : public testing::Test {
 protected:
  Orders() { network.run_for(600); }

  uint32_t submit_order(OrderAction action, int64_t duration_s = 0, const std::string& author = "crew") {
    return network.historian->submit_order(network.now_ms,
                                           {kTarget, 0, action, 0.25F, duration_s * 1000, author});
  }
  std::vector<StoredOrder> read_orders() const {
    return HistorianReader(network.get_database_path()).read_orders();
  }
  const ActiveOrder& get_active_order() const { return target.uplink->get_active_order(0); }

  TestNetwork network{make_chain_plan(kTarget + 1)};
  TestSite& target = network.sites[kTarget];
};

TEST_F(Orders, AnOverrideArrivesAndIsAcknowledged) {
  const int64_t submitted_ms = network.now_ms;
  const uint32_t id = submit_order(OrderAction::kOverride, 900);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kPending);
  network.run_for(300);
  EXPECT_EQ(get_active_order().id, id);
  EXPECT_EQ(get_active_order().setting, 0.25F);
  EXPECT_EQ(get_active_order().expires_at_ms, submitted_ms + 900'000);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kAcknowledged);
  EXPECT_GT(read_orders().at(0).acknowledged_ms, submitted_ms);
}

TEST_F(Orders, ALockoutIsPendingThroughAPartitionAndSurvivesPowerLoss) {
  network.sites[2].is_cut_off = true;
  const uint32_t id = submit_order(OrderAction::kLockout);
  network.run_for(900);
  network.start_historian();
  network.run_for(900);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kPending);
  EXPECT_EQ(get_active_order().id, 0);
  network.sites[2].is_cut_off = false;
  network.run_for(600);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kAcknowledged);
  target.disk.lose_power(network.random);
  target.boot();
  network.run_for(5);
  EXPECT_EQ(get_active_order().id, id);
  EXPECT_EQ(get_active_order().action, OrderAction::kLockout);
}

TEST_F(Orders, AnOrderSignedWithAnotherKeyIsRefused) {
  target.order_key[0] = 1;
  submit_order(OrderAction::kLockout);
  network.run_for(900);
  EXPECT_EQ(get_active_order().id, 0);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kPending);
}

TEST_F(Orders, AnOrderIsSentAgainAfterTheSiteLosesItsDisk) {
  const uint32_t id = submit_order(OrderAction::kOverride, 7200);
  network.run_for(300);
  target.disk = {};
  target.boot();
  network.run_for(900);
  EXPECT_EQ(get_active_order().id, id);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kAcknowledged);
}

TEST_F(Orders, AnEmptyHistorianRecoversOrdersWithTheirAuthors) {
  const std::string author = "'); DROP TABLE orders; -- <b>=12";
  const uint32_t id = submit_order(OrderAction::kLockout, 0, author);
  network.run_for(900);
  network.historian.reset();
  remove_database(network.get_database_path());
  network.start_historian();
  ASSERT_TRUE(network.drain_logs(3600));
  EXPECT_EQ(read_orders().at(0).id, id);
  EXPECT_EQ(read_orders().at(0).author, author);
  EXPECT_GT(submit_order(OrderAction::kRelease), id);
}

TEST_F(Orders, ARepeatedRequestStoresOneOrderAcrossARestart) {
  const OrderRequest request{kTarget, 0, OrderAction::kLockout, 0, 0, "crew", -7};
  const uint32_t id = network.historian->submit_order(network.now_ms, request);
  network.run_for(5);
  network.start_historian();
  EXPECT_EQ(network.historian->submit_order(network.now_ms, request), id);
  EXPECT_EQ(read_orders().size(), 1);
}

TEST_F(Orders, P2AReplicatedPendingOrderSurvivesTheLossOfTheHistoriansDisk) {
  submit_order(OrderAction::kOverride, 86'400);
  network.run_for(600);
  target.is_cut_off = true;
  const uint32_t superseded_id = submit_order(OrderAction::kRelease);
  network.run_for(10);
  const uint32_t id = submit_order(OrderAction::kLockout, 0, "night crew");
  EXPECT_FALSE(read_orders().back().is_replicated());
  network.run_for(300);
  ASSERT_TRUE(read_orders().back().is_replicated());

  network.historian.reset();
  remove_database(network.get_database_path());
  network.start_historian();
  network.run_for(3600);
  const std::vector<StoredOrder> orders = read_orders();
  ASSERT_EQ(orders.size(), 3);
  EXPECT_EQ(orders[1].id, superseded_id);
  EXPECT_EQ(orders[1].state, OrderState::kSuperseded);
  EXPECT_EQ(orders[2].state, OrderState::kPending);
  EXPECT_EQ(orders[2].author, "night crew");

  target.is_cut_off = false;
  network.run_for(1800);
  EXPECT_EQ(get_active_order().id, id);
  EXPECT_EQ(read_orders().back().state, OrderState::kAcknowledged);
}

TEST_F(Orders, AnOrderIsNotReplicatedWhileNoGatewayRuns) {
  network.sites[0].stop();
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  EXPECT_FALSE(read_orders().at(0).is_replicated());
}

TEST_F(Orders, PendingOrdersAreSupersededOrExpire) {
  target.is_cut_off = true;
  submit_order(OrderAction::kLockout);
  submit_order(OrderAction::kRelease);
  submit_order(OrderAction::kOverride, 60);
  network.run_for(70);
  EXPECT_THAT(read_orders(),
              testing::ElementsAre(testing::Field(&StoredOrder::state, OrderState::kSuperseded),
                                   testing::Field(&StoredOrder::state, OrderState::kPending),
                                   testing::Field(&StoredOrder::state, OrderState::kExpired)));
}

TEST_F(Orders, AnOverrideWaitsUntilTheLatchIsReleased) {
  submit_order(OrderAction::kLockout);
  EXPECT_THROW(submit_order(OrderAction::kOverride, 60), InputError);
  network.run_for(300);
  target.actuator.is_locked_out = true;
  const uint32_t release_id = submit_order(OrderAction::kRelease);
  const uint32_t override_id = submit_order(OrderAction::kOverride, 7200);
  network.run_for(600);
  EXPECT_EQ(get_active_order().id, release_id);
  target.actuator.is_locked_out = false;
  network.run_for(300);
  EXPECT_EQ(get_active_order().id, override_id);
}

TEST_F(Orders, InvalidRequestsAreRefusedAndNotStored) {
  for (const OrderRequest& request :
       {OrderRequest{kTarget + 1, 0, OrderAction::kLockout, 0, 0, "crew"},
        OrderRequest{kTarget, 1, OrderAction::kLockout, 0, 0, "crew"},
        OrderRequest{kTarget, 0, OrderAction::kLockout, 0, 0, ""},
        OrderRequest{kTarget, 0, OrderAction::kLockout, 0, 0, std::string(33, 'a')},
        OrderRequest{kTarget, 0, OrderAction::kOverride, 1.5F, 1000, "crew"},
        OrderRequest{kTarget, 0, OrderAction::kOverride, 0.5F, 0, "crew"}}) {
    EXPECT_THROW(network.historian->submit_order(network.now_ms, request), InputError);
  }
  EXPECT_TRUE(read_orders().empty());
}

}  // namespace
}  // namespace stormmesh::test
