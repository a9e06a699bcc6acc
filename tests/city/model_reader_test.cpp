#include "model/city/model_reader.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "city/input_error_matcher.h"
#include "common/files.h"
#include "model/city/csv_reader.h"
#include "model/city/input_limits.h"
#include "model/city/text.h"
#include "platform/support/text_file.h"

namespace stormmesh::test {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr double kFootM = 0.3048;
constexpr double kInchM = 0.0254;
constexpr double kCubicFootM3 = 0.028316846592;

// Its last line is line 11.
const std::string kSmallModel = R"([OPTIONS]
FLOW_UNITS CMS
END_TIME 1:00
[JUNCTIONS]
A 10 3
[OUTFALLS]
Z 9 FREE
[CONDUITS]
C A Z 100 0.013 0 0
[XSECTIONS]
C CIRCULAR 1 0 0 0
)";

std::string read_features() {
  return read_text_file(get_source_directory() / "tests/fuzz/model_fuzzer_corpus/features.inp",
                        kMaxDataFileBytes);
}

auto is_near(double expected) { return DoubleNear(expected, 1e-9 * std::abs(expected)); }
auto is_point(double x, double y) { return testing::FieldsAre(is_near(x), is_near(y)); }

class ModelFeatures : public testing::Test {
 protected:
  const Node& get_node(std::string_view name) const {
    return model.nodes[*NameIndex(model.nodes).find_index(name)];
  }
  const Link& get_link(std::string_view name) const {
    return model.links[*NameIndex(model.links).find_index(name)];
  }

  Model model = parse_model(read_features());
};

TEST_F(ModelFeatures, ConvertsOptions) {
  EXPECT_EQ(model.title, "One of each feature, in US units");
  EXPECT_EQ(model.options.start_unix_s, 1580450400);
  EXPECT_EQ(model.options.duration_s, 24.5 * 3600);
  EXPECT_EQ(model.options.routing_step_s, 5);
  EXPECT_THAT(model.options.min_surface_area_m2, is_near(100 * kFootM * kFootM));
  EXPECT_THAT(model.options.min_slope, is_near(1e-4));
  EXPECT_THAT(model.evaporation.monthly_mps[2], is_near(3 * kInchM / 86400));
  EXPECT_TRUE(model.evaporation.is_dry_only);
  EXPECT_TRUE(model.unsupported_features.empty());
}

TEST_F(ModelFeatures, ConvertsNodes) {
  EXPECT_THAT(get_node("J1").max_depth_m, is_near(2.5 * kFootM)) << "raised to the crown";
  EXPECT_EQ(get_node("J1").position->y, 2);
  EXPECT_THAT(get_node("J 2").surcharge_depth_m, is_near(2 * kFootM));
  EXPECT_THAT(get_node("J 2").ponded_area_m2, is_near(300 * kFootM * kFootM));
  EXPECT_THAT(get_node("O1").outfall.fixed_stage_m, is_near(91 * kFootM));
  EXPECT_TRUE(get_node("O1").outfall.has_flap_gate);
  EXPECT_THAT(model.curves[get_node("O2").outfall.stage_table].points.back(),
              is_point(12 * 3600, 92 * kFootM));
  EXPECT_THAT(get_node("T1").storage.a1 * std::pow(4 * kFootM, 1.5), is_near(80 * kFootM * kFootM));
  EXPECT_THAT(get_node("T1").storage.seepage.conductivity_mps, is_near(0.2 * kInchM / 3600));
  EXPECT_THAT(get_node("D1").max_depth_m, is_near(6 * kFootM));
}

TEST_F(ModelFeatures, ConvertsLinks) {
  const Link& pipe = get_link("C1");
  EXPECT_THAT(pipe.conduit.max_flow_m3s, is_near(20 * kCubicFootM3));
  EXPECT_EQ(pipe.section.barrel_count, 2);
  EXPECT_EQ(pipe.section.culvert_code, 4);
  EXPECT_EQ(pipe.conduit.exit_loss, 1);
  EXPECT_TRUE(pipe.has_flap_gate);
  EXPECT_EQ(pipe.vertices.size(), 1);
  EXPECT_EQ(get_link("P1").pump.kind, PumpKind::kVolumeSteps);
  EXPECT_FALSE(get_link("P1").pump.is_initially_on);
  EXPECT_THAT(model.curves[get_link("P1").pump.curve].points[0],
              is_point(100 * kCubicFootM3, 2 * kCubicFootM3));
  EXPECT_THAT(get_link("R1").orifice.stroke_s, is_near(180));
  EXPECT_NEAR(get_link("W1").weir.discharge_coefficient, 1.84, 0.005);
  EXPECT_TRUE(get_link("U1").outlet.uses_head_difference);
  EXPECT_THAT(get_link("U1").outlet.coefficient * std::sqrt(9 * kFootM), is_near(6 * kCubicFootM3));
}

