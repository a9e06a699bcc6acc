#include "plant/plant_fixture.h"

namespace stormmesh::test {
namespace {

using StatisticsTest = PlantFixture;

TEST_F(StatisticsTest, AStormsSpillIsNotDryWeatherOverflow) {
  start_plant("", kSmallStorm);
  send_command(kWellSite, 1);  // Keeps the well's cycles out of the storage.
  run_to_end(*plant);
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
