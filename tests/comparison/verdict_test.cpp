#include "analysis/harm/verdict.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "analysis/harm/harm.h"
#include "platform/support/input_error.h"

namespace stormmesh::test {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// `changes` maps JSON pointers to their values.
json make_summary(const char* policy, const json& changes = json::object()) {
  json summary{{"water",
                {{"inflow_ml", 100'000e6},
                 {"river_spill_ml", 1000e6},
                 {"final_storage_ml", 500e6},
                 {"floods_ml", {{"A", 100e6}}}}},
               {"control",
                {{"dry_weather_overflow_ml", 0},
                 {"max_pump_starts_per_hour", 0},
                 {"pump_starts_per_hour_limit", 6},
                 {"max_gate_reversals_per_hour", 0},
                 {"max_gate_duty_fraction", 0}}},
               {"run", {{"policy", policy}}}};
  for (const auto& [pointer, value] : changes.items()) {
    summary[json::json_pointer(pointer)] = value;
  }
  return summary;
}

std::vector<std::string> list_checks(const HarmVerdict& verdict, HarmStatus status) {
  std::vector<std::string> names;
  for (const HarmCheck& check : verdict.checks) {
    if (check.status == status) {
      names.push_back(check.name);
    }
  }
  return names;
}

TEST(HarmVerdictTest, WearThatABaselineWithOrdersHasTooIsNoHarm) {
  const json wear{{"/control/max_pump_starts_per_hour", 15},
                  {"/control/max_gate_reversals_per_hour", 20},
                  {"/control/decision_count", 1}};
  json run = make_summary("mesh", wear);
  const json passive = make_summary("passive", wear);
  EXPECT_EQ(judge_harm({run, passive}).format_text(),
            "undecided without runs that have no orders: 20 gate reversals in an hour (limit 12)");
  run["control"]["max_pump_starts_per_hour"] = 16;
  run["control"]["max_gate_reversals_per_hour"] = 21;
  EXPECT_THAT(list_checks(judge_harm({run, passive}), HarmStatus::kHarm),
              ElementsAre("pump-starts", "gate-reversals"));
}

TEST(HarmVerdictTest, TheGateDutyOfABaselineWithOrdersExcusesNothing) {
  const char* pointer = "/control/max_gate_duty_fraction";
  const json passive = make_summary("passive", {{pointer, 0.5}, {"/control/decision_count", 1}});
  for (const auto& [duty_fraction, expected] :
       {std::pair(0.25, HarmStatus::kNone), {0.5, HarmStatus::kUndecided}, {0.51, HarmStatus::kHarm}}) {
    EXPECT_EQ(judge_harm({make_summary("mesh", {{pointer, duty_fraction}}), passive}).get_status(), expected)
        << duty_fraction;
  }
}

TEST(HarmVerdictTest, HarmStartsAboveEachLimit) {
  struct Boundary {
    const char* name;
    const char* pointer;
    json at_limit;
    json above_limit;
  };
  const json passive = make_summary("passive");
  for (const Boundary& boundary : std::initializer_list<Boundary>{
           {"river-spill", "/water/river_spill_ml", 1500e6, 1501e6},
           {"storage", "/water/final_storage_ml", 2500e6, 2501e6},
           {"flooding", "/water/floods_ml", {{"B", 5e6}, {"C", 5e6}}, {{"B", 5e6}, {"C", 6e6}}},
           {"dry-overflow", "/control/dry_weather_overflow_ml", 1000, 1001},
           {"pump-starts", "/control/max_pump_starts_per_hour", 6, 7},
           {"gate-reversals", "/control/max_gate_reversals_per_hour", 12, 13},
           {"gate-duty", "/control/max_gate_duty_fraction", 0.25, 0.26}}) {
    const auto judge_value = [&](const json& value) {
      const json run = make_summary("mesh", {{boundary.pointer, value}});
      return judge_harm({run, passive, run, passive});
    };
    EXPECT_EQ(judge_value(boundary.at_limit).format_text(), "none") << boundary.name;
    EXPECT_THAT(list_checks(judge_value(boundary.above_limit), HarmStatus::kHarm),
                ElementsAre(boundary.name));
  }
}

TEST(HarmVerdictTest, KnownBugTheVerdictOfAStormOmitsAnOutfallThatSpillsTwiceAsOften) {
  const auto judge_run = [](int duration_h) {
    const auto make_run = [&](const char* policy, int spill_count, double volume_ml) {
      const json outfalls{{"A", {{"count_12_24", spill_count}, {"volume_ml", volume_ml}}},
                          {"B", {{"count_12_24", 1}, {"volume_ml", 1000e6 - volume_ml}}}};
      return make_summary(policy, {{"/run/simulated_s", 3600 * duration_h},
                                   {"/years/0", {{"year", 2025}, {"outfalls", outfalls}}}});
    };
    return judge_harm({make_run("mesh", 2, 800e6), make_run("passive", 1, 400e6)});
  };
  ASSERT_THAT(judge_run(97).format_text(), HasSubstr("A (2025: 1 to 2 spills"));
  const HarmVerdict verdict = judge_run(24);
  ASSERT_THAT(verdict.outfall_rises, ElementsAre(testing::Field(&OutfallRise::outfall, "A")));
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(verdict.format_text(), "none"), "format_text");
}

TEST(HarmVerdictTest, FloodingOfOneCubicMetreIsAllowedInASmallStorm) {
  const json passive = make_summary("passive", {{"/water/inflow_ml", 100e6}});
  const auto judge_flood = [&](double volume_ml) {
    return judge_harm({make_summary("mesh", {{"/water/floods_ml/B", volume_ml}}), passive}).format_text();
  };
  EXPECT_EQ(judge_flood(1e6), "none");
  EXPECT_EQ(judge_flood(1.1e6), "adds 1.1 m3 of flooding, most at B (limit 1 m3)");
}

TEST(HarmVerdictTest, TheLimitOfDryOverflowGrowsWithThatOfPassiveUpToOneCubicMetre) {
  const char* pointer = "/control/dry_weather_overflow_ml";
  for (const auto& [passive_ml, limit_ml] : {std::pair(50e6, 50e3), {5000e6, 1e6}}) {
    const json passive = make_summary("passive", {{pointer, passive_ml}});
    EXPECT_EQ(
        judge_harm({make_summary("mesh", {{pointer, passive_ml + limit_ml - 1}}), passive}).get_status(),
        HarmStatus::kNone);
    EXPECT_EQ(
        judge_harm({make_summary("mesh", {{pointer, passive_ml + limit_ml + 1}}), passive}).get_status(),
        HarmStatus::kHarm);
  }
}

TEST(HarmVerdictTest, ALargeContinuityErrorInEitherRunIsUndecided) {
  const auto judge_errors = [](double run_percent, double passive_percent) {
    const char* pointer = "/water/continuity_error_percent";
    return judge_harm({make_summary("mesh", {{pointer, run_percent}}),
                       make_summary("passive", {{pointer, passive_percent}})});
  };
  EXPECT_EQ(judge_errors(2, -2).format_text(), "none");
  EXPECT_EQ(judge_errors(6.5, 0).format_text(),
            "undecided without runs that conserve water: EPA SWMM's continuity error is 6.5% (limit 2%)");
  EXPECT_EQ(judge_errors(0, -2.1).get_status(), HarmStatus::kUndecided);
}

TEST(HarmVerdictTest, WearThatPassiveHasTooIsNoHarm) {
  const char* pointer = "/control/max_pump_starts_per_hour";
  const json passive = make_summary("passive", {{pointer, 20}});
  EXPECT_EQ(judge_harm({make_summary("mesh", {{pointer, 20}}), passive}).format_text(), "none");
  EXPECT_EQ(judge_harm({make_summary("mesh", {{pointer, 21}}), passive}).format_text(),
            "21 pump starts in an hour (limit 20)");
}

TEST(HarmVerdictTest, StorageCountsOnlyUnderMeshAndAfterTimeToDrain) {
  const json changes{{"/water/final_storage_ml", 9000e6}};
  const json passive = make_summary("passive");
  EXPECT_EQ(judge_harm({make_summary("local", changes), passive}).get_status(), HarmStatus::kNone);
  const HarmVerdict undrained = judge_harm({make_summary("mesh", changes), passive});
  EXPECT_EQ(undrained.get_status(), HarmStatus::kUndecided);
  EXPECT_TRUE(undrained.needs_longer_runs);
  EXPECT_EQ(judge_harm({make_summary("mesh", changes), passive, make_summary("mesh"), passive}).get_status(),
            HarmStatus::kNone);
}

TEST(HarmVerdictTest, TheStorageCheckSaysWhenItsFigureIsOfLongerRuns) {
  const json passive = make_summary("passive");
  const json run = make_summary("mesh", {{"/water/final_storage_ml", 9000e6}});
  EXPECT_THAT(judge_harm({run, passive, make_summary("mesh"), passive}).checks.back().text,
              testing::EndsWith("in runs that last 72 h longer"));
}

TEST(HarmVerdictTest, WithoutPassiveAnExcessIsUndecided) {
  const HarmVerdict verdict =
      judge_harm({make_summary("mesh", {{"/control/max_gate_reversals_per_hour", 34}})});
  EXPECT_THAT(list_checks(verdict, HarmStatus::kUndecided),
              ElementsAre("flooding", "river-spill", "gate-reversals"));
  EXPECT_THAT(list_checks(verdict, HarmStatus::kHarm), IsEmpty());
}

TEST(HarmVerdictTest, AGoodStormHidesNoHarmInAnother) {
  HarmVerdict total;
  for (const auto& [storm, river_ml] : {std::pair("first", 0.0), {"second", 1600e6}, {"third", 0.0}}) {
    total.merge(
        judge_harm({make_summary("mesh", {{"/water/river_spill_ml", river_ml}}), make_summary("passive")}),
        storm);
  }
  EXPECT_EQ(total.format_text(), "adds 600 m3 of river spill (limit 500 m3) in second");
}

TEST(HarmVerdictTest, AMissingMetricIsRefused) {
  const json run = make_summary("mesh", {{"/control/max_gate_duty_fraction", nullptr}});
  EXPECT_THAT(
      [&] {
        judge_harm({run, make_summary("passive")});
      },
      testing::ThrowsMessage<InputError>(HasSubstr("max_gate_duty_fraction")));
}

json make_storms(const char* policy, const std::vector<std::pair<double, double>>& floods_and_spills_m3) {
  json summary = make_summary(policy);
  for (const auto& [flood_m3, spill_m3] : floods_and_spills_m3) {
    const size_t index = summary["storms"].size();
    summary["storms"].push_back({{"start_s", 86'400 * index},
                                 {"inflow_ml", 20'000e6},
                                 {"river_spill_ml", 1e6 * spill_m3},
                                 {"floods_ml", {{"A", 1e6 * flood_m3}}}});
  }
  return summary;
}

TEST(HarmVerdictTest, AGainInOneStormOffsetsNoHarmInAnother) {
  const json run = make_storms("mesh", {{0, 0}, {13, 601}, {14, 500}});
  const json passive = make_storms("passive", {{80, 500}, {10, 500}, {10, 500}});
  EXPECT_EQ(
      judge_harm({run, passive}).format_text(),
      "adds 4 m3 of flooding, most at A (limit 2 m3) in the storm at 48.0 h, the worst of 2 such storms; "
      "adds 101 m3 of river spill (limit 100 m3) in the storm at 24.0 h");
  HarmTally tally;
  tally.add_nodes(run, passive);
  EXPECT_EQ(tally.compute_added_flood_m3(), 7);
}

TEST(HarmTally, AnOutfallIsJudgedOverAllYearsOfARun) {
  HarmTally tally;
  tally.add_outfalls(
      std::vector<AnnualSpill>{{2025, "A", 126}, {2025, "B", 5}, {2026, "A", 2530}, {2026, "B", 9}},
      std::vector<AnnualSpill>{{2025, "A", 116}, {2025, "B", 6}, {2026, "A", 3342}, {2026, "B", 4}});
  EXPECT_EQ(tally.list_worse_outfalls().dump(),
            R"([{"name":"B","volume_m3":14.0,"passive_volume_m3":10.0}])");
}

}  // namespace
}  // namespace stormmesh::test
