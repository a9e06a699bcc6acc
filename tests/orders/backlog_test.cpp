// Orders and new records pass the backlog of an outage or of a lost store.
#include <gtest/gtest-spi.h>

#include "log/test_records.h"
#include "orders/order_fixture.h"
#include "services/historian/store/database.h"

namespace stormmesh::test {
namespace {

class BacklogFixture : public OrderFixture {
 protected:
  explicit BacklogFixture(const NetworkPlan& plan) : OrderFixture(plan) { network.commit_period_ms = 5000; }

  StoredOrder read_order(uint32_t id) const {
    const std::vector<StoredOrder> orders = read_orders();
    return orders.at(std::ranges::find(orders, id, &StoredOrder::id) - orders.begin());
  }
};

class FullSpools : public BacklogFixture {
 protected:
  FullSpools() : BacklogFixture({.site_count = kTarget + 1, .links = make_chain_plan(kTarget + 1).links}) {
    start_storm(network, 0.5);
    network.historian.reset();
    network.run_for(6 * 3600);
  }
};

TEST_F(FullSpools, ALockoutIsCopiedAndAcknowledgedWhileNothingIsCommitted) {
  network.alter_packet = [](SiteIndex /*sender*/, std::vector<uint8_t>& packet) {
    packet.resize(packet[0] == kReplicaFrameTag ? 0 : packet.size());
  };
  network.start_historian();
  network.run_for(60);
  const RecordKey acknowledged_key = target.log->get_acknowledged_cursor().previous_key;
  const uint32_t id = lock_out("crew");
  network.run_for(30);
  EXPECT_TRUE(read_order(id).has_copy);
  network.run_for(90);
  EXPECT_EQ(read_order(id).state, OrderState::kAcknowledged);
  EXPECT_EQ(target.log->get_acknowledged_cursor().previous_key, acknowledged_key);
  network.alter_packet = nullptr;
  ASSERT_TRUE(network.drain_logs(3600));
  EXPECT_EQ(expect_consistent_logs(network), 0);
}

// The target's ring has the only copy of a long history, and takes over 10 minutes to send.
class LongResend : public BacklogFixture {
 protected:
  LongResend()
      : BacklogFixture({.site_count = kTarget + 1,
                        .links = make_chain_plan(kTarget + 1).links,
                        .record_capacity = 100'000}) {}

  void log_history() {
    for (int count = 0; count < 20'000; ++count) {
      target.log->append(draw_command_record(network.random, network.now_ms));
    }
    target.log->commit();
    ASSERT_TRUE(run_until([&] { return target.log->is_drained(); }));
  }
  void start_resend() {
    std::vector<uint8_t>& bytes = network.sites[0].disk.bytes;
    std::fill(bytes.begin() + std::min(bytes.size(), get_replica_offset(network.sites[0].config.log)),
              bytes.end(), 0);
    replace_historian_disk();
    network.run_for(300);
  }
  bool is_resending() const { return network.historian->get_last_key(kTarget).sequence < 20'000; }
};

TEST_F(LongResend, ALockoutIsCopiedAndAcknowledged) {
  log_history();
  start_resend();
  const uint32_t id = lock_out("crew");
  network.run_for(120);
  EXPECT_TRUE(read_order(id).has_copy);
  EXPECT_EQ(read_order(id).state, OrderState::kAcknowledged);
  EXPECT_TRUE(is_resending());
}

TEST_F(LongResend, AReleaseOfAHeldLockoutIsTakenAndAcknowledged) {
  log_history();
  lock_out("crew");
  network.run_for(300);
  start_resend();
  EXPECT_THROW(submit_release("stranger", ""), InputError);
  const uint32_t id = submit_release("crew", "").id;
  network.run_for(120);
  EXPECT_EQ(read_order(id).state, OrderState::kAcknowledged);
  EXPECT_THAT(list_held_ids(), IsEmpty());
  EXPECT_TRUE(is_resending());
}

TEST_F(LongResend, AReleaseWaitsForTheLogThatAloneHasTheAuthorOfAHeldLockout) {
  log_history();
  lock_out("crew");
  network.run_for(300);
  network.historian.reset();
  network.sites[0].disk = {};
  network.sites[0].boot();
  start_resend();
  EXPECT_FALSE(try_order(OrderAction::kRelease));
  ASSERT_TRUE(is_resending());
  ASSERT_TRUE(repeat_order(OrderAction::kRelease));
  EXPECT_TRUE(run_until([&] { return list_held_ids().empty(); }));
}

TEST_F(LongResend, KnownBugAReleaseWaitsForTheGatewaysWholeLog) {
  TestSite& gateway = network.sites[0];
  for (int count = 0; count < 40'000; ++count) {
    gateway.log->append(draw_command_record(network.random, network.now_ms));
  }
  gateway.log->commit();
  ASSERT_TRUE(run_until([&] { return gateway.log->is_drained(); }));
  const uint32_t lockout_id = lock_out("crew");
  network.run_for(300);
  ASSERT_THAT(list_held_ids(), ElementsAre(lockout_id));
  start_resend();
  ASSERT_GE(open_reader().read_statuses().at(kTarget).catch_up_stage, CatchUpStage::kOrdersKnown);
  const bool is_release_accepted = try_order(OrderAction::kRelease).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_release_accepted), "is_release_accepted");
  ASSERT_TRUE(is_release_accepted || repeat_order(OrderAction::kRelease));
  EXPECT_TRUE(run_until([&] { return list_held_ids().empty(); }));
}

TEST_F(LongResend, P2NewRecordsLeaveTheirSiteAndAreStoredInOrder) {
  log_history();
  start_resend();
  target.command_probability = 0.5;
  network.run_for(30);
  const RecordKey key = target.log->get_last_key();
  network.run_for(420);
  EXPECT_EQ(
      query_integer(open_reader().get_database(),
                    fmt::format("SELECT count(*) FROM held_records WHERE site_id = {} AND sequence = {}",
                                kTarget, key.sequence)),
      1);
  EXPECT_TRUE(is_resending());
  ASSERT_TRUE(network.drain_logs(7200));
  EXPECT_EQ(expect_consistent_logs(network), 0);
}

}  // namespace
}  // namespace stormmesh::test
