// No answer about an order rests on a historian that lacks orders.
#include <gtest/gtest-spi.h>

#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;

using OutdatedView = OperatorFixture;

TEST_F(OutdatedView, ARefusalIsFinalAfterAHistorianThatCouldNotJudgeTheOrder) {
  lock_out("divers");
  network.run_for(600);
  Client client = start_client(kOverride);
  for (int boot_count = 0; boot_count < 2; ++boot_count) {
    replace_historian_disk();
    ASSERT_EQ(repeat_submission(client).order_id, 0);
  }
  EXPECT_THAT(wait_for_final_answer(client).refusal, HasSubstr("locked out"));
  EXPECT_FALSE(client.exchange.may_be_stored());
}

TEST_F(OutdatedView, P1ALockoutIsUnverifiedWhileAHistorianWithPeersIsCutOff) {
  network.peer_indices = {1};
  network.start_historian();
  lock_out("crew");
  network.run_for(1800);
  const auto is_unverified = [&] {
    network.historian->commit(network.get_historian_ms());
    return read_orders().at(0).may_lack_release;
  };
  ASSERT_THAT(list_held_ids(), ElementsAre(read_orders().at(0).id));
  EXPECT_FALSE(is_unverified());
  network.sites[0].stop();
  network.run_for(25);
  EXPECT_TRUE(is_unverified());
  network.sites[0].boot();
  network.run_for(600);
  EXPECT_FALSE(is_unverified());
}

TEST_F(OutdatedView, AnOverrideIsUnverifiedWhileAHistorianWithPeersIsCutOff) {
  network.peer_indices = {1};
  network.start_historian();
  ASSERT_TRUE(repeat_order(kOverride, 86'400));
  network.run_for(1800);
  const auto is_unverified = [&] {
    network.historian->commit(network.get_historian_ms());
    return read_orders().at(0).may_lack_release;
  };
  ASSERT_THAT(list_held_ids(), ElementsAre(read_orders().at(0).id));
  EXPECT_FALSE(is_unverified());
  network.sites[0].stop();
  network.run_for(25);
  EXPECT_TRUE(is_unverified());
  network.sites[0].boot();
  network.run_for(600);
  EXPECT_FALSE(is_unverified());
}

// Expected failure; see journal/resumed-historian-said-running.md. `network.historian` acts as the peer.
TEST_F(OutdatedView, KnownBugAResumedHistorianReportsAnOutdatedStoreAsCurrent) {
  network.historian->commit(network.get_historian_ms());
  save_historian_disk();
  Historian paused_historian(get_backup_path(), network.make_catalogue(),
                             {.boot_id = 2,
                              .keys = derive_historian_keys({}, network.sites.size()),
                              .send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {},
                              .boot_ms = network.get_historian_ms(),
                              .resumed_heartbeat_ms = network.historian->get_heartbeat_ms(),
                              .peer_indices = {1},
                              .send_to_peer = [](size_t, std::span<const uint8_t>) {}});
  const auto is_reported_current = [&] {
    const Completeness completeness = HistorianReader(get_backup_path()).read_completeness();
    return completeness.heartbeat_ms == network.get_historian_ms() && !completeness.is_catching_up &&
           completeness.lacking_sites.empty();
  };
  // After its boot it waits for the peer's history until a timeout.
  for (int tick = 0; tick < 24; ++tick) {
    network.run_for(5);
    paused_historian.handle_tick(network.get_historian_ms());
    paused_historian.commit(network.get_historian_ms());
  }
  ASSERT_TRUE(is_reported_current());

  const uint32_t lockout_id = lock_out("crew");
  network.run_for(600);
  ASSERT_THAT(list_held_ids(), ElementsAre(lockout_id));
  ASSERT_FALSE(is_reported_current());

  paused_historian.commit(network.get_historian_ms());
  ASSERT_THAT(HistorianReader(get_backup_path()).read_orders(), IsEmpty());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_reported_current()), "is_reported_current");
}

TEST_F(OutdatedView, TheTimeoutOfAReleaseOfTwoOrdersRunsWithoutAGateway) {
  submit_order(kOverride, 86'400);
  network.run_for(600);
  network.sites[0].stop();
  submit_order(kOverride, 86'400);
  network.run_for(60);
  Client client = start_client(kRelease);
  repeat_submission(client);
  network.run_for(60);
  ASSERT_EQ(read_orders().size(), 4);
  EXPECT_EQ(repeat_submission(client).is_copy_queued, false);
}

TEST_F(OutdatedView, AnOverrideThatIsNoLongerSentDoesNotEndTheRunningOne) {
  const uint32_t running_id = submit_order(kOverride, 86'400);
  network.run_for(600);
  target.stop();
  submit_order(kOverride, 86'400);
  network.run_for(600);
  replace_historian_disk();
  network.run_for(300);  // Relays repeat the last attempt for a while.
  target.boot();
  network.run_for(3600);
  EXPECT_THAT(read_active_orders(), ElementsAre(AllOf(testing::Field(&ActiveOrderStatus::id, running_id),
                                                      testing::Field(&ActiveOrderStatus::ending_id, 0))));
}

}  // namespace
}  // namespace stormmesh::test
