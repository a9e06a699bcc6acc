// Operators' orders, from the historian over the mesh into a site's I/O module and back.
#include <thread>

#include "core/protocol/command_basis.h"
#include "orders/order_fixture.h"
#include "services/historian/orders/current_orders.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/store/database.h"

namespace stormmesh::test {
namespace {

using Orders = OrderFixture;

TEST_F(Orders, AnOverrideArrivesAndIsAcknowledged) {
  const int64_t submitted_ms = network.now_ms;
  const uint32_t id = submit_order(OrderAction::kOverride, 900);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kPending);
  network.run_for(300);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  EXPECT_EQ(read_held_override().setting, 0.25F);
  EXPECT_EQ(read_held_override().remaining_ms, 600'000);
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
  EXPECT_THAT(list_held_ids(), IsEmpty());
  network.sites[2].is_cut_off = false;
  network.run_for(600);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kAcknowledged);
  target.disk.lose_power(network.random);
  target.boot();
  network.run_for(5);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  EXPECT_TRUE(target.actuator.is_locked_out);
}

TEST_F(Orders, AnOrderSignedWithAnotherSitesKeyIsRefused) {
  target.keys = network.sites[kTarget - 1].keys;
  submit_order(OrderAction::kLockout);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), IsEmpty());
  EXPECT_EQ(read_orders().at(0).state, OrderState::kPending);
}

TEST_F(Orders, P1ALockoutIsPendingUntilTheLatchHolds) {
  target.applies_orders = false;
  submit_order(OrderAction::kLockout);
  network.run_for(900);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kPending);
  EXPECT_TRUE(read_active_orders().empty());
  target.boot();
  target.applies_orders = true;
  network.run_for(900);
  EXPECT_EQ(read_orders().at(0).state, OrderState::kAcknowledged);
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::author, "crew")));
}

TEST_F(Orders, ALockoutIsAcknowledgedIfTheSiteCrashesAsItLatches) {
  submit_order(OrderAction::kLockout);
  ASSERT_TRUE(run_until([&] { return target.actuator.is_locked_out; }));
  target.disk = {};
  target.boot();
  network.run_for(900);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
}

TEST_F(Orders, OnlyALockoutIsSentAgainAfterTheIoModuleIsReplaced) {
  for (const OrderAction action : {OrderAction::kOverride, OrderAction::kLockout}) {
    const uint32_t id = submit_order(action, 7200);
    network.run_for(600);
    ASSERT_THAT(list_held_ids(), ElementsAre(id));
    target.actuator = {};
    target.boot();
    network.run_for(900);
    EXPECT_EQ(read_order_set(target.actuator).contains(id), action == OrderAction::kLockout);
    EXPECT_EQ(target.actuator.is_locked_out, action == OrderAction::kLockout);
    EXPECT_EQ(read_orders().back().state, OrderState::kAcknowledged);
  }
}

TEST_F(Orders, AnOverrideIsActiveUntilItsExpiryOrARelease) {
  submit_order(OrderAction::kOverride, 900);
  network.run_for(600);
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::setting, 0.25F)));
  network.run_for(300);
  EXPECT_TRUE(read_active_orders().empty());
  submit_order(OrderAction::kOverride, 9000);
  network.run_for(600);
  submit_order(OrderAction::kRelease);
  EXPECT_EQ(read_active_orders().size(), 1);
  network.run_for(600);
  EXPECT_TRUE(read_active_orders().empty());
}

TEST_F(Orders, AnActiveOverrideNamesWhatOutranksIt) {
  submit_order(OrderAction::kOverride, 9000);
  network.run_for(600);
  const auto find_obstacle = [&](Reason reason, float setting, MoveCause cause = MoveCause::kNotLogged) {
    Record record =
        make_command_record({.sample_time_ms = network.now_ms, .value = setting, .reason = reason});
    record.amount = pack_command_basis({.cause = cause});
    target.log->append(record);
    network.run_for(900);
    return read_active_orders().at(0).obstacle;
  };
  EXPECT_EQ(find_obstacle(Reason::kSafety, 1), OrderObstacle::kFloodLevel);
  EXPECT_EQ(find_obstacle(Reason::kSafety, 1, MoveCause::kEquipmentProtection),
            OrderObstacle::kPumpProtection);
  EXPECT_EQ(find_obstacle(Reason::kSafety, 0.6F, MoveCause::kFloodLevel), OrderObstacle::kFloodLevel);
  EXPECT_EQ(find_obstacle(Reason::kSafety, 0), OrderObstacle::kPumpProtection);
  EXPECT_EQ(find_obstacle(Reason::kOverride, 0.25F), OrderObstacle::kNone);
  target.condition.alarm_bits = get_alarm_bit(AlarmCode::kStuckActuator);
  EXPECT_EQ(find_obstacle(Reason::kOverride, 0.25F), OrderObstacle::kStuckActuator);
}

