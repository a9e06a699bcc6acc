// An override that a peer may be sending is pending for as long as it can start.
#include "orders/order_fixture.h"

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

}  // namespace
}  // namespace stormmesh::test
