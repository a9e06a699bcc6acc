// RDII, LID controls, groundwater and snow against known answers.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "hydraulics/test_sewer.h"

namespace stormmesh::test {
namespace {

// 20 mm in the first hour on 1 ha, which is 200 m3.
std::string write_catchment(int impervious_percent, std::string_view snow_pack = "") {
  return fmt::format(
      "[STORAGE]\nTANK 0 10 0 FUNCTIONAL 0 0 1e4\n[OUTFALLS]\nOUT 0 FREE\n"
      "[RAINGAGES]\nG INTENSITY 1:00 1 TIMESERIES RAIN\n[TIMESERIES]\nRAIN 0:00 20\n"
      "[SUBCATCHMENTS]\nS G TANK 1 {} 100 1 0 {}\n[SUBAREAS]\nS 0 0 0 0 0 OUTLET\n",
      impervious_percent, snow_pack);
}

const std::string kRdii =
    "[HYDROGRAPHS]\nU G\nU ALL SHORT 0.2 1 2 5 0 0\nU JUN LONG 0.1 3 3\n[RDII]\nTANK U 10\n";
const std::string kBarrels =
    "[LID_CONTROLS]\nL RB\nL STORAGE 800 1 0 0\nL DRAIN 100 0.5 0 4\n[LID_USAGE]\nS L 100 1 0 0 100 0\n";
const std::string kAquifer =
    "[AQUIFERS]\nA 0.5 0.1 0.3 10 10 0 0 0 0 -1 1 0.3\n[GROUNDWATER]\nS A TANK 5 0.05 1 0 1 0 0 *\n";
const std::string kSnow =
    "[TEMPERATURE]\nTIMESERIES AIR\n[TIMESERIES]\nAIR 0 -5 5 -5 5.01 10\n"
    "[SNOWPACKS]\nP IMPERVIOUS 0.2 0.2 0 0.1 0 0 0\n";

TEST(HydrologyTest, RdiiDeliversItsFractionOfTheRainLessTheAbstraction) {
  TestSewer sewer(write_catchment(100) + kRdii);
  sewer.run_until(14 * 3600);
  EXPECT_NEAR(sewer.get_inflow_m3(), 200 + 1e5 * (0.2 * 0.015 + 0.1 * 0.02), 0.1);
}

TEST(HydrologyTest, RainBarrelsHoldTheirVolumeUntilTheDelayEnds) {
  TestSewer sewer(write_catchment(100) + kBarrels);
  sewer.run_until(4.9 * 3600);
  EXPECT_NEAR(sewer.get_inflow_m3(), 200 - 80, 0.1);
  sewer.run_until(7 * 3600);
  EXPECT_NEAR(sewer.get_inflow_m3(), 200, 0.1);
}

TEST(HydrologyTest, ALinearAquiferRecedesExponentially) {
  TestSewer sewer("IGNORE_RAINFALL YES\n" + write_catchment(0) + kAquifer);
  constexpr double kDrainableM3 = 1e4 * (0.5 - 0.3);
  sewer.run_until(36000);
  EXPECT_NEAR(sewer.get_inflow_m3(), kDrainableM3 * (1 - std::exp(-0.05 * 36000 / kDrainableM3)), 2);
}

TEST(HydrologyTest, SnowRunsOffOnlyInTheThaw) {
  TestSewer sewer(write_catchment(100, "P") + kSnow);
  sewer.run_until(5 * 3600);
  EXPECT_NEAR(sewer.get_inflow_m3(), 0, 0.01);
  sewer.run_until(12 * 3600);
  EXPECT_NEAR(sewer.get_inflow_m3(), 200, 0.1);
}

TEST(HydrologyTest, ARestoredStateContinuesToTheMillilitre) {
  const std::string sections = write_catchment(50, "P") + kRdii + kBarrels + kAquifer + kSnow;
  TestSewer original(sections);
  TestSewer restored(sections);
  original.run_until(1830);
  restored.get_hydraulics().restore_state(original.get_hydraulics().save_state());
  for (TestSewer* sewer : {&original, &restored}) {
    sewer->get_hydraulics().advance(30'000'000, nullptr);
  }
  EXPECT_EQ(restored.get_inflow_m3(), original.get_inflow_m3());
}

}  // namespace
}  // namespace stormmesh::test
