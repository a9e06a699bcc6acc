// P2: a move to another store keeps all that a restore would.
#include <gmock/gmock.h>
#include <sqlite3.h>

#include <fstream>

#include "common/reported_backup.h"
#include "services/historian/backup/restore.h"
#include "services/historian/backup/store_move.h"
#include "services/historian/server/historian_server.h"
#include "services/historian/store/level_table.h"
#include "store/read_fault.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

namespace fs = std::filesystem;

class StoreMove : public testing::Test {
 protected:
  // The new store has 2 of the old one's 5 records.
  StoreMove() {
    const fs::path backup_path = directory.get_path() / "backup.sqlite";
    TestHistorian store{old_path};
    store.commit_readings(1, 2);
    back_up_and_report(old_path, backup_path);
    restore_store({new_path, settings.catalogue, settings.keys, backup_path, directory.get_path()});
    store.commit_readings(3, 5);
  }

  size_t count_records_after_move() const {
    HistorianServer server(
        settings, {},
        [] { return HistorianOptions{.send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}}; },
        [](const std::runtime_error& error) {
          EXPECT_THAT(error.what(), testing::HasSubstr("damaged rows"));
        });
    server.add_previous_store(old_path);
    server.open_store(1000);
    EXPECT_THAT(server.get_previous_stores(), testing::IsEmpty());
    return read_all_records(new_path).size();
  }

  TemporaryDirectory directory;
  fs::path old_path = directory.get_path() / "old.sqlite";
  fs::path new_path = directory.get_path() / "new.sqlite";
  ServerSettings settings{new_path, make_store_catalogue(), derive_historian_keys({}, 2)};
};

TEST_F(StoreMove, ItKeepsRecordsThatNoSiteOrReplicaHas) { EXPECT_EQ(count_records_after_move(), 5); }

TEST_F(StoreMove, ItReadsAStoreThatWasSetAside) {
  rename(old_path, old_path.string() + ".malformed-1");
  TestHistorian{old_path}.commit();
  EXPECT_EQ(count_records_after_move(), 5);
}

TEST_F(StoreMove, ItReadsAStoreWithADamagedCatalogue) {
  run_sql(old_path, "DELETE FROM sites; UPDATE totalisers SET name = 'other'");
  EXPECT_EQ(count_records_after_move(), 5);
}

TEST_F(StoreMove, ItReadsAStoreWithoutItsLastPage) {
  resize_file(old_path, file_size(old_path) - 16'384);
  EXPECT_EQ(count_records_after_move(), 5);
}

TEST_F(StoreMove, ItReadsAStoreWithoutItsHeader) {
  std::fstream(old_path) << std::string(100, '\0');
  EXPECT_EQ(count_records_after_move(), 5);
}

TEST(PostgresMove, AnUnreadablePageCostsOnlyItsRows) {
  constexpr int64_t kRowCount = 1000;
  const TemporaryDirectory directory;
  PostgresServer server;
  TestHistorian store{server.get_uri()};
  store.commit_readings(1, kRowCount);
  store.historian.reset();
  run_sql(store.location,
          fmt::format(
              "INSERT INTO level_rows SELECT 1, 5000 * index, -1, 300, NULL, 0 FROM generate_series(1, {}) "
              "AS index",
              kRowCount));
  std::map<std::string, int64_t> readable_counts;
  std::vector<fs::path> paths;
  for (const std::string table : {"record_rows", "level_rows"}) {
    Database database(store.location, StoreAccess::kReadOnly);
    Statement query(database,
                    fmt::format("SELECT pg_relation_filepath('{0}'), count(*) FROM {0} WHERE ctid < '(2,0)' "
                                "OR ctid >= '(3,0)'",
                                table));
    query.step();
    paths.push_back(fs::path(server.get_host()) / "data" / query.get_text(0));
    readable_counts[table] = query.get(1);
    ASSERT_LT(query.get(1), kRowCount);
  }
  server.run_sql("CHECKPOINT");
  server.crash();
  for (const fs::path& path : paths) {
    std::fstream(path).seekp(std::streamoff{2} * 8192) << std::string(512, '\xFF');
  }
  server.start();

  const fs::path path = directory.get_path() / "new.sqlite";
  std::vector<std::string> warnings;
  EXPECT_TRUE(
      carry_over_history(store.location, path, store.catalogue, derive_historian_keys({}, 2), warnings));
  EXPECT_THAT(warnings, testing::IsSupersetOf(
                            {testing::HasSubstr("`record_rows`"), testing::HasSubstr("`level_rows`")}));
  Database database(path, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM level_rows"), readable_counts["level_rows"]);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM records WHERE kind != 'gap'"),
            readable_counts["record_rows"]);
  EXPECT_THAT(list_store_alarms(path), testing::Contains("damaged_records"));
}

