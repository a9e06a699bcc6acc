// P1: a latch that is set at the site ends the overrides that were given before it was cleared, and no other.
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;

// The parameter says whether the PLC zeroes the orders when the latch is cleared.
class LatchEnd : public OperatorFixture, public testing::WithParamInterface<bool> {
 protected:
  void hold_site_latch(int64_t duration_s) {
    target.actuator.is_locked_out = true;
    network.run_for(duration_s);
    clear_site_latch();
    network.run_for(10);
  }
  void clear_site_latch() {
    target.actuator.is_locked_out = false;
    target.actuator.orders = GetParam() ? OrderRegisters{} : target.actuator.orders;
  }
  bool run_until_held(uint32_t id) {
    return run_until([&] { return read_order_set(target.actuator).contains(id); });
  }
  void expect_superseded(uint32_t id) {
    EXPECT_FALSE(run_until_held(id));
    EXPECT_THAT(read_orders(), testing::Contains(testing::AllOf(
                                   testing::Field(&StoredOrder::id, id),
                                   testing::Field(&StoredOrder::state, OrderState::kSuperseded))));
  }
  uint32_t submit_undelivered_override() {
    target.is_cut_off = true;
    const uint32_t id = submit_order(kOverride, 86'400);
    network.run_for(60);
    return id;
  }
};

INSTANTIATE_TEST_SUITE_P(ZeroesOrders, LatchEnd, testing::Bool());

TEST_P(LatchEnd, ALatchDuringACutOffEndsAnOverride) {
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(900);
  network.sites[kTarget - 1].stop();
  hold_site_latch(200);
  network.run_for(600);
  network.sites[kTarget - 1].boot();
  EXPECT_FALSE(run_until_held(id));
  target.actuator = {};
  target.boot();
  EXPECT_FALSE(run_until_held(id));
}

TEST_P(LatchEnd, ALatchThatEndsBeforeItsIdIsStoredEndsAnOverride) {
  submit_order(kOverride, 86'400);
  network.run_for(900);
  target.applies_orders = false;
  hold_site_latch(10);
  target.applies_orders = true;
  network.run_for(600);
  EXPECT_THAT(list_held_ids(), IsEmpty());
  target.actuator = {};
  target.disk = {};
  target.boot();
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
}

TEST_P(LatchEnd, AShortLatchEndsAPendingOverrideForGood) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(10);
  target.is_cut_off = false;
  expect_superseded(id);
  target.actuator = {};
  target.disk = {};
  target.boot();
  replace_historian_disk();
  expect_superseded(id);
}

TEST_P(LatchEnd, ItOutlastsAnEmptyDiskAndARestartOfTheCounter) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(60);
  target.disk = {};
  target.counter_offset_ms = -network.now_ms;
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_P(LatchEnd, ItOutlastsANewPlc) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(60);
  target.actuator = {};
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_P(LatchEnd, ItOutlastsANewPlcAndABoot) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(60);
  target.actuator = {};
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_P(LatchEnd, ItOutlastsAReleaseOfAnotherOrder) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(60);
  const Sample sample{.time_ms = network.now_ms, .actuators = {&target.actuator, 1}};
  const Order release{.id = 7, .target_id = 8, .base_version = read_order_set(target.actuator).version};
  target.actuator.orders = apply_order(sample, {release}).value().registers;
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id);
}

