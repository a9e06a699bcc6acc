// The `rain` view of both stores.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/protocol/rain_log.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

class RainView : public StoreFixture {};

STORMMESH_TEST_BOTH_STORES(RainView);

TEST_P(RainView, BothViewsCorrectTheDateOfAWrongClock) {
  Record record = make_rain_reading_record(1'260'000, RainCoverage::kPartial, 0, 0);
  record.key = {1, 2};
  store.send_record(1, {{1, 1}, 1'200'000, RecordKind::kBoot});
  store.send_record(1, record);
  store.send_record(1, {{2, 1}, 90'000, RecordKind::kBoot, 0, 0, 0, pack_key({1, 2})});
  store.commit();
  Database database(store.location, StoreAccess::kReadWrite);
  Statement(database, "INSERT INTO clock_steps VALUES(?, ?, ?, ?, ?)").run_with_checksum(1, 1, 0, 1'200'000);
  EXPECT_EQ(query_integer(database, "SELECT corrected_time_ms FROM rain"), 60'000);
  EXPECT_EQ(query_integer(database, "SELECT max(corrected_time_ms) FROM records WHERE epoch = 1"), 60'000);
  EXPECT_EQ(query_integer(database, "SELECT corrected_time_ms FROM records WHERE epoch = 2"), 90'000);
}

// The first boot's clock is 20 minutes fast, and no status of it has arrived. A report bounds its dates by
// those of the next boot.
TEST_P(RainView, KnownBugABootWithoutAStatusKeepsItsWrongDate) {
  store.send_record(1, {{1, 1}, 1'200'000, RecordKind::kBoot});
  store.send_record(1, {{2, 1}, 90'000, RecordKind::kBoot, 0, 0, 0, pack_key({1, 1})});
  store.commit();
  Database database(store.location, StoreAccess::kReadWrite);
  Statement(database, "INSERT INTO clock_steps VALUES(?, ?, ?, ?, ?)").run_with_checksum(1, 2, 0, 0);
  const int64_t time_ms = query_integer(database, "SELECT corrected_time_ms FROM records WHERE epoch = 1");
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(time_ms, 90'000), "time_ms");
}

TEST_P(RainView, TakesStepsOnlyWithinOneBoot) {
  const auto send_rain = [&](RecordKey key, RainCoverage coverage, int64_t counted_um, int64_t reading_um) {
    Record record = make_rain_reading_record(600'000 * key.epoch + 60'000 * key.sequence, coverage,
                                             counted_um, reading_um);
    record.key = key;
    store.send_record(1, record);
  };
  store.send_record(1, {{1, 1}, 0, RecordKind::kBoot});
  send_rain({1, 2}, RainCoverage::kPartial, 0, 500'000);
  send_rain({1, 3}, RainCoverage::kComplete, 1200, 501'200);
  send_rain({1, 4}, RainCoverage::kNoReading, 1400, kNoRainReading);
  store.send_record(1, {{2, 1}, 1'200'000, RecordKind::kBoot, 0, 0, 0, pack_key({1, 4})});
  send_rain({2, 2}, RainCoverage::kPartial, 0, 509'000);
  send_rain({2, 3}, RainCoverage::kComplete, 600, 509'600);
  store.commit();

  Database database(store.location, StoreAccess::kReadOnly);
  const auto query_rain = [&](std::string_view column, std::string_view condition) {
    return query_integer(
        database, fmt::format("SELECT CAST(round({}) AS INTEGER) FROM rain WHERE {}", column, condition));
  };
  EXPECT_EQ(query_rain("1000 * sum(rain_mm)", "TRUE"), 2000);
  EXPECT_EQ(query_rain("sum(time_ms - start_ms)", "coverage = 'complete'"), 120'000);
  EXPECT_EQ(query_rain("count(*)", "start_ms IS NULL AND coverage = 'partial'"), 2);
  EXPECT_EQ(query_rain("count(*)", "counter_mm IS NULL AND coverage = 'no_reading'"), 1);
  EXPECT_EQ(query_rain("1000 * max(counter_mm)", "TRUE"), 509'600);
}

TEST_P(RainView, TheRainOfAnOutageStartsAtTheLastRowWithAReading) {
  store.send_record(1, {{1, 1}, 0, RecordKind::kBoot});
  for (uint32_t sequence = 2;
       const RainCoverage coverage : {RainCoverage::kComplete, RainCoverage::kNoReading,
                                      RainCoverage::kNoReading, RainCoverage::kPartial}) {
    Record record = make_rain_reading_record(3'600'000 * sequence, coverage, sequence == 5 ? 8000 : 0, 0);
    record.key = {1, sequence++};
    store.send_record(1, record);
  }
  store.commit();
  Database database(store.location, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT start_ms FROM rain WHERE rain_mm > 0"), 7'200'000);
}

}  // namespace
}  // namespace stormmesh::test
