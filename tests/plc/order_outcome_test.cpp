// P1, P2: the PLC records how each order began and ended, and the site logs that, whatever it missed.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderOutcome;
using testing::ElementsAre;
using Events = std::vector<OrderEvent>;

constexpr uint32_t kFirstLatchId = kSiteLatchFlag | 1;

class OrderOutcomeTest : public StationTest {
 protected:
  OrderOutcomeTest() {
    create_station();
    boot_controller();
    run_for(30s);
  }

  static Order make_override(uint32_t id, Duration duration = 900s) {
    return {
        .id = id, .action = OrderAction::kOverride, .duration_ms = static_cast<uint32_t>(duration.count())};
  }
  static Order make_lockout(uint32_t id, uint32_t target_id = 0) {
    return {.id = id, .action = OrderAction::kLockout, .target_id = target_id};
  }
  static Order make_release(uint32_t id, uint32_t target_id) { return {.id = id, .target_id = target_id}; }

  // No controller runs meanwhile.
  void hold_local_latch() const {
    plc->set_local_latch(0, true);
    plc->advance_time(60s);
    plc->set_local_latch(0, false);
  }
  void reboot_controller(bool has_empty_disk = false) {
    if (has_empty_disk) {
      medium.erase();
    }
    boot_controller();
    run_for(60s);
  }
};

TEST_F(OrderOutcomeTest, EachStartAndEndIsLoggedOnceWithItsCause) {
  for (const Order& order : {make_override(1), make_override(2), make_lockout(3), make_lockout(4),
                             make_lockout(5, 3), make_release(6, 4), make_release(7, 5), make_override(8),
                             make_release(9, 77), make_release(10, 8), make_override(11, 30s)}) {
    execute_order(order);
    reboot_controller();
  }
  EXPECT_EQ(list_order_events(), (Events{{1, kApplied},
                                         {2, kApplied},
                                         {1, kReplaced, 2},
                                         {3, kApplied},
                                         {2, kReplaced, 3},
                                         {4, kApplied},
                                         {5, kApplied},
                                         {3, kReplaced, 5},
                                         {6, kApplied},
                                         {4, kReleased, 6},
                                         {7, kApplied},
                                         {5, kReleased, 7},
                                         {8, kApplied},
                                         {9, kApplied},
                                         {10, kApplied},
                                         {8, kReleased, 10},
                                         {11, kApplied},
                                         {11, kExpired}}));
}

TEST_F(OrderOutcomeTest, P1AReleaseSparesALocalLatchThatNoControllerSaw) {
  execute_order(make_lockout(1));
  hold_local_latch();
  plc->set_local_latch(0, true);
  reboot_controller();
  execute_order(make_release(2, 1));
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
  execute_order(make_release(3, kSiteLatchFlag | 2));
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
  plc->set_local_latch(0, false);
  run_for(10s);
  EXPECT_FALSE(plc->pumps[0].is_locked_out);
  EXPECT_EQ(list_order_events(), (Events{{1, kApplied},
                                         {kSiteLatchFlag | 2, kApplied},
                                         {2, kApplied},
                                         {1, kReleased, 2},
                                         {3, kRefusedLocalLatch},
                                         {kSiteLatchFlag | 2, kReleased}}));
}

TEST_F(OrderOutcomeTest, P1TheLocalLatchHoldsBesideFourLockouts) {
  plc->set_local_latch(0, true);
  run_for(20s);
  for (uint32_t id = 1; id <= kMaxLockoutCount; ++id) {
    execute_order(make_lockout(id));
  }
  EXPECT_THAT(read_held_orders().ids, ElementsAre(1, 2, 3, 4));
  for (uint32_t id = 1; id <= kMaxLockoutCount; ++id) {
    execute_order(make_release(10 + id, id));
  }
  EXPECT_THAT(read_held_orders().ids, ElementsAre(kFirstLatchId, 0, 0, 0));
  EXPECT_THAT(list_order_events(), testing::Not(testing::Contains(OrderEvent{kFirstLatchId, kReleased})));
}

TEST_F(OrderOutcomeTest, ALocalLatchThatNoControllerSeesEndsAnOverride) {
  execute_order(make_override(1));
  hold_local_latch();
  reboot_controller();
  EXPECT_EQ(read_held_orders().count_ids(), 0);
  EXPECT_EQ(
      list_order_events(),
      (Events{
          {1, kApplied}, {kFirstLatchId, kApplied}, {1, kEndedByLocalLatch}, {kFirstLatchId, kReleased}}));
}

