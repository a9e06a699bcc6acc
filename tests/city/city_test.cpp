#include "model/city/city.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "city/input_error_matcher.h"
#include "common/files.h"
#include "model/city/site_graph.h"
#include "model/city/sites_file.h"
#include "model/commissioning/commissioning.h"
#include "model/commissioning/description.h"
#include "model/plant/warnings.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

//  Low -> Tank -Gate-> Mid -> Inlet -> Plant      Island -> Sea
//         Well -Pump-> Mid    Inlet -Weir-> River
//                      Ruled -Valve-> Mid, and Ruled -Flap-> Brook
const std::string kModel = R"([OPTIONS]
FLOW_UNITS CMS
END_TIME 2:00
[RAINGAGES]
G INTENSITY 1:00 1 TIMESERIES T
[TIMESERIES]
T 0 99
[SUBCATCHMENTS]
S G Low 1 50 50 1 0
[JUNCTIONS]
Low 13 1.5
Mid 11 4
Inlet 10 5
Ruled 12 4
Island 5 2
[STORAGE]
Tank 12 4 0 FUNCTIONAL 0 0 50
Well 8 3 0 FUNCTIONAL 0 0 50
[OUTFALLS]
Plant 9 FREE
River 9 FREE
Brook 9 FREE
Sea 4 FREE
[CONDUITS]
C1 Low Tank 100 0.013 0 0
C2 Mid Inlet 100 0.013 0 0
C3 Inlet Plant 100 0.013 0 0
C4 Island Sea 100 0.013 0 0
[ORIFICES]
Gate Tank Mid SIDE 0 0.65 NO 0.05
Valve Ruled Mid SIDE 0 0.65
Flap Ruled Brook SIDE 2.5 0.65
[PUMPS]
Pump Well Mid *
[WEIRS]
Weir Inlet River TRANSVERSE 2 1.84
[XSECTIONS]
C1 CIRCULAR 1
C2 CIRCULAR 1
C3 CIRCULAR 1
C4 CIRCULAR 1
Gate CIRCULAR 1
Valve CIRCULAR 1
Flap CIRCULAR 1
Weir RECT_OPEN 1 5
[CONTROLS]
RULE R
IF NODE Ruled DEPTH > 1
THEN ORIFICE Valve SETTING = 1
[COORDINATES]
Inlet 0 0
Well 100 0
Island 90 0
)";

const std::string kNetwork = "[network]\ntreatment = ['Plant']\n";
const std::string kSites =
    "node,actuators,max_depth_m,gateway\nInlet,,2,true\nTank,Gate,2.5,false\nWell,Pump,1,false\n";
const std::string kSitesHeader = "node,actuators,max_depth_m,gateway,mode\n";

City parse_scenario_city(const std::string& tables, const CityOverrides& overrides = {}) {
  return parse_city({kModel, kNetwork + tables, kSites}, overrides);
}

City parse_sites(const std::string& sites_csv) { return parse_city({kModel, kNetwork, sites_csv}); }

std::vector<CurvePoint> parse_rain(const std::string& rain_csv, const std::string& storm_keys = "") {
  return parse_city({kModel, kNetwork + "[storm]\n" + storm_keys, kSites, rain_csv})
      .model.gauges[0]
      .intensities;
}

std::string get_logger_name(const City& city, std::string_view node) {
  const uint16_t site = city.logger_by_node[*find_node(city.model, node)];
  return site == kNoSiteIndex ? "" : city.sites[site].name;
}

// A chain of `count` manholes, N0 at the outfall, with a gate at the top.
std::string make_chain_model(int count) {
  std::string text = "[OPTIONS]\nFLOW_UNITS CMS\nEND_TIME 1:00\n[OUTFALLS]\nN-1 0 FREE\n";
  for (int node = 0; node < count; ++node) {
    text += fmt::format(fmt::runtime(node + 1 < count ? "[CONDUITS]\nL{0} N{0} N{1} 50 0.013 0 0\n"
                                                      : "[ORIFICES]\nL{0} N{0} N{1} SIDE 0 0.6\n"),
                        node, node - 1);
    text += fmt::format("[STORAGE]\nN{0} {0}.5 3 0 FUNCTIONAL 0 0 5\n[XSECTIONS]\nL{0} CIRCULAR 1\n", node);
  }
  return text;
}