TEST_F(Orders, AnOrderWaitsForAnotherWriter) {
  Database other(network.get_database_path(), Database::Access::kReadWrite);
  Transaction transaction(other);
  other.execute("UPDATE heartbeat SET time_ms = time_ms + 1");
  const std::jthread committer([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    transaction.commit();
  });
  EXPECT_NO_THROW(submit_order(OrderAction::kLockout));
}

TEST_F(Orders, AnEmptyHistorianRecoversOrdersWithTheirAuthors) {
  const std::string author = "'); DROP TABLE orders; -- <b>=12";
  const uint32_t id = submit_order(OrderAction::kLockout, 0, author);
  network.run_for(900);
  replace_historian_disk();
  ASSERT_TRUE(network.drain_logs(3600));
  EXPECT_EQ(read_orders().at(0).id, id);
  EXPECT_EQ(read_orders().at(0).author, author);
  EXPECT_EQ(submit_release(author, "").target_id, id);
}

TEST_F(Orders, ARepeatedRequestStoresOneOrderAcrossARestart) {
  const OrderRequest request{kTarget, 0, OrderAction::kLockout, 0, 0, "crew", -7};
  const uint32_t id = network.historian->submit_order(network.now_ms, request)->id;
  network.run_for(5);
  network.start_historian();
  EXPECT_EQ(network.historian->submit_order(network.now_ms, request)->id, id);
  EXPECT_EQ(read_orders().size(), 1);
}

TEST_F(Orders, P2AReplicatedPendingOrderSurvivesTheLossOfTheHistoriansDisk) {
  submit_order(OrderAction::kOverride, 86'400);
  network.run_for(600);
  target.is_cut_off = true;
  const uint32_t superseded_id = submit_order(OrderAction::kOverride, 86'400);
  network.run_for(10);
  const uint32_t id = submit_order(OrderAction::kLockout, 0, "night crew");
  EXPECT_FALSE(read_orders().back().is_replicated());
  network.run_for(300);
  ASSERT_TRUE(read_orders().back().is_replicated());

  replace_historian_disk();
  network.run_for(3600);
  const std::vector<StoredOrder> orders = read_orders();
  ASSERT_EQ(orders.size(), 3);
  EXPECT_EQ(orders[1].id, superseded_id);
  EXPECT_EQ(orders[1].state, OrderState::kUnknown);
  EXPECT_EQ(orders[2].state, OrderState::kPending);
  EXPECT_EQ(orders[2].author, "night crew");

  target.is_cut_off = false;
  network.run_for(1800);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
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
  // The lockout may be in transit. The override has never been sent, but only its site gives a final state.
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kPending, OrderState::kPending, OrderState::kUnknown));
  target.is_cut_off = false;
  network.run_for(900);
  EXPECT_THAT(read_states(),
              ElementsAre(OrderState::kSuperseded, OrderState::kAcknowledged, OrderState::kExpired));
}

TEST_F(Orders, AnOverrideWaitsUntilTheLatchIsReleased) {
  submit_order(OrderAction::kLockout);
  EXPECT_THROW(submit_order(OrderAction::kOverride, 60), InputError);
  network.run_for(300);
  target.applies_orders = false;
  submit_order(OrderAction::kRelease);
  const uint32_t override_id = submit_order(OrderAction::kOverride, 7200);
  network.run_for(600);
  EXPECT_THAT(read_states(),
              ElementsAre(OrderState::kAcknowledged, OrderState::kPending, OrderState::kPending));
  target.applies_orders = true;
  network.run_for(300);
  EXPECT_THAT(list_held_ids(), ElementsAre(override_id));
}