TEST_F(ModelFeatures, AppliesTransectsAndStreets) {
  const Link& creek = get_link("C3");
  EXPECT_THAT(creek.section.full_depth_m, is_near(5 * kFootM));
  EXPECT_THAT(creek.conduit.length_m, is_near(100 * kFootM)) << "a meander factor of 4";
  EXPECT_THAT(creek.conduit.roughness, is_near(0.06));
  EXPECT_EQ(model.transects[creek.section.table].right_roughness, 0.03);
  EXPECT_THAT(get_link("C4").section.max_width_m, is_near(40 * kFootM));
  EXPECT_THAT(get_link("C4").section.full_depth_m, is_near(0.5 * kFootM));
}

TEST_F(ModelFeatures, ConvertsRainToSteps) {
  EXPECT_THAT(model.gauges[0].intensities, ElementsAre(is_point(3600, kInchM / 3600), is_point(5400, 0),
                                                       is_point(10800, kInchM / 1800), is_point(12600, 0)));
  EXPECT_THAT(model.gauges[1].intensities,
              ElementsAre(is_point(1800, kInchM / 1800), is_point(3600, kInchM / 3600), is_point(5400, 0)));
}

TEST_F(ModelFeatures, ConvertsSubcatchments) {
  const std::vector<Subcatchment>& areas = model.subcatchments;
  EXPECT_NEAR(areas[0].area_m2, 8093.71, 0.01);
  EXPECT_EQ(areas[0].routing, SubareaRouting::kImperviousToPervious);
  EXPECT_EQ(areas[0].routed_fraction, 0.4);
  EXPECT_THAT(areas[0].infiltration.max_volume_m, is_near(2 * kInchM));
  EXPECT_EQ(areas[1].outlet_subcatchment, 0);
  EXPECT_THAT(areas[1].infiltration.soil.suction_head_m, is_near(3.5 * kInchM));
  EXPECT_EQ(areas[2].infiltration.curve_number, 80);
}

TEST_F(ModelFeatures, KeepsOnlyTheLastFlowRowOfANode) {
  ASSERT_EQ(model.external_inflows.size(), 1);
  const ExternalInflow& inflow = model.external_inflows[0];
  EXPECT_EQ(inflow.series_scale, 2.5);
  EXPECT_THAT(model.series[inflow.series].points.back(), is_point(9000, 3 * kCubicFootM3));
  EXPECT_THAT(model.series[get_node("O3").outfall.stage_table].points.back(), is_point(9000, 3 * kFootM));
  ASSERT_EQ(model.dry_weather_inflows.size(), 1);
  EXPECT_THAT(model.dry_weather_inflows[0].average_m3s, is_near(0.5 * kCubicFootM3));
  EXPECT_THAT(model.dry_weather_inflows[0].patterns, ElementsAre(kNoIndex, kNoIndex, 0, kNoIndex));
  EXPECT_EQ(model.patterns[0].factors[2], 0.7);
  EXPECT_EQ(model.patterns[0].factors[3], 1);
}

TEST_F(ModelFeatures, ConvertsRules) {
  const ControlRule& rule = model.rules.at(0);
  ASSERT_EQ(rule.conditions.size(), 3);
  EXPECT_EQ(rule.conditions[0].relation, RuleRelation::kGreaterOrEqual);
  EXPECT_EQ(rule.conditions[0].value, 5400);
  EXPECT_TRUE(rule.conditions[1].is_or);
  EXPECT_EQ(rule.conditions[2].left.attribute, RuleAttribute::kNodeDepth);
  EXPECT_THAT(rule.conditions[2].value, is_near(5 * kFootM));
  EXPECT_THAT(model.curves[rule.then_actions.at(0).table].points.back(), is_point(10, 1));
  EXPECT_THAT(rule.conditions.back().curve_scale, is_near(1 / kFootM));
  EXPECT_EQ(rule.then_actions.at(1).setting, 0);
  EXPECT_EQ(rule.else_actions.at(0).pid_integral_time_s, 120);
  EXPECT_EQ(rule.priority, 3);
}

