// A changed value in a table beside the records is never read as true, and is repaired, in both stores.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "common/reported_backup.h"
#include "platform/support/input_error.h"
#include "services/historian/backup/restore.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/store/alarm_actions.h"
#include "services/historian/store/level_table.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

class RowRepair : public StoreFixture {
 protected:
  void SetUp() override {
    store.commit_readings(1, 5);
    store.historian->handle_site_boot(1, 3, 1000);
    store.historian.reset();
    Database database(store.location, StoreAccess::kReadWrite);
    store_alarm_actions(database,
                        std::array{AlarmAction{.occurrence = {"spill", 1, 500}, .author = "b\xF6"}});
    Transaction transaction(database);
    LevelTable(database).insert_row({0, 5000, 300, 0, 50});
    LevelTable(database).insert_row({1, 5000, 200});
    write_order_row(database,
                    {.id = 7, .site = 1, .setting = 0.1F, .author = "alice", .state = OrderState::kRefused});
    write_order_report(database, {1, 0}, {{1, 2}, 1000});
    transaction.commit();
  }

  // By table and key. It covers every value.
  std::vector<int64_t> compute_checksums(std::string_view name) const {
    Database database(store.location, StoreAccess::kReadOnly);
    const CheckedTable& table = get_checked_table(name);
    std::vector<int64_t> checksums;
    database.get_connection().scan_query(
        format_row_query(table, fmt::format("ORDER BY {}", table.key_columns)), [&](const Row& row) {
          checksums.push_back(CheckedRow(table, row).compute_checksum());
          EXPECT_EQ(CheckedRow(table, row).read_checksum(), checksums.back()) << name;
        });
    return checksums;
  }

  void damage_row(std::string_view table, std::string_view assignment) const {
    run_sql(store.location, fmt::format("UPDATE {0} SET {1} WHERE site_id = (SELECT min(site_id) FROM {0})",
                                        table, assignment));
  }

  void read_every_table() const {
    const HistorianReader reader(store.location);
    reader.read_spill_totals();
    reader.read_active_orders(0);
    Database database(store.location, StoreAccess::kReadOnly);
    read_latest_alarm_actions(database);
    scan_levels(database, [](const LevelRow&) {});
  }

  std::filesystem::path backup_path = directory.get_path() / "backup.sqlite";
};
STORMMESH_TEST_BOTH_STORES(RowRepair);

TEST_P(RowRepair, ADamagedRowStopsItsReadersUntilTheHistorianHasTakenItFromTheBackup) {
  back_up_and_report(store.location, backup_path);
  for (const auto& [table, assignment] : {std::pair{"sites", "name = 'Nuhle'"},
                                          {"actuators", "name = 'gatd'"},
                                          {"totalisers", "total_ml = total_ml + 64"},
                                          {"meter_ledgers", "reading_ml = 0"},
                                          {"orders", "setting = 0.2"},
                                          {"orders", "acknowledged_ms = 0"},
                                          {"orders", "checksum = checksum / 2"},
                                          {"orders", "checksum = NULL"},
                                          {"order_reports", "is_locked_out = 1"},
                                          {"alarm_actions", "raised_ms = 501"},
                                          {"level_rows", "depth_mm = 44"},
                                          {"level_rows", "time_ms = 5001"}}) {
    SCOPED_TRACE(fmt::format("{}: {}", table, assignment));
    store.restart();
    const std::vector<int64_t> checksums = compute_checksums(table);
    damage_row(table, assignment);
    EXPECT_THROW(read_every_table(), DamagedRowError);
    EXPECT_THROW(store.commit_full_scrub(), DamagedRowError);
    store.restart();
    EXPECT_THAT(store.list_alarms(), Contains("damaged_records"));
    store.commit_full_scrub();
    EXPECT_THAT(store.list_alarms(), testing::Not(Contains("damaged_records")));
    EXPECT_EQ(compute_checksums(table), checksums);
    EXPECT_NO_THROW(read_every_table());
  }
}

