// The historian records what a site's log shows of an order, and claims no more.
#include <set>

#include "core/protocol/order_log.h"
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

class OrderOutcomes : public OperatorFixture {
 protected:
  void erase_all_disks() {
    for (TestSite& site : network.sites) {
      site.disk = {};
      site.boot();
    }
    replace_historian_disk();
    network.run_for(3600);
  }
};

// `pending` protects nobody.
TEST_F(OrderOutcomes, APendingLockoutThatLosesEveryCopyIsNeverShownInForce) {
  target.stop();
  lock_out("crew");
  network.run_for(600);
  ASSERT_TRUE(read_orders().at(0).is_replicated());
  network.historian.reset();
  network.run_for(600);
  erase_all_disks();
  EXPECT_FALSE(target.actuator.is_locked_out);
  EXPECT_THAT(read_active_orders(), IsEmpty());
  EXPECT_THAT(read_orders(), IsEmpty());
}

TEST_F(OrderOutcomes, ALockoutThatLosesEveryRecordStaysInForceWithAnUnknownOwner) {
  lock_out("crew");
  network.run_for(900);
  erase_all_disks();
  ASSERT_TRUE(target.actuator.is_locked_out);
  EXPECT_EQ(read_orders().at(0).get_owner(), kUnknownOwner);
  EXPECT_THAT(read_active_orders(), testing::SizeIs(1));
}

TEST_F(OrderOutcomes, AnOverrideIsSentOnlyToTheVersionUnderWhichItWasTaken) {
  network.site_without_backhaul = 0;
  const uint32_t id = submit_order(OrderAction::kOverride, 86'400);
  for (const bool is_set : {true, false}) {
    target.set_local_latch(is_set);
    network.run_for(60);
  }
  std::set<uint32_t> base_versions;
  network.alter_packet = [&](SiteIndex /*sender*/, std::vector<uint8_t>& bytes) {
    if (const std::optional<Downlink> downlink = decode_downlink(bytes)) {
      if (const auto* order = std::get_if<SignedOrder>(&downlink->body);
          order != nullptr && order->order.id == id) {
        base_versions.insert(order->order.base_version);
      }
    }
  };
  network.site_without_backhaul.reset();
  network.run_for(1800);
  EXPECT_THAT(base_versions, ElementsAre(0));
  EXPECT_THAT(list_held_ids(), IsEmpty());
  const std::vector<StoredOrder> orders = read_orders();
  EXPECT_EQ(std::ranges::find(orders, id, &StoredOrder::id)->state, OrderState::kSuperseded);
}

TEST_F(OrderOutcomes, ARefusalOfItsSiteIsFinal) {
  target.is_cut_off = true;
  Client client = start_client(OrderAction::kOverride);
  const uint32_t id = repeat_submission(client).order_id;
  network.sites[kTarget - 1].stop();
  target.is_cut_off = false;
  for (const OrderOutcome outcome : {OrderOutcome::kRefusedUntested, OrderOutcome::kRefusedExpired}) {
    target.log->append(make_order_outcome_record(network.now_ms, 0, {id, outcome}));
  }
  target.log->commit();
  target.applies_orders = false;
  network.sites[kTarget - 1].boot();
  EXPECT_THAT(wait_for_final_answer(client).refusal, HasSubstr("--test-plc"));
  replace_historian_disk();
  network.run_for(1800);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kRefused));
}

// A refill pays that cost for each restored order, on the thread that answers operators.
TEST(ActuatorOrders, OnlyOpenOrdersAreVisited) {
  ActuatorOrders entry;
  for (uint32_t id = 1; id <= 1000; ++id) {
    entry.add_order({.id = id, .action = OrderAction::kOverride, .expires_at_ms = 1000, .sequence = id});
    EXPECT_LE(entry.list_open_orders().size(), 2);
    entry.update_states(0);
  }
  EXPECT_THAT(entry.list_due_orders(), ElementsAre(testing::Field(&DueOrder::id, 1000)));
}

TEST_F(OrderOutcomes, AnOverrideWhoseSiteCannotTellIsUnknown) {
  target.is_cut_off = true;
  const uint32_t id = submit_order(OrderAction::kOverride, 86'400);
  target.log->append(make_order_record(network.now_ms, {{.id = id, .action = OrderAction::kOverride}}));
  target.log->append(make_order_outcome_record(network.now_ms, 0, {id, OrderOutcome::kEndedUnknown}));
  target.log->commit();
  target.applies_orders = false;
  target.is_cut_off = false;
  network.run_for(1800);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kUnknown));
}

}  // namespace
}  // namespace stormmesh::test
