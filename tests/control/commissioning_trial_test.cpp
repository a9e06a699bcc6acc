// What commissioning takes from its trial run.
#include <gtest/gtest-spi.h>

#include <gmock/gmock.h>

#include <initializer_list>
#include <string>
#include <string_view>

#include "common/all_storage.h"
#include "core/controller/control/control_law.h"
#include "model/city/generator.h"
#include "model/commissioning/commissioning.h"
#include "model/commissioning/overloads.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

//  Upper -> Tank -Gate-> Chamber -> Inlet -> Plant, which takes 0.2 m3/s        Inlet -Weir-> River
constexpr const char* kModel = R"([OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
END_TIME 2:00
[RAINGAGES]
G INTENSITY 1:00 1 TIMESERIES Rain
[TIMESERIES]
Rain 0 0
[SUBCATCHMENTS]
S1 G Upper 10 100 50 1 0
S2 G Inlet 20 100 50 1 0
[DWF]
Upper FLOW 0.01
[JUNCTIONS]
Upper 14.2 5
Chamber 13.9 5
Inlet 10 5
[STORAGE]
Tank 14 5 0 FUNCTIONAL 0 0 300
[OUTFALLS]
Plant 9 FREE
River 9 FREE
[CONDUITS]
Feeder Upper Tank 20 0.013 0 0
Trunk Chamber Inlet 200 0.013 0 0
Throttle Inlet Plant 100 0.013 0 0 0 0.2
[ORIFICES]
Gate Tank Chamber SIDE 0 0.6
[WEIRS]
Weir Inlet River TRANSVERSE 2 1.84
[XSECTIONS]
Feeder CIRCULAR 0.8 0 0 0
Trunk CIRCULAR 1 0 0 0
Throttle CIRCULAR 1 0 0 0
Gate RECT_CLOSED 1 1 0 0
Weir RECT_OPEN 1 5 0 0
)";
constexpr const char* kSites = "node,actuators,max_depth_m,gateway\nInlet,,4,true\nTank,Gate,3,false\n";
enum SiteName : SiteIndex { kInlet, kTank, kWell };

struct Edit {
  std::string_view original;
  std::string_view replacement;
};

// Adds a pump station that discharges into the manhole Outlet, 400 m upstream of Tank.
constexpr Edit kAddStation{"[XSECTIONS]\n", R"([STORAGE]
Well 12 4 0 FUNCTIONAL 0 0 200
[JUNCTIONS]
Outlet 15.5 3
[PUMPS]
Pump Well Outlet Lift OFF 1.2 0.4
[CURVES]
Lift Pump2 9 0.5
[CONDUITS]
Main Outlet Tank 400 0.013 0 0
[XSECTIONS]
Main CIRCULAR 0.8 0 0 0
)"};
constexpr Edit kAddStationSite{"3,false\n", "3,false\nWell,Pump,3.5,false\n"};
constexpr Edit kReplaceTankByManhole{"[STORAGE]\nTank 14 5 0 FUNCTIONAL 0 0 300", "Tank 14 5"};
constexpr Edit kRemoveThrottle{"0 0 0 0.2\n", "0 0\n"};

// Each edit applies to the model, or else to the sites.
CityTexts make_texts(std::initializer_list<Edit> edits) {
  CityTexts texts{
      .model_inp = kModel, .scenario_toml = "[network]\ntreatment = [\"Plant\"]\n", .sites_csv = kSites};
  for (const Edit& edit : edits) {
    std::string& text =
        texts.model_inp.find(edit.original) == std::string::npos ? texts.sites_csv : texts.model_inp;
    text.replace(text.find(edit.original), edit.original.size(), edit.replacement);
  }
  return texts;
}

City make_city(std::initializer_list<Edit> edits = {}) {
  return parse_city(disable_storage_trial(make_texts(edits)));
}

ReachConfig commission_reach(SiteIndex site, std::initializer_list<Edit> edits = {}) {
  return commission_city(make_city(edits)).sites[site].reach;
}

std::vector<std::string> list_notes(std::initializer_list<Edit> edits = {}) {
  return commission_city(make_city(edits)).notes;
}

TrialRun run_city_trial(const City& city) { return run_trial(city, compute_design_loads(city.model)); }

TEST(TrialRun, StartsInSteadyDryWeatherAndEndsOverloaded) {
  const City city = make_city();
  const TrialRun trial = run_city_trial(city);
  const uint32_t throttle = *find_link(city.model, "Throttle");
  EXPECT_NEAR(trial.samples.front().flows_m3s[throttle], 0.01, 0.001);
  EXPECT_NEAR(trial.samples.back().flows_m3s[throttle], 0.2, 0.001);
  EXPECT_NEAR(trial.samples.back().flows_m3s[*find_link(city.model, "Weir")], 2.2, 0.2) << "30 mm/h on 30 ha";
}