TEST_P(RowRepair, ABackupWithoutChecksumsRepairsARow) {
  back_up_and_report(store.location, backup_path);
  run_sql(backup_path, "UPDATE level_rows SET checksum = 0");
  store.restart();
  const std::vector<int64_t> checksums = compute_checksums("level_rows");
  damage_row("level_rows", "depth_mm = 44");
  EXPECT_THROW(store.commit_full_scrub(), DamagedRowError);
  store.restart();
  EXPECT_EQ(compute_checksums("level_rows"), checksums);
}

TEST_P(RowRepair, P3WithoutABackupTheCatalogueAndTheTotalsAreDerivedAgain) {
  for (const auto& [table, assignment] : {std::pair{"sites", "site_id = 64"},
                                          {"actuators", "name = 'gatd'"},
                                          {"totalisers", "total_ml = total_ml + 64"},
                                          {"totalisers", "site_id = 64"},
                                          {"meter_ledgers", "site_id = 1"}}) {
    SCOPED_TRACE(fmt::format("{}: {}", table, assignment));
    const std::vector<int64_t> checksums = compute_checksums(table);
    damage_row(table, assignment);
    // A crash between the repair and the first commit loses nothing.
    store.restart();
    store.restart();
    if (get_checked_table(table).is_derived()) {
      EXPECT_THROW(read_every_table(), DamagedRowError);
    }
    store.commit_full_scrub();
    EXPECT_EQ(compute_checksums(table), checksums);
  }
}

TEST_P(RowRepair, AnOutdatedRowOfTheBackupIsNotTaken) {
  back_up_and_report(store.location, backup_path);
  store.restart();
  store.commit_reading(6);
  damage_row("totalisers", "total_ml = 0");
  store.restart();
  store.commit_full_scrub();
  EXPECT_EQ(HistorianReader(store.location).read_spill_totals()[0][0], 5);
}

TEST_P(RowRepair, TheScrubberReachesEveryRowOfAnEarlierVersion) {
  run_sql(
      store.location,
      "WITH RECURSIVE times(time_ms) AS (VALUES(1) UNION ALL SELECT time_ms + 1 FROM times WHERE time_ms < "
      "2500) INSERT INTO level_rows SELECT 0, time_ms, -1, 300, NULL, 0 FROM times");
  for (const CheckedTable& table : list_checked_tables()) {
    run_sql(store.location, fmt::format("UPDATE {} SET checksum = 0", table.name));
  }
  store.restart();
  store.commit_full_scrub();
  for (const CheckedTable& table : list_checked_tables()) {
    compute_checksums(table.name);
  }
  EXPECT_EQ(compute_checksums("level_rows").size(), 2502);
}

TEST_P(RowRepair, ARestoreTakesEachRowFromTheStoreThatHasItIntact) {
  back_up_and_report(store.location, backup_path);
  const std::vector<int64_t> levels = compute_checksums("level_rows");
  const std::vector<int64_t> totals = compute_checksums("totalisers");
  damage_row("level_rows", "depth_mm = 44");
  run_sql(backup_path,
          "UPDATE level_rows SET depth_mm = 44 WHERE site_id = 1; UPDATE totalisers SET total_ml = 68");
  RestoreRequest request{store.location, store.catalogue, derive_historian_keys({}, 2), backup_path,
                         directory.get_path()};
  EXPECT_THAT([&] { restore_store(request); },
              testing::ThrowsMessage<InputError>(HasSubstr("--skip-damaged")));
  request.skips_damaged_records = true;
  EXPECT_THAT(restore_store(request).warnings, Contains(HasSubstr("`level_rows`")));
  EXPECT_EQ(compute_checksums("level_rows"), levels);
  EXPECT_EQ(compute_checksums("totalisers"), totals);
}

}  // namespace
}  // namespace stormmesh::test
