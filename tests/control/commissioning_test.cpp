#include "model/commissioning/commissioning.h"
#include "common/all_storage.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <numbers>
#include <string>

#include "city/input_error_matcher.h"
#include "model/city/generator.h"

namespace stormmesh::test {
namespace {

//  Tank -Gate-> Relay -> Inlet -> Plant       Island -> Sea
//  Well -Pump-> Manhole -> Relay              Inlet -Weir-> River
//  Tank -Bypass-> Inlet, high up              Tank -Relief-> Brook, driven
//  Backward <- Relay, drawn against the flow
constexpr const char* kModel = R"([OPTIONS]
FLOW_UNITS CMS
END_TIME 2:00
[RAINGAGES]
G INTENSITY 1:00 1 TIMESERIES T
[TIMESERIES]
T 0 0
[SUBCATCHMENTS]
S1 G Upper 30 100 50 1 0
S2 G Well 10 100 50 1 0
[JUNCTIONS]
Upper 12.1 4
Manhole 11.5 4
Relay 11 4
Backward 12 4
Inlet 10 5
Island 5 2
[STORAGE]
Tank 12 4 0 FUNCTIONAL 0 0 50
Well 8 3 0 FUNCTIONAL 0 0 40
[OUTFALLS]
Plant 9 FREE
River 9 FREE
Brook 9 FREE
Sea 4 FREE
[CONDUITS]
C1 Upper Tank 100 0.013 0 0
C2 Manhole Relay 100 0.013 0 0
C3 Relay Inlet 100 0.013 0 0
C4 Inlet Plant 100 0.013 0 0 0 0.4
C5 Island Sea 100 0.013 0 0
C6 Relay Backward 100 0.013 0 0
Bypass Tank Inlet 10 0.013 3.5 0
[ORIFICES]
Gate Tank Relay SIDE 0 0.6 NO 0.05
Relief Tank Brook SIDE 2 0.6
[PUMPS]
Pump Well Manhole Lift OFF 1.2 0.4
[WEIRS]
Weir Inlet River TRANSVERSE 2 1.84
[CURVES]
Lift Pump3 0 0.4
Lift 8 0
[XSECTIONS]
C1 CIRCULAR 1 0 0 0
C2 CIRCULAR 1 0 0 0
C3 CIRCULAR 1 0 0 0
C4 CIRCULAR 1 0 0 0
C5 CIRCULAR 1 0 0 0
C6 CIRCULAR 1 0 0 0
Bypass CIRCULAR 0.3 0 0 0
Gate RECT_CLOSED 0.5 1 0 0
Relief RECT_CLOSED 0.5 1 0 0
Weir RECT_OPEN 1 5 0 0
)";

constexpr const char* kSites = R"(node,actuators,max_depth_m,gateway,mode
Inlet,,4,true,mesh
Relay,,3,false,mesh
Tank,Gate Relief,3,false,mesh
Well,Pump,2.5,false,shadow
Backward,,3,false,mesh
Island,,1.5,true,mesh
)";
enum SiteName : SiteIndex { kInlet, kRelay, kTank, kWell, kBackward, kIsland };

constexpr const char* kScenario =
    "[network]\ntreatment = [\"Plant\"]\n[control]\ndesign_storm_mm_per_h = 0\n";

City make_city(const std::string& control_keys = "") {
  return parse_city({.model_inp = kModel, .scenario_toml = kScenario + control_keys, .sites_csv = kSites});
}

class CommissioningTest : public testing::Test {
 protected:
  const City city = make_city();
  const Commissioning commissioning = commission_city(city);
  const std::vector<SiteConfig>& sites = commissioning.sites;
  const std::vector<SiteTopology>& topology = commissioning.topology;
};

TEST_F(CommissioningTest, ParentsFollowTheDryWeatherRoute) {
  EXPECT_EQ(topology[kTank].parent, kRelay) << "not along the bypass";
  EXPECT_EQ(topology[kWell].parent, kRelay) << "through a manhole with no controller";
  EXPECT_EQ(topology[kBackward].parent, kRelay) << "down a pipe that is drawn uphill";
  EXPECT_EQ(topology[kTank].owner, kInlet);
  EXPECT_EQ(topology[kTank].owner_hop_count, 2);
}

TEST(Commissioning, AtAFlowSplitTheRouteFollowsTheTrunkAndNotAShorterReliefPipe) {
  std::string model = kModel;
  model.insert(model.find("Bypass Tank Inlet"), "Short Manhole Inlet 120 0.013 0 0\n");
  model += "Short CIRCULAR 0.2 0 0 0\n";
  const Commissioning commissioning =
      commission_city(parse_city({.model_inp = model, .scenario_toml = kScenario, .sites_csv = kSites}));
  EXPECT_EQ(commissioning.topology[kWell].parent, kRelay);
  EXPECT_NEAR(commissioning.sites[kWell].reach.local_flow_m3s, 0.95 * 0.1, 1e-5);
}

