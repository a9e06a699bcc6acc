// P2: a backup of either store restores to either store, and a restore loses nothing that can still be read.
#include "common/reported_backup.h"

#include <gmock/gmock.h>

#include "platform/support/input_error.h"
#include "services/historian/backup/restore.h"
#include "services/historian/backup/restore_lock.h"
#include "services/historian/backup/store_move.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/server/historian_config.h"
#include "services/historian/server/historian_server.h"
#include "services/historian/store/clock_step_table.h"
#include "services/historian/store/level_table.h"
#include "services/historian/store/record_store.h"
#include "services/historian/store/status_rows.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

std::vector<LevelRow> read_levels(const StoreLocation& location) {
  Database database(location, StoreAccess::kReadOnly);
  std::vector<LevelRow> rows;
  scan_levels(database, [&](const LevelRow& row) { rows.push_back(row); });
  return rows;
}

class Backup : public StoreFixture {
 protected:
  // Records with a gap, an order, levels and an alarm action.
  void SetUp() override {
    store.commit_readings(1, 50);
    store.send_record(1, {{2, 1}, 5000, RecordKind::kBoot, 1});
    store.send_record(1,
                      make_keyed_record({2, 2}, make_alarm_record(5000, AlarmCode::kHighLevel, true, NAN)));
    store.commit();
    ASSERT_TRUE(store.historian->submit_order(store.now_ms, {1, 0, OrderAction::kLockout, 0, 0, "J\xF6rg"}));
    add_history(1000, "before");
    EXPECT_EQ(back_up_and_report(store.location, path).record_count, 52);
  }

  static Record make_keyed_record(RecordKey key, Record record) {
    record.key = key;
    return record;
  }

  void add_history(int64_t time_ms, const std::string& author) const {
    Database database(store.location, StoreAccess::kReadWrite);
    LevelTable(database).insert_status(1, time_ms,
                                       {.depth_mm = 1250, .actuator_count = 1, .position_percents = {40}});
    store_alarm_actions(
        database, std::array{AlarmAction{AlarmActionKind::kAcknowledge, {author, 1, 0}, author, time_ms}});
  }

  RestoreResult restore_to(const StoreLocation& location, bool skips_damaged_records = false) const {
    return restore_store({location, store.catalogue, derive_historian_keys({}, store.catalogue.size()), path,
                          directory.get_path(), skips_damaged_records});
  }

  void lose_store() {
    store.historian.reset();
    if (is_sqlite()) {
      remove_database(std::get<fs::path>(store.location));
    } else {
      server->run_sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    }
  }

  fs::path path = directory.get_path() / "back up";
};

STORMMESH_TEST_BOTH_STORES(Backup);

TEST_P(Backup, AnAlarmActionIsRefusedDuringARestore) {
  {
    Database database(store.location, StoreAccess::kReadWrite);
    std::optional<RestoreLock> lock;
    if (is_sqlite()) {
      lock.emplace(std::get<fs::path>(store.location));
    } else {
      take_restore_lock(database);
    }
    EXPECT_THAT([&] { add_history(2000, "during"); }, ThrowsMessage<InputError>(HasSubstr("restore")));
  }
  store.historian.reset();
  restore_to(store.location);
  store.restart();
  EXPECT_NO_THROW(add_history(3000, "after"));
}

TEST_P(Backup, P2RestoresToAnEmptyStoreOfEitherKind) {
  const std::vector<StoredRecord> records = read_all_records(store.location);
  ASSERT_EQ(records.size(), 53);
  const PostgresServer other_server;
  for (const StoreLocation& location :
       {StoreLocation(directory.get_path() / "other.sqlite"), StoreLocation(other_server.get_uri())}) {
    EXPECT_THAT(restore_to(location).warnings, IsEmpty());
    const HistorianReader reader(location);
    EXPECT_TRUE(reader.read_completeness().is_catching_up);
    EXPECT_EQ(read_all_records(location), records);
    EXPECT_EQ(reader.read_catalogue(), store.catalogue);
    EXPECT_THAT(reader.read_orders(), ElementsAre(Field(&StoredOrder::author, "J\xF6rg")));
    EXPECT_THAT(reader.read_alarm_actions(), ElementsAre(Field(&AlarmAction::author, "before")));
    EXPECT_THAT(read_levels(location), ElementsAre(LevelRow{1, 1000, 1250, 0, 40}));
    TestHistorian restored(location);
    restored.commit_reading(51);
    restored.commit_full_scrub();
    EXPECT_EQ(read_all_records(location)[50].volume_ml, 1);
  }
}

