#include "simulation/audit/site_geometry.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/plant/hydraulics_factory.h"

namespace stormmesh::audit {
namespace {

constexpr std::string_view kTankRow = "TANK,GATE,3,true";

// A tank of 100 m2 behind a gate. Its backwater reaches an overflow weir, 1.5 m above its floor, through a
// pipe.
SiteGeometry measure_tank(bool is_drawn_backward, double hold_depth_m, std::string_view site_row = kTankRow,
                          bool has_safe_depth = false) {
  const City city =
      parse_city({.model_inp = fmt::format(R"([OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
END_TIME 01:00
[JUNCTIONS]
UP 10.1 4
BELOW 9 4
RELIEF 10 4
[OUTFALLS]
PLANT 8 FREE
RIVER 9 FREE
[STORAGE]
TANK 10 4 0 FUNCTIONAL 0 0 100
[CONDUITS]
FEED {} 10 0.013 0 0
SPILL {} 10 0.013 0 0
TRUNK BELOW PLANT 100 0.013 0 0
[ORIFICES]
GATE TANK BELOW SIDE 0 0.6
[WEIRS]
CREST UP RELIEF TRANSVERSE 1.4 1.84
[XSECTIONS]
FEED CIRCULAR 0.5 0 0 0
SPILL CIRCULAR 1 0 0 0
TRUNK CIRCULAR 1 0 0 0
GATE RECT_CLOSED 0.5 0.5 0 0
CREST RECT_OPEN 1 3 0 0
)",
                                           is_drawn_backward ? "TANK UP" : "UP TANK",
                                           is_drawn_backward ? "RIVER RELIEF" : "RELIEF RIVER"),
                  .scenario_toml = "[network]\ntreatment = [\"PLANT\"]\n",
                  .sites_csv = fmt::format("node,actuators,max_depth_m,gateway\n{}\n", site_row)});
  return NetworkGeometry(city).measure_site(city.sites.front(), hold_depth_m, has_safe_depth);
}

TEST(SiteGeometry, FindsAnUpstreamCrestHoweverThePipesAreDrawn) {
  for (const bool is_drawn_backward : {false, true}) {
    const SiteGeometry geometry = measure_tank(is_drawn_backward, 3);
    EXPECT_NEAR(geometry.full_depth_m, 1.5, 1e-9);
    EXPECT_NEAR(geometry.pool_volumes_m3.back(), 150 + 1.96 + 1.63,
                0.05);  // The tank, the pipe and a manhole.
    EXPECT_NEAR(geometry.outlet_capacity_m3s, 0.6 * 0.25 * std::sqrt(2 * 9.81 * 3), 1e-3);
  }
}

TEST(SiteGeometry, OnlyTheNodeOfAnOverflowHasItsCapacityAtTheRim) {
  for (const bool is_drawn_backward : {false, true}) {
    EXPECT_NEAR(measure_tank(is_drawn_backward, 3, "UP,,3,true").overflow_capacity_m3s,
                1.84 * 3 * std::pow(4 - 1.4, 1.5), 1e-3);
    EXPECT_EQ(measure_tank(is_drawn_backward, 3).overflow_capacity_m3s, 0);
    EXPECT_EQ(measure_tank(is_drawn_backward, 3, "RELIEF,,3,true").overflow_capacity_m3s, 0);
  }
}

TEST(SiteGeometry, CommissioningLowersTheFullDepthByAtMostHalf) {
  EXPECT_NEAR(measure_tank(false, 1.2).full_depth_m, 1.2, 1e-9);
  EXPECT_NEAR(measure_tank(false, 0).full_depth_m, 0.75, 1e-9);
}

TEST(SiteGeometry, ASafeDepthLeavesWaterToHoldOverTheSill) {
  EXPECT_NEAR(measure_tank(false, 0.5, kTankRow, true).full_depth_m, 0.5, 1e-9);
  EXPECT_NEAR(measure_tank(false, 0, kTankRow, true).full_depth_m, 0.2, 1e-9);
}

// Two gates in series, and 400 m of pipe with a fall of 4 m between them. `sections` are added to the model.
City make_two_gates(std::string_view sections) {
  return parse_city(
      {.model_inp = fmt::format(R"([OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
END_TIME 06:00
[JUNCTIONS]
UP 14 4
CHAMBER 10 4
[OUTFALLS]
PLANT 8 FREE
[STORAGE]
TANK 10.5 8 0 FUNCTIONAL 0 0 1000
[CONDUITS]
FEED UP CHAMBER 400 0.013 0 0
[ORIFICES]
GATE CHAMBER PLANT SIDE 0 0.6
TANK_GATE TANK UP SIDE 3.5 0.6
[XSECTIONS]
FEED CIRCULAR 2 0 0 0
GATE RECT_CLOSED 0.5 0.5 0 0
TANK_GATE RECT_CLOSED 0.5 0.5 0 0
{})",
                                sections),
       .sites_csv = "node,actuators,max_depth_m,gateway\nCHAMBER,GATE,1.5,true\nTANK,TANK_GATE,6,false\n"});
}

double measure_pool_m3(const City& city, double depth_m) {
  return NetworkGeometry(city).measure_site(city.sites.front(), depth_m).pool_volumes_m3.back();
}

// A site's true inflow follows from this volume. The geometric wedge in this pipe is far smaller.
TEST(SiteGeometry, APoolInASlopingPipeHoldsWhatThePlantStores) {
  const City city = make_two_gates("[INFLOWS]\nCHAMBER FLOW Q\n[TIMESERIES]\nQ 0 0.15\nQ 1 0\nQ 6 0\n");
  const std::unique_ptr<Hydraulics> hydraulics =
      make_hydraulics(city, PlantBackend::kNative, PlantUse::kControlled);
  hydraulics->drive_link(find_link(city.model, "GATE").value(), 0, 1);
  hydraulics->advance(6 * int64_t{3'600'000}, nullptr);
  const double depth_m = hydraulics->get_node_depths_m()[city.sites.front().node];
  const double stored_m3 = hydraulics->compute_ledger().storage_ml / 1e6;
  ASSERT_NEAR(depth_m, 1.1, 0.35);
  EXPECT_NEAR(measure_pool_m3(city, depth_m), stored_m3, 0.03 * stored_m3);
}

// The volume at a full depth is computed without interpolation, so two full depths give the exact area.
TEST(SiteGeometry, TheTableResolvesTheAreaUnderTheFullDepth) {
  const City city = make_two_gates("");
  const std::vector<double> volumes_m3 =
      NetworkGeometry(city).measure_site(city.sites.front(), 1.5).pool_volumes_m3;
  const double step_m = 1.5 / static_cast<double>(volumes_m3.size() - 1);
  const double expected_m2 = (measure_pool_m3(city, 1.5) - measure_pool_m3(city, 1.49)) / 0.01;
  EXPECT_NEAR((volumes_m3.back() - volumes_m3.rbegin()[1]) / step_m, expected_m2, 0.002 * expected_m2);
}

TEST(SiteGeometry, APoolEndsAtAnotherActuatorSiteDespiteABypass) {
  const City bypassed = make_two_gates(
      "[WEIRS]\nBYPASS TANK CHAMBER TRANSVERSE 0.2 1.84\n[XSECTIONS]\nBYPASS RECT_OPEN 1 3 0 0\n");
  EXPECT_EQ(measure_pool_m3(bypassed, 1.5), measure_pool_m3(make_two_gates(""), 1.5));
}

}  // namespace
}  // namespace stormmesh::audit
