// A start, a repair and a query read a bounded part of a long history, and packing changes no record.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/reported_backup.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/integrity/record_repair.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/store/level_table.h"
#include "store/read_counter.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Not;
using testing::Pair;

constexpr int64_t kReadingPeriodMs = 900'000;

// Site 0 logs a mode, and then a reading 1 ml higher in each period. Site 1 logs in step, so their rows mix.
void commit_history(TestHistorian& store, uint32_t record_count, uint32_t batch_count) {
  for (uint32_t first = 1; first <= record_count; first += batch_count) {
    std::vector<Record> records;
    for (uint32_t sequence = first; sequence < first + batch_count; ++sequence) {
      const int64_t time_ms = sequence * kReadingPeriodMs;
      records.push_back(sequence == 1   ? Record{.time_ms = time_ms, .kind = RecordKind::kBoot}
                        : sequence == 2 ? make_mode_record(time_ms, OperatingMode::kLocal)
                                        : make_overflow_record(time_ms, 0, SpillPhase::kIdle, sequence - 3));
      records.back().key = {1, sequence};
    }
    store.now_ms = records.back().time_ms;
    for (const SiteIndex site : {0, 1}) {
      store.gateway.send_records(*store.historian, site, records);
    }
    store.commit();
  }
}

void commit_times(TestHistorian& store, int commit_count) {
  for (int index = 0; index < commit_count; ++index) {
    store.now_ms += 10'000;
    store.commit();
  }
}

int64_t query_store(const StoreLocation& location, const std::string& sql) {
  Database database(location, StoreAccess::kReadOnly);
  return query_integer(database, sql);
}

// The rows of `table` that PostgreSQL reads for `action`, which uses `database`.
int64_t count_fetched_rows(Database& database, std::string_view table, const std::function<void()>& action) {
  const std::string sql = fmt::format(
      "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_xact_user_tables WHERE relname = '{}'", table);
  database.get_connection().begin_snapshot();
  const int64_t first_count = query_integer(database, sql);
  action();
  const int64_t row_count = query_integer(database, sql) - first_count;
  database.execute("COMMIT");
  return row_count;
}

std::vector<StoredRecord> read_period(const StoreLocation& location, TimeRange period) {
  std::vector<StoredRecord> records;
  Database(location, StoreAccess::kReadOnly)
      .scan_records({.period = period}, [&](const StoredRecord& stored) { records.push_back(stored); });
  return records;
}

void damage_record(const StoreLocation& location, uint32_t sequence) {
  run_sql(location, fmt::format("UPDATE record_rows SET amount = amount + 64 WHERE time_ms = {}",
                                sequence * kReadingPeriodMs));
}

// As the scrubber or a replay would.
void report_record(const TestHistorian& store, uint32_t sequence) {
  for (const SiteIndex site : {0, 1}) {
    report_damaged_site(store.location, site, store.now_ms, pack_key({1, sequence}));
  }
}

class LongHistory : public StoreFixture {
 protected:
  static constexpr uint32_t kRecordCount = 5 * kRepairRadius;

  void SetUp() override {
    commit_history(store, kRecordCount, 2048);
    records = read_all_records(store.location);
  }

  void restart_and_commit() {
    store.restart();
    commit_times(store, 2);
  }

  std::vector<StoredRecord> records;
};

STORMMESH_TEST_BOTH_STORES(LongHistory);

TEST_P(LongHistory, P2ARepairInTheMiddleOfALogRestoresItsRecordsAndTotals) {
  back_up_and_report(store.location, directory.get_path() / "backup");
  damage_record(store.location, kRecordCount / 2);
  report_record(store, kRecordCount / 2);
  restart_and_commit();
  EXPECT_EQ(read_all_records(store.location), records);
  EXPECT_THAT(HistorianReader(store.location).read_spill_totals()[0], ElementsAre(kRecordCount - 3));
  EXPECT_THAT(store.list_alarms(), Not(Contains("damaged_records")));
  EXPECT_EQ(query_store(store.location, "SELECT count(*) FROM damage_reports"), 0);
}

TEST_P(LongHistory, P2DamageThatIsFarFromItsReportIsRepairedToo) {
  back_up_and_report(store.location, directory.get_path() / "backup");
  damage_record(store.location, 100);
  report_record(store, kRecordCount);
  restart_and_commit();
  EXPECT_EQ(read_all_records(store.location), records);
}

