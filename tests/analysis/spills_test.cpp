// P3: the regulator's table accounts for every logged millilitre, and never shows silence as no spill.
#include "analysis/report/spills.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <utility>

#include "services/historian/meters/meter_ledger.h"

namespace stormmesh {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int64_t kMinuteMs = 60'000;
constexpr int64_t kHourMs = 60 * kMinuteMs;

struct Interval {
  int64_t start;
  int64_t end;
};

struct OutfallLog {
  std::string name;
  std::vector<Record> readings;
};

OutfallSpills find_spills(const OutfallLog& log, const std::optional<RainRecord>& rain, int64_t duration_ms) {
  SpillFinder finder(log.name, duration_ms);
  MeterLedger ledger;
  for (const Record& reading : log.readings) {
    finder.add_reading({0, reading, ledger.add_record({reading}).stored_ml});
  }
  return finder.finish(rain);
}

// The readings of a healthy logger at an outfall that spills 1 ml in each millisecond of `intervals_ms`.
OutfallLog make_log(const std::vector<Interval>& intervals_ms, int64_t duration_ms) {
  OutfallLog log{"CSO"};
  int64_t total_ml = 0;
  bool was_spilling = false;
  const auto append = [&](int64_t time_ms, SpillPhase phase) {
    log.readings.emplace_back(make_overflow_record(time_ms, 0, phase, total_ml)).key.epoch = 1;
  };
  for (int64_t time_ms = 0; time_ms <= duration_ms; time_ms += 5000) {
    const bool is_spilling = std::ranges::any_of(
        intervals_ms, [&](Interval interval) { return interval.start < time_ms && time_ms <= interval.end; });
    total_ml += is_spilling ? 5000 : 0;
    if (is_spilling != std::exchange(was_spilling, is_spilling)) {
      append(time_ms, is_spilling ? SpillPhase::kStart : SpillPhase::kStop);
    } else if (time_ms % (is_spilling ? kMinuteMs : 15 * kMinuteMs) == 0) {
      append(time_ms, is_spilling ? SpillPhase::kContinue : SpillPhase::kIdle);
    }
  }
  append(duration_ms + 5000, SpillPhase::kFinal);
  return log;
}

void erase_readings(OutfallLog& log, int64_t from_ms, int64_t to_ms) {
  std::erase_if(log.readings,
                [&](const Record& reading) { return from_ms < reading.time_ms && reading.time_ms < to_ms; });
}

std::vector<int> list_counts(const std::vector<Interval>& intervals_h) {
  std::vector<Interval> intervals;
  intervals.reserve(intervals_h.size());
  for (const Interval& interval : intervals_h) {
    intervals.push_back({interval.start * kHourMs, interval.end * kHourMs});
  }
  std::vector<int> counts;
  for (const Spill& spill : find_spills(make_log(intervals, 120 * kHourMs), {}, 120 * kHourMs).spills) {
    counts.push_back(spill.count_12_24);
  }
  return counts;
}

TEST(SpillsTest, FindsExactTimesAndVolumesWithFullCoverage) {
  const OutfallLog log =
      make_log({{610'000, 1'345'000}, {2'000'000, 2'005'000}, {3'500'000, kHourMs}}, kHourMs);
  const OutfallSpills outfall = find_spills(log, {}, kHourMs);
  EXPECT_THAT(outfall.spills,
              ElementsAre(FieldsAre(610'000, 1'345'000, 735'000, 1, std::nullopt, true, 0, _),
                          FieldsAre(2'000'000, 2'005'000, 5000, 0, std::nullopt, true, 0, _),
                          FieldsAre(3'500'000, kHourMs, 100'000, 0, std::nullopt, true, 0, _)));
  EXPECT_EQ(outfall.coverage_fraction, 1);
  EXPECT_EQ(outfall.unknown_from_ms, std::nullopt);
}

TEST(SpillsTest, CountsByBlocksOf12And24Hours) {
  EXPECT_THAT(list_counts({{1, 13}}), ElementsAre(1));
  EXPECT_THAT(list_counts({{1, 14}}), ElementsAre(2));
  EXPECT_THAT(list_counts({{0, 61}}), ElementsAre(4));
  EXPECT_THAT(list_counts({{0, 1}, {11, 12}, {13, 14}, {35, 36}, {37, 38}}), ElementsAre(1, 0, 1, 0, 1));
  // The block from 12 h to 36 h is dry, so the spill at 40 h opens a new block of 12 hours.
  EXPECT_THAT(list_counts({{0, 1}, {40, 41}, {53, 54}}), ElementsAre(1, 1, 1));
}

// One example for each clause of the Environment Agency's method; see journal/spill-counting-rule.md.
TEST(SpillsTest, FollowsEachClauseOfThe12And24HourMethod) {
  // Counting starts at the first discharge, and the first 12 hours count once.
  EXPECT_THAT(list_counts({{20, 21}, {25, 26}, {31, 32}}), ElementsAre(1, 0, 0));
  // Each later block of 24 hours with a discharge counts once.
  EXPECT_THAT(list_counts({{0, 36}}), ElementsAre(2));
  EXPECT_THAT(list_counts({{0, 37}}), ElementsAre(3));
  // Only a whole dry block ends the sequence. After 44 dry hours across two blocks, the next starts at 60 h.
  EXPECT_THAT(list_counts({{0, 1}, {13, 14}, {58, 59}, {61, 62}}), ElementsAre(1, 1, 1, 1));
  // After a dry block the sequence begins again, with 12 hours from the next discharge.
  EXPECT_THAT(list_counts({{0, 1}, {58, 59}, {61, 62}, {70, 71}}), ElementsAre(1, 1, 0, 1));
}

TEST(SpillsTest, AttributesASpillDuringAnOutageToTheWholeOutage) {
  OutfallLog log = make_log({{40 * kMinuteMs, 50 * kMinuteMs}}, 2 * kHourMs);
  erase_readings(log, 30 * kMinuteMs, kHourMs);
  const OutfallSpills outfall = find_spills(log, {}, 2 * kHourMs);
  EXPECT_THAT(outfall.spills, ElementsAre(FieldsAre(30 * kMinuteMs, kHourMs, 600'000, 1, _, true, 0, _)));
  EXPECT_EQ(outfall.coverage_fraction, 0.75);
}

TEST(SpillsTest, ARestartReducesCoverageEvenIfNoReadingIsLate) {
  OutfallLog log = make_log({}, kHourMs);
  for (Record& reading : log.readings) {
    reading.key.epoch = reading.time_ms > 15 * kMinuteMs ? 2 : 1;
  }
  const OutfallSpills outfall = find_spills(log, {}, kHourMs);
  EXPECT_THAT(outfall.spills, IsEmpty());
  EXPECT_EQ(outfall.coverage_fraction, 0.75);
}

TEST(SpillsTest, AMissingFinalReadingGivesARowOfUnknowns) {
  OutfallLog log = make_log({}, kHourMs);
  erase_readings(log, 30 * kMinuteMs, INT64_MAX);
  const std::array outfalls{find_spills(log, {}, kHourMs), find_spills({"silent"}, {}, kHourMs)};
  EXPECT_EQ(format_spills_csv(outfalls, 86'400, kHourMs),
            "outfall,start_utc,end_utc,duration_s,volume_m3,count_12_24,dry_weather,coverage_percent,suspect_"
            "volume_m3\n"
            "CSO,1970-01-02T00:30:00Z,1970-01-02T01:00:00Z,,,,,50.0,\n"
            "silent,1970-01-02T00:00:00Z,1970-01-02T01:00:00Z,,,,,0.0,\n");
}

TEST(SpillsTest, ADeploymentsOutfallIsUnknownBeforeItsFirstReadingAndAfterItsFinalOne) {
  OutfallLog log = make_log({}, 2 * kHourMs);
  erase_readings(log, -1, kHourMs);
  SpillFinder finder(log.name, 3 * kHourMs);
  for (const Record& reading : log.readings) {
    finder.add_reading({0, reading, 0});
  }
  const OutfallSpills outfall = finder.finish_deployment(false);
  EXPECT_THAT(outfall.unknown_intervals, ElementsAre(FieldsAre(0, kHourMs, 0)));
  EXPECT_EQ(outfall.unknown_from_ms, 2 * kHourMs + 5000);
}

TEST(SpillsTest, ATrickleDoesNotCountAcrossARestart) {
  OutfallLog log = make_log({{0, kHourMs}}, kHourMs);
  for (Record& reading : log.readings) {
    reading.amount /= 10;
    reading.key.epoch = reading.time_ms > 15 * kMinuteMs ? 2 : 1;
  }
  EXPECT_THAT(find_spills(log, {}, kHourMs).spills,
              ElementsAre(FieldsAre(0, kHourMs, 360'000, 0, _, true, 0, _)));
}

TEST(SpillsTest, FlagsSpillsWithoutRainDuringThemOrInThe24HoursBefore) {
  const OutfallLog log = make_log({{kHourMs, 2 * kHourMs},
                                   {4 * kHourMs, 6 * kHourMs},
                                   {28 * kHourMs, 29 * kHourMs},
                                   {30 * kHourMs, 31 * kHourMs}},
                                  32 * kHourMs);
  const RainRecord rain{{{0, kHourMs, 0.2}, {4 * kHourMs, 5 * kHourMs, 3}}};
  EXPECT_THAT(find_spills(log, rain, 32 * kHourMs).spills,
              ElementsAre(FieldsAre(_, _, _, _, true, _, 0, _), FieldsAre(_, _, _, _, false, _, 0, _),
                          FieldsAre(_, _, _, _, false, _, 0, _), FieldsAre(_, _, _, _, true, _, 0, _)));
}

TEST(SpillsTest, WritesMillilitresExactlyAndNamesAsText) {
  const std::array outfalls{OutfallSpills{"=A1,\"x\"", {{5000, 65'000, 123'456'789'012, 1, false}}, 0.99999}};
  EXPECT_THAT(
      format_spills_csv(outfalls, 0, kHourMs),
      HasSubstr(
          "\n\"'=A1,\"\"x\"\"\",1970-01-01T00:00:05Z,1970-01-01T00:01:05Z,60,123456.789012,1,false,99.9,\n"));
}

}  // namespace
}  // namespace stormmesh
