// P2: a historian that returns with an old or empty disk catches up before it answers or takes an order.
#include <gtest/gtest-spi.h>

#include "core/protocol/order_log.h"
#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

using CatchingUp = OrderFixture;

TEST_F(CatchingUp, AHistorianThatStartsWithItsCityLacksNothing) {
  EXPECT_FALSE(open_reader().read_completeness().is_catching_up);
  EXPECT_GE(open_reader().read_completeness().heartbeat_ms, network.now_ms - 60'000);
}

TEST_F(CatchingUp, P2ItLastsUntilEverySpillIsBack) {
  target.spill_ml = 1000;
  network.run_for(7200);
  target.spill_ml = 0;
  network.run_for(900);
  replace_historian_disk();
  EXPECT_TRUE(open_reader().read_completeness().is_catching_up);
  EXPECT_THAT(open_reader().read_completeness().lacking_sites, ElementsAre(0, 1, 2, 3, 4, 5));
  catch_up();
  EXPECT_THAT(open_reader().read_spill_totals()[kTarget], ElementsAre(target.total_ml));
  EXPECT_TRUE(open_reader().read_completeness().lacking_sites.empty());
}

TEST_F(CatchingUp, ADeadSiteIsNamedAndNotAwaitedForEver) {
  target.stop();
  replace_historian_disk();
  catch_up();
  EXPECT_THAT(open_reader().read_completeness().lacking_sites, ElementsAre(kTarget));
  EXPECT_TRUE(try_order(OrderAction::kOverride, 600));
  target.boot();
  EXPECT_TRUE(run_until([&] { return open_reader().read_completeness().lacking_sites.empty(); }));
}

TEST_F(CatchingUp, ASiteCatchesUpWithoutTheDeadOnesAndItsLevelPrecedesItsLog) {
  TestSite& site = network.sites[2];
  site.spill_ml = 1000;
  site.command_probability = 1;
  network.run_for(7200);
  network.sites[3].stop();
  network.sites[0].disk = {};  // Without the replica, the log has to come over the radio.
  network.sites[0].boot();
  site.depth_m = 2;
  replace_historian_disk();
  const int64_t boot_ms = network.now_ms;
  const int64_t total_ml = site.total_ml;
  const auto read_stage = [&](SiteIndex index) {
    return open_reader().read_statuses()[index].catch_up_stage;
  };
  EXPECT_EQ(read_stage(2), CatchUpStage::kUnknown);
  ASSERT_TRUE(run_until([&] { return read_stage(2) != CatchUpStage::kUnknown; }));
  EXPECT_LE(network.now_ms - boot_ms, 180'000);
  EXPECT_EQ(open_reader().read_statuses()[2].depth_m, 2);
  EXPECT_NE(read_stage(2), CatchUpStage::kComplete);
  ASSERT_TRUE(run_until([&] { return read_stage(2) == CatchUpStage::kComplete; }));
  EXPECT_GE(open_reader().read_spill_totals()[2][0], total_ml);
  catch_up();
  EXPECT_THAT(open_reader().read_completeness().lacking_sites, ElementsAre(3, 4, 5));
  EXPECT_EQ(read_stage(4), CatchUpStage::kUnknown);
}

TEST_F(CatchingUp, ALockoutIsKnownLongBeforeItsLogAndNeverDenied) {
  target.command_probability = 1;
  network.run_for(7200);
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  network.sites[0].disk = {};
  network.sites[0].boot();
  replace_historian_disk();
  const int64_t boot_ms = network.now_ms;
  const auto read_stage = [&] { return open_reader().read_statuses()[kTarget].catch_up_stage; };
  ASSERT_TRUE(run_until([&] { return read_stage() >= CatchUpStage::kOrdersKnown; }));
  EXPECT_THAT(read_active_orders(),
              ElementsAre(testing::Field(&ActiveOrderStatus::action, OrderAction::kLockout)));
  EXPECT_EQ(read_stage(), CatchUpStage::kOrdersKnown);
  EXPECT_LE(open_reader().read_completeness().heartbeat_ms - boot_ms, 180'000);
}

TEST_F(CatchingUp, LockoutsAreKnownWithoutAnyRecordOfTheirSite) {
  submit_order(OrderAction::kLockout, 0, "first");
  submit_order(OrderAction::kLockout, 0, "second");
  network.run_for(900);
  network.sites[0].disk = {};
  network.sites[0].boot();
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    if (sender == kTarget && bytes[0] != kReportFrameTag) {
      bytes.clear();
    }
  };
  replace_historian_disk();
  network.run_for(180);
  EXPECT_THAT(network.read_records(kTarget), IsEmpty());
  EXPECT_EQ(open_reader().read_statuses()[kTarget].catch_up_stage, CatchUpStage::kOrdersKnown);
  EXPECT_EQ(read_active_orders().size(), 2);
}

TEST_F(CatchingUp, OnlyAStoreThatIsAsItsProcessLeftItResumes) {
  const auto resume_historian = [&](bool swaps_disk) {
    network.historian->commit(network.now_ms);
    network.resumed_heartbeat_ms = network.historian->get_heartbeat_ms();
    swaps_disk ? replace_historian_disk() : network.start_historian();
    return open_reader().read_completeness().lacking_sites;
  };
  save_historian_disk();
  network.run_for(60);
  EXPECT_THAT(resume_historian(false), testing::IsEmpty());
  EXPECT_THAT(resume_historian(true), testing::SizeIs(6));
  EXPECT_THAT(resume_historian(false), testing::SizeIs(6));
}

TEST_F(CatchingUp, ItDoesNotTimeOutWhileNoSiteIsReceived) {
  network.sites[0].stop();
  network.run_for(60);
  replace_historian_disk();
  network.run_for(7200);
  EXPECT_TRUE(open_reader().read_completeness().is_catching_up);
  EXPECT_FALSE(try_order(OrderAction::kOverride, 600));
}

TEST_F(CatchingUp, P2AnOldDiskRefusesNoValidOverride) {
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  save_historian_disk();
  submit_order(OrderAction::kRelease);
  network.run_for(600);
  replace_historian_disk();
  EXPECT_TRUE(repeat_order(OrderAction::kOverride, 7200));
  EXPECT_TRUE(read_active_orders().empty());
}

TEST_F(CatchingUp, P2AnOldDiskTakesNoOverrideOfALockedActuator) {
  save_historian_disk();
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  replace_historian_disk();
  EXPECT_THROW(repeat_order(OrderAction::kOverride, 7200), InputError);
}

TEST_F(CatchingUp, P2AnOldDiskSendsNoReleaseBeforeALockoutThatFollowedIt) {
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  target.is_cut_off = true;
  submit_order(OrderAction::kRelease);
  save_historian_disk();
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  replace_historian_disk();
  target.is_cut_off = false;
  EXPECT_FALSE(run_until([&] { return !target.actuator.is_locked_out; }));
  EXPECT_THAT(read_states(),
              ElementsAre(OrderState::kAcknowledged, OrderState::kAcknowledged, OrderState::kAcknowledged));
}

TEST_F(CatchingUp, P1AnOverrideAfterADiskLossDoesNotDropAPendingLockout) {
  target.stop();
  submit_order(OrderAction::kLockout);
  network.run_for(300);
  replace_historian_disk();
  target.boot();
  EXPECT_THROW(repeat_order(OrderAction::kOverride, 7200), InputError);
  EXPECT_TRUE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(CatchingUp, P2APendingOrderGetsANewCopyAfterItsGatewayLosesItsDisk) {
  target.stop();
  submit_order(OrderAction::kLockout);
  network.run_for(300);
  network.sites[0].disk = {};
  network.sites[0].boot();
  network.run_for(600);
  replace_historian_disk();
  network.run_for(300);
  target.boot();
  EXPECT_TRUE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(CatchingUp, AnOrderThatIsRestoredFromALateCopyKeepsItsTime) {
  const int64_t submitted_ms = network.now_ms;
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  network.sites[0].disk = {};
  network.sites[0].boot();
  network.run_for(200);
  replace_historian_disk();
  catch_up();
  EXPECT_EQ(read_orders().at(0).submitted_ms, submitted_ms);
}

TEST_F(CatchingUp, P1ALockoutIsKnownAfterEveryDiskIsLost) {
  submit_order(OrderAction::kLockout);
  network.run_for(600);
  for (TestSite& site : network.sites) {
    site.disk = {};
    site.boot();
  }
  replace_historian_disk();
  EXPECT_THROW(repeat_order(OrderAction::kOverride, 7200), InputError);
  EXPECT_THAT(read_active_orders(),
              ElementsAre(testing::Field(&ActiveOrderStatus::action, OrderAction::kLockout)));
  EXPECT_THROW(submit_order(OrderAction::kRelease), InputError);
  EXPECT_EQ(submit_release("crew", kUnknownOwner).action, OrderAction::kRemove);
  EXPECT_TRUE(run_until([&] { return !target.actuator.is_locked_out; }));
}

TEST_F(CatchingUp, P2ARepeatedRequestIsRecognisedFromACopyOrFromTheSitesLog) {
  const OrderRequest request{kTarget, 0, OrderAction::kRelease, 0, 0, "first crew", 41};
  const auto repeat_request = [&] { return network.historian->submit_order(network.now_ms, request); };
  const uint32_t id = repeat_request()->id;
  network.run_for(600);
  submit_order(OrderAction::kLockout);
  for (const SiteIndex emptied_site : {SiteIndex{0}, kTarget}) {
    network.run_for(900);
    network.sites[emptied_site].disk = {};
    network.sites[emptied_site].boot();
    replace_historian_disk();
    ASSERT_TRUE(run_until([&] { return repeat_request().has_value(); }));
    EXPECT_EQ(repeat_request()->id, id);
  }
  network.run_for(900);
  EXPECT_TRUE(target.actuator.is_locked_out);
}

TEST_F(CatchingUp, AReleaseThatAnEarlierVersionLoggedEndsTheLockoutOfAnOldDisk) {
  const uint32_t id =
      try_request({.site = kTarget, .action = OrderAction::kLockout, .author = "crew", .request_id = 600})
          ->id;
  network.run_for(600);
  save_historian_disk();
  network.historian.reset();
  target.log->append(make_order_record(network.now_ms, {{.id = id + 600}}));
  target.log->append({.time_ms = network.now_ms, .kind = RecordKind::kOrderState});
  target.log->commit();
  target.replace_plc();
  target.boot();
  replace_historian_disk();
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(CatchingUp, ALockoutThatWasTakenDuringCatchUpEndsTheOverrideAlsoAfterASecondLoss) {
  submit_order(OrderAction::kOverride, 86'400);
  network.run_for(900);
  replace_historian_disk();
  const uint32_t id = lock_out("crew");
  network.run_for(1800);
  replace_historian_disk();
  catch_up();
  EXPECT_EQ(read_orders().at(0).end.value().cause_id, id);
  EXPECT_THAT(read_active_orders(), ElementsAre(testing::Field(&ActiveOrderStatus::id, id)));
}

using CatchingUpWithTwoGateways = TwoGatewayFixture;

TEST_F(CatchingUpWithTwoGateways, AnOverrideIsRefusedUntilADeadGatewayHasBeenRead) {
  network.sites[0].stop();
  replace_historian_disk();
  EXPECT_THAT([&] { repeat_order(OrderAction::kOverride, 7200); },
              testing::ThrowsMessage<InputError>(HasSubstr(network.make_catalogue()[0].name)));
  network.sites[0].boot();
  network.run_for(900);
  EXPECT_TRUE(try_order(OrderAction::kOverride, 7200));
}

TEST_F(CatchingUpWithTwoGateways, AGatewayThatDiedLongBeforeARestartBlocksNoOverride) {
  network.sites[0].stop();
  network.run_for(7200);
  for (int boot_count = 0; boot_count < 3; ++boot_count) {
    network.historian.reset();
    network.start_historian();
    const int64_t start_ms = network.now_ms;
    ASSERT_TRUE(repeat_order(OrderAction::kOverride, 7200));
    EXPECT_LE(network.now_ms - start_ms, 180'000);
    network.run_for(900);
  }
}

// Known bug: an old store, with a lockout that only this gateway has logged, looks the same.
TEST_F(CatchingUpWithTwoGateways, AGatewayThatDiesDuringARestartBlocksOverrides) {
  network.historian.reset();
  network.sites[0].stop();
  network.start_historian();
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(repeat_order(OrderAction::kOverride, 7200)), "gateway");
}

TEST_F(CatchingUpWithTwoGateways, P1AnOldDiskOnWhichAGatewayIsDeadRefusesOverridesAlsoAfterARestart) {
  network.sites[0].stop();
  network.run_for(1800);
  save_historian_disk();
  network.run_for(1800);
  replace_historian_disk();
  EXPECT_THROW(repeat_order(OrderAction::kOverride, 7200), InputError);
  network.run_for(1800);
  network.start_historian();
  EXPECT_THROW(repeat_order(OrderAction::kOverride, 7200), InputError);
}

TEST_F(CatchingUp, P1AnOverrideWaitsForAGatewayThatStillUploadsAPendingLockout) {
  target.applies_orders = false;
  lock_out("crew");
  network.run_for(300);
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    bytes.resize(sender == 0 && bytes[0] != kReportFrameTag ? 0 : bytes.size());
  };
  replace_historian_disk();
  network.run_for(300);
  EXPECT_FALSE(try_order(OrderAction::kOverride, 7200));
  network.alter_packet = nullptr;
  EXPECT_THROW(repeat_order(OrderAction::kOverride, 7200), InputError);
}

TEST_F(CatchingUpWithTwoGateways, P1ALockoutThatOnlyADeadGatewayHoldsRefusesAnOverride) {
  target.stop();
  network.sites[kFarGateway].stop();
  submit_order(OrderAction::kLockout);
  network.run_for(300);
  network.sites[0].stop();
  network.run_for(300);
  replace_historian_disk();
  target.boot();
  network.sites[kFarGateway].boot();
  EXPECT_THROW(repeat_order(OrderAction::kOverride, 86'400), InputError);
  network.sites[0].boot();
  EXPECT_TRUE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(CatchingUpWithTwoGateways, AReleaseDoesNotWaitForAGatewayThatReportsButCannotUpload) {
  lock_out("crew");
  network.run_for(600);
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    if (sender == 0 && bytes[0] != kReportFrameTag) {
      bytes.clear();
    }
  };
  network.sites[0].command_probability = 1;
  network.run_for(60);
  network.start_historian();
  EXPECT_TRUE(repeat_order(OrderAction::kRelease));
}

class ThreeGateways : public OrderFixture {
 protected:
  static constexpr SiteIndex kFarGateway = kTarget + 2;

  ThreeGateways()
      : OrderFixture({kFarGateway + 1, make_chain_plan(kFarGateway + 1).links, {0, 2, kFarGateway}}) {}
};

TEST_F(ThreeGateways, AnOverrideDoesNotWaitForOneDeadGateway) {
  try_request({.site = kFarGateway, .action = OrderAction::kLockout, .author = "crew"});
  network.run_for(600);
  network.sites[0].stop();
  network.run_for(600);
  replace_historian_disk();
  const int64_t start_ms = network.now_ms;
  ASSERT_TRUE(repeat_order(OrderAction::kOverride, 7200));
  EXPECT_LE(network.now_ms - start_ms, 180'000);
  EXPECT_TRUE(run_until([&] { return !list_held_ids().empty(); }));
}

TEST_F(ThreeGateways, AnOverrideIsRefusedWhileTwoAreDead) {
  network.sites[0].stop();
  network.sites[2].stop();
  replace_historian_disk();
  EXPECT_THROW(repeat_order(OrderAction::kOverride, 7200), InputError);
}

TEST_F(ThreeGateways, P1AConfirmedLockoutRefusesAnOverrideWhenOneOfItsGatewaysIsDead) {
  for (const int site : {int{kTarget}, 2, int{kFarGateway}}) {
    network.sites[site].stop();
  }
  lock_out("crew");
  network.run_for(600);
  EXPECT_FALSE(read_orders().at(0).is_replicated());
  network.sites[2].boot();
  ASSERT_TRUE(run_until([&] { return read_orders().at(0).is_replicated(); }));
  network.sites[0].stop();
  replace_historian_disk();
  network.sites[kFarGateway].boot();
  EXPECT_THAT([&] { repeat_order(OrderAction::kOverride, 7200); },
              testing::ThrowsMessage<InputError>(HasSubstr("by 'crew'")));
}

// Only gateway 0 gets a copy of a pending order, and it is down when the historian loses its disk.
class MissingCopy : public CatchingUpWithTwoGateways {
 protected:
  void submit_and_lose_order(OrderAction action, bool keeps_old_disk = false) {
    target.stop();
    network.sites[kFarGateway].stop();
    if (keeps_old_disk) {
      network.run_for(500);  // Until the sites' periodic records are stored.
      save_historian_disk();
    }
    submit_order(action, 86'400);
    network.run_for(300);
    network.sites[0].stop();
    network.run_for(300);
    replace_historian_disk();
    target.boot();
    network.sites[kFarGateway].boot();
    network.run_for(1800);
  }

  // The far gateway relays the attempts that have waited for it, so the target returns after those.
  void submit_and_lose_lockout() {
    target.stop();
    network.sites[kFarGateway].stop();
    lock_out("crew");
    network.run_for(300);
    network.sites[0].stop();
    replace_historian_disk();
    network.sites[kFarGateway].boot();
    network.run_for(900);
    target.boot();
    network.run_for(1800);
    ASSERT_THAT(read_orders(), IsEmpty());
  }
};

TEST_F(MissingCopy, AReleaseByNameEndsAnOverrideThatIsRestoredAfterIt) {
  submit_and_lose_order(OrderAction::kOverride);
  ASSERT_TRUE(repeat_order(OrderAction::kRelease));
  network.run_for(600);
  network.sites[0].boot();
  EXPECT_FALSE(run_until([&] { return !list_held_ids().empty(); }));
}

TEST_F(MissingCopy, AReleaseByNameEndsALockoutThatIsRestoredAfterIt) {
  submit_and_lose_lockout();
  ASSERT_TRUE(repeat_order(OrderAction::kRelease));
  network.run_for(600);
  network.sites[0].boot();
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kSuperseded, OrderState::kAcknowledged));
  network.start_historian();
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
}

TEST_F(MissingCopy, P1AReleaseByNameSparesTheRestoredLockoutOfAnotherAuthor) {
  submit_and_lose_lockout();
  ASSERT_TRUE(try_order(OrderAction::kRelease, 0, "divers"));
  network.run_for(600);
  network.sites[0].boot();
  EXPECT_TRUE(run_until([&] { return target.actuator.is_locked_out; }));
  expect_latch_holds();
}

// Known bug (OR11): only the boot that took the release can tell that the lockout preceded it.
TEST_F(MissingCopy, ALockoutThatIsRestoredAfterItsReleaseAndARestartLatches) {
  submit_and_lose_lockout();
  ASSERT_TRUE(repeat_order(OrderAction::kRelease));
  network.run_for(600);
  network.start_historian();
  network.sites[0].boot();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; })),
                          "is_locked_out");
}

TEST_F(MissingCopy, P1ALockoutIsUnverifiedWhileACopyOfItsReleaseMayBeMissing) {
  lock_out("divers");
  lock_out("crew");
  network.run_for(900);
  submit_and_lose_order(OrderAction::kRelease);
  EXPECT_TRUE(read_orders().at(1).may_lack_release);
  network.sites[0].boot();
  network.run_for(1800);
  EXPECT_FALSE(read_orders().at(0).may_lack_release);
}

TEST_F(MissingCopy, P1ALockoutIsUnverifiedOnAnOldDiskIfTheOtherGatewaysWereDown) {
  lock_out("crew");
  network.run_for(900);
  submit_and_lose_order(OrderAction::kRelease, true);
  EXPECT_TRUE(read_orders().at(0).may_lack_release);
}

// Only the missing gateway has evidence that the disk is old.
TEST_F(MissingCopy, P1ALockoutIsUnverifiedOnAnOldDiskIfTheOtherGatewaysWereCutOff) {
  lock_out("crew");
  network.run_for(1400);
  target.stop();
  save_historian_disk();
  network.sites[kFarGateway].config.is_gateway = false;  // It ignores its backhaul.
  submit_order(OrderAction::kRelease);
  network.run_for(120);
  ASSERT_TRUE(read_orders().at(1).has_copy);
  network.sites[0].stop();
  network.run_for(60);
  network.sites[kFarGateway].config.is_gateway = true;
  replace_historian_disk();
  network.run_for(1800);
  EXPECT_TRUE(read_orders().at(0).may_lack_release);
}

}  // namespace
}  // namespace stormmesh::test