TEST_F(StoreMove, ItTriesAgainAfterAFailedRead) {
  for (const char* table : {"sqlite_schema", "record_rows"}) {
    Database database(old_path, StoreAccess::kReadOnly);
    const ReadFault fault(old_path, query_integer(database, "SELECT pgoffset FROM dbstat WHERE name = '" +
                                                                std::string(table) + "'"));
    std::vector<std::string> warnings;
    EXPECT_FALSE(carry_over_history(old_path, new_path, settings.catalogue, settings.keys, warnings))
        << table;
    EXPECT_EQ(read_all_records(new_path).size(), 2);
  }
  EXPECT_EQ(count_records_after_move(), 5);
}

TEST_F(StoreMove, ItCopiesALevelFromAClockThatIsDaysBehind) {
  for (const fs::path& path : {old_path, new_path}) {
    run_sql(path, "UPDATE heartbeat SET time_ms = 1000000000");
  }
  Database source(old_path, StoreAccess::kReadWrite);
  LevelTable(source).insert_row({1, 1000, 1500});
  EXPECT_EQ(count_records_after_move(), 5);
  Database target(new_path, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(target, "SELECT count(*) FROM levels"), 1);
}

TEST_F(StoreMove, ADamagedRowInPostgresCostsOnlyItself) {
  const PostgresServer server;
  TestHistorian{server.get_uri()}.commit_readings(1, 5);
  Database source(server.get_uri(), StoreAccess::kReadWrite);
  for (const int64_t time_ms : {1000, 2000, 3000}) {
    LevelTable(source).insert_row({1, time_ms, 1500});
  }
  source.execute("UPDATE level_rows SET depth_mm = 1501 WHERE time_ms = 2000");
  std::vector<std::string> warnings;
  EXPECT_TRUE(carry_over_history(server.get_uri(), new_path, settings.catalogue, settings.keys, warnings));
  EXPECT_THAT(warnings, testing::ElementsAre(testing::HasSubstr("`level_rows` were left out")));
  EXPECT_EQ(read_all_records(new_path).size(), 5);
  Database target(new_path, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(target, "SELECT count(*) FROM levels"), 2);
}

TEST_F(StoreMove, ADamagedRecordOfASiteWithUnlistedVolumesCostsOnlyItself) {
  const PostgresServer server;
  TestHistorian{server.get_uri()}.commit_readings(1, 6);
  run_sql(
      server.get_uri(),
      "INSERT INTO unlisted_frozen_sites VALUES(0); UPDATE record_rows SET amount = 64 WHERE sequence = 2");
  std::vector<std::string> warnings;
  EXPECT_TRUE(carry_over_history(server.get_uri(), new_path, settings.catalogue, settings.keys, warnings));
  EXPECT_EQ(read_all_records(new_path).size(), 6);
}

TEST_F(StoreMove, ItCopiesNoRowWhoseEndHasBeenZeroed) {
  {
    Database database(old_path, StoreAccess::kReadWrite);
    for (const int64_t time_ms : {1000, 2000, 3000}) {
      LevelTable(database).insert_row({1, time_ms, 1500});
    }
    database.execute("UPDATE level_rows SET depth_mm = 0, checksum = 0 WHERE time_ms = 2000");
  }
  damage_root_page(old_path, "backup_keys");
  EXPECT_EQ(count_records_after_move(), 5);
  Database database(new_path, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM levels"), 2);
}

// SQLite would sleep for the busy timeout, in which no order is taken.
TEST_F(StoreMove, AChangeOfTheCatalogueDoesNotWaitForAnOpenQuery) {
  HistorianServer server(
      settings, {},
      [] { return HistorianOptions{.send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}}; },
      [](const std::runtime_error& error) { ADD_FAILURE() << error.what(); });
  server.open_store(1000);
  HistorianReader reader(new_path);
  reader.begin_snapshot();
  reader.read_completeness();
  static int sleep_count = 0;
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  const auto original_sleep = std::exchange(vfs->xSleep, [](sqlite3_vfs*, int duration_us) {
    ++sleep_count;
    return duration_us;
  });
  settings.catalogue[1].is_retired = true;
  server.change_settings(2000, settings);
  server.advance(2000);
  EXPECT_EQ(sleep_count, 0);
  EXPECT_TRUE(HistorianReader(new_path).read_catalogue()[1].is_retired);
  server.close_store(3000);
  EXPECT_GT(sleep_count, 0);
  vfs->xSleep = original_sleep;
}

TEST_F(StoreMove, AnIncompleteMoveRaisesAnAlarmUntilItCompletes) {
  const fs::path unmounted_path = directory.get_path() / "unmounted.sqlite";
  fs::rename(old_path, unmounted_path);
  HistorianServer server(
      settings, {},
      [] { return HistorianOptions{.send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}}; },
      [](const std::runtime_error& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("not been copied"));
      });
  server.add_previous_store(old_path);
  server.open_store(1000);
  server.close_store(60'000);
  EXPECT_EQ(server.get_previous_stores().size(), 1);
  EXPECT_THAT(list_store_alarms(new_path), testing::ElementsAre("missing_history"));
  fs::rename(unmounted_path, old_path);
  server.open_store(61'000);
  server.close_store(120'000);
  EXPECT_THAT(list_store_alarms(new_path), testing::IsEmpty());
}

}  // namespace
}  // namespace stormmesh::test