TEST_P(Backup, P3AVolumeThatAnEarlierReleaseBookedAfterItSurvivesARestoreAndAMove) {
  store.commit_readings(51, 53);
  store.historian.reset();
  {
    // As after a migration, in a store where that release has booked 500 ml more.
    Database database(store.location, StoreAccess::kReadWrite);
    Transaction transaction(database);
    RecordStore(database, store.catalogue.size()).update_volume(0, {1, 52}, 501);
    database.execute(
        "UPDATE totalisers SET total_ml = total_ml + 500, checksum = 0 WHERE site_id = 0; UPDATE "
        "meter_ledgers SET "
        "frozen_key = -1, checksum = 0; INSERT INTO unlisted_frozen_sites VALUES(0)");
    transaction.commit();
  }
  const std::vector<StoredRecord> records = read_all_records(store.location);
  const fs::path moved_path = directory.get_path() / "moved.sqlite";
  restore_to(moved_path);
  std::vector<std::string> warnings;
  EXPECT_TRUE(carry_over_history(store.location, moved_path, store.catalogue,
                                 derive_historian_keys({}, store.catalogue.size()), warnings));
  restore_to(store.location);
  for (const StoreLocation& location : {store.location, StoreLocation(moved_path)}) {
    EXPECT_EQ(read_all_records(location), records);
    EXPECT_THAT(HistorianReader(location).read_spill_totals()[0], ElementsAre(552));
  }
}

TEST_P(Backup, ATableOfTheOperatorsIsNamedIfARestoreLeavesItOut) {
  const std::string sql =
      "CREATE TABLE permits(outfall TEXT, max_count INTEGER); INSERT INTO permits VALUES('RIVER', 10)";
  run_sql(path, sql);
  run_sql(store.location, sql + ", ('BROOK', 2)");
  const std::vector<StoredRecord> records = read_all_records(store.location);
  store.historian.reset();
  EXPECT_THAT(restore_to(store.location).warnings, ElementsAre(HasSubstr("`permits`")));
  EXPECT_EQ(read_all_records(store.location), records);
  Database database(store.location, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM permits"), is_sqlite() ? 1 : 2);
}

TEST_P(Backup, ARowThatHadNoChecksumStaysUnverifiedInEveryCopy) {
  const auto expect_marks = [](const StoreLocation& location) {
    Database database(location, StoreAccess::kReadOnly);
    EXPECT_EQ(
        query_integer(database, "SELECT CAST(sum(time_ms) AS BIGINT) FROM levels WHERE is_verified = 0"),
        2000);
    EXPECT_EQ(query_integer(database, "SELECT count(*) FROM records WHERE is_verified = 0"), 1);
    EXPECT_EQ(query_integer(database, "SELECT total_ml FROM records WHERE is_verified = 0"), 54);
  };
  store.commit_readings(51, 60);
  add_history(2000, "after");
  run_sql(store.location,
          "UPDATE record_rows SET checksum = NULL WHERE amount = 54;"
          "UPDATE level_rows SET depth_mm = 1186, checksum = 0 WHERE time_ms = 2000");
  for (const bool is_scrubbed : {false, true}) {
    SCOPED_TRACE(is_scrubbed);
    expect_marks(store.location);
    const fs::path copy_path = directory.get_path() / fmt::format("copy-{}", is_scrubbed);
    back_up_and_report(store.location, copy_path);
    expect_marks(copy_path);
    restore_to(copy_path);
    expect_marks(copy_path);
    const fs::path moved_path = directory.get_path() / fmt::format("moved-{}", is_scrubbed);
    restore_to(moved_path);
    std::vector<std::string> warnings;
    carry_over_history(store.location, moved_path, store.catalogue,
                       derive_historian_keys({}, store.catalogue.size()), warnings);
    expect_marks(moved_path);
    store.commit_full_scrub();
  }
  Database database(store.location, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM record_rows WHERE checksum IS NULL"), 0);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM epoch_ends"), 3);
}

