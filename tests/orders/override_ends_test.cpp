// When an override ends, and how it is listed afterwards.
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;

class ExpiredOverrides : public OrderFixture {
 protected:
  uint32_t submit_expiring_override(const std::string& author) {
    target.is_cut_off = true;
    const uint32_t id = submit_order(kOverride, 60, author);
    network.run_for(180);
    target.is_cut_off = false;
    return id;
  }
};

TEST_F(OrderFixture, AnOverriddenSiteReportsAtTheFastPeriodBesideALockout) {
  network.loss = 0;
  target.condition.mode = OperatingMode::kLockout;  // Of another actuator.
  submit_order(kOverride, 86'400);
  network.run_for(7200);
  const std::vector<StatusSample> history = open_reader().read_status_history(kTarget, 3'600'000);
  ASSERT_GE(history.size(), 45);
  for (size_t index = 1; index < history.size(); ++index) {
    EXPECT_LE(history[index].time_ms - history[index - 1].time_ms, 80'000);
  }
}

TEST_F(ExpiredOverrides, ItsReleaseEndsNoOtherOverride) {
  const uint32_t id = submit_order(kOverride, 86'400, "alice");
  network.run_for(600);
  submit_release("bob", "", submit_expiring_override("bob"));
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(ExpiredOverrides, AReleaseByNameEndsTheUnreportedOverrideBeforeIt) {
  submit_order(kOverride, 86'400, "alice");
  ASSERT_TRUE(run_until([&] { return !list_held_ids().empty(); }));
  submit_expiring_override("alice");
  submit_release("alice", "");
  network.run_for(1800);
  EXPECT_THAT(list_held_ids(), IsEmpty()) << describe_orders();
}

TEST_F(ExpiredOverrides, TheOverrideThatIsHeldIsListedInForce) {
  const uint32_t id = submit_order(kOverride, 86'400, "alice");
  network.run_for(600);
  target.is_cut_off = true;
  submit_order(kOverride, 86'400, "bob");
  submit_expiring_override("bob");
  network.run_for(1800);
  EXPECT_THAT(read_active_orders(), ElementsAre(AllOf(testing::Field(&ActiveOrderStatus::id, id),
                                                      testing::Field(&ActiveOrderStatus::ending_id, 0))));
}

TEST_F(ExpiredOverrides, TheOverrideThatItMayHaveReplacedIsNotListedInForce) {
  submit_order(kOverride, 86'400, "alice");
  network.run_for(600);
  const uint32_t id = submit_expiring_override("bob");
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::ending_id, id)));
}

TEST_F(ExpiredOverrides, TheOverrideThatItMayHaveReplacedIsInForceOnlyOnceItsSiteReports) {
  submit_order(kOverride, 86'400, "alice");
  network.run_for(600);
  const uint32_t id = submit_expiring_override("bob");
  target.is_cut_off = true;
  network.run_for(600);
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::ending_id, id)));
  target.is_cut_off = false;
  network.run_for(1800);
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::ending_id, 0)));
}