TEST(City, ListsLinksByDirection) {
  const City city = parse_sites(kSites);
  const uint32_t inlet = *find_node(city.model, "INLET");
  EXPECT_THAT(city.adjacency.get_outgoing_links(inlet), ElementsAre(2, *find_link(city.model, "weir")));
  EXPECT_THAT(city.adjacency.get_incoming_links(inlet), ElementsAre(1));
  EXPECT_EQ(city.adjacency.get_links(inlet).size(), 3);
}

TEST(City, ConnectsSitesWithNoOtherSiteBetween) {
  EXPECT_THAT(parse_sites(kSites).sites[1].neighbours, ElementsAre(0, 2));
  const City city = parse_sites(kSites + "Mid\nIsland\n");
  EXPECT_THAT(city.sites[1].neighbours, ElementsAre(3));
  EXPECT_THAT(city.sites[4].neighbours, IsEmpty());
  EXPECT_THAT(count_hops_to_gateways(city), ElementsAre(0, 2, 2, 1, kNoIndex));
  EXPECT_THAT(list_input_warnings(city, PlantBackend::kNative),
              testing::Contains(HasSubstr("Site 'Island' has no radio path to a gateway")));
}

// P3: every spill has exactly one logger.
TEST(City, GivesEachSpillToTheNearestSite) {
  const City city = parse_scenario_city("other_outfalls = ['Brook']\noverflows = ['Low']");
  EXPECT_EQ(get_logger_name(city, "River"), "Inlet");
  EXPECT_EQ(get_logger_name(city, "Low"), "Tank");
  EXPECT_EQ(get_logger_name(city, "Sea"), "Well") << "nearest on the map";
  EXPECT_EQ(get_logger_name(city, "Plant"), "");
  EXPECT_EQ(get_logger_name(city, "Brook"), "");
  EXPECT_EQ(city.discharge_classes[0], DischargeClass::kOverflow);
  std::vector<int> logger_counts(city.model.nodes.size());
  for (const Site& site : city.sites) {
    for (const uint32_t node : site.totaliser_nodes) {
      ++logger_counts[node];
    }
  }
  for (size_t node = 0; node < logger_counts.size(); ++node) {
    EXPECT_EQ(logger_counts[node], is_spill(city.discharge_classes[node]) ? 1 : 0);
  }
}

TEST(City, LimitsTheTotalisersOfEachSite) {
  constexpr size_t kNodeCount = 2500;
  std::string model = make_chain_model(1);
  for (size_t node = 1; node < kNodeCount; ++node) {
    model += fmt::format(
        "[JUNCTIONS]\nJ{0} 2 3\n[CONDUITS]\nC{0} J{0} N0 50 0.013 0 0\n[XSECTIONS]\nC{0} CIRCULAR 1\n", node);
  }
  for (const char* sites_csv : {"", "node\nJ1\nJ2\nJ3\n"}) {
    const City city = parse_city({.model_inp = model, .sites_csv = sites_csv});
    ASSERT_EQ(city.sites.size(), 3);
    size_t totaliser_count = 0;
    for (size_t site = 0; site < city.sites.size(); ++site) {
      EXPECT_LE(city.sites[site].totaliser_nodes.size(), kMaxTotalisers);
      EXPECT_EQ(city.logger_by_node[city.sites[site].node], site);
      for (const uint32_t node : city.sites[site].totaliser_nodes) {
        totaliser_count += city.logger_by_node[node] == site ? 1 : 0;
      }
    }
    EXPECT_EQ(totaliser_count, kNodeCount);
  }
  EXPECT_THAT([&] { commission_city(parse_city({.model_inp = model, .sites_csv = "node\nJ1\n"})); },
              throws_input_error("sites.csv", "2500 nodes", "add 2 more"));
}

TEST(City, WarnsOfASiteBeyondTheLongestRoute) {
  std::string sites_csv = "node,gateway\nN0,true\n";
  for (int node = 1; node <= 255; ++node) {
    sites_csv += fmt::format("N{},false\n", node);
  }
  const auto warnings =
      list_input_warnings(parse_city({make_chain_model(256), "", sites_csv}), PlantBackend::kSwmm);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("'N255' has no radio path to a gateway within 254 hops")));
}

TEST(City, DrivesNoGateThatIsTooSlowToCommission) {
  std::string model = kModel;
  model.replace(model.find("NO 0.05"), 7, "NO 1000");
  EXPECT_THAT(parse_city({model, kNetwork}).default_notes,
              testing::Contains(HasSubstr("'Gate': it takes over a day")));
  EXPECT_THAT(
      [&] {
        parse_city({model, kNetwork, kSites});
      },
      throws_input_error("sites.csv:3", "over a day"));
}

