// Rain onset, when every site has news at once: examples/rain-onset on a smaller city. With no hop
// delay, news from the plant inlet must be at most 22 s old at the 99th percentile.
#include <gtest/gtest.h>

#include "simulator/simulated_run.h"

namespace stormmesh {
namespace {

constexpr double kNewsAgeLimitS = 22;

SiteStatistics run_onset(RadioAccess access, RadioSending sending) {
  City city = test::make_city({.site_count = 400, .duration_h = 1});
  city.scenario.radio = {.hop_delay_s = {0, 0}, .access = access, .sending = sending};
  const TemporaryDirectory directory;
  const RunSummary summary = simulate(city, {.output_directory = directory.get_path(), .thread_count = 1});
  EXPECT_EQ(summary.audit.get_violation_count(), 0);
  EXPECT_GT(summary.sites.wet_decision_count, 10'000);
  return summary.sites;
}

TEST(RainOnset, ShippedScheduleKeepsNewsFreshWithoutCollisions) {
  const SiteStatistics statistics = run_onset(RadioAccess::kSlots, RadioSending::kUrgency);
  EXPECT_LE(statistics.news_ages.compute_percentile_s(0.99), kNewsAgeLimitS);
  EXPECT_EQ(statistics.collision_count, 0);
  // Under 1%, of which 0.28% are the sites' first decisions, taken at the boot before any frame.
  EXPECT_LT(statistics.wet_fallback_decision_count, statistics.wet_decision_count / 100);
  EXPECT_LE(statistics.peak_airtime_fraction, 0.25);
}

TEST(RainOnset, PeriodicSendingIsTooSlowEvenWithScheduledSlots) {
  const SiteStatistics statistics = run_onset(RadioAccess::kSlots, RadioSending::kPeriodic);
  EXPECT_GT(statistics.news_ages.compute_percentile_s(0.99), 1.5 * kNewsAgeLimitS);
}

TEST(RainOnset, PeriodicSendingUnderCsmaCollidesAndLosesTheInletsNews) {
  const SiteStatistics statistics = run_onset(RadioAccess::kCsma, RadioSending::kPeriodic);
  EXPECT_GT(statistics.collision_count, statistics.frame_count / 10);
  EXPECT_GT(statistics.news_ages.compute_percentile_s(0.99), 60);
}

}  // namespace
}  // namespace stormmesh
