// No wall clock decides the precedence, validity or length of an order.

#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

constexpr int64_t kMonthMs = int64_t{30} * 86'400'000;

class OrderClocks : public OrderFixture {
 protected:
  static constexpr SiteIndex kFarGateway = kTarget + 2;

  OrderClocks() : OrderFixture({kFarGateway + 1, make_chain_plan(kFarGateway + 1).links, {0, kFarGateway}}) {}

  // The historian runs through a known step, and is down during any other.
  void step_historian_clock(int64_t step_ms, bool is_known) {
    network.historian_offset_ms += is_known ? 0 : step_ms;
    network.start_historian(is_known ? step_ms : 0);
  }
  int64_t read_held_expiry_ms() const { return network.now_ms + read_held_override().remaining_ms; }
};

TEST_F(OrderClocks, P1AnOldReleaseFromAReturningGatewayEndsNoLockoutWithAnEarlierDate) {
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  submit_order(OrderAction::kRelease);
  network.run_for(600);
  ASSERT_FALSE(target.actuator.is_locked_out);
  network.sites[0].stop();
  for (TestSite* site : {&network.sites[kFarGateway], &target}) {
    site->disk = {};
    site->boot();
  }
  network.historian_offset_ms = -1'200'000;
  replace_historian_disk();
  const uint32_t id = submit_order(OrderAction::kLockout);
  ASSERT_TRUE(run_until([&] { return !read_active_orders().empty(); }));
  ASSERT_EQ(std::ranges::count(read_orders(), true, &StoredOrder::is_authentic), 1);
  network.sites[0].boot();
  EXPECT_FALSE(run_until([&] { return !target.actuator.is_locked_out; }));
  EXPECT_EQ(read_orders().size(), 3);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(OrderClocks, AStepBackRevivesNoExpiredOverrideThatItsModuleHasLost) {
  network.run_for(3600);
  for (const bool is_known : {true, false}) {
    submit_order(OrderAction::kOverride, 600);
    network.run_for(900);
    target.actuator = {};
    target.boot();
    network.run_for(600);
    const int64_t submitted_ms = read_orders().back().submitted_ms;
    step_historian_clock(-3'600'000, is_known);
    network.run_for(900);
    EXPECT_THAT(list_held_ids(), IsEmpty()) << describe_orders();
    step_historian_clock(3'600'000, true);
    network.run_for(900);
    EXPECT_THAT(list_held_ids(), IsEmpty()) << describe_orders();
    EXPECT_EQ(read_orders().back().submitted_ms, submitted_ms);
  }
}

TEST_F(OrderClocks, ABootWithAClockThatIsAheadShortensNoOverride) {
  const int64_t expected_ms = network.now_ms + 7'900'000;
  const uint32_t id = submit_order(OrderAction::kOverride, 7900);
  network.run_for(300);
  step_historian_clock(7'200'000, false);
  network.run_for(100);
  step_historian_clock(-7'200'000, true);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  EXPECT_EQ(read_held_expiry_ms(), expected_ms);
  EXPECT_EQ(read_orders().at(0).expires_at_ms, expected_ms);
}

TEST_F(OrderClocks, APeersOverrideIsListedFromItsFirstReportAtAClockThatIsAhead) {
  network.loss = 0;
  network.peer_indices = {1};
  step_historian_clock(7'200'000, false);
  network.run_for(900);
  const ReceivedOrder received{
      {.id = 7, .site = kTarget, .action = OrderAction::kOverride, .duration_ms = 3'600'000},
      network.now_ms + 3'600'000};
  target.log->append(make_order_record(network.now_ms, received));
  network.run_for(300);
  // The report arrives long before the site's next status.
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    bytes.resize(sender == kTarget && bytes[0] == kReportFrameTag ? 0 : bytes.size());
  };
  network.run_for(60);
  target.execute_order(received);
  ASSERT_TRUE(run_until([&] { return !read_orders().empty() && read_orders()[0].acknowledged_ms; }));
  EXPECT_NEAR(read_orders()[0].expires_at_ms, received.expires_at_ms + 7'200'000, 45'000);
}

TEST_F(OrderClocks, APendingOverrideOutlastsAClockStepDuringTheHistoriansDowntime) {
  target.stop();
  const int64_t expected_ms = network.now_ms + 3'600'000;
  submit_order(OrderAction::kOverride, 3600);
  step_historian_clock(7'200'000, false);
  target.boot();
  network.run_for(900);
  EXPECT_EQ(read_held_expiry_ms(), expected_ms);
}

TEST_F(OrderClocks, AnOldDiskAndASlowClockSendNoExpiredOverride) {
  target.stop();
  submit_order(OrderAction::kOverride, 3600);
  network.run_for(300);
  save_historian_disk();
  network.run_for(7200);
  network.historian_offset_ms = -7'200'000;
  replace_historian_disk();
  target.boot();
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
}

TEST_F(OrderClocks, APendingOverrideIsUnknownAndNotSentAfterABootOfTheHistoriansMachine) {
  target.stop();
  submit_order(OrderAction::kOverride, 86'400);
  network.run_for(300);
  ++network.historian_clock_id;
  network.start_historian();
  network.run_for(120);  // The last attempt leaves the relays.
  target.boot();
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kUnknown));
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
}

TEST_F(OrderClocks, AStepBackRevivesNoOverrideThatExpiredWhileItsSiteIsDown) {
  submit_order(OrderAction::kOverride, 3600);
  network.run_for(300);
  target.stop();
  network.run_for(3600);
  step_historian_clock(-3'000'000, true);
  target.actuator = {};
  target.boot();
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), IsEmpty());
}