TEST(TrialRun, GoesOnWhileTheTreatedFlowGrows) {
  EXPECT_GT(run_city_trial(make_city({kRemoveThrottle})).samples.size(),
            run_city_trial(make_city()).samples.size());
}

TEST(TrialRun, IgnoresTheModelsRain) {
  EXPECT_EQ(run_city_trial(make_city({{"Rain 0 0", "Rain 0 80"}})).usual_flows_m3s,
            run_city_trial(make_city()).usual_flows_m3s);
}

TEST(TrialRun, IgnoresAnInitialDepthThatDrains) {
  const ReachConfig reach = commission_reach(kTank, {{"5 0 FUNCTIONAL 0 0 300", "5 3 FUNCTIONAL 0 0 3000"}});
  EXPECT_EQ(reach.dry_depth_m, commission_reach(kTank, {{"0 0 300", "0 0 3000"}}).dry_depth_m);
}

// The river is above the weir's crest in four points of six, and for 4% of the time.
TEST(TrialRun, AveragesAStageOverTime) {
  const City city = make_city(
      {{"River 9 FREE", "River 9 TIMESERIES Stage"},
       {"Rain 0 0", "Rain 0 0\nStage 0 9\nStage 95 9\nStage 97 16\nStage 98 16\nStage 99 16\nStage 100 16"}});
  EXPECT_EQ(run_city_trial(city).samples.front().flows_m3s[*find_link(city.model, "Weir")], 0);
}

TEST(DesignLoads, TheBaseFlowOfAnInflowSeriesIsDryWeatherFlow) {
  for (const auto& [series, dry_m3s, runoff_m3s] :
       {std::tuple{"Q 0 0.15\nQ 2 0.15", 0.15, 0.0},
        {"Q 0 0.15\nQ 1000 0.15", 0.15, 0.0},
        {"Q 0 0.1\nQ 1 0.9\nQ 2 0.1", 0.1, 0.8},
        {"Q 0 0.9\nQ 1 0.9", 0.0, 0.9},
        {"Q 0 0.1\nQ 12 0.9\nQ 24 0.1\nQ 36 0.2\nQ 48 0.1", 0.2, 0.7}}) {
    const std::string sections =
        std::string(series) + "\n[INFLOWS]\nChamber FLOW Q FLOW 1 1\n[SUBCATCHMENTS]";
    const City city = make_city({{"[SUBCATCHMENTS]", sections}});
    const DesignLoad load = compute_design_loads(city.model)[*find_node(city.model, "Chamber")];
    EXPECT_NEAR(load.dry_m3s, dry_m3s, 1e-9) << series;
    EXPECT_NEAR(load.runoff_m3s, runoff_m3s, 1e-9) << series;
  }
}

std::vector<double> compute_flows_with_controls(const std::string& controls) {
  const std::string sections = "[CONTROLS]\n" + controls + "\n[XSECTIONS]\n";
  return run_city_trial(make_city({{"[XSECTIONS]\n", sections},
                                   {"END_TIME",
                                    "START_DATE 01/31/2020\nSTART_TIME 23:00\nEND_DATE 02/01/2020\nEND_TIME"},
                                   {"Rain 0 0", "Rain 0 0\nSchedule 0 1\nSchedule 0.5 1\nSchedule 1 0"}}))
      .usual_flows_m3s;
}

TEST(TrialRun, IgnoresRulesThatFireAfterTheStart) {
  const std::vector<double> expected_flows_m3s = compute_flows_with_controls("");
  for (const std::string condition :
       {"TIME > 2", "CLOCKTIME < 12:00", "DATE > 01/31/2020", "DAY = 7", "MONTH = 2", "DAYOFYEAR > 31"}) {
    EXPECT_EQ(
        compute_flows_with_controls("RULE R\nIF SIMULATION " + condition + "\nTHEN ORIFICE Gate SETTING = 0"),
        expected_flows_m3s)
        << condition;
  }
  EXPECT_EQ(compute_flows_with_controls(
                "RULE R\nIF SIMULATION TIME > 0\nTHEN ORIFICE Gate SETTING = TIMESERIES Schedule"),
            expected_flows_m3s);
}

TEST(TrialRun, ObeysRulesOnStateAndRulesInForceAtTheStart) {
  const uint32_t gate = *find_link(make_city().model, "Gate");
  const double open_flow_m3s = compute_flows_with_controls("")[gate];
  for (const std::string condition :
       {"SIMULATION TIME > 0", "SIMULATION TIME = 0", "SIMULATION MONTH = 1", "NODE Inlet DEPTH > 0.01"}) {
    EXPECT_LT(
        compute_flows_with_controls("RULE R\nIF " + condition + "\nTHEN ORIFICE Gate SETTING = 0")[gate],
        open_flow_m3s / 2)
        << condition;
  }
}

