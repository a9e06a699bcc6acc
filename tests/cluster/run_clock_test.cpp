#include "simulation/cluster/run_clock.h"

#include <gtest/gtest.h>

#include "common/loopback.h"

namespace stormmesh::cluster {
namespace {

// The reference clock in these tests is this far ahead of the local monotonic clock.
constexpr int64_t kTrueOffsetUs = 123'456'789;

void measure_clock(ClockPage& page, int64_t sent_us, int64_t outward_us, int64_t return_us,
                   int64_t offset_us = kTrueOffsetUs) {
  adjust_clock(page, sent_us, sent_us + outward_us + offset_us, sent_us + outward_us + return_us);
}

int64_t get_error_bound_us(const ClockPage& page, int64_t monotonic_us) {
  return (monotonic_us - page.error_origin_us) / ClockPage::kDriftDivisor;
}

TEST(RunClockTest, ErrorBoundCoversAnyAsymmetryOfTheRoundTrip) {
  for (const int64_t outward_us : {0, 1, 500, 999, 1000}) {
    const auto page = test::make_reference_clock_page();
    measure_clock(*page, 0, outward_us, 1000 - outward_us);
    EXPECT_EQ(get_error_bound_us(*page, 1000), 501);
    EXPECT_LE(std::abs(page->offset_us - kTrueOffsetUs), 501);
  }
}

TEST(RunClockTest, KeepsATighterEstimateUntilDriftHasWidenedIt) {
  const auto page = test::make_reference_clock_page();
  measure_clock(*page, 0, 100, 100);
  const int64_t first_offset_us = page->offset_us;
  measure_clock(*page, 1'000'000, 4000, 0);
  EXPECT_EQ(page->offset_us, first_offset_us);
  EXPECT_EQ(get_error_bound_us(*page, 60'000'200), 101 + 6000);
  measure_clock(*page, 60'000'000, 4000, 0);
  EXPECT_EQ(get_error_bound_us(*page, 60'004'000), 2001);
}

TEST(RunClockTest, AdoptsAMeasurementThatContradictsTheEstimate) {
  const auto page = test::make_reference_clock_page();
  measure_clock(*page, 0, 100, 100);
  measure_clock(*page, 1000, 5000, 5000, kTrueOffsetUs + 1'000'000);
  EXPECT_NEAR(page->offset_us, kTrueOffsetUs + 1'000'000, 5001);
}

TEST(RunClockTest, ScalesTimeFromTheStartBySpeed) {
  const auto page = test::make_reference_clock_page();
  const RunClock clock(page);
  EXPECT_LT(clock.read_simulated_ms(), 0);
  page->speed = 60;
  const int64_t before_us = clock.read().time_us;
  page->start_us = before_us - 2'000'000;
  const int64_t simulated_ms = clock.read_simulated_ms();
  const int64_t wait_us = clock.read_wait_us(180'000);
  const int64_t elapsed_us = clock.read().time_us - before_us;
  EXPECT_GE(simulated_ms, 120'000);
  EXPECT_LE(simulated_ms, 120'000 + elapsed_us * 60 / 1000);
  EXPECT_LE(wait_us, 1'000'000);
  EXPECT_GE(wait_us, 1'000'000 - elapsed_us);
}

TEST(RunClockTest, RunsAtTheDrainSpeedAfterItsSlowdown) {
  const auto page = test::make_reference_clock_page();
  const RunClock clock(page);
  page->speed = 1000;
  page->slowdown_s = 3000;
  EXPECT_EQ(clock.get_speed(), 1000);
  EXPECT_EQ(clock.compute_elapsed_us(2'000'000), 2'000'000);
  EXPECT_EQ(clock.compute_elapsed_us(3'040'000), 5'000'000);
  const int64_t before_us = clock.read().time_us;
  page->start_us = before_us - 5'000'000;
  const int64_t simulated_ms = clock.read_simulated_ms();
  EXPECT_GE(simulated_ms, 3'040'000);
  EXPECT_LE(simulated_ms, 3'040'000 + (clock.read().time_us - before_us) * 20 / 1000);
  EXPECT_EQ(clock.get_speed(), 20);
  page->speed = 10;
  EXPECT_EQ(clock.compute_elapsed_us(3'040'000), 304'000'000);
}

}  // namespace
}  // namespace stormmesh::cluster
