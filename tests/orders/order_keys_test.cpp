// What one site's keys and log can and cannot do to orders.
#include <set>

#include "core/protocol/order_log.h"
#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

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
    const uint32_t id = submit_order(OrderAction::kLockout);
    EXPECT_TRUE(run_until([&] { return read_order_set(target.actuator).contains(id); }));
    target.keys = ring;
  }
}

TEST_F(OrderKeys, ACopyThatTheHistorianDidNotSignIsIgnored) {
  TestSite& gateway = network.sites[0];
  const Order order{100, kTarget, 0, OrderAction::kLockout, 0, 0, {'x'}};
  for (const SecretKey& key : {gateway.keys.current.order_key, target.keys.current.order_key}) {
    for (uint8_t index = kFirstOrderCopyDetail;
         const int64_t word : encode_order_copy({order, sign_order(key, order)})) {
      gateway.log->append({{}, network.now_ms, RecordKind::kOrderCopy, index++, 0, 0, word});
    }
  }
  network.run_for(900);
  EXPECT_TRUE(read_orders().empty());
  EXPECT_FALSE(target.actuator.is_locked_out);
}

TEST_F(OrderKeys, AnOrderThatOnlyASitesLogHoldsIsNeverSent) {
  target.log->append(make_order_record(network.now_ms, {{100, kTarget, 0, OrderAction::kLockout}}));
  network.run_for(1800);
  EXPECT_THAT(read_orders(), ElementsAre(testing::Field(&StoredOrder::is_authentic, false)));
  EXPECT_FALSE(target.actuator.is_locked_out);
}

TEST_F(OrderKeys, ASiteCanNeitherAcknowledgeNorOutrankAnotherSitesOrder) {
  target.is_cut_off = true;
  const uint32_t id = submit_order(OrderAction::kLockout);
  for (const uint32_t logged_id : {id, UINT32_MAX}) {
    network.sites[1].log->append(
        make_order_record(network.now_ms, {{logged_id, kTarget, 0, OrderAction::kLockout}}));
    network.sites[1].log->append(make_order_state_record(network.now_ms, 0, {1, {logged_id}, true}, 0));
  }
  network.run_for(900);
  EXPECT_THAT(read_orders(),
              testing::Contains(testing::AllOf(testing::Field(&StoredOrder::site, kTarget),
                                               testing::Field(&StoredOrder::state, OrderState::kPending))));
  target.is_cut_off = false;
  EXPECT_TRUE(run_until([&] { return read_order_set(target.actuator).contains(id); }));
}

TEST_F(OrderKeys, P1ALatchCanBeRemovedWhateverItsRegistersHold) {
  for (const auto& ids : {std::array<uint32_t, 4>{UINT32_MAX}, {0, 7, 7, 8}, {9, 10, 11, UINT32_MAX}}) {
    target.actuator.orders.lockout_ids = ids;
    ++target.actuator.orders.version;
    target.actuator.is_locked_out = true;
    target.boot();
    network.run_for(600);
    EXPECT_TRUE(target.actuator.is_locked_out);
    submit_release("foreman", kUnknownOwner);
    EXPECT_TRUE(run_until([&] { return !target.actuator.is_locked_out; }));
  }
  submit_order(OrderAction::kLockout);
  EXPECT_TRUE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(OrderKeys, ASequenceFromASitesLogCannotBlockOverrides) {
  target.log->append(
      {{}, network.now_ms, RecordKind::kAuthor, kOrderLinksDetail, 0, 0, pack_halves(UINT32_MAX, 0)});
  target.log->append(make_order_record(network.now_ms, {{100, kTarget, 0, OrderAction::kOverride}}));
  network.run_for(600);
  const uint32_t id = submit_order(OrderAction::kOverride, 3600);
  EXPECT_TRUE(run_until([&] { return read_order_set(target.actuator).contains(id); }));
}

}  // namespace
}  // namespace stormmesh::test
