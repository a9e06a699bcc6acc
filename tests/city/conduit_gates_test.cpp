#include <gtest/gtest.h>

#include "city/input_error_matcher.h"
#include "model/city/city.h"
#include "model/city/sites_file.h"

namespace stormmesh::test {
namespace {

// TOP, MID and LOW drain in a line to the plant. MID overflows through the raised pipe RELIEF.
const std::string kLineModel = R"([OPTIONS]
FLOW_UNITS CMS
FLOW_ROUTING DYNWAVE
START_DATE 06/01/2026
END_DATE 06/02/2026
[JUNCTIONS]
TOP 12 4
MID 11 5
LOW 10 6
BANK 11 4
[OUTFALLS]
PLANT 9 FREE
RIVER 10 FREE
[CONDUITS]
UPPER TOP MID 100 0.013 0.25 0
TRUNK MID LOW 100 0.013 0 0
INTAKE LOW PLANT 100 0.013 0 0
RELIEF MID BANK 100 0.013 3 0
OUTLET BANK RIVER 100 0.013 0 0
[XSECTIONS]
UPPER RECT_CLOSED 1 2 0 0 2
TRUNK CIRCULAR 1 0 0 0
INTAKE CIRCULAR 1 0 0 0
RELIEF CIRCULAR 1 0 0 0
OUTLET CIRCULAR 1 0 0 0
[LOSSES]
UPPER 0.5 0 0
)";

std::string replace_text(std::string text, std::string_view original, std::string_view replacement) {
  return text.replace(text.find(original), original.size(), replacement);
}

City parse_line_city(const std::string& site_rows, const std::string& limits_csv = "",
                     const std::string& model = kLineModel) {
  return parse_city({.model_inp = model,
                     .scenario_toml = "[network]\ntreatment = [\"PLANT\"]\n",
                     .sites_csv = site_rows.empty() ? "" : "node,actuators,max_depth_m\n" + site_rows,
                     .node_limits_csv = limits_csv});
}

const Link& get_link(const City& city, std::string_view name) {
  return city.model.links.at(find_link(city.model, name).value_or(kNoIndex));
}

TEST(ConduitGates, PutsAnOrificeOfTheConduitsAreaAtItsUpstreamEnd) {
  const std::string with_elevations =
      replace_text(kLineModel, "0.013 0.25 0", "0.013 12.25 11") + "[OPTIONS]\nLINK_OFFSETS ELEVATION\n";
  const std::string reversed =
      replace_text(kLineModel, "TOP MID 100 0.013 0.25 0", "MID TOP 100 0.013 0 0.25");
  for (const std::string& model : {kLineModel, with_elevations, reversed,
                                   replace_text(replace_text(kLineModel, "DYNWAVE", "KINWAVE"), "MID 11 5",
                                                "[STORAGE]\nMID 11 5 0 FUNCTIONAL 0 0 9\n[JUNCTIONS]")}) {
    const City city = parse_line_city("top,upper,2\n", "", model);
    const Link& gate = city.model.links[city.sites[0].actuators.at(0).link];
    EXPECT_EQ(gate.name, "UPPER");
    EXPECT_EQ(gate.kind, LinkKind::kOrifice);
    EXPECT_DOUBLE_EQ(gate.from_offset_m, 0.25);
    EXPECT_NEAR(gate.section.full_depth_m * gate.section.max_width_m, 4, 1e-9);
    const Link& pipe = get_link(city, "UPPER~pipe");
    EXPECT_EQ(get_other_node(pipe, find_node(city.model, "MID").value_or(kNoIndex)), gate.to_node);
    EXPECT_DOUBLE_EQ(city.model.nodes[gate.to_node].invert_m, 12.25);
    EXPECT_EQ(pipe.from_offset_m + pipe.to_offset_m, 0);
    EXPECT_EQ(pipe.conduit.entry_loss, 0.5);
    EXPECT_EQ(pipe.line_number, std::ranges::count(model.substr(0, model.find("UPPER")), '\n') + 1);
  }
}

TEST(ConduitGates, RulesKeepReferringToTheConduit) {
  const City city = parse_line_city(
      "TOP,UPPER,2\n", "",
      kLineModel + "[CONTROLS]\nRULE A\nIF LINK upper FLOW > 1\nTHEN CONDUIT UPPER STATUS = CLOSED\n");
  EXPECT_EQ(city.model.rules.at(0).conditions.at(0).left.index, find_link(city.model, "UPPER~pipe"));
  EXPECT_EQ(city.model.rules.at(0).then_actions.at(0).link, find_link(city.model, "UPPER~pipe"));
}

TEST(ConduitGates, RefusesASiteAtTheDownstreamEnd) {
  EXPECT_THAT(
      [] { parse_line_city("MID,UPPER,2\n"); },
      throws_input_error(
          "sites.csv:2: site 'MID': actuator 'UPPER' is a conduit whose upstream end is at node 'TOP'"));
}

TEST(NodeLimits, LowerTheLimitsOfTheSitesWhoseBackwaterReachesTheNode) {
  const City city = parse_line_city("MID,TRUNK,2.5\nLOW,INTAKE,\nBANK,,3\n",
                                    "Basements\r\nMax Depth M;Node\r\n0,8;top\r\n");
  EXPECT_DOUBLE_EQ(city.depth_limits_m[0], 0.8);
  EXPECT_DOUBLE_EQ(city.sites[0].max_depth_m, 1.8);
  EXPECT_DOUBLE_EQ(city.sites[1].max_depth_m, 2.8);
  EXPECT_DOUBLE_EQ(city.sites[2].max_depth_m, 1.8);
  EXPECT_DOUBLE_EQ(parse_line_city("TOP,,3\n", "node,max_depth_m\nLOW,0.5\n").sites[0].max_depth_m, 3);
}

TEST(NodeLimits, NameTheLineAndNodeOfBadInput) {
  for (const auto& [text, expected] : std::initializer_list<std::pair<std::string, std::string>>{
           {"node,depth\nTOP,1", "limits.csv:1: the header has no column 'max_depth_m'"},
           {"node,max_depth_m\nCELLAR,1", "limits.csv:2: node 'CELLAR' is not a junction"},
           {"node,max_depth_m\nRIVER,1", "limits.csv:2: node 'RIVER' is not a junction"},
           {"node,max_depth_m\nTOP,1\ntop,2", "limits.csv:3: node 'top' already has a limit on line 2"},
           {"node,max_depth_m\nTOP,13",
            "limits.csv:2: node 'TOP': max_depth_m is 13, but the node floods at 4.000"},
           {"node,max_depth_m\nTOP,-1", "limits.csv:2"}}) {
    EXPECT_THAT([csv = text] { parse_line_city("", csv); }, throws_input_error(expected));
  }
}

TEST(SiteDefaults, DoNotDependOnTheDirectionInWhichConduitsAreDrawn) {
  const std::string reversed = replace_text(replace_text(kLineModel, "TRUNK MID LOW", "TRUNK LOW MID"),
                                            "MID BANK 100 0.013 3 0", "BANK MID 100 0.013 0 3");
  for (const std::string& model : {kLineModel, reversed}) {
    EXPECT_THAT(format_sites_csv(parse_line_city("", "", model)),
                testing::EndsWith("rain_gauge\nMID,,3,true,mesh,\nLOW,,4,true,mesh,\n"));
  }
}

}  // namespace
}  // namespace stormmesh::test
