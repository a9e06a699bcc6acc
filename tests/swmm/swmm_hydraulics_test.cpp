// These tests load the real library, and skip unless STORMMESH_SWMM_LIBRARY names it.
#include <gmock/gmock.h>

#include <cstdlib>
#include <functional>

#include "common/all_storage.h"
#include "common/files.h"
#include "common/plant_workload.h"
#include "model/city/generator.h"
#include "model/plant/hydraulics_factory.h"
#include "model/plant/swmm/swmm_session.h"
#include "platform/support/input_error.h"
#include "simulation/equal_filling/equal_filling.h"

namespace stormmesh::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct RunResult {
  WaterLedger ledger;
  double continuity_error = 0;
  PlantStatistics statistics;
};

RunResult run_city(const City& city, PlantBackend backend, PlantUse use,
                   const std::function<void(Plant&)>& run = run_to_end) {
  Plant plant(city, make_hydraulics(city, backend, use));
  plant.warm_up();
  run(plant);
  const Hydraulics& hydraulics = plant.get_hydraulics();
  return {hydraulics.compute_ledger(), hydraulics.compute_continuity_error().value_or(0),
          plant.compute_statistics()};
}

RunResult run_passive(const CityTexts& texts) {
  return run_city(parse_city(texts), PlantBackend::kSwmm, PlantUse::kPassive);
}

void replace_text(std::string& text, std::string_view old_text, std::string_view new_text) {
  text.replace(text.find(old_text), old_text.size(), new_text);
}

void expect_own_continuity_error(const RunResult& result) {
  EXPECT_NEAR(static_cast<double>(result.ledger.get_imbalance_ml()) /
                  (result.ledger.inflow_ml + result.ledger.initial_storage_ml),
              result.continuity_error, 5e-4);
}

class SwmmTest : public testing::Test {
 protected:
  void SetUp() override {
    if (std::getenv(swmm::kLibraryVariable) == nullptr) {
      GTEST_SKIP() << swmm::kLibraryVariable << " is not set";
    }
  }
};

TEST(SwmmLibraryTest, AMissingLibraryIsBadInput) {
  const auto run_with_library = [](const char* path) {
    setenv(swmm::kLibraryVariable, path, 1);
    try {
      run_passive(make_small_city_texts());
    } catch (const InputError& error) {
      fmt::print(stderr, "{}\n", error.what());
      _exit(2);
    }
  };
  EXPECT_EXIT(run_with_library(""), testing::ExitedWithCode(2), "needs STORMMESH_SWMM_LIBRARY");
  EXPECT_EXIT(run_with_library("/nonexistent/libswmm5.so"), testing::ExitedWithCode(2),
              "/nonexistent/libswmm5.so");
  EXPECT_EXIT(run_with_library("libm.so.6"), testing::ExitedWithCode(2), "does not export swmm_open");
}

TEST_F(SwmmTest, ReplacementRainArrivesInFullAndTheLedgerMatchesSwmmsOwn) {
  const RunResult result = run_passive(make_small_city_texts("", kSmallStorm));
  EXPECT_NEAR(result.ledger.inflow_ml / 1e6, 600 + 0.03 * 10800, 6);
  EXPECT_GT(result.ledger.river_spill_ml, 100'000'000);
  expect_own_continuity_error(result);
}

TEST_F(SwmmTest, ConvertsUsUnits) {
  CityTexts texts = make_small_city_texts("", kSmallStorm);
  replace_text(texts.model_inp, "CMS", "MGD");
  texts.sites_csv.clear();
  const RunResult result = run_passive(texts);
  constexpr double kM3PerMegagallon = 3785.41;
  EXPECT_NEAR(result.ledger.inflow_ml / 1e6, 2 * 4046.86 * 0.03 + 0.03 * kM3PerMegagallon / 8, 3);
  expect_own_continuity_error(result);
}

TEST_F(SwmmTest, BackflowFromTheRiverIsInflowAndNotSpill) {
  CityTexts texts = make_small_city_texts();
  replace_text(texts.model_inp, "RIVER 10 FREE NO", "RIVER 10 FIXED 13.2 NO");
  const RunResult result = run_passive(texts);
  EXPECT_GT(result.ledger.inflow_ml / 1e6, 1500);
  EXPECT_LT(result.ledger.river_spill_ml / 1e6, 1);
  expect_own_continuity_error(result);
}