TEST_F(ModelFeatures, AcceptsFilesAsEditorsSaveThem) {
  std::string text = read_features();
  std::ranges::transform(text, text.begin(), [](char character) { return std::tolower(character); });
  text = std::regex_replace(text, std::regex("\n"), " \t; caf\xE9\r\n\r\n");
  const Model other = parse_model("\xEF\xBB\xBF" + text + "[Vendor_Extras]\r\nanything \"at all\r\n");
  ASSERT_EQ(other.links.size(), model.links.size());
  for (size_t link = 0; link < model.links.size(); ++link) {
    EXPECT_EQ(other.links[link].section.full_depth_m, model.links[link].section.full_depth_m);
    EXPECT_EQ(other.links[link].line_number, 2 * model.links[link].line_number - 1);
  }
  EXPECT_EQ(other.rules.at(0).conditions.size(), 3);
}

TEST(ModelReader, ConvertsEveryFlowUnit) {
  for (const auto& [unit, expected_m3s] : {std::pair{"CFS", 0.0283168},
                                           {"GPM", 6.30902e-5},
                                           {"MGD", 0.0438126},
                                           {"CMS", 1},
                                           {"LPS", 0.001},
                                           {"MLD", 0.0115741}}) {
    const Model model = parse_model(kSmallModel + "[DWF]\nA FLOW 1\n[OPTIONS]\nFLOW_UNITS " + unit);
    EXPECT_NEAR(model.dry_weather_inflows[0].average_m3s / expected_m3s, 1, 1e-5) << unit;
  }
}

TEST(ModelReader, AcceptsEverySpellingOfKinematicRouting) {
  for (const char* keyword : {"KINWAVE", "KW", "XKINWAVE", "EKW"}) {
    const Model model = parse_model(kSmallModel + "[OPTIONS]\nFLOW_ROUTING " + keyword);
    EXPECT_EQ(model.options.routing, FlowRouting::kKinematicWave) << keyword;
  }
}

TEST(ModelReader, ConvertsElevationsToOffsets) {
  const Model model = parse_model(kSmallModel + R"([OPTIONS]
LINK_OFFSETS ELEVATION
[JUNCTIONS]
B 11 3
[CONDUITS]
D B A 50 0.013 * 10.5
[OUTLETS]
U A B 10.2 FUNCTIONAL/DEPTH 1 1
[XSECTIONS]
D FILLED_CIRCULAR 1 0.25 0 0)");
  EXPECT_EQ(model.links[0].from_offset_m, 0) << "an elevation below the invert";
  EXPECT_EQ(model.links[1].from_offset_m, 0.25);
  EXPECT_EQ(model.links[1].to_offset_m, 0.75);
  EXPECT_EQ(model.links[2].from_offset_m, 1) << "raised to the downstream invert";
}

TEST(ModelReader, ReadsRainAndSeriesFiles) {
  const TemporaryDirectory directory;
  directory.write_file("rain.dat", "Station rain\nX 2004 1 1 0 0 9\nY 2004 1 1 0 15 0.1\n");
  directory.write_file("flow.dat", ";header\n01/01/2004 0:30 2\n1:00 4\n");
  const std::string text = kSmallModel + R"([SUBCATCHMENTS]
S G A 1 50 10 1 0
[TIMESERIES]
Q FILE ".\flow.dat"
[INFLOWS]
A FLOW Q
[RAINGAGES]
G VOLUME 0:15 1 FILE )";
  const Model model = read_model(directory.write_file("a.inp", text + "rain.dat Y IN"));
  EXPECT_THAT(model.gauges[0].intensities, ElementsAre(is_point(900, 0.1 * kInchM / 900), is_point(1800, 0)));
  EXPECT_THAT(model.series[0].points, ElementsAre(is_point(1800, 2), is_point(3600, 4)));

  const auto missing = directory.write_file("b.inp", text + "absent.dat Y IN");
  EXPECT_THAT([&] { read_model(missing); }, throws_input_error("b.inp:19", "absent.dat"));
  EXPECT_TRUE(read_model(missing, {.is_skipped = true}).gauges[0].intensities.empty());
  EXPECT_THAT([&] { read_model(directory.write_file("c.inp", text + "rain.dat W IN")); },
              throws_input_error("no rows for station 'W'"));
}

TEST(ModelReader, ReadsARainRowWithTextAfterItsValue) {
  const TemporaryDirectory directory;
  directory.write_file("rain.dat", "Y 2004 1 1 0 0 0.1 estimated\nY 2004 1 1 0 15 0\n");
  const std::string text = kSmallModel + "[SUBCATCHMENTS]\nS G A 1 50 10 1 0\n" +
                           "[RAINGAGES]\nG VOLUME 0:15 1 FILE rain.dat Y IN";
  EXPECT_THAT(read_model(directory.write_file("a.inp", text)).gauges[0].intensities.at(0),
              is_point(0, 0.1 * kInchM / 900));
}