TEST_F(OrderClocks, ABootWithAnOldDateChangesNoAcknowledgement) {
  network.run_for(3600);
  for (const OrderAction action : {OrderAction::kLockout, OrderAction::kRelease, OrderAction::kLockout}) {
    submit_order(action);
    network.run_for(600);
  }
  const std::vector<StoredOrder> expected = read_orders();
  target.clock_lag_ms = 3'600'000;
  target.boot();
  network.run_for(900);
  for (size_t index = 0; index < expected.size(); ++index) {
    ASSERT_TRUE(expected[index].acknowledged_ms);
    EXPECT_EQ(read_orders().at(index).acknowledged_ms, expected[index].acknowledged_ms) << index;
  }
}

TEST_F(OrderClocks, AGatewaysClockExpiresNoOverrideOfAnIntactStore) {
  network.run_for(10'800);
  network.sites[0].clock_lag_ms = 10'800'000;
  network.sites[0].boot();
  network.run_for(600);
  target.stop();
  submit_order(OrderAction::kOverride, 7200);
  network.run_for(300);
  network.start_historian();
  network.run_for(2400);
  network.sites[0].clock_lag_ms = 0;
  network.run_for(600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kPending));
}

TEST_F(OrderClocks, AStepBackDelaysNoOrder) {
  for (const bool is_known : {true, false}) {
    step_historian_clock(kMonthMs, is_known);
    ASSERT_TRUE(repeat_order(OrderAction::kOverride, 7200));
    network.run_for(600);
    step_historian_clock(-kMonthMs, is_known);
    const uint32_t id = submit_order(OrderAction::kLockout);
    network.run_for(300);
    EXPECT_THAT(list_held_ids(), ElementsAre(id));
    ASSERT_TRUE(repeat_order(OrderAction::kRelease));
    network.run_for(300);
    EXPECT_FALSE(target.actuator.is_locked_out);
  }
}

TEST_F(OrderClocks, AnOverrideFromAClockThatIsAheadLastsItsDuration) {
  step_historian_clock(kMonthMs, true);
  ASSERT_TRUE(repeat_order(OrderAction::kOverride, 600));
  const int64_t expected_ms = network.now_ms + 600'000;
  network.run_for(300);
  EXPECT_EQ(read_held_expiry_ms(), expected_ms);
  step_historian_clock(-kMonthMs, true);
  EXPECT_THAT(read_active_orders(),
              ElementsAre(testing::Field(&ActiveOrderStatus::expires_at_ms, expected_ms)));
  network.run_for(300);
  EXPECT_THAT(read_active_orders(), IsEmpty());
}

TEST_F(OrderClocks, APendingOverrideKeepsItsRemainingTimeAcrossSteps) {
  target.applies_orders = false;
  const uint32_t id = submit_order(OrderAction::kOverride, 7200);
  const int64_t expected_ms = network.now_ms + 7'200'000;
  network.run_for(300);
  step_historian_clock(kMonthMs, true);
  network.run_for(300);
  network.historian->commit(network.get_historian_ms());
  step_historian_clock(-kMonthMs, false);
  target.boot();
  target.applies_orders = true;
  ASSERT_TRUE(run_until([&] { return read_order_set(target.actuator).contains(id); }));
  EXPECT_EQ(read_held_expiry_ms(), expected_ms);
}

TEST_F(OrderClocks, AnOverrideThatExpiredWhilePendingStaysExpiredAfterAStepBack) {
  step_historian_clock(kMonthMs, true);
  catch_up();
  target.stop();
  submit_order(OrderAction::kOverride, 600);
  network.run_for(900);
  step_historian_clock(-kMonthMs, true);
  target.boot();
  network.run_for(1800);
  replace_historian_disk();
  network.run_for(1800);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kSuperseded));
  EXPECT_EQ(target.actuator.orders, OrderRegisters{});
}

TEST_F(OrderClocks, AnExpiredOverrideIsNotSentByAnEmptyHistorianWhoseClockIsWithinItsDuration) {
  target.stop();
  submit_order(OrderAction::kOverride, 3600);
  network.run_for(7200);
  network.historian_offset_ms = -7'000'000;
  replace_historian_disk();
  network.run_for(1200);
  target.boot();
  network.run_for(900);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kSuperseded));
  EXPECT_EQ(target.actuator.orders, OrderRegisters{});
}

TEST_F(OrderClocks, AnOverrideThatIsRestoredFromACopyIsWithdrawn) {
  target.stop();
  submit_order(OrderAction::kOverride, 3600);
  network.run_for(600);
  replace_historian_disk();
  network.run_for(120);
  target.boot();
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), IsEmpty());
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kSuperseded));
}

TEST_F(OrderClocks, AnOverrideThatIsRestoredLateDoesNotReplaceALaterOne) {
  network.sites[kFarGateway].stop();
  target.stop();
  for (int count = 0; count < 3; ++count) {
    submit_order(OrderAction::kOverride, 86'400);
  }
  network.run_for(300);
  network.sites[0].stop();
  network.run_for(300);
  replace_historian_disk();
  target.boot();
  network.sites[kFarGateway].boot();
  network.run_for(900);
  network.sites[0].boot();
  network.run_for(300);
  ASSERT_TRUE(repeat_order(OrderAction::kOverride, 86'400));
  const uint32_t id = read_orders().back().id;
  network.run_for(3600);
  EXPECT_EQ(read_orders().size(), 4);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

}  // namespace
}  // namespace stormmesh::test