TEST(City, NamesWhatAnEditorLeftInAFile) {
  EXPECT_THAT(
      [] {
        parse_city({kModel, kNetwork, kSites, "", "node,max_depth_m\n"});
      },
      throws_input_error("limits.csv", "no limits"));
  EXPECT_THAT([] { parse_city({kModel + "[JUNCTIONS]\nNew\u00A09\u00A02\n"}); },
              throws_input_error("no-break space"));
}

TEST(City, NeedsATreatmentOutfallAmongSeveral) {
  EXPECT_THAT([] { require_treatment(parse_city({kModel})); },
              throws_input_error("--treatment", "Plant, River, Brook, Sea"));
  EXPECT_THAT(list_input_warnings(parse_city({kModel}), PlantBackend::kNative),
              testing::Contains(HasSubstr("only the passive policy")));
  EXPECT_THAT(parse_city({make_chain_model(3)}).treatment_nodes, ElementsAre(0));
}

TEST(City, NamesTheOutfallsThatLookLikeCleanWater) {
  // River takes runoff only over a weir. Sea takes that of Island directly.
  const std::string model = kModel + "[SUBCATCHMENTS]\nPark G Island 1 50 50 1 0\n[DWF]\nLow FLOW 0.01\n";
  EXPECT_THAT(list_outfall_warnings(parse_city({model, kNetwork})),
              ElementsAre(HasSubstr("'Sea' looks like clean water")));
  EXPECT_THAT(list_outfall_warnings(parse_city({model, kNetwork + "other_outfalls = ['Sea']"})), IsEmpty());
  EXPECT_THAT(list_outfall_warnings(parse_city({model + "Island FLOW 0.01", kNetwork})), IsEmpty());
}

TEST(City, AppliesCommandLineOverrides) {
  const City city =
      parse_scenario_city("[storm]\nduration_h = 5", {.seed = 8, .duration_h = 0.5, .treatment = {"sea"}});
  EXPECT_EQ(city.scenario.seed, 8);
  EXPECT_EQ(city.model.options.duration_s, 1800);
  EXPECT_THAT(city.treatment_nodes, ElementsAre(*find_node(city.model, "Sea")));
  EXPECT_THAT([] { parse_scenario_city("", {.duration_h = -1}); }, throws_input_error("--duration-h is -1"));
  EXPECT_THAT([] { parse_scenario_city("", {.treatment = {"Mid"}}); },
              throws_input_error("'Mid'", "Plant, River"));
}

TEST(City, PrefersTheAssetsStrokeThenTheModelsThenTheDefault) {
  const auto get_stroke_s = [](const City& city) {
    return city.sites.at(1).actuators.at(0).limits.gate_stroke_s;
  };
  EXPECT_EQ(get_stroke_s(parse_scenario_city("[limits.gate]\ngate_stroke_s = 30")), 30);
  EXPECT_EQ(get_stroke_s(parse_scenario_city("[limits]\ngate_stroke_s = 30")), 180);
  EXPECT_EQ(get_stroke_s(parse_sites(kSitesHeader + "Inlet\nRuled,Valve")), 120);
}

TEST(City, ResolvesFaultsAndOperatorEvents) {
  const City city = parse_scenario_city(R"([[fault]]
kind = "crash"
start_s = 1
sites = ["well", "Inlet", "Well"]
[[operator]]
action = "lockout"
time_s = 1
asset = "Pump"
by = "crew")");
  EXPECT_THAT(city.scenario.faults[0].sites, ElementsAre(0, 2));
  EXPECT_EQ(city.scenario.operator_events[0].site, 2);
}

TEST(City, DrawsAFractionOfSitesFromTheSeed) {
  const auto draw_sites = [](uint64_t seed, double fraction) {
    const std::string fault = fmt::format("[[fault]]\nkind = 'crash'\nstart_s = 1\nfraction = {}", fraction);
    return parse_city({make_chain_model(40), fault}, {.seed = seed}).scenario.faults[0].sites;
  };
  EXPECT_EQ(draw_sites(1, 0.25).size(), 10);
  EXPECT_EQ(draw_sites(1, 0.001).size(), 1);
  EXPECT_EQ(draw_sites(1, 1).size(), 40);
  EXPECT_EQ(draw_sites(1, 0.25), draw_sites(1, 0.25));
  EXPECT_NE(draw_sites(1, 0.25), draw_sites(2, 0.25));
}