TEST(ModelReader, ReadsAWeatherServiceRainFile) {
  const TemporaryDirectory directory;
  directory.write_file("rain.dat",
                       "HPD01234500HPCPHI20040100010040100 00002  0200 00001  0300 00001  2500 00004\n");
  const std::string text =
      kSmallModel + "[SUBCATCHMENTS]\nS G A 1 50 10 1 0\n[RAINGAGES]\nG VOLUME 1 1 FILE rain.dat 012345 IN";
  EXPECT_THAT(read_model(directory.write_file("a.inp", text)).gauges[0].intensities,
              ElementsAre(is_point(0, 0.02 * kInchM / 3600), is_point(3600, 0.01 * kInchM / 3600),
                          is_point(7200, 0.01 * kInchM / 3600), is_point(10800, 0)));
}

TEST(ModelReader, SkipsRainBeforeTheStartDateOfAGauge) {
  const TemporaryDirectory directory;
  directory.write_file("rain.dat", "Y 2004 1 1 0 0 9\nY 2004 1 2 0 0 0.1\n");
  const std::string text = kSmallModel + "[SUBCATCHMENTS]\nS G A 1 50 10 1 0\n" +
                           "[RAINGAGES]\nG VOLUME 0:15 1 FILE rain.dat Y IN 01/02/2004";
  EXPECT_THAT(read_model(directory.write_file("a.inp", text)).gauges[0].intensities,
              ElementsAre(is_point(86400, 0.1 * kInchM / 900), is_point(87300, 0)));
}

TEST(ModelReader, ListsFeaturesThatOnlySwmmRuns) {
  for (const char* section : {"[FILES]\nUSE HOTSTART x", "[EVAPORATION]\nTEMPERATURE",
                              "[OPTIONS]\nIGNORE_ROUTING YES", "[EVENTS]\n1 2 3 4"}) {
    const Model model = parse_model(kSmallModel + section);
    EXPECT_THAT([&] { refuse_unsupported_features(model); },
                throws_input_error("model.inp:13:", "--plant swmm"))
        << section;
  }
}

TEST(ModelReader, SkipsWhatMovesNoWater) {
  for (const char* section :
       {"[FILES]\nSAVE HOTSTART x", "[TEMPERATURE]\nFILE absent.dat", "[VENDOR_NOTES]\nA surveyed 2019",
        "[OBSERVED]\nA FLOW meter.csv", "[POLLUTANTS]\nTSS MG/L 0 0 0 0", "[COORDINATES]\nGone 1 2\nA x y"}) {
    EXPECT_TRUE(parse_model(kSmallModel + section).unsupported_features.empty()) << section;
  }
}

TEST(ModelReader, NamesFileLineAndAssetOfBadInput) {
  for (const auto& [section, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"[JUNCTIONS]\nB 1,5", "junction 'B': invert elevation is '1,5'"},
           {"[JUNCTIONS]\nB nan", "junction 'B': invert elevation is 'nan'"},
           {"[JUNCTIONS]\nB 1 -2", "junction 'B': maximum depth is '-2'"},
           {"[JUNCTIONS]\nB", "junction 'B': invert elevation is missing"},
           {"[STORAGE]\na 1 2 0 FUNCTIONAL 0 0 1", "storage node 'a': line 5 already defines"},
           {"[CONDUITS]\nD A Q 1 0.01 0 0", "conduit 'D': downstream node 'Q' is not defined"},
           {"[CONDUITS]\nD A Z 0 0.01 0 0", "conduit 'D': length is '0'"},
           {"[CONDUITS]\nD A Z 1 0.01 0 0", "link 'D' has no row in [XSECTIONS]"},
           {"[XSECTIONS]\nC OVAL 1 0 0 0", "cross section of 'C': shape is 'OVAL'"},
           {"[STORAGE]\nT 1 2 0 FUNCTIONAL -5 1 1", "storage node 'T': coefficient is '-5'"},
           {"[XSECTIONS]\nC ARCH 103 0 0 0", "cross section of 'C': size code is '103'"},
           {"[PUMPS]\nP A Z * ON 1 2", "pump 'P': startup depth is '1'"},
           {"[CURVES]\nK PUMP3 2 1 1 2\n[PUMPS]\nP A Z K", "curve 'K': the point comes before"},
           {"[TIMESERIES]\nT 31/01/2004 0:00 1\n[INFLOWS]\nA FLOW T",
            "time series 'T': date is '31/01/2004'"},
           {"[OPTIONS]\nFLOW_UNITS M3H", "option 'FLOW_UNITS': value is 'M3H'"},
           {"[CONTROLS]\nTHEN PUMP P STATUS = ON", "control clause 'THEN': the clause is out of order"},
           {"[OPTIONS]\nFLOW_UNITS=LPS", "option 'FLOW_UNITS=LPS': the option is unknown"},
           {"[DWF]\nA FLWO 1", "inflow at 'A': constituent is 'FLWO'"},
           {"[TRANSECTS]\nX1 T 0 0 0 0 0 0 0 0", "transect 'T': expected 2 to 1500 stations"}}) {
    EXPECT_THAT([text = kSmallModel + section] { parse_model(text); },
                throws_input_error(std::string("model.inp:13: ") + expected));
  }
}