TEST_P(Backup, P2ARestoreKeepsWhatTheStoreHasGainedSince) {
  store.commit_readings(51, 60);
  store.send_record(0, {{3, 1}, 0, RecordKind::kBoot, 1});
  store.commit();
  add_history(2000, "after");
  const std::vector<StoredRecord> records = read_all_records(store.location);
  run_sql(store.location, "UPDATE record_rows SET volume_ml = 7 WHERE amount = 20");
  store.historian.reset();
  const RestoreResult result = restore_to(store.location);
  EXPECT_EQ(result.newer_record_count, 11);
  EXPECT_EQ(read_all_records(store.location), records);
  EXPECT_EQ(read_levels(store.location).size(), 2);
  EXPECT_EQ(HistorianReader(store.location).read_alarm_actions().size(), 2);
  EXPECT_EQ(read_levels(result.replaced_path).size(), 2);
}

TEST_P(Backup, P3ARestoreAndAMoveKeepClockStepsAndAnnouncedEpochs) {
  const auto store_step = [&](uint32_t epoch, int64_t step_ms) {
    Database database(store.location, StoreAccess::kReadWrite);
    Statement(database, "DELETE FROM clock_steps WHERE epoch = ?").run(epoch);
    Statement(database, "INSERT INTO clock_steps VALUES(?, ?, ?, ?, ?)")
        .run_with_checksum(1, epoch, epoch - 1, step_ms);
    store.historian->handle_site_boot(1, epoch, epoch);
  };
  store_step(3, 40'000);
  back_up_and_report(store.location, path);
  store_step(3, 50'000);
  store_step(4, 600'000);
  store.commit_full_scrub();
  store.historian.reset();
  const fs::path moved_path = directory.get_path() / "moved.sqlite";
  restore_to(moved_path);
  std::vector<std::string> warnings;
  carry_over_history(store.location, moved_path, store.catalogue,
                     derive_historian_keys({}, store.catalogue.size()), warnings);
  restore_to(store.location);
  for (const StoreLocation& location : {store.location, StoreLocation(moved_path)}) {
    Database database(location, StoreAccess::kReadOnly);
    EXPECT_THAT(read_clock_steps(database),
                testing::UnorderedElementsAre(Field(&ClockStep::step_ms, 50'000),
                                              Field(&ClockStep::step_ms, 600'000)));
    EXPECT_EQ(query_integer(database, "SELECT epoch FROM announced_epochs WHERE site_id = 1"), 4);
  }
  run_sql(store.location, "DELETE FROM clock_steps");
  EXPECT_THAT([&] { back_up_and_report(store.location, path); },
              ThrowsMessage<InputError>(HasSubstr("`clock_steps`")));
}

TEST_P(Backup, P3ARestoreKeepsTheFirstLeadOfABootUnlessALaterOneClearsIt) {
  const auto store_leads = [&](std::initializer_list<int64_t> leads_ms) {
    Database database(store.location, StoreAccess::kReadWrite);
    database.execute("DELETE FROM clock_steps");
    for (uint32_t epoch = 0; const int64_t lead_ms : leads_ms) {
      Statement(database, "INSERT INTO clock_steps VALUES(?, ?, ?, ?, ?)")
          .run_with_checksum(1, ++epoch, kHistorianClock, lead_ms);
    }
  };
  store_leads({0, 100'000, 100'000});
  back_up_and_report(store.location, path);
  // As an empty store measures them after months of drift.
  store_leads({600'000, 700'000, 0});
  store.commit_full_scrub();
  store.historian.reset();
  restore_to(store.location);
  Database database(store.location, StoreAccess::kReadOnly);
  EXPECT_THAT(read_clock_steps(database),
              ElementsAre(Field(&ClockStep::step_ms, 0), Field(&ClockStep::step_ms, 100'000),
                          Field(&ClockStep::step_ms, 0)));
}

TEST_P(Backup, P2ABackupOfAStoreThatHasLostItsDiskDoesNotReplaceTheLastOne) {
  store.commit_reading(51);
  EXPECT_EQ(back_up_and_report(store.location, path).record_count, 53);
  lose_store();
  store.restart();
  EXPECT_THAT([&] { back_up_and_report(store.location, path); },
              ThrowsMessage<InputError>(HasSubstr("restore it first")));
  store.historian.reset();
  EXPECT_EQ(restore_to(store.location).backup_record_count, 53);
  EXPECT_EQ(back_up_and_report(store.location, path).record_count, 53);

  const fs::path notes = directory.write_file("notes.txt", std::string(2000, 'x'));
  EXPECT_THROW(back_up_and_report(store.location, notes), InputError);
  EXPECT_EQ(file_size(notes), 2000);
  EXPECT_THROW(back_up_and_report(store.location, directory.get_path() / "absent/backup"), InputError);
  EXPECT_THAT([&] { back_up_and_report(store.location, directory.get_path()); },
              ThrowsMessage<InputError>(HasSubstr("not a regular file")));
  EXPECT_EQ(back_up_and_report(store.location, directory.write_file("empty", "")).record_count, 53);
}

TEST_P(Backup, P2ABackupWithTheOnlyCopyOfAnyRowIsNotReplaced) {
  const fs::path older_path = directory.get_path() / "older";
  const std::map<std::string, std::function<void()>> additions{
      {"levels",
       [&] { run_sql(store.location, "INSERT INTO level_rows VALUES(0, 5000, -1, 300, NULL, 0)"); }},
      {"alarm_actions", [&] { add_history(1000, "another author"); }},
      {"orders", [&] {
         store.historian->submit_order(0, {0, 0, OrderAction::kLockout, 0, 0, "crew"});
       }}};
  for (const auto& [table, add_row] : additions) {
    back_up_and_report(store.location, older_path);
    add_row();
    back_up_and_report(store.location, path);
    lose_store();
    const fs::path newer_path = std::exchange(path, older_path);
    restore_to(store.location);
    path = newer_path;
    EXPECT_THAT([&] { back_up_and_report(store.location, path); },
                ThrowsMessage<InputError>(HasSubstr(table)));
    restore_to(store.location);
    EXPECT_NO_THROW(back_up_and_report(store.location, path));
    store.restart();
  }
}

TEST_P(Backup, P2TheHistoryOfAnotherDeploymentOfTheSameCityIsRefused) {
  const fs::path other_path = directory.get_path() / "other.sqlite";
  {
    TestHistorian other(other_path);
    other.send_record(0, {{1, 1}, 7000, RecordKind::kBoot});
    other.commit();
  }
  remove(path);
  back_up_and_report(other_path, path);
  store.historian.reset();
  const std::vector<StoredRecord> records = read_all_records(store.location);
  const auto is_refused = ThrowsMessage<InputError>(HasSubstr("another deployment"));
  // A backup of an earlier release has no id.
  for (const std::string id : {"9", "NULL"}) {
    run_sql(path, "UPDATE store_state SET deployment_id_checksum = NULL, deployment_id = " + id);
    EXPECT_THAT([&] { restore_to(store.location); }, is_refused);
    EXPECT_THAT([&] { back_up_and_report(store.location, path); }, is_refused);
    EXPECT_EQ(read_all_records(store.location), records);
  }
  const HistorianOptions other_options{.keys = derive_historian_keys({.deployment_id = 9}, 2)};
  EXPECT_THAT([&] { Historian(store.location, store.catalogue, other_options); }, is_refused);
}

TEST_P(Backup, P2ARecordThatIsDamagedAndNewerThanTheBackupStillAwaitsRepairAfterARestore) {
  store.commit_readings(51, 60);
  const std::vector<StoredRecord> records = read_all_records(store.location);
  store.historian.reset();
  run_sql(store.location, "UPDATE record_rows SET time_ms = 7 WHERE amount = 54");
  restore_to(store.location);
  store.restart();
  store.commit_full_scrub();
  EXPECT_THAT(store.list_alarms(), testing::Contains("damaged_records"));
  store.commit_reading(55);
  store.commit_full_scrub();
  EXPECT_THAT(store.list_alarms(), testing::Not(testing::Contains("damaged_records")));
  EXPECT_EQ(read_all_records(store.location), records);
}

TEST_P(Backup, ARestoreKeepsEveryOrderAndAlarmActionOfTheStore) {
  ASSERT_TRUE(store.historian->submit_order(0, {0, 0, OrderAction::kLockout, 0, 0, "crew"}));
  add_history(2000, "after");
  add_history(3000, "after");
  store.historian.reset();
  restore_to(store.location);
  EXPECT_THAT(HistorianReader(store.location).read_orders(),
              testing::Contains(Field(&StoredOrder::author, "crew")));
  Database database(store.location, StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM alarm_actions"), 3);
}

TEST_P(Backup, AMoveToAnotherStoreKeepsWhatHasArrivedSinceTheBackup) {
  const PostgresServer other_server;
  const StoreLocation other_location = is_sqlite() ? StoreLocation(other_server.get_uri())
                                                   : StoreLocation(directory.get_path() / "other.sqlite");
  restore_to(other_location);
  add_history(2000, "after");
  store.historian.reset();
  // The new store does not know this actuator yet.
  store.catalogue[1].actuators.emplace_back("added");
  store.restart();
  store.historian.reset();
  {
    Database database(store.location, StoreAccess::kReadWrite);
    write_order_report(database, {1, 1}, {{1, 2}, 1000});
  }
  ServerSettings settings{store.location, store.catalogue, derive_historian_keys({}, 2)};
  HistorianServer historian_server(
      settings, {},
      [] { return HistorianOptions{.send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}}; },
      [](const std::runtime_error& error) { ADD_FAILURE() << error.what(); });
  historian_server.open_store(3000);
  settings.store = other_location;
  historian_server.change_settings(4000, settings);
  historian_server.advance(5000);
  EXPECT_EQ(read_levels(other_location).size(), 2);
  EXPECT_EQ(HistorianReader(other_location).read_alarm_actions().size(), 2);
}

TEST_P(Backup, AMoveCopiesTheHistoryOfAnOldStoreThatReturnsAfterASecondMove) {
  const fs::path old_path = directory.get_path() / "old.sqlite";
  const fs::path unmounted_path = directory.get_path() / "unmounted.sqlite";
  const fs::path last_path = directory.get_path() / "last.sqlite";
  restore_to(unmounted_path);
  restore_to(last_path);
  {
    Database database(unmounted_path, StoreAccess::kReadWrite);
    LevelTable(database).insert_row({1, 1500, 2000, 0, 40});
  }
  add_history(2000, "after");
  store.historian.reset();
  ServerSettings settings{store.location, store.catalogue, derive_historian_keys({}, 2)};
  HistorianServer historian_server(
      settings, {},
      [] { return HistorianOptions{.send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {}}; },
      [](const std::runtime_error& error) { EXPECT_THAT(error.what(), HasSubstr("old.sqlite")); });
  historian_server.add_previous_store(old_path);
  historian_server.open_store(3000);
  settings.store = last_path;
  historian_server.change_settings(4000, settings);
  EXPECT_EQ(read_levels(last_path).size(), 2);
  rename(unmounted_path, old_path);
  historian_server.advance(100'000);
  EXPECT_EQ(read_levels(last_path).size(), 3);
  EXPECT_NE(historian_server.find_historian(), nullptr);
}

TEST_P(Backup, ARunningHistorianAcceptsAStoreThatHoldsTheHistory) {
  HistorianConfig running{.store = "old.sqlite"};
  for (const CatalogueSite& site : store.catalogue) {
    running.sites.push_back({site});
  }
  HistorianConfig next = running;
  next.store = is_sqlite() ? "historian.sqlite" : std::get<PostgresUri>(store.location).text;
  EXPECT_EQ(running.find_successor_error(next, directory.get_path()), "");
}

TEST_P(Backup, BothLevelsOfATimeThatASitesClockRepeatsAreKept) {
  {
    Database database(store.location, StoreAccess::kReadWrite);
    for (const int64_t depth_mm : {2000, 1250, 2000}) {
      LevelTable(database).insert_row({1, 1000, depth_mm, 0, 40});
    }
  }
  const auto has_both = ElementsAre(LevelRow{1, 1000, 1250, 0, 40}, LevelRow{1, 1001, 2000, 0, 40});
  EXPECT_THAT(read_levels(store.location), has_both);
  store.commit_full_scrub();
  {
    Database database(store.location, StoreAccess::kReadOnly);
    EXPECT_EQ(query_integer(database, "SELECT count(*) FROM levels WHERE is_verified = 1"), 2);
  }
  store.historian.reset();
  restore_to(store.location);
  EXPECT_THAT(read_levels(store.location), has_both);
}

TEST_P(Backup, ASuspectSensorsLevelHasNoDepthAndItsPositionIsKept) {
  {
    Database database(store.location, StoreAccess::kReadWrite);
    const Status status{0, {.alarm_bits = get_alarm_bit(AlarmCode::kSuspectSensor)}, 1, {40}};
    LevelTable(database).insert_status(1, 5000, status);
    LevelTable(database).insert_status(1, 5000, status);
  }
  store.historian.reset();
  restore_to(store.location);
  EXPECT_THAT(read_levels(store.location),
              ElementsAre(LevelRow{1, 1000, 1250, 0, 40}, LevelRow{1, 5000, std::nullopt, 0, 40}));
}

TEST_P(Backup, ARestoreKeepsTheAlarmsThatHaveClearedInEitherStore) {
  store.historian.reset();
  for (const auto& [location, alarm] : {std::pair(StoreLocation(path), "flood"), {store.location, "spill"}}) {
    Database database(location, StoreAccess::kReadWrite);
    std::vector<StatusRow> rows = read_status_rows(database);
    rows[0].cleared_alarms.push_back({alarm, 1000, 2000});
    write_status_rows(database, rows, 0);
  }
  restore_to(store.location);
  EXPECT_THAT(HistorianReader(store.location).read_statuses()[0].cleared_alarms,
              testing::UnorderedElementsAre(Field(&ClearedAlarm::alarm, "flood"),
                                            Field(&ClearedAlarm::alarm, "spill")));
}

TEST_P(Backup, P2ASnapshotThatBeganBeforeARestoreStaysWhole) {
  store.historian.reset();
  Database reader(store.location, StoreAccess::kReadOnly);
  reader.get_connection().begin_snapshot();
  // In PostgreSQL, a query of a table would make the restore wait.
  query_integer(reader, is_sqlite() ? "SELECT count(*) FROM sites" : "SELECT 1");
  restore_to(store.location);
  EXPECT_EQ(query_integer(reader, "SELECT count(*) FROM records"), 53);
}

TEST_P(Backup, P2AnotherDeploymentsStoreOfAnEarlierReleaseIsNotMerged) {
  const std::vector<StoredRecord> records = read_all_records(store.location);
  lose_store();
  store.restart();
  store.send_record(0, {{1, 1}, 7000, RecordKind::kBoot});
  store.send_record(0, {{2, 1}, 8000, RecordKind::kBoot});
  store.commit();
  store.historian.reset();
  run_sql(store.location, "UPDATE store_state SET deployment_id = NULL");
  EXPECT_THAT(restore_to(store.location).warnings, ElementsAre(HasSubstr("another deployment")));
  EXPECT_EQ(read_all_records(store.location), records);
}

TEST_P(Backup, P2ARestoreFromADirectoryThatLacksOneOfTheStoresSitesIsRefused) {
  store.catalogue.push_back({"added"});
  store.restart();
  store.historian.reset();
  store.catalogue.pop_back();
  EXPECT_THROW(restore_to(store.location), InputError);
  EXPECT_EQ(HistorianReader(store.location).read_catalogue().size(), 3);
}

TEST_P(Backup, P2ADamagedAlarmActionCostsOnlyItself) {
  add_history(2000, "after");
  store.historian.reset();
  for (const StoreLocation& location : {store.location, StoreLocation(path)}) {
    run_sql(location, "UPDATE alarm_actions SET action = 'acknowledgd' WHERE time_ms = 1000");
  }
  EXPECT_THAT([&] { restore_to(store.location); }, ThrowsMessage<InputError>(HasSubstr("--skip-damaged")));
  EXPECT_THAT(restore_to(store.location, true).warnings, ElementsAre(HasSubstr("alarm_actions")));
  EXPECT_THAT(HistorianReader(store.location).read_alarm_actions(),
              ElementsAre(Field(&AlarmAction::author, "after")));
}

TEST_P(Backup, AFailedRestoreCreatesNoStore) {
  lose_store();
  remove(path);
  EXPECT_THROW(restore_to(store.location), InputError);
  EXPECT_THROW(HistorianReader{store.location}, InputError);
}

TEST_P(Backup, ARefusedRestoreChangesNothing) {
  store.commit_reading(51);
  const std::vector<StoredRecord> records = read_all_records(store.location);
  const auto expect_refusal = [&](const char* cause) {
    EXPECT_THAT([&] { restore_to(store.location); }, ThrowsMessage<InputError>(HasSubstr(cause)));
    EXPECT_EQ(read_all_records(store.location), records);
    for (const fs::directory_entry& entry : fs::directory_iterator(directory.get_path())) {
      EXPECT_THAT(entry.path().filename().string(), Not(testing::ContainsRegex("partial|replaced")));
    }
  };
  expect_refusal("historian");
  store.historian.reset();
  store.catalogue[0].name += " elsewhere";
  expect_refusal("another city");
  store.catalogue = make_store_catalogue();
  run_sql(path, "UPDATE record_rows SET volume_ml = 7 WHERE amount = 20");
  expect_refusal("--skip-damaged");
  restore_to(store.location, true);
  EXPECT_EQ(read_all_records(store.location), records);

  resize_file(path, file_size(path) / 2);
  EXPECT_THROW(restore_to(store.location), InputError);
  remove(path);
  EXPECT_THROW(restore_to(store.location), InputError);
  EXPECT_EQ(read_all_records(store.location), records);
}

TEST_P(Backup, P2NothingIsAcknowledgedOnceTheContentHasBeenReplaced) {
  store.commit_reading(51);
  const uint32_t acknowledged_count = store.acknowledged_item_count;
  if (is_sqlite()) {
    const std::string command = fmt::format("sqlite3 '{}' '.restore \"{}\"'",
                                            std::get<fs::path>(store.location).string(), path.string());
    ASSERT_EQ(std::system(command.c_str()), 0);
  } else {
    // As pg_restore --clean of an earlier dump.
    run_sql(store.location,
            "DELETE FROM record_rows WHERE sequence = 51; UPDATE store_state SET commit_count = 3");
  }
  EXPECT_THAT([&] { store.commit_reading(52); },
              ThrowsMessage<std::runtime_error>(HasSubstr("content was replaced")));
  EXPECT_EQ(store.acknowledged_item_count, acknowledged_count);
  store.restart();
  EXPECT_EQ(store.historian->get_last_key(0).sequence, 50);
}

}  // namespace
}  // namespace stormmesh::test