// The order seems to have no age, as after a delay on the backhaul.
TEST_F(OrderOutcomeTest, AnOverrideThatWasSignedBeforeALocalLatchIsRefused) {
  Order order = make_override(1);
  order.base_version = read_held_orders().version;
  hold_local_latch();
  reboot_controller(true);
  send_order(order);
  run_for(60s);
  EXPECT_EQ(plc->pumps[0].orders.override_id, 0);
  EXPECT_EQ(list_order_events().back(), (OrderEvent{1, kRefusedOutdated}));
}

TEST_F(OrderOutcomeTest, AnOverrideIsRefusedUnderALockoutAndAfterItsDuration) {
  execute_order(make_override(1, 1ms));
  execute_order(make_lockout(2));
  execute_order(make_override(3));
  EXPECT_EQ(list_order_events(), (Events{{1, kRefusedExpired}, {2, kApplied}, {3, kRefusedLocked}}));
}

TEST_F(OrderOutcomeTest, ADelayedCopyOfAWithdrawnOverrideIsRefusedAlsoAfterABoot) {
  execute_order(make_override(1, 0s));
  reboot_controller();
  execute_order(make_override(1));
  EXPECT_EQ(list_order_events(), (Events{{1, kRefusedWithdrawn}, {1, kRefusedWithdrawn}}));
}

TEST_F(OrderOutcomeTest, ADelayedCopyIsRefusedAfterLaterRefusalsAlsoAfterABoot) {
  for (uint32_t id = 1; id <= 4; ++id) {
    execute_order(make_override(id, 0s));
  }
  execute_order(make_override(2));
  EXPECT_FALSE(read_held_orders().contains(2));
  reboot_controller();
  for (const uint32_t id : {1, 4, 3}) {
    execute_order(make_override(id));
    EXPECT_FALSE(read_held_orders().contains(id));
    EXPECT_EQ(list_order_events().back(), (OrderEvent{id, kRefusedWithdrawn}));
  }
  execute_order(make_override(5));
  EXPECT_TRUE(read_held_orders().contains(5));
}

TEST_F(OrderOutcomeTest, ABacklogOfWithdrawalsIsRefusedAtOnceAndReplaysOnceAMinute) {
  const auto send_withdrawals = [&](uint32_t first_id, uint32_t count) {
    const size_t event_count = list_order_events().size();
    for (uint32_t id = first_id; id < first_id + count; ++id) {
      send_order(make_override(id, 0s));
      run_for(10s);
    }
    return list_order_events().size() - event_count;
  };
  EXPECT_EQ(send_withdrawals(1, 30), 30);
  send_withdrawals(100, 60);
  EXPECT_EQ(send_withdrawals(200, 60), 10);
}

TEST_F(OrderOutcomeTest, ARepeatOfAnAppliedOverrideIsNotRefused) {
  Order order = make_override(1);
  send_order(order);
  run_for(60s);
  send_order(order);
  run_for(120s);
  EXPECT_EQ(list_order_events(), (Events{{1, kApplied}}));
}

TEST_F(OrderOutcomeTest, ARestartOfThePlcEndsAnOverrideWhateverItsClockAndTheDiskShow) {
  uint32_t id = 0;
  for (const bool has_empty_disk : {false, true}) {
    for (const bool has_clock_restarted : {false, true}) {
      execute_order(make_override(++id));
      const Duration clock_time(has_clock_restarted ? 0 : plc->read_clock_ms());
      plc->advance_time(100s);
      plc->restart_program(clock_time);
      reboot_controller(has_empty_disk);
      EXPECT_EQ(read_held_orders().count_ids(), 0);
      EXPECT_EQ(list_order_events().back(), (OrderEvent{id, kEndedByPlcRestart}));
    }
  }
}

TEST_F(OrderOutcomeTest, ACrashAsAnOverrideIsStoredHidesNeitherItNorARestartOfThePlc) {
  send_order(make_override(1));
  ASSERT_TRUE(run_until(60s, [&] { return read_held_orders().contains(1); }));
  plc->restart_program();
  plc->advance_time(120s);
  reboot_controller();
  EXPECT_EQ(list_order_events(), (Events{{1, kApplied}, {1, kEndedByPlcRestart}}));
}

TEST_F(OrderOutcomeTest, AFirstOverrideSurvivesAPauseOfItsController) {
  plc->pumps[0].ignores_commands = true;
  send_order(make_override(1));
  ASSERT_TRUE(run_until(60s, [&] { return !list_records(RecordKind::kOrder).empty(); }));
  plc->advance_time(30s);
  plc->pumps[0].ignores_commands = false;
  run_for(120s);
  EXPECT_EQ(list_order_events(), (Events{{1, kApplied}}));
}

