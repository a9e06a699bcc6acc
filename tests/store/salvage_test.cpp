// P2: a damaged page of a replaced SQLite store costs a restore only the rows of that page.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <fstream>

#include "common/reported_backup.h"
#include "services/historian/backup/restore.h"
#include "services/historian/store/level_table.h"
#include "store/read_fault.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

namespace fs = std::filesystem;

class DamagedStore : public testing::Test {
 protected:
  static constexpr int64_t kRowCount = 3000;  // Several pages.
  static constexpr size_t kPageSize = 16'384;

  // The backup has one record, and no level or order.
  DamagedStore() {
    store.commit_reading(1);
    back_up_and_report(intact_path, backup_path);
    store.commit_readings(2, kRowCount);
    EXPECT_TRUE(store.historian->submit_order(0, {0, 0, OrderAction::kLockout, 0, 0, "crew"}));
    store.historian.reset();
    Database database(intact_path, StoreAccess::kReadWrite);
    Transaction transaction(database);
    LevelTable levels(database);
    for (int64_t index = 0; index < kRowCount; ++index) {
      levels.insert_row(
          {static_cast<SiteIndex>(index % 2), 1'000'000'000'000 + index / 2 * 60'000, 2000, 0, 40});
    }
    transaction.commit();
  }

  int64_t query_intact(const std::string& sql) const {
    Database intact(intact_path, StoreAccess::kReadOnly);
    return query_integer(intact, sql);
  }

  void copy_with_damage(int64_t offset, const std::string& bytes) const {
    remove_database(path);
    fs::copy_file(intact_path, path);
    std::fstream(path).seekp(offset) << bytes;
  }

  Database restore_backup() {
    warnings = restore_store({path, store.catalogue, derive_historian_keys({}, store.catalogue.size()),
                              backup_path, directory.get_path()})
                   .warnings;
    remove_database(path.string() + ".replaced-1");
    return {path, StoreAccess::kReadOnly};
  }

  void expect_restored_rows(int64_t level_count = kRowCount) {
    Database restored = restore_backup();
    EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM records WHERE kind != 'gap'"), kRowCount);
    EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM level_rows"), level_count);
    EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM levels WHERE depth_m = 2"), level_count);
    EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM orders WHERE author = 'crew'"), 1);
  }

  TemporaryDirectory directory;
  fs::path intact_path = directory.get_path() / "intact.sqlite";
  fs::path path = directory.get_path() / "historian.sqlite";
  fs::path backup_path = directory.get_path() / "backup.sqlite";
  TestHistorian store{intact_path};
  std::vector<std::string> warnings;  // Of the last restore.
};

TEST_F(DamagedStore, ARestoreKeepsTheRowsOfEveryIntactPage) {
  Database intact(intact_path, StoreAccess::kReadOnly);
  // Only a table WITHOUT ROWID has rows on its interior pages.
  Statement pages(
      intact, "SELECT name, pgoffset, iif(pagetype = 'leaf' OR name = 'level_rows', ncell, 0) FROM dbstat");
  while (pages.step()) {
    SCOPED_TRACE(fmt::format("{} at offset {}", pages.get_text(0), pages.get(1)));
    copy_with_damage(pages.get(1), std::string(512, '\0'));
    Database restored = restore_backup();
    const auto count_damaged_rows = [&](std::string_view table) {
      return pages.get_text(0) == table ? pages.get(2) : 0;
    };
    EXPECT_GE(query_integer(restored, "SELECT count(*) FROM records WHERE kind != 'gap'"),
              kRowCount - count_damaged_rows("record_rows"));
    EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM levels"),
              kRowCount - count_damaged_rows("level_rows"));
    EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM orders"), 1 - count_damaged_rows("orders"));
  }
}

TEST_F(DamagedStore, ATableOfTheOperatorsWithTheColumnsOfLevelsAddsNoLevel) {
  run_sql(intact_path, R"sql(
CREATE TABLE forecast(time_ms, site_id, asset_id, depth_mm, position_percent, checksum,
                      PRIMARY KEY(time_ms, site_id, asset_id)) WITHOUT ROWID;
INSERT INTO forecast SELECT time_ms + 1, site_id, asset_id, 9, 9, 0 FROM level_rows)sql");
  copy_with_damage(query_intact("SELECT pgoffset FROM dbstat WHERE name = 'conflicts'"),
                   std::string(512, '\0'));
  expect_restored_rows();
}

TEST_F(DamagedStore, ALoweredCellCountCostsNoRow) {
  for (const std::string table : {"level_rows", "record_rows", "orders"}) {
    const std::string page = " FROM dbstat WHERE name = '" + table + "' AND pagetype = 'leaf' LIMIT 1";
    for (const int64_t cell_count :
         {int64_t{0}, std::max<int64_t>(query_intact("SELECT ncell" + page) - 8, 0)}) {
      SCOPED_TRACE(fmt::format("{} cells in {}", cell_count, table));
      copy_with_damage(query_intact("SELECT pgoffset" + page) + 3,
                       {static_cast<char>(cell_count >> 8), static_cast<char>(cell_count)});
      expect_restored_rows();
    }
  }
}

TEST_F(DamagedStore, AWrongCellPointerCostsNoRow) {
  run_sql(intact_path, "UPDATE level_rows SET checksum = 0; VACUUM");
  const int64_t page_offset =
      query_intact("SELECT pgoffset FROM dbstat WHERE name = 'level_rows' AND pagetype = 'leaf' LIMIT 1");
  for (const std::string& bytes : {std::string("\x3F\xFF"), std::string(1, 0x30), std::string(200, '\0')}) {
    copy_with_damage(page_offset + 20, bytes);
    expect_restored_rows();
  }
}

// Without a checksum, nothing shows that the damage did not begin in the preceding cell.
TEST_F(DamagedStore, KnownBugADamagedCellCostsItsNeighbourWithoutAChecksum) {
  const auto count_levels_after_damage = [&] {
    const int64_t page_offset =
        query_intact("SELECT pgoffset FROM dbstat WHERE name = 'level_rows' AND pagetype = 'leaf' LIMIT 1");
    std::ifstream file(intact_path);
    const int high_byte = file.seekg(page_offset + 20).get();  // Of the seventh cell's pointer.
    copy_with_damage(page_offset + 256 * high_byte + file.get(), std::string(4, '\0'));
    Database restored = restore_backup();
    EXPECT_THAT(warnings, testing::Contains(testing::HasSubstr("level_rows")));
    return query_integer(restored, "SELECT count(*) FROM levels");
  };
  ASSERT_EQ(count_levels_after_damage(), kRowCount - 1);
  run_sql(intact_path, "UPDATE level_rows SET checksum = 0; VACUUM");
  const int64_t level_count = count_levels_after_damage();
  ASSERT_GE(level_count, kRowCount - 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(level_count, kRowCount - 1), "level_count");
}

// The scrubber of release 839d36b added checksums as today's does, but had no table `unverified_rows`.
TEST_F(DamagedStore, KnownBugDamageThatAnOldScrubberChecksummedIsVerified) {
  const std::string sql = "SELECT is_verified FROM levels WHERE depth_m = 9";
  run_sql(
      intact_path,
      "UPDATE level_rows SET depth_mm = 9000, checksum = 0 WHERE site_id = 0 AND time_ms = 1000000000000");
  TestHistorian(intact_path).commit_full_scrub();
  ASSERT_EQ(query_intact("SELECT count(*) FROM level_rows WHERE depth_mm = 9000 AND checksum != 0"), 1);
  ASSERT_EQ(query_intact(sql), 0);
  run_sql(intact_path, "DELETE FROM unverified_rows");
  const int64_t is_verified = query_intact(sql);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(is_verified, 0), "is_verified");
}

