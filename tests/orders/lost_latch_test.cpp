// P1: a site restores from its own log the lockouts that its PLC lost while the controller was down.
#include "core/protocol/order_log.h"
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

class LostLatch : public OperatorFixture {
 protected:
  void boot_with_new_plc() {
    target.actuator = {};
    target.boot();
    network.run_for(5);
  }
  // As 262807e logged a report.
  void log_report(const OrderSet& held) {
    for (size_t index = 0; index < std::max<size_t>(1, held.count_ids()); ++index) {
      target.log->append(make_order_state_record(network.now_ms, 0, held, index));
    }
    target.log->commit();
  }
};

TEST_F(LostLatch, P1ASiteLatchesAPlcThatWasReplacedWhileItsControllerWasDown) {
  const std::vector ids{lock_out("first"), lock_out("second")};
  network.run_for(900);
  target.is_cut_off = true;
  target.applies_orders = false;
  boot_with_new_plc();  // This boot only reports the open latch.
  target.applies_orders = true;
  boot_with_new_plc();
  EXPECT_TRUE(target.actuator.is_locked_out);
  EXPECT_EQ(list_held_ids(), ids);
}

TEST_F(LostLatch, P1ASiteLatchesAPlcThatHasServedElsewhere) {
  const uint32_t id = lock_out("crew");
  network.run_for(900);
  target.is_cut_off = true;
  const OrderRegisters released = clear_override({{12'345}}).registers;
  target.actuator = {.last_key = {1, 1}, .orders = released};
  target.boot();
  network.run_for(5);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  network.run_for(60);
  target.actuator = {.last_key = {7, 1200}, .orders = released};
  target.applies_orders = false;  // Until a boot into a higher epoch.
  network.run_for(5);
  target.epoch = 7;
  target.applies_orders = true;
  target.boot();
  network.run_for(5);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(LostLatch, AReleaseThatWasAppliedJustBeforeACrashStands) {
  lock_out("crew");
  network.run_for(900);
  submit_order(OrderAction::kRelease);
  ASSERT_TRUE(run_until([&] { return !target.actuator.is_locked_out; }));
  target.boot();
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(LostLatch, AReleasedLockoutIsNotRestored) {
  lock_out("crew");
  network.run_for(900);
  submit_order(OrderAction::kRelease);
  network.run_for(900);
  target.actuator = {};
  target.boot();
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(LostLatch, AnOldDiskLatchesOnlyANewPlcAndTheReleaseIsSentAgain) {
  lock_out("crew");
  network.run_for(900);
  const TestDisk old_disk = target.disk;
  submit_order(OrderAction::kRelease);
  network.run_for(900);
  target.disk = old_disk;
  target.boot();
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
  target.disk = old_disk;
  boot_with_new_plc();
  EXPECT_TRUE(target.actuator.is_locked_out);
  EXPECT_TRUE(run_until([&] { return !target.actuator.is_locked_out; }));
}

TEST_F(LostLatch, AnOverrideResumesAfterTheReleasedLockoutThatAnOldDiskRestored) {
  lock_out("crew");
  network.run_for(900);
  const TestDisk old_disk = target.disk;
  submit_order(OrderAction::kRelease);
  network.run_for(900);
  const uint32_t id = submit_order(OrderAction::kOverride, 86'400, "shift");
  network.run_for(900);
  target.disk = old_disk;
  boot_with_new_plc();
  ASSERT_TRUE(target.actuator.is_locked_out);
  ASSERT_TRUE(run_until([&] { return !target.actuator.is_locked_out; }));
  replace_historian_disk();
  network.run_for(1800);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(LostLatch, AnOverrideResumesAtANewPlcThatFirstTakesAnotherOrdersRelease) {
  const uint32_t id = submit_order(OrderAction::kOverride, 86'400, "alice");
  network.run_for(900);
  target.applies_orders = false;
  boot_with_new_plc();
  network.run_for(600);
  const Sample sample{.time_ms = network.now_ms, .actuators = {&target.actuator, 1}};
  target.actuator.orders = apply_order(sample, {{.id = 7, .target_id = 8}}).value().registers;
  target.applies_orders = true;
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(LostLatch, ASitesLatchThatWasClearedDoesNotReturnWithAnOperatorsLockout) {
  target.actuator.is_locked_out = true;
  network.run_for(600);
  const uint32_t id = lock_out("crew");
  network.run_for(900);
  target.actuator.is_locked_out = false;
  network.run_for(60);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(LostLatch, AnEmptyModuleAcknowledgesNoRelease) {
  lock_out("crew");
  network.run_for(900);
  target.applies_orders = false;
  submit_order(OrderAction::kRelease);
  network.run_for(600);
  boot_with_new_plc();
  network.run_for(600);
  EXPECT_EQ(read_states().at(1), OrderState::kPending);
}

TEST_F(LostLatch, P1ALockoutOutlastsALatchThatWasClearedAndSetAgainAtTheSite) {
  const uint32_t id = lock_out("crew");
  network.run_for(900);
  target.is_cut_off = true;
  target.actuator.orders = {};
  target.boot();
  network.run_for(30);
  target.actuator.is_locked_out = false;
  target.actuator.orders = {};
  network.run_for(5);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(LostLatch, P1AReleaseSparesALatchThatWasSetAgainOverZeroedOrders) {
  lock_out("crew");
  network.run_for(900);
  target.stop();
  submit_order(OrderAction::kRelease);
  target.actuator.orders = {};
  target.boot();
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(testing::Truly(is_site_latch)));
}

TEST_F(LostLatch, ASitesLatchWhoseIdAnEarlierReleaseStoredCanBeClearedByHand) {
  log_report({1, {2}, true});
  log_report({5, {2, 77}, true});
  log_report({6, {2}, true});
  target.actuator = {.last_key = {0, 6}, .orders = {{2}}, .is_locked_out = true};
  target.boot();
  network.run_for(600);
  target.actuator.is_locked_out = false;
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(LostLatch, ASitesLatchThatWasClearedUnderAnEarlierReleaseIsNotRestored) {
  log_report({1, {2}, true});
  log_report({});
  target.boot();
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
}

}  // namespace
}  // namespace stormmesh::test
