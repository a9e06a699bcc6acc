#include <cmath>
#include <numeric>

#include "plant/plant_fixture.h"

namespace stormmesh::test {
namespace {

class SensorsTest : public PlantFixture {
 protected:
  // The error of each of the site's readings, from the current sample until `end_s`.
  std::vector<double> measure_errors_m(SiteIndex site, int64_t end_s) {
    std::vector<double> errors_m;
    for (; plant->get_time_ms() < end_s * 1000; plant->advance()) {
      errors_m.push_back(plant->read_sample(site).depth_m - get_true_depth_m(site));
    }
    return errors_m;
  }
};

double compute_mean_product(std::span<const double> left, std::span<const double> right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0) / left.size();
}

TEST_F(SensorsTest, NoiseIsUnbiasedAndWhiteWithTheScenariosDeviation) {
  start_plant("[sensors]\nnoise_m = 0.02\n[storm]\nduration_h = 24\n");
  advance_until(*plant, 1000);
  const std::vector<double> errors_m = measure_errors_m(kWellSite, 86000);
  const double variance_m2 = compute_mean_product(errors_m, errors_m);
  EXPECT_NEAR(std::accumulate(errors_m.begin(), errors_m.end(), 0.0) / errors_m.size(), 0, 0.0006);
  EXPECT_NEAR(std::sqrt(variance_m2), 0.02, 0.0005);
  EXPECT_NEAR(compute_mean_product(std::span(errors_m).subspan(1), errors_m) / variance_m2, 0, 0.03);
  EXPECT_GT(std::ranges::max(errors_m), 3 * 0.02);
}

TEST_F(SensorsTest, ReadingsAreWholeMillimetresAndNeverNegative) {
  start_plant();
  for (; plant->get_time_ms() < 600'000; plant->advance()) {
    for (const float depth_m :
         {plant->read_sample(kJoinSite).depth_m, read_actuator(kTankSite).downstream_depth_m}) {
      EXPECT_GE(depth_m, 0);
      EXPECT_NEAR(depth_m * 1000, std::round(depth_m * 1000), 1e-3);
    }
  }
}

TEST_F(SensorsTest, NoiseDependsOnlyOnTheSeedTheSiteAndTheTime) {
  start_plant();
  const std::vector<double> errors_m = measure_errors_m(kWellSite, 1000);
  start_plant();
  advance_until(*plant, 500);
  plant->read_sample(kWellSite);
  EXPECT_EQ(measure_errors_m(kWellSite, 1000), std::vector(errors_m.begin() + 100, errors_m.end()));

  city.scenario.seed = 2;
  plant = make_native_plant(city);
  plant->warm_up();
  EXPECT_NE(measure_errors_m(kWellSite, 1000), errors_m);
}

TEST_F(SensorsTest, AStuckSensorRepeatsOneReadingUntilTheFaultEnds) {
  start_plant(format_fault("sensor_stuck", "WELL", 100, 500));
  advance_until(*plant, 100);
  const float stuck_m = plant->read_sample(kWellSite).depth_m;
  EXPECT_NEAR(stuck_m, 0.1, 0.05);
  advance_until(*plant, 595);
  EXPECT_EQ(plant->read_sample(kWellSite).depth_m, stuck_m);
  EXPECT_NEAR(plant->read_sample(kTankSite).depth_m, get_true_depth_m(kTankSite), 0.05);
  advance_until(*plant, 600);
  EXPECT_NEAR(plant->read_sample(kWellSite).depth_m, 0.6, 0.06);
}

TEST_F(SensorsTest, DriftGrowsByTheHourAndZeroReadsZero) {
  start_plant("[sensors]\nnoise_m = 0\n" + format_fault("sensor_drift", "WELL", 600, 3600, "value = 0.4") +
              format_fault("sensor_zero", "TANK", 600, 3600));
  advance_until(*plant, 2400);
  EXPECT_NEAR(plant->read_sample(kWellSite).depth_m - get_true_depth_m(kWellSite), 0.2, 0.001);
  EXPECT_EQ(plant->read_sample(kTankSite).depth_m, 0);
  EXPECT_GT(get_true_depth_m(kTankSite), 0.05);
}

TEST_F(SensorsTest, EachGaugeKeepsAnOffsetFromTheRange) {
  start_plant("[sensors]\nnoise_m = 0\noffset_m = [0.1, 0.3]\n");
  const auto [min_error_m, max_error_m] = std::ranges::minmax(measure_errors_m(kWellSite, 1000));
  EXPECT_NEAR(min_error_m, 0.2, 0.101);
  EXPECT_NEAR(max_error_m, min_error_m, 0.0011);
  EXPECT_GT(std::abs(measure_errors_m(kTankSite, 1005)[0] - min_error_m), 0.002);
}

TEST_F(SensorsTest, OnlyATrueErrorOfOverFiveCentimetresIsRecorded) {
  start_plant(format_fault("sensor_drift", "WELL", 600, 3000, "value = 0.1") +
              format_fault("sensor_drift", "TANK", 600, 3000, "value = 0.06"));
  advance_until(*plant, 4000);
  const std::vector<GaugeErrorRow> rows = plant->take_evidence().gauge_errors.rows;
  ASSERT_FALSE(rows.empty());
  EXPECT_EQ(std::ranges::count(rows, kWellSite, &GaugeErrorRow::site), rows.size());
  EXPECT_EQ(rows.front().time_ms, 2'420'000);
  EXPECT_EQ(rows.back().time_ms, 3'595'000);
  EXPECT_NEAR(rows.back().error_m, 0.083, 0.001);
}

TEST_F(SensorsTest, SpikesHitSomeSamplesAndNotOthers) {
  start_plant(format_fault("sensor_spike", "WELL", 0, 4000, "value = 2"));
  const std::vector<double> errors_m = measure_errors_m(kWellSite, 4000);
  const auto spike_count = std::ranges::count_if(errors_m, [](double error_m) { return error_m > 1.9; });
  const auto clean_count = std::ranges::count_if(errors_m, [](double error_m) { return error_m < 0.1; });
  EXPECT_NEAR(spike_count, 200, 50);
  EXPECT_EQ(spike_count + clean_count, 800);
}

TEST_F(SensorsTest, P3TheTotalisersAddUpToTheLedgerAtEverySample) {
  start_plant("", kSmallStorm);
  while (!plant->is_finished()) {
    plant->advance();
    int64_t total_ml = 0;
    for (const SiteIndex site : {kTankSite, kWellSite, kJoinSite}) {
      const Sample sample = plant->read_sample(site);
      ASSERT_EQ(sample.totalisers_ml.size(), city.sites[site].totaliser_nodes.size());
      ASSERT_EQ(plant->is_finished(), plant->get_time_ms() == 10'800'000);
      total_ml = std::accumulate(sample.totalisers_ml.begin(), sample.totalisers_ml.end(), total_ml);
    }
    const WaterLedger ledger = plant->get_hydraulics().compute_ledger();
    ASSERT_EQ(total_ml, ledger.river_spill_ml + ledger.flood_ml);
    ASSERT_EQ(ledger.get_imbalance_ml(), 0);
  }
  EXPECT_GT(plant->get_hydraulics().compute_ledger().river_spill_ml, 100'000'000);
}

}  // namespace
}  // namespace stormmesh::test