TEST_F(DamagedStore, AFlippedBitThatCostsARowGivesAWarning) {
  const auto read_digests = [](Database database) {
    return std::array{
        query_integer(database, "SELECT sum(sequence + time_ms) FROM records WHERE kind != 'gap'"),
        query_integer(database, "SELECT sum(time_ms + depth_mm) FROM level_rows"),
        query_integer(database, "SELECT count(*) FROM orders WHERE author = 'crew'")};
  };
  const auto expected_digests = read_digests({intact_path, StoreAccess::kReadOnly});
  for (const std::string table : {"level_rows", "record_rows"}) {
    const int64_t page_offset =
        query_intact("SELECT max(pgoffset) FROM dbstat WHERE name = '" + table + "' AND pagetype = 'leaf'");
    // Each field of the page header, a cell pointer, and a cell.
    for (const int64_t offset : {2, 3, 4, 5, 6, 7, 11, 16'365, 16'374, 16'383}) {
      SCOPED_TRACE(fmt::format("{} at offset {}", table, offset));
      const int byte = std::ifstream(intact_path).seekg(page_offset + offset).get();
      copy_with_damage(page_offset + offset, std::string(1, static_cast<char>(byte ^ 4)));
      const auto digests = read_digests(restore_backup());
      if (warnings.empty() || offset < 12) {
        EXPECT_EQ(digests, expected_digests);
      }
    }
  }
}

TEST_F(DamagedStore, AnOverwrittenFirstPageCostsNoRow) {
  for (const char byte : {'\0', '\xFF', '\r'}) {
    copy_with_damage(0, std::string(kPageSize, byte));
    expect_restored_rows();
  }
}

TEST_F(DamagedStore, AFlippedBitInTheHeaderOrTheSchemaCostsNoRow) {
  std::string bytes(kPageSize, 0);
  std::ifstream(intact_path).read(bytes.data(), kPageSize);
  // The magic, the page size, the version, the application id and the count of the schema's cells.
  std::vector<size_t> offsets{3, 16, 63, 70, 104};
  for (const std::string_view text :
       {"CREATE VIEW levels", "CREATE TABLE level_rows(s", "CREATE TABLE runs(f"}) {
    const size_t offset = bytes.find(text);
    ASSERT_LT(offset, kPageSize);
    // The root page, a keyword and a name.
    offsets.insert(offsets.end(), {offset - 1, offset + 8, offset + text.size() - 1});
  }
  for (const size_t offset : offsets) {
    for (const int mask : {1, 2}) {
      SCOPED_TRACE(fmt::format("mask {} at offset {}", mask, offset));
      copy_with_damage(static_cast<int64_t>(offset), std::string(1, static_cast<char>(bytes[offset] ^ mask)));
      expect_restored_rows();
    }
  }
}

TEST_F(DamagedStore, ASchemaThatHasLostAPrimaryKeyCostsNoRow) {
  copy_with_damage(0, "");
  run_sql(path,
          "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, ' PRIMARY', '0PRIMARY') "
          "WHERE name = 'runs'");
  expect_restored_rows();
}

// An entry of the index has the types of a level without a checksum.
TEST_F(DamagedStore, ARootPageOfAnotherTreeAddsNoLevel) {
  copy_with_damage(0, "");
  run_sql(path,
          "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET rootpage = "
          "(SELECT rootpage FROM sqlite_schema WHERE name = 'runs_by_key') WHERE name = 'level_rows'");
  expect_restored_rows();
}

TEST_F(DamagedStore, AZeroedSectorChangesNoLevelThatHasNoChecksumYet) {
  run_sql(intact_path, "UPDATE level_rows SET checksum = 0; VACUUM");
  const int64_t offset =
      query_intact("SELECT pgoffset FROM dbstat WHERE name = 'level_rows' AND pagetype = 'leaf'");
  for (int64_t sector_index = 20; sector_index < 28; ++sector_index) {
    copy_with_damage(offset + 512 * sector_index, std::string(512, '\0'));
    Database restored = restore_backup();
    EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM level_rows WHERE position_percent != 40"), 0);
    EXPECT_GT(query_integer(restored, "SELECT count(*) FROM level_rows"), kRowCount - 40);
  }
}

TEST_F(DamagedStore, TheCommitsInItsLogAreKeptWithoutItsFirstPage) {
  store.restart();
  store.commit_reading(kRowCount + 1);
  copy_with_damage(0, std::string(kPageSize, '\0'));
  fs::copy_file(intact_path.string() + "-wal", path.string() + "-wal");
  std::fstream(path).seekp(query_intact("SELECT pgoffset FROM dbstat WHERE name = 'record_rows'"))
      << std::string(kPageSize, '\0');
  Database restored = restore_backup();
  EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM records WHERE kind != 'gap'"), kRowCount + 1);
}

TEST_F(DamagedStore, ARestoreStopsAtAFailedReadAndChangesNothing) {
  for (const int64_t offset : {int64_t{0}, int64_t{200},
                               query_intact("SELECT max(pgoffset) FROM dbstat WHERE name = 'level_rows'")}) {
    SCOPED_TRACE(offset);
    copy_with_damage(0, "");
    {
      const ReadFault fault(path, offset);
      EXPECT_THAT([&] { restore_backup(); },
                  testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("--skip-damaged")));
    }
    expect_restored_rows();
  }
}

TEST(Salvage, TheHistorianStartsOnDamageThatNoCheckOfTheStructureReports) {
  // Bit 3 of the type of an empty index's page, and the file's first sector.
  for (const auto& [offset_sql, bytes] :
       {std::pair{"SELECT pgoffset FROM dbstat WHERE name = 'gaps_by_site'", std::string(1, '\2')},
        {"SELECT 0", std::string(512, '\0')}}) {
    SCOPED_TRACE(offset_sql);
    const TemporaryDirectory directory;
    const fs::path path = directory.get_path() / "historian.sqlite";
    TestHistorian store{path};
    store.commit_reading(1);
    store.historian.reset();
    {
      Database database(path, StoreAccess::kReadOnly);
      std::fstream(path).seekp(query_integer(database, offset_sql)) << bytes;
    }
    EXPECT_THROW(store.restart(), std::runtime_error);
    EXPECT_NO_THROW(store.restart());
    EXPECT_TRUE(fs::exists(path.string() + ".malformed-1"));
  }
}

}  // namespace
}  // namespace stormmesh::test
