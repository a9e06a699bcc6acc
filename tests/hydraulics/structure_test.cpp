// Orifices, weirs, outlets and pumps against their equations, and who moves them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <numbers>

#include "hydraulics/test_sewer.h"

namespace stormmesh::test {
namespace {

constexpr float kAtOnce = std::numeric_limits<float>::infinity();
const double kRoot2g = std::sqrt(2 * kGravityMps2);

// Two reservoirs with their inverts at 0, for a link L from UP to DOWN.
std::string write_reservoirs(double up_depth_m, double down_depth_m, double up_area_m2 = 1e7) {
  return fmt::format(
      "[OUTFALLS]\nOUT 0 FREE\n[STORAGE]\nUP 0 10 {} FUNCTIONAL 0 0 {}\nDOWN 0 10 {} FUNCTIONAL 0 0 1e7\n",
      up_depth_m, up_area_m2, down_depth_m);
}

constexpr const char* kGate = "[ORIFICES]\nL UP DOWN SIDE 1 0.6\n[XSECTIONS]\nL RECT_CLOSED 0.5 2 0 0\n";
constexpr const char* kFloorOrifice =
    "[ORIFICES]\nL UP DOWN BOTTOM 1 0.6\n[XSECTIONS]\nL CIRCULAR 0.4 0 0 0\n";
constexpr const char* kWeir = "[WEIRS]\nL UP DOWN TRANSVERSE 1 1.84\n[XSECTIONS]\nL RECT_OPEN 1 3 0 0\n";
constexpr const char* kPump = "[PUMPS]\nL UP DOWN RATING ON\n[CURVES]\n";

struct RatingCase {
  const char* name;
  std::string link;
  double up_depth_m;
  double down_depth_m;
  double expected_m3s;
  float setting = 1;
};

class RatingTest : public testing::TestWithParam<RatingCase> {};

TEST_P(RatingTest, PassesTheFlowOfItsEquation) {
  const RatingCase& rating = GetParam();
  TestSewer sewer(write_reservoirs(rating.up_depth_m, rating.down_depth_m) + rating.link);
  sewer.get_hydraulics().drive_link(sewer.get_link_index("L"), rating.setting, kAtOnce);
  sewer.run_until(15);
  EXPECT_NEAR(sewer.measure_flow_m3s("L"), rating.expected_m3s, 0.002 * std::abs(rating.expected_m3s));
  EXPECT_NEAR(sewer.get_volume_m3("L"), 20 * rating.expected_m3s, 0.04 * std::abs(rating.expected_m3s));
}

INSTANTIATE_TEST_SUITE_P(
    Structures, RatingTest,
    testing::ValuesIn(std::vector<RatingCase>{
        {"FreeGate", kGate, 3, 0, 0.6 * kRoot2g* std::sqrt(1.75)},
        {"HalfOpenGate", kGate, 3, 0, 0.3 * kRoot2g* std::sqrt(1.875), 0.5F},
        {"ShutGate", kGate, 3, 0, 0, 0},
        {"SubmergedGate", kGate, 3, 2.5, 0.6 * kRoot2g* std::sqrt(0.5)},
        {"ReversedGate", kGate, 2.5, 3, -0.6 * kRoot2g* std::sqrt(0.5)},
        {"GateAsWeir", kGate, 1.25, 0, 0.6 * kRoot2g * 0.5 * std::pow(0.5, 1.5)},
        {"GateAboveTheWater", kGate, 0.9, 0, 0},
        {"GateWithFlap", "[ORIFICES]\nL UP DOWN SIDE 1 0.6 YES\n[XSECTIONS]\nL CIRCULAR 1 0 0 0\n", 2, 3, 0},
        {"FloorOrifice", kFloorOrifice, 3, 0, 0.6 * std::numbers::pi * 0.04 * kRoot2g* std::sqrt(2)},
        {"FloorOrificeAsWeir", kFloorOrifice, 1.05, 0,
         0.414 * kRoot2g* std::numbers::pi * 0.4 * std::pow(0.05, 1.5)},
        {"FreeWeir", kWeir, 1.4, 0, 1.84 * 3 * std::pow(0.4, 1.5)},
        {"RaisedWeir", kWeir, 1.9, 0, 1.84 * 3 * std::pow(0.4, 1.5), 0.5F},
        {"ReversedWeir", kWeir, 0, 1.4, -1.84 * 3 * std::pow(0.4, 1.5)},
        {"SubmergedWeir", kWeir, 1.4, 1.2,
         1.84 * 3 * std::pow(0.4, 1.5) * std::pow(1 - std::pow(0.5, 1.5), 0.385)},
        {"SurchargedWeir", kWeir, 3.5, 0, 1.84 * 3 * 2},
        {"ContractedWeir", "[WEIRS]\nL UP DOWN TRANSVERSE 1 1.84 NO 2\n[XSECTIONS]\nL RECT_OPEN 1 3 0 0\n",
         1.5, 0, 1.84 * 2.9 * std::pow(0.5, 1.5)},
        {"WeirWithFlap", "[WEIRS]\nL UP DOWN TRANSVERSE 1 1.84 YES\n[XSECTIONS]\nL RECT_OPEN 1 3 0 0\n", 0,
         1.5, 0},
        {"SideWeir", "[WEIRS]\nL UP DOWN SIDEFLOW 1 1.84\n[XSECTIONS]\nL RECT_OPEN 1 3 0 0\n", 1.5, 0,
         1.84 * std::pow(3, 0.83) * std::pow(0.5, 1.67)},
        {"VNotch", "[WEIRS]\nL UP DOWN V-NOTCH 1 1.38\n[XSECTIONS]\nL TRIANGULAR 1 2 0 0\n", 1.5, 0,
         1.38 * std::pow(0.5, 2.5)},
        {"TrapezoidalWeir",
         "[WEIRS]\nL UP DOWN TRAPEZOIDAL 1 1.84 NO 0 1.38\n[XSECTIONS]\nL TRAPEZOIDAL 1 3 2 2\n", 1.5, 0,
         1.84 * 3 * std::pow(0.5, 1.5) + 1.38 * 2 * std::pow(0.5, 2.5)},
        {"Roadway", "[WEIRS]\nL UP DOWN ROADWAY 1 1.66\n[XSECTIONS]\nL RECT_OPEN 0.2 10 0 0\n", 1.5, 1.3,
         1.66 * 10 * std::pow(0.5, 1.5)},
        {"OutletByDepth", "[OUTLETS]\nL UP DOWN 1 FUNCTIONAL/DEPTH 0.3 0.7\n", 3, 2, 0.3 * std::pow(2, 0.7)},
        {"OutletByHead", "[OUTLETS]\nL UP DOWN 1 TABULAR/HEAD R\n[CURVES]\nR RATING 0 0 2 0.8\n", 3, 2, 0.2,
         0.5F},
        {"PumpByVolume", std::string(kPump) + "RATING PUMP1 1e7 0.1 3e7 0.2 5e7 0.3\n", 2, 5, 0.2},
        {"PumpByDepthSteps", std::string(kPump) + "RATING PUMP2 1 0.1 3 0.2 5 0.3\n", 3.5, 5, 0.3},
        {"PumpByHead", std::string(kPump) + "RATING PUMP3 0 0.5 2 0.4 6 0\n", 2, 5, 0.3},
        {"PumpByDepth", std::string(kPump) + "RATING PUMP4 0 0 4 0.8\n", 1, 5, 0.2},
        {"PumpAtHalfSpeed", std::string(kPump) + "RATING PUMP5 0 0.5 2 0.4 6 0\n", 2, 3, 0.1, 0.5F}}),
    [](const auto& test) { return test.param.name; });

TEST(StructureTest, DrainsATankByTorricellisLaw) {
  TestSewer sewer(write_reservoirs(5, 0, 200) + kFloorOrifice);
  const double rate_per_s = 0.6 * std::numbers::pi * 0.04 * kRoot2g / (2 * 200);
  for (const double time_s : {300, 900, 1500}) {
    sewer.run_until(time_s);
    EXPECT_NEAR(sewer.get_depth_m("UP"), 1 + std::pow(2 - rate_per_s * time_s, 2), 0.005) << time_s;
  }
}

TEST(StructureTest, LevelsTwoSmallTanksThroughAWideGateWithoutChatter) {
  TestSewer sewer(std::string("[OUTFALLS]\nOUT 0 FREE\n[STORAGE]\nUP 0 10 6 FUNCTIONAL 0 0 2\n"
                              "DOWN 0 10 2 FUNCTIONAL 0 0 2\n") +
                  kGate);
  sewer.run_until(115);
  EXPECT_NEAR(sewer.get_depth_m("UP"), 4, 1e-3);
  EXPECT_NEAR(sewer.measure_flow_m3s("L"), 0, 1e-4);
}

TEST(StructureTest, GivesAJunctionTheSurfaceOfASideOrificeOnlyIfTheScenarioAsks) {
  const std::string sections = std::string(
                                   "[OUTFALLS]\nOUT 0 FREE\n[STORAGE]\nUP 0 10 3 FUNCTIONAL 0 0 1e7\n"
                                   "[JUNCTIONS]\nDOWN 0 10\n") +
                               kGate;
  const auto measure_volume_m3 = [&](const char* scenario_toml) {
    TestSewer sewer(make_city(sections, scenario_toml));
    sewer.run_until(1800);
    return sewer.get_volume_m3("L");
  };
  EXPECT_NEAR(measure_volume_m3("[network]\norifice_storage = true\n"), 1.167 + 2 * 30.48 * 2, 0.1);
  EXPECT_NEAR(measure_volume_m3(""), 3 * 1.167, 0.01);
}

TEST(StructureTest, PassesOnWhateverReachesAnIdealPumpOrADummyConduit) {
  TestSewer sewer(
      "[JUNCTIONS]\nA 0 2\nB 5 2\n[OUTFALLS]\nOUT 4 FREE\n[PUMPS]\nP A B *\n[CONDUITS]\nD B OUT 10 0.01 0 0\n"
      "[XSECTIONS]\nD DUMMY 0 0 0 0\n[DWF]\nA FLOW 0.2\n");
  sewer.run_until(60);
  EXPECT_NEAR(sewer.measure_outflow_m3s("OUT"), 0.2, 1e-5);
  EXPECT_NEAR(sewer.get_storage_m3(), 0, 1e-4);
}

TEST(StructureTest, KeepsTheLevelOfAWellWithAnIdealPump) {
  TestSewer sewer(write_reservoirs(2, 0, 10) + "[PUMPS]\nL UP DOWN *\n[DWF]\nUP FLOW 0.1\n");
  sewer.run_until(595);
  EXPECT_NEAR(sewer.measure_flow_m3s("L"), 0.1, 1e-4);
  EXPECT_NEAR(sewer.get_depth_m("UP"), 2, 0.06);
}

TEST(StructureTest, StoresAlmostNothingInTheSealedJointOfARisingMain) {
  TestSewer sewer(
      "[STORAGE]\nWELL 0 5 4 FUNCTIONAL 0 0 1e5\n[JUNCTIONS]\nJOINT 0 0 0 200\n[OUTFALLS]\nOUT 0 FIXED 80\n"
      "[PUMPS]\nP WELL JOINT R\n[CURVES]\nR PUMP2 10 0.02\n[CONDUITS]\nMAIN JOINT OUT 1000 0.01 0 0\n"
      "[XSECTIONS]\nMAIN FORCE_MAIN 0.2 120 0 0\n[LOSSES]\nMAIN 0 0 0 YES\n");
  sewer.run_until(3600);
  EXPECT_GT(sewer.get_depth_m("JOINT"), 80);
  EXPECT_NEAR(sewer.get_outflow_m3("OUT"), 72 - 500 * std::numbers::pi * 0.01, 0.5);
}

TEST(StructureTest, PumpsNoMoreThanTheWellHolds) {
  TestSewer sewer(write_reservoirs(1, 0, 10) + kPump + "RATING PUMP2 10 3\n");
  sewer.run_until(60);
  EXPECT_EQ(sewer.get_hydraulics().get_link_volume_ml(0), 10'000'000);
  EXPECT_EQ(sewer.get_depth_m("UP"), 0);
}

// The well rises 1 m in 100 s, and falls as fast while the pump runs.
std::string write_pump_station() {
  return write_reservoirs(0, 0, 10) +
         "[PUMPS]\nL UP DOWN R OFF 2 1\n[CURVES]\nR PUMP2 10 0.2\n[DWF]\nUP FLOW 0.1\n";
}

TEST(SettingTest, CyclesAPumpBetweenItsStartAndStopDepths) {
  TestSewer sewer(write_pump_station());
  for (const auto& [time_s, setting] : {std::pair(190, 0), {215, 1}, {290, 1}, {320, 0}, {430, 1}}) {
    sewer.run_until(time_s);
    EXPECT_EQ(sewer.get_setting("L"), setting) << time_s;
  }
}

TEST(SettingTest, SuspendsAPumpsDepthsWhileItIsDriven) {
  TestSewer sewer(write_pump_station());
  sewer.get_hydraulics().drive_link(0, 0, kAtOnce);
  sewer.run_until(400);
  EXPECT_NEAR(sewer.get_depth_m("UP"), 4, 1e-3);
  sewer.get_hydraulics().release_link(0);
  sewer.run_until(405);
  EXPECT_EQ(sewer.get_setting("L"), 1);
}

TEST(SettingTest, MovesAGateAtItsRateHoldsItAndReturnsIt) {
  TestSewer sewer(write_reservoirs(3, 0) + kGate);
  Hydraulics& hydraulics = sewer.get_hydraulics();
  hydraulics.drive_link(0, 0.2F, 0.01F);
  sewer.run_until(50);
  EXPECT_NEAR(sewer.get_setting("L"), 0.5, 1e-5);
  hydraulics.drive_link(0, 0.2F, 0);
  sewer.run_until(100);
  EXPECT_NEAR(sewer.get_setting("L"), 0.5, 1e-5);
  hydraulics.drive_link(0, 0.2F, 0.01F);
  sewer.run_until(200);
  EXPECT_EQ(sewer.get_setting("L"), 0.2F);
  hydraulics.release_link(0);
  sewer.run_until(250);
  EXPECT_NEAR(sewer.get_setting("L"), 0.7, 1e-5);
  sewer.run_until(300);
  EXPECT_EQ(sewer.get_setting("L"), 1);
}

}  // namespace
}  // namespace stormmesh::test