TEST_F(SwmmTest, PondedWaterIsStorageAndNotFlooding) {
  CityTexts texts = make_small_city_texts("", kSmallStorm);
  replace_text(texts.model_inp, "MAIN CIRCULAR 0.8", "MAIN CIRCULAR 0.15");
  replace_text(texts.model_inp, "JOIN 9 6 0 0 0", "JOIN 9 1 0 0 200");
  texts.sites_csv.clear();
  EXPECT_GT(run_passive(texts).ledger.flood_ml, 100'000'000);
  replace_text(texts.model_inp, "ROUTING_STEP", "ALLOW_PONDING YES\nROUTING_STEP");
  const RunResult result = run_passive(texts);
  EXPECT_EQ(result.ledger.flood_ml, 0);
  expect_own_continuity_error(result);
}

TEST_F(SwmmTest, UndrivenLinksBehaveAsTheModelsRulesAndDepthsSay) {
  CityTexts texts = make_small_city_texts("", kSmallStorm);
  const int64_t unruled_spill_ml = run_passive(texts).ledger.river_spill_ml;
  texts.model_inp +=
      "[CONTROLS]\nRULE THROTTLE\nIF NODE TANK DEPTH > 1\nTHEN ORIFICE GATE SETTING = 0.3\n"
      "RULE REST\nIF SIMULATION TIME > 2\nTHEN PUMP PUMP STATUS = OFF\n";
  const RunResult passive = run_passive(texts);
  const RunResult undriven = run_city(parse_city(texts), PlantBackend::kSwmm, PlantUse::kControlled);
  EXPECT_GT(passive.ledger.river_spill_ml, 1.3 * unruled_spill_ml);
  EXPECT_NEAR(undriven.ledger.river_spill_ml, passive.ledger.river_spill_ml, 1e6);
  EXPECT_NEAR(undriven.ledger.storage_ml, passive.ledger.storage_ml, 1e6);
  EXPECT_EQ(undriven.statistics.max_pump_starts_per_hour, passive.statistics.max_pump_starts_per_hour);
}

TEST_F(SwmmTest, P1ACommandSuspendsRulesAndDepthsUntilTheHeartbeatStops) {
  CityTexts texts = make_small_city_texts();
  texts.model_inp +=
      "[CONTROLS]\nRULE THROTTLE\nIF SIMULATION TIME > 0.05\nTHEN ORIFICE GATE SETTING = 0.3\n";
  run_city(parse_city(texts), PlantBackend::kSwmm, PlantUse::kControlled, [](Plant& plant) {
    const auto get_position = [&](SiteIndex site) { return plant.read_sample(site).actuators[0].position; };
    plant.apply_command(kTankSite, make_command(plant, 0.6F), 0);
    plant.apply_command(kWellSite, make_command(plant, 0), 0);
    advance_until(plant, 30);
    EXPECT_NEAR(get_position(kTankSite), 0.75, 0.01);
    advance_until(plant, 2500);
    EXPECT_EQ(get_position(kTankSite), 0.6F);
    EXPECT_EQ(get_position(kWellSite), 0);
    EXPECT_NEAR(plant.read_sample(kWellSite).depth_m, 2.5, 0.06);
    advance_until(plant, 2620, Heartbeats::kMissing);
    EXPECT_NEAR(get_position(kTankSite), 0.3, 1e-6);
    EXPECT_EQ(get_position(kWellSite), 1);
  });
}

TEST_F(SwmmTest, TheWarmUpFillsThePipesWithoutRain) {
  const RunResult cold = run_passive(make_small_city_texts("", kSmallStorm));
  const RunResult warm = run_passive(make_small_city_texts("[storm]\nwarmup_h = 0.35\n", kSmallStorm));
  EXPECT_NEAR(cold.ledger.initial_storage_ml / 1e6, 0, 0.1);
  EXPECT_NEAR(warm.ledger.initial_storage_ml / 1e6, 12.6 + 5, 3);  // The well's inflow, and the rest.
  EXPECT_NEAR(warm.ledger.inflow_ml, cold.ledger.inflow_ml, 1e6);
}

TEST_F(SwmmTest, WaterQualityChangesNoVolumeAfterAWarmUp) {
  CityTexts texts = make_small_city_texts("[storm]\nwarmup_h = 1\n", kSmallStorm);
  const WaterLedger expected = run_passive(texts).ledger;
  texts.model_inp +=
      "[POLLUTANTS]\nTSS MG/L 0 0 0 0\nLEAD MG/L 0 0 0 0\n[LANDUSES]\nHOUSING\n"
      "[BUILDUP]\nHOUSING TSS SAT 50 0 2 AREA\n[WASHOFF]\nHOUSING TSS EXP 0.1 1 0 0\n"
      "[TREATMENT]\nTANK TSS R = 0.5\n[DWF]\nTANK TSS 100\n[INFLOWS]\nTANK LEAD \"\" CONCEN 1 1 5\n";
  EXPECT_EQ(run_passive(texts).ledger, expected);
}

