// P1: several crews on one actuator.
#include <gtest/gtest-spi.h>

#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

using testing::Field;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

// A request of this age may have been given before the lockout that these tests take first.
constexpr int64_t kUnknownSequenceAgeMs = 900'000;

using Crews = OrderFixture;

TEST_F(Crews, P1TheLatchHoldsUntilEachCrewHasReleased) {
  const uint32_t first_id = lock_out("first");
  const uint32_t second_id = lock_out("second");
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(first_id, second_id));
  EXPECT_THAT(read_active_orders(), ElementsAre(Field(&ActiveOrderStatus::author, "first"),
                                                Field(&ActiveOrderStatus::author, "second")));
  submit_release("second", "");
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(first_id));
  EXPECT_THROW(submit_order(OrderAction::kOverride, 60), InputError);
  submit_release("first", "");
  network.run_for(600);
  EXPECT_FALSE(target.actuator.is_locked_out);
  EXPECT_THAT(read_states(), testing::Each(OrderState::kAcknowledged));
}

TEST_F(Crews, P1ARepeatedOrBlindReleaseEndsNoOtherLockout) {
  const uint32_t first_id = lock_out("first");
  network.run_for(600);
  submit_release("first", "");
  network.run_for(600);
  const uint32_t second_id = lock_out("second");
  network.run_for(600);
  EXPECT_THAT([&] { submit_release("first", ""); }, ThrowsMessage<InputError>(HasSubstr("by 'second'")));
  EXPECT_THROW(submit_release("first", "", second_id), InputError);
  EXPECT_THROW(submit_release("foreman", "first", second_id), InputError);
  submit_release("first", "", first_id);
  expect_latch_holds();
}

TEST_F(Crews, P1AReleaseOfAnOverrideEndsNoLockoutThatCameBetween) {
  const uint32_t override_id = submit_order(OrderAction::kOverride, 86'400, "shift");
  network.run_for(600);
  lock_out("shift");
  network.run_for(600);
  submit_release("shift", "", override_id);
  expect_latch_holds();
}

TEST_F(Crews, ARepeatedReleaseEndsNoPendingOverride) {
  lock_out("crew");
  network.run_for(600);
  submit_release("crew", "");
  const uint32_t id = submit_order(OrderAction::kOverride, 7200, "shift");
  submit_release("crew", "");
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(Crews, AReleaseByNameTargetsAnOverrideThatOnlyAPendingLockoutSupersedes) {
  const uint32_t override_id = submit_order(OrderAction::kOverride, 7200, "shift");
  const uint32_t lockout_id = lock_out("crew");
  EXPECT_EQ(submit_release("shift", "").target_id, override_id);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(lockout_id));
  EXPECT_THROW(submit_release("shift", ""), InputError);
}

TEST_F(Crews, RemovingAnotherAuthorsLockoutIsLoggedAsSuch) {
  const uint32_t id = lock_out("crew");
  network.run_for(600);
  submit_release("foreman", "crew");
  network.run_for(600);
  EXPECT_FALSE(target.actuator.is_locked_out);
  const auto is_removal = AllOf(Field(&StoredOrder::action, OrderAction::kRemove),
                                Field(&StoredOrder::author, "foreman"), Field(&StoredOrder::target_id, id));
  EXPECT_THAT(read_orders().back(), is_removal);
  network.sites[0].disk = {};
  network.sites[0].boot();
  replace_historian_disk();
  catch_up();
  EXPECT_THAT(read_orders(), ElementsAre(Field(&StoredOrder::author, "crew"), is_removal));
}

TEST_F(Crews, AnAuthorsNewLockoutReplacesTheirLastWithoutOpeningTheLatch) {
  lock_out("crew");
  network.run_for(600);
  uint32_t id = 0;
  for (size_t count = 0; count <= kMaxLockoutCount; ++count) {
    id = lock_out("crew");
  }
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  target.is_cut_off = true;
  lock_out("crew");
  submit_release("crew", "");
  target.is_cut_off = false;
  network.run_for(1200);
  EXPECT_FALSE(target.actuator.is_locked_out);
}

TEST_F(Crews, ALockoutBeyondTheModulesCapacityIsRefusedUntilOneIsReleased) {
  for (size_t index = 0; index < kMaxLockoutCount; ++index) {
    lock_out("crew " + std::to_string(index));
  }
  network.run_for(1800);
  EXPECT_THAT([&] { lock_out("late crew"); }, ThrowsMessage<InputError>(HasSubstr("NOT locked")));
  submit_release("crew 1", "");
  const uint32_t id = lock_out("late crew");
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), testing::Contains(id));
}

