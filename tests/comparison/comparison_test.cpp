#include "analysis/comparison/comparison.h"

#include <gmock/gmock.h>

#include <csignal>
#include <regex>

#include "analysis/comparison/comparison_metrics.h"
#include "analysis/comparison/comparison_tables.h"
#include "common/files.h"
#include "common/small_city.h"
#include "model/city/sites_file.h"
#include "platform/support/input_error.h"
#include "platform/support/process_jobs.h"
#include "platform/support/text_file.h"
#include "simulation/audit/evidence_file.h"
#include "simulation/harness/result_tables.h"

namespace stormmesh::test {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::ThrowsMessage;

json make_summary(double river_m3, double flood_m3, double storage_m3, int reversal_count = 0) {
  return {{"water",
           {{"river_spill_ml", river_m3 * 1e6},
            {"flood_ml", flood_m3 * 1e6},
            {"final_storage_ml", storage_m3 * 1e6},
            {"spill_outfalls_ml", {{"=CSO", river_m3 * 1e6}}}}},
          {"control", {{"max_gate_reversals_per_hour", reversal_count}, {"peak_storage_ml", 470e6}}},
          {"years", json::array()},
          {"promises", {{"P1", {{"violation_count", 0}}}}}};
}

nlohmann::ordered_json tabulate_two_storms(const json& second_bounds) {
  const json bounds{{"bound_m3", 200}, {"loose_bound_m3", 100}, {"room_m3", 500}};
  nlohmann::ordered_json comparison{{"plant", "native"}, {"seed_count", 2}};
  comparison.update(
      tabulate_storms({{"=first,storm",
                        "",
                        {{"passive", {make_summary(990, 10, 50)}},
                         {"local", {make_summary(600, 10, 90, 3), make_summary(700, 10, 90, 5)}},
                         {"mesh", {make_summary(390, 10, 40, 9), make_summary(380, 20, 50, 7)}}},
                        bounds},
                       {"second",
                        "",
                        {{"passive", {make_summary(600, 0, 50)}},
                         {"local", {make_summary(500, 0, 50, 8), make_summary(500, 0, 50)}},
                         {"mesh", {make_summary(450, 0, 50), make_summary(450, 0, 50)}}},
                        second_bounds.is_null() ? json() : bounds}}));
  return comparison;
}

TEST(ComparisonMetricsTest, SpillCountsFloodingAndWaterLeftAbovePassive) {
  const auto storm = tabulate_two_storms(true)["storms"][0];
  EXPECT_DOUBLE_EQ(storm["policies"]["local"]["spill_m3"], 650 + 10 + 40);
  EXPECT_DOUBLE_EQ(storm["policies"]["local"]["worst_seed_spill_m3"], 750);
  EXPECT_DOUBLE_EQ(storm["policies"]["mesh"]["spill_m3"], 400);  // Less storage than passive earns nothing.
  EXPECT_DOUBLE_EQ(storm["policies"]["mesh"]["avoided_fraction"], 0.75);
  EXPECT_DOUBLE_EQ(storm["policies"]["mesh"]["unused_room_m3"], 30);
  EXPECT_DOUBLE_EQ(storm["radio_gain_m3"], 300);
}

TEST(ComparisonMetricsTest, TheTotalSumsVolumesAndTakesTheWorstLimit) {
  const auto total = tabulate_two_storms(true)["total"];
  EXPECT_DOUBLE_EQ(total["policies"]["mesh"]["spill_m3"], 850);
  EXPECT_DOUBLE_EQ(total["policies"]["mesh"]["outfalls_m3"]["=CSO"], 835);
  EXPECT_DOUBLE_EQ(total["policies"]["mesh"]["avoided_fraction"], 750.0 / 1200);
  EXPECT_DOUBLE_EQ(total["policies"]["local"]["max_gate_reversals_per_hour"], 8);
  EXPECT_EQ(total["policies"]["local"]["worst_storm"], "=first,storm");
  EXPECT_EQ(total["policies"]["mesh"]["worst_storm"], "second");
}

TEST(ComparisonMetricsTest, AnUnknownBoundStaysUnknownInEveryFormat) {
  const auto comparison = tabulate_two_storms(nullptr);
  EXPECT_TRUE(comparison["total"]["bound_m3"].is_null());
  EXPECT_TRUE(comparison["total"]["policies"]["mesh"]["avoided_fraction"].is_null());
  EXPECT_THAT(format_comparison_text(comparison),
              testing::ContainsRegex("\ntotal +1,600 +1,200 +850 +- +- +- +- +-\n"));
  EXPECT_THAT(format_comparison_csv(comparison), testing::EndsWith(",,,\n"));
}

TEST(ComparisonMetricsTest, NamesStayTextInTheCsv) {
  EXPECT_THAT(format_comparison_csv(tabulate_two_storms(true)), HasSubstr("\n\"'=first,storm\",mesh,400,"));
}

TEST(ComparisonTablesTest, AGainAtOneAssetOrInOneStormHidesNoLossAtAnother) {
  const TemporaryDirectory directory;
  int run_count = 0;
  // Nodes A and =B flood, and outfalls A and =B spill, these volumes.
  const auto write_run = [&](double first_m3, double second_m3) {
    std::filesystem::path path = directory.get_path() / std::to_string(++run_count);
    create_directory(path);
    write_text_file(path / "nodes.csv", fmt::format("{}A,2,,0,{}\n\"'=B\",{},3,0,{}\n", NodeResult::kHeader,
                                                    first_m3, run_count, second_m3));
    write_text_file(path / "annual.csv", fmt::format("{}2026,A,{},1,1\n2026,\"'=B\",{},1,{}\n",
                                                     AnnualSpill::kHeader, first_m3, second_m3, run_count));
    return path;
  };
  const auto make_runs = [&](const char* policy, const std::vector<std::pair<double, double>>& volumes_m3) {
    PolicyRuns runs{policy};
    for (const auto& [first_m3, second_m3] : volumes_m3) {
      const json floods_ml{{"A", 1e6 * first_m3}, {"=B", 1e6 * second_m3}};
      runs.summaries.push_back(
          {{"water", {{"inflow_ml", 0}, {"river_spill_ml", 0}, {"floods_ml", floods_ml}}}});
      runs.directories.push_back(write_run(first_m3, second_m3));
    }
    return runs;
  };
  const std::vector<StormResults> storms{
      {"first", "", {make_runs("passive", {{100, 10}}), make_runs("mesh", {{0, 50}, {0, 0}})}},
      {"second", "", {make_runs("passive", {{0, 500}}), make_runs("mesh", {{0.25, 0}})}}};
  nlohmann::ordered_json comparison;
  const ComparisonTables tables = compare_assets(storms, comparison);
  const json total = comparison["total"]["policies"]["mesh"];
  EXPECT_DOUBLE_EQ(total["added_flood_m3"], 20.25);
  EXPECT_EQ(total["worse_nodes"],
            json::parse(R"([{"name": "=B", "volume_m3": 25, "passive_volume_m3": 5}])"));
  EXPECT_EQ(total["worse_outfalls"],
            json::parse(R"([{"name": "=B", "volume_m3": 25, "passive_volume_m3": 5}])"));
  EXPECT_THAT(tables.nodes_csv, HasSubstr("\nfirst,mesh,\"'=B\",3.000,3.000,0,25.000000\n"));
  EXPECT_THAT(tables.annual_csv, HasSubstr("\nfirst,mesh,2026,\"'=B\",25.000000,1.0000,2.5\n"));
}

template <typename Row>
void write_rows(const std::filesystem::path& directory, const std::vector<Row>& rows) {
  EvidenceWriter<Row> writer(directory);
  writer.append(rows);
  writer.flush();
}

TEST(ComparisonMetricsTest, StrandedFlowCountsOnlyTheLastActuatorsWhileTheCitySpills) {
  const TemporaryDirectory directory;
  // Actuator site 3 drains to actuator site 2, and that through relay 1 to the inlet, site 0.
  write_rows<AllocationRow>(directory.get_path(),
                            {{0, 100'000, 0, 1}, {0, 100'000, 1, 2}, {0, 90'000, 2, 3}});
  write_rows<ReleaseRow>(directory.get_path(),
                         {{60'000, 10, 2}, {60'000, 0, 3}, {120'000, 60, 2}, {120'000, 0, 3}});
  write_rows<LedgerRow>(directory.get_path(),
                        {{.time_ms = 0}, {.time_ms = 60'000}, {.time_ms = 120'000, .river_spill_ml = 1}});
  EXPECT_DOUBLE_EQ(compute_stranded_volume_m3(directory.get_path()), 0.04 * 60);
}

TEST(ProcessJobsTest, ReturnsLargeResultsInOrderFromSeparateProcesses) {
  int call_count = 0;
  std::vector<ProcessJob> jobs;
  for (char letter = 'a'; letter < 'f'; ++letter) {
    jobs.push_back({"job", [&, letter] { return json{std::string(200'000, letter), ++call_count}; }});
  }
  const std::vector<json> results = run_process_jobs(jobs, 3, false);
  ASSERT_EQ(results.size(), 5U);
  EXPECT_EQ(results[3], (json{std::string(200'000, 'd'), 1}));
}

TEST(ProcessJobsTest, AFailureKeepsItsKindAndStopsTheOtherJobs) {
  const auto run_beside_endless_job = [](const std::function<json()>& compute) {
    run_process_jobs(std::vector<ProcessJob>{{"endless", [] { return json(pause()); }}, {"failing", compute}},
                     2, false);
  };
  EXPECT_THAT([&] { run_beside_endless_job([]() -> json { throw InputError("bad row"); }); },
              ThrowsMessage<InputError>("bad row"));
  EXPECT_THAT([&] { run_beside_endless_job([]() -> json { throw std::runtime_error("disk full"); }); },
              ThrowsMessage<std::runtime_error>("failing: disk full"));
  EXPECT_THAT([&] { run_beside_endless_job([] { return json(raise(SIGKILL)); }); },
              ThrowsMessage<std::runtime_error>("failing: killed by signal 9"));
}

class ComparisonTest : public testing::Test {
 protected:
  ComparisonTest() {
    const CityTexts texts = make_small_city_texts("", kSmallStorm);
    directory.write_file("city.inp", texts.model_inp);
    directory.write_file("sites.csv", texts.sites_csv);
    directory.write_file("rain.csv", texts.rain_csv);
    const auto path = directory.write_file(
        "storm.toml",
        texts.scenario_toml + "model = \"city.inp\"\nsites = \"sites.csv\"\n[storm]\nrain = \"rain.csv\"\n");
    options = {.scenario_paths = {path, path},
               .output_directory = directory.get_path() / "out",
               .seed_count = 2,
               .job_count = 2};
  }

  TemporaryDirectory directory;
  ComparisonOptions options;
};

TEST_F(ComparisonTest, RunsEveryPolicyStormAndSeedWhateverTheJobCount) {
  const auto comparison = compare_policies(options);
  EXPECT_EQ(comparison["storms"][1]["name"], "storm-2");
  EXPECT_EQ(comparison["total"]["policies"].size(), 4U);
  for (const auto& metrics : comparison["total"]["policies"]) {
    EXPECT_GE(metrics["spill_m3"], comparison["total"]["bound_m3"]);
    EXPECT_EQ(metrics["violation_count"], 0);
    EXPECT_EQ(metrics["outfalls_m3"].size(), 1U);
  }
  const auto read_json = [&](const char* name) {
    return json::parse(read_text_file(options.output_directory / name, 1 << 20));
  };
  EXPECT_NEAR(read_json("runs/storm.passive.1/summary.json")["water"]["river_spill_ml"].get<double>() / 1e6,
              read_json(kComparisonJsonName)["storms"][0]["policies"]["passive"]["river_m3"].get<double>(),
              1e-6);
  EXPECT_EQ(read_json("runs/storm-2.mesh.2/summary.json")["run"]["seed"], 2);

  EXPECT_THAT([&] { compare_policies(options); }, ThrowsMessage<InputError>(HasSubstr("--force")));
  options.replaces_output = true;
  options.job_count = 1;
  EXPECT_EQ(compare_policies(options), comparison);
}

TEST_F(ComparisonTest, APolicyThatControlsNothingIsNotSimulated) {
  std::string sites_csv = format_sites_csv(load_city(options.scenario_paths.front()));
  directory.write_file("sites.csv", std::regex_replace(sites_csv, std::regex(",mesh"), ",shadow"));
  const auto comparison = compare_policies(options);
  EXPECT_EQ(comparison["storms"][0]["unsimulated_policies"].dump(), R"(["local","mesh"])");
  EXPECT_FALSE(exists(options.output_directory / "runs/storm.mesh.1"));
  const auto& policies = comparison["total"]["policies"];
  EXPECT_EQ(policies["mesh"]["spill_m3"], policies["passive"]["spill_m3"]);
  EXPECT_THAT(format_comparison_text(comparison),
              HasSubstr("Nothing is controlled in storm under local, mesh"));
}

TEST_F(ComparisonTest, ABadScenarioIsRefusedBeforeAnythingIsWritten) {
  options.scenario_paths.push_back(directory.write_file("bad.toml", "[network]\nmodle = \"city.inp\"\n"));
  EXPECT_THAT([&] { compare_policies(options); }, ThrowsMessage<InputError>(HasSubstr("bad.toml:2")));
  EXPECT_FALSE(exists(options.output_directory));
}

TEST_F(ComparisonTest, OnSwmmAModelThatOnlySwmmCanRunHasNoBound) {
  if (std::getenv("STORMMESH_SWMM_LIBRARY") == nullptr) {
    GTEST_SKIP() << "STORMMESH_SWMM_LIBRARY is not set";
  }
  directory.write_file("city.inp", std::string(kSmallModel) + "[EVENTS]\n01/01/2000 0:00 01/01/2100 0:00\n");
  options.policies = {Policy::kMesh};
  EXPECT_THAT([&] { compare_policies(options); }, ThrowsMessage<InputError>(HasSubstr("--plant swmm")));
  options.plant = PlantBackend::kSwmm;
  const auto total = compare_policies(options)["total"];
  EXPECT_TRUE(total["bound_m3"].is_null());
  EXPECT_GT(total["policies"]["mesh"]["spill_m3"], 100);
}

}  // namespace
}  // namespace stormmesh::test
