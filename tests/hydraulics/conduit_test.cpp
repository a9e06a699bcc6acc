// Flow in conduits against known answers.
#include <gtest/gtest-spi.h>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "hydraulics/test_sewer.h"

namespace stormmesh::test {
namespace {

constexpr double kUnitCircleAreaM2 = std::numbers::pi / 4;

double compute_manning_flow_m3s(double area_m2, double perimeter_m, double slope) {
  return area_m2 * std::pow(area_m2 / perimeter_m, 2.0 / 3) * std::sqrt(slope) / 0.013;
}

std::string write_inflow(double flow_m3s) { return fmt::format("[DWF]\nJ0 FLOW {}\n", flow_m3s); }

// 100 m of pipe C between a reservoir at `upper_m` and the outfall OUT at `lower_m`.
std::string write_submerged_pipe(double upper_m, double lower_m,
                                 std::string_view section = "CIRCULAR 1 0 0 0") {
  return fmt::format(
      "[STORAGE]\nLAKE 0.01 20 {} FUNCTIONAL 0 0 1e7\n[OUTFALLS]\nOUT 0 FIXED {}\n"
      "[CONDUITS]\nC LAKE OUT 100 0.013 0 0\n[XSECTIONS]\nC {}\n",
      upper_m - 0.01, lower_m, section);
}

double measure_steady_flow_m3s(std::string_view sections) {
  TestSewer sewer(sections);
  sewer.run_until(600);
  return sewer.measure_outflow_m3s("OUT");
}

struct UniformFlowCase {
  const char* name;
  const char* section;
  double slope;
  double depth_m;
  double area_m2;
  double perimeter_m;
};

class UniformFlowTest : public testing::TestWithParam<UniformFlowCase> {};

TEST_P(UniformFlowTest, RunsAtManningsNormalDepth) {
  const UniformFlowCase& expected = GetParam();
  const double flow_m3s = compute_manning_flow_m3s(expected.area_m2, expected.perimeter_m, expected.slope);
  TestSewer sewer(
      Channel{.slope = expected.slope, .section = expected.section, .outfall = "NORMAL"}.write_sections() +
      write_inflow(flow_m3s));
  sewer.run_until(6 * 3600);
  for (const char* node : {"J0", "J5", "J9"}) {
    EXPECT_NEAR(sewer.get_depth_m(node), expected.depth_m, 0.01 * expected.depth_m) << node;
  }
  EXPECT_NEAR(sewer.measure_outflow_m3s("OUT"), flow_m3s, 1e-3 * flow_m3s);
  EXPECT_NEAR(sewer.get_storage_m3(), 1000 * expected.area_m2, 60 * expected.area_m2);
}

INSTANTIATE_TEST_SUITE_P(
    Sections, UniformFlowTest,
    testing::Values(UniformFlowCase{"HalfCircle", "CIRCULAR 1 0 0 0", 0.001, 0.5, kUnitCircleAreaM2 / 2,
                                    std::numbers::pi / 2},
                    UniformFlowCase{"SteepHalfCircle", "CIRCULAR 1 0 0 0", 0.05, 0.5, kUnitCircleAreaM2 / 2,
                                    std::numbers::pi / 2},
                    UniformFlowCase{"TwoBarrels", "CIRCULAR 1 0 0 0 2", 0.001, 0.5, kUnitCircleAreaM2,
                                    std::numbers::pi},
                    UniformFlowCase{"ShallowBox", "RECT_CLOSED 2 1.5 0 0", 0.002, 0.04, 0.06, 1.58},
                    UniformFlowCase{"Trapezoid", "TRAPEZOIDAL 2 3 0.75 0.75", 0.0005, 1, 3.75, 5.5}),
    [](const auto& test) { return test.param.name; });

// Compares 4 km of channel with dy/dx = (S0 - Sf) / (1 - inertia_weight Fr^2), integrated a metre at a time.
void expect_backwater_curve(double slope, double inertia_weight, double relative_tolerance) {
  constexpr double kWidthM = 4;
  constexpr double kFlowM3s = 2;
  const Channel channel{.count = 40, .slope = slope, .section = "RECT_OPEN 4 4 0 0", .outfall = "FIXED 1.5"};
  TestSewer sewer(fmt::format("INERTIAL_DAMPING {}\n{}{}", inertia_weight == 0 ? "FULL" : "PARTIAL",
                              channel.write_sections(), write_inflow(kFlowM3s)));
  sewer.run_until(12 * 3600);

  double depth_m = 1.5;
  for (int distance_m = 1; distance_m <= 4000; ++distance_m) {
    const double area_m2 = kWidthM * depth_m;
    const double friction_slope =
        std::pow(kFlowM3s / compute_manning_flow_m3s(area_m2, kWidthM + 2 * depth_m, 1), 2);
    const double froude_squared = std::pow(kFlowM3s / area_m2, 2) / (kGravityMps2 * depth_m);
    depth_m -= (slope - friction_slope) / (1 - inertia_weight * froude_squared);
    if (distance_m % 500 == 0) {
      EXPECT_NEAR(sewer.get_depth_m(fmt::format("J{}", 40 - distance_m / 100)), depth_m,
                  relative_tolerance * depth_m)
          << distance_m;
    }
  }
  EXPECT_LT(depth_m, 1.0);
}

// Fr^2 reaches 0.15 at the greater slope, and 0.06 at the lesser.
TEST(ConduitTest, FollowsTheBackwaterCurveOfGraduallyVariedFlow) {
  expect_backwater_curve(0.0002, 1, 0.001);
  expect_backwater_curve(0.0004, 1, 0.001);
}

TEST(ConduitTest, FollowsTheBackwaterCurveWithoutTheConvectiveTerm) {
  expect_backwater_curve(0.0004, 0, 0.001);
}

TEST(ConduitTest, AChuteFromStillWaterPassesItsCriticalFlow) {
  const double expected_m3s = 2 * std::sqrt(kGravityMps2) * std::pow(2.0 / 3 * 0.6, 1.5);
  for (const std::string source :
       {"[OUTFALLS]\nLAKE 5 FIXED 5.6\n", "[STORAGE]\nLAKE 5 3 0.6 FUNCTIONAL 0 0 1e8\n"}) {
    EXPECT_NEAR(measure_steady_flow_m3s(source + "[JUNCTIONS]\nJ 2 3\n[OUTFALLS]\nOUT 0 FREE\n[CONDUITS]\n"
                                                 "A LAKE J 20 0.013 0 0\nB J OUT 20 0.013 0 0\n[XSECTIONS]\n"
                                                 "A RECT_OPEN 2 2 0 0\nB RECT_OPEN 2 2 0 0\n"),
                expected_m3s, 0.01 * expected_m3s)
        << source;
  }
}

TEST(ConduitTest, CarriesASmallWaveAtTheShallowWaterCelerity) {
  const Channel channel{.count = 60,
                        .slope = 0,
                        .roughness = 0.005,
                        .section = "RECT_OPEN 4 5 0 0",
                        .outfall = "FIXED 2",
                        .initial_depth_m = 2};
  const double celerity_mps = std::sqrt(kGravityMps2 * 2);
  const double wave_height_m = 0.5 / (5 * celerity_mps);
  TestSewer sewer(channel.write_sections() + write_inflow(0.5));
  const double expected_s = 4000 / celerity_mps;
  EXPECT_NEAR(sewer.run_until_depth("J40", 2 + wave_height_m / 2, 3600), expected_s, 0.05 * expected_s);
}

TEST(ConduitTest, StoresALevelPoolInSlopingPipesByTheirGeometry) {
  // The pool at 3 m fills 2 m of the fall completely, and by symmetry half of the next 1 m.
  const Channel channel{.count = 10, .slope = 0.005, .outfall = "FIXED 3"};
  TestSewer sewer(channel.write_sections());
  sewer.run_until(6 * 3600);
  EXPECT_NEAR(sewer.get_depth_m("J8"), 2, 0.01);
  EXPECT_EQ(sewer.get_depth_m("J2"), 0);
  // The outfall holds half of the last pipe, and the manholes 1.167 m2 above the crowns.
  EXPECT_NEAR(sewer.get_storage_m3(), 450 * kUnitCircleAreaM2 + 1.167 * 3, 8);
}

TEST(ConduitTest, PassesManningsFlowUnderSurcharge) {
  const double expected_m3s = compute_manning_flow_m3s(kUnitCircleAreaM2, std::numbers::pi, 0.01);
  EXPECT_NEAR(measure_steady_flow_m3s(write_submerged_pipe(4, 3)), expected_m3s, 0.005 * expected_m3s);
}

TEST(ConduitTest, AddsLocalLossesToFriction) {
  const double friction_loss = 2 * kGravityMps2 * 0.013 * 0.013 * 100 / std::pow(0.25, 4.0 / 3);
  const double expected_m3s = kUnitCircleAreaM2 * std::sqrt(2 * kGravityMps2 / (friction_loss + 1.7));
  EXPECT_NEAR(measure_steady_flow_m3s(write_submerged_pipe(4, 3) + "[LOSSES]\nC 0.5 1 0.2\n"), expected_m3s,
              0.005 * expected_m3s);
}

TEST(ConduitTest, UsesHazenWilliamsInAFullForceMain) {
  const double expected_m3s = kUnitCircleAreaM2 * 0.849 * 120 * std::pow(0.25, 0.63) * std::pow(0.01, 0.54);
  EXPECT_NEAR(measure_steady_flow_m3s(write_submerged_pipe(4, 3, "FORCE_MAIN 1 120 0 0")), expected_m3s,
              0.005 * expected_m3s);
}

TEST(ConduitTest, UsesDarcyWeisbachInAFullForceMain) {
  // Colebrook's equation, which is explicit in the velocity, for a roughness of 1 mm.
  const double scale_mps = std::sqrt(2 * kGravityMps2 * 0.01);
  const double expected_m3s =
      kUnitCircleAreaM2 * -2 * scale_mps * std::log10(0.001 / 3.7 + 2.51e-6 / scale_mps);
  EXPECT_NEAR(
      measure_steady_flow_m3s("FORCE_MAIN_EQUATION D-W\n" + write_submerged_pipe(4, 3, "FORCE_MAIN 1 1 0 0")),
      expected_m3s, 0.01 * expected_m3s);
}

TEST(ConduitTest, LimitsACulvertToItsInletCapacity) {
  // A square-edged headwall, submerged: headwater / D = 0.0398 (1.811 Q / A)^2 + 0.67 - slope / 2.
  const double expected_m3s = kUnitCircleAreaM2 / 1.811 * std::sqrt((2 - 0.67 + 0.025) / 0.0398);
  EXPECT_NEAR(
      measure_steady_flow_m3s("[STORAGE]\nLAKE 5 20 2 FUNCTIONAL 0 0 1e7\n[OUTFALLS]\nOUT 0 FREE\n"
                              "[CONDUITS]\nC LAKE OUT 100 0.013 0 0\n[XSECTIONS]\nC CIRCULAR 1 0 0 0 1 1\n"),
      expected_m3s, 0.01 * expected_m3s);
}

TEST(ConduitTest, LetsTheRiverInUnlessAFlapGateStopsIt) {
  const double expected_m3 = 600 * compute_manning_flow_m3s(kUnitCircleAreaM2, std::numbers::pi, 0.01);
  TestSewer open(write_submerged_pipe(3, 4));
  open.run_until(600);
  EXPECT_NEAR(open.get_inflow_m3(), expected_m3, 0.05 * expected_m3);
  EXPECT_EQ(open.get_outflow_m3("OUT"), 0);

  TestSewer gated(write_submerged_pipe(3, 4) + "[LOSSES]\nC 0 0 0 YES\n");
  gated.run_until(600);
  EXPECT_EQ(gated.get_inflow_m3(), 0);
}

TEST(ConduitTest, KeepsTheDirectionOfAFlapGateOnAnAdverseSlope) {
  const auto measure_with_levels = [](double lake_m, double outfall_m) {
    TestSewer sewer(fmt::format(
        "[STORAGE]\nLAKE 0 20 {} FUNCTIONAL 0 0 1e7\n[OUTFALLS]\nOUT 1 FIXED {}\n[CONDUITS]\n"
        "C LAKE OUT 100 0.013 0 0 0 0.25\n[XSECTIONS]\nC CIRCULAR 1 0 0 0\n[LOSSES]\nC 0 0 0 YES\n",
        lake_m, outfall_m));
    sewer.run_until(100);
    return sewer.measure_outflow_m3s("OUT") - sewer.get_inflow_m3();
  };
  EXPECT_NEAR(measure_with_levels(5, 4), 0.25, 1e-6);
  EXPECT_EQ(measure_with_levels(4, 5), 0);
}

TEST(ConduitTest, CapsAKinematicWaveModelAtFullFlowAndFloodsTheRest) {
  const double full_m3s = compute_manning_flow_m3s(kUnitCircleAreaM2, std::numbers::pi, 0.001);
  TestSewer sewer("FLOW_ROUTING KINWAVE\n" + Channel{}.write_sections() + write_inflow(1.5));
  sewer.run_until(3 * 3600);
  EXPECT_NEAR(sewer.measure_outflow_m3s("J0"), 1.5 - full_m3s, 0.005);
}

TEST(ConduitTest, SpillsSteadilyFromAManholeIntoAWideStreetAboveThePipe) {
  TestSewer sewer(
      make_city(
          "[JUNCTIONS]\nJ0 1 9\nJ1 0.5 9\n[OUTFALLS]\nOUT 0 FREE\n[CONDUITS]\nPIPE J0 J1 75 0.013 0 0\n"
          "STREET J0 J1 75 0.02 1.5 1.5\nEXIT J1 OUT 50 0.013 0 0\n[XSECTIONS]\nPIPE CIRCULAR 0.8 0 0 0\n"
          "STREET RECT_OPEN 0.5 90 0 0\nEXIT RECT_OPEN 3 9 0 0\n" +
          write_inflow(3)),
      {.step_ms = 2500});
  sewer.run_until(600);
  for (int time_s = 605; time_s < 1200; time_s += 5) {
    sewer.run_until(time_s);
    ASSERT_NEAR(sewer.get_depth_m("J0"), 1.53, 0.03) << time_s;
  }
}

TEST(ConduitTest, TinyNodesSettleAfterASuddenTailwaterAtTheStepThatThePlantChooses) {
  for (const double tailwater_m : {0, 5}) {
    const Channel channel{
        .count = 20, .length_m = 0.3, .slope = 0.002, .outfall = fmt::format("FIXED {}", tailwater_m)};
    TestSewer sewer(make_city("MIN_SURFAREA 0.01\n" + channel.write_sections() + write_inflow(0.6)), {});
    sewer.run_until(2 * 3600);
    for (int sample = 0; sample < 100; ++sample) {
      ASSERT_NEAR(sewer.measure_outflow_m3s("OUT", 5), 0.6, 0.002) << tailwater_m;
      ASSERT_NEAR(sewer.get_depth_m("J0"), std::max(tailwater_m, 0.45), 0.02) << tailwater_m;
    }
    EXPECT_EQ(sewer.get_hydraulics().compute_ledger().flood_ml, 0) << tailwater_m;
  }
}

// The largest error of the depth in a chain of 30 cm conduits, from 10 to 15 minutes after a sudden
// tailwater.
double measure_tiny_node_error_m(const std::string& other_sections) {
  const Channel channel{.count = 20, .length_m = 0.3, .slope = 0.002, .outfall = "FIXED 5"};
  TestSewer sewer("MIN_SURFAREA 0.01\n" + channel.write_sections() + write_inflow(0.6) + other_sections);
  double error_m = 0;
  for (int time_s = 600; time_s < 900; time_s += 5) {
    sewer.run_until(time_s);
    error_m = std::max(error_m, std::abs(sewer.get_depth_m("J0") - 5.0));
  }
  return error_m;
}

TEST(ConduitTest, TinyNodesSettleWithinTenMinutesOfASuddenTailwater) {
  EXPECT_LT(measure_tiny_node_error_m(""), 0.02);
}

TEST(ConduitTest, TinyNodesSettleInANetworkOfLongConduits) {
  EXPECT_LT(measure_tiny_node_error_m("[JUNCTIONS]\nFAR 20 3\n[OUTFALLS]\nOTHER 0 FREE\n[CONDUITS]\n"
                                      "LONG FAR OTHER 20000 0.013 0 0\n[XSECTIONS]\nLONG CIRCULAR 2 0 0 0\n"),
            0.02);
}

TEST(ConduitTest, ASealedJointBelowAGateNeitherOscillatesNorFloods) {
  struct Case {
    double diameter_m, length_m, drop_m, rim_m, surcharge_m, stage_m, flow_m3s;
  };
  // In the last case the manhole floods, at the level at which the joint becomes sealed.
  for (const Case& gate : {Case{1, 278, 7, 2, 5, 5, 3.4}, Case{0.3, 331, 1.3, 0.4, 5, 1.2, 0.3},
                           Case{3, 450, 1, 8, 0, 8.9, 10}}) {
    SCOPED_TRACE(gate.diameter_m);
    const std::string model = fmt::format(
        "[OPTIONS]\nFLOW_UNITS CMS\nFLOW_ROUTING DYNWAVE\nEND_TIME 6:00\n[JUNCTIONS]\nJ0 {} {} 0 {}\n"
        "[OUTFALLS]\nOUT 0 FIXED {}\n[CONDUITS]\nC0 J0 OUT {} 0.012 0 0\n[XSECTIONS]\nC0 CIRCULAR {} 0 0 "
        "0\n{}",
        gate.drop_m, gate.rim_m, gate.surcharge_m, gate.stage_m, gate.length_m, gate.diameter_m,
        write_inflow(gate.flow_m3s));
    TestSewer sewer(parse_city({.model_inp = model, .sites_csv = "node,actuators\nJ0,C0\n"}),
                    {.step_ms = 500});
    sewer.run_until(3600);
    const double depth_m = sewer.get_depth_m("J0~gate1");
    for (int time_s = 3605; time_s < 3660; time_s += 5) {
      sewer.run_until(time_s);
      EXPECT_NEAR(sewer.get_depth_m("J0~gate1"), depth_m, 0.02);
    }
    EXPECT_EQ(sewer.get_outflow_m3("J0~gate1"), 0);
  }
}

TEST(ConduitTest, PassesFlowThroughShortConduitsAndTinyNodesAtTheLongestStep) {
  for (const double tailwater_m : {0, 5}) {
    const Channel channel{.count = 20,
                          .length_m = 0.3,
                          .slope = 0.002,
                          .outfall = fmt::format("FIXED {}", tailwater_m),
                          .initial_depth_m = tailwater_m};
    TestSewer sewer(make_city("MIN_SURFAREA 0.01\n" + channel.write_sections() +
                              "[INFLOWS]\nJ0 FLOW Q\n[TIMESERIES]\nQ 0 0\nQ 1 0.6\nQ 9 0.6\n"),
                    {.step_ms = 2500});
    sewer.run_until(2 * 3600);
    for (int sample = 0; sample < 100; ++sample) {
      ASSERT_NEAR(sewer.measure_outflow_m3s("OUT", 5), 0.6, 0.02) << tailwater_m;
      ASSERT_NEAR(sewer.get_depth_m("J0"), std::max(tailwater_m, 0.47), 0.15) << tailwater_m;
    }
    EXPECT_EQ(sewer.get_hydraulics().compute_ledger().flood_ml, 0) << tailwater_m;
  }
}

}  // namespace
}  // namespace stormmesh::test