TEST(ModelReader, RefusesASectionThatWouldLoseWater) {
  for (const char* section :
       {"[INFLWS]", "[DFW]", "[wier]", "[ LOSSES ]", "[CONTORLS]", "[SANITARY]\nA FLOW 0.1", "PUMPS]"}) {
    EXPECT_THAT([&] { parse_model(kSmallModel + section); }, throws_input_error("model.inp:12: the section"))
        << section;
  }
  EXPECT_THAT(parse_model(kSmallModel + "[VENDOR]\nA 1").ignored_line_numbers, ElementsAre(12, 13));
}

TEST(ModelReader, ReadsNamesInUtf8AndInWindows1252) {
  const Model model = parse_model(kSmallModel + "[JUNCTIONS]\nJ\xE4 1\nJ\xC3\xB6 1\nJ\x80 1\nJ\x81 1\n");
  EXPECT_EQ(model.nodes[1].name, "J\u00E4");
  EXPECT_EQ(model.nodes[2].name, "J\u00F6");
  EXPECT_EQ(model.nodes[3].name, "J\u20AC");
  EXPECT_EQ(model.nodes[4].name, "J\xC2\x81");
}

TEST(ModelReader, EvaluatesExpressionsByPrecedence) {
  const auto find_variable = [](std::string_view name) {
    return name == "x" ? std::optional(0U) : std::nullopt;
  };
  for (const auto& [text, expected] : {std::pair("1 - 2 - x", -4),
                                       {"-x^2 + 2 * (1 + x)", -1},
                                       {"2^x^2 / 4 / 2", 64},
                                       {"sqrt(x*3) * STEP(x - 1e0)", 3}}) {
    EXPECT_EQ(Expression::parse(text, find_variable).value().evaluate([](uint32_t) { return 3.0; }), expected)
        << text;
  }
  for (const char* text : {"", "1 +", "(x", "x)", "y", "2 x", "abs x"}) {
    EXPECT_FALSE(Expression::parse(text, find_variable)) << text;
  }
}

TEST(ModelReader, RefusesFilesThatAreNotModels) {
  EXPECT_THAT([] { parse_model(""); }, throws_input_error("no nodes"));
  EXPECT_THAT([] { parse_model(std::string("[\0J\0", 4)); }, throws_input_error("UTF-16"));
  EXPECT_THAT([] { parse_model("[JUNCTIONS]\rA 1\r"); }, throws_input_error("carriage return"));
  EXPECT_THAT([] { parse_model("[JUNCTIONS]\n" + std::string(256, 'A') + " 1"); },
              throws_input_error("256 bytes"));
  const TemporaryDirectory directory;
  EXPECT_THAT([&] { read_model(directory.get_path()); }, throws_input_error("cannot read"));
  const auto sparse_file = directory.write_file("large.inp", "");
  resize_file(sparse_file, kMaxDataFileBytes + 1);
  EXPECT_THAT([&] { read_model(sparse_file); }, throws_input_error("large.inp", "the limit is"));
}

TEST(ModelReader, ReadsThePublicModelsAsSwmmCountsThem) {
  const std::filesystem::path path = get_shared_directory() / "models/reference.csv";
  if (!exists(path)) {
    GTEST_SKIP() << path << " is absent";
  }
  const std::string text = read_text_file(path, kMaxDataFileBytes);
  for (CsvReader csv(text, path, "model"); csv.read_row();) {
    const Model model = read_model(path.parent_path() / csv.get_cell(0));
    EXPECT_EQ(model.nodes.size(), csv.find_number(1)) << model.path;
    EXPECT_EQ(model.links.size(), csv.find_number(2)) << model.path;
    EXPECT_NEAR(model.options.duration_s / 3600, *csv.find_number(3), 0.01) << model.path;
    EXPECT_TRUE(model.unsupported_features.empty()) << model.path;
  }
}

}  // namespace
}  // namespace stormmesh::test
