// The historian's file and the sites' logs of each release open whole.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sqlite3.h>

#include <fstream>

#include "common/files.h"
#include "common/postgres_server.h"
#include "common/reported_backup.h"
#include "core/controller/event_log/event_log.h"
#include "core/controller/uplink/spool.h"
#include "log/test_disk.h"
#include "model/city/city.h"
#include "model/city/rain_gauge_sites.h"
#include "model/commissioning/commissioning.h"
#include "platform/support/input_error.h"
#include "services/historian/backup/restore.h"
#include "services/historian/backup/store_move.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/postgres/postgres_session.h"
#include "services/historian/server/historian_config.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/database.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;

constexpr size_t kRecordCount = 380;
constexpr int64_t kEndMs = 18'600'000;

std::vector<uint8_t> read_file_bytes(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator(file), {}};
}

void extract_release(const char* commit, const std::filesystem::path& output_directory) {
  const std::string command =
      fmt::format("tar -xf '{}/tests/released/{}.tar.xz' --strip-components 1 -C '{}'",
                  get_source_directory().string(), commit, output_directory.string());
  ASSERT_EQ(std::system(command.c_str()), 0);
}

void load_postgres_dump(const char* commit, const PostgresServer& server) {
  const std::vector<uint8_t> dump =
      read_file_bytes(get_source_directory() / fmt::format("tests/released/{}-postgresql.sql", commit));
  postgres::Session(server.get_uri(), StoreAccess::kReadWrite).execute({dump.begin(), dump.end()});
}

void expect_complete_move(const PostgresServer& server, const Catalogue& catalogue) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "new.sqlite";
  std::vector<std::string> warnings;
  EXPECT_TRUE(carry_over_history(server.get_uri(), path, catalogue,
                                 derive_historian_keys({}, catalogue.size()), warnings));
  EXPECT_THAT(warnings, testing::IsEmpty());
  const postgres::Result source =
      postgres::Session(server.get_uri(), StoreAccess::kReadOnly)
          .query("SELECT count(*), (SELECT version FROM stormmesh_schema) FROM record_rows", {});
  EXPECT_EQ(Database(path, StoreAccess::kReadOnly).get_records().count_records(), source.get_integer(0, 0));
  EXPECT_LT(source.get_integer(0, 1), kSchemaVersion);
}

void migrate_postgres_store(const PostgresServer& server) {
  EXPECT_THAT([&] { HistorianReader{server.get_uri()}; },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("upgrade the historian")));
  {
    const Catalogue catalogue = [&] {
      Database database(server.get_uri(), StoreAccess::kHistorian);
      const Transaction rolled_back(database);
      database.get_connection().create_schema();
      return read_stored_catalogue(database);
    }();
    expect_complete_move(server, catalogue);
    Historian historian(server.get_uri(), catalogue,
                        {.keys = derive_historian_keys({}, catalogue.size()),
                         .send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}});
    for (int64_t now_ms = 1000; now_ms <= 3000; now_ms += 1000) {
      historian.commit(now_ms);
    }
  }
}

class Release723307f : public testing::Test {
 protected:
  void SetUp() override {
    extract_release("723307f", directory.get_path());
    catalogue = HistorianReader(path).read_catalogue();
    records = read_all_records(path);
    ASSERT_EQ(records.size(), kRecordCount);
  }

  Historian start_historian() const {
    return {path,
            catalogue,
            {.keys = derive_historian_keys({}, catalogue.size()),
             .send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {},
             .boot_ms = kEndMs}};
  }

