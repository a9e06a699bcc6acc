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
