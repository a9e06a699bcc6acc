#include <gmock/gmock.h>

#include "analysis/replay/level_fit.h"
#include "analysis/replay/model_rain.h"
#include "analysis/replay/operated_modes.h"
#include "model/plant/native/weather.h"

namespace stormmesh {
namespace {

using ::testing::ElementsAre;
using ::testing::Pair;

constexpr int64_t kMinuteMs = 60'000;
constexpr int64_t kHourMs = 60 * kMinuteMs;

// Three gauges on a line, at 0, 1 and 3, for a period of two hours.
Model make_gauge_model() {
  Model model;
  model.options.duration_s = (kRainHistoryMs + 2 * kHourMs) / 1e3;
  for (const double x : {0, 1, 3}) {
    model.gauges.push_back({.name = "G" + std::to_string(model.gauges.size()), .position = MapPoint{x, 0}});
    model.subcatchments.push_back({.name = "S", .gauge = static_cast<uint32_t>(model.subcatchments.size())});
  }
  return model;
}

double sum_rain_mm(const Model& model, uint32_t gauge, int64_t start_ms, int64_t end_ms) {
  return 1000 * native::integrate_rain_m(model.gauges[gauge].intensities, (kRainHistoryMs + start_ms) / 1e3,
                                         (kRainHistoryMs + end_ms) / 1e3);
}

TEST(ModelRain, AGaugeWithoutARecordOrWithAGapTakesTheRainOfTheOthers) {
  Model model = make_gauge_model();
  const std::vector<GaugeInterval> first{
      {-kHourMs, 0, 3, true}, {0, kHourMs, 10, true}, {kHourMs, 2 * kHourMs, 0, false}};
  const std::vector<GaugeInterval> second{{0, kHourMs, 20, true}, {kHourMs, 2 * kHourMs, 6, true}};
  const RainTransfer transfer =
      transfer_recorded_rain(std::array{GaugeRecord{0, first}, GaugeRecord{2, second}}, 0, model);
  EXPECT_THAT(transfer.unmeasured_gauges, ElementsAre("G1"));
  EXPECT_THAT(transfer.gap_durations_ms, ElementsAre(kHourMs, 0));
  EXPECT_NEAR(transfer.depths_mm[0], 10, 1e-4);
  EXPECT_NEAR(sum_rain_mm(model, 0, -kHourMs, kHourMs), 13, 1e-4);
  EXPECT_NEAR(sum_rain_mm(model, 1, 0, kHourMs), (4 * 10 + 20) / 5.0, 1e-4);
  EXPECT_NEAR(sum_rain_mm(model, 0, kHourMs, 2 * kHourMs), 6, 1e-4);
}

TEST(ModelRain, ALowerBoundIsUsedWhereNoRecordIsComplete) {
  Model model = make_gauge_model();
  const std::vector<GaugeInterval> intervals{{30'000, 90'000, 2, false}, {90'000, 90'000, 1, false}};
  transfer_recorded_rain(std::array{GaugeRecord{0, intervals}}, 0, model);
  EXPECT_NEAR(sum_rain_mm(model, 2, 0, 2 * kHourMs), 3, 1e-4);
}

TEST(ModelRain, TheTipsOfSteadyRainAreNoBurstsAndACloudburstStays) {
  Model model = make_gauge_model();
  std::vector<GaugeInterval> intervals;
  for (int64_t minute = 0; minute < 60; ++minute) {
    // 15 mm/h, and 120 mm/h in one minute.
    const double depth_mm = minute == 50 ? 2 : minute % 4 == 0 ? 0.4 : 0.2;
    intervals.push_back({minute * kMinuteMs, (minute + 1) * kMinuteMs, depth_mm, true});
  }
  transfer_recorded_rain(std::array{GaugeRecord{0, intervals}}, 0.2, model);
  for (int64_t minute = 5; minute < 40; ++minute) {
    EXPECT_NEAR(60 * sum_rain_mm(model, 0, minute * kMinuteMs, (minute + 1) * kMinuteMs), 15, 0.5);
  }
  EXPECT_NEAR(sum_rain_mm(model, 0, 50 * kMinuteMs, 51 * kMinuteMs), 2, 0.201);
  EXPECT_NEAR(sum_rain_mm(model, 0, -kHourMs, 2 * kHourMs), 16.8, 1e-3);
}

TEST(OperatedMode, OnlyWetWeatherCounts) {
  const std::vector<RainInterval> wet{{10 * kHourMs, 13 * kHourMs}};
  std::vector<ModeChange> changes{{-kHourMs, OperatingMode::kMesh},
                                  {9 * kHourMs, OperatingMode::kShadow},
                                  {14 * kHourMs, OperatingMode::kMesh}};
  EXPECT_EQ(find_operated_mode({.modes = changes}, wet).mode, SiteMode::kShadow);
  changes[2].time_ms = 12 * kHourMs;
  EXPECT_EQ(find_operated_mode({.modes = changes}, wet).mode, SiteMode::kMesh);
  EXPECT_EQ(find_operated_mode({}, wet).mode, std::nullopt);
}

TEST(OperatedMode, AFallbackOrATripInWetWeatherIsAnInterruption) {
  const std::vector<RainInterval> wet{{kHourMs, 2 * kHourMs}};
  const auto is_interrupted = [&](int64_t fallback_end_ms, int64_t trip_ms) {
    return find_operated_mode(
               {.modes = {{0, OperatingMode::kFallback}, {fallback_end_ms, OperatingMode::kMesh}},
                .history = {.interruptions = {{trip_ms, trip_ms + 1}}}},
               wet)
        .has_interruption;
  };
  EXPECT_FALSE(is_interrupted(kHourMs + kMinuteMs, 0));
  EXPECT_TRUE(is_interrupted(kHourMs + 5 * kMinuteMs, 0));
  EXPECT_TRUE(is_interrupted(0, kHourMs));
}

std::vector<std::pair<int64_t, std::optional<float>>> list_settings(std::vector<Record> log,
                                                                    std::span<const LevelRow> levels,
                                                                    uint32_t actuator) {
  for (uint32_t sequence = 0; Record & record : log) {
    record.key = {1, ++sequence};
  }
  std::vector<std::pair<int64_t, std::optional<float>>> settings;
  for (const ActuatorSetting& setting : reconstruct_actuator_history(log, levels, 2, false).settings) {
    if (setting.actuator == actuator) {
      settings.emplace_back(setting.time_ms, setting.position);
    }
  }
  return settings;
}

Record make_setting_record(int64_t time_ms, uint8_t actuator_index, float setting) {
  return make_command_record({.sample_time_ms = time_ms, .value = setting, .actuator_index = actuator_index});
}

TEST(ActuatorHistory, ARefusedCommandHasNoEffectAndATripPrecedesTheCommandsOfItsSample) {
  EXPECT_THAT(list_settings({make_setting_record(0, 0, 0.5), make_setting_record(10'000, 0, 0),
                             make_outcome_record(20'000, 0, {1, 2}, Outcome::kNotApplied, 0.5),
                             make_setting_record(kHourMs, 0, 0.25),
                             make_alarm_record(kHourMs, AlarmCode::kHardwareTrip, true)},
                            {}, 0),
              ElementsAre(Pair(0, 0.5F), Pair(80'000, std::nullopt), Pair(kHourMs, 0.25F)));
}

TEST(ActuatorHistory, AnActuatorThatAStuckAlarmDoesNotNameIgnoresCommandsUntilItMoves) {
  const std::vector<LevelRow> levels{
      {0, kMinuteMs, 0, 0, 100}, {0, 3 * kMinuteMs, 0, 0, 100}, {0, 5 * kMinuteMs, 0, 0, 25}};
  EXPECT_THAT(
      list_settings({make_alarm_record(kMinuteMs, AlarmCode::kStuckActuator, true, 0, 1),
                     make_setting_record(2 * kMinuteMs, 0, 0.5), make_setting_record(4 * kMinuteMs, 0, 0.25)},
                    levels, 0),
      ElementsAre(Pair(2 * kMinuteMs, 1.0F), Pair(4 * kMinuteMs, 0.25F)));
}

TEST(OperatedMode, ASuspectSensorInWetWeatherIsAnInterruption) {
  const std::vector<RainInterval> wet{{kHourMs, 2 * kHourMs}};
  EXPECT_TRUE(
      find_operated_mode({.modes = {{0, OperatingMode::kMesh}, {kMinuteMs, OperatingMode::kSafety}}}, wet)
          .has_interruption);
}

TEST(LevelFit, IsPoorOnlyIfTheErrorIsLargeAndUnexplained) {
  const auto fit_levels = [](double amplitude_m, double error_m) {
    LevelFit fit;
    for (const double measured_m : {1 - amplitude_m, 1 + amplitude_m}) {
      fit.add_sample(measured_m, measured_m + error_m);
    }
    return fit;
  };
  EXPECT_NEAR(fit_levels(1, 0.5).compute_efficiency().value_or(0), 0.75, 1e-9);
  EXPECT_NEAR(fit_levels(1, -0.5).compute_mean_error_m(), -0.5, 1e-9);
  EXPECT_FALSE(fit_levels(1, 0.5).is_poor());
  EXPECT_TRUE(fit_levels(0.5, 0.5).is_poor());
  EXPECT_TRUE(fit_levels(0, 0.06).is_poor());
  EXPECT_FALSE(fit_levels(0, 0.04).is_poor());
}

}  // namespace
}  // namespace stormmesh