TEST_F(SwmmTest, RulesOnElapsedTimeDoNotFireInTheWarmUp) {
  const auto run_with_rule = [](const std::string& definitions, const std::string& premise) {
    CityTexts texts = make_small_city_texts("[storm]\nwarmup_h = 6\n", kSmallStorm);
    texts.model_inp +=
        "[CONTROLS]\n" + definitions + "RULE A\nIF " + premise + "\nTHEN ORIFICE GATE SETTING = 0\n";
    return run_passive(texts).ledger;
  };
  const WaterLedger expected = run_with_rule("", "NODE TANK DEPTH > 99");
  EXPECT_EQ(run_with_rule("", "SIMULATION TIME > 4"), expected);
  EXPECT_EQ(run_with_rule("", "SIMULATION TIME = 4:30"), expected);
  EXPECT_EQ(run_with_rule("VARIABLE AGE = SIMULATION TIME\n", "AGE >= 4:00:00"), expected);
  EXPECT_EQ(run_with_rule("VARIABLE AGE = SIMULATION TIME\nEXPRESSION HOURS = 24*AGE\n", "HOURS > 4"),
            expected);
  EXPECT_GT(run_with_rule("", "SIMULATION TIME < 1").initial_storage_ml,
            expected.initial_storage_ml + 50'000'000);
}

TEST_F(SwmmTest, AnUndatedSeriesStartsAfterTheWarmUp) {
  const TemporaryDirectory directory;
  create_directory(directory.get_path() / "data");
  directory.write_file("data/stage.dat", "0 10\n1:00 13.5\n");
  const auto run_with_series = [&](const std::string& rows) {
    std::string model = kSmallModel + ("[TIMESERIES]\n" + rows);
    replace_text(model, "RIVER 10 FREE NO", "RIVER 10 TIMESERIES STAGE NO");
    City city = load_city(directory.write_file("model.inp", model));
    city.scenario.warmup_h = 3;
    return run_city(city, PlantBackend::kSwmm, PlantUse::kPassive).ledger;
  };
  const WaterLedger expected = run_with_series("STAGE 06/01/2026 0 10\nSTAGE 1 13.5\n");
  EXPECT_LT(expected.initial_storage_ml / 1e6, 50);
  EXPECT_GT(expected.inflow_ml / 1e6, 1000);
  EXPECT_EQ(run_with_series("STAGE 0 10 1:00 13.5\n"), expected);
  EXPECT_EQ(run_with_series("STAGE FILE \"data\\stage.dat\"\n"), expected);
}

TEST_F(SwmmTest, WithdrawalsAndSeepageAreOtherOutflow) {
  CityTexts texts = make_small_city_texts("", kSmallStorm);
  const WaterLedger plain = run_passive(texts).ledger;
  EXPECT_EQ(plain.other_outflow_ml, 0);
  texts.model_inp += "[INFLOWS]\nTANK FLOW \"\" FLOW 1 1 -0.01\n";
  const WaterLedger withdrawn = run_passive(texts).ledger;
  EXPECT_NEAR(withdrawn.inflow_ml, plain.inflow_ml, 1e6);
  EXPECT_NEAR(withdrawn.other_outflow_ml / 1e6, 108, 1);
  texts.model_inp += "[LOSSES]\nMAIN 0 0 0 NO 200\n";
  const RunResult leaking = run_passive(texts);
  EXPECT_GT(leaking.ledger.other_outflow_ml / 1e6, 115);
  expect_own_continuity_error(leaking);
}

TEST_F(SwmmTest, NoWaterLeavesBetweenEvents) {
  CityTexts texts = make_small_city_texts("", kSmallStorm);
  texts.model_inp += "[EVENTS]\n06/01/2026 00:00 06/01/2026 00:35\n";
  expect_own_continuity_error(run_passive(texts));
}

TEST_F(SwmmTest, ACommandEndsASteadyState) {
  CityTexts texts = make_small_city_texts();
  texts.model_inp += "[OPTIONS]\nSKIP_STEADY_STATE YES\nSYS_FLOW_TOL 50\nLAT_FLOW_TOL 50\n";
  run_city(parse_city(texts), PlantBackend::kSwmm, PlantUse::kControlled, [](Plant& plant) {
    advance_until(plant, 600);
    const float open_depth_m = plant.read_sample(kTankSite).depth_m;
    plant.apply_command(kTankSite, make_command(plant, 0), plant.get_time_ms());
    advance_until(plant, 1800);
    EXPECT_GT(plant.read_sample(kTankSite).depth_m, open_depth_m + 0.2);
  });
}