TEST(City, NamesTheLineOfAnUnknownAsset) {
  for (const auto& [tables, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"overflows = ['River']", ":3: overflow 'River'"},
           {"other_outfalls = ['Plant']", ":2: treatment 'Plant'"},
           {"[limits.Weir]", ":3: asset 'Weir' is not a link that a site drives"},
           {"[[fault]]\nkind = 'crash'\nstart_s = 1\nsites = ['Mid']",
            ":6: fault site 'Mid' is not a site"}}) {
    EXPECT_THAT([text = tables] { parse_scenario_city(text); }, throws_input_error(expected));
  }
}

TEST(SiteDefaults, ChooseSitesActuatorsLimitsAndGateways) {
  const City city = parse_city({kModel, kNetwork});
  EXPECT_EQ(format_sites_csv(city),
            "node,actuators,max_depth_m,gateway,mode,rain_gauge\n"
            "Inlet,,2,true,mesh,\n"         // The weir's crest.
            "Ruled,,2.5,true,mesh,\n"       // The overflow's sill.
            "Tank,Gate,2.2,false,mesh,G\n"  // 0.3 m under the rim of Low.
            "Well,Pump,2.7,false,mesh,\n");
  EXPECT_THAT(describe_city(city), testing::AllOf(HasSubstr("'Valve': the model's control rules drive it"),
                                                  HasSubstr("'Flap': it leads only to a river"),
                                                  HasSubstr("under the rim of 'Low'")));
  const City reread = parse_sites(format_sites_csv(city));
  EXPECT_EQ(format_sites_csv(reread), format_sites_csv(city));
  EXPECT_THAT(describe_city(reread), Not(HasSubstr("max_depth_m =")));
}

TEST(SiteDefaults, PutEverySiteWithinTenHopsOfAGateway) {
  const City city = parse_city({make_chain_model(40)});
  EXPECT_EQ(std::ranges::max(count_hops_to_gateways(city)), 6);
  EXPECT_EQ(std::ranges::count(city.sites, true, &Site::is_gateway), 4);
}

TEST(Description, WarnsOfARadioTooSlowForOneHopButNotOfDistance) {
  EXPECT_THAT(list_control_warnings(parse_city({make_chain_model(40)})), testing::IsEmpty());
  EXPECT_THAT(list_control_warnings(parse_city({make_chain_model(3), "[radio]\nhop_delay_s = [50, 55]"})),
              testing::ElementsAre(HasSubstr("hop_delay_s reaches 55 s")));
}

TEST(SitesFile, AcceptsFilesAsSpreadsheetsSaveThem) {
  const std::string expected = format_sites_csv(parse_sites(kSites));
  for (const char* text :
       {"\xEF\xBB\xBFSites, 2026\r\n\r\nNode;Actuators;Max depth m;Gateway;\r\nINLET;;2;TRUE;\r\n;;;;\r\n"
        "tank;gate;2,5;FALSE;\r\nWell;Pump;1,0;;\r\n",
        "gateway\tnode\tmax_depth_m\tactuators\tRemarks\r1\tInlet\t2\t\t\"a \"\"b\"\"\nc\"\r0\t Tank "
        "\t2.5\tGate\r"
        "no\t\"Well\"\t1e0\tPump"}) {
    EXPECT_EQ(format_sites_csv(parse_sites(text)), expected);
  }
}

TEST(SitesFile, KeepsAwkwardNamesThroughARoundTrip) {
  const std::string model = R"([OPTIONS]
END_TIME 1:00
[JUNCTIONS]
=A,1 1 3
[OUTFALLS]
Z 0 FREE
[PUMPS]
"@big pump" =A,1 Z *
-p"2 =A,1 Z *)";
  const City city = parse_city({model});
  EXPECT_THAT(format_sites_csv(city), HasSubstr("\n\"'=A,1\","));
  const City reread = parse_city({model, "", format_sites_csv(city)});
  EXPECT_EQ(reread.sites.at(0).name, "=A,1");
  EXPECT_EQ(reread.sites[0].actuators.size(), 2);
}

TEST(SitesFile, ReadsModes) {
  const City city = parse_sites(kSitesHeader + "Inlet\nTank,Gate,,,Shadow\nWell,Pump,,,local");
  EXPECT_EQ(city.sites[0].mode, SiteMode::kMesh);
  EXPECT_EQ(city.sites[1].mode, SiteMode::kShadow);
  EXPECT_EQ(city.sites[2].mode, SiteMode::kLocal);
}