TEST_F(ExpiredOverrides, AReleaseByNameHasNoPartForAnOverrideThatCanNoLongerArrive) {
  target.is_cut_off = true;
  submit_order(kOverride, 86'400, "alice");
  submit_order(kOverride, 86'400, "bob");
  network.run_for(600);
  target.is_cut_off = false;
  network.run_for(900);
  submit_release("bob", "");
  EXPECT_THROW(submit_release("alice", ""), InputError);
}

using OverrideEnds = OperatorFixture;

TEST_F(OverrideEnds, OneThatARestartOfItsPlcHasEndedIsNotSentAgain) {
  submit_order(kOverride, 86'400);
  network.run_for(900);
  target.stop();
  target.restart_plc();
  target.boot();
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
  EXPECT_THAT(read_active_orders(), IsEmpty());
}

TEST_F(OverrideEnds, ACopyOfTheFirstOneDoesNotActAgainAtANewPlc) {
  network.loss = 0;
  submit_order(kOverride, 86'400);
  ASSERT_TRUE(run_until([&] { return !list_held_ids().empty(); }));
  network.run_for(5);
  target.replace_plc();
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
}

// Both PLCs have version 0, and no sample has shown the first one's next version.
TEST_F(OverrideEnds, TheFirstOneDoesNotActAgainAtAPlcThatWasReplacedWhileItsControllerWasDown) {
  submit_order(kOverride, 86'400);
  ASSERT_TRUE(run_until([&] { return target.actuator.orders.version != 0; }));
  target.stop();
  target.replace_plc();
  network.run_for(300);
  target.boot();
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
  EXPECT_EQ(read_orders().at(0).state, OrderState::kUnknown);
}

TEST_F(OverrideEnds, ARollbackRevivesNoneThatALaterOneHasStopped) {
  target.is_cut_off = true;
  submit_order(kOverride, 86'400);
  network.run_for(300);
  save_historian_disk();
  submit_order(kOverride, 86'400);
  network.run_for(300);
  replace_historian_disk();
  network.run_for(900);
  target.is_cut_off = false;
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
}

TEST_F(OverrideEnds, OneWhoseCopyIsRestoredByALaterBootStaysAcknowledged) {
  target.applies_orders = false;
  submit_order(kOverride, 1800);
  ASSERT_TRUE(run_until([&] { return target.uplink->find_due_order(0) != nullptr; }));
  target.execute_order(*target.uplink->find_due_order(0));
  network.sites[kTarget - 1].stop();  // The order's record goes no further.
  target.stop();
  network.run_for(600);
  const TestDisk gateway_disk = std::exchange(network.sites[0].disk, {});
  target.disk = {};
  for (const int site : {0, kTarget - 1, int{kTarget}}) {
    network.sites[site].boot();
  }
  replace_historian_disk();
  network.run_for(1800);
  network.run_for(600);
  network.start_historian();
  restore_gateway_replica(gateway_disk);
  network.run_for(3600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
}

TEST_F(OverrideEnds, ASlowCommitIsDeductedFromTheTimeThatIsSent) {
  network.commit_duration_ms = 60'000;
  submit_order(kOverride, 900);
  network.run_for(600);
  EXPECT_EQ(read_held_override().remaining_ms, 240'000);
}

// The parameter is the time before the submission, in seconds, which sets its phase to the commits.
class OverrideNearExpiry : public OperatorFixture, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Phases, OverrideNearExpiry, testing::Range(0, 60, 5));

TEST_P(OverrideNearExpiry, OneThatArrivesJustBeforeItsExpiryIsNotAnsweredAsExpired) {
  network.loss = 0;
  network.run_for(GetParam());
  Client client = start_client({.action = kOverride, .duration_ms = 45'000, .author = "shift"});
  EXPECT_EQ(wait_for_final_answer(client).state, OrderState::kAcknowledged);
}

TEST_F(OverrideEnds, OneThatArrivedJustBeforeACutOffIsUnknownUntilItsSiteReports) {
  Client client = start_client(kOverride);
  repeat_submission(client);
  ASSERT_TRUE(run_until([&] { return !list_held_ids().empty(); }));
  target.is_cut_off = true;
  EXPECT_THAT(wait_for_final_answer(client).warning, HasSubstr("may have acted"));
  EXPECT_EQ(client.get_answer().state, OrderState::kUnknown);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kUnknown));
  target.is_cut_off = false;
  network.run_for(3600);
  EXPECT_EQ(deliver_submission(make_submission(client)).state, OrderState::kAcknowledged);
}

TEST_F(OverrideEnds, OneThatNeverArrivedIsUnknownUntilItsSitesLogShowsThat) {
  target.is_cut_off = true;
  Client client = start_client(kOverride);
  EXPECT_EQ(wait_for_final_answer(client).state, OrderState::kUnknown);
  target.is_cut_off = false;
  network.run_for(3600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kExpired));
  EXPECT_THAT(deliver_submission(make_submission(client)).warning, IsEmpty());
}

TEST_F(OverrideEnds, OneThatArrivesAfterItsExpiryIsAnsweredAsExpiredWithoutAWarning) {
  network.loss = 0;
  Client client = start_client({.action = kOverride, .duration_ms = 1000, .author = "shift"});
  EXPECT_EQ(wait_for_final_answer(client).state, OrderState::kExpired);
  EXPECT_LE(network.now_ms - client.given_ms, kMaxAcknowledgementDelayMs + 5000);
  EXPECT_THAT(client.get_answer().warning, IsEmpty());
}

TEST_F(OverrideEnds, OneThatNoSampleShowsMayHaveActed) {
  for (const bool is_disk_lost : {false, true}) {
    Client client = start_client(kOverride);
    repeat_submission(client);
    ASSERT_TRUE(run_until([&] { return !list_held_ids().empty(); }));
    target.stop();
    target.actuator = {};
    target.disk = is_disk_lost ? TestDisk{} : target.disk;
    network.run_for(3600);
    target.boot();
    network.run_for(3600);
    EXPECT_THAT(wait_for_final_answer(client).warning, HasSubstr("may have acted")) << is_disk_lost;
    EXPECT_EQ(client.get_answer().state, OrderState::kUnknown) << is_disk_lost;
  }
}

TEST_F(OverrideEnds, OneWhoseRecordsAreLostMayHaveActedAlthoughTheGapHasAnEarlierDate) {
  network.run_for(7200);
  Client client = start_client(kOverride);
  repeat_submission(client);
  ASSERT_TRUE(run_until([&] { return !list_held_ids().empty(); }));
  target.stop();
  target.actuator = {};
  target.disk = {};
  network.run_for(3600);
  for (const int64_t lag_ms : {7'200'000, 0}) {
    target.clock_lag_ms = lag_ms;
    target.boot();
    network.run_for(60);
  }
  network.run_for(3600);
  EXPECT_THAT(wait_for_final_answer(client).warning, HasSubstr("may have acted"));
}

}  // namespace
}  // namespace stormmesh::test
