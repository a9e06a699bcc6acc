// P2: a damaged page of a replaced SQLite store costs a restore only the rows of that page.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "services/historian/backup.h"
#include "services/historian/level_table.h"
#include "services/historian/restore.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

namespace fs = std::filesystem;

TEST(Salvage, ARestoreKeepsTheRowsOfEveryIntactPage) {
  constexpr int64_t kRowCount = 3000;  // Several pages.
  const TemporaryDirectory directory;
  const fs::path intact_path = directory.get_path() / "intact.sqlite";
  const fs::path path = directory.get_path() / "historian.sqlite";
  const fs::path backup_path = directory.get_path() / "backup.sqlite";
  TestHistorian store{intact_path};
  store.commit_reading(1);
  back_up_store(intact_path, backup_path);
  store.commit_readings(2, kRowCount);
  ASSERT_TRUE(store.historian->submit_order(0, {0, 0, OrderAction::kLockout, 0, 0, "crew"}));
  store.historian.reset();
  {
    Database database(intact_path, StoreAccess::kReadWrite);
    Transaction transaction(database);
    LevelTable levels(database);
    for (int64_t index = 0; index < kRowCount; ++index) {
      levels.insert_row(
          {static_cast<SiteIndex>(index % 2), 1'000'000'000'000 + index / 2 * 60'000, 2000, 0, 40});
    }
    transaction.commit();
  }
  Database intact(intact_path, StoreAccess::kReadOnly);
  Statement pages(intact, "SELECT name, pgoffset, ncell FROM dbstat WHERE pagetype = 'leaf' AND pageno > 1");
  while (pages.step()) {
    SCOPED_TRACE(fmt::format("{} at offset {}", pages.get_text(0), pages.get(1)));
    remove_database(path);
    fs::copy_file(intact_path, path);
    std::fstream(path).seekp(pages.get(1)) << std::string(512, '\0');
    restore_store({path, store.catalogue, derive_historian_keys({}, store.catalogue.size()), backup_path,
                   directory.get_path()});
    Database restored(path, StoreAccess::kReadOnly);
    const auto count_damaged_rows = [&](std::string_view table) {
      return pages.get_text(0) == table ? pages.get(2) : 0;
    };
    EXPECT_GE(query_integer(restored, "SELECT count(*) FROM records WHERE kind != 'gap'"),
              kRowCount - count_damaged_rows("record_rows"));
    // SQLite reaches the two neighbouring rows of an interior page only through the leaf.
    const int64_t level_count = count_damaged_rows("level_rows");
    EXPECT_GE(query_integer(restored, "SELECT count(*) FROM levels"),
              kRowCount - (level_count > 0 ? level_count + 2 : 0));
    EXPECT_EQ(query_integer(restored, "SELECT count(*) FROM orders"), 1 - count_damaged_rows("orders"));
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
