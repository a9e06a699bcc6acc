// P1: a latch that changes without an order, and a site that cannot read or report its latch.
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;
using testing::Field;

using SiteLatch = OperatorFixture;

TEST_F(SiteLatch, ALatchThatIsSetAtAnIdleSiteIsReportedAndCanBeClearedThere) {
  target.set_local_latch(true);
  network.run_for(180);
  EXPECT_THAT(read_active_orders(), ElementsAre(Field(&ActiveOrderStatus::author, "")));
  target.set_local_latch(false);
  network.run_for(180);
  EXPECT_THAT(read_active_orders(), IsEmpty());
  EXPECT_FALSE(target.actuator.is_locked_out);
}

TEST_F(SiteLatch, TheLocalLatchTakesNoSlotAndIsListedBesideFourLockouts) {
  target.set_local_latch(true);
  for (const char* author : {"crew 1", "crew 2", "crew 3", "crew 4"}) {
    network.run_for(600);
    lock_out(author);
  }
  const auto count_orders_in_force = [&] {
    network.run_for(600);
    return open_reader().read_current_orders(network.get_historian_ms()).active_orders.size();
  };
  EXPECT_EQ(count_orders_in_force(), 5);
  for (const bool is_set : {false, true, false}) {
    target.set_local_latch(is_set);
    EXPECT_EQ(count_orders_in_force(), is_set ? 5 : 4);
  }
}

TEST_F(SiteLatch, P1AnOldReleaseEndsNoNewLatch) {
  lock_out("crew");
  network.run_for(600);
  target.stop();
  submit_order(kRelease);
  target.boot();
  network.run_for(1800);
  ASSERT_THAT(read_states(), testing::Each(OrderState::kAcknowledged));
  target.set_local_latch(true);
  expect_latch_holds();
}

TEST_F(SiteLatch, P1NoOperatorRemovesALocalLatch) {
  target.set_local_latch(true);
  network.run_for(1800);
  EXPECT_THAT([&] { submit_release("foreman", kUnknownOwner); },
              testing::ThrowsMessage<InputError>(HasSubstr("only at the site")));
  expect_latch_holds();
}