TEST_P(LongHistory, P3ABackupThatBecomesReadableLaterFillsTheGapAndItsVolume) {
  const std::filesystem::path path = directory.get_path() / "backup";
  back_up_and_report(store.location, path);
  rename(path, directory.get_path() / "unmounted");
  damage_record(store.location, kRecordCount / 2);
  report_record(store, kRecordCount / 2);
  restart_and_commit();
  const std::vector<StoredRecord> repaired = read_all_records(store.location);
  EXPECT_EQ(repaired.at(kRecordCount / 2 - 1).record.kind, RecordKind::kGap);
  EXPECT_EQ(repaired.at(kRecordCount / 2).volume_ml, 2);
  EXPECT_THAT(store.list_alarms(), Contains("damaged_records"));

  rename(directory.get_path() / "unmounted", path);
  store.restart();  // And a crash before the volumes are derived again.
  restart_and_commit();
  EXPECT_EQ(read_all_records(store.location), records);
  EXPECT_THAT(store.list_alarms(), Not(Contains("damaged_records")));
}

TEST_P(LongHistory, APeriodHasTheRecordsFromItsStartUpToItsEnd) {
  const TimeRange period{2048 * kReadingPeriodMs, 4097 * kReadingPeriodMs};
  std::erase_if(records, [&](const StoredRecord& stored) { return !period.contains(stored.record.time_ms); });
  EXPECT_EQ(records.size(), 2 * 2049);
  EXPECT_EQ(read_period(store.location, period), records);
}

// A restore stores the records by site, and a site's clock may be set back between its boots.
TEST(PostgresHistory, APeriodReadsOnlyItsRowsInAnyOrderOfInsertion) {
  const PostgresServer server;
  { const TestHistorian store{server.get_uri()}; }
  std::vector<StoredRecord> records;
  for (const SiteIndex site : {1, 0}) {
    for (uint32_t index = 0; index < 20'000; ++index) {
      records.push_back({site,
                         {{1 + index / 10'000, 1 + index % 10'000},
                          index % 10'000 * kReadingPeriodMs,
                          index % 2 == 0 ? RecordKind::kRain : RecordKind::kMode}});
    }
  }
  Database database(server.get_uri(), StoreAccess::kReadWrite);
  database.get_records().insert_records(records);
  const TimeRange period{5000 * kReadingPeriodMs, 5010 * kReadingPeriodMs};
  std::erase_if(records, [&](const StoredRecord& stored) { return !period.contains(stored.record.time_ms); });
  std::ranges::stable_sort(records, {}, &StoredRecord::site);
  EXPECT_EQ(read_period(server.get_uri(), period), records);
  for (const char* sql : {"SELECT", "ANALYZE"}) {
    database.execute(sql);
    for (const auto& [filter, expected_count] :
         {std::pair{RecordFilter{.period = period}, 40},
          {{.kind = RecordKind::kRain, .period = period}, 20},
          {{.first_site = 1, .last_site = 1, .period = period, .keys = {{2, 0}, kMaxRecordKey}}, 10}}) {
      int record_count = 0;
      EXPECT_LE(count_fetched_rows(database, "record_rows",
                                   [&, &filter = filter] {
                                     database.scan_records(filter,
                                                           [&](const StoredRecord&) { ++record_count; });
                                   }),
                2 * expected_count + 5);
      EXPECT_EQ(record_count, expected_count);
    }
  }
}

TEST(PostgresHistory, APeriodStopsAtARowWhoseKindOrSiteIsOutOfRange) {
  const PostgresServer server;
  TestHistorian store{server.get_uri()};
  commit_history(store, 8, 8);
  store.historian.reset();
  for (const char* assignment :
       {"kind_id = kind_id # 64", "kind_id = ~kind_id", "site_id = site_id # 1024", "site_id = ~site_id"}) {
    SCOPED_TRACE(assignment);
    const std::string toggle_damage = fmt::format("UPDATE record_rows SET {} WHERE sequence = 5", assignment);
    run_sql(store.location, toggle_damage);
    EXPECT_THROW(read_period(store.location, {0, 6 * kReadingPeriodMs}), DamagedRecordError);
    EXPECT_EQ(read_period(store.location, {0, 5 * kReadingPeriodMs}).size(), 8);
    run_sql(store.location, toggle_damage);
  }
}