TEST(Commissioning, TheCrestsOfAMetersChecksBracketTheTrueOne) {
  // The weir's crest is 2 m above the invert of Inlet, and a conduit follows it.
  const auto find_crest = [](const char* offsets, const char* section) {
    std::string model = kModel;
    model.replace(model.find("River TRANSVERSE"), 5, "Chamber");
    model +=
        fmt::format("Tail {} 0 0 0\n[JUNCTIONS]\nChamber 10 6\n[CONDUITS]\nTail Chamber River 30 0.013 {}\n",
                    section, offsets);
    const City city = parse_city({.model_inp = model, .scenario_toml = kScenario, .sites_csv = kSites});
    return commission_city(city).sites[kInlet].overflow_crest.value();
  };
  EXPECT_FLOAT_EQ(find_crest("0 4.5", "CIRCULAR 1").depth_m, 3.5);
  EXPECT_FLOAT_EQ(find_crest("4 0", "DUMMY 0").no_spill_depth_m, 1.5);
}

TEST_F(CommissioningTest, RolesFollowWhatASiteControls) {
  EXPECT_EQ(sites[kInlet].role, SiteRole::kInlet);
  EXPECT_EQ(sites[kRelay].role, SiteRole::kRelay);
  EXPECT_EQ(sites[kTank].role, SiteRole::kHolder) << "a driven relief gate is no overflow";
  EXPECT_FLOAT_EQ(sites[kInlet].reach.full_depth_m, 2) << "the crest, which is under the limit";
  EXPECT_FALSE(sites[kTank].actuators[0].is_diversion);
  EXPECT_TRUE(sites[kTank].actuators[1].is_diversion);
}

TEST_F(CommissioningTest, ASiteCutOffFromTreatmentIsARootButNoInlet) {
  EXPECT_EQ(sites[kIsland].parent_index, kNoNeighbour);
  EXPECT_TRUE(sites[kIsland].is_owner);
  EXPECT_NE(sites[kIsland].role, SiteRole::kInlet);
}

TEST_F(CommissioningTest, P4SharesDivideTheBottleneckByRunoff) {
  EXPECT_NEAR(sites[kTank].reach.local_flow_m3s, 0.3, 1e-5);
  EXPECT_NEAR(sites[kWell].reach.local_flow_m3s, 0.95 * 0.1, 1e-5);
  EXPECT_GT(sites[kWell].share_mlps, 120'000) << "with the pump's run";
  EXPECT_NEAR(sites[kRelay].share_mlps, 400'000, 10);
  EXPECT_EQ(sites[kRelay].share_mlps, sites[kTank].share_mlps + sites[kWell].share_mlps);
  EXPECT_EQ(sites[kBackward].share_mlps, 0) << "nothing there can use a share";
}

TEST_F(CommissioningTest, AFullPoolHoldsItsChamberManholesAndPipes) {
  const double expected_m3 =
      50 * 3 + 100 * std::numbers::pi / 4 + 2.9 * city.model.options.min_surface_area_m2;
  EXPECT_NEAR(sites[kTank].reach.volumes_m3.interpolate(3), expected_m3, 0.01 * expected_m3);
  EXPECT_NEAR(sites[kTank].reach.chamber_area_m2, 50, 1e-3);
}

TEST_F(CommissioningTest, RatingsMatchTheOrificeEquationAndThePumpCurve) {
  const Rating& gate = sites[kTank].actuators[0].rating;
  EXPECT_NEAR(gate.compute_flow_m3s(0.4F, 2, 0), 0.6 * 0.2 * std::sqrt(19.62 * 1.9), 1e-4);
  EXPECT_NEAR(gate.compute_flow_m3s(0.4F, 2, 2.5F), 0.6 * 0.2 * std::sqrt(19.62 * 0.5), 1e-4) << "drowned";
  EXPECT_EQ(gate.compute_flow_m3s(1, 2, 3.5F), 0) << "adverse head";
  const ActuatorConfig& pump = sites[kWell].actuators[0];
  EXPECT_NEAR(pump.rating.compute_flow_m3s(1, 1.5F, 0), 0.3, 1e-4) << "a lift of 2 m";
  EXPECT_FLOAT_EQ(pump.limits.dry_run_depth_m, 0.2F);
}

TEST_F(CommissioningTest, ASiteRunsInTheLowerOfItsModeAndThePolicy) {
  const Commissioning local = commission_city(city, SiteMode::kLocal);
  EXPECT_EQ(local.sites[kTank].mode, SiteMode::kLocal);
  EXPECT_EQ(local.sites[kWell].mode, SiteMode::kShadow);
}

TEST(ControlTable, SetsKnownKeysAndRefusesOthers) {
  EXPECT_FLOAT_EQ(commission_city(make_city("gate_deadband = 0.25")).sites[0].tuning->gate_deadband, 0.25F);
  EXPECT_THAT([] { commission_city(make_city("band = 1")); }, throws_input_error("'band'", "gate_deadband"));
  EXPECT_THAT([] { commission_city(make_city("gate_deadband = 2")); },
              throws_input_error("gate_deadband", "range"));
}

void expect_consistent_neighbours(const Commissioning& commissioning) {
  for (const SiteConfig& config : commissioning.sites) {
    ASSERT_LE(config.neighbours.size(), kMaxNeighbours);
    const SiteIndex parent =
        config.parent_index == kNoNeighbour ? kNoSite : config.neighbours[config.parent_index].site;
    EXPECT_EQ(parent, commissioning.topology[config.site].parent);
    uint64_t share_sum_mlps = 0;
    for (const NeighbourConfig& neighbour : config.neighbours) {
      EXPECT_EQ(neighbour.is_child, commissioning.topology[neighbour.site].parent == config.site);
      if (neighbour.is_child || neighbour.site == parent) {
        EXPECT_EQ(std::ranges::count(commissioning.sites[neighbour.site].neighbours, config.site,
                                     &NeighbourConfig::site),
                  1);
      }
      share_sum_mlps += neighbour.share_mlps;
    }
    // A reach buffers the runs of pumps, so there the shares need to fit only the outlet.
    EXPECT_LE(share_sum_mlps,
              std::max(config.share_mlps,
                       config.takes_grants() ? convert_to_mlps(config.reach.outlet_flow_m3s) : 0));
    EXPECT_LT(config.gateway_hop_count, UINT8_MAX);
  }
}

TEST(Commissioning, P4IrregularCitiesGiveOneTreeWhoseSharesFit) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const City city =
        parse_city(disable_storage_trial(generate_city({.site_count = 150, .seed = seed}).texts));
    const Commissioning commissioning = commission_city(city);
    expect_consistent_neighbours(commissioning);
    for (const SiteConfig& config : commissioning.sites) {
      EXPECT_EQ(commissioning.sites[commissioning.topology[config.site].root].role, SiteRole::kInlet);
      EXPECT_TRUE(config.actuators.empty() || config.share_mlps > 0);
    }
  }
}

