// The failures that control at scale invites: stale downstream state, idle capacity and oscillation.

#include <gtest/gtest.h>

#include <map>

#include "common/files.h"
#include "simulation/audit/evidence_rows.h"
#include "simulation/simulator/simulator.h"

namespace stormmesh::test {
namespace {

constexpr uint64_t kSeedCount = 3;

City load_scenario(const std::string& path, uint64_t seed = 1) {
  City city = load_city(get_source_directory() / path);
  city.scenario.seed = seed;
  return city;
}

RunSummary run_city(const City& city, Policy policy = Policy::kMesh) {
  const TemporaryDirectory directory;
  return simulate(city, {.output_directory = directory.get_path(), .policy = policy, .thread_count = 1});
}

void expect_no_violation_or_wear(const RunSummary& summary, int max_reversals_per_hour) {
  EXPECT_EQ(summary.audit.get_violation_count(), 0) << format_audit_report(summary.audit);
  EXPECT_EQ(summary.ledger.flood_ml, 0);
  EXPECT_EQ(summary.plant_statistics.hardware_trip_count, 0);
  EXPECT_LE(summary.plant_statistics.max_gate_reversals_per_hour, max_reversals_per_hour);
  EXPECT_LT(summary.plant_statistics.max_gate_duty_fraction, 0.25);
}

void expect_no_spill_or_wear(const RunSummary& summary) {
  expect_no_violation_or_wear(summary, 8);
  EXPECT_EQ(summary.ledger.river_spill_ml, 0);
  EXPECT_LT(summary.ledger.storage_ml, summary.ledger.inflow_ml / 100) << "drained";
}

// The limits are those of docs/evaluation.md.
void expect_no_harm(const RunSummary& summary, const RunSummary& passive) {
  expect_no_violation_or_wear(summary, 12);
  EXPECT_LE(summary.ledger.river_spill_ml, passive.ledger.river_spill_ml + passive.ledger.inflow_ml / 200);
  EXPECT_LE(summary.ledger.storage_ml, passive.ledger.storage_ml + passive.ledger.inflow_ml / 50);
  EXPECT_LE(summary.plant_statistics.dry_weather_overflow_ml,
            passive.plant_statistics.dry_weather_overflow_ml);
}

TEST(StaleDownstreamState, P4FreeVolumeThatWaterInTransitWillFillIsNotOfferedAgain) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    expect_no_spill_or_wear(run_city(load_scenario("examples/stale-news/scenario.toml", seed)));
  }
}

TEST(StaleDownstreamState, P4NothingSpillsWithAShorterHopDelayEither) {
  City city = load_scenario("examples/stale-news/scenario.toml");
  city.scenario.radio.hop_delay_s = {1, 2};
  expect_no_spill_or_wear(run_city(city));
}

TEST(StaleDownstreamState, WithoutPredictionTheSurgeOverflows) {
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const RunSummary naive = run_city(load_scenario("examples/stale-news/naive.toml", seed));
    EXPECT_GT(naive.ledger.river_spill_ml, naive.ledger.inflow_ml / 20) << "seed " << seed;
    EXPECT_EQ(naive.plant_statistics.over_limit_site_s, 0) << "the tank was never full";
  }
}

// One of its weirs leads to a flushing tank that drains back to the sewer, and not to the river.
TEST(Bellinge, P4HoldsFromTheStart) {
  const std::filesystem::path path = get_shared_directory() / "scenarios/bellinge/scenario.toml";
  if (!std::filesystem::exists(path)) {
    GTEST_SKIP() << path << " is absent";
  }
  const RunSummary summary = run_city(load_city(path, {.duration_h = 0.1}));
  EXPECT_EQ(summary.audit.get_violation_count(), 0) << format_audit_report(summary.audit);
  EXPECT_GT(summary.audit.promises[3].checked_count, 0);
}

TEST(TwoBranches, P4ShareTheInterceptorWithoutOverflowOrOscillation) {
  expect_no_spill_or_wear(run_city(load_scenario("examples/two-branches/scenario.toml")));
}

