// A relay whose disk has failed passes on orders and statuses, and no records.
#include <gtest/gtest-spi.h>

#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

class StalledUpload : public OrderFixture {
 protected:
  StalledUpload() { relay.disk.is_failing = true; }

  void expect_acknowledged_lockout(const std::string& author) {
    const uint32_t id = lock_out(author);
    network.run_for(600);
    EXPECT_THAT(list_held_ids(), ElementsAre(id));
    EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::id, id)));
  }

  TestSite& relay = network.sites[2];
};

TEST_F(StalledUpload, ALockoutIsAcknowledgedAlsoAfterARelease) {
  expect_acknowledged_lockout("crew");
  submit_order(OrderAction::kRelease);
  network.run_for(600);
  ASSERT_THAT(list_held_ids(), IsEmpty());
  expect_acknowledged_lockout("divers");

  relay.disk.is_failing = false;
  network.run_for(1800);
  EXPECT_THAT(read_states(), testing::Each(OrderState::kAcknowledged));
}

TEST_F(StalledUpload, KnownBugAnExecutedReleaseStaysPending) {
  expect_acknowledged_lockout("crew");
  submit_order(OrderAction::kRelease);
  network.run_for(3600);
  ASSERT_THAT(list_held_ids(), IsEmpty());
  ASSERT_EQ(read_orders().back().action, OrderAction::kRelease);
  const OrderState release_state = read_states().back();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(release_state, OrderState::kPending), "release_state");

  relay.disk.is_failing = false;
  network.run_for(1800);
  EXPECT_THAT(read_states(), testing::Each(OrderState::kAcknowledged));
}

}  // namespace
}  // namespace stormmesh::test