// Nothing shows when it was cleared, so the override may have been given under it.
TEST_P(LatchEnd, ALatchThatIsClearedWhileTheControllerIsDownEndsAtTheBoot) {
  target.is_cut_off = true;
  target.actuator.is_locked_out = true;
  network.run_for(60);
  target.stop();
  const uint32_t id = submit_undelivered_override();
  clear_site_latch();
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_P(LatchEnd, ALatchAtASiteThatIsThenReplacedEndsAPendingOverride) {
  target.actuator.is_locked_out = true;
  const uint32_t id = submit_order(kOverride, 86'400);
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    bytes.resize(sender == kTarget - 1 && decode_downlink(bytes) ? 0 : bytes.size());
  };
  network.run_for(600);
  target.actuator = {};
  target.disk = {};
  target.boot();
  network.run_for(600);
  network.alter_packet = nullptr;
  expect_superseded(id);
}

TEST_P(LatchEnd, ADelayedStatusOfAPastLatchEndsNoLaterOverride) {
  network.loss = 0;
  network.sites[0].condition.is_storm = true;
  network.run_for(600);
  network.site_without_backhaul = 0;
  target.actuator.is_locked_out = true;
  network.run_for(345);  // With this outage, the report of the latch arrives before its status.
  target.is_cut_off = true;
  clear_site_latch();
  network.run_for(5);
  target.stop();
  network.run_for(30);
  const uint32_t id = submit_order(kOverride, 86'400);
  network.site_without_backhaul.reset();
  network.run_for(600);
  target.boot();
  target.is_cut_off = false;
  EXPECT_TRUE(run_until_held(id));
}

TEST_P(LatchEnd, ALatchIsStoredWithItsEnd) {
  target.actuator.is_locked_out = true;
  network.run_for(600);
  const int64_t expected_ms = network.now_ms;
  clear_site_latch();
  network.run_for(600);
  submit_order(kOverride, 60);
  network.run_for(600);
  EXPECT_EQ(read_orders().at(0).expires_at_ms, expected_ms);
  replace_historian_disk();
  network.run_for(1800);
  EXPECT_EQ(read_orders().at(0).expires_at_ms, expected_ms);
}

using UnseenLatch = OperatorFixture;

TEST_F(UnseenLatch, ZeroedOrdersEndAnOverride) {
  submit_order(kOverride, 86'400);
  network.run_for(900);
  target.stop();
  target.actuator.orders = {};
  target.boot();
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
}

TEST_F(UnseenLatch, ZeroedOrdersEndAnOverrideAtAControllerWithAnEmptyOrOldDisk) {
  target.command_probability = 0.1;
  const TestDisk old_disk = target.disk;
  for (const TestDisk& disk : {old_disk, TestDisk{}}) {
    submit_order(kOverride, 86'400);
    network.run_for(900);
    ASSERT_THAT(list_held_ids(), testing::SizeIs(1));
    target.stop();
    target.actuator.orders = {};
    target.disk = disk;
    target.boot();
    network.run_for(10);
    target.boot();
    EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
    EXPECT_THAT(read_states(), testing::Each(OrderState::kAcknowledged));
  }
}

TEST_F(UnseenLatch, AnEmptyDiskAloneEndsNoOverride) {
  target.command_probability = 1;
  network.run_for(60);
  target.stop();
  const uint32_t id = submit_order(kOverride, 86'400);
  for (const auto& [has_empty_disk, has_new_plc] : {std::pair(true, false), {false, true}, {true, true}}) {
    target.actuator = has_new_plc ? ActuatorReading{} : target.actuator;
    if (has_empty_disk) {
      target.disk = {};
      target.boot();
    }
    network.run_for(900);
    EXPECT_THAT(list_held_ids(), ElementsAre(id)) << has_empty_disk << has_new_plc;
  }
}

TEST_F(UnseenLatch, AnOverrideOutlastsASecondBootWithANewPlcAndAnEmptyOrOldDisk) {
  target.command_probability = 1;
  network.run_for(60);
  const TestDisk old_disk = target.disk;
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(900);
  for (const TestDisk& disk : {TestDisk{}, old_disk}) {
    target.actuator = {};
    target.disk = disk;
    target.boot();
    network.run_for(10);
    target.boot();
    network.run_for(1800);
    EXPECT_TRUE(read_order_set(target.actuator).contains(id));
  }
}

TEST_F(UnseenLatch, ZeroedOrdersEndAnOverrideAlthoughTheBootRecordIsNotDurableYet) {
  submit_order(kOverride, 86'400);
  network.run_for(900);
  target.actuator.orders = {};
  target.disk = {};
  target.disk.is_write_failing = true;
  target.boot();
  network.run_for(10);
  target.disk.is_write_failing = false;
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
}

TEST_F(UnseenLatch, AWriteErrorAtABootEndsNoOverrideAtANewPlc) {
  target.command_probability = 1;
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(900);
  target.is_cut_off = true;
  target.actuator = {};
  network.run_for(60);
  target.disk.is_write_failing = true;
  target.boot();
  network.run_for(30);
  target.disk.is_write_failing = target.is_cut_off = false;
  network.run_for(3600);
  EXPECT_TRUE(read_order_set(target.actuator).contains(id));
}

}  // namespace
}  // namespace stormmesh::test