TEST_F(Orders, AnOverrideThatWaitsForAReleaseOutlastsARestartOfTheHistorian) {
  submit_order(OrderAction::kLockout);
  network.run_for(300);
  target.applies_orders = false;
  submit_order(OrderAction::kRelease);
  const uint32_t id = submit_order(OrderAction::kOverride, 7200);
  network.run_for(300);
  network.start_historian();
  target.applies_orders = true;
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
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

TEST_F(Orders, NamesAreComparedWhole) {
  const std::string asset = network.make_catalogue()[kTarget].actuators[0] + std::string("\0G", 2);
  EXPECT_THAT(network.historian
                  ->answer_submission(network.now_ms,
                                      {.action = OrderAction::kLockout, .asset = asset, .author = "crew"})
                  .refusal,
              HasSubstr("asset"));
  const uint32_t id = lock_out("M\xFCller");
  EXPECT_THROW(submit_release("foreman", "M\uFFFDller"), InputError);
  EXPECT_EQ(submit_release("foreman", "M\uFFFDller", id).target_id, id);
}

TEST_F(Orders, AGatewayThatCannotUploadLogsFewCopies) {
  network.alter_packet = [](SiteIndex /*sender*/, std::vector<uint8_t>& bytes) { bytes.clear(); };
  lock_out("crew");
  network.run_for(14'400);
  EXPECT_LT(network.sites[0].log->get_backlog_count(), 100);
  network.alter_packet = {};
  EXPECT_TRUE(run_until([&] { return read_orders().at(0).has_copy; }));
}

TEST_F(Orders, TheCurrentOrdersOmitOldOnesThatHaveEnded) {
  const uint32_t released_id = lock_out("divers");
  network.run_for(300);
  submit_release("divers", "");
  const uint32_t held_id = lock_out("crew");
  network.run_for(900);
  target.stop();
  for (int count = 0; count < 4; ++count) {
    lock_out("crew");
  }
  const uint32_t release_id = submit_release("crew", "").id;
  network.run_for(5);
  for (int count = 0; count < 2 * kRecentOrderCount; ++count) {
    try_request({.site = 1, .author = "shift"});
  }
  const std::vector<StoredOrder> orders = open_reader().read_current_orders(0).orders;
  EXPECT_EQ(std::ranges::count(orders, released_id, &StoredOrder::id), 0);
  EXPECT_EQ(std::ranges::count(orders, kTarget, &StoredOrder::site), 6);
  EXPECT_THAT(read_active_orders(),
              ElementsAre(AllOf(testing::Field(&ActiveOrderStatus::id, held_id),
                                testing::Field(&ActiveOrderStatus::ending_id, release_id))));
  EXPECT_EQ(open_reader().read_current_orders(0).counts.at(OrderState::kAcknowledged), 3);
}

class ManyPendingLockouts : public OrderFixture {
 protected:
  ManyPendingLockouts() : OrderFixture(make_chain_plan(kTarget + 26)) {}
};

TEST_F(ManyPendingLockouts, AnOverrideIsStillRetried) {
  for (size_t site = kTarget + 1; site < network.sites.size(); ++site) {
    network.sites[site].stop();
    try_request({.site = static_cast<SiteIndex>(site), .action = OrderAction::kLockout, .author = "crew"});
  }
  target.stop();
  const uint32_t id = submit_order(OrderAction::kOverride, 7200);
  network.run_for(600);
  target.boot();
  network.run_for(600);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(ManyPendingLockouts, ALockoutsRetryDoesNotWaitForLaterOverrides) {
  network.loss = 0;
  target.is_cut_off = true;
  lock_out("crew");
  network.run_for(85);
  target.is_cut_off = false;
  const int64_t start_ms = network.now_ms;
  EXPECT_TRUE(run_until([&] {
    for (size_t site = kTarget + 1; site < network.sites.size(); ++site) {
      try_request({static_cast<SiteIndex>(site), 0, OrderAction::kOverride, 0.25F, 600'000, "shift"});
    }
    return target.actuator.is_locked_out || network.now_ms > start_ms + 60'000;
  }));
  EXPECT_TRUE(target.actuator.is_locked_out);
}

}  // namespace
}  // namespace stormmesh::test