TEST_F(SwmmTest, ReadsFilesBesideTheModelAndWritesNone) {
  const TemporaryDirectory directory;
  std::string model = kSmallModel;
  replace_text(model, "TIMESERIES DRY", "FILE \"rain data.dat\" STATION MM");
  directory.write_file("rain data.dat", "STATION 2026 6 1 0 10 60\n");
  const City city = load_city(directory.write_file("model.inp", model));
  const RunResult result = run_city(city, PlantBackend::kSwmm, PlantUse::kPassive);
  EXPECT_NEAR(result.ledger.inflow_ml / 1e6, 100 + 324, 3);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.get_path()), {}), 2);
}

TEST_F(SwmmTest, RunsAFeatureThatTheNativePlantRefuses) {
  CityTexts texts = make_small_city_texts("", kSmallStorm);
  const int64_t plain_inflow_ml = run_passive(texts).ledger.inflow_ml;
  texts.model_inp +=
      "[HYDROGRAPHS]\nUH GAUGE\nUH All Short 0.5 0.2 1\n[RDII]\nJOIN UH 1\n[EVENTS]\n01/01/2000 0:00 "
      "01/01/2100 0:00\n";
  EXPECT_THROW(run_city(parse_city(texts), PlantBackend::kNative, PlantUse::kPassive), InputError);
  EXPECT_NEAR((run_passive(texts).ledger.inflow_ml - plain_inflow_ml) / 1e6, 150, 10);
}

TEST_F(SwmmTest, ARejectedModelNamesTheFileAndTheLine) {
  CityTexts texts = make_small_city_texts();
  texts.model_inp = "[POLLUTANTS]\nLEAD MG/L FURLONGS 0 0 0\n" + texts.model_inp;
  EXPECT_THAT([&] { run_passive(texts); },
              ThrowsMessage<InputError>(AllOf(HasSubstr(".inp"), HasSubstr("FURLONGS at line 2"))));
  EXPECT_GT(run_passive(make_small_city_texts()).ledger.treated_ml, 0);
}

TEST_F(SwmmTest, RefusesASecondModelInOneProcess) {
  const City city = parse_city(make_small_city_texts());
  run_city(city, PlantBackend::kSwmm, PlantUse::kPassive, [](Plant& plant) {
    EXPECT_THAT([] { run_passive(make_small_city_texts()); },
                ThrowsMessage<std::runtime_error>(HasSubstr("one model")));
    EXPECT_NO_THROW(run_to_end(plant));
  });
}

TEST_F(SwmmTest, AKilledPlantResumesExactlyByReplay) {
  const TemporaryDirectory directory;
  const City city = parse_city(make_small_city_texts("", kSmallStorm));
  const auto run_process = [&](const char* file_name, int64_t end_s) {
    Plant plant(city, make_hydraulics(city, PlantBackend::kSwmm, PlantUse::kControlled));
    JournaledPlant journal(plant, directory.get_path() / file_name);
    while (plant.get_time_ms() < end_s * 1000) {
      run_random_period(journal, plant);
    }
    journal.write_checkpoint();
    return list_observations(plant);
  };
  const std::vector<double> at_kill = run_process("killed", 1500);
  EXPECT_EQ(run_process("killed", 0), at_kill);
  EXPECT_EQ(run_process("killed", 4000), run_process("reference", 4000));
}

TEST_F(SwmmTest, EqualFillingGainsAsMuchAsOnTheNativePlant) {
  City city = parse_city(disable_storage_trial(generate_city({.site_count = 60, .seed = 3}).texts),
                         {.duration_h = 8});
  city.scenario.has_orifice_storage = true;
  const auto measure_spill_ml = [&](PlantBackend backend) {
    Plant plant(city, make_hydraulics(city, backend, PlantUse::kControlled));
    EqualFilling policy(city);
    for (plant.warm_up(); !plant.is_finished(); plant.advance()) {
      policy.issue_commands(plant);
    }
    return plant.get_hydraulics().compute_ledger().river_spill_ml;
  };
  const int64_t passive_ml = run_city(city, PlantBackend::kSwmm, PlantUse::kPassive).ledger.river_spill_ml;
  const int64_t swmm_ml = measure_spill_ml(PlantBackend::kSwmm);
  EXPECT_LT(swmm_ml, 0.8 * passive_ml);
  EXPECT_NEAR(swmm_ml, measure_spill_ml(PlantBackend::kNative), 0.05 * passive_ml);
}

}  // namespace
}  // namespace stormmesh::test
