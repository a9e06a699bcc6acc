#include <gtest/gtest.h>

#include "analysis/baselines/foresight_bound.h"
#include "common/all_storage.h"
#include "common/files.h"
#include "common/small_city.h"
#include "model/city/generator.h"
#include "model/plant/hydraulics_factory.h"
#include "platform/support/input_error.h"
#include "simulation/equal_filling/equal_filling.h"

namespace stormmesh::test {
namespace {

struct RunResult {
  WaterLedger ledger;
  PlantStatistics statistics;
  PlantEvidence evidence;

  double get_overflow_m3() const { return (ledger.river_spill_ml + ledger.flood_ml) / 1e6; }
  double get_spill_m3(const RunResult& passive) const {
    return get_overflow_m3() + std::max<int64_t>(ledger.storage_ml - passive.ledger.storage_ml, 0) / 1e6;
  }
};

enum class Rule : uint8_t { kPassive, kEqualFilling };

RunResult run_city(const City& city, Rule rule) {
  Plant plant(city, make_hydraulics(city, PlantBackend::kNative, PlantUse::kControlled));
  plant.warm_up();
  std::optional<EqualFilling> policy;
  if (rule == Rule::kEqualFilling) {
    policy.emplace(city);
  }
  while (!plant.is_finished()) {
    if (policy) {
      policy->issue_commands(plant);
    }
    plant.advance();
  }
  return {plant.get_hydraulics().compute_ledger(), plant.compute_statistics(), plant.take_evidence()};
}

City generate_storm(uint64_t seed, size_t storm, std::optional<double> duration_h = {}) {
  GeneratedCity generated =
      generate_city({.site_count = 90, .seed = seed, .has_irregularities = seed % 3 != 0});
  generated.texts.rain_csv = generated.storms[storm].rain_csv;
  return parse_city(disable_storage_trial(generated.texts), {.duration_h = duration_h});
}

double find_peak_hourly_storage_m3(const std::vector<LedgerRow>& rows) {
  constexpr size_t kRowsPerHour = 60;
  int64_t sum_ml = 0;
  int64_t peak_sum_ml = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    sum_ml += rows[index].storage_ml - (index < kRowsPerHour ? 0 : rows[index - kRowsPerHour].storage_ml);
    peak_sum_ml = std::max(peak_sum_ml, sum_ml);
  }
  return peak_sum_ml / 1e6 / kRowsPerHour;
}

class GeneratedCityTest : public testing::TestWithParam<uint64_t> {
 protected:
  City city = generate_storm(GetParam(), GetParam() % 4);
  RunResult passive = run_city(city, Rule::kPassive);
  RunResult central = run_city(city, Rule::kEqualFilling);
};

TEST_P(GeneratedCityTest, EqualFillingSpillsLessAndKeepsTheEquipmentLimits) {
  EXPECT_LT(central.get_overflow_m3(), 0.85 * passive.get_overflow_m3());
  EXPECT_LE(central.ledger.flood_ml - passive.ledger.flood_ml, central.ledger.inflow_ml / 10'000);
  EXPECT_EQ(central.statistics.dry_weather_overflow_ml, 0);
  EXPECT_EQ(central.statistics.refused_command_count, 0);
  EXPECT_LE(central.statistics.max_pump_starts_per_hour, 6);
  EXPECT_LE(central.statistics.max_gate_reversals_per_hour, 12);
  EXPECT_LE(central.ledger.storage_ml - passive.ledger.storage_ml, 0.02 * central.statistics.peak_storage_ml);
}

TEST_P(GeneratedCityTest, NoPolicyPassesTheBoundOrStoresMoreThanItsFreeVolume) {
  const ForesightBounds bounds = compute_foresight_bounds(city);
  EXPECT_LE(bounds.loose_m3, bounds.tight_m3);
  EXPECT_LE(bounds.tight_m3, central.get_spill_m3(passive));
  EXPECT_LE(bounds.tight_m3, bounds.estimate_m3);
  EXPECT_LE(bounds.estimate_m3, central.get_spill_m3(passive));
  const double peak_storage_m3 = find_peak_hourly_storage_m3(central.evidence.ledger.rows);
  EXPECT_LE(peak_storage_m3, bounds.free_volume_m3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedCityTest, testing::Range<uint64_t>(1, 7));

TEST(EqualFillingTest, LeavesEveryGateOpenInDryWeather) {
  const City city = parse_city(make_small_city_texts());
  const RunResult result = run_city(city, Rule::kEqualFilling);
  EXPECT_EQ(result.statistics.max_gate_duty_fraction, 0);
  EXPECT_NEAR(result.ledger.treated_ml, run_city(city, Rule::kPassive).ledger.treated_ml, 2e6);
}

TEST(EqualFillingTest, NeedsATreatmentOutfall) {
  EXPECT_THROW(EqualFilling(parse_city({.model_inp = kSmallModel})), InputError);
}

TEST(ForesightBoundTest, MatchesTheHandCalculationForOneTank) {
  // 1,800 s of 0.3333 m3/s runoff and 0.02 m3/s sewage, less the gate's flow at a depth of 3.15 m and 63 m3
  // of tank.
  const double gate_m3s = 0.65 * 0.04 * std::sqrt(2 * 9.81 * (3.15 - 0.1));
  const double instant_runoff_m3 = 1800 * (0.3533 - gate_m3s) - 63;
  const City city = parse_city(make_small_city_texts("", kSmallStorm));
  const ForesightBounds bounds = compute_foresight_bounds(city);
  EXPECT_LE(bounds.tight_m3, run_city(city, Rule::kPassive).get_overflow_m3());
  EXPECT_LT(bounds.loose_m3, instant_runoff_m3);
  // The roofs hold 6 mm, or 120 m3, when the rain ends, and the gate passes most of that later.
  EXPECT_NEAR(bounds.loose_m3, instant_runoff_m3 - 120, 25);
}

TEST(ForesightBoundTest, IsZeroInDryWeather) {
  EXPECT_NEAR(compute_foresight_bounds(parse_city(make_small_city_texts("[storm]\nwarmup_h = 1\n"))).tight_m3,
              0, 1e-6);
}

TEST(ForesightBoundTest, TheTightBoundIsTighterInUnevenRain) {
  GeneratedCity generated = generate_city({.site_count = 400, .seed = 12, .storm_count = 6});
  generated.texts.rain_csv = std::ranges::find(generated.storms, "cells", &GeneratedStorm::name)->rain_csv;
  const ForesightBounds bounds = compute_foresight_bounds(parse_city(generated.texts));
  EXPECT_GT(bounds.loose_m3, 0);
  EXPECT_GT(bounds.tight_m3, 1.02 * bounds.loose_m3);
}

TEST(ForesightBoundTest, GrowsInProportionToTheNumberOfSeparateStorms) {
  constexpr int kStormCount = 12;
  constexpr int kIntervalMinutes = 3 * 1440;
  std::string rain_csv = "minute,GAUGE\n0,0\n";
  for (int minute = 0; minute < kStormCount * kIntervalMinutes; minute += kIntervalMinutes) {
    rain_csv += fmt::format("{},60\n{},0\n", minute + 10, minute + 40);
  }
  const auto compute_bounds = [&](int storm_count) {
    return compute_foresight_bounds(
        parse_city(make_small_city_texts("", rain_csv), {.duration_h = storm_count * kIntervalMinutes / 60}));
  };
  const ForesightBounds one = compute_bounds(1);
  const ForesightBounds all = compute_bounds(kStormCount);
  EXPECT_GT(one.tight_m3, 100);
  EXPECT_NEAR(all.tight_m3 / one.tight_m3, kStormCount, 0.1);
  EXPECT_NEAR(all.estimate_m3 / one.estimate_m3, kStormCount, 0.1);
}

// The parameter is a rain file: half an hour, which a coarse step would average away, or two hours.
class ForesightEstimateStormTest : public testing::TestWithParam<const char*> {};

INSTANTIATE_TEST_SUITE_P(Storms, ForesightEstimateStormTest,
                         testing::Values(kSmallStorm, "minute,GAUGE\n0,0\n10,60\n130,0\n"),
                         [](const auto& storm) { return storm.index == 0 ? "HalfHour" : "TwoHours"; });

TEST_P(ForesightEstimateStormTest, IsNearPassiveWhereControlCannotHelp) {
  const City city = parse_city(make_small_city_texts("", GetParam()));
  const double passive_m3 = run_city(city, Rule::kPassive).get_overflow_m3();
  const ForesightBounds bounds = compute_foresight_bounds(city);
  EXPECT_NEAR(bounds.estimate_m3, passive_m3, 0.1 * passive_m3);
  EXPECT_EQ(bounds.deeper_estimate_m3, bounds.estimate_m3) << "the crest limits the tank, not max_depth_m";
}

TEST(ForesightEstimateTest, SavesNothingWhereNoActuatorHasAnEffect) {
  // A burst is shorter than the linear program's step, which would average its spill away.
  CityTexts texts = make_small_city_texts("", "minute,GAUGE\n0,0\n10,200\n13,0\n");
  // Control can relieve the tank only if the model may throttle its gate.
  texts.model_inp += "[CONTROLS]\nRULE R\nIF SIMULATION TIME > 0\nTHEN ORIFICE GATE SETTING = 1\n";
  const double controlled_m3 = compute_foresight_bounds(parse_city(texts)).estimate_m3;
  texts.sites_csv.replace(texts.sites_csv.find("GATE"), 4, "");
  const City city = parse_city(texts);
  const double passive_m3 = run_city(city, Rule::kPassive).get_overflow_m3();
  ASSERT_LT(controlled_m3, 0.9 * passive_m3);
  EXPECT_NEAR(compute_foresight_bounds(city).estimate_m3, passive_m3, 0.01);
}

TEST_P(ForesightEstimateStormTest, ExtraDepthSavesTheVolumeThatItAdds) {
  // The roofs drain through a basin of 100 m2, limited to 1 m, whose open gate passes all their runoff.
  CityTexts texts = make_small_city_texts("", GetParam());
  texts.model_inp.replace(texts.model_inp.find("GAUGE TANK"), 10, "GAUGE BASIN");
  texts.model_inp +=
      "[STORAGE]\nBASIN 20 3 0 FUNCTIONAL 0 0 100\n[ORIFICES]\nSLUICE BASIN TANK SIDE 0 "
      "0.65\n[XSECTIONS]\nSLUICE RECT_CLOSED 1 2 0 0\n";
  texts.sites_csv += "BASIN,SLUICE,1.0,false\n";
  const ForesightBounds bounds = compute_foresight_bounds(parse_city(texts));
  EXPECT_NEAR(bounds.estimate_m3 - bounds.deeper_estimate_m3, 100 * kDeeperEstimateExtraDepthM, 0.1);
}

}  // namespace
}  // namespace stormmesh::test
