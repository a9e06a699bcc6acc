// The small parts of a SiteHost: its clock, inbox and statistics.
#include <gmock/gmock.h>

#include "runtime/frame_inbox.h"
#include "runtime/site_clock.h"
#include "runtime/site_statistics.h"
#include "runtime/wet_weather.h"
#include "support/random.h"

namespace stormmesh {
namespace {

TEST(SiteClock, DriftsAtItsRateAndNeverSteps) {
  const Instant origin(Duration(777));
  SiteClock clock;
  clock.set(1000, origin, 1000);
  const Instant before = clock.read_at(1'001'000);
  EXPECT_NEAR((before - origin).count(), 1'001'000, 1);
  clock.set(1'001'000, before, -1000);
  EXPECT_EQ(clock.read_at(1'001'000), before);
  EXPECT_NEAR((clock.read_at(2'001'000) - before).count(), 999'000, 1);
}

TEST(SiteClock, FindsTheFirstTimeOfAnInstant) {
  Random random(1);
  for (const int32_t drift_ppm : {0, 40, -40, 1000, -1000, 100'000, -100'000}) {
    SiteClock clock;
    clock.set(5000, Instant(Duration(123)), drift_ppm);
    for (int round = 0; round < 1000; ++round) {
      const Instant instant(Duration(123 + random.draw_index(86'400'000)));
      const int64_t time_ms = clock.find_time_ms(instant, 5000);
      ASSERT_GE(clock.read_at(time_ms), instant) << drift_ppm;
      ASSERT_LT(clock.read_at(time_ms - 1), instant) << drift_ppm;
    }
  }
}

TEST(FrameInbox, OrdersByArrivalThenNeighbourThenPush) {
  FramePool pool;
  FrameInbox inbox;
  inbox.push({.slot_ms = 4, .arrival_ms = 200}, 0, pool);
  inbox.push({.slot_ms = 2, .arrival_ms = 100}, 1, pool);
  inbox.push({.slot_ms = 3, .arrival_ms = 100}, 1, pool);
  inbox.push({.slot_ms = 1, .arrival_ms = 100}, 0, pool);
  EXPECT_EQ(inbox.get_next_arrival_ms(), 100);
  for (const int64_t expected_slot_ms : {1, 2, 3, 4}) {
    EXPECT_EQ(inbox.pop().get_slot_ms(), expected_slot_ms);
  }
  EXPECT_EQ(inbox.get_next_arrival_ms(), INT64_MAX);
}

TEST(FrameInbox, ReusesReleasedStorage) {
  FramePool pool;
  FrameInbox inbox;
  inbox.push({.size = 3, .bytes = {1, 2, 3}}, 0, pool);
  ReceivedFrame& first = inbox.pop();
  pool.release(first);
  inbox.push({.size = 2, .bytes = {4, 5}}, 7, pool);
  EXPECT_EQ(&inbox.pop(), &first);
  EXPECT_TRUE(std::ranges::equal(first.get_payload(), std::array{4, 5}));
  EXPECT_EQ(first.get_neighbour_index(), 7);
}

TEST(AgeHistogram, PercentilesRoundUpAndNeverExceedTheMaximum) {
  AgeHistogram histogram;
  EXPECT_EQ(histogram.compute_percentile_s(0.99), 0);
  for (int64_t age_s = 1; age_s <= 98; ++age_s) {
    histogram.add(1000 * age_s - 1);
  }
  AgeHistogram slow;
  slow.add(1'000'000);
  slow.add(50'000'000);
  histogram.merge(slow);
  EXPECT_EQ(histogram.compute_percentile_s(0.5), 50);
  EXPECT_THAT(histogram.compute_percentile_s(0.99), testing::AllOf(testing::Ge(1000), testing::Le(1100)));
  EXPECT_EQ(histogram.compute_percentile_s(1), 50'000);
}

TEST(WetWeather, LastsUntilThreeHoursAfterTheRainAtAnyGauge) {
  Model model;
  model.options.duration_s = 86'400;
  EXPECT_TRUE(contains_time(find_wet_intervals(model), 80'000'000));

  model.gauges = {{.intensities = {{600, 1e-6}, {1200, 0}, {50'000, 1e-6}, {50'600, 0}}},
                  {.intensities = {{3600, 1e-6}, {7200, 0}}}};
  const std::vector<TimeInterval> intervals = find_wet_intervals(model);
  EXPECT_EQ(intervals.size(), 2U);
  EXPECT_FALSE(contains_time(intervals, 599'999));
  EXPECT_TRUE(contains_time(intervals, 600'000));
  EXPECT_TRUE(contains_time(intervals, 17'999'999));
  EXPECT_FALSE(contains_time(intervals, 18'000'000));
  EXPECT_TRUE(contains_time(intervals, 50'000'000));
}

}  // namespace
}  // namespace stormmesh
