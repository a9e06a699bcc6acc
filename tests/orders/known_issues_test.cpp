// Open bugs. Each expectation states the right behaviour, and the test fails once that holds.
#include <gtest/gtest-spi.h>

#include <ctime>

#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

class KnownOrderIssues : public OperatorFixture {
 protected:
  void erase_all_disks() {
    for (TestSite& site : network.sites) {
      site.disk = {};
      site.boot();
    }
    replace_historian_disk();
    network.run_for(3600);
  }
};

TEST_F(KnownOrderIssues, APendingLockoutSurvivesTheLossOfEveryCopy) {
  target.stop();
  lock_out("crew");
  network.run_for(600);
  ASSERT_TRUE(read_orders().at(0).is_replicated());
  network.historian.reset();
  network.run_for(600);
  erase_all_disks();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(target.actuator.is_locked_out), "is_locked_out");
}

TEST_F(KnownOrderIssues, ALockoutKeepsItsOwnerAfterTheLossOfEveryRecord) {
  lock_out("crew");
  network.run_for(900);
  erase_all_disks();
  ASSERT_TRUE(target.actuator.is_locked_out);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_orders().at(0).get_owner(), "crew"), "unknown");
}

TEST_F(KnownOrderIssues, ACounterThatStandsUnseenProlongsNoOverride) {
  const int64_t expected_ms = network.now_ms + 7'200'000;
  submit_order(OrderAction::kOverride, 7200);
  network.run_for(900);
  target.stop();
  network.run_for(600);
  target.counter_offset_ms -= 600'000;
  target.boot();
  network.run_for(900);
  const int64_t expiry_ms = network.now_ms + read_held_override().remaining_ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(expiry_ms, expected_ms), "expiry_ms");
  EXPECT_LE(expiry_ms, expected_ms + 600'000);
}

TEST_F(KnownOrderIssues, AReleaseSparesALatchThatWasClearedAndSetAgainWhileTheControllerWasDown) {
  lock_out("crew");
  network.run_for(900);
  target.stop();
  submit_order(OrderAction::kRelease);
  for (const bool is_locked_out : {false, true}) {
    target.actuator.is_locked_out = is_locked_out;
    network.run_for(60);
  }
  target.boot();
  network.run_for(900);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(target.actuator.is_locked_out), "is_locked_out");
}

TEST_F(KnownOrderIssues, ALatchThatNoControllerSeesEndsAPendingOverride) {
  target.stop();
  const uint32_t id = submit_order(OrderAction::kOverride, 86'400);
  for (const bool is_locked_out : {true, false}) {
    target.actuator.is_locked_out = is_locked_out;
    network.run_for(60);
  }
  target.boot();
  network.run_for(900);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(read_order_set(target.actuator).contains(id)), "contains");
}

TEST_F(KnownOrderIssues, APendingOverrideOutlastsAClockStepDuringTheHistoriansDowntime) {
  target.stop();
  submit_order(OrderAction::kOverride, 3600);
  network.historian_offset_ms = 7'200'000;
  network.start_historian();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_states().at(0), OrderState::kPending), "kPending");
}

TEST_F(KnownOrderIssues, AnOldDiskAndANewPlcLatchNoReleasedLockout) {
  lock_out("crew");
  network.run_for(900);
  const TestDisk old_disk = target.disk;
  submit_order(OrderAction::kRelease);
  network.run_for(900);
  target.disk = old_disk;
  target.actuator = {};
  target.boot();
  network.run_for(5);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(target.actuator.is_locked_out), "is_locked_out");
  network.run_for(900);
  EXPECT_FALSE(target.actuator.is_locked_out);
}

// The controller and the historian receive what they do in
// LatchEnd.ALatchThatIsClearedWhileTheControllerIsDownEndsAtTheBoot, where the override must not act.
TEST_F(KnownOrderIssues, ALatchThatWasClearedUnseenEndsNoLaterOverride) {
  network.loss = 0;
  network.sites[0].condition.is_storm = true;
  network.run_for(600);
  network.site_without_backhaul = 0;
  target.actuator.is_locked_out = true;
  network.run_for(350);
  target.stop();
  target.actuator.is_locked_out = false;
  network.run_for(30);
  const uint32_t id = submit_order(OrderAction::kOverride, 86'400);
  network.site_without_backhaul.reset();
  network.run_for(600);
  target.boot();
  const bool is_held = run_until([&] { return read_order_set(target.actuator).contains(id); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_held), "is_held");
}

// A refill pays that cost for each restored order, on the thread that answers operators.
TEST_F(KnownOrderIssues, AnOrdersCostIsIndependentOfItsHistory) {
  const auto measure_min_cpu_time = [&](int order_count) {
    std::clock_t min_time = CLOCKS_PER_SEC;
    for (int index = 0; index < order_count; ++index) {
      const std::clock_t start_time = std::clock();
      submit_order(OrderAction::kOverride, 3600);
      min_time = std::min(min_time, std::clock() - start_time);
    }
    return min_time;
  };
  const std::clock_t early_time = measure_min_cpu_time(10);
  measure_min_cpu_time(400);
  const std::clock_t late_time = measure_min_cpu_time(10);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(late_time, 2 * early_time), "late_time");
}

}  // namespace
}  // namespace stormmesh::test
