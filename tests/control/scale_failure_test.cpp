// Two failures that control at scale invites. In each, a naive variant spills and the defaults do not.

#include <gtest/gtest.h>

#include "common/files.h"
#include "simulator/simulator.h"

namespace stormmesh::test {
namespace {

City load_example(const std::string& example, const std::string& scenario) {
  return load_city(get_source_directory() / "examples" / example / (scenario + ".toml"));
}

RunSummary run_city(const City& city) {
  const TemporaryDirectory directory;
  return simulate(city, {.output_directory = directory.get_path(), .thread_count = 1});
}

RunSummary run_example(const std::string& example, const std::string& scenario) {
  return run_city(load_example(example, scenario));
}

double get_spill_m3(const RunSummary& summary) {
  return static_cast<double>(summary.ledger.river_spill_ml + summary.ledger.flood_ml) / 1e6;
}

void expect_no_spill_or_wear(const RunSummary& summary) {
  EXPECT_EQ(get_spill_m3(summary), 0);
  EXPECT_EQ(summary.audit.get_violation_count(), 0) << format_audit_report(summary.audit);
  EXPECT_EQ(summary.plant_statistics.hardware_trip_count, 0);
  EXPECT_LE(summary.plant_statistics.max_gate_reversals_per_hour, 8);
  EXPECT_LT(summary.plant_statistics.max_gate_duty_fraction, 0.25);
  EXPECT_LT(summary.ledger.storage_ml, summary.ledger.inflow_ml / 100) << "drained";
}

TEST(StaleDownstreamState, P4FreeVolumeThatWaterInTransitWillFillIsNotOfferedAgain) {
  expect_no_spill_or_wear(run_example("stale-news", "scenario"));
}

TEST(StaleDownstreamState, P4NothingSpillsAtTheDefaultHopDelayEither) {
  City city = load_example("stale-news", "scenario");
  city.scenario.radio = {};
  expect_no_spill_or_wear(run_city(city));
}

TEST(StaleDownstreamState, WithoutPredictionTheSurgeOverflows) {
  const RunSummary naive = run_example("stale-news", "naive");
  EXPECT_GT(naive.ledger.river_spill_ml, naive.ledger.inflow_ml / 20);
}

TEST(TwoBranches, P4ShareTheInterceptorWithoutOverflowOrOscillation) {
  expect_no_spill_or_wear(run_example("two-branches", "scenario"));
}

TEST(TwoBranches, OnOffBackpressureOverflowsWhileBothHaveFreeVolume) {
  const RunSummary naive = run_example("two-branches", "naive");
  EXPECT_GT(get_spill_m3(naive), 200);
  EXPECT_EQ(naive.plant_statistics.over_limit_site_s, 0) << "neither tank was full";
}

}  // namespace
}  // namespace stormmesh::test