TEST(TrialRun, AcceptsAModelThatOnlySwmmRuns) {
  const City city = make_city({{"END_TIME", "IGNORE_ROUTING YES\nEND_TIME"}});
  ASSERT_FALSE(city.model.unsupported_features.empty());
  EXPECT_NEAR(commission_city(city).sites[kInlet].reach.outlet_flow_m3s, 0.2, 0.001);
}

TEST(TrialRun, ASubcatchmentThatDrainsToItselfAddsNoLoad) {
  const City city = make_city({{"S1 G Upper", "S1 G S1"}});
  EXPECT_EQ(compute_design_loads(city.model)[*find_node(city.model, "Upper")].runoff_m3s, 0);
}

TEST(TrialRun, CommissioningDoesNotDependOnTheThreadCount) {
  const City city = parse_city(generate_city({.site_count = 500, .seed = 2, .storm_count = 1}).texts);
  const auto list_full_depths_m = [](const Commissioning& commissioning) {
    std::vector<float> depths_m(commissioning.sites.size());
    for (const SiteConfig& config : commissioning.sites) {
      depths_m[config.site] = config.reach.full_depth_m;
    }
    return depths_m;
  };
  const Commissioning expected = commission_city(city, SiteMode::kMesh, 1);
  const Commissioning actual = commission_city(city, SiteMode::kMesh, 3);
  EXPECT_THAT(expected.notes, testing::Contains(HasSubstr("no safe depth")));
  EXPECT_EQ(actual.notes, expected.notes);
  EXPECT_EQ(actual.harmed_nodes, expected.harmed_nodes);
  EXPECT_EQ(list_full_depths_m(actual), list_full_depths_m(expected));
}

TEST(TrialRoutes, ConduitsDrawnBackwardsChangeNeitherTheTreeNorTheShares) {
  const Commissioning expected = commission_city(make_city());
  const Commissioning reversed =
      commission_city(make_city({{"Upper Tank", "Tank Upper"}, {"Chamber Inlet", "Inlet Chamber"}}));
  EXPECT_EQ(reversed.topology[kTank].parent, kInlet);
  EXPECT_NEAR(reversed.sites[kTank].share_mlps, expected.sites[kTank].share_mlps, 100);
  EXPECT_NEAR(reversed.sites[kTank].reach.volumes_m3.values.back(),
              expected.sites[kTank].reach.volumes_m3.values.back(), 0.1);
}

TEST(TrialRoutes, TheFlowOfAConduitDrawnBackwardsIsNegative) {
  const City city = make_city({{"Chamber Inlet", "Inlet Chamber"}});
  EXPECT_NEAR(run_city_trial(city).samples.front().flows_m3s[*find_link(city.model, "Trunk")], -0.01, 0.001);
}

TEST(TrialShares, DryWeatherFlowIsServedBeforeRunoff) {
  const ReachConfig reach = commission_reach(kTank, {{"FLOW 0.01", "FLOW 0.08"}});
  constexpr double kRunoffM3sPerHa = 0.01 / 3600 * 1e4;
  EXPECT_NEAR(reach.local_flow_m3s,
              0.08 + 0.12 * (0.08 + 10 * kRunoffM3sPerHa) / (0.08 + 30 * kRunoffM3sPerHa), 1e-3);
}

TEST(TrialShares, AStationLeavesABottleneckWithoutControlTimeToDrainBetweenItsRuns) {
  const SiteConfig gate = commission_city(make_city()).sites[kTank];
  EXPECT_NEAR(gate.reach.local_flow_m3s, convert_to_m3s(gate.share_mlps), 1e-5);
  const Commissioning pumped =
      commission_city(make_city({{"[ORIFICES]\nGate Tank Chamber SIDE 0 0.6",
                                  "[PUMPS]\nGate Tank Chamber Lift OFF 1.2 0.4\n[CURVES]\nLift Pump2 9 0.1"},
                                 {"Gate RECT_CLOSED 1 1 0 0\n", ""}}));
  ASSERT_TRUE(pumped.sites[kTank].takes_grants());
  EXPECT_NEAR(pumped.sites[kTank].reach.local_flow_m3s, 0.95 * gate.reach.local_flow_m3s, 1e-3);
}

TEST(TrialCapacities, ARatingAgreesWithTheDryWeatherFlowUnderBackwater) {
  const ReachConfig reach = commission_reach(kInlet, {{"Plant 9 FREE", "Plant 9 FIXED 10.8"}});
  EXPECT_LT(reach.outflows_m3s.interpolate(0.6F), 0.02) << "Manning's equation gives the full 0.2 m3/s";
  EXPECT_NEAR(reach.outflows_m3s.interpolate(2), 0.2, 0.005);
}