  void expect_whole_database() const {
    const HistorianReader reader(path);
    EXPECT_EQ(read_all_records(path), records);
    EXPECT_EQ(reader.read_catalogue(), catalogue);
    EXPECT_FALSE(reader.read_completeness().is_catching_up);
    EXPECT_THAT(reader.read_statuses(),
                testing::Each(AllOf(Field(&SiteStatus::is_complete, true),
                                    Field(&SiteStatus::time_ms, testing::Ge(18'000'000)))));
    EXPECT_THAT(
        reader.read_orders(),
        AllOf(testing::SizeIs(2), testing::Each(Field(&StoredOrder::state, OrderState::kAcknowledged))));
    EXPECT_THAT(reader.read_active_orders(kEndMs),
                ElementsAre(AllOf(Field(&ActiveOrderStatus::author, "crew"),
                                  Field(&ActiveOrderStatus::action, OrderAction::kLockout))));
    Database database(path, StoreAccess::kReadOnly);
    EXPECT_EQ(query_integer(database, "SELECT count(*) FROM records"), kRecordCount);
    EXPECT_EQ(query_integer(database, "SELECT count(author) FROM records"), 3);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "run/historian.sqlite";
  Catalogue catalogue;
  std::vector<StoredRecord> records;
};

TEST_F(Release723307f, AReaderSeesEverythingAndChangesNothing) {
  const std::vector<uint8_t> bytes = read_file_bytes(path);
  expect_whole_database();
  EXPECT_EQ(read_file_bytes(path), bytes);
}

TEST_F(Release723307f, AReaderOfAnEarlierVersionKnowsThatItHasACopy) {
  EXPECT_TRUE(Database(path, StoreAccess::kReadOnly).get_connection().is_temporary_copy());
  start_historian();
  EXPECT_FALSE(Database(path, StoreAccess::kReadOnly).get_connection().is_temporary_copy());
}

TEST_F(Release723307f, AMergeReadsItAroundADamagedPage) {
  Database intact(path, StoreAccess::kReadOnly);
  const std::filesystem::path damaged_path = directory.get_path() / "damaged.sqlite";
  copy_file(path, damaged_path);
  // The fourth page is that of `totalisers`.
  std::fstream(damaged_path).seekp(3 * query_integer(intact, "PRAGMA page_size")) << std::string(512, '\0');
  Database damaged(damaged_path, StoreAccess::kSalvage);
  EXPECT_THAT(damaged.get_connection().bypass_damaged_pages(), testing::ElementsAre("totalisers"));
  EXPECT_EQ(damaged.get_records().count_records(), intact.get_records().count_records());
}

TEST_F(Release723307f, AHistorianMigratesItAndKeepsItsLockout) {
  EXPECT_THAT(
      [&] {
        start_historian().submit_order(kEndMs, {1, 0, OrderAction::kOverride, 1, 60'000, "shift"});
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("G_DRY: the actuator is locked out")));
  expect_whole_database();
  Database database(path, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "PRAGMA user_version"), kSchemaVersion);
}

// Its sites had no rain gauges, for which a ring is larger.
Commissioning commission_released_city(const std::filesystem::path& directory) {
  City city = load_city(directory / "city/scenario.toml", {.duration_h = 5});
  move_rain_gauges(std::vector(city.sites.size(), false), city);
  return commission_city(city, SiteMode::kMesh);
}

TEST_F(Release723307f, TheSitesLogsRefillAnEmptyHistorian) {
  const Commissioning commissioning = commission_released_city(directory.get_path());
  remove_database(path);
  Historian historian = start_historian();
  TestGateway gateway;
  for (const SiteConfig& config : commissioning.sites) {
    TestDisk disk;
    disk.bytes = read_file_bytes(directory.get_path() / fmt::format("run/state/sites/{}.disk", config.site));
    ControllerStorage storage;
    constexpr uint32_t kNewEpoch = 9;
    EventLog log(config, storage.reset(), disk, kNewEpoch);
    log.handle_sample({kEndMs});
    LogCursor cursor = log.find_cursor_after({});
    for (auto record = log.read_next(cursor); record && record->key.epoch < kNewEpoch;
         record = log.read_next(cursor)) {
      gateway.send_records(historian, config.site, {&*record, 1});
    }
  }
  historian.commit(kEndMs);
  EXPECT_EQ(read_all_records(path), records);
  EXPECT_THAT(HistorianReader(path).read_orders(),
              ElementsAre(Field(&StoredOrder::author, "shift"), Field(&StoredOrder::author, "crew")));
}

TEST_F(Release723307f, EverySpoolOpensWithItsItemsIntact) {
  const Commissioning commissioning = commission_released_city(directory.get_path());
  for (const SiteConfig& config : commissioning.sites) {
    TestDisk disk;
    disk.bytes = read_file_bytes(directory.get_path() / fmt::format("run/state/sites/{}.disk", config.site));
    ControllerStorage spool_storage;
    Spool spool(config, spool_storage.reset(), disk);
    spool.recover();
    EXPECT_GT(spool.get_count(), 0);
    for (uint32_t index = 0; index < spool.get_end(); ++index) {
      SpoolBuffer buffer;
      EXPECT_FALSE(spool.read(index, buffer).empty());
    }
  }
}

TEST(Release12c0ac0, AReaderAndAHistorianKeepEveryRecordAndTheLockout) {
  const TemporaryDirectory directory;
  extract_release("12c0ac0", directory.get_path());
  for (const auto& [name, record_count] : {std::pair{"run", 230}, {"pilot/deployment", 89}}) {
    const std::filesystem::path path = directory.get_path() / name / "historian.sqlite";
    const std::vector<uint8_t> bytes = read_file_bytes(path);
    const std::vector<StoredRecord> records = read_all_records(path);
    EXPECT_EQ(records.size(), record_count);
    EXPECT_EQ(read_file_bytes(path), bytes);
    const Catalogue catalogue = HistorianReader(path).read_catalogue();
    { const Historian historian(path, catalogue, {.keys = derive_historian_keys({}, catalogue.size())}); }
    EXPECT_NE(read_file_bytes(path), bytes);
    EXPECT_EQ(read_all_records(path), records);
    EXPECT_THAT(HistorianReader(path).read_active_orders(24'000'000),
                ElementsAre(AllOf(Field(&ActiveOrderStatus::author, "crew"),
                                  Field(&ActiveOrderStatus::action, OrderAction::kLockout))));
  }
}

TEST(Release12c0ac0, ABackupLeavesTheStoreOfARunningHistorianAtItsVersion) {
  const TemporaryDirectory directory;
  extract_release("12c0ac0", directory.get_path());
  const std::filesystem::path path = directory.get_path() / "pilot/deployment/historian.sqlite";
  sqlite3* handle = nullptr;
  ASSERT_EQ(sqlite3_open(path.c_str(), &handle), SQLITE_OK);
  const std::unique_ptr<sqlite3, decltype(&sqlite3_close)> historian(handle, sqlite3_close);
  const auto insert_record = [&](int epoch) {
    const std::string sql = fmt::format(
        "PRAGMA journal_mode = WAL; INSERT INTO record_rows VALUES(NULL, 0, 0, 0, 0, 0);"
        "INSERT INTO runs VALUES(last_insert_rowid(), 1, 0, {}, 1, 0)",
        epoch);
    return sqlite3_exec(handle, sql.c_str(), nullptr, nullptr, nullptr);
  };
  ASSERT_EQ(insert_record(2), SQLITE_OK);
  const BackupResult result = back_up_and_report(path, directory.get_path() / "backup");
  EXPECT_EQ(result.record_count, 90);
  EXPECT_THAT(result.warnings, testing::Contains(testing::HasSubstr("upgrade the historian")));
  EXPECT_EQ(insert_record(3), SQLITE_OK);
}

TEST(Release12c0ac0, AHistorianMigratesAPostgresStore) {
  const PostgresServer server;
  load_postgres_dump("12c0ac0", server);
  migrate_postgres_store(server);
  Database database(server.get_uri(), StoreAccess::kReadOnly);
  EXPECT_EQ(read_all_records(server.get_uri()).size(), 90);
  EXPECT_EQ(query_integer(database, "SELECT count(checksum) FROM record_rows"), 90);
  EXPECT_EQ(query_integer(database, "SELECT sum(volume_ml)::BIGINT FROM records"), 2'000'000);
  EXPECT_EQ(query_integer(database, "SELECT count(DISTINCT site) FROM levels"), 10);
  EXPECT_THAT(HistorianReader(server.get_uri()).read_active_orders(3000),
              ElementsAre(AllOf(Field(&ActiveOrderStatus::author, "alice"),
                                Field(&ActiveOrderStatus::action, OrderAction::kLockout))));
}

// In that release an actuator held one lockout, and a release ended whatever came before it.
TEST(Release12c0ac0, EveryLockoutWithNoReleaseAfterItStaysAndNoOther) {
  const TemporaryDirectory directory;
  extract_release("12c0ac0", directory.get_path());
  const std::filesystem::path path = directory.get_path() / "pilot/deployment/historian.sqlite";
  sqlite3* handle = nullptr;
  sqlite3_open(path.c_str(), &handle);
  // The lockout 237493 by "crew" is in force. Every order here has been acknowledged.
  EXPECT_EQ(sqlite3_exec(handle, R"sql(
    WITH earlier(id, action, author) AS (VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 2, 'c'), (4, 0, 'd'), (5, 2, 'e'),
                                                (6, 1, 'crew'), (7, 1, 'crew'), (8, 1, 'divers'))
    INSERT INTO orders SELECT id, 2, 0, action, 0, 0, author, id, 1, id, 1, id, 0, 1, '' FROM earlier
    WHERE id NOT IN (6, 7) UNION ALL SELECT id, 3, 0, action, 0, 0, author, id, 0, NULL, 1, id, 0, 1, ''
    FROM earlier WHERE id IN (6, 7))sql",
                         nullptr, nullptr, nullptr),
            SQLITE_OK);
  sqlite3_close(handle);
  const Catalogue catalogue = HistorianReader(path).read_catalogue();
  { const Historian historian(path, catalogue, {.keys = derive_historian_keys({}, catalogue.size())}); }
  std::vector<uint32_t> due_ids;
  Database database(path, StoreAccess::kReadOnly);
  for (const auto& [actuator, entry] : read_actuator_orders(database)) {
    for (const DueOrder& due : entry.list_due_orders()) {
      due_ids.push_back(due.id);
    }
  }
  EXPECT_THAT(due_ids, ElementsAre(8, 7));
  EXPECT_THAT(
      HistorianReader(path).read_active_orders(24'000'000),
      ElementsAre(AllOf(Field(&ActiveOrderStatus::id, 237'493), Field(&ActiveOrderStatus::ending_id, 0))));
}

// A deployment with a lockout and an override in force, and a backup.
class ReleasedPilot : public testing::Test {
 protected:
  struct Contents {
    const char* commit;
    size_t record_count;
    size_t order_count;
    int64_t end_ms;
    const char* lockout_author;
    uint64_t deployment_id = 0;
  };

  explicit ReleasedPilot(const Contents& contents) : expected(contents) {}

  void SetUp() override {
    extract_release(expected.commit, directory.get_path());
    catalogue = HistorianReader(path).read_catalogue();
    keys = derive_historian_keys({}, catalogue.size());
    keys.deployment_id = expected.deployment_id;
    records = read_all_records(path);
    ASSERT_EQ(records.size(), expected.record_count);
  }

  void expect_whole_store(const StoreLocation& location, int64_t level_count) const {
    EXPECT_EQ(read_all_records(location), records);
    EXPECT_THAT(HistorianReader(location).read_orders(), testing::SizeIs(expected.order_count));
    EXPECT_THAT(HistorianReader(location).read_active_orders(expected.end_ms),
                ElementsAre(Field(&ActiveOrderStatus::author, expected.lockout_author),
                            Field(&ActiveOrderStatus::author, "shift")));
    Database database(location, StoreAccess::kReadOnly);
    EXPECT_EQ(query_integer(database, "SELECT count(*) FROM levels"), level_count);
  }

  void expect_whole_store_for_reader_and_historian(int64_t level_count) const {
    const std::vector<uint8_t> bytes = read_file_bytes(path);
    expect_whole_store(path, level_count);
    EXPECT_EQ(read_file_bytes(path), bytes);
    { const Historian historian(path, catalogue, {.keys = keys}); }
    expect_whole_store(path, level_count);
  }

  void expect_whole_backups(int64_t store_level_count, int64_t backup_level_count) const {
    const std::filesystem::path backup_path = directory.get_path() / "pilot/backup.sqlite";
    for (const auto& [target_path, level_count] :
         {std::pair{path, store_level_count}, {directory.get_path() / "new.sqlite", backup_level_count}}) {
      EXPECT_THAT(restore_store({target_path, catalogue, keys, backup_path}).warnings, testing::IsEmpty());
      expect_whole_store(target_path, level_count);
    }
    back_up_and_report(path, backup_path, keys.copy_key);
    expect_whole_store(backup_path, store_level_count);
  }

  Contents expected;
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "pilot/deployment/historian.sqlite";
  Catalogue catalogue;
  HistorianKeys keys;
  std::vector<StoredRecord> records;
};

class Release262807e : public ReleasedPilot {
 protected:
  Release262807e() : ReleasedPilot({"262807e", 227, 4, 64'000'000, "crew 2"}) {}
};

TEST_F(Release262807e, ASupersededOverrideStaysSupersededAfterItsSuccessorHasExpired) {
  sqlite3* connection = nullptr;
  ASSERT_EQ(sqlite3_open(path.c_str(), &connection), SQLITE_OK);
  EXPECT_EQ(sqlite3_exec(connection, R"sql(
    DELETE FROM orders WHERE action != 0;
    DELETE FROM order_reports;
    UPDATE orders SET state = 2, acknowledged_ms = NULL;
    INSERT INTO orders SELECT 7, site_id, asset_id, 0, 1, submitted_ms + 1000, 'bob', submitted_ms, 3, NULL, 1, 0, 1, '',
                              sequence + 1, 0, 0 FROM orders)sql",
                         nullptr, nullptr, nullptr),
            SQLITE_OK);
  sqlite3_close(connection);
  { const Historian historian(path, catalogue, {.keys = keys}); }
  EXPECT_EQ(HistorianReader(path).read_orders().at(0).state, OrderState::kSuperseded);
}

TEST_F(Release262807e, AReaderAndAHistorianKeepEveryRecordLevelAndOrder) {
  expect_whole_store_for_reader_and_historian(61);
}

TEST_F(Release262807e, ItsBackupRestoresAndIsReplacedByTheNext) { expect_whole_backups(61, 31); }

TEST_F(Release262807e, AHistorianMigratesAPostgresStore) {
  const PostgresServer server;
  load_postgres_dump("262807e", server);
  migrate_postgres_store(server);
  expect_whole_store(server.get_uri(), 31);
}

TEST_F(Release262807e, AHistorianMigratesAPromotedServerThatHasNoStandbyYet) {
  PostgresServer server;
  load_postgres_dump("262807e", server);
  server.run_sql("UPDATE stormmesh_schema SET standby_timeline = '00000000'");
  server.run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'");
  server.crash();
  server.start();
  migrate_postgres_store(server);
  expect_whole_store(server.get_uri(), 31);
}

class Release839d36b : public ReleasedPilot {
 protected:
  Release839d36b() : ReleasedPilot({"839d36b", 134, 2, 66'000'000, "crew", 2'833'200'575}) {}
};

TEST_F(Release839d36b, AReaderAndAHistorianKeepEveryRecordLevelAndOrder) {
  expect_whole_store_for_reader_and_historian(42);
}

TEST_F(Release839d36b, AViewOfTheOperatorsSurvivesTheMigration) {
  sqlite3* handle = nullptr;
  sqlite3_open(path.c_str(), &handle);
  EXPECT_EQ(sqlite3_exec(handle, "CREATE VIEW own AS SELECT site FROM records", nullptr, nullptr, nullptr),
            SQLITE_OK);
  sqlite3_close(handle);
  expect_whole_store_for_reader_and_historian(42);
  Database database(path, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM own"), records.size());
}

TEST_F(Release839d36b, ItsBackupRestoresAndIsReplacedByTheNext) { expect_whole_backups(42, 42); }

TEST_F(Release839d36b, AHistorianKeepsEverythingInAPostgresStore) {
  const PostgresServer server;
  load_postgres_dump("839d36b", server);
  { const Historian historian(server.get_uri(), catalogue, {.keys = keys}); }
  expect_whole_store(server.get_uri(), 42);
}

class ReleaseC804446 : public ReleasedPilot {
 protected:
  ReleaseC804446() : ReleasedPilot({"c804446", 150, 2, 34'400'000, "crew", 3'383'683'295}) {}
};

TEST_F(ReleaseC804446, AReaderAndAHistorianKeepEveryRecordLevelAndOrder) {
  expect_whole_store_for_reader_and_historian(52);
}

TEST_F(ReleaseC804446, ItsBackupRestoresAndIsReplacedByTheNext) {
  keys.copy_key = load_config<HistorianConfig>(path.parent_path() / "historian.toml").copy_key;
  expect_whole_backups(52, 52);
  Database backup(directory.get_path() / "pilot/backup.sqlite", StoreAccess::kReadOnly);
  EXPECT_THAT(read_backup_accounts(backup, keys.copy_key),
              testing::Optional(testing::Property(&AccountTable::is_empty, false)));
}

TEST_F(ReleaseC804446, AHistorianKeepsEverythingInAPostgresStore) {
  const PostgresServer server;
  load_postgres_dump("c804446", server);
  { const Historian historian(server.get_uri(), catalogue, {.keys = keys}); }
  expect_whole_store(server.get_uri(), 52);
}

}  // namespace
}  // namespace stormmesh::test
