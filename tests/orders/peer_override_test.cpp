// An override that a peer may be sending is pending for as long as it can start.
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

class PeerOverride : public OrderFixture {
 protected:
  // A boot on another clock takes the stored override for one of its peer, which never answers.
  PeerOverride() {
    target.stop();
    submit_order(OrderAction::kOverride, 86'400);
    network.run_for(300);
    network.historian.reset();
    network.peer_indices = {1};
    ++network.historian_clock_id;
    network.start_historian();
    network.run_for(300);  // Relays repeat the last attempt for a while.
    target.boot();
  }

  void expect_refusal_by_site() {
    network.run_for(1800);
    EXPECT_THAT(read_states(), ElementsAre(OrderState::kSuperseded));
    EXPECT_THAT(list_held_ids(), IsEmpty());
  }
};

TEST_F(PeerOverride, ItIsNotWithdrawnWhileItsPlcIsDown) {
  target.condition.alarm_bits = get_alarm_bit(AlarmCode::kPlcFailure);
  network.run_for(3600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kPending));
  target.condition.alarm_bits = 0;
  expect_refusal_by_site();
}

TEST_F(PeerOverride, ItIsPendingUntilItsWithdrawalHasReachedItsSite) {
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    bytes.resize(sender == kTarget - 1 && (bytes[0] & kFrameTagMask) == kDownlinkFrameTag ? 0 : bytes.size());
  };
  network.run_for(3600);
  ASSERT_EQ(open_reader().read_statuses()[kTarget].reachability, Reachability::kReachable);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kPending));
  network.alter_packet = nullptr;
  expect_refusal_by_site();
}

// The site is down, so its answer to the withdrawal is outstanding.
class ReplacedOverride : public OperatorFixture {
 protected:
  ReplacedOverride() {
    target.stop();
    EXPECT_TRUE(run_until([&] { return repeat_submission(client).is_replicated; }));
    network.peer_indices = {1};
  }

  void restart_historian(int64_t step_ms) {
    network.historian.reset();
    network.start_historian(step_ms);
    catch_up();
  }

  void expect_pending_until_site_returns() {
    ASSERT_EQ(read_states().size(), 2);
    ASSERT_THAT(read_states(), testing::Contains(OrderState::kUnknown));
    network.run_for(60);
    for (int count = 0; count < 12; ++count) {
      ASSERT_EQ(repeat_submission(client).state, OrderState::kPending);
      network.run_for(5);
    }
    target.boot();
    const uint32_t id = wait_for_final_answer(client).order_id;
    EXPECT_FALSE(run_until([&] { return read_order_set(target.actuator).contains(id); }));
  }

  Client client = start_client(OrderAction::kOverride);
};

TEST_F(ReplacedOverride, ItsCommandWaitsAtAHistorianWhoseClockIsAhead) {
  ++network.historian_clock_id;
  restart_historian(7'200'000);
  ASSERT_TRUE(repeat_order(OrderAction::kOverride, 7200));
  expect_pending_until_site_returns();
}

TEST_F(ReplacedOverride, ItsCommandWaitsAfterARebootOfTheOnlyHistorian) {
  network.peer_indices.clear();
  ++network.historian_clock_id;
  restart_historian(0);
  ASSERT_TRUE(repeat_order(OrderAction::kOverride, 7200));
  expect_pending_until_site_returns();
}

TEST_F(ReplacedOverride, ItIsListedAsPendingUntilItsSiteHasRefusedIt) {
  const auto read_listed_order = [&] {
    return open_reader().read_current_orders(network.get_historian_ms()).orders.at(0);
  };
  ASSERT_TRUE(repeat_order(OrderAction::kOverride, 7200));
  network.run_for(300);
  EXPECT_EQ(read_listed_order().state, OrderState::kPending);
  EXPECT_TRUE(read_listed_order().is_withdrawn);
  target.boot();
  network.run_for(900);
  EXPECT_EQ(read_listed_order().state, OrderState::kSuperseded);
}

TEST_F(ReplacedOverride, ItIsListedAsUnknownOnceItsDurationHasPassed) {
  ASSERT_TRUE(repeat_order(OrderAction::kOverride, 7200));
  network.run_for(3600);
  EXPECT_EQ(open_reader().read_current_orders(network.get_historian_ms()).orders.at(0).state,
            OrderState::kUnknown);
}

TEST_F(ReplacedOverride, ItsCommandWaitsAcrossARestartOfItsHistorian) {
  ASSERT_TRUE(repeat_order(OrderAction::kOverride, 7200));
  restart_historian(0);
  expect_pending_until_site_returns();
}

}  // namespace
}  // namespace stormmesh::test
