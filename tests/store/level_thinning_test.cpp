// Old levels are thinned to their peaks, and nothing else is dropped.
#include <gmock/gmock.h>

#include "common/reported_backup.h"
#include "services/historian/backup/history_merge.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/store/level_thinner.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;

constexpr int64_t kStepMs = kHourLengthMs / 3;

class LevelThinning : public StoreFixture {
 protected:
  // Three readings in each of the first two hours of `day`. Site 0 has two actuators, and its highest reading
  // is the fifth. Site 1 has a suspect sensor but for its third.
  static std::vector<LevelRow> make_day(int64_t day) {
    std::vector<LevelRow> rows;
    for (int64_t index = 0; const int64_t depth_mm : {100, 300, 300, 200, 900, 400}) {
      const int64_t time_ms = day * kDayLengthMs + index * kStepMs;
      rows.push_back({0, time_ms, depth_mm, 0, index});
      rows.push_back({0, time_ms, depth_mm, 1, 100 - index});
      rows.push_back({1, time_ms, index == 2 ? std::optional<int64_t>(0) : std::nullopt});
      ++index;
    }
    return rows;
  }

  void insert_days(std::initializer_list<int64_t> days) const {
    Database database(store.location, StoreAccess::kReadWrite);
    Transaction transaction(database);
    LevelTable levels(database);
    for (const int64_t day : days) {
      std::ranges::for_each(make_day(day), [&](const LevelRow& row) { levels.insert_row(row); });
    }
    transaction.commit();
  }

  void thin_levels(int64_t today) const {
    Database database(store.location, StoreAccess::kReadWrite);
    Transaction transaction(database);
    LevelTable levels(database);
    LevelThinner thinner(database, levels, {.full_day_count = 1, .hourly_day_count = 2});
    for (int index = 0; index < 20; ++index) {
      thinner.thin_next_window(today * kDayLengthMs + 3 * kHourLengthMs);
    }
    transaction.commit();
  }

  std::vector<LevelRow> read_day(int64_t day) const {
    Database database(store.location, StoreAccess::kReadOnly);
    std::vector<LevelRow> rows;
    scan_levels(database, [&](const LevelRow& row) { rows.push_back(row); },
                {day * kDayLengthMs, (day + 1) * kDayLengthMs});
    return rows;
  }
};

STORMMESH_TEST_BOTH_STORES(LevelThinning);

TEST_P(LevelThinning, EachSiteKeepsItsFirstHighestReadingOfAnHourAndThenOfADay) {
  insert_days({1, 2, 3, 4});
  thin_levels(4);
  EXPECT_EQ(read_day(4), make_day(4));
  EXPECT_EQ(read_day(3), make_day(3));
  std::vector<LevelRow> rows = make_day(2);
  EXPECT_THAT(read_day(2), ElementsAre(rows[3], rows[4], rows[8], rows[11], rows[12], rows[13]));
  rows = make_day(1);
  EXPECT_THAT(read_day(1), ElementsAre(rows[8], rows[12], rows[13]));
}

TEST_P(LevelThinning, AClockThatIsSetForwardThinsNothingMore) {
  insert_days({3});
  thin_levels(4000);
  EXPECT_EQ(read_day(3), make_day(3));
}

TEST_P(LevelThinning, ADamagedLevelGetsNoNewChecksum) {
  insert_days({1, 2, 3});
  run_sql(store.location, "UPDATE level_rows SET depth_mm = 5000 WHERE depth_mm = 200");
  EXPECT_THROW(thin_levels(3), DamagedRowError);
}

TEST_P(LevelThinning, ALevelWithoutAChecksumStaysUnverified) {
  insert_days({1, 2, 3, 4});
  run_sql(store.location, "UPDATE level_rows SET checksum = 0");
  store.commit_full_scrub();
  thin_levels(4);
  Database database(store.location, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM levels WHERE is_verified = 0"), 2 * 18 + 6 + 3);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM unverified_rows"), 2 * 18 + 6 + 3);
}

TEST_P(LevelThinning, ABackupReplacesOneWithLevelsThatHaveBeenThinnedButNotOneWithALostDay) {
  const std::filesystem::path path = directory.get_path() / "backup";
  insert_days({1, 2, 3, 4});
  back_up_and_report(store.location, path);
  thin_levels(4);
  back_up_and_report(store.location, path);
  run_sql(store.location, fmt::format("DELETE FROM level_rows WHERE time_ms < {}", 2 * kDayLengthMs));
  EXPECT_THAT([&] { back_up_and_report(store.location, path); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("`levels`")));
}

TEST_P(LevelThinning, AStoreIsComparedWithOneThatIsToBeRemoved) {
  const std::filesystem::path path = directory.get_path() / "backup";
  insert_days({1, 2, 3, 4});
  back_up_and_report(store.location, path);
  thin_levels(4);
  const auto find_table = [&] {
    Database removed(StoreLocation(path), StoreAccess::kReadOnly);
    Database kept(store.location, StoreAccess::kReadOnly);
    return find_uncopied_table(removed, kept);
  };
  EXPECT_EQ(find_table(), std::nullopt);
  run_sql(store.location,
          fmt::format("DELETE FROM level_rows WHERE time_ms = {}", 4 * kDayLengthMs + kStepMs));
  EXPECT_EQ(find_table(), "levels");
}

TEST_P(LevelThinning, TheHistorianThinsAfter45DaysWithLevelsAndKeepsItsRecords) {
  store.commit_readings(1, 5);
  const std::vector<StoredRecord> records = read_all_records(store.location);
  for (int64_t day = 0; day <= 45; ++day) {
    insert_days({day});
  }
  store.now_ms = 46 * kDayLengthMs;
  store.commit_full_scrub();
  EXPECT_EQ(read_day(0).size(), 6);
  EXPECT_EQ(read_day(1), make_day(1));
  EXPECT_EQ(read_all_records(store.location), records);
}

}  // namespace
}  // namespace stormmesh::test
