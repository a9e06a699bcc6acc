// The historian records what a site's log shows of an order, and claims no more.
#include <gtest/gtest-spi.h>

#include <set>

#include "core/protocol/order_log.h"
#include "orders/operator_fixture.h"
#include "services/historian/orders/current_orders.h"
#include "services/historian/orders/order_admission.h"
#include "services/historian/orders/order_table.h"

namespace stormmesh::test {
namespace {

class RecordedOutcomes : public OperatorFixture {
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
TEST_F(RecordedOutcomes, APendingLockoutThatLosesEveryCopyIsNeverShownInForce) {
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

TEST_F(RecordedOutcomes, ALockoutThatLosesEveryRecordStaysInForceWithAnUnknownOwner) {
  lock_out("crew");
  network.run_for(900);
  erase_all_disks();
  ASSERT_TRUE(target.actuator.is_locked_out);
  EXPECT_EQ(read_orders().at(0).get_owner(), kUnknownOwner);
  EXPECT_THAT(read_active_orders(), testing::SizeIs(1));
}

TEST_F(RecordedOutcomes, AnOverrideIsSentOnlyToTheVersionUnderWhichItWasTaken) {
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

TEST_F(RecordedOutcomes, ARefusalOfItsSiteIsFinal) {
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
    entry.withdraw_override(id);
    entry.outcomes.add_outcome({{id, id % 2 == 0 ? OrderOutcome::kApplied : OrderOutcome::kRefusedOutdated}});
    ASSERT_EQ(entry.list_open_orders().size(), 1);
    entry.update_states(0);
  }
  entry.add_order({.id = 1001, .action = OrderAction::kLockout});
  EXPECT_THAT(entry.list_due_orders(), ElementsAre(testing::Field(&DueOrder::id, 1001)));
}

TEST_F(RecordedOutcomes, EachEndIsStoredWithItsCauseAlsoAfterADiskLoss) {
  const auto complete_order = [&](OrderAction action, int64_t duration_s) {
    const uint32_t id = submit_order(action, duration_s);
    network.run_for(600);
    return id;
  };
  complete_order(OrderAction::kOverride, 300);
  complete_order(OrderAction::kOverride, 86'400);
  target.restart_plc();
  network.run_for(600);
  complete_order(OrderAction::kOverride, 86'400);
  const uint32_t lockout_id = complete_order(OrderAction::kLockout, 0);
  const uint32_t release_id = complete_order(OrderAction::kRelease, 0);
  for (int count = 0; count < 2; ++count) {
    std::vector<std::pair<OrderOutcome, uint32_t>> ends;
    for (const StoredOrder& order : read_orders()) {
      if (order.end) {
        ends.emplace_back(order.end->outcome, order.end->cause_id);
      }
    }
    using testing::Pair;
    EXPECT_THAT(ends, ElementsAre(Pair(OrderOutcome::kExpired, 0), Pair(OrderOutcome::kEndedByPlcRestart, 0),
                                  Pair(OrderOutcome::kReplaced, lockout_id),
                                  Pair(OrderOutcome::kReleased, release_id)));
    replace_historian_disk();
    catch_up();
  }
}

TEST_F(RecordedOutcomes, AReleaseIsNotDatedByAChangeOfTheVersionThatItDidNotCause) {
  target.is_cut_off = true;
  lock_out("crew");
  const uint32_t id = submit_order(OrderAction::kRelease);
  network.run_for(300);
  target.applies_orders = false;
  target.is_cut_off = false;
  ASSERT_TRUE(run_until([&] { return target.uplink->find_due_order(0) != nullptr; }));
  for (const bool is_set : {true, false}) {
    target.set_local_latch(is_set);
    network.run_for(300);
  }
  EXPECT_EQ(read_states().at(1), OrderState::kPending);
  target.applies_orders = true;
  ASSERT_TRUE(run_until([&] { return target.actuator.orders.last_order_id == id; }));
  const int64_t executed_ms = target.actuator.last_change_ms;
  network.run_for(600);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(read_orders().at(1).acknowledged_ms, executed_ms + 5000);
    replace_historian_disk();
    catch_up();
  }
}

TEST_F(RecordedOutcomes, ALockoutThatItsPlcHasLostStaysAcknowledgedAndIsMarkedWhenRestored) {
  Client client = start_client(OrderAction::kLockout);
  Client late_client = client;
  ASSERT_EQ(wait_for_final_answer(client).state, OrderState::kAcknowledged);
  target.applies_orders = false;
  target.replace_plc();
  network.run_for(600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
  EXPECT_THAT(read_active_orders(), IsEmpty());
  EXPECT_EQ(repeat_submission(late_client).state, OrderState::kPending);
  EXPECT_FALSE(read_orders().at(0).is_restored);
  target.applies_orders = true;
  network.run_for(600);
  EXPECT_THAT(read_active_orders(), testing::SizeIs(1));
  EXPECT_TRUE(read_orders().at(0).is_restored);
}

// Another historian's order reaches this one only as a gateway's copy.
TEST_F(RecordedOutcomes, P1AReleaseByNameEndsNoLaterLockoutOfAnotherHistorian) {
  replace_historian_disk();
  catch_up();
  lock_out("crew");
  network.run_for(600);
  submit_order(OrderAction::kRelease);
  network.run_for(600);
  Client waiting_release = start_client(OrderAction::kRelease);
  network.run_for(5);
  const Order order{100, kTarget, 0, OrderAction::kLockout, 0, 0, {'c', 'r', 'e', 'w'}};
  const OrderTag tag = sign_order(derive_historian_keys({}, 0).copy_key, order);
  for (uint8_t index = kFirstOrderCopyDetail; const int64_t word : encode_order_copy({order, tag})) {
    network.sites[0].log->append({{}, network.now_ms, RecordKind::kOrderCopy, index++, 0, 0, word});
  }
  network.run_for(900);
  EXPECT_EQ(repeat_submission(waiting_release).order_id, 0);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(100));
}

TEST_F(RecordedOutcomes, AnOverrideThatNeverArrivedExpiresOnlyByItsSitesRefusal) {
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    bytes.resize(sender == kTarget - 1 && decode_downlink(bytes) ? 0 : bytes.size());
  };
  submit_order(OrderAction::kOverride, 60);
  network.run_for(3600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kUnknown));
  network.alter_packet = nullptr;
  network.run_for(600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kExpired));
  EXPECT_EQ(read_orders().at(0).end.value().outcome, OrderOutcome::kRefusedExpired);
}

TEST_F(RecordedOutcomes, TheLocalLatchesOfTwoActuatorsOfOneSiteAreBothStored) {
  network.historian.reset();
  Database database(network.get_database_path(), StoreAccess::kReadWrite);
  constexpr uint32_t kId = kSiteLatchFlag | 1;
  for (const uint8_t index : {0, 1}) {
    write_order_row(database,
                    {.id = kId, .site = kTarget, .actuator_index = index, .action = OrderAction::kLockout});
    write_order_report(database, {kTarget, index}, {.held = {1, {kId}, true}});
  }
  const auto actuators = read_actuator_orders(database, select_current_orders(database).condition);
  for (const uint8_t index : {0, 1}) {
    EXPECT_THAT(list_active_orders(0, 0, actuators.at({kTarget, index})),
                ElementsAre(testing::Field(&ActiveOrderStatus::id, kId)));
  }
}

// The parameter is when the backup is made, in seconds after the order.
class UnsentOverride : public RecordedOutcomes, public testing::WithParamInterface<int> {
 protected:
  UnsentOverride() {
    target.is_cut_off = true;
    submit_order(OrderAction::kRelease);
    submit_order(OrderAction::kOverride, 300);
    network.run_for(GetParam());
    save_historian_disk();
    network.run_for(600);
  }
};

TEST_P(UnsentOverride, KeepsItsFirstFinalStateAfterARollback) {
  target.is_cut_off = false;
  network.run_for(900);
  ASSERT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged, OrderState::kExpired));
  replace_historian_disk();
  network.run_for(3600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged, OrderState::kExpired));
}

