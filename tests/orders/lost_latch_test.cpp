// P1: a site restores from its own log the lockouts that its PLC lost while the controller was down.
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
  network.run_for(5);
  EXPECT_EQ(list_held_ids(), ids);
}

TEST_F(LostLatch, P1ASiteLatchesAPlcThatHasServedElsewhere) {
  const uint32_t id = lock_out("crew");
  network.run_for(900);
  target.is_cut_off = true;
  const OrderRegisters released{.version = 12'345, .last_order_id = 8, .ended_order_id = 7};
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

TEST_F(LostLatch, ASitesLatchThatWasClearedDoesNotReturnWithAnOperatorsLockout) {
  target.set_local_latch(true);
  network.run_for(600);
  const uint32_t id = lock_out("crew");
  network.run_for(900);
  target.set_local_latch(false);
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

TEST_F(LostLatch, P1AReleaseSparesALatchThatWasClearedAndSetAgainWhileTheControllerWasDown) {
  target.set_local_latch(true);
  lock_out("crew");
  network.run_for(900);
  target.stop();
  submit_order(OrderAction::kRelease);
  for (const bool is_set : {false, true}) {
    target.set_local_latch(is_set);
    network.run_for(60);
  }
  target.boot();
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(testing::Truly(is_site_latch)));
}

}  // namespace
}  // namespace stormmesh::test