// The sewer carries the design storm, so every tank also stores water at the defaults.
TEST(Commissioning, BranchesBeyondTheNeighbourTableKeepToTheirShares) {
  constexpr int kBranchCount = 40;
  CityTexts texts{.model_inp = R"([OPTIONS]
FLOW_UNITS CMS
END_TIME 1:00
[RAINGAGES]
Gauge INTENSITY 1:00 1 TIMESERIES Rain
[TIMESERIES]
Rain 0 0
[JUNCTIONS]
Hub 11 8
Inlet 10 6
[OUTFALLS]
Plant 9 FREE
River 9 FREE
[CONDUITS]
C1 Hub Inlet 100 0.013 0 0
C2 Inlet Plant 100 0.013 0 0 0 0.4
[WEIRS]
Overflow Inlet River TRANSVERSE 2 1.84
[XSECTIONS]
C1 CIRCULAR 2.5 0 0 0
C2 CIRCULAR 1 0 0 0
Overflow RECT_OPEN 3 20 0 0
)",
                  .sites_csv = "node,actuators,max_depth_m,gateway\nInlet,,3,true\n"};
  for (int branch = 0; branch < kBranchCount; ++branch) {
    texts.model_inp += fmt::format(
        "[STORAGE]\nT{0} 15 3 0 FUNCTIONAL 0 0 100\n[ORIFICES]\nG{0} T{0} Hub SIDE 0 0.6\n"
        "[XSECTIONS]\nG{0} CIRCULAR 0.3 0 0 0\n[SUBCATCHMENTS]\nS{0} Gauge T{0} 0.4 100 50 1 0\n"
        "[SUBAREAS]\nS{0} 0.015 0.2 1 5 25 OUTLET\n",
        branch);
    texts.sites_csv += fmt::format("T{0},G{0},2,false\n", branch);
  }
  for (const char* setting : {"", "control.design_storm_mm_per_h = 0\n"}) {
    SCOPED_TRACE(setting);
    texts.scenario_toml = fmt::format("network.treatment = ['Plant']\n{}", setting);
    const Commissioning commissioning = commission_city(parse_city(texts));
    expect_consistent_neighbours(commissioning);
    EXPECT_GT(std::ranges::count(commissioning.sites, kNoNeighbour, &SiteConfig::parent_index), 1);
    for (int branch = 1; branch <= kBranchCount; ++branch) {
      EXPECT_NEAR(commissioning.sites[branch].share_mlps, 400'000.0 / kBranchCount, 10);
    }
  }
}

}  // namespace
}  // namespace stormmesh::test