TEST_P(UnsentOverride, HasNoFinalStateThatARollbackCanChange) {
  const StoredOrder earlier = read_orders().back();
  replace_historian_disk();
  target.is_cut_off = false;
  network.run_for(3600);
  EXPECT_TRUE(read_orders().back().is_final());
  EXPECT_TRUE(!earlier.is_final() || earlier.state == read_orders().back().state);
}

INSTANTIATE_TEST_SUITE_P(Backups, UnsentOverride, testing::Values(60, 400));

TEST_F(RecordedOutcomes, AQueueOfReleasesWithoutATargetTakesTwoRoundTrips) {
  target.is_cut_off = true;
  for (int count = 0; count < 40; ++count) {
    submit_order(OrderAction::kRelease);
  }
  network.run_for(300);
  EXPECT_THAT(read_states(), testing::Each(OrderState::kPending));
  target.is_cut_off = false;
  network.run_for(300);
  EXPECT_THAT(read_states(), testing::Each(OrderState::kAcknowledged));
  EXPECT_EQ(std::ranges::count_if(read_orders(),
                                  [](const StoredOrder& order) { return order.acknowledged_ms.has_value(); }),
            2);
  target.applies_orders = false;
  replace_historian_disk();
  network.run_for(900);
  EXPECT_THAT(read_states(), testing::AllOf(testing::SizeIs(40), testing::Each(OrderState::kAcknowledged)));
}