TEST_F(SiteLatch, TheLocalLatchesOfSuccessivePlcsHaveARowEach) {
  std::vector<std::pair<int64_t, int64_t>> spans_ms;
  for (int plc_index = 0; plc_index < 3; ++plc_index) {
    const int64_t start_ms = network.now_ms;
    target.set_local_latch(true);
    network.run_for(1800);
    EXPECT_THAT(read_active_orders(),
                ElementsAre(AllOf(Field(&ActiveOrderStatus::since_ms, testing::Ge(start_ms)),
                                  Field(&ActiveOrderStatus::obstacle, OrderObstacle::kNone))));
    spans_ms.emplace_back(start_ms, network.now_ms);
    target.set_local_latch(false);
    network.run_for(900);
    // After an order, a boot repeats the outcomes of the last latch.
    submit_order(kOverride, 60);
    network.run_for(900);
    target.boot();
    submit_order(kOverride, 60);
    network.run_for(900);
    target.replace_plc();
    network.run_for(900);
  }
  for (const bool has_new_store : {false, true}) {
    if (has_new_store) {
      replace_historian_disk();
      catch_up();
    }
    std::vector<StoredOrder> latches = read_orders();
    std::erase_if(latches, [](const StoredOrder& order) { return !is_local_latch_id(order.id); });
    std::ranges::sort(latches, {}, &StoredOrder::acknowledged_ms);
    ASSERT_EQ(latches.size(), spans_ms.size()) << describe_orders();
    for (size_t index = 0; index < latches.size(); ++index) {
      EXPECT_NEAR(latches[index].acknowledged_ms.value_or(0), spans_ms[index].first, 10'000);
      EXPECT_NEAR(latches[index].end.value_or(OrderEnd{}).time_ms, spans_ms[index].second, 10'000);
    }
  }
}

TEST_F(SiteLatch, P1ASiteSetsTheLatchAgainWithoutTheHistorian) {
  const std::vector ids{lock_out("first"), lock_out("second")};
  network.run_for(900);
  target.is_cut_off = true;
  target.replace_plc();
  network.run_for(10);
  EXPECT_EQ(list_held_ids(), ids);
  target.is_cut_off = false;
  submit_release("first", "");
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(ids[1]));
}

TEST_F(SiteLatch, P1ALockoutIsSentAgainToANewSiteThatRepeatsItsEpoch) {
  lock_out("crew");
  network.run_for(900);
  target.actuator = {};
  target.disk = {};
  target.epoch = 0;
  target.boot();
  EXPECT_TRUE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(SiteLatch, AnOverrideThatALatchHasSupersededIsNeverSent) {
  target.set_local_latch(true);
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(1800);
  target.set_local_latch(false);
  const auto is_held = [&] { return read_order_set(target.actuator).contains(id); };
  EXPECT_FALSE(run_until(is_held));
  replace_historian_disk();
  EXPECT_FALSE(run_until(is_held));
}

TEST_F(SiteLatch, AnOrderIsUnconfirmedWhileItsSiteCannotReadOrLogItsRegisters) {
  for (const auto& [action, alarm] : {std::pair(kOverride, AlarmCode::kPlcFailure),
                                      {kLockout, AlarmCode::kPlcFailure},
                                      {kLockout, AlarmCode::kLogFailure}}) {
    submit_order(action, 86'400);
    network.run_for(600);
    target.condition.alarm_bits = get_alarm_bit(alarm);
    network.run_for(600);
    EXPECT_THAT(read_active_orders(),
                ElementsAre(Field(&ActiveOrderStatus::obstacle, OrderObstacle::kUnreachable)));
  }
}

TEST_F(SiteLatch, P1AShadowSiteNeitherDeniesItsLatchNorAcknowledgesARelease) {
  lock_out("crew");
  network.run_for(600);
  const ActuatorReading latched = std::exchange(target.actuator, {.has_control_block = false});
  const auto boot_in_mode = [&](SiteMode mode, OperatingMode operating_mode) {
    target.config.mode = mode;
    target.condition.mode = operating_mode;
    target.applies_orders = mode != SiteMode::kShadow;
    target.boot();
    network.run_for(3600);
  };
  boot_in_mode(SiteMode::kShadow, OperatingMode::kShadow);
  EXPECT_THAT(read_active_orders(),
              ElementsAre(Field(&ActiveOrderStatus::obstacle, OrderObstacle::kUnreachable)));
  boot_in_mode(SiteMode::kShadow, OperatingMode::kSafety);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
  shadow_sites = {kTarget};
  Client release = start_client(kRelease);
  EXPECT_THAT(repeat_submission(release).warning, HasSubstr("shadow mode"));
  network.run_for(600);
  EXPECT_EQ(repeat_submission(release).state, OrderState::kPending);
  target.actuator = latched;
  boot_in_mode(SiteMode::kMesh, OperatingMode::kMesh);
  EXPECT_FALSE(target.actuator.is_locked_out);
}

TEST_F(SiteLatch, P1ALockoutIsSoonNotInForceIfOnlyStatusesShowThatItsLatchIsGone) {
  lock_out("crew");
  network.run_for(900);
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    bytes.resize(sender != 0 || bytes[0] == kReportFrameTag ? bytes.size() : 0);
  };
  target.applies_orders = false;
  target.actuator = {};
  network.run_for(300);
  EXPECT_THAT(read_active_orders(), IsEmpty());
}

TEST_F(SiteLatch, AnOverrideThatAPastLatchSupersedesActsWhenItIsGivenAgain) {
  network.loss = 0;
  network.run_for(10);  // A commit falls between the two reports.
  target.set_local_latch(true);
  network.run_for(35);
  target.set_local_latch(false);
  network.run_for(5);
  submit_order(kOverride, 86'400);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), IsEmpty());
  EXPECT_THAT(read_states(), testing::Contains(OrderState::kSuperseded));
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(SiteLatch, AnOverrideThatAShortLatchHasEndedIsNotSentAgain) {
  const uint32_t id = submit_order(kOverride, 86'400);
  network.run_for(900);
  for (const bool is_locked_out : {true, false}) {
    target.set_local_latch(is_locked_out);
    network.run_for(40);
  }
  EXPECT_FALSE(run_until([&] { return read_order_set(target.actuator).contains(id); }));
}

TEST_F(SiteLatch, ALatchSupersedesAPendingOverrideAlthoughItsSitesClockIsBehind) {
  network.historian_offset_ms = 3'600'000;
  network.start_historian();
  network.run_for(900);
  target.stop();
  const uint32_t id = submit_order(kOverride, 86'400);
  target.set_local_latch(true);
  target.boot();
  network.run_for(400);
  target.set_local_latch(false);
  EXPECT_FALSE(run_until([&] { return read_order_set(target.actuator).contains(id); }));
}

TEST_F(SiteLatch, ALatchIsListedAlthoughItsModuleTakesNoCommand) {
  target.applies_orders = false;
  target.set_local_latch(true);
  network.run_for(300);
  EXPECT_EQ(read_active_orders().size(), 1);
}

TEST_F(SiteLatch, ASiteReportsAtOnceThatALockedOutPumpRuns) {
  target.actuator_config.limits.kind = ActuatorKind::kPump;
  target.boot();
  lock_out("crew");
  network.run_for(1500);
  target.actuator.position = 1;
  network.run_for(300);
  EXPECT_THAT(open_reader().read_statuses()[kTarget].positions, ElementsAre(1));
}

}  // namespace
}  // namespace stormmesh::test
