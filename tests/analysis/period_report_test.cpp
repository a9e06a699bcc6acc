// A deployment's report of a period: its edges, its rain, and how much of the store it reads.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cstdlib>
#include <numeric>
#include <random>

#include "analysis/report/deployment_history.h"
#include "analysis/report/spill_return.h"
#include "analysis/report/spill_summary.h"
#include "common/files.h"
#include "core/protocol/rain_log.h"
#include "operations/dashboard/recent_rain.h"
#include "platform/support/input_error.h"
#include "services/historian/integrity/log_verification.h"
#include "store/read_counter.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

constexpr int64_t kMinuteMs = 60'000;
constexpr int64_t kHourMs = kHourLengthMs;
constexpr int64_t kDayMs = kDayLengthMs;
// 2100-01-01, so that the store's heartbeat is the present.
constexpr Calendar kCalendar{4'102'444'800};

// Site 0 has a river meter and a rain gauge, and logs as a controller does.
class PeriodReport : public testing::Test {
 protected:
  PeriodReport() { log_boot(); }

  void log_record(Record record) {
    record.key = key_ = get_next_key(key_);
    records_.push_back(record);
  }

  void log_boot() {
    const RecordKey previous = std::exchange(key_, {key_.epoch + 1, 0});
    log_record({.time_ms = now_ms + clock_lead_ms, .kind = RecordKind::kBoot, .amount = pack_key(previous)});
    log_reading(SpillPhase::kIdle);
    log_record(make_rain_reading_record(now_ms + clock_lead_ms, RainCoverage::kPartial, rain_um_ = 0, 0));
  }

  void log_reading(SpillPhase phase, int64_t delay_ms = 0) {
    last_reading_ms = now_ms + clock_lead_ms + delay_ms;
    log_record(make_overflow_record(last_reading_ms, 0, phase, total_ml));
  }

  // Whole minutes. A spill starts and stops at a full minute.
  void log_until(int64_t end_ms, int64_t flow_lps = 0, int64_t rain_um_per_minute = 0) {
    if (flow_lps > 0) {
      total_ml += 5000 * flow_lps;
      log_reading(SpillPhase::kStart, 5000);
    }
    for (int64_t read_ms = now_ms + 5000; now_ms < end_ms;) {
      now_ms += kMinuteMs;
      total_ml += (now_ms - std::exchange(read_ms, now_ms)) * flow_lps;
      if (flow_lps > 0 || now_ms % (15 * kMinuteMs) == 0) {
        log_reading(flow_lps > 0 ? SpillPhase::kContinue : SpillPhase::kIdle);
      }
      if (rain_um_per_minute > 0 || now_ms % kHourMs == 0) {
        log_record(make_rain_reading_record(now_ms + clock_lead_ms, rain_coverage,
                                            rain_um_ += rain_um_per_minute, 0));
      }
    }
    if (flow_lps > 0) {
      log_reading(SpillPhase::kStop, 5000);
    }
  }

  void commit_log() {
    store.gateway.send_records(*store.historian, 0, std::exchange(records_, {}));
    store.now_ms = now_ms;
    store.commit();
  }

  // As the historian does at a status of the present boot.
  void measure_clock() {
    Database database(store.location, StoreAccess::kReadWrite);
    Transaction transaction(database);
    ClockStepTable table(1);
    table.add_lead(now_ms, 0, key_.epoch, clock_lead_ms, clock_lead_ms);
    table.write_changed_steps(database);
    transaction.commit();
  }

  void reboot_with_lead(int64_t lead_ms, bool is_measured) {
    clock_lead_ms = lead_ms;
    log_boot();
    if (is_measured) {
      measure_clock();
    }
  }

  OutfallSpills read_outfall(TimeRange period) const {
    return DeploymentHistory(store.location, kCalendar, period).read_spills().at(0);
  }

  // The row of return.csv after the name and the period.
  std::string read_return_row(TimeRange period) const {
    const DeploymentHistory history(store.location, kCalendar, period);
    const std::string text = SpillReturn{history.get_catalogue(),
                                         kCalendar.start_unix_s,
                                         history.get_period(),
                                         history.read_spills(),
                                         history.read_rain(history.get_period()),
                                         history.get_record_period().to_ms == INT64_MAX}
                                 .format_outfalls_csv();
    return text.substr(text.rfind("Z,") + 2);
  }

  TemporaryDirectory directory;
  TestHistorian store{directory.get_path() / "historian.sqlite"};
  int64_t now_ms = 0;
  int64_t clock_lead_ms = 0;
  int64_t total_ml = 0;
  int64_t last_reading_ms = 0;
  RainCoverage rain_coverage = RainCoverage::kComplete;

 private:
  RecordKey key_;
  int64_t rain_um_ = 0;
  std::vector<Record> records_;
};

TEST_F(PeriodReport, ASpillAcrossTheEndOfAMonthIsSplitThereAndCountsOnce) {
  log_until(31 * kDayMs - 2 * kHourMs);
  log_until(31 * kDayMs + kHourMs, 10, 20);
  log_until(70 * kDayMs);
  commit_log();
  EXPECT_EQ(read_return_row(parse_period({.month = "2100-01"}, kCalendar)),
            "1,7200,1,0,0,72.000000,0.000000,100.0,true,true,2.40,100.0\n");
  EXPECT_EQ(read_return_row(parse_period({.month = "2100-02"}, kCalendar)),
            "1,3600,0,0,0,36.000000,0.000000,100.0,true,true,1.20,100.0\n");
  const OutfallSpills outfall = read_outfall({31 * kDayMs, 59 * kDayMs});
  EXPECT_THAT(format_spills_csv({&outfall, 1}, kCalendar.start_unix_s + 31 * 86'400, 28 * kDayMs, true),
              HasSubstr("O;1,2100-02-01T00:00:00Z,2100-02-01T01:00:00Z,3600,36.000000,0,false,100.0,,3.60,"));
}

// The blocks start at 18:00 of the first day, and the last discharge is in the block of the one before it.
TEST_F(PeriodReport, TheCountKeepsTheBlocksOfASequenceThatBeganWeeksEarlier) {
  log_until(20 * kDayMs + 6 * kHourMs);
  log_until(now_ms + kMinuteMs, 10);
  for (int64_t day = 20; day < 50; ++day) {
    log_until(day * kDayMs + 20 * kHourMs);
    log_until(now_ms + kMinuteMs, 10);
  }
  log_until(50 * kDayMs + 17 * kHourMs);
  log_until(now_ms + kMinuteMs, 10);
  log_until(70 * kDayMs);
  commit_log();
  const OutfallSpills outfall = read_outfall({50 * kDayMs, 60 * kDayMs});
  ASSERT_EQ(outfall.spills.size(), 1);
  EXPECT_EQ(outfall.spills[0].count_12_24, 0);
}

TEST_F(PeriodReport, ASpillIsInDryWeatherOnlyIfAGaugeCountedThroughTheDayBefore) {
  const auto log_spill_at = [&](int64_t time_ms) {
    log_until(time_ms);
    log_until(time_ms + 10 * kMinuteMs, 10);
  };
  log_spill_at(12 * kHourMs);  // The gauge has not counted for a day yet.
  log_until(2 * kDayMs);
  log_until(now_ms + 2 * kMinuteMs, 0, 200);
  log_spill_at(3 * kDayMs - kHourMs);
  log_spill_at(3 * kDayMs + kHourMs);
  log_until(3 * kDayMs + 2 * kHourMs);
  rain_coverage = RainCoverage::kNoReading;
  log_spill_at(4 * kDayMs);
  log_until(5 * kDayMs);
  commit_log();
  std::vector<std::optional<bool>> classes;
  std::ranges::transform(read_outfall({}).spills, std::back_inserter(classes), &Spill::is_dry_weather);
  EXPECT_THAT(classes, ElementsAre(std::nullopt, false, true, std::nullopt));
}

TEST_F(PeriodReport, APeriodInsideAnOutageIsUnknownAndNotFreeOfSpills) {
  log_until(10 * kDayMs);
  commit_log();
  store.now_ms = 100 * kDayMs;
  store.commit();
  EXPECT_EQ(read_return_row({50 * kDayMs, 51 * kDayMs}), ",,,,,,0.000000,0.0,false,false,,0.0\n");
  EXPECT_EQ(read_outfall({50 * kDayMs, 51 * kDayMs}).unknown_from_ms, 0);
  EXPECT_EQ(read_outfall({5 * kDayMs, 15 * kDayMs}).coverage_fraction, 0.5);
}

TEST_F(PeriodReport, AMappedGaugeThatIsSilentThroughoutThePeriodHasNoCoverage) {
  log_until(10 * kDayMs);
  commit_log();
  store.now_ms = 100 * kDayMs;
  store.commit();
  const TimeRange period{50 * kDayMs, 51 * kDayMs};
  const DeploymentHistory history(store.location, kCalendar, period);
  std::vector<GaugeRain> gauges = history.read_rain(period);
  // Site 1 has logged no rain before the period, so its gauge was mapped later.
  add_silent_gauges(history.get_reader().get_database(), period, std::array<SiteIndex, 2>{0, 1}, gauges);
  ASSERT_EQ(gauges.size(), 1);
  const SpillReturn spill_return{history.get_catalogue(), kCalendar.start_unix_s, period, {}, gauges};
  EXPECT_THAT(spill_return.format_rain_csv(), EndsWith(",2100-02-20T00:00:00Z,2100-02-21T00:00:00Z,,0.0\n"));
}

// 10 L/s for an hour before the outage and an hour after it, and 500 m3 at some time within it.
TEST_F(PeriodReport, AnOutageAcrossAnEdgeGivesNeitherPeriodAShareOfItsVolume) {
  log_until(10 * kDayMs - kHourMs);
  log_until(10 * kDayMs, 10);
  now_ms = 13 * kDayMs;
  total_ml += 500'000'000;
  log_boot();
  log_until(now_ms + kHourMs, 10);
  log_until(30 * kDayMs);
  commit_log();
  EXPECT_THAT(read_return_row({9 * kDayMs, 11 * kDayMs}),
              StartsWith("1,3600,1,1,0,36.000000,0.000000,50.0,false,"));
  EXPECT_THAT(read_return_row({11 * kDayMs, 12 * kDayMs}), StartsWith(",,,,,,0.000000,0.0,false,"));
  EXPECT_THAT(read_return_row({12 * kDayMs, 14 * kDayMs}),
              StartsWith("1,3600,1,0,1,36.000000,500.000000,50.0,false,"));
  EXPECT_THAT(read_return_row({9 * kDayMs, 14 * kDayMs}), HasSubstr(",572.000000,0.000000,40.0,false,"));
}

TEST_F(PeriodReport, RainThatIsCountedLateBelongsOnlyToAPeriodWithTheWholeOutage) {
  log_until(2 * kDayMs - 3 * kHourMs);
  rain_coverage = RainCoverage::kNoReading;
  log_until(2 * kDayMs + 3 * kHourMs);
  rain_coverage = RainCoverage::kPartial;
  log_until(now_ms + kMinuteMs, 0, 9000);
  rain_coverage = RainCoverage::kComplete;
  log_until(5 * kDayMs);
  commit_log();
  EXPECT_THAT(read_return_row({kDayMs, 2 * kDayMs}), EndsWith(",0.00,87.5\n"));
  EXPECT_THAT(read_return_row({2 * kDayMs, 3 * kDayMs}), EndsWith(",0.00,87.4\n"));
  EXPECT_THAT(read_return_row({kDayMs, 3 * kDayMs}), EndsWith(",9.00,87.4\n"));
}

TEST_F(PeriodReport, ASpillUnderAClockThatWasAYearAheadStaysInItsMonth) {
  log_until(40 * kDayMs);
  clock_lead_ms = 365 * kDayMs;
  log_boot();
  log_until(now_ms + kHourMs, 10);
  log_until(now_ms + kHourMs);
  clock_lead_ms = 0;
  log_boot();
  log_until(90 * kDayMs);
  commit_log();
  EXPECT_EQ(summarise_spills(read_outfall({31 * kDayMs, 59 * kDayMs})).volume_ml, 36'000'000);
}

TEST_F(PeriodReport, ASpillAndItsRainUnderAWrongClockAreInThePeriodOfTheirTrueTime) {
  measure_clock();
  std::vector<int64_t> edges_ms;
  for (const int64_t lead_ms : {kHourMs, -kHourMs, 20 * kDayMs, -20 * kDayMs}) {
    log_until(now_ms + 10 * kDayMs);
    reboot_with_lead(lead_ms, true);
    const int64_t edge_ms = edges_ms.emplace_back(now_ms + 10 * kDayMs);
    log_until(edge_ms - 30 * kMinuteMs);
    log_until(now_ms + 10 * kMinuteMs, 10, 100);
    log_until(edge_ms + 20 * kMinuteMs);
    log_until(now_ms + 5 * kMinuteMs, 10, 100);
    log_until(edge_ms + kDayMs);
  }
  log_until(now_ms + 10 * kDayMs);
  commit_log();
  for (const int64_t edge_ms : edges_ms) {
    EXPECT_EQ(read_return_row({edge_ms - kDayMs, edge_ms}),
              "1,600,1,0,0,6.000000,0.000000,100.0,true,true,1.00,100.0\n");
    EXPECT_EQ(read_return_row({edge_ms, edge_ms + kDayMs}),
              "1,300,0,0,0,3.000000,0.000000,100.0,true,true,0.50,100.0\n");
  }
}

// The parameters say whether the historian has measured the right clocks, and the reset ones.
class ResetClock : public PeriodReport, public testing::WithParamInterface<std::pair<bool, bool>> {};

TEST_P(ResetClock, ChangesNoEarlierReturn) {
  const TimeRange period{39 * kDayMs, 40 * kDayMs};
  if (GetParam().first) {
    measure_clock();
  }
  log_until(period.from_ms + kHourMs);
  log_until(now_ms + kHourMs, 10);
  log_until(41 * kDayMs);
  commit_log();
  const std::string row = read_return_row(period);
  EXPECT_THAT(row, StartsWith("1,3600,1,1,0,36.000000,0.000000,100.0,true,"));
  for (int boot_index = 0; boot_index < 3; ++boot_index) {
    reboot_with_lead(boot_index < 2 ? -now_ms : 0, boot_index < 2 ? GetParam().second : GetParam().first);
    log_until(now_ms + kHourMs);
    commit_log();
    if (GetParam().first || boot_index == 2) {
      EXPECT_EQ(read_return_row(period), row) << boot_index;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, ResetClock,
                         testing::Values(std::pair(true, true), std::pair(true, false),
                                         std::pair(false, false)));

TEST_F(PeriodReport, ASpillInABootOfUnknownDateLeavesBothPeriodsIncomplete) {
  measure_clock();
  log_until(10 * kDayMs - 10 * kMinuteMs);
  now_ms += 15 * kMinuteMs;
  reboot_with_lead(-now_ms, false);
  log_until(now_ms + kMinuteMs, 10);
  log_until(now_ms + kMinuteMs);
  reboot_with_lead(0, true);
  log_until(12 * kDayMs);
  commit_log();
  EXPECT_FALSE(summarise_spills(read_outfall({9 * kDayMs, 10 * kDayMs})).is_complete);
  EXPECT_FALSE(summarise_spills(read_outfall({10 * kDayMs, 11 * kDayMs})).is_complete);
}

TEST_F(PeriodReport, AClockThatIsSetForwardInASpillAddsNothingToTheCount) {
  measure_clock();
  log_until(10 * kDayMs);
  reboot_with_lead(-2 * kDayMs, true);
  log_until(now_ms + 5 * kMinuteMs, 10);
  reboot_with_lead(0, true);
  log_until(now_ms + 5 * kMinuteMs, 10);
  log_until(12 * kDayMs);
  commit_log();
  EXPECT_EQ(summarise_spills(read_outfall({})).count_12_24, 1);
}

TEST_F(PeriodReport, WaterOfAnOutageAddsItsVolumeAndOneCountButNoDuration) {
  log_until(10 * kDayMs);
  now_ms += 3 * kDayMs;
  total_ml += 3'000'000;
  log_boot();
  log_until(20 * kDayMs);
  commit_log();
  EXPECT_THAT(read_return_row({5 * kDayMs, 15 * kDayMs}),
              StartsWith("1,5,1,0,1,3.000000,0.000000,70.0,false,"));
}

// A spill at 22:00, which the stopped PLC did not count, has opened the block that holds the one at 03:00.
TEST_F(PeriodReport, KnownBugABlockThatBeganInAnOutageCountsInTheNextPeriod) {
  log_until(10 * kDayMs - 3 * kHourMs);
  now_ms += 2 * kHourMs;
  log_boot();
  log_until(10 * kDayMs + 3 * kHourMs);
  log_until(now_ms + kMinuteMs, 10);
  log_until(12 * kDayMs);
  commit_log();
  const SpillSummary summary = summarise_spills(read_outfall({10 * kDayMs, 11 * kDayMs}));
  EXPECT_EQ(summary.spill_count, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(summary.count_12_24, 0), "count_12_24");
}

TEST_F(PeriodReport, AnyFlowCountsByThe12And24HourRule) {
  log_until(2 * kDayMs);
  total_ml += 500;
  log_reading(SpillPhase::kStart, 5000);
  log_reading(SpillPhase::kStop, 10'000);
  log_until(4 * kDayMs);
  commit_log();
  EXPECT_EQ(summarise_spills(read_outfall({})).count_12_24, 1);
}

// The second block starts at 18:00, in the first period.
TEST_F(PeriodReport, ABlockCountsInThePeriodOfItsFirstDischarge) {
  for (const int64_t time_ms : {9 * kDayMs + 6 * kHourMs, 10 * kDayMs + 3 * kHourMs}) {
    log_until(time_ms);
    log_until(now_ms + kMinuteMs, 10);
  }
  log_until(12 * kDayMs);
  commit_log();
  EXPECT_EQ(summarise_spills(read_outfall({9 * kDayMs, 10 * kDayMs})).count_12_24, 1);
  EXPECT_EQ(summarise_spills(read_outfall({10 * kDayMs, 11 * kDayMs})).count_12_24, 1);
}

TEST_F(PeriodReport, APeriodWhoseEndNoReadingConfirmsIsProvisionalAndIncomplete) {
  log_until(kDayMs + kMinuteMs);
  commit_log();
  EXPECT_THAT(read_return_row({0, kDayMs}), HasSubstr(",true,false,"));
  EXPECT_THAT(read_return_row({0, kDayMs + 30'000}), HasSubstr(",false,true,"));
}

TEST_F(PeriodReport, ARowUpToThePresentEndsAtItsLastReading) {
  log_until(kDayMs + kMinuteMs);
  commit_log();
  const DeploymentHistory history(store.location, kCalendar, {});
  const SpillReturn spill_return{
      history.get_catalogue(), kCalendar.start_unix_s, history.get_period(), history.read_spills(), {}, true};
  EXPECT_THAT(spill_return.format_outfalls_csv(),
              HasSubstr(",2100-01-02T00:00:00Z,0,0,0,0,0,0.000000,0.000000,100.0,true,true,"));
}

TEST_F(PeriodReport, AGaugeIsNoPartOfAPeriodBeforeItsFirstRecordOrAfterItsRemoval) {
  log_until(10 * kHourMs);
  commit_log();
  const DeploymentHistory history(store.location, kCalendar, {});
  const auto count_gauges = [&](TimeRange period, const std::vector<SiteIndex>& mapped_sites) {
    std::vector<GaugeRain> gauges = history.read_rain(period);
    add_silent_gauges(history.get_reader().get_database(), period, mapped_sites, gauges);
    return gauges.size();
  };
  EXPECT_EQ(count_gauges({-2 * kHourMs, -kHourMs}, {0}), 0);
  EXPECT_EQ(count_gauges({kHourMs + kMinuteMs, kHourMs + 2 * kMinuteMs}, {}), 1);
  EXPECT_EQ(count_gauges({11 * kHourMs, 12 * kHourMs}, {0}), 1);
  EXPECT_EQ(count_gauges({11 * kHourMs, 12 * kHourMs}, {}), 0);
}

TEST_F(PeriodReport, TheLastHoursRainIsDatedByTheClockOfItsOwnBoot) {
  for (const bool is_measured : {true, false}) {
    reboot_with_lead(kDayMs, is_measured);
    log_until(now_ms + 10 * kMinuteMs, 0, 1000);
    log_until(now_ms + 2 * kHourMs);
    log_until(now_ms + 2 * kMinuteMs, 0, 200);
    reboot_with_lead(0, true);
    log_until(now_ms + kMinuteMs, 0, 200);
    commit_log();
    const HistorianReader reader(store.location);
    const RecentRain rain = read_recent_rain(reader, 0, {}, now_ms);
    EXPECT_EQ(rain.last_hour_um, is_measured ? 600 : 200);
    EXPECT_TRUE(rain.has_lost_tips);
  }
}

TEST_F(PeriodReport, AMonthReadsASmallPartOfTenYears) {
  log_until(3650 * kDayMs);
  commit_log();
  store.historian.reset();
  {
    Database database(store.location, StoreAccess::kHistorian);
    Transaction transaction(database);
    for (int index = 0; index < 220; ++index) {
      database.get_records().pack_records(0, 2 * now_ms);
    }
    transaction.commit();
  }
  EXPECT_LT(count_read_bytes([&] {
              const DeploymentHistory history(store.location, kCalendar, {1000 * kDayMs, 1031 * kDayMs});
              EXPECT_EQ(history.read_spills().at(0).coverage_fraction, 1);
              EXPECT_EQ(history.read_rain(history.get_period()).at(0).intervals.size(), 31 * 24);
              read_log_verification(history.get_reader().get_database(), history.get_period());
            }),
            file_size(directory.get_path() / "historian.sqlite") / 20);
}

TEST_F(PeriodReport, AnEpochsEndBelongsToThePeriodOfItsLastRecord) {
  log_until(2 * kDayMs);
  log_boot();
  log_until(4 * kDayMs);
  commit_log();
  Database database(store.location, StoreAccess::kReadOnly);
  const auto list_states = [&](TimeRange period) {
    std::vector<std::string> states;
    std::ranges::transform(read_log_verification(database, period).epoch_ends, std::back_inserter(states),
                           &EpochEnd::state);
    return states;
  };
  EXPECT_THAT(list_states({}), ElementsAre("unverified", "open"));
  EXPECT_THAT(list_states({0, kDayMs}), ElementsAre());
  EXPECT_THAT(list_states({kDayMs, 3 * kDayMs}), ElementsAre("unverified"));
}

TEST_F(PeriodReport, APeriodOutsideTheHistoryIsRefused) {
  log_until(kDayMs);
  commit_log();
  for (const TimeRange period : {TimeRange{kDayMs, 2 * kDayMs}, TimeRange{-kDayMs, 0}}) {
    EXPECT_THAT([&] { read_outfall(period); },
                ThrowsMessage<InputError>(HasSubstr("from 2100-01-01T00:00:00Z to 2100-01-02T00:00:00Z")));
  }
  EXPECT_EQ(read_outfall({-kDayMs, kDayMs}).coverage_fraction, 0.5);
}

class RandomPeriods : public PeriodReport, public testing::WithParamInterface<int> {};

// With spills, trickles, outages in which water spills, and resets of the meter.
TEST_P(RandomPeriods, AddUpToTheWholeHistory) {
  std::mt19937 random(GetParam());
  std::vector<int64_t> edges_ms{0};
  std::vector<TimeRange> wet_outages;
  while (now_ms < 150 * kDayMs) {
    const int64_t end_ms = now_ms + (1 + random() % (1 << random() % 15)) * kMinuteMs;
    if (random() % 6 == 0) {
      edges_ms.push_back(
          random() % 2 == 0 ? end_ms : now_ms + 1000 + random() % (end_ms - now_ms - 1000) / 1000 * 1000);
    }
    if (const uint32_t event = random() % 12; event < 2) {
      const int64_t previous_ml = total_ml;
      total_ml = event == 0 && GetParam() % 2 == 0 ? 0 : total_ml + random() % 2 * 1'000'000;
      if (total_ml > previous_ml) {
        wet_outages.push_back({last_reading_ms, end_ms});
      }
      now_ms = end_ms;
      log_boot();
    } else {
      log_until(end_ms, event < 5 ? 1 + random() % 20 : 0, event % 3 == 0 ? 1 : 0);
    }
    log_until(now_ms + kMinuteMs);
  }
  commit_log();
  edges_ms.push_back(now_ms);
  const auto add_figures = [&](TimeRange period, std::array<int64_t, 6>& sums) {
    const OutfallSpills outfall = read_outfall(period);
    const SpillSummary summary = summarise_spills(outfall);
    const int64_t length_ms = period.to_ms - period.from_ms;
    sums[0] += summary.volume_ml;
    sums[1] += summary.duration_ms;
    sums[2] += summary.count_12_24;
    sums[3] += summary.suspect_ml;
    sums[4] += std::llround(outfall.coverage_fraction * static_cast<double>(length_ms));
    for (const UnknownInterval& interval : outfall.unknown_intervals) {
      sums[5] += interval.end_ms - interval.start_ms;
    }
  };
  std::array<int64_t, 6> whole{};
  add_figures({0, now_ms}, whole);
  EXPECT_EQ(whole[0], HistorianReader(store.location).read_spill_totals()[0][0]);
  EXPECT_GT(whole[2], 10);
  const auto sum_periods = [&] {
    std::array<int64_t, 6> sums{};
    for (size_t index = 1; index < edges_ms.size(); ++index) {
      add_figures({edges_ms[index - 1], edges_ms[index]}, sums);
    }
    return sums;
  };
  const std::array<int64_t, 6> split_sums = sum_periods();

  // An edge within an outage of over 70 s makes its 1 m3 suspect, and takes its time out of the duration.
  std::array<int64_t, 6> expected = whole;
  const std::vector<Spill> spills = read_outfall({0, now_ms}).spills;
  for (const TimeRange outage : wet_outages) {
    const auto is_inside = [&](int64_t edge_ms) {
      return edge_ms > outage.from_ms && edge_ms < outage.to_ms;
    };
    // A later reset may have made it suspect already.
    const bool is_measured = std::ranges::any_of(spills, [&](const Spill& spill) {
      return spill.start_ms < outage.to_ms && spill.end_ms >= outage.to_ms;
    });
    if (is_measured && outage.to_ms - outage.from_ms > 70'000 && std::erase_if(edges_ms, is_inside) > 0) {
      expected[0] -= 1'000'000;
      // Its duration is a lower bound of one sample, unless it is as short as a restart.
      expected[1] -= outage.to_ms - outage.from_ms > 185'000 ? 5000 : outage.to_ms - outage.from_ms;
      expected[3] += 1'000'000;
    }
  }
  for (const size_t index : {0, 1, 3, 4}) {
    EXPECT_EQ(split_sums[index], expected[index]) << index;
  }
  EXPECT_LE(split_sums[2], whole[2]);
  EXPECT_GE(split_sums[5], whole[5]);
  EXPECT_EQ(sum_periods(), whole);
}

// PERIOD_SEED_COUNT selects that many other seeds.
std::vector<int> list_period_seeds() {
  const char* count_text = std::getenv("PERIOD_SEED_COUNT");
  if (count_text == nullptr) {
    return {0, 1, 34};
  }
  std::vector<int> seeds(std::stoul(count_text));
  std::iota(seeds.begin(), seeds.end(), 610'000);
  return seeds;
}

INSTANTIATE_TEST_SUITE_P(, RandomPeriods, testing::ValuesIn(list_period_seeds()));

TEST(PeriodOptions, TakeDatesTimesAndOffsets) {
  EXPECT_EQ(parse_period({"2100-01-02", "2100-01-03T01:30+01:00"}, kCalendar),
            (TimeRange{kDayMs, 2 * kDayMs + 30 * kMinuteMs}));
  EXPECT_EQ(parse_period({.to = "02.01.2100 06:00"}, kCalendar), (TimeRange{.to_ms = kDayMs + 6 * kHourMs}));
  EXPECT_EQ(parse_period({.month = "2099-12"}, kCalendar), (TimeRange{-31 * kDayMs, 0}));
  for (const auto& [options, message] : {std::pair{PeriodOptions{"yesterday"}, "--from is 'yesterday'"},
                                         {{.to = "2100-02-30"}, "--to is '2100-02-30'"},
                                         {{"2100-01-02", "2100-01-02"}, "expected a later time"},
                                         {{.month = "2100-13"}, "--month is '2100-13'"},
                                         {{"2100-01-02", "", "2100-01"}, "cannot be combined"}}) {
    EXPECT_THAT([&options = options] { parse_period(options, kCalendar); },
                ThrowsMessage<InputError>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace stormmesh::test