TEST(SitesFile, NamesLineAndAssetOfBadInput) {
  for (const auto& [text, expected] : std::initializer_list<std::pair<std::string, const char*>>{
           {"site\nInlet", ":1: no header row has a column named 'node'"},
           {"node,Node\n", ":1: the header has the column 'Node' twice"},
           {"node,actuators,max_depth,gateway\n", ":1: the header has the unknown column 'max_depth'"},
           {"node,actuators,max_depth_m,gateway,mod\nTank,,,,shadow", ":2: node 'Tank': mod is 'shadow'"},
           {kSitesHeader, "no sites"},
           {kSites + "Nowhere", ":5: node 'Nowhere' is not in the model"},
           {kSites + "tank", ":5: node 'Tank' already has a site on line 3"},
           {kSites + "Mid,Valve", ":5: site 'Mid': actuator 'Valve' starts at node 'Ruled'"},
           {kSites + "Ruled,Valve Valve", "'Valve' is listed twice"},
           {kSites + "Ruled,Tap", "'Tap' is not a link"},
           {kSites + "Mid,,-1", ":5: node 'Mid': max_depth_m is '-1'"},
           {kSites + "Mid,,2,5,true", ":5: the value 'true' is in column 5"},
           {kSites + "Mid,,2,maybe", "gateway is 'maybe'"},
           {kSites + "\"Mid", ":5: a quoted cell has no closing quote"}}) {
    EXPECT_THAT([csv = text] { parse_sites(csv); }, throws_input_error("sites.csv", expected));
  }
}

auto is_step(double time_s, double mm_per_hour) {
  return testing::FieldsAre(time_s, testing::DoubleEq(mm_per_hour / 3.6e6));
}

TEST(RainFile, ReplacesTheModelsRainWithSteps) {
  EXPECT_THAT(parse_rain("minute,G\n0,0\n5,36\n10,36\n15,0\n"),
              ElementsAre(is_step(300, 36), is_step(900, 0)));
  EXPECT_THAT(parse_rain("Storm\r\nMinute;g;Remarks\r\n90,5;3,6;onset"),
              ElementsAre(is_step(5430, 3.6), is_step(7200, 0)));
  EXPECT_THAT(
      parse_rain("Time,G\n2003-12-30,9\n2003-12-31 "
                 "23:50,36\n2004-01-01T00:05:00.000Z,72\n2004-01-01T01:10+01:00,36\n20040101T001500,0\n",
                 "utc_offset_h = 0"),
      ElementsAre(is_step(0, 36), is_step(300, 72), is_step(600, 36), is_step(900, 0)));
}

TEST(RainFile, ReadsTheUnambiguousDatesOfSpreadsheets) {
  EXPECT_THAT(parse_rain("time;G\n31.12.2003 23:50;36\n2004/01/01 00:10:00;0\n"),
              ElementsAre(is_step(0, 36), is_step(600, 0)));
  EXPECT_THAT([] { parse_rain("time,G\n01.01.04 00:10,0\n"); }, throws_input_error("expected an ISO 8601"));
}

TEST(RainFile, HoldsAValueOnlyAsLongAsTheScenarioSays) {
  const std::string record = "minute,G\n0,36\n5,36\n10,36\n60,72\n65,0\n";
  EXPECT_THAT(parse_rain(record, "rain_hold_s = 300"),
              ElementsAre(is_step(0, 36), is_step(900, 0), is_step(3600, 72), is_step(3900, 0)));
  EXPECT_THAT(parse_rain(record, "rain_hold_s = 86400"),
              ElementsAre(is_step(0, 36), is_step(3600, 72), is_step(3900, 0)));
  EXPECT_THAT(parse_rain("minute,G\n0,36\n", "rain_hold_s = 60"),
              ElementsAre(is_step(0, 36), is_step(60, 0)));
}

TEST(RainFile, AcceptsADesignStormDryGapsAndARealDownpour) {
  for (const char* record : {"minute,G\n0,10\n5,20\n10,30\n45,0", "minute,G\n0,9\n5,9\n10,9\n15,0\n90,0",
                             "minute,G\n0,60\n5,99.9\n10,0"}) {
    EXPECT_NO_THROW(parse_rain(record)) << record;
  }
}