TEST(LevelLimits, ASiteHoldsUpToItsLimitWhereNothingUpstreamIsLower) {
  EXPECT_FLOAT_EQ(commission_reach(kTank).full_depth_m, 3);
  EXPECT_THAT(list_notes(), IsEmpty());
}

TEST(LevelLimits, BackwaterStaysUnderARimUpstreamWithItsHeadLoss) {
  const float depth_m = commission_reach(kTank, {{"Upper 14.2 5", "Upper 14.2 2.5"}}).full_depth_m;
  EXPECT_LT(depth_m, 2.38);
  EXPECT_GT(depth_m, 2.25);
}

TEST(LevelLimits, ThePipeBelowALargePumpStaysPartFull) {
  EXPECT_LT(commission_reach(kTank, {kAddStation, kAddStationSite}).full_depth_m, 1.5 + 0.8);
}

TEST(LevelLimits, AGateBelowASmallPumpHoldsUpToItsLimit) {
  EXPECT_FLOAT_EQ(commission_reach(kTank, {kAddStation, kAddStationSite, {"9 0.5", "9 0.05"}}).full_depth_m,
                  3);
}

// 10 s of 0.5 m3/s lift a chamber of 5 m2 by 1 m, and the float is at 3.3 m. A basin upstream takes the
// volume of the run.
TEST(LevelLimits, ASmallChamberLeavesHeightForTheStartOfAPump) {
  const auto find_full_depth_m = [](std::string_view tank_area) {
    return commission_reach(
               kTank, {kAddStation,
                       kAddStationSite,
                       {"Outlet 15.5 3", "Outlet 18 3"},
                       {"0 0 300", tank_area},
                       {"Upper 14.2 5\n", "[STORAGE]\nUpper 14.2 5 0 FUNCTIONAL 0 0 40000\n[JUNCTIONS]\n"}})
        .full_depth_m;
  };
  EXPECT_NEAR(find_full_depth_m("0 0 5"), 2.3, 1e-3);
  EXPECT_NEAR(find_full_depth_m("0 0 20"), 3, 0.015);
}

TEST(LevelLimits, AGateInAManholeHoldsToTheCrownOrOverHalfOfItsLimit) {
  EXPECT_FLOAT_EQ(
      commission_reach(kTank, {kReplaceTankByManhole, {"CIRCULAR 0.8", "CIRCULAR 2"}}).full_depth_m, 2);
  EXPECT_FLOAT_EQ(commission_reach(kTank, {kReplaceTankByManhole}).full_depth_m, 1.65F);
}

TEST(LevelLimits, ALimitUnderTheDryWeatherLevelHoldsNothingBack) {
  EXPECT_GT(commission_reach(kInlet, {{"Inlet,,4", "Inlet,,0.1"}}).full_depth_m, 0.5);
  EXPECT_FLOAT_EQ(commission_reach(kInlet, {{"Inlet,,4", "Inlet,,0.4"}}).full_depth_m, 0.4F);
}

TEST(Overloads, ATideOverTheCrestDelaysTheSpill) {
  const auto find_spill_index = [](const City& city) {
    const TrialRun trial = run_city_trial(city);
    return find_overloads(city, DrainageTree(city, trial.usual_flows_m3s), trial)[city.sites[kTank].node]
        .spill_index;
  };
  const size_t tidal_index = find_spill_index(make_city({{"River 9 FREE", "River 9 FIXED 16 YES"}}));
  EXPECT_GT(tidal_index, find_spill_index(make_city()));
  EXPECT_NE(tidal_index, kNoSample);
}

TEST(ActuatorSelection, LeavesAGateWithNoBottleneckDownstream) {
  EXPECT_THAT(list_notes({kRemoveThrottle, {"Upper 10", "Upper 1"}, {"Inlet 20 ", "Inlet 2 "}}),
              ElementsAre(HasSubstr("'Gate' is left to the model: nothing downstream")));
}

TEST(ActuatorSelection, LeavesAGateWhoseReachFloodsWithoutControl) {
  EXPECT_THAT(list_notes({{"RECT_CLOSED 1 1", "RECT_CLOSED 0.1 0.1"}, {"0 0 300", "0 0 30"}}),
              ElementsAre(HasSubstr("no volume to spare")));
}

TEST(ActuatorSelection, LeavesAGateWhoseReachFillsInSeconds) {
  EXPECT_THAT(
      list_notes({{"0 0 300", "0 0 1.5"}, {"Upper 14.2", "Upper 18"}, {"20 0.013 0 0", "20 0.013 0 3.5"}}),
      ElementsAre(HasSubstr("before a gate can respond")));
}