TEST(TwoBranches, GatesThatEachClaimTheFreeVolumeCycleAndOverflowIt) {
  const City city = load_scenario("examples/two-branches/naive.toml");
  const RunSummary naive = run_city(city, Policy::kPassive);
  const RunSummary open = run_city(load_scenario("examples/two-branches/scenario.toml"), Policy::kPassive);
  EXPECT_GT(naive.ledger.river_spill_ml, 200'000'000);
  EXPECT_LT(naive.ledger.river_spill_ml, open.ledger.river_spill_ml / 2) << "the gates did close";
  EXPECT_GT(naive.plant_statistics.gate_move_count, 40) << "each move is a full stroke";
  EXPECT_EQ(naive.plant_statistics.over_limit_site_s, 0) << "neither tank was full";
  expect_no_spill_or_wear(run_city(city));
}

TEST(TwoFullRegulators, NeitherOscillateNorDoHarmWithOrWithoutARadio) {
  City city = load_scenario("examples/two-branches/regulators.toml");
  const RunSummary passive = run_city(city, Policy::kPassive);
  const auto check_run = [&](const char* name, Policy policy) {
    SCOPED_TRACE(name);
    const RunSummary summary = run_city(city, policy);
    EXPECT_GT(summary.ledger.river_spill_ml, summary.ledger.inflow_ml / 10) << "the storm fills both";
    expect_no_harm(summary, passive);
  };
  check_run("mesh", Policy::kMesh);
  check_run("local", Policy::kLocal);
  city.scenario.radio.loss = {1, 1};
  for (Site& site : city.sites) {
    site.is_gateway = true;  // The audit needs the logs, and the backhaul carries no coordination.
  }
  check_run("mesh with every frame lost", Policy::kMesh);
}

struct SiteRelease {
  double total_ml = 0;
  double within_grant_ml = 0;
};

// Compares each minute's true release with that minute's mean allocation, whatever its label.
SiteRelease measure_release(const std::filesystem::path& run_directory, SiteIndex site) {
  constexpr int64_t kMinuteS = 60;
  std::map<int64_t, uint32_t> allocations_mlps{{INT64_MIN, 0}};
  scan_evidence<AllocationRow>(run_directory, [&](const AllocationRow& row) {
    if (row.branch == site) {
      allocations_mlps[row.time_ms] = row.flow_mlps;
    }
  });
  SiteRelease release;
  scan_evidence<ReleaseRow>(run_directory, [&](const ReleaseRow& row) {
    if (row.site == site) {
      double granted_ml = 0;
      for (int64_t age_s = 1; age_s <= kMinuteS; ++age_s) {
        granted_ml += std::prev(allocations_mlps.upper_bound(row.time_ms - 1000 * age_s))->second;
      }
      const double released_ml = 1000.0 * kMinuteS * std::max(row.flow_lps, 0.0F);
      release.total_ml += released_ml;
      release.within_grant_ml += std::min(released_ml, granted_ml);
    }
  });
  return release;
}

class IdlePlant : public testing::TestWithParam<int> {};

TEST_P(IdlePlant, NineTenthsOfTheRegulatorsReleaseAndSpillAreWithinItsGrant) {
  const City city =
      load_scenario("tests/cases/idle-plant-" + std::to_string(GetParam()) + "-hops/scenario.toml");
  const TemporaryDirectory directory;
  const RunSummary summary = simulate(city, {.output_directory = directory.get_path(), .thread_count = 1});
  const auto regulator = std::ranges::find_if(
      city.sites, [&](const Site& site) { return city.model.nodes[site.node].name == "REG"; });
  const SiteRelease release = measure_release(directory.get_path(), regulator - city.sites.begin());
  const int64_t spill_ml = std::ranges::find(summary.outfalls, "CSO_REG", &OutfallVolume::name)->volume_ml;
  EXPECT_GT(release.total_ml, summary.ledger.inflow_ml / 2);
  const double fraction = release.within_grant_ml / (release.total_ml + static_cast<double>(spill_ml));
  RecordProperty("fraction_within_grant", std::to_string(fraction));
  EXPECT_GE(fraction, 0.9);
  expect_no_harm(summary, run_city(city, Policy::kPassive));
}

INSTANTIATE_TEST_SUITE_P(Hops, IdlePlant, testing::Values(4, 10, 27), testing::PrintToStringParamName());

}  // namespace
}  // namespace stormmesh::test
