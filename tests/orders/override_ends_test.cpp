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
  submit_order(kOverride, 86'400, "alice");
  network.run_for(600);
  target.is_cut_off = true;
  const uint32_t id = submit_order(kOverride, 86'400, "bob");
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

TEST_F(ExpiredOverrides, ItsReleaseEndsNoInterruptedOverride) {
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(1800);
  const uint32_t expired_id = submit_expiring_override("bob");
  target.counter_offset_ms = -network.now_ms;
  target.applies_orders = false;  // As in the delay after a boot.
  target.boot();
  submit_release("bob", "", expired_id);
  network.run_for(300);
  target.applies_orders = true;
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  EXPECT_GT(read_held_override().remaining_ms, 0);
}

using OverrideEnds = OperatorFixture;

TEST_F(OverrideEnds, OneWhoseCounterRestartsIsSentAgainForItsRemainingTime) {
  const int64_t expected_ms = network.now_ms + 7'200'000;
  submit_order(kOverride, 7200);
  network.run_for(900);
  target.counter_offset_ms = -network.now_ms;
  target.boot();
  network.run_for(900);
  EXPECT_EQ(network.now_ms + read_held_override().remaining_ms, expected_ms);
}

TEST_F(OverrideEnds, OneStaysInterruptedIfItsCounterPassesTheOldValueBeforeTheRepair) {
  submit_order(kOverride, 7200);
  network.run_for(900);
  const OrderSet held = read_order_set(target.actuator);
  Sample sample{.time_ms = held.version - 1, .actuators = {&target.actuator, 1}};
  const ReceivedOrder repair = find_repair(sample, 0, held).value();
  sample.time_ms += 20'000;
  target.actuator.orders = apply_order(sample, repair).value().registers;
  EXPECT_EQ(read_order_set(target.actuator).version, get_interrupted_version(held.version));
}

TEST_F(OverrideEnds, ARestartIsSeenJustBelowTheStoredCounter) {
  submit_order(kOverride, 7200);
  network.run_for(900);
  const OrderSet held = read_order_set(target.actuator);
  const Sample sample{.time_ms = held.version - 5000, .actuators = {&target.actuator, 1}};
  EXPECT_TRUE(find_repair(sample, 0, held));
}

TEST_F(OverrideEnds, AnOverrideDoesNotGainTimeFromACounterThatRestartsUnseen) {
  const int64_t expected_ms = network.now_ms + 7'200'000;
  submit_order(kOverride, 7200);
  network.run_for(900);
  target.stop();
  target.counter_offset_ms = -network.now_ms;
  target.actuator.last_change_ms = kNeverMs;
  network.run_for(network.now_ms / 1000);
  target.boot();
  network.run_for(900);
  EXPECT_EQ(network.now_ms + read_held_override().remaining_ms, expected_ms);
}

TEST_F(OverrideEnds, OneWhoseCounterRestartsBeforeTheNextSampleKeepsItsTime) {
  const int64_t expected_ms = network.now_ms + 7'200'000;
  submit_order(kOverride, 7200);
  ASSERT_TRUE(run_until([&] { return !list_held_ids().empty(); }));
  target.is_cut_off = true;
  target.counter_offset_ms = 1000 - network.now_ms;
  network.run_for(30);
  EXPECT_EQ(network.now_ms + read_held_override().remaining_ms, expected_ms);
}

TEST_F(OverrideEnds, OneWhoseCopyIsRestoredByALaterBootStaysAcknowledged) {
  target.applies_orders = false;
  submit_order(kOverride, 1800);
  ASSERT_TRUE(run_until([&] { return target.uplink->find_due_order(0) != nullptr; }));
  target.actuator.orders =
      apply_order({network.now_ms, 0, 0, {&target.actuator, 1}}, *target.uplink->find_due_order(0))
          ->registers;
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
  target.actuator.orders = clear_override(target.actuator.orders).registers;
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

TEST_F(OverrideEnds, ItsReleaseIsPendingWhileItIsOnItsWayToANewModule) {
  submit_order(kOverride, 86'400);
  network.run_for(900);
  target.actuator = {};
  ASSERT_TRUE(run_until([&] { return read_states().at(0) == OrderState::kPending; }));
  network.run_for(5);
  EXPECT_EQ(submit_release("crew", "").state, OrderState::kPending);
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