TEST(ActuatorSelection, ASurchargedReachNeedsMoreVolume) {
  EXPECT_THAT(list_notes({kReplaceTankByManhole, {"CIRCULAR 0.8", "CIRCULAR 2"}}),
              ElementsAre(HasSubstr("before a gate can respond")));
  EXPECT_THAT(list_notes({kReplaceTankByManhole, {"CIRCULAR 0.8", "CIRCULAR 2"}, {"Tank 20", "Tank 200"}}),
              IsEmpty());
}

TEST(ActuatorSelection, AgainstFloodingAloneItKeepsOnlyAReachThatHoldsTheStorm) {
  constexpr Edit kRemoveOverflow{"TRANSVERSE 2", "TRANSVERSE 6"};
  EXPECT_THAT(list_notes({kRemoveOverflow, {"Chamber 13.9 5", "Chamber 12 1.5"}, {"0 0 300", "0 0 30"}}),
              ElementsAre(HasSubstr("only move that flooding")));
  EXPECT_THAT(list_notes({kRemoveOverflow, {"Chamber 13.9 5", "Chamber 12 1.5"}, {"0 0 300", "0 0 3000"}}),
              IsEmpty());
}

TEST(ActuatorSelection, LeavesAGateWhoseBackwaterFloodsUnderHalfOfItsLimit) {
  EXPECT_THAT(list_notes({{"Upper 14.2 5", "Upper 14.2 1.2"}}), ElementsAre(HasSubstr("limit of 'Upper'")));
}

TEST(ActuatorSelection, LeavesIdealPumpsAndPumpsThatNeedTooManyStarts) {
  EXPECT_THAT(list_notes({kAddStation, kAddStationSite, {"Outlet Lift", "Outlet *"}}),
              ElementsAre(HasSubstr("ideal pump")));
  EXPECT_THAT(list_notes({kAddStation, kAddStationSite, {"0 0 200", "0 0 2"}}),
              ElementsAre(HasSubstr("starts an hour")));
}

TEST(ActuatorSelection, KeepsOver95PercentInGeneratedCitiesWithoutTheStorageTrial) {
  size_t actuator_count = 0;
  size_t note_count = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const Commissioning commissioning = commission_city(
        parse_city(disable_storage_trial(generate_city({.site_count = 100, .seed = seed}).texts)));
    actuator_count += commissioning.actuators.size();
    note_count += commissioning.notes.size();
  }
  EXPECT_LT(20 * note_count, actuator_count);
}

// The design storm exceeds this gate's capacity by more than the volume above the tank's limit.
constexpr Edit kNarrowGate{"Gate RECT_CLOSED 1 1", "Gate RECT_CLOSED 0.4 0.4"};
// Without [SUBAREAS] rows, S1 and S2 shed the design storm at once, which floods Inlet without control.
constexpr Edit kAddSubareas{"[DWF]",
                            "[SUBAREAS]\nS1 0.015 0.2 1 5 25 OUTLET\nS2 0.015 0.2 1 5 25 OUTLET\n[DWF]"};

CityTexts make_texts_without_permits(std::initializer_list<Edit> edits) {
  CityTexts texts = make_texts(edits);
  texts.scenario_toml += "[control]\nrain_permits = false\n";
  return texts;
}

TEST(StorageTrial, KeepsATankWhoseOutletPassesTheDesignStorm) {
  EXPECT_THAT(commission_city(parse_city(make_texts_without_permits({kAddSubareas}))).notes, IsEmpty());
}

TEST(StorageTrial, CountsTheRunoffOfPerviousAreas) {
  const Edit add_clay{"[DWF]",
                      "S3 G Upper 30 0 3000 1 0\n[SUBAREAS]\nS3 0.01 0.05 0 0 0 OUTLET\n[INFILTRATION]\nS3 "
                      "12 12 4 7 0\n[DWF]"};
  const Edit reduce_paving{"S1 G Upper 10", "S1 G Upper 3"};
  ASSERT_THAT(
      commission_city(parse_city(make_texts_without_permits({kNarrowGate, reduce_paving, kAddSubareas})))
          .notes,
      IsEmpty());
  EXPECT_THAT(commission_city(parse_city(make_texts_without_permits(
                                  {kNarrowGate, reduce_paving, add_clay, kAddSubareas})))
                  .notes,
              ElementsAre(HasSubstr("stored water would add flooding")));
}

TEST(StorageTrial, LeavesATankThatMustBufferTheDesignStormToTheModel) {
  ASSERT_THAT(list_notes({kNarrowGate}), IsEmpty());
  const Commissioning commissioning = commission_city(parse_city(make_texts_without_permits({kNarrowGate})));
  EXPECT_THAT(commissioning.notes, ElementsAre(HasSubstr("stored water would add flooding")));
  EXPECT_EQ(commissioning.sites[kTank].share_mlps, 0U);
  EXPECT_EQ(commissioning.sites[kTank].reach.flood_flow_m3s, 0);
  EXPECT_EQ(commissioning.sites[kInlet].reach.upstream_volume_m3, 0);
}