TEST(PostgresHistory, APeriodStopsAtARecordThatAFlippedBitInItsIndexHides) {
  PostgresServer server;
  TestHistorian store{server.get_uri()};
  commit_history(store, 40, 40);
  store.historian.reset();
  const TimeRange period{0, 30 * kReadingPeriodMs};
  const size_t record_count = read_period(store.location, period).size();
  const std::filesystem::path index_path = std::filesystem::path(server.get_host()) / "data" / [&] {
    Database database(store.location, StoreAccess::kReadOnly);
    Statement query(database, "SELECT pg_relation_filepath('record_rows_by_period')");
    query.step();
    return query.get_text(0);
  }();
  for (const int64_t sequence : {2, 20, 29}) {
    SCOPED_TRACE(sequence);
    const int64_t time_ms = sequence * kReadingPeriodMs;
    const auto flip_bit = [&](int64_t stored_ms) {
      server.run_sql("CHECKPOINT");
      server.crash();
      std::fstream file(index_path, std::ios::in | std::ios::out | std::ios::binary);
      const size_t offset = std::string(std::istreambuf_iterator(file), {})
                                .find(std::string_view(reinterpret_cast<const char*>(&stored_ms), 8), 8192);
      ASSERT_NE(offset, std::string::npos);
      file.seekp(static_cast<std::streamoff>(offset + 5))
          .put(static_cast<char>((stored_ms >> 40) ^ 1))
          .flush();
      server.start();
    };
    flip_bit(time_ms);
    EXPECT_THAT([&] { EXPECT_EQ(read_period(store.location, period).size(), record_count); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("REINDEX INDEX")));
    flip_bit(time_ms ^ (int64_t{1} << 40));
    EXPECT_EQ(read_period(store.location, period).size(), record_count);
  }
}

class AlarmHistory : public StoreFixture {};

STORMMESH_TEST_BOTH_STORES(AlarmHistory);

