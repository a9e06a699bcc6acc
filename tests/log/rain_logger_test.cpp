// Which rain readings a site logs.
#include "core/controller/event_log/rain_logger.h"

#include <gmock/gmock.h>

#include <tuple>

#include "log/test_disk.h"
#include "log/test_records.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using enum RainCoverage;

// Time in s, coverage, and the rain since the boot in micrometres.
using Reading = std::tuple<int64_t, RainCoverage, int64_t>;

class RainLogging : public testing::Test {
 protected:
  // The counter rises by `step_um` before each sample.
  void run_until(int64_t end_s, int64_t step_um = 0) {
    for (; now_s < end_s; now_s += 5) {
      counter_um += step_um;
      const Sample sample{.time_ms = now_s * 1000, .rain_um = is_silent ? kNoRainReading : counter_um};
      log.handle_sample(sample);
      is_final ? logger.log_final_reading(sample, log) : logger.observe(sample, log);
      log.commit();
    }
  }

  // Without the first, which every boot logs.
  std::vector<Reading> read_readings() const {
    std::vector<Reading> readings;
    for (const Record& record : read_log(log)) {
      if (record.kind == RecordKind::kRain) {
        readings.emplace_back(record.time_ms / 1000, RainCoverage{record.detail}, record.amount);
      }
    }
    EXPECT_EQ(readings.at(0), Reading(0, kPartial, 0));
    return {readings.begin() + 1, readings.end()};
  }

  SiteConfig config;
  TestDisk disk;
  ControllerStorage storage;
  EventLog log{config, storage.reset(), disk, 2};
  RainLogger logger;
  int64_t counter_um = 1000;
  int64_t now_s = 0;
  bool is_silent = false;
  bool is_final = false;
};

TEST_F(RainLogging, LogsEachMinuteOfRainEachDryHourAndTheEnd) {
  run_until(100);
  run_until(200, 200);
  run_until(7210);
  run_until(7215, 200);
  is_final = true;
  run_until(7300, 200);
  EXPECT_THAT(read_readings(), ElementsAre(Reading(120, kComplete, 1000), Reading(180, kComplete, 3400),
                                           Reading(240, kComplete, 4000), Reading(3600, kComplete, 4000),
                                           Reading(7200, kComplete, 4000), Reading(7215, kComplete, 4400)));
}

TEST_F(RainLogging, ARestartAWrapOrAJumpOfTheCounterBooksNoRain) {
  run_until(10);
  for (const int64_t reading_um : {0, 13'000'000, 200}) {
    counter_um = reading_um;
    run_until(now_s + 10);
    run_until(now_s + 5, 200);
    run_until(now_s + 45);
  }
  EXPECT_THAT(read_readings(), ElementsAre(Reading(60, kPartial, 200), Reading(120, kPartial, 400),
                                           Reading(180, kPartial, 600)));
}

TEST_F(RainLogging, ACounterThatReadsLowAndReturnsBooksOnlyNewRain) {
  run_until(10);
  counter_um = 0;
  run_until(100);
  counter_um = 1200;
  run_until(200);
  EXPECT_THAT(read_readings(), ElementsAre(Reading(60, kPartial, 0), Reading(120, kPartial, 200)));
}

TEST_F(RainLogging, AHighBlipBooksNoRainWhenARecordIsDue) {
  run_until(120);
  counter_um += 6400;
  run_until(145);
  counter_um -= 6400;
  run_until(3700);
  EXPECT_THAT(read_readings(), testing::Each(testing::FieldsAre(testing::_, kComplete, 0)));
}

TEST_F(RainLogging, ARetainedCountThatLoadsAfterARebootBooksNoRain) {
  counter_um = 0;
  run_until(20);
  counter_um = 8000;
  run_until(100);
  EXPECT_THAT(read_readings(), ElementsAre(Reading(60, kPartial, 0)));
}

TEST_F(RainLogging, AGaugeIsDeadAfterAMinuteWithoutAReading) {
  run_until(50);
  is_silent = true;
  run_until(105, 200);
  EXPECT_FALSE(logger.is_dead());
  is_silent = false;
  run_until(200);
  is_silent = true;
  run_until(260);
  EXPECT_TRUE(logger.is_dead());
  run_until(3700);
  is_silent = false;
  run_until(4000);
  EXPECT_FALSE(logger.is_dead());
  EXPECT_THAT(read_readings(), ElementsAre(Reading(105, kComplete, 2200), Reading(255, kNoReading, 2200),
                                           Reading(3600, kNoReading, 2200), Reading(3720, kPartial, 2200)));
}

TEST_F(RainLogging, TheDryTimeBeforeAGaugeDiesIsLoggedAsComplete) {
  run_until(3000);
  is_silent = true;
  run_until(3100);
  EXPECT_THAT(read_readings(), ElementsAre(Reading(3000, kComplete, 0), Reading(3055, kNoReading, 0)));
}

TEST_F(RainLogging, TheTipsOfAnOutageOfThePlcAreCountedAsALowerBound) {
  run_until(10);
  now_s = 1000;
  counter_um += 20'000;
  run_until(1100);
  EXPECT_THAT(read_readings(), ElementsAre(Reading(1000, kPartial, 20'000)));
}

TEST_F(RainLogging, AFlappingCounterLogsAtMostOnceAMinute) {
  for (int index = 0; index < 720; ++index) {
    is_silent = index % 3 == 1;
    counter_um = 100'000 * (index % 7);
    run_until(now_s + 5);
  }
  EXPECT_EQ(read_readings().size(), 59);
}

}  // namespace
}  // namespace stormmesh::test