TEST_F(Crews, ALockoutDuringCatchUpReplacesItsAuthorsLastOnceThatIsRestored) {
  lock_out("crew");
  const uint32_t other_id = lock_out("other crew");
  for (size_t count = 0; count < kMaxLockoutCount; ++count) {
    network.run_for(900);
    replace_historian_disk();
    const uint32_t id = lock_out("crew");
    expect_latch_holds();
    EXPECT_THAT(list_held_ids(), UnorderedElementsAre(other_id, id));
  }
}

TEST_F(Crews, AHeldLockoutReplacesItsAuthorsLastWhenAGatewayReturnsWithThatOne) {
  lock_out("crew");
  network.run_for(900);
  target.disk = {};
  target.boot();
  const TestDisk gateway_disk = std::exchange(network.sites[0].disk, {});
  network.sites[0].boot();
  network.historian.reset();
  network.run_for(600);  // The site's clock then shows that its boot precedes the second lockout.
  replace_historian_disk();
  const uint32_t id = lock_out("crew");
  network.run_for(1800);
  ASSERT_EQ(list_held_ids().size(), 2);
  restore_gateway_replica(gateway_disk);
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST(ActuatorOrders, AReleaseWaitsUntilItsLockoutHasReplacedItsDuplicate) {
  ActuatorOrders entry;
  entry.add_order({.id = 1, .action = OrderAction::kLockout, .state = OrderState::kAcknowledged});
  entry.add_order(
      {.id = 2, .action = OrderAction::kLockout, .state = OrderState::kAcknowledged, .target_id = 1});
  entry.add_order({.id = 3, .action = OrderAction::kRelease, .target_id = 2});
  entry.report = {.held = {7, {1, 2}, true}};
  EXPECT_THAT(entry.list_due_orders(), ElementsAre(Field(&DueOrder::id, 2), Field(&DueOrder::id, 3)));
}

TEST_F(Crews, DuringCatchUpAFullModuleTakesAReplacementAndAFifthCrewIsWarned) {
  for (size_t index = 0; index < kMaxLockoutCount; ++index) {
    lock_out("crew " + std::to_string(index));
  }
  network.run_for(1800);
  replace_historian_disk();
  const uint32_t id = lock_out("crew 0");
  const auto submit_fifth_lockout = [&] {
    const std::string asset = network.make_catalogue()[kTarget].actuators[0];
    return network.historian->answer_submission(
        network.now_ms, {.nonce = 9, .action = OrderAction::kLockout, .asset = asset, .author = "late crew"});
  };
  submit_fifth_lockout();
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), testing::Contains(id));
  EXPECT_EQ(submit_fifth_lockout().state, OrderState::kPending);
  EXPECT_THAT(submit_fifth_lockout().warning, HasSubstr("NOT locked for 'late crew'"));
}

TEST_F(Crews, P1LockoutsOfUnknownSequenceStayUntilTheirAuthorsNext) {
  const uint32_t first_id = lock_out("crew");
  network.run_for(900);
  replace_historian_disk();
  const uint32_t second_id = try_request({.site = kTarget,
                                          .action = OrderAction::kLockout,
                                          .author = "crew",
                                          .age_ms = kUnknownSequenceAgeMs})
                                 ->id;
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(first_id, second_id));
  const uint32_t id = lock_out("crew");
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
}

TEST_F(Crews, P1LockoutsOfUnknownSequenceYieldAWordToAnotherCrewAndDoNotEnd) {
  const uint32_t first_id = lock_out("crew 1");
  lock_out("crew 2");
  network.run_for(900);
  replace_historian_disk();
  OrderRequest request{
      .site = kTarget, .action = OrderAction::kLockout, .author = "crew 1", .age_ms = kUnknownSequenceAgeMs};
  const uint32_t second_id = try_request(request)->id;
  request.author = "crew 2";
  try_request(request);
  network.run_for(1800);
  const uint32_t third_id = lock_out("crew 3");
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), testing::Contains(third_id));
  replace_historian_disk();
  catch_up();
  submit_release("crew 1", "", second_id);
  submit_release("crew 2", "");
  submit_release("crew 3", "");
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(first_id));
}

TEST_F(Crews, NoLockoutYieldsItsWordWhileAReleaseWillFreeOne) {
  const uint32_t first_id = lock_out("crew 1");
  lock_out("crew 2");
  lock_out("crew 3");
  network.run_for(900);
  replace_historian_disk();
  try_request({.site = kTarget,
               .action = OrderAction::kLockout,
               .author = "crew 1",
               .age_ms = kUnknownSequenceAgeMs});
  network.run_for(1800);
  target.is_cut_off = true;
  submit_release("crew 3", "");
  const uint32_t id = lock_out("crew 4");
  network.run_for(600);
  target.is_cut_off = false;
  EXPECT_FALSE(run_until([&] { return !read_order_set(target.actuator).contains(first_id); }));
  EXPECT_THAT(list_held_ids(), testing::Contains(id));
}

