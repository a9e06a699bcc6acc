// Rain onset, when every site has downstream state at once: examples/rain-onset on a smaller city. With no
// hop delay, downstream state from the plant inlet must be at most 22 s old at the 99th percentile.
#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "simulator/simulated_run.h"

namespace stormmesh {
namespace {

constexpr double kDownstreamStateAgeLimitS = 22;

SiteStatistics run_onset(RadioAccess access, RadioSending sending, const TemporaryDirectory& directory = {}) {
  City city = test::make_city({.site_count = 400, .duration_h = 1});
  city.scenario.radio = {.hop_delay_s = {0, 0}, .access = access, .sending = sending};
  const RunSummary summary = simulate(city, {.output_directory = directory.get_path(), .thread_count = 1});
  EXPECT_EQ(summary.audit.get_violation_count(), 0);
  EXPECT_GT(summary.sites.wet_decision_count, 10'000);
  return summary.sites;
}

// A site's decision at time 0 precedes every frame, so it falls back. Each such site must join the mesh
// within `kDownstreamStateAgeLimitS`, and never fall back again.
void expect_no_fallback_after_first_downstream_state(const TemporaryDirectory& directory) {
  int64_t fallback_count = 0;
  std::set<SiteIndex> waiting_sites;
  const HistorianReader historian(directory.get_path() / kHistorianFileName);
  historian.scan_records_of_kind(RecordKind::kMode, [&](const StoredRecord& stored) {
    const auto mode = static_cast<OperatingMode>(stored.record.detail);
    if (mode == OperatingMode::kFallback) {
      EXPECT_EQ(stored.record.time_ms, 0) << "site " << stored.site;
      waiting_sites.insert(stored.site);
      ++fallback_count;
    } else if (mode == OperatingMode::kMesh &&
               stored.record.time_ms <= std::llround(1000 * kDownstreamStateAgeLimitS)) {
      waiting_sites.erase(stored.site);
    }
  });
  EXPECT_GT(fallback_count, 0);
  EXPECT_THAT(waiting_sites, testing::IsEmpty());
}

TEST(RainOnset, ShippedScheduleKeepsDownstreamStateFreshWithoutCollisions) {
  const TemporaryDirectory directory;
  const SiteStatistics statistics = run_onset(RadioAccess::kSlots, RadioSending::kUrgency, directory);
  EXPECT_LE(statistics.news_ages.compute_percentile_s(0.99), kDownstreamStateAgeLimitS);
  EXPECT_EQ(statistics.collision_count, 0);
  expect_no_fallback_after_first_downstream_state(directory);
  EXPECT_LE(statistics.peak_airtime_fraction, 0.25);
}

TEST(RainOnset, EagerSendingSaturatesTheChannel) {
  const SiteStatistics eager = run_onset(RadioAccess::kCsma, RadioSending::kEager);
  EXPECT_GT(eager.collision_count, eager.frame_count / 5);
  EXPECT_GT(eager.peak_airtime_fraction,
            3 * run_onset(RadioAccess::kCsma, RadioSending::kUrgency).peak_airtime_fraction);
}

TEST(RainOnset, PeriodicSendingIsTooSlowEvenWithScheduledSlots) {
  const SiteStatistics statistics = run_onset(RadioAccess::kSlots, RadioSending::kPeriodic);
  EXPECT_GT(statistics.news_ages.compute_percentile_s(0.99), 1.5 * kDownstreamStateAgeLimitS);
}

TEST(RainOnset, PeriodicSendingUnderCsmaCollidesAndLosesTheInletsDownstreamState) {
  const SiteStatistics statistics = run_onset(RadioAccess::kCsma, RadioSending::kPeriodic);
  EXPECT_GT(statistics.collision_count, statistics.frame_count / 10);
  EXPECT_GT(statistics.news_ages.compute_percentile_s(0.99), 60);
}

}  // namespace
}  // namespace stormmesh