TEST(StorageTrial, CountsPondedWaterAsFlooding) {
  const City city = parse_city(make_texts_without_permits(
      {kNarrowGate, {"END_TIME", "ALLOW_PONDING YES\nEND_TIME"}, {"Upper 14.2 5", "Upper 14.2 4 0 0 5000"}}));
  EXPECT_THAT(commission_city(city).notes, ElementsAre(HasSubstr("would add flooding at 'Upper'")));
}

TEST(StorageTrial, KeepsThatTankForALighterDesignStorm) {
  CityTexts texts = make_texts_without_permits({kNarrowGate});
  texts.scenario_toml += "design_storm_mm_per_h = 30\n";
  EXPECT_THAT(commission_city(parse_city(texts)).notes, IsEmpty());
}

TEST(StorageTrial, LeavesAWellToTheModelAndPassesTheTankBelowIt) {
  const Commissioning commissioning = commission_city(parse_city(
      make_texts_without_permits({kAddStation, kAddStationSite, {"S1 G Upper 10", "S1 G Well 6"}})));
  EXPECT_THAT(commissioning.notes,
              ElementsAre(HasSubstr("'Pump' is left to the model: stored water would add flooding at 'Well'"),
                          HasSubstr("'Gate' is left to the model: it has no safe depth")));
  EXPECT_EQ(commissioning.harmed_nodes[kTank], kNoIndex);
}

// Adds an off-line tank that fills over a weir in Tank, and whose pump discharges below Gate.
constexpr Edit kAddOfflineTank{"[XSECTIONS]\n", R"([STORAGE]
Well 12 7 0 FUNCTIONAL 0 0 100
[WEIRS]
Side Tank Well TRANSVERSE 1.8 1.84
[PUMPS]
Pump Well Chamber Lift OFF 1.2 0.4
[CURVES]
Lift Pump2 9 0.05
[XSECTIONS]
Side RECT_OPEN 1 5 0 0
)"};
constexpr Edit kEnlargeOfflineTank{"FUNCTIONAL 0 0 100", "FUNCTIONAL 0 0 1000"};

TEST(OfflineTank, NoGateDivertsWaterToAPumpThatIsLeftToTheModel) {
  ASSERT_THAT(list_notes({kAddOfflineTank, kAddStationSite}), IsEmpty());
  EXPECT_THAT(list_notes({kAddOfflineTank, kAddStationSite, kEnlargeOfflineTank}),
              ElementsAre(HasSubstr("to empty its well"), HasSubstr("would divert water into 'Well'")));
}

TEST(OfflineTank, ASmallDryWeatherFlowDoesNotMakeItAMainStation) {
  for (const char* rows : {"[DWF]\nWell FLOW 0.00001", "[DWF]\nWell FLOW 0.005"}) {
    EXPECT_THAT(list_notes({kAddOfflineTank, kAddStationSite, kEnlargeOfflineTank, {"[DWF]", rows}}),
                testing::Contains(HasSubstr("to empty its well")))
        << rows;
  }
}

TEST(OfflineTank, NoGateStartsAPumpOfItsSiteThatIsLeftToTheModel) {
  const Edit add_pump{"[XSECTIONS]",
                      "[PUMPS]\nPump Tank Chamber Lift OFF 1.8 1\n[CURVES]\nLift Pump2 9 0.2\n[XSECTIONS]"};
  ASSERT_THAT(list_notes({add_pump, {"Tank,Gate", "Tank,Gate Pump"}}), IsEmpty());
  EXPECT_THAT(list_notes({add_pump}), ElementsAre(HasSubstr("would start the pump 'Pump'")));
}

TEST(SteppedPump, ItsWellFillsToTheStepThatPassesTheDryWeatherFlow) {
  const Commissioning commissioning =
      commission_city(make_city({kAddStation,
                                 kAddStationSite,
                                 {"Lift Pump2 9 0.5", "Lift Pump2 3 0.06\nLift 9 0.12"},
                                 {"Upper FLOW 0.01", "Well FLOW 0.07"},
                                 {"S1 G Upper", "S1 G Well"}}));
  const SiteConfig& well = commissioning.sites[kWell];
  EXPECT_GT(ReachConstants(well).saturation_volume_m3, well.reach.volumes_m3.interpolate(3));
}

// The trial run sees the rules as they are at the model's start.
std::vector<std::string> list_two_gate_notes(const std::string& second_outlet_node, const Edit& edit) {
  return list_notes({{"[WEIRS]", "Second Tank " + second_outlet_node + " SIDE 0 0.6\n[WEIRS]"},
                     {"Gate RECT_CLOSED 1 1", "Second CIRCULAR 0.2 0 0 0\nGate CIRCULAR 0.5 0"},
                     {"Tank,Gate", "Tank,Gate Second"},
                     edit});
}

