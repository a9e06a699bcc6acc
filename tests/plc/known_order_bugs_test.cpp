// Expected failures; journal/orders-that-no-record-decides.md has the cause of each.
#include <gtest/gtest-spi.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

class KnownPlcOrderBugs : public StationTest {
 protected:
  KnownPlcOrderBugs() { create_station(); }

  void start_site() {
    boot_controller();
    run_for(30s);
  }
  static Order make_override(uint32_t id, uint32_t duration_ms) {
    return {.id = id, .action = OrderAction::kOverride, .duration_ms = duration_ms};
  }
};

TEST_F(KnownPlcOrderBugs, ANewPlcRunsALockedOutPumpUntilItsControllerIsBack) {
  start_site();
  execute_order({.id = 1, .action = OrderAction::kLockout});
  ASSERT_TRUE(plc->pumps[0].is_locked_out);
  plc->level_m = 2.5F;
  plc->pumps[0] = {};
  plc->advance_time(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(plc->pumps[0].is_running), "is_running");
  run_for(30s);
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
}

TEST_F(KnownPlcOrderBugs, AVersion1ReleaseClearsALatchThatWasSetUnderItsLockout) {
  plc->header.version = 1;
  start_site();
  execute_order({.id = 1, .action = OrderAction::kLockout});
  ASSERT_TRUE(plc->pumps[0].is_locked_out);
  plc->pumps[0].is_locked_out = true;  // A crew sets the only latch, which changes no register.
  execute_order({.id = 2, .target_id = 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(plc->pumps[0].is_locked_out), "is_locked_out");
}

TEST_F(KnownPlcOrderBugs, AFirstOverrideIsRefusedByANewDiskAtAnUnusedPlc) {
  plc->pumps[0].ignores_commands = true;
  start_site();
  run_for(300s);
  medium.erase();
  start_site();
  plc->pumps[0].ignores_commands = false;
  send_order(make_override(1, 900'000), 120s);
  run_for(120s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read_held_orders().contains(1)), "contains");
}

TEST_F(KnownPlcOrderBugs, AnOverrideOfAnUndrivenPumpWaitsForItsFeedback) {
  plc->pumps[0].position_reading = NAN;
  start_site();
  execute_order(make_override(1, 900'000));
  run_for(600s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read_held_orders().contains(1)), "contains");
}

}  // namespace
}  // namespace stormmesh::test