TEST_F(RecordedOutcomes, AnOverrideBehindAnActuatorsFirstOrderWaitsForItsReport) {
  network.run_for(600);
  submit_order(OrderAction::kRelease);
  submit_order(OrderAction::kOverride, 7200);
  network.run_for(900);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged, OrderState::kAcknowledged));
}

// The outcome and the report of one sample can travel in different frames.
TEST(ActuatorOrders, AnOverrideIsLiveBetweenItsOutcomeAndItsReport) {
  ActuatorOrders entry;
  entry.report = {.key = {1, 5}, .held = {.version = 7}};
  entry.add_order({.id = 1,
                   .action = OrderAction::kOverride,
                   .expires_at_ms = 1000,
                   .author = "crew",
                   .base_version = 7});
  entry.outcomes.add_outcome({{1, OrderOutcome::kApplied}, {1, 9}});
  entry.update_states(0);
  const std::string asset = "G";
  const OrderRequest request{.author = "crew"};
  EXPECT_THAT(admit_request(request, make_requested_order(0, 2, request),
                            {asset, entry, true, [](const StoredOrder&) { return Precedence::kEarlier; }}),
              ElementsAre(testing::Field(&StoredOrder::target_id, 1)));
  entry.report = {.key = {1, 10}, .held = {.version = 8}};
  EXPECT_FALSE(entry.is_live(entry.orders.at(1)));
}

// As a boot with an empty disk does.
TEST_F(RecordedOutcomes, ARepeatedOutcomeOfAnOldLocalLatchSupersedesNoOverride) {
  const auto log_local_latch = [&] {
    for (const OrderOutcome outcome : {OrderOutcome::kApplied, OrderOutcome::kReleased}) {
      target.log->append(make_order_outcome_record(network.now_ms, 0, {kSiteLatchFlag | 1, outcome}));
    }
    target.log->commit();
    network.run_for(600);
  };
  log_local_latch();
  target.applies_orders = false;
  submit_order(OrderAction::kRelease);
  submit_order(OrderAction::kOverride, 7200);
  log_local_latch();
  target.applies_orders = true;
  network.run_for(900);
  EXPECT_THAT(read_states(), testing::Each(OrderState::kAcknowledged));
}

TEST_F(RecordedOutcomes, AnOverrideWhoseSiteCannotTellIsUnknown) {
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