TEST(ActuatorSelection, LeavesGatesThatPassMoreThanTheirMainRoute) {
  constexpr Edit kNarrowTrunk{"Inlet 200 0.013 0 0", "Inlet 200 0.013 0 0 0 0.15"};
  EXPECT_THAT(list_two_gate_notes("Inlet", kNarrowTrunk),
              ElementsAre(HasSubstr("several routes"), HasSubstr("several routes")));
  EXPECT_THAT(list_two_gate_notes("Chamber", kNarrowTrunk), IsEmpty());
  EXPECT_THAT(list_two_gate_notes("Inlet", {}), IsEmpty());
}

TEST(ActuatorSelection, LeavesGatesWithOppositeFlows) {
  constexpr Edit kLoadChamber{
      "Inlet 200 0.013 0 0\n",
      "Inlet 200 0.013 0 0 0 0.2\n[SUBCATCHMENTS]\nS3 G Chamber 8 100 800 1 0\n[CONDUITS]\n"};
  EXPECT_THAT(list_two_gate_notes("Inlet", kLoadChamber),
              ElementsAre(HasSubstr("fills through one gate"), HasSubstr("fills through one gate")));
}

// The feeder's highest crown is at a depth of 2.95 m, so above it the pool is the tank and one manhole.
TEST(CommissioningTrial, P4ThePoolTableResolvesTheAreaAboveACrown) {
  const PoolTable volumes_m3 = commission_reach(kTank, {{"Tank 20 0.013", "Tank 800 0.013"},
                                                        {"Feeder CIRCULAR 0.8", "Feeder CIRCULAR 2.75"}})
                                   .volumes_m3;
  const float area_m2 = (volumes_m3.interpolate(3) - volumes_m3.interpolate(2.96F)) / 0.04F;
  EXPECT_NEAR(area_m2, 301, 15);
}

TEST(CommissioningTrial, AnOutageAtTheModelsStartLowersNoShare) {
  const auto make_rule = [](const std::string& name, const std::string& condition,
                            const std::string& setting) {
    return "RULE " + name + "\nIF SIMULATION " + condition + "\nTHEN ORIFICE Throttle SETTING = " + setting +
           "\n";
  };
  const auto make_outage = [&](const std::string& condition) {
    return make_rule("Outage", condition, "0.5") + "ELSE ORIFICE Throttle SETTING = 1\n";
  };
  const auto compute_share_mlps = [](const std::string& rules) {
    const std::string sections = "[CONTROLS]\n" + rules + "[ORIFICES]\nThrottle Inlet Plant SIDE 0 0.6";
    return commission_city(
               make_city({{"Throttle Inlet Plant 100 0.013 0 0 0 0.2\n[ORIFICES]", sections},
                          {"Throttle CIRCULAR 1 0", "Throttle RECT_CLOSED 0.25 0.25"},
                          {"END_TIME", "START_DATE 01/31/2020\nEND_DATE 01/31/2020\nEND_TIME"},
                          {"Rain 0 0", "Rain 0 0\nSchedule 0 0.5\nSchedule 1 0.5\nSchedule 1.1 1"}}))
        .sites[kTank]
        .share_mlps;
  };
  const uint32_t expected_mlps = compute_share_mlps(make_outage("TIME > 1"));
  for (const std::string& rules :
       {make_outage("TIME < 1"), make_outage("CLOCKTIME < 11:50"), make_outage("DATE < 02/02/2020"),
        // A second rule divides the rest of the day into states of under 8 h.
        make_outage("CLOCKTIME < 1:00") +
            make_rule("Day", "CLOCKTIME >= 8:30\nAND SIMULATION CLOCKTIME < 16:15", "1"),
        make_rule("Start", "TIME = 0", "0.5") + make_rule("End", "TIME = 1", "1"),
        make_rule("Schedule", "TIME > 0", "TIMESERIES Schedule")}) {
    EXPECT_GE(compute_share_mlps(rules), expected_mlps) << rules;
  }
  // KnownBugADailyOutageOfOverHalfTheDayPassesForTheCapacity
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(compute_share_mlps(make_outage("CLOCKTIME < 13:00")), expected_mlps),
                          "expected_mlps");
  // Only some states of this day get a trial run.
  std::string divided_day = make_outage("CLOCKTIME < 1:00");
  for (int hour = 9; hour < 24; hour += 2) {
    divided_day += make_rule("At" + std::to_string(hour), "CLOCKTIME = " + std::to_string(hour) + ":00", "1");
  }
  EXPECT_GE(compute_share_mlps(divided_day), expected_mlps);
  // A setting that no later event takes back is the plant's capacity.
  EXPECT_LT(compute_share_mlps(make_rule("Start", "TIME = 0", "0.5") + make_rule("Later", "TIME > 1", "0.4")),
            expected_mlps);
}

