// Requests that a later order overtakes in transit, and overrides that are released before they arrive.
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

class OvertakenOrders : public OperatorFixture {
 protected:
  // Returns the first submission of `client` with a ticket, 20 s after it was sent.
  OrderSubmission delay_submission(Client& client) {
    deliver_answer(client, deliver_submission(make_submission(client)));
    OrderSubmission submission = make_submission(client);
    network.run_for(20);
    return submission;
  }

  uint32_t complete_order(OrderAction action) {
    Client client = start_client(action);
    const OrderAnswer answer = wait_for_final_answer(client);
    EXPECT_EQ(answer.state, OrderState::kAcknowledged);
    return answer.order_id;
  }
};

TEST_F(OvertakenOrders, ADelayedOrderDoesNotReplaceALaterOne) {
  for (const OrderAction action : {OrderAction::kOverride, OrderAction::kLockout}) {
    Client client = start_client(action);
    const OrderSubmission delayed = delay_submission(client);
    const uint32_t later_id = complete_order(action);
    EXPECT_EQ(deliver_submission(delayed).order_id, 0U);
    network.run_for(900);
    EXPECT_THAT(list_held_ids(), ElementsAre(later_id));
  }
}

TEST_F(OvertakenOrders, ADelayedOverrideDoesNotFollowItsRelease) {
  Client client = start_client(OrderAction::kOverride);
  const OrderSubmission delayed = delay_submission(client);
  complete_order(OrderAction::kRelease);
  deliver_submission(delayed);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), IsEmpty());
}

TEST_F(OvertakenOrders, TheNextRepeatOfARunningProgramIsTaken) {
  Client client = start_client(OrderAction::kOverride);
  const OrderSubmission delayed = delay_submission(client);
  complete_order(OrderAction::kOverride);
  deliver_answer(client, deliver_submission(delayed));
  EXPECT_NE(repeat_submission(client).order_id, 0U);
}

TEST_F(OvertakenOrders, AReleaseOfPendingOverridesSparesAnotherAuthorsOverride) {
  const uint32_t id = submit_order(OrderAction::kOverride, 86'400, "alice");
  network.run_for(900);
  target.stop();
  submit_order(OrderAction::kOverride, 86'400, "bob");
  submit_order(OrderAction::kOverride, 86'400, "bob");
  submit_release("bob", "");
  network.run_for(600);
  target.boot();
  network.run_for(1800);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::ending_id, 0U)));
  EXPECT_THAT(read_states(),
              ElementsAre(OrderState::kAcknowledged, OrderState::kSuperseded, OrderState::kSuperseded,
                          OrderState::kAcknowledged, OrderState::kAcknowledged));
}

// The site is down, and holds an override whose author has given a second one.
class WithdrawnOverride : public OperatorFixture {
 protected:
  WithdrawnOverride() : held_id(submit_order(OrderAction::kOverride, 86'400)) {
    network.run_for(900);
    target.stop();
    pending_id = submit_order(OrderAction::kOverride, 86'400);
    network.run_for(300);
  }

  void restart_site() {
    network.run_for(600);
    target.boot();
    network.run_for(1800);
  }

  uint32_t held_id;
  uint32_t pending_id = 0;
};

TEST_F(WithdrawnOverride, AReleaseByIdSparesItsAuthorsEarlierOneAlsoAfterADiskLoss) {
  submit_release("crew", "", pending_id);
  network.run_for(300);
  replace_historian_disk();
  restart_site();
  EXPECT_THAT(list_held_ids(), ElementsAre(held_id));
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::ending_id, 0U)));
}

TEST_F(WithdrawnOverride, AReleaseByNameEndsTheOneThatWasSpared) {
  submit_release("crew", "", pending_id);
  restart_site();
  ASSERT_THAT(list_held_ids(), ElementsAre(held_id));
  submit_release("crew", "");
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), IsEmpty());
}

TEST_F(WithdrawnOverride, AReleaseByNameThatIsRepeatedAfterADiskLossDoesNotBecomeOneById) {
  network.sites[0].stop();
  Client client = start_client(OrderAction::kRelease);
  ASSERT_NE(repeat_submission(client).order_id, 0U);
  network.run_for(30);
  replace_historian_disk();
  network.sites[0].boot();
  catch_up();
  repeat_submission(client);
  restart_site();
  repeat_submission(client);
  network.run_for(900);
  EXPECT_EQ(repeat_submission(client).state == OrderState::kAcknowledged, list_held_ids().empty());
}

TEST_F(OvertakenOrders, AnOverrideIsEndingWhileItsWithdrawnReplacementMayHaveArrived) {
  submit_order(OrderAction::kOverride, 86'400, "alice");
  network.run_for(900);
  const uint32_t id = submit_order(OrderAction::kOverride, 86'400, "bob");
  ASSERT_TRUE(run_until([&] { return read_order_set(target.actuator).contains(id); }));
  target.is_cut_off = true;
  submit_release("bob", "");
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::ending_id, id)));
}

}  // namespace
}  // namespace stormmesh::test