TEST(RainFile, ConvertsOffsetsToTheModelsClock) {
  const std::string record = "time,G\n2004-01-01T01:30+01:00,36\n2004-01-01T02:45+02:00,0\n";
  EXPECT_THAT(parse_rain(record), ElementsAre(is_step(1800, 36), is_step(2700, 0)));
  EXPECT_THAT(parse_rain(record, "utc_offset_h = 1"), ElementsAre(is_step(5400, 36), is_step(6300, 0)));
}

TEST(RainGauge, RefusesFalseRainInTheModel) {
  const auto parse_gauge = [](const char* format, const char* readings) {
    std::string model = kModel + "[TIMESERIES]\nT " + readings;
    parse_city({model.replace(model.find("INTENSITY"), 9, format), kNetwork});
  };
  EXPECT_THAT([&] { parse_gauge("VOLUME", "1 999.9"); },
              throws_input_error("'G'", "T01:00:00 is 999.9", "missing"));
  EXPECT_THAT([&] { parse_gauge("CUMULATIVE", "1 98.9"); }, throws_input_error("T01:00:00 is 98.9", "dip"));
  EXPECT_NO_THROW(parse_gauge("CUMULATIVE", "1 99.9 2 0.2"));
}

TEST(RainFile, NamesLineAndGaugeOfBadInput) {
  for (const auto& [text, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"minute,H\n0,1", ":1: the header has no column for rain gauge 'G'"},
           {"minute,G,H\n0,1,1", ":2: column 'H' holds a number and is not a rain gauge"},
           {"minute,G\n0,30\n30,30", ":3: the last row's 30 mm/h at 'G'"},
           {"minute,G\n1780272000,30\n1780275600,0", ":2: minute is '1780272000'"},
           {"minute,G\n46174,30\n46174.04,0", ":2: by its 'minute' column the rain begins after"},
           {"time,G\n2003-06-01,30\n2003-06-02,0", ":3: by its 'time' column the rain ends before"},
           {"time,G\n01/02/2004 00:00,0", ":2: time is '01/02/2004 00:00'; expected an ISO 8601"},
           {"time,G\n2004-01-01 01:00 PM,0", "expected an ISO 8601"},
           {"time,G\n2004-02-30,0", "expected an ISO 8601"},
           {"minute,G\n0,9\n5,9\n10,9\n25,0", ":4: the rows are 300 s apart, but a gap of 900 s"},
           {"minute,G\n0,7\n5,8\n10,9\n100,0", ":4: the rows are 300 s apart, but a gap of 5400 s"},
           {"minute,G\n60,9\n65,9\n70,9", ":4: the rows are 300 s apart, but a gap of 3000 s"},
           {"minute,G\n0,80\n5,999.9\n10,0",
            ":3: G at 2004-01-01T00:05:00 is 999.9, which looks like a flag"},
           {"minute,G\n0,2\n5,99.99\n10,0", ":3: G at 2004-01-01T00:05:00 is 99.99, which looks like a flag"},
           {"time,G\n2004-01-01T00:30+02:00,9\n2004-01-01T01:00+02:00,0", ":2: this rain is outside the run"},
           {"time,G\n2004-01-01T00:30-05:00,9\n2004-01-01T01:00-05:00,0", ":2: this rain is outside the run"},
           {"time,G\n2004-01-01T02:00+02:00,9\n2004-01-01T02:05,0",
            "an offset from UTC in every row or in none"},
           {"minute,G\n", "no rows"},
           {"minute,G\n0,1\n0,2", ":3: minute is '0'; expected more than"},
           {"minute,G\n0,-1", ":2: G at 2004-01-01T00:00:00 is -1"},
           {"minute,G\n0,", ":2: G at 2004-01-01T00:00:00 is marked as missing"}}) {
    EXPECT_THAT([csv = text] { parse_rain(csv); }, throws_input_error("rain.csv", expected));
  }
}

TEST(City, LoadsLindmereWithItsFaults) {
  const City city = load_city(get_lindmere_directory() / "faults.toml");
  EXPECT_EQ(city.sites.size(), 2400);
  EXPECT_EQ(std::ranges::count(city.discharge_classes, DischargeClass::kTreatment), 1);
  EXPECT_EQ(city.scenario.faults.at(0).sites.size(), 240);
  EXPECT_THAT(describe_city(city), HasSubstr("2400 sites drive 960 links; 14 are gateways"));
}

}  // namespace
}  // namespace stormmesh::test