TEST_F(Crews, NamesThatDifferInSpacesCaseOrEncodingAreOneAuthor) {
  uint32_t id = 0;
  for (const char* name : {"Müller 7", "Müller\u00A07", "Mu\u0308ller\u202F7", " MÜLLER \t7\r",
                           "Mül\u00ADler 7\u200B", "\uFEFFmüller \uFF17"}) {
    id = lock_out(name);
  }
  const uint32_t other_id = lock_out("Muller 7");
  network.run_for(1800);
  EXPECT_THAT(list_held_ids(), UnorderedElementsAre(id, other_id));
  EXPECT_EQ(submit_release("Müller 7", "").action, OrderAction::kRelease);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(other_id));
  EXPECT_THAT([&] { lock_out("\u00A0\u200B"); }, ThrowsMessage<InputError>(HasSubstr("not blank")));
}

TEST_F(Crews, P1ALockoutIsEndingFromWhenItsReleaseIsSent) {
  lock_out("first");
  lock_out("second");
  network.run_for(900);
  const uint32_t release_id = submit_release("first", "").id;
  EXPECT_THAT(read_active_orders(), ElementsAre(Field(&ActiveOrderStatus::ending_id, release_id),
                                                Field(&ActiveOrderStatus::ending_id, 0)));
}

TEST_F(Crews, RepeatedReleasesOfAnUndeliveredLockoutAreAcknowledgedTogether) {
  target.is_cut_off = true;
  lock_out("crew");
  network.run_for(60);
  for (int index = 0; index < 5; ++index) {
    submit_release("crew", "");
  }
  network.run_for(600);
  target.is_cut_off = false;
  const auto count_states = [&](OrderState state) { return std::ranges::count(read_states(), state); };
  ASSERT_TRUE(run_until([&] { return count_states(OrderState::kAcknowledged) > 0; }));
  EXPECT_EQ(count_states(OrderState::kAcknowledged), 5);
  // The outcome may pass earlier records, without which nothing shows that the lockout has never acted.
  const int64_t start_ms = network.now_ms;
  ASSERT_TRUE(run_until([&] { return count_states(OrderState::kPending) == 0; }));
  EXPECT_LE(network.now_ms - start_ms, 360'000);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), IsEmpty());
}

// The release's outcome may pass the records that show that the lockout has never acted. That depends on the
// radio's losses, so there are many rounds.
TEST_F(Crews, KnownBugAnUndeliveredLockoutStaysPendingForMinutesAfterItsRelease) {
  const auto count_states = [&](OrderState state) { return std::ranges::count(read_states(), state); };
  int late_count = 0;
  for (int round = 0; round < 30; ++round) {
    const auto acknowledged_count = count_states(OrderState::kAcknowledged);
    target.is_cut_off = true;
    lock_out("crew");
    network.run_for(60);
    submit_release("crew", "");
    network.run_for(600);
    target.is_cut_off = false;
    ASSERT_TRUE(run_until([&] { return count_states(OrderState::kAcknowledged) > acknowledged_count; }));
    network.run_for(120);
    late_count += count_states(OrderState::kPending) > 0 ? 1 : 0;
    ASSERT_TRUE(run_until([&] { return count_states(OrderState::kPending) == 0; }));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0), "late_count");
}

TEST_F(Crews, P1ALockoutHoldsIfEveryCopyOfItsPendingReleaseIsLost) {
  const uint32_t id = lock_out("crew");
  network.run_for(600);
  submit_release("crew", "");
  for (TestSite& site : network.sites) {
    site.disk = {};
    site.boot();
  }
  replace_historian_disk();
  catch_up();
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
  submit_release("crew", kUnknownOwner);
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), IsEmpty());
}

TEST_F(Crews, P1AHistorianThatHasLostALockoutCannotEndIt) {
  const uint32_t first_id = lock_out("first");
  network.run_for(600);
  for (TestSite& site : network.sites) {
    site.disk = {};
    site.boot();
  }
  replace_historian_disk();
  const uint32_t second_id = lock_out("second");
  catch_up();
  network.run_for(600);
  EXPECT_THAT(list_held_ids(), UnorderedElementsAre(first_id, second_id));
  submit_release("second", "");
  expect_latch_holds();
}

}  // namespace
}  // namespace stormmesh::test