TEST(CommissioningTrial, AShortScheduledBoostRaisesNoShare) {
  const auto compute_share_mlps = [](const std::string& condition, const std::string& setting) {
    const std::string sections = "[CONTROLS]\nRULE Boost\nIF SIMULATION " + condition +
                                 "\nTHEN ORIFICE Throttle SETTING = " + setting +
                                 "\nELSE ORIFICE Throttle SETTING = 0.5\n"
                                 "[ORIFICES]\nThrottle Inlet Plant SIDE 0 0.6";
    return commission_city(make_city({{"Throttle Inlet Plant 100 0.013 0 0 0 0.2\n[ORIFICES]", sections},
                                      {"Throttle CIRCULAR 1 0", "Throttle RECT_CLOSED 0.25 0.25"}}))
        .sites[kTank]
        .share_mlps;
  };
  const uint32_t expected_mlps = compute_share_mlps("TIME > 0", "0.5");
  for (const char* condition :
       {"CLOCKTIME >= 23:00\nAND SIMULATION CLOCKTIME < 23:10", "CLOCKTIME >= 23:30",
        "TIME > 1\nAND SIMULATION TIME < 25", "CLOCKTIME >= 15:00\nAND SIMULATION CLOCKTIME < 23:00",
        "CLOCKTIME >= 12:00", "CLOCKTIME >= 0:05\nAND SIMULATION CLOCKTIME < 0:15"}) {
    EXPECT_EQ(compute_share_mlps(condition, "1"), expected_mlps) << condition;
  }
}

TEST(OutletGauge, DetectsNoDriftWhereWaterStandsInDryWeather) {
  EXPECT_TRUE(commission_reach(kWell, {kAddStation, kAddStationSite}).can_detect_drift);
  EXPECT_FALSE(commission_reach(kWell, {kAddStation, kAddStationSite, {"400 0.013 0 0", "400 0.013 0 3"}})
                   .can_detect_drift)
      << "a rising main";
}

TEST(CommissioningTrial, P4NoVolumeAboveACrestIsOfferedUnderAHighRiver) {
  const Commissioning commissioning =
      commission_city(make_city({{"River 9 FREE", "River 9 FIXED 14.5 YES"},
                                 {"Inlet 10 5\n[STORAGE]", "[STORAGE]\nInlet 10 5 0 FUNCTIONAL 0 0 80"},
                                 {"TRANSVERSE 2", "TRANSVERSE 1"}}),
                      SiteMode::kMesh);
  const SiteConfig& config = commissioning.sites[kInlet];
  ASSERT_GT(config.reach.full_depth_m, 2);
  ControllerStorage storage;
  ControlLaw law(config, storage.reset());
  MeshView view;
  view.upstream.release_m3s = view.upstream.mean_release_m3s = 0.2F;
  for (int64_t time_ms = 0; time_ms < 3'600'000; time_ms += kSamplePeriod.count()) {
    law.observe({.time_ms = time_ms, .depth_m = 1}, /*is_suspect=*/false, view);
  }
  EXPECT_LE(convert_to_m3s(law.get_publication().offer_mlps), (1 + kMeteringFraction) * 0.2F);
}

// Side drains past the gate, and fills from Upper. Between Upper and Tank lies a siphon.
TEST(CommissioningTrial, P4TheConnectedPoolGoesOnBehindASiphon) {
  const Commissioning commissioning = commission_city(
      make_city(
          {{"[STORAGE]", "Siphon 11 9\n[STORAGE]\nSide 15 5 0 FUNCTIONAL 0 0 200"},
           {"Feeder Upper Tank",
            "Leg Siphon Tank 20 0.013 0 0\nLoop Side Upper 20 0.013 0.5 0\n"
            "Relief Side Inlet 200 0.013 0 0\nFeeder Upper Siphon"},
           {"[XSECTIONS]",
            "[XSECTIONS]\nLeg CIRCULAR 0.8 0 0 0\nLoop CIRCULAR 0.3 0 0 0\nRelief CIRCULAR 0.3 0 0 0"}}),
      SiteMode::kMesh);
  const ReachConfig& reach = commissioning.sites[kTank].reach;
  ASSERT_LT(reach.volumes_m3.interpolate(3) - reach.volumes_m3.interpolate(2), 310);
  EXPECT_NEAR(reach.connected_volumes_m3.interpolate(3) - reach.connected_volumes_m3.interpolate(2), 500, 10);
}

}  // namespace
}  // namespace stormmesh::test