TEST_F(OrderOutcomeTest, AFirstOverrideIsNotRepeatedAtAPlcThatWasReplacedInAPauseOfItsController) {
  send_order(make_override(1));
  ASSERT_TRUE(run_until(60s, [&] { return read_held_orders().contains(1); }));
  plc->advance_time(30s);
  plc->pumps[0] = {};
  EXPECT_FALSE(run_until(120s, [&] { return read_held_orders().contains(1); }));
}

TEST_F(OrderOutcomeTest, AFirstOverrideSurvivesAPauseAtAPlcThatHasHadNoCommand) {
  plc->pumps[0] = {.ignores_commands = true};
  send_order(make_override(1));
  ASSERT_TRUE(run_until(60s, [&] { return !list_records(RecordKind::kOrder).empty(); }));
  plc->advance_time(30s);
  plc->pumps[0].ignores_commands = false;
  run_for(120s);
  EXPECT_EQ(list_order_events(), (Events{{1, kApplied}}));
}

// The override has waited for 30 s at the historian when it is repeated.
TEST_F(OrderOutcomeTest, AFirstOverrideSurvivesARestartBetweenTheRecordOfItsCommandAndThePlc) {
  send_order(make_override(1));
  ASSERT_TRUE(run_until(60s, [&] {
    return std::ranges::any_of(list_records(RecordKind::kCommand), [&](const Record& command) {
      return Reason{command.detail} == Reason::kOverride && command.key == plc->pumps[0].status.last_key;
    });
  }));
  plc->pumps[0].ignores_commands = true;
  ASSERT_TRUE(run_until(60s, [&] { return !list_records(RecordKind::kLatch).empty(); }));
  ASSERT_FALSE(read_held_orders().contains(1));
  plc->pumps[0].ignores_commands = false;
  boot_controller();
  run_for(10s);
  send_order(make_override(1), 30s);
  run_for(120s);
  EXPECT_EQ(list_order_events(), (Events{{1, kApplied}}));
}

TEST_F(OrderOutcomeTest, AFirstOverrideIsNotRepeatedAtANewPlcByANewDisk) {
  execute_order(make_override(1));
  ASSERT_TRUE(read_held_orders().contains(1));
  plc->pumps[0] = {};
  reboot_controller(true);
  send_order(make_override(1), 120s);
  EXPECT_FALSE(run_until(120s, [&] { return read_held_orders().contains(1); }));
  execute_order(make_override(2));
  EXPECT_TRUE(read_held_orders().contains(2));
}

TEST_F(OrderOutcomeTest, AnOverrideLastsItsDurationAcrossBootsAndStepsOfTheControllersClock) {
  const uint32_t expected_clock_ms = plc->read_clock_ms() + 900'000;
  execute_order(make_override(1));
  for (const Duration step : {1h, -2h}) {
    plc->set_time_back(step);
    reboot_controller(step < 0h);
  }
  ASSERT_TRUE(run_until(900s, [&] { return !read_held_orders().contains(1); }));
  EXPECT_NEAR(plc->read_clock_ms(), expected_clock_ms, 200);
}

TEST_F(OrderOutcomeTest, AReleaseThatWasAppliedJustBeforeACrashIsLoggedByTheNextBoot) {
  execute_order(make_lockout(1));
  Order release = make_release(2, 1);
  release.base_version = read_held_orders().version;
  send_order(release);
  ASSERT_TRUE(run_until(60s, [&] { return !plc->pumps[0].is_locked_out; }));
  reboot_controller();
  EXPECT_EQ(list_order_events(), (Events{{1, kApplied}, {2, kApplied}, {1, kReleased, 2}}));
}

TEST_F(OrderOutcomeTest, ANewPlcEndsAnOverrideAndGetsTheLockouts) {
  execute_order(make_override(1));
  plc->pumps[0] = {};
  reboot_controller();
  execute_order(make_lockout(2));
  execute_order(make_lockout(3));
  plc->pumps[0] = {};
  run_for(15s);
  reboot_controller();  // After the first restoration, and before the second.
  EXPECT_THAT(read_held_orders().ids, ElementsAre(2, 3, 0, 0));
  EXPECT_EQ(
      list_order_events(),
      (Events{
          {1, kApplied}, {1, kEndedUnknown}, {2, kApplied}, {3, kApplied}, {2, kRestored}, {3, kRestored}}));
}

}  // namespace
}  // namespace stormmesh::test
