// Runoff and inflows against known answers.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "hydraulics/test_sewer.h"

namespace stormmesh::test {
namespace {

constexpr const char* kTank = "[STORAGE]\nTANK 0 10 0 FUNCTIONAL 0 0 1e4\n[OUTFALLS]\nOUT 0 FREE\n";

// 60 mm/h for two hours, on subcatchments of 1 ha, on which 1 mm is 10 m3.
std::string write_storm(std::string_view subcatchments, std::string_view subareas,
                        std::string_view infiltration) {
  return fmt::format(
      "{}[RAINGAGES]\nG INTENSITY 2:00 1 TIMESERIES RAIN\n[TIMESERIES]\nRAIN 0:00 60\n"
      "[SUBCATCHMENTS]\n{}\n[SUBAREAS]\n{}\n[INFILTRATION]\n{}\n",
      kTank, subcatchments, subareas, infiltration);
}

// On a pervious surface that sheds its water at once.
double measure_infiltration_mm(std::string_view method, std::string_view parameters) {
  TestSewer sewer(fmt::format("INFILTRATION {}\n", method) +
                  write_storm("S G TANK 1 0 100 1 0", "S 0 0 0 0 0 OUTLET", fmt::format("S {}", parameters)));
  sewer.run_until(2 * 3600);
  return 120 - sewer.get_inflow_m3() / 10;
}

TEST(RunoffTest, RecedesAsANonlinearReservoir) {
  TestSewer sewer(write_storm("S G TANK 1 100 50 1 0", "S 0.015 0.1 2 0 0 OUTLET", "S 0 0 4 7 0"));
  const double gain = 50 * std::sqrt(0.01) / (0.015 * 1e4);
  const double steady_depth_m = std::pow(0.06 / 3600 / gain, 0.6);
  for (const double dry_s : {0, 600, 3600}) {
    const double depth_m = std::pow(std::pow(steady_depth_m, -2.0 / 3) + 2.0 / 3 * gain * dry_s, -1.5);
    sewer.run_until(2 * 3600 + dry_s);
    EXPECT_NEAR(sewer.get_inflow_m3(), 1e4 * (0.12 - 0.002 - depth_m), 0.3) << dry_s;
  }
}

TEST(RunoffTest, InfiltratesAlongHortonsCurve) {
  const double expected_mm = 10 * 2 + (50 - 10) / 2.0 * (1 - std::exp(-2 * 2));
  EXPECT_NEAR(measure_infiltration_mm("HORTON", "50 10 2 7 0"), expected_mm, 0.1);
  EXPECT_NEAR(measure_infiltration_mm("MODIFIED_HORTON", "50 10 2 7 0"), expected_mm, 0.1);
  EXPECT_NEAR(measure_infiltration_mm("HORTON", "50 10 2 7 15"), 15, 0.1);
}

TEST(RunoffTest, DelaysHortonsCurveWhileTheSoilTakesAllTheRain) {
  // The capacity falls from 120 to 60 mm/h once the soil has taken what the curve gives by that time.
  const double curve_h = std::log((120.0 - 10) / (60 - 10)) / 2;
  const auto get_curve_mm = [](double time_h) { return 10 * time_h + 55 * (1 - std::exp(-2 * time_h)); };
  EXPECT_NEAR(measure_infiltration_mm("HORTON", "120 10 2 7 0"),
              get_curve_mm(curve_h + 2 - get_curve_mm(curve_h) / 60), 0.2);
}

TEST(RunoffTest, InfiltratesByGreenAndAmpt) {
  // Mein and Larson: ponding starts at a depth of K S / (rain - K), and then K t = F - S ln(S + F) +
  // constant.
  constexpr double kSuctionMm = 100 * 0.3;
  const double ponding_mm = 10 * kSuctionMm / (60 - 10);
  double expected_mm = ponding_mm;
  for (int iteration = 0; iteration < 50; ++iteration) {
    expected_mm = ponding_mm + 10 * (2 - ponding_mm / 60) +
                  kSuctionMm * std::log((kSuctionMm + expected_mm) / (kSuctionMm + ponding_mm));
  }
  EXPECT_NEAR(measure_infiltration_mm("GREEN_AMPT", "100 10 0.3"), expected_mm, 0.2);
  EXPECT_NEAR(measure_infiltration_mm("MODIFIED_GREEN_AMPT", "100 10 0.3"), expected_mm, 0.2);
}

TEST(RunoffTest, InfiltratesByTheCurveNumber) {
  const double retention_mm = 25.4 * (1000.0 / 80 - 10);
  EXPECT_NEAR(measure_infiltration_mm("CURVE_NUMBER", "80 0 7"), 120 * retention_mm / (120 + retention_mm),
              0.1);
}

TEST(RunoffTest, RoutesRoofsOntoTheGrassAndOneSubcatchmentOntoAnother) {
  // Either way 2 ha of rain meets 1 ha of soil that takes 100 mm/h.
  TestSewer within(write_storm("S G TANK 2 50 1000 1 0", "S 0 0 0 0 0 PERVIOUS 100", "S 100 100 0 7 0"));
  TestSewer between(write_storm("ROOF G S 1 100 1000 1 0\nS G TANK 1 0 1000 1 0",
                                "ROOF 0 0 0 0 0 OUTLET\nS 0 0 0 0 0 OUTLET",
                                "ROOF 0 0 4 7 0\nS 100 100 0 7 0"));
  for (TestSewer* sewer : {&within, &between}) {
    sewer->run_until(3 * 3600);
    EXPECT_NEAR(sewer->get_inflow_m3(), 400, 5);
  }
}

TEST(RunoffTest, LosesRainToEvaporation) {
  TestSewer sewer(write_storm("S G TANK 1 100 100 1 0", "S 0.01 0.1 5 0 0 OUTLET", "S 0 0 4 7 0") +
                  "[EVAPORATION]\nCONSTANT 240\n");
  sewer.run_until(3600);
  const double first_hour_m3 = sewer.get_inflow_m3();
  sewer.run_until(2 * 3600);
  EXPECT_NEAR(sewer.get_inflow_m3() - first_hour_m3, 10 * (60 - 10), 0.1);
}

TEST(InflowTest, AppliesDryWeatherPatternsByTheCalendar) {
  TestSewer sewer(std::string(kTank) +
                  "[DWF]\nTANK FLOW 0.01 M D H W\n[PATTERNS]\nM MONTHLY 1 1 1 1 1 2\nD DAILY 1 3 1 1 1 1 5\n"
                  "H HOURLY 1 7\nW WEEKEND 1 11\n");
  const auto measure_factor = [&](double start_h) {
    sewer.run_until(start_h * 3600);
    const double start_m3 = sewer.get_inflow_m3();
    sewer.run_until((start_h + 1) * 3600);
    return (sewer.get_inflow_m3() - start_m3) / 36;
  };
  EXPECT_NEAR(measure_factor(0), 2 * 3, 1e-3);
  EXPECT_NEAR(measure_factor(1), 2 * 3 * 7, 1e-3);
  EXPECT_NEAR(measure_factor(5 * 24 + 1), 2 * 5 * 11, 1e-3);
}

TEST(InflowTest, AddsAScaledTimeSeriesToItsBaseline) {
  TestSewer sewer(std::string(kTank) +
                  "[INFLOWS]\nTANK FLOW Q FLOW 1 2 0.01\n[TIMESERIES]\nQ 0:10 0\nQ 0:20 1\n");
  sewer.run_until(1800);
  EXPECT_NEAR(sewer.get_inflow_m3(), 2 * 300 + 18, 0.01);
}

TEST(InflowTest, KeepsAFlowOfLessThanAMillilitreAStep) {
  TestSewer sewer(std::string(kTank) + "[DWF]\nTANK FLOW 1e-7\n");
  sewer.run_until(10 * 3600);
  EXPECT_NEAR(sewer.get_inflow_m3(), 3.6e-3, 3e-5);
}

TEST(InflowTest, WarmsUpWithoutRainAndCountsFromZero) {
  TestSewer sewer(make_city(
      write_storm("S G TANK 1 100 100 1 0", "S 0 0 0 0 0 OUTLET", "S 0 0 4 7 0") + "[DWF]\nTANK FLOW 0.01\n",
      "[storm]\nwarmup_h = 2\n"));
  const WaterLedger ledger = sewer.get_hydraulics().compute_ledger();
  EXPECT_NEAR(ledger.initial_storage_ml, 72e6, 1e3);
  EXPECT_EQ(ledger.inflow_ml, 0);
  sewer.run_until(3 * 3600);
  EXPECT_NEAR(sewer.get_inflow_m3(), 1200 + 108, 0.1);
}

}  // namespace
}  // namespace stormmesh::test
