#include "plant/plant_fixture.h"

namespace stormmesh::test {
namespace {

using StatisticsTest = PlantFixture;

TEST_F(StatisticsTest, AStormsSpillIsNotDryWeatherOverflow) {
  start_plant("", kSmallStorm);
  while (!plant->is_finished()) {
    send_command(kWellSite, 1);  // Keeps the well's cycles out of the storage, in spite of its cut-out.
    plant->advance();
  }
  const PlantStatistics statistics = plant->compute_statistics();
  EXPECT_EQ(statistics.dry_weather_overflow_ml, 0);
  EXPECT_NEAR(statistics.peak_storage_ml / 1e6, 75, 20);
  EXPECT_GT(statistics.drain_down_s, 600);
  EXPECT_LT(statistics.drain_down_s, 2400);
  EXPECT_EQ(statistics.idle_treatment_while_holding_ml, 0);
  EXPECT_GT(statistics.idle_treatment_otherwise_ml, 0);
}

TEST_F(StatisticsTest, ASpillWithoutRainIsDryWeatherOverflow) {
  start_plant();
  send_command(kTankSite, 0);
  advance_until(*plant, 200);
  send_command(kTankSite, 0, CommandKind::kLockout);
  run_to_end(*plant);
  const int64_t spill_ml = plant->get_hydraulics().compute_ledger().river_spill_ml;
  EXPECT_GT(spill_ml, 100'000'000);
  EXPECT_EQ(plant->compute_statistics().dry_weather_overflow_ml, spill_ml);
}

TEST(StormHistoryTest, ASpillIsNotCalledDryWhenNoGaugeDescribesTheWeather) {
  CityTexts texts = make_small_city_texts();
  texts.model_inp += "[INFLOWS]\nTANK FLOW STORM\n[TIMESERIES]\nSTORM 0 0.5 1 0.5\n";
  const City city = parse_city(texts);
  const std::unique_ptr<Plant> plant = make_native_plant(city);
  plant->warm_up();
  run_to_end(*plant);
  EXPECT_GT(plant->get_hydraulics().compute_ledger().river_spill_ml, 500'000'000);
  EXPECT_EQ(plant->compute_statistics().dry_weather_overflow_ml, 0);
}

TEST(RainRecordTest, FollowsTheWettestGauge) {
  Model model{.options = {.duration_s = 7200}};
  model.gauges.push_back({.intensities = {{-600, 10 / 3.6e6}, {1800, 0}}});
  model.gauges.push_back({.intensities = {{900, 40 / 3.6e6}, {2700, 0}, {6300, 4 / 3.6e6}, {9000, 0}}});
  const RainRecord rain = make_rain_record(model).value();
  EXPECT_NEAR(rain.compute_depth_mm(-1'000'000, 9'000'000), 2.5 + 20 + 1, 1e-9);
  EXPECT_NEAR(rain.compute_depth_mm(2'250'000, 6'300'000), 5, 1e-9);
  EXPECT_EQ(rain.find_last_rain_ms(5'000'000), 2'700'000);
  EXPECT_EQ(rain.find_last_rain_ms(6'400'000), 6'400'000);
  model.gauges.clear();
  EXPECT_FALSE(make_rain_record(model));
}

TEST(SpillMeterTest, SplitsSpillAtTheNewYearAndCountsEvents) {
  // Storms across midnight, 5 hours later, and after two dry days; then a shower that spills under 50 m3.
  City city = parse_city(make_small_city_texts(
      "[outfall_weights]\nriver = 2.5\n[storm]\nduration_h = 110\n",
      "minute,GAUGE\n0,0\n30,60\n90,0\n400,60\n430,0\n3300,60\n3330,0\n6000,60\n6015,0\n"));
  city.model.options.start_unix_s = 1'798'761'600 - 3600;  // An hour before 2027.
  const std::unique_ptr<Plant> plant = make_native_plant(city);
  plant->warm_up();
  run_to_end(*plant);
  const auto years = plant->get_spill_meter().get_outfall_years();
  const int64_t spill_ml = plant->get_hydraulics().compute_ledger().river_spill_ml;
  ASSERT_EQ(years.size(), 2U);
  EXPECT_EQ(years[0].year, 2026);
  EXPECT_EQ(years[0].volume_ml + years[1].volume_ml, spill_ml);
  EXPECT_NEAR(years[0].duration_ms / 6e4, 21, 4);
  EXPECT_EQ(years[0].count_12_24, 1);
  EXPECT_EQ(years[1].count_12_24, 2);
  const PlantStatistics statistics = plant->compute_statistics();
  EXPECT_EQ(statistics.spill_event_count, 2);
  EXPECT_DOUBLE_EQ(statistics.weighted_river_spill_ml, 2.5 * spill_ml);
  // 135 mm on 2 ha, and 30 L/s from each rain until 6 hours after it.
  EXPECT_NEAR(statistics.wet_weather_inflow_ml / 1e6, 2700 + 0.03 * 60 * (760 + 390 + 375), 20);
}

TEST_F(StatisticsTest, ChargesIdleTreatmentToAGateThatHoldsBeforeASpill) {
  start_plant("", "minute,GAUGE\n0,0\n30,60\n60,0\n");
  send_command(kTankSite, 0);
  run_to_end(*plant);
  EXPECT_GT(plant->compute_statistics().idle_treatment_while_holding_ml, 100'000'000);
}

TEST_F(StatisticsTest, P3RecordsTheLedgerEachMinuteAndAtAnUnevenEnd) {
  start_plant("[storm]\nduration_h = 0.0425\n");  // 153 s
  run_to_end(*plant);
  const std::vector<LedgerRow> rows = plant->take_evidence().ledger.rows;
  ASSERT_EQ(rows.size(), 4U);
  EXPECT_EQ(rows[2].time_ms, 120'000);
  EXPECT_EQ(rows[3].time_ms, 155'000);
  EXPECT_NEAR(rows[3].inflow_ml, 153 * 30'000, 100);
  EXPECT_EQ(send_command(kTankSite, 0), CommandResult::kExpired);
}

}  // namespace
}  // namespace stormmesh::test
