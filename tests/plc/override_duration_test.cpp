// An override gains no time from a discontinuity of the PLC's counter or of the controller's clock.

#include <gtest/gtest-spi.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

class OverrideDurationTest : public StationTest {
 protected:
  void start_override() {
    medium.erase();
    create_station();
    boot_controller();
    run_for(30s);
    send_override(1, 900s);
    run_for(60s);
    ASSERT_TRUE(read_held_orders().contains(1));
  }

  void send_override(uint32_t id, Duration duration) {
    send_order({.id = id,
                .action = OrderAction::kOverride,
                .duration_ms = static_cast<uint32_t>(duration.count()),
                .base_version = read_held_orders().version});
  }

  void run_without_plc(Duration duration) {
    const auto previous = std::exchange(
        plc->inject_fault, [](uint16_t) { return std::optional(PlcFault{PlcError::kStoppedClock}); });
    run_for(duration);
    plc->inject_fault = previous;
  }

  size_t count_override_commands() const {
    return std::ranges::count(list_records(RecordKind::kCommand), static_cast<uint8_t>(Reason::kOverride),
                              &Record::detail);
  }
};

TEST_F(OverrideDurationTest, OneThatExpiresWhileTheCounterStandsIsNotCommandedAgain) {
  start_override();
  const size_t command_count = count_override_commands();
  const Duration clock_time(plc->read_clock_ms());
  run_without_plc(1000s);
  plc->restart_program(clock_time);
  run_for(60s);
  EXPECT_EQ(count_override_commands(), command_count);
  EXPECT_EQ(read_held_orders().count_ids(), 0);
}

TEST_F(OverrideDurationTest, OneIsNotRevivedByTheExpiryOfASuccessorThatWaited) {
  start_override();
  const Duration clock_time(plc->read_clock_ms());
  run_without_plc(60s);
  send_override(2, 60s);
  run_without_plc(1000s);
  plc->restart_program(clock_time);
  const size_t command_count = count_override_commands();
  run_for(60s);
  EXPECT_EQ(count_override_commands(), command_count);
  EXPECT_EQ(read_held_orders().count_ids(), 0);
}

TEST_F(OverrideDurationTest, OneRunsOnWhileTheControllersClockStands) {
  start_override();
  plc->restart_program(Duration(plc->read_clock_ms()) + 600s);
  plc->pumps[0].change_ms = plc->now_ms - 650'000;
  run_for(230s);
  EXPECT_TRUE(read_held_orders().contains(1));
  run_for(40s);
  EXPECT_FALSE(read_held_orders().contains(1));
}

TEST_F(OverrideDurationTest, ABootFindsARestartOfACounterThatHasPassedItsOldValue) {
  for (const bool has_restarted : {false, true}) {
    start_override();
    plc->restart_program(20s);
    run_for(300s);
    const uint32_t version = read_held_orders().version;
    if (has_restarted) {
      plc->restart_program();
    }
    plc->advance_time(120s);
    boot_controller();
    run_for(60s);
    EXPECT_EQ(read_held_orders().version, has_restarted ? get_interrupted_version(version) : version);
    EXPECT_EQ(read_held_orders().contains(1), !has_restarted);
  }
}

// An expected failure: the registers equal those of OneThatWasNeverCommandedOutlastsABoot.
TEST_F(OverrideDurationTest, ABootWithAnEmptyDiskFindsSuchARestart) {
  start_override();
  plc->restart_program(20s);
  run_for(300s);
  plc->restart_program(120s);
  medium.erase();
  boot_controller();
  run_for(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(read_held_orders().contains(1)), "contains");
  run_for(900s);
  EXPECT_FALSE(read_held_orders().contains(1));
}

// Without a command since its power-up, the PLC looks like one that has restarted.
TEST_F(OverrideDurationTest, OneThatWasNeverCommandedOutlastsABoot) {
  create_station();
  plc->is_level_invalid = [] { return true; };
  boot_controller();
  run_for(30s);
  send_override(1, 900s);
  for (int boot_index = 0; boot_index < 5; ++boot_index) {
    run_for(120s);
    ASSERT_EQ(plc->pumps[0].change_ms, kNeverMs);
    EXPECT_TRUE(read_held_orders().contains(1));
    if (boot_index == 2) {
      medium.erase();
    }
    boot_controller();
  }
}

TEST_F(OverrideDurationTest, OneOutlastsABootInThePeriodInWhichItWasStored) {
  start_override();
  send_override(2, 900s);
  ASSERT_TRUE(run_until(60s, [&] { return read_held_orders().contains(2); }));
  boot_controller();
  plc->response_delay = 500ms;
  run_for(60s);
  EXPECT_TRUE(read_held_orders().contains(2));
}

}  // namespace
}  // namespace stormmesh::test
