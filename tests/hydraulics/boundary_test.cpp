// Where water leaves the network: outfalls, flooding, ponds and losses.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "city/input_error_matcher.h"
#include "hydraulics/test_sewer.h"

namespace stormmesh::test {
namespace {

// 0.1 m3/s for 1,000 s into a manhole 2 m deep that a pump drains at 0.02 m3/s.
std::string write_overloaded_manhole(std::string_view surcharge_and_pond) {
  return fmt::format(
      "[JUNCTIONS]\nJ 0 2 0 {}\n[OUTFALLS]\nOUT 0 FREE\n[PUMPS]\nP J OUT R\n[CURVES]\nR PUMP2 10 0.02\n"
      "[INFLOWS]\nJ FLOW Q\n[TIMESERIES]\nQ 0:00 0.1\nQ 0:16:40 0.1\n",
      surcharge_and_pond);
}

TEST(BoundaryTest, FloodsAboveTheRimPlusTheSurchargeDepth) {
  TestSewer sewer(write_overloaded_manhole("3 100"));
  sewer.run_until(1000);
  EXPECT_NEAR(sewer.get_depth_m("J"), 5, 1e-4);
  EXPECT_NEAR(sewer.get_hydraulics().compute_ledger().flood_ml / 1e6, 80 - 5 * 1.167, 0.01);
}

TEST(BoundaryTest, CountsFloodingAtAPermittedOverflowAsRiverSpill) {
  TestSewer sewer(make_city(write_overloaded_manhole("0 0"), "[network]\noverflows = ['J']\n"));
  sewer.run_until(1000);
  const WaterLedger ledger = sewer.get_hydraulics().compute_ledger();
  EXPECT_EQ(ledger.flood_ml, 0);
  EXPECT_NEAR(ledger.river_spill_ml / 1e6, 80 - 2 * 1.167, 0.01);
}

TEST(BoundaryTest, PondsAndTakesTheWaterBack) {
  TestSewer sewer("ALLOW_PONDING YES\n" + write_overloaded_manhole("0 100"));
  sewer.run_until(1000);
  EXPECT_NEAR(sewer.get_depth_m("J"), 2 + (80 - 2 * 1.167) / 100, 1e-3);
  sewer.run_until(6000);
  EXPECT_EQ(sewer.get_outflow_m3("J"), 0);
  EXPECT_NEAR(sewer.get_outflow_m3("OUT"), 100, 1e-3);
}

TEST(BoundaryTest, FollowsATideAndAStageSeries) {
  const std::string tables = "[CURVES]\nTIDE TIDAL 0 1 12 3 24 1\n[TIMESERIES]\nRIVER 0 1\nRIVER 48 3\n";
  TestSewer tidal(Channel{.count = 2, .slope = 0, .outfall = "TIDAL TIDE"}.write_sections() + tables);
  tidal.run_until(27 * 3600);
  EXPECT_NEAR(tidal.get_depth_m("J0"), 1.5, 0.01);
  EXPECT_GT(tidal.get_outflow_m3("OUT"), 1);

  TestSewer series(Channel{.count = 2, .slope = 0, .outfall = "TIMESERIES RIVER"}.write_sections() + tables);
  series.run_until(24 * 3600);
  EXPECT_NEAR(series.get_depth_m("J0"), 2, 0.01);

  TestSewer gated(Channel{.count = 2, .slope = 0, .outfall = "TIDAL TIDE YES"}.write_sections() + tables);
  gated.run_until(12 * 3600);
  EXPECT_EQ(gated.get_inflow_m3(), 0);
}

TEST(BoundaryTest, DerivesDepthFromEachStorageShape) {
  // Each holds 100 m3 at a depth of 2 m.
  for (const char* shape : {"FUNCTIONAL 30 2 10", "TABULAR AREA", "CYLINDRICAL 7.978846 7.978846 0"}) {
    TestSewer sewer(
        fmt::format("[STORAGE]\nT 0 5 0 {}\n[OUTFALLS]\nOUT 0 FREE\n[CURVES]\nAREA STORAGE 0 20 1 60 5 60\n"
                    "[DWF]\nT FLOW 0.1\n",
                    shape));
    sewer.run_until(1000);
    EXPECT_NEAR(sewer.get_depth_m("T"), 2, 0.002) << shape;
  }
}

TEST(BoundaryTest, CountsEvaporationSeepageAndWithdrawalsAsOtherOutflow) {
  const auto measure_loss_m3 = [](const std::string& sections) {
    TestSewer sewer(sections);
    sewer.run_until(24 * 3600);
    return sewer.get_hydraulics().compute_ledger().other_outflow_ml / 1e6;
  };
  const std::string basin = "[OUTFALLS]\nOUT 0 FREE\n[STORAGE]\nT 0 5 1 FUNCTIONAL 0 0 1000 0 ";
  EXPECT_NEAR(measure_loss_m3(basin + "0.5\n[EVAPORATION]\nCONSTANT 10\n"), 5, 0.02);
  EXPECT_NEAR(measure_loss_m3(basin + "0 0 2 0\n"), 48, 0.05);
  EXPECT_EQ(measure_loss_m3(basin + "0\n[INFLOWS]\nT FLOW \"\" FLOW 1 1 -0.1\n"), 1000);
  const Channel canal{
      .count = 1, .slope = 0, .section = "RECT_OPEN 2 4 0 0", .outfall = "FIXED 1", .initial_depth_m = 1};
  EXPECT_NEAR(measure_loss_m3(canal.write_sections() + "[LOSSES]\nC0 0 0 0 NO 5\n"), 200 * 0.12, 0.05);
}

TEST(BoundaryTest, ReturnsAnOutfallsWaterThroughItsSubcatchment) {
  TestSewer sewer(
      "[JUNCTIONS]\nJ 0 2\n[OUTFALLS]\nOUT 0 FREE NO S\nSEA 0 FREE\n[PUMPS]\nP J OUT *\n[DWF]\nJ FLOW 0.1\n"
      "[RAINGAGES]\nG INTENSITY 1:00 1 TIMESERIES RAIN\n[TIMESERIES]\nRAIN 0:00 0\n"
      "[SUBCATCHMENTS]\nS G SEA 1 100 100 1 0\n[SUBAREAS]\nS 0.01 0.1 0 0 0 OUTLET\n[INFILTRATION]\nS 0 0 4 "
      "7 0\n");
  sewer.run_until(3600);
  EXPECT_NEAR(sewer.measure_outflow_m3s("SEA"), 0.1, 1e-3);
}

TEST(BoundaryTest, AKinematicDividerSplitsByItsRuleAndWaterLeavesAtADeadEnd) {
  TestSewer sewer(
      "FLOW_ROUTING KINWAVE\n[DIVIDERS]\nD 1 SIDE CUTOFF 0.1\n[JUNCTIONS]\nEND 0\n[OUTFALLS]\nOUT 0 FREE\n"
      "[CONDUITS]\nMAIN D OUT 100 0.013 0 0\nSIDE D END 100 0.013 0 0\n"
      "[XSECTIONS]\nMAIN CIRCULAR 1 0 0 0\nSIDE CIRCULAR 1 0 0 0\n[DWF]\nD FLOW 0.4\n");
  sewer.run_until(3600);
  EXPECT_NEAR(sewer.measure_outflow_m3s("OUT"), 0.1, 0.003);
  EXPECT_NEAR(sewer.measure_outflow_m3s("END"), 0.3, 0.003);
}

TEST(BoundaryTest, ASewerFloodsThroughItsInletIntoTheStreet) {
  TestSewer sewer(
      "[JUNCTIONS]\nS1 13\nS2 12\nM 10 2\n[OUTFALLS]\nOUT 11 FREE\n"
      "[CONDUITS]\nR1 S1 S2 100 0.016 0 0\nR2 S2 OUT 100 0.016 0 0\n[STREETS]\nROAD 8 0.3 3 0.016\n"
      "[XSECTIONS]\nR1 STREET ROAD\nR2 STREET ROAD\n[INLETS]\nI GRATE 0.6 0.6 P_BAR-50\n"
      "[INLET_USAGE]\nR1 I M\n[DWF]\nM FLOW 0.2\nS1 FLOW 0.1\n");
  sewer.run_until(3600);
  EXPECT_NEAR(sewer.measure_outflow_m3s("OUT"), 0.3, 0.001);
  EXPECT_EQ(sewer.get_outflow_m3("M"), 0);
}

TEST(BoundaryTest, RefusesWhatItCannotRouteAndPointsToSwmm) {
  EXPECT_THAT([] { TestSewer(Channel{}.write_sections() + "[EVENTS]\n01/01/2000 0:00 01/01/2100 0:00\n"); },
              throws_input_error("model.inp:", "--plant swmm"));
  EXPECT_THAT([] { TestSewer(Channel{}.write_sections() + "[DWF]\nJ3 FLOW 1e9\n"); },
              throws_input_error("model.inp:11", "J3", "1e+09"));
}

}  // namespace
}  // namespace stormmesh::test
