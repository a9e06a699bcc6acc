// The failures that control at scale invites: stale downstream state, idle capacity and oscillation.

#include <gtest/gtest.h>

#include <map>

#include "common/files.h"
#include "core/controller/safety/guard.h"
#include "model/commissioning/commissioning.h"
#include "model/plant/hydraulics_factory.h"
#include "model/plant/plant.h"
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

TEST(TwoBranches, P4ShareTheInterceptorWithoutOverflowOrOscillation) {
  expect_no_spill_or_wear(run_city(load_scenario("examples/two-branches/scenario.toml")));
}

// Drives the gates of `plant` by on-off backpressure: fully open until the inlet is at 97% of its crest, and
// shut above that. No setting of [control] selects this rule. It reads the inlet with no radio delay.
void run_on_off_backpressure(const City& city, Plant& plant) {
  const Commissioning commissioning = commission_city(city);
  const SiteConfig& inlet = *std::ranges::find(commissioning.sites, SiteRole::kInlet, &SiteConfig::role);
  std::vector<Guard> guards(commissioning.sites.begin(), commissioning.sites.end());
  plant.warm_up();
  for (uint32_t sequence = 1; !plant.is_finished(); ++sequence, plant.advance()) {
    const float setting = plant.read_sample(inlet.site).depth_m < 0.97F * inlet.reach.full_depth_m ? 1 : 0;
    for (const SiteConfig& config : commissioning.sites) {
      if (config.actuators.empty()) {
        continue;
      }
      const Sample sample = plant.read_sample(config.site);
      plant.record_heartbeat(config.site);
      if (auto command =
              guards[config.site].validate_request(0, {setting, Reason::kLocal}, sample, {}, true)) {
        command->key = {.epoch = 1, .sequence = sequence};
        plant.apply_command(config.site, *command, sample.time_ms);
      }
    }
  }
}

TEST(TwoBranches, OnOffBackpressureOverflowsWhileNeitherTankIsFull) {
  const City city = load_scenario("examples/two-branches/scenario.toml");
  Plant plant(city, make_hydraulics(city, PlantBackend::kNative, PlantUse::kControlled));
  run_on_off_backpressure(city, plant);
  const int64_t spill_ml = plant.get_hydraulics().compute_ledger().river_spill_ml;
  RecordProperty("spill_m3", std::to_string(spill_ml / 1'000'000));
  EXPECT_GT(spill_ml, 200'000'000);
  EXPECT_LT(spill_ml, run_city(city, Policy::kPassive).ledger.river_spill_ml / 2) << "the gates did close";
  EXPECT_EQ(plant.compute_statistics().over_limit_site_s, 0) << "neither tank was full";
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
