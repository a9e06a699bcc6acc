// What one site's keys and log can and cannot do to orders.
#include <set>

#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using OrderKeys = OrderFixture;

TEST(KeyDerivation, EachInputChangesEveryKey) {
  std::set<SecretKey> keys;
  for (const RootSecret& root : {RootSecret{}, RootSecret{{1}}, RootSecret{{}, 1}}) {
    keys.insert(derive_historian_keys(root, 0).copy_key);
    for (const auto& [site, generation] : {std::pair(1, 11), {11, 1}, {1, 1}}) {
      keys.insert(derive_site_keys(root, site, generation).order_key);
      keys.insert(derive_site_keys(root, site, generation).record_key);
    }
  }
  EXPECT_EQ(keys.size(), 3 * (1 + 3 * 2));
}

TEST_F(OrderKeys, OrdersArriveInEveryStepOfARotation) {
  const SiteKeys old_keys = target.keys.current;
  const SiteKeys new_keys = derive_site_keys({}, kTarget, kFirstKeyGeneration + 1);
  HistorianKeys keys = derive_historian_keys({}, network.sites.size());
  for (const SiteKeyRing& ring :
       {SiteKeyRing{old_keys, new_keys}, {new_keys, old_keys}, {new_keys, new_keys}}) {
    keys.sites[kTarget] = ring;
    network.historian->set_keys(keys);
    const uint32_t id = submit_order(OrderAction::kRelease);
    EXPECT_TRUE(run_until([&] { return registers.latch_order_id == id; }));
    target.keys = ring;
  }
}

TEST_F(OrderKeys, ACopyThatTheHistorianDidNotSignIsIgnored) {
  TestSite& gateway = network.sites[0];
  const Order order{100, kTarget, 0, OrderAction::kLockout, 0, 0, {'x'}};
  for (const SecretKey& key : {gateway.keys.current.order_key, target.keys.current.order_key}) {
    for (uint8_t index = 0; const int64_t word : encode_order_copy({order, sign_order(key, order)})) {
      gateway.log->append({{}, network.now_ms, RecordKind::kOrderCopy, index++, 0, 0, word});
    }
  }
  network.run_for(900);
  EXPECT_TRUE(read_orders().empty());
  EXPECT_FALSE(target.actuator.is_locked_out);
}

TEST_F(OrderKeys, AnOrderThatOnlyASitesLogHoldsIsNeverSent) {
  target.log->append(make_order_record(network.now_ms, {100, kTarget, 0, OrderAction::kLockout}));
  network.run_for(1800);
  EXPECT_THAT(read_orders(), ElementsAre(testing::Field(&StoredOrder::is_authentic, false)));
  EXPECT_FALSE(target.actuator.is_locked_out);
}

TEST_F(OrderKeys, ASiteCanNeitherAcknowledgeNorOutrankAnotherSitesOrder) {
  target.is_cut_off = true;
  const uint32_t id = submit_order(OrderAction::kLockout);
  for (const uint32_t logged_id : {id, UINT32_MAX}) {
    network.sites[1].log->append(
        make_order_record(network.now_ms, {logged_id, kTarget, 0, OrderAction::kLockout}));
    network.sites[1].log->append(make_order_state_record(network.now_ms, 0, {{logged_id}, true}));
  }
  network.run_for(900);
  EXPECT_EQ(read_orders().back().site, kTarget);
  EXPECT_EQ(read_orders().back().state, OrderState::kPending);
  EXPECT_EQ(submit_order(OrderAction::kRelease), id + 9000);
}

TEST_F(OrderKeys, P1ALockoutWithTheLargestIdCanBeReleased) {
  target.actuator = {.orders = {UINT32_MAX}, .is_locked_out = true};
  target.boot();
  network.run_for(600);
  submit_order(OrderAction::kRelease);
  network.run_for(600);
  EXPECT_FALSE(target.actuator.is_locked_out);
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  EXPECT_TRUE(target.actuator.is_locked_out);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged, OrderState::kAcknowledged));
}

TEST(OrderRegisters, AReplayedOrderChangesNothing) {
  const std::array orders{Order{1, 0, 0, OrderAction::kOverride, 0.5F, 9000},
                          Order{2, 0, 0, OrderAction::kLockout},
                          Order{.id = 3, .action = OrderAction::kRelease, .replaced_id = UINT32_MAX},
                          Order{4, 0, 0, OrderAction::kOverride, 0.7F, 9000},
                          Order{5, 0, 0, OrderAction::kRelease},
                          Order{6, 0, 0, OrderAction::kLockout}};
  ActiveOrders active;
  for (const Order& order : orders) {
    active = {apply_order(active, order).value(), order.action == OrderAction::kLockout};
    for (const Order& replayed : std::span(orders).first(order.id)) {
      EXPECT_FALSE(apply_order(active, replayed)) << replayed.id << " after " << order.id;
    }
  }
}

}  // namespace
}  // namespace stormmesh::test
