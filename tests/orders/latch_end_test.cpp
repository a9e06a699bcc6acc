// P1: a latch that is set at the site ends the overrides that were given before it was cleared, and no other.
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;

class LatchEnd : public OperatorFixture {
 protected:
  void hold_site_latch(int64_t duration_s) {
    target.set_local_latch(true);
    network.run_for(duration_s);
    target.set_local_latch(false);
    network.run_for(10);
  }
  bool run_until_held(uint32_t id) {
    return run_until([&] { return read_order_set(target.actuator).contains(id); });
  }
  // The state is kUnknown if the site has lost records that could have shown its setting.
  void expect_superseded(uint32_t id, OrderState expected_state = OrderState::kSuperseded) {
    EXPECT_FALSE(run_until_held(id));
    EXPECT_THAT(read_orders(),
                testing::Contains(testing::AllOf(testing::Field(&StoredOrder::id, id),
                                                 testing::Field(&StoredOrder::state, expected_state))));
  }
  uint32_t submit_undelivered_override() {
    target.is_cut_off = true;
    const uint32_t id = submit_order(kOverride, 86'400);
    network.run_for(60);
    return id;
  }
};

TEST_F(LatchEnd, ALatchDuringACutOffEndsAnOverride) {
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

TEST_F(LatchEnd, AShortLatchEndsAnOverride) {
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

TEST_F(LatchEnd, AShortLatchEndsAPendingOverrideForGood) {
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

TEST_F(LatchEnd, ItOutlastsAnEmptyDiskAndARestartOfThePlc) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(60);
  target.disk = {};
  target.restart_plc();
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id, OrderState::kUnknown);
}

TEST_F(LatchEnd, ItOutlastsANewPlc) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(60);
  target.actuator = {};
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_F(LatchEnd, ItOutlastsANewPlcAndABoot) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(60);
  target.actuator = {};
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_F(LatchEnd, ItOutlastsAReleaseOfAnotherOrder) {
  const uint32_t id = submit_undelivered_override();
  hold_site_latch(60);
  target.execute_order({{.id = 7, .target_id = 8, .base_version = target.actuator.orders.version}});
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_F(LatchEnd, ALatchThatIsClearedWhileTheControllerIsDownEndsAnEarlierOverride) {
  target.is_cut_off = true;
  target.set_local_latch(true);
  network.run_for(60);
  target.stop();
  const uint32_t id = submit_undelivered_override();
  target.set_local_latch(false);
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_F(LatchEnd, ALatchAtASiteThatIsThenReplacedEndsAPendingOverride) {
  target.set_local_latch(true);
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
  expect_superseded(id, OrderState::kUnknown);
}

TEST_F(LatchEnd, AnOverrideThatIsTakenBeforeTheHistorianKnowsOfAPastLatchIsSuperseded) {
  network.loss = 0;
  network.sites[0].condition.is_storm = true;
  network.run_for(600);
  network.site_without_backhaul = 0;
  target.set_local_latch(true);
  network.run_for(345);  // With this outage, the report of the latch arrives before its status.
  target.is_cut_off = true;
  target.set_local_latch(false);
  network.run_for(5);
  target.stop();
  network.run_for(30);
  const uint32_t id = submit_order(kOverride, 86'400);
  network.site_without_backhaul.reset();
  network.run_for(600);
  target.boot();
  target.is_cut_off = false;
  expect_superseded(id);
}

TEST_F(LatchEnd, ALatchIsStoredWithItsEnd) {
  target.set_local_latch(true);
  network.run_for(600);
  const int64_t expected_ms = network.now_ms;
  target.set_local_latch(false);
  network.run_for(600);
  submit_order(kOverride, 60);
  network.run_for(600);
  EXPECT_EQ(read_orders().at(0).end.value().time_ms, expected_ms);
  replace_historian_disk();
  network.run_for(1800);
  EXPECT_EQ(read_orders().at(0).end.value().time_ms, expected_ms);
}

TEST_F(LatchEnd, ALatchThatNoControllerSeesEndsAPendingOverride) {
  target.stop();
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(5);
  hold_site_latch(60);
  target.boot();
  expect_superseded(id);
}

TEST_F(LatchEnd, ALatchThatNoControllerSeesEndsAnOverrideWhateverTheDiskHolds) {
  const TestDisk old_disk = target.disk;
  for (const TestDisk& disk : {old_disk, TestDisk{}}) {
    submit_order(kOverride, 86'400);
    network.run_for(900);
    ASSERT_THAT(list_held_ids(), testing::SizeIs(1));
    target.stop();
    hold_site_latch(60);
    target.disk = disk;
    target.boot();
    EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
    EXPECT_THAT(read_active_orders(), IsEmpty());
  }
}

TEST_F(LatchEnd, AnEmptyDiskAloneEndsNoOverride) {
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(900);
  target.disk = {};
  target.boot();
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  EXPECT_THAT(read_active_orders(), testing::SizeIs(1));
}

}  // namespace
}  // namespace stormmesh::test