TEST_P(AlarmHistory, TheCurrentActionsAreFoundWithoutReadingTheOthers) {
  using enum AlarmActionKind;
  std::vector<AlarmAction> actions;
  for (int64_t index = 0; index < 60'000; ++index) {
    const auto kind = static_cast<AlarmActionKind>(index % 3);
    actions.push_back({kind, {"down", 0, 10 * index}, "old", index, kind == kShelve ? index + 1 : 0});
  }
  actions.insert(actions.end(), {{kAcknowledge, {"o'clock", 1, 7}, "replaced"},
                                 {kShelve, {"spill", 0}, "replaced", 0, 900'000},
                                 {kShelve, {"flood", 0}, "shelved", 0, 900'000},
                                 {kAcknowledge, {"o'clock", 1, 7}, "repeated"},
                                 {kUnshelve, {"spill", 0}, "unshelved"}});
  Database writer(store.location, StoreAccess::kReadWrite);
  store_alarm_actions(writer, actions);
  Database database(store.location, StoreAccess::kReadOnly);
  const auto read_actions = [&] {
    const std::vector<OccurrencePattern> patterns{
        {{"down", 0, 302}, 4}, {{"down", 0, 602}}, {{"o'clock", 1, 7}}};
    std::vector<std::pair<std::string, int64_t>> found;
    for (const AlarmAction& action :
         read_latest_alarm_actions(database, select_current_alarm_actions(database, patterns, 100'000))) {
      found.emplace_back(action.author, action.occurrence.raised_ms);
    }
    EXPECT_THAT(found,
                ElementsAre(Pair("old", 300), Pair("shelved", 0), Pair("repeated", 7), Pair("unshelved", 0)));
  };
  if (is_sqlite()) {
    EXPECT_LT(count_read_bytes(read_actions), 16 * query_integer(database, "PRAGMA page_size"));
  } else {
    EXPECT_LT(count_fetched_rows(database, "alarm_actions", read_actions), 50);
  }
}

class SqliteHistory : public testing::Test {
 protected:
  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "historian.sqlite";
  TestHistorian store{path};
};

TEST_F(SqliteHistory, PackingKeepsEveryRecordAndLeavesFewRuns) {
  const TemporaryDirectory other_directory;
  TestHistorian unpacked(other_directory.get_path() / "historian.sqlite");
  unpacked.has_readers = false;
  unpacked.restart();
  for (TestHistorian* historian : {&store, &unpacked}) {
    commit_history(*historian, 2400, 24);
  }
  unpacked.historian.reset();
  EXPECT_EQ(read_all_records(path), read_all_records(unpacked.location));
  EXPECT_EQ(query_store(unpacked.location, "SELECT count(*) FROM runs"), 200);
  EXPECT_LT(query_store(path, "SELECT count(*) FROM runs"), 60);
  EXPECT_EQ(query_store(path, "SELECT count(*) FROM record_rows"), 4800);
  EXPECT_EQ(query_store(path, "SELECT sum(sequence) FROM records"), 2400 * 2401);
  std::vector<uint32_t> sequences;
  HistorianReader(path).scan_records_by_arrival(
      0, 0, [&](const StoredRecord& stored) { sequences.push_back(stored.record.key.sequence); });
  EXPECT_EQ(sequences.size(), 2400);
  EXPECT_TRUE(std::ranges::is_sorted(sequences));
}

TEST_F(SqliteHistory, ADamagedRowIsNotPackedWithANewChecksum) {
  commit_history(store, 4096, 4096);
  store.historian.reset();
  damage_record(path, 4000 - 2 * 96);
  Database database(path, StoreAccess::kHistorian);
  for (int index = 0; index < 4; ++index) {
    database.get_records().pack_records(0, 2 * store.now_ms);
  }
  EXPECT_THROW(database.scan_records({.last_site = 0}, [](const StoredRecord&) {}), DamagedRecordError);
}

TEST_F(SqliteHistory, ADamagedSummaryHidesNoRecord) {
  commit_history(store, 8192, 1024);
  const TimeRange period{1000 * kReadingPeriodMs, 1100 * kReadingPeriodMs};
  ASSERT_GT(query_store(path, "SELECT count(*) FROM run_summaries"), 4);
  run_sql(path, "UPDATE run_summaries SET max_time_ms = 0, kind_bits = 0");
  EXPECT_EQ(read_period(path, period).size(), 200);
  EXPECT_EQ(HistorianReader(path).read_newest_records(0, 1, std::array{RecordKind::kMode}).size(), 1);
}

TEST_F(SqliteHistory, QueriesAndARepairReadASmallPartOfTheFile) {
  constexpr uint32_t kRecordCount = 256 * 1024;
  commit_history(store, kRecordCount, 16'384);
  store.historian.reset();
  {
    Database database(path, StoreAccess::kHistorian);
    Transaction transaction(database);
    for (uint32_t index = 0; index < kRecordCount / 1024; ++index) {
      database.get_records().pack_records(index % 2, 2 * store.now_ms);
    }
    transaction.commit();
  }
  const uint64_t record_byte_count = file_size(path);
  EXPECT_LT(count_read_bytes([&] {
              EXPECT_EQ(read_period(path, {0, 2881 * kReadingPeriodMs}).size(), 2 * 2880);
            }),
            record_byte_count / 20);
  EXPECT_LT(count_read_bytes([&] {
              EXPECT_EQ(HistorianReader(path).read_newest_records(0, 9, std::array{RecordKind::kMode}).size(),
                        1);
            }),
            record_byte_count / 20);

  back_up_and_report(path, directory.get_path() / "backup");
  damage_record(path, kRecordCount - 100);
  report_record(store, kRecordCount - 100);
  // A smaller file is checked whole.
  run_sql(path, "CREATE TABLE padding AS SELECT zeroblob(32 << 20)");
  EXPECT_LT(count_read_bytes([&] {
              store.restart();
              store.commit();
            }),
            record_byte_count / 4);
  EXPECT_EQ(read_all_records(path).size(), 2 * kRecordCount);
  EXPECT_THAT(HistorianReader(path).read_spill_totals()[0], ElementsAre(kRecordCount - 3));
}

// `apply` and `revoke` reopen the store, and the historian takes no order meanwhile.
TEST_F(SqliteHistory, KnownBugAnOpeningReadsEveryOrderThatHasEnded) {
  store.commit_readings(1, 10);
  store.historian.reset();
  const uint64_t first_file_size = file_size(path);
  {
    Database database(path, StoreAccess::kReadWrite);
    Transaction transaction(database);
    for (uint32_t id = 1; id <= 10'000; ++id) {
      write_order_row(database, {.id = id,
                                 .action = OrderAction::kOverride,
                                 .author = std::string(60, 'a'),
                                 .state = OrderState::kExpired,
                                 .sequence = id});
    }
    transaction.commit();
  }
  const uint64_t order_byte_count = file_size(path) - first_file_size;
  // A smaller file is checked whole.
  run_sql(path, "CREATE TABLE padding AS SELECT zeroblob(32 << 20)");
  const uint64_t byte_count = count_read_bytes([&] {
    store.restart();
    store.commit();
  });
  ASSERT_EQ(query_store(path, "SELECT count(*) FROM orders"), 10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(byte_count, first_file_size + order_byte_count / 2), "byte_count");
}

TEST_F(SqliteHistory, TheSearchForEachSitesPermitReadsEachPageOnce) {
  constexpr SiteIndex kSiteCount = 400;
  constexpr uint32_t kRecordCount = 500 * kSiteCount;
  store.historian.reset();
  {
    std::vector<StoredRecord> records;
    records.reserve(kRecordCount);
    for (uint32_t index = 0; index < kRecordCount; ++index) {
      records.push_back({static_cast<SiteIndex>(index % kSiteCount),
                         {{1, 1 + index / kSiteCount}, index * kReadingPeriodMs, RecordKind::kCommand}});
    }
    Database database(path, StoreAccess::kReadWrite);
    Transaction transaction(database);
    database.get_records().insert_records(records);
    transaction.commit();
  }
  const HistorianReader reader(path);
  EXPECT_LT(count_read_bytes([&] {
              for (SiteIndex site = 0; site < kSiteCount; ++site) {
                EXPECT_TRUE(reader.read_newest_records(site, 1, std::array{RecordKind::kPermit}).empty());
              }
            }),
            file_size(path));
}

class LargeFile : public SqliteHistory {
 protected:
  // The checksum 0 marks a row that a script has written.
  void SetUp() override {
    store.commit_readings(1, 10);
    store.historian.reset();
    run_sql(path,
            "WITH RECURSIVE steps(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM steps WHERE n < 1600000) "
            "INSERT INTO level_rows SELECT 0, n * 1000 + (1 << 32), 0, 3000, 50, 0 FROM steps");
    ASSERT_GT(file_size(path), 32 << 20);
  }
};

TEST_F(LargeFile, AStartAndTheRepairOfALevelReadASmallPartOfIt) {
  const auto start = [&] {
    store.restart();
    store.commit();
  };
  EXPECT_LT(count_read_bytes(start), file_size(path) / 20);
  run_sql(path, "UPDATE level_rows SET checksum = 1 WHERE time_ms = 1500000 + (1 << 32)");
  EXPECT_THROW(store.commit_full_scrub(), DamagedRowError);
  EXPECT_LT(count_read_bytes(start), file_size(path) / 10);
  store.commit_full_scrub();
  EXPECT_EQ(query_store(path, "SELECT count(*) FROM level_rows"), 1'599'999);
}

TEST_F(LargeFile, P2AMalformedPageOfAnyTableSetsItAside) {
  const std::filesystem::path copy_path = directory.get_path() / "copy";
  rename(path, copy_path);
  for (const char* table : {"conflicts", "run_summaries", "runs", "record_rows", "level_rows"}) {
    SCOPED_TRACE(table);
    const TemporaryDirectory store_directory;
    store.location = path = store_directory.get_path() / "historian.sqlite";
    copy_file(copy_path, path);
    damage_root_page(path, table);
    EXPECT_THAT(
        [&] {
          store.restart();
          store.commit();
        },
        testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("has been moved")));
    store.historian.reset();
  }
}

// The orders of a large file are read on another thread, while their rows may still await a repair.
TEST(LargeStore, AStartHasItsLockoutAlsoIfItsRowIsRepairedMeanwhile) {
  const TemporaryDirectory directory;
  TestHistorian store(directory.get_path() / "historian.sqlite");
  store.commit_readings(1, 3);
  const OrderRequest lockout{.site = 0, .action = OrderAction::kLockout, .author = "alice", .request_id = 7};
  const StoredOrder order = store.historian->submit_order(0, lockout).value();
  back_up_and_report(store.location, directory.get_path() / "backup");
  run_sql(store.location, "CREATE TABLE padding AS SELECT zeroblob(40000000)");
  for (const char* sql : {"SELECT 1", "UPDATE orders SET submitted_ms = submitted_ms + 64"}) {
    store.historian.reset();
    run_sql(store.location, sql);
    store.restart();
    const StoredOrder repeated = store.historian->submit_order(5000, lockout).value();
    EXPECT_EQ(std::pair(repeated.id, repeated.submitted_ms), std::pair(order.id, order.submitted_ms));
  }
}

}  // namespace
}  // namespace stormmesh::test
