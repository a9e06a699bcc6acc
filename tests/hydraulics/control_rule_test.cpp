#include <fmt/format.h>
#include <gtest/gtest.h>

#include "hydraulics/test_sewer.h"

namespace stormmesh::test {
namespace {

// TANK rises 1 m in 100 s. The gate G, far above the water, shows what the rules decide. C carries 0.05 m3/s.
TestSewer make_sewer(std::string_view rules) {
  return TestSewer(fmt::format(
      "[STORAGE]\nTANK 10 20 0 FUNCTIONAL 0 0 10\n[JUNCTIONS]\nJ 0 3\n[OUTFALLS]\nOUT 1 FREE\nSINK 0 FREE\n"
      "[ORIFICES]\nG TANK SINK SIDE 18 0.6\n[CONDUITS]\nC J OUT 10 0.013 0 0\n"
      "[XSECTIONS]\nG CIRCULAR 1 0 0 0\nC CIRCULAR 0.5 0 0 0\n[DWF]\nTANK FLOW 0.1\nJ FLOW 0.05\n"
      "[CURVES]\nLAW CONTROL 0 0 10 1\n[TIMESERIES]\nPLAN 0:00 1\nPLAN 0:10 0\n[CONTROLS]\n{}\n",
      rules));
}

double get_setting_at(std::string_view rules, double time_s) {
  TestSewer sewer = make_sewer(rules);
  sewer.run_until(time_s);
  return sewer.get_setting("G");
}

bool is_true_at_300_s(std::string_view condition) {
  return get_setting_at(
             fmt::format("RULE R\nIF {}\nTHEN ORIFICE G SETTING = 0.5\nELSE ORIFICE G SETTING = 0.25",
                         condition),
             300) == 0.5;
}

TEST(ControlRuleTest, EvaluatesEachVariableInTheModelsUnits) {
  const std::tuple<const char*, const char*, const char*> ranges[] = {
      {"NODE TANK DEPTH", "2.9", "3.1"},
      {"NODE TANK HEAD", "12.9", "13.1"},
      {"NODE TANK VOLUME", "29", "31"},
      {"NODE TANK INFLOW", "0.09", "0.11"},
      {"NODE TANK MAXDEPTH", "19", "21"},
      {"CONDUIT C FLOW", "0.045", "0.055"},
      {"CONDUIT C DEPTH", "0.25", "0.51"},
      {"CONDUIT C VELOCITY", "0.25", "0.6"},
      {"CONDUIT C FULLDEPTH", "0.49", "0.51"},
      {"CONDUIT C FULLFLOW", "1.15", "1.25"},
      {"CONDUIT C LENGTH", "9", "11"},
      {"CONDUIT C SLOPE", "0.09", "0.11"},
      {"ORIFICE G TIMEOPEN", "0:04", "0:06"},
      {"SIMULATION TIME", "0:04", "0:06"},
      {"SIMULATION CLOCKTIME", "0:04", "0:06"},
      {"SIMULATION DAY", "1", "3"},
      {"SIMULATION MONTH", "5", "7"},
      {"SIMULATION DAYOFYEAR", "151", "153"},
      {"SIMULATION DATE", "05/31/2026", "06/02/2026"}};
  for (const auto& [variable, low, high] : ranges) {
    EXPECT_TRUE(is_true_at_300_s(fmt::format("{0} > {1}\nAND {0} < {2}", variable, low, high))) << variable;
    EXPECT_FALSE(is_true_at_300_s(fmt::format("{0} <= {1}\nOR {0} >= {2}", variable, low, high))) << variable;
  }
  EXPECT_FALSE(is_true_at_300_s("ORIFICE G TIMECLOSED >= 0:00"));
  EXPECT_TRUE(is_true_at_300_s("NODE TANK DEPTH > NODE J DEPTH"));
}

TEST(ControlRuleTest, BindsOrMoreTightlyThanAnd) {
  EXPECT_FALSE(is_true_at_300_s("NODE TANK DEPTH > 1\nOR NODE TANK DEPTH > 9\nAND NODE TANK DEPTH > 9"));
  EXPECT_FALSE(is_true_at_300_s("NODE TANK DEPTH > 9\nAND NODE TANK DEPTH > 9\nOR NODE TANK DEPTH > 1"));
  EXPECT_TRUE(is_true_at_300_s("NODE TANK DEPTH > 1\nAND NODE TANK DEPTH > 9\nOR NODE TANK DEPTH > 1"));
}

TEST(ControlRuleTest, GivesALinkToTheHighestPriorityAndThenTheFirstRule) {
  const auto write_rule = [](const char* name, double setting, int priority) {
    return fmt::format("RULE {}\nIF NODE TANK DEPTH >= 0\nTHEN ORIFICE G SETTING = {}\nPRIORITY {}\n", name,
                       setting, priority);
  };
  EXPECT_EQ(get_setting_at(write_rule("A", 0.25, 1) + write_rule("B", 0.5, 2) + write_rule("C", 0.75, 2), 10),
            0.5);
}

TEST(ControlRuleTest, FiresAtAnInstantAndKeepsTheSetting) {
  const char* rules = "RULE R\nIF SIMULATION TIME = 0:01:01\nTHEN ORIFICE G SETTING = 0.5";
  EXPECT_EQ(get_setting_at(rules, 55), 1);
  EXPECT_EQ(get_setting_at(rules, 300), 0.5);
}

TEST(ControlRuleTest, ModulatesByACurveOrATimeSeries) {
  EXPECT_NEAR(get_setting_at("RULE R\nIF NODE TANK DEPTH > 0\nTHEN ORIFICE G SETTING = CURVE LAW", 300), 0.3,
              0.005);
  EXPECT_NEAR(get_setting_at("RULE R\nIF SIMULATION TIME > 0\nTHEN ORIFICE G SETTING = TIMESERIES PLAN", 150),
              0.75, 0.005);
}

TEST(ControlRuleTest, HoldsALevelWithAPidController) {
  TestSewer sewer(
      "[STORAGE]\nTANK 0 10 0 FUNCTIONAL 0 0 50\n[OUTFALLS]\nOUT 0 FREE\n[ORIFICES]\nG TANK OUT SIDE 0 0.6\n"
      "[XSECTIONS]\nG RECT_CLOSED 0.5 0.5 0 0\n[DWF]\nTANK FLOW 0.2\n"
      "[CONTROLS]\nRULE R\nIF NODE TANK DEPTH <> 2\nTHEN ORIFICE G SETTING = PID -1 5 0\n");
  sewer.run_until(4 * 3600);
  EXPECT_NEAR(sewer.get_depth_m("TANK"), 2, 0.01);
}

TEST(ControlRuleTest, ShutsAConduit) {
  TestSewer sewer = make_sewer("RULE R\nIF SIMULATION TIME > 0:04\nTHEN CONDUIT C STATUS = CLOSED");
  sewer.run_until(180);
  EXPECT_GT(sewer.measure_outflow_m3s("OUT"), 0.04);
  sewer.run_until(250);
  EXPECT_EQ(sewer.measure_outflow_m3s("OUT"), 0);
}

TEST(ControlRuleTest, YieldsToADriverAndResumesWithItsLatestDecision) {
  TestSewer sewer = make_sewer("RULE R\nIF SIMULATION TIME = 0:01\nTHEN ORIFICE G SETTING = 0.5");
  sewer.get_hydraulics().drive_link(sewer.get_link_index("G"), 0.75F, 1);
  sewer.run_until(120);
  EXPECT_EQ(sewer.get_setting("G"), 0.75);
  sewer.get_hydraulics().release_link(sewer.get_link_index("G"));
  sewer.run_until(125);
  EXPECT_EQ(sewer.get_setting("G"), 0.5);
}

}  // namespace
}  // namespace stormmesh::test
