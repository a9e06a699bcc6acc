// The runoff that commissioning derives as flooding a site's route, checked against hand calculations.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "common/all_storage.h"
#include "model/commissioning/commissioning.h"

namespace stormmesh::test {
namespace {

//  Tank -Gate-> Manhole -Trunk-> Inlet -> Plant       Inlet -Weir-> River
struct Network {
  double tank_area_m2 = 200;
  double tank_catchment_ha = 12;
  double manhole_catchment_ha = 0;
  double trunk_m3s = 0.8;
  double weir_width_m = 5;
  double works_offset_m = 0;
  const char* extra_sections = "";
};

enum SiteName : SiteIndex { kInlet, kTank };

Commissioning commission_network(const Network& network) {
  const auto format_catchment = [](const char* node, double area_ha) {
    return area_ha == 0 ? "" : fmt::format("S{0} G {0} {1} 100 50 1 0\n", node, area_ha);
  };
  const std::string model = fmt::format(
      R"([OPTIONS]
FLOW_UNITS CMS
END_TIME 2:00
[RAINGAGES]
G INTENSITY 1:00 1 TIMESERIES T
[TIMESERIES]
T 0 0
[SUBCATCHMENTS]
{}{}[JUNCTIONS]
Manhole 11.5 4
Inlet 10 5
[STORAGE]
Tank 12 4 0 FUNCTIONAL 0 0 {}
[OUTFALLS]
Plant 9 FREE
River 9 FREE
[CONDUITS]
Trunk Manhole Inlet 100 0.013 0 0 0 {}
Works Inlet Plant 100 0.013 {} 0 0 0.1
[ORIFICES]
Gate Tank Manhole SIDE 0 0.6
[WEIRS]
Weir Inlet River TRANSVERSE 2 1.84
[XSECTIONS]
Trunk CIRCULAR 1 0 0 0
Works CIRCULAR 1 0 0 0
Gate RECT_CLOSED 0.5 0.8 0 0
Weir RECT_OPEN 3 {} 0 0
{})",
      format_catchment("Tank", network.tank_catchment_ha),
      format_catchment("Manhole", network.manhole_catchment_ha), network.tank_area_m2, network.trunk_m3s,
      network.works_offset_m, network.weir_width_m, network.extra_sections);
  return commission_city(parse_city(disable_storage_trial(
      {.model_inp = model,
       .scenario_toml = "[network]\ntreatment = [\"Plant\"]\n",
       .sites_csv = "node,actuators,max_depth_m,gateway\nInlet,,4,true\nTank,Gate,3,false\n"})));
}

float compute_flood_flow_m3s(const Network& network) {
  const Commissioning commissioning = commission_network(network);
  EXPECT_TRUE(commissioning.sites[kTank].takes_grants()) << "a gate left to the model has no flood flow";
  return commissioning.sites[kTank].reach.flood_flow_m3s;
}

// The trial's runoff grows by a factor of e in 2,632 s, and by a tenth in each sample. Its excess over the
// trunk, not over the 0.1 m3/s beyond the overflow, has to fill about 800 m3 before anything floods.
TEST(FloodFlows, AreTheRunoffThatHasFilledTheReachAboveItsNarrowestPipe) {
  for (const double trunk_m3s : {0.8, 1.2}) {
    const auto compute_excess_m3 = [&](double flow_m3s) {
      return 2632 * (flow_m3s - trunk_m3s - trunk_m3s * std::log(flow_m3s / trunk_m3s));
    };
    const float flow_m3s = compute_flood_flow_m3s({.trunk_m3s = trunk_m3s});
    EXPECT_LT(compute_excess_m3(flow_m3s / 1.1), 800);
    EXPECT_GT(compute_excess_m3(flow_m3s * 1.1), 800);
  }
}

TEST(FloodFlows, CatchmentsShareAPipeInProportionToTheirRunoff) {
  const float whole_m3s = compute_flood_flow_m3s({.tank_catchment_ha = 16, .trunk_m3s = 1});
  EXPECT_NEAR(compute_flood_flow_m3s({.manhole_catchment_ha = 4, .trunk_m3s = 1}), 0.75 * whole_m3s,
              0.1 * whole_m3s);
}

// The side pipe floods its manhole in a tenth of the rain that the trunk passes, whatever the level below it.
TEST(FloodFlows, IgnoreAFloodThatNoBackwaterReaches) {
  const char* const side_branch = R"([SUBCATCHMENTS]
SSide G Side 0.5 100 50 1 0
[JUNCTIONS]
Side 20 1
[CONDUITS]
Pipe Side Manhole 100 0.013 0 3.5 0 0.004
[XSECTIONS]
Pipe CIRCULAR 0.2 0 0 0
)";
  EXPECT_NEAR(compute_flood_flow_m3s({.extra_sections = side_branch}) / compute_flood_flow_m3s({}), 1, 0.1);
}

TEST(FloodFlows, AreZeroWithoutRunoffAndForATankThatDrainsTooSlowly) {
  EXPECT_EQ(
      compute_flood_flow_m3s(
          {.tank_catchment_ha = 0, .manhole_catchment_ha = 10, .extra_sections = "[DWF]\nTank FLOW 0.08\n"}),
      0);
  EXPECT_EQ(compute_flood_flow_m3s({.tank_area_m2 = 1000}), 0);
}

TEST(FloodFlows, WaterOverAReliefPipeFromAnotherSubtreeIsNoRunoff) {
  const Commissioning commissioning = commission_network({.extra_sections = R"([JUNCTIONS]
Fork 14 4
[CONDUITS]
Main Fork Inlet 100 0.013 0 0 0 2
Relief Fork Tank 100 0.013 0.5 0 0 0.3
[XSECTIONS]
Main CIRCULAR 1 0 0 0
Relief CIRCULAR 0.6 0 0 0
)"});
  EXPECT_NEAR(commissioning.sites[kTank].reach.regulated_flow_m3s, 0.3, 1e-4);
  EXPECT_EQ(commission_network({}).sites[kTank].reach.regulated_flow_m3s, 0);
}

}  // namespace
}  // namespace stormmesh::test
