// The longer step of dry weather: when it applies, and that it changes little.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "hydraulics/test_sewer.h"

namespace stormmesh::test {
namespace {

constexpr double kHourS = 3600;
const NativeOptions kWithDrySteps{.min_dry_step_link_count = 0};

// A pump cycles into a channel that ends at the treatment plant.
City make_pumped_city(std::string_view extra_sections = "") {
  return make_city(
      fmt::format("{}[STORAGE]\nWELL 0 5 0 FUNCTIONAL 0 0 10\n[PUMPS]\nP WELL J0 RATE OFF 1.2 0.4\n"
                  "[CURVES]\nRATE PUMP2 5 0.05\n[DWF]\nWELL FLOW 0.01\n{}",
                  Channel().write_sections(), extra_sections),
      "[network]\ntreatment = [\"OUT\"]\n");
}

// Whether the run is bit for bit that of a solver with only the storm's step.
bool keeps_storm_step(const City& city, double duration_s) {
  TestSewer sewer(city, kWithDrySteps);
  TestSewer reference(city);
  sewer.run_until(duration_s);
  reference.run_until(duration_s);
  return sewer.get_hydraulics().compute_ledger() == reference.get_hydraulics().compute_ledger();
}

std::string write_rain_sections(double mm_per_h) {
  return fmt::format(
      "[RAINGAGES]\nRG INTENSITY 1:00 1 TIMESERIES RAIN\n[TIMESERIES]\nRAIN 1:00 {}\n"
      "[SUBCATCHMENTS]\nS RG J0 1 100 100 1 0\n[SUBAREAS]\nS 0.01 0.1 0 0 100 OUTLET\n",
      mm_per_h);
}

TEST(DryWeatherTest, LengthensTheStepTwoHoursAfterTheStartOrTheRain) {
  EXPECT_TRUE(keeps_storm_step(make_pumped_city(), 2 * kHourS));
  EXPECT_FALSE(keeps_storm_step(make_pumped_city(), 2.2 * kHourS));
  EXPECT_FALSE(keeps_storm_step(make_pumped_city(write_rain_sections(1)), 2.2 * kHourS));
  EXPECT_TRUE(keeps_storm_step(make_pumped_city(write_rain_sections(5)), 3.9 * kHourS));
  EXPECT_FALSE(keeps_storm_step(make_pumped_city(write_rain_sections(5)), 4.2 * kHourS));
}

TEST(DryWeatherTest, KeepsTheStormStepWhileAJunctionIsSurchargedOrWaterSpills) {
  EXPECT_TRUE(keeps_storm_step(make_pumped_city("J5 FLOW 2\n"), 5 * kHourS));
  EXPECT_TRUE(keeps_storm_step(
      make_pumped_city("SIDE FLOW 0.01\n[JUNCTIONS]\nSIDE 1 3\n[OUTFALLS]\nRIVER 0 FREE\n"
                       "[CONDUITS]\nSPILL SIDE RIVER 100 0.013 0 0\n[XSECTIONS]\nSPILL CIRCULAR 1 0 0 0\n"),
      5 * kHourS));
}

TEST(DryWeatherTest, ChangesNeitherTheVolumesNorThePeakDepths) {
  const auto measure = [](const NativeOptions& options) {
    TestSewer sewer(make_pumped_city(), options);
    double peak_depth_m = 0;
    for (int time_s = 3 * kHourS; time_s <= 24 * kHourS; time_s += 5) {
      sewer.run_until(time_s);
      peak_depth_m = std::max(peak_depth_m, sewer.get_depth_m("J1"));
    }
    return std::pair(sewer.get_outflow_m3("OUT"), peak_depth_m);
  };
  const auto [treated_m3, peak_depth_m] = measure(kWithDrySteps);
  const auto [expected_treated_m3, expected_peak_depth_m] = measure({});
  EXPECT_NEAR(treated_m3, expected_treated_m3, 8);  // The volume of one cycle of the pump.
  EXPECT_NEAR(peak_depth_m, expected_peak_depth_m, 0.005);
}

TEST(DryWeatherTest, ALongStepSkipsNoInstantOfARule) {
  for (int second = 0; second < 5; ++second) {
    TestSewer sewer(
        make_pumped_city(fmt::format(
            "[CONTROLS]\nRULE R\nIF SIMULATION CLOCKTIME = 3:00:0{}\nTHEN PUMP P SETTING = 0.5\n", second)),
        kWithDrySteps);
    sewer.run_until(3 * kHourS + 10);
    EXPECT_EQ(sewer.get_setting("P"), 0.5) << second;
  }
}

TEST(DryWeatherTest, ContinuesFromACheckpointBitForBit) {
  TestSewer sewer(make_pumped_city(write_rain_sections(5)), kWithDrySteps);
  sewer.run_until(3 * kHourS);
  for (int hour = 4; hour <= 6; ++hour) {
    const auto restored = make_native_hydraulics(sewer.get_city(), kWithDrySteps);
    restored->restore_state(sewer.get_hydraulics().save_state());
    for (int time_s = 0; time_s < kHourS; time_s += 5) {
      restored->advance(Hydraulics::kStepMs, nullptr);
    }
    sewer.run_until(hour * kHourS);
    EXPECT_TRUE(restored->save_state() == sewer.get_hydraulics().save_state()) << hour;
  }
}

}  // namespace
}  // namespace stormmesh::test
