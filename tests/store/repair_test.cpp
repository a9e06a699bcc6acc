// P2: a damaged row is never read as a record, and is replaced from another copy.
#include <gmock/gmock.h>

#include <bit>
#include <fstream>

#include "common/reported_backup.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::ThrowsMessage;

constexpr uint32_t kReadingCount = 600;
// Takes eight bytes in both stores, which occur nowhere else in their files.
constexpr int64_t kMarkerAmount = 0x1234'5678'9ABC'DEF0;

void flip_marker_bit(const std::filesystem::path& path, std::endian byte_order) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const std::string content(std::istreambuf_iterator<char>(file), {});
  auto marker = std::bit_cast<std::array<char, sizeof kMarkerAmount>>(kMarkerAmount);
  if (byte_order != std::endian::native) {
    std::ranges::reverse(marker);
  }
  const size_t offset = content.find(marker.data(), 0, marker.size());
  ASSERT_NE(offset, std::string::npos);
  file.seekp(static_cast<std::streamoff>(offset + 4)).put(static_cast<char>(content[offset + 4] ^ 1));
}

void commit_marked_record(TestHistorian& store, uint32_t sequence) {
  store.send_record(0, {{1, sequence}, 0, RecordKind::kAuthor, 0, 0, 0, kMarkerAmount});
  store.commit();
}

void expect_detection_and_restart(TestHistorian& store) {
  EXPECT_THROW(store.commit_full_scrub(), DamagedRecordError);
  store.restart();
  store.commit_full_scrub();
}

class Repair : public StoreFixture {
 protected:
  void SetUp() override {
    store.commit_readings(1, kReadingCount);
    records = read_all_records(store.location);
  }

  // `assignment` is for the row of `sequence`. In SQLite the rows are numbered in their order of arrival.
  void damage_row(uint32_t sequence, const std::string& assignment) const {
    run_sql(store.location, fmt::format("UPDATE record_rows SET {} WHERE {} = {}", assignment,
                                        is_sqlite() ? "row_id" : "sequence", sequence));
  }

  std::vector<StoredRecord> records;
};

STORMMESH_TEST_BOTH_STORES(Repair);

TEST_P(Repair, P2AChangeOfAnyColumnIsRefusedByReadersAndRepairedFromTheBackup) {
  std::vector<std::string> changes{"time_ms = time_ms + 1", "amount = amount + 4", "value = 1e-30",
                                   "volume_ml = volume_ml + 2", "checksum = ~checksum"};
  const std::vector<std::string> own_columns =
      is_sqlite() ? std::vector<std::string>{"code = code + 8", "code = code + (1 << 40)"}
                  : std::vector<std::string>{"kind_id = 11", "detail = 256", "asset_id = 1",
                                             "sequence = sequence + 4294967296", "epoch = 3"};
  changes.insert(changes.end(), own_columns.begin(), own_columns.end());
  back_up_and_report(store.location, directory.get_path() / "backup");
  for (uint32_t sequence = 100; const std::string& change : changes) {
    SCOPED_TRACE(change);
    damage_row(++sequence, change);
    EXPECT_THROW(read_all_records(store.location), DamagedRecordError);
    expect_detection_and_restart(store);
    EXPECT_EQ(read_all_records(store.location), records);
    EXPECT_THAT(store.list_alarms(), Not(Contains("damaged_records")));
  }
}

TEST_P(Repair, P2ARowThatHasVanishedIsRepairedFromTheBackup) {
  back_up_and_report(store.location, directory.get_path() / "backup");
  run_sql(store.location, fmt::format("DELETE FROM record_rows WHERE {} IN (7, {})",
                                      is_sqlite() ? "row_id" : "sequence", kReadingCount));
  expect_detection_and_restart(store);
  EXPECT_EQ(read_all_records(store.location), records);
}

TEST_P(Repair, P3WithNoOtherCopyAGapAndAnAlarmStandForTheRecordUntilItArrivesAgain) {
  damage_row(300, "amount = amount + 1024");
  expect_detection_and_restart(store);
  const std::vector<StoredRecord> repaired = read_all_records(store.location);
  ASSERT_EQ(repaired.size(), kReadingCount);
  EXPECT_EQ(repaired[299].record.kind, RecordKind::kGap);
  EXPECT_EQ(repaired[300].volume_ml, 2);
  store.restart();
  store.commit_full_scrub();
  EXPECT_THAT(store.list_alarms(), Contains("damaged_records"));

  store.commit_reading(300);
  store.commit_full_scrub();
  EXPECT_EQ(read_all_records(store.location), records);
  EXPECT_THAT(store.list_alarms(), Not(Contains("damaged_records")));
}

TEST_P(Repair, P3TheLastRecordReturnsWithItsVolume) {
  damage_row(kReadingCount, "amount = 0");
  expect_detection_and_restart(store);
  store.commit_reading(kReadingCount);
  EXPECT_EQ(read_all_records(store.location), records);
}

TEST_P(Repair, P2ACopyOfADamagedRecordIsNoConflict) {
  damage_row(500, "amount = 0");
  store.restart();
  EXPECT_THROW(store.commit_reading(500), DamagedRecordError);
  store.restart();
  store.commit_reading(500);
  EXPECT_EQ(read_all_records(store.location), records);
  EXPECT_THAT(HistorianReader(store.location).read_conflicts(), IsEmpty());
}

TEST_P(Repair, TheNewestRecordsLeaveOutADamagedOne) {
  damage_row(kReadingCount, "amount = 0");
  EXPECT_THAT(HistorianReader(store.location).read_newest_records(0, 2, std::array{RecordKind::kOverflow}),
              ElementsAre(records[kReadingCount - 2]));
}

TEST_P(Repair, NoBackupIsMadeOfDamagedRecords) {
  damage_row(300, "amount = 0");
  const std::filesystem::path path = directory.get_path() / "backup";
  EXPECT_THAT([&] { back_up_and_report(store.location, path); },
              ThrowsMessage<std::runtime_error>(HasSubstr("damaged")));
  EXPECT_FALSE(exists(path));
  EXPECT_THAT(store.list_alarms(), Contains("damaged_records"));
}

TEST_P(Repair, RowsOfAnEarlierVersionGetTheirChecksums) {
  run_sql(store.location, "UPDATE record_rows SET checksum = NULL");
  EXPECT_EQ(read_all_records(store.location), records);
  store.commit_full_scrub();
  EXPECT_EQ(read_all_records(store.location), records);
  damage_row(2, "amount = 0");
  EXPECT_THROW(read_all_records(store.location), DamagedRecordError);
}

TEST(SqliteRepair, P2AFlippedBitInTheFileOrAChangedKeyIsRepaired) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "historian.sqlite";
  TestHistorian store(path);
  store.commit_readings(1, 5);
  commit_marked_record(store, 6);
  store.commit_readings(7, 9);
  const std::vector<StoredRecord> records = read_all_records(path);
  back_up_and_report(path, directory.get_path() / "backup");
  store.historian.reset();
  flip_marker_bit(path, std::endian::big);
  EXPECT_THROW(read_all_records(path), DamagedRecordError);
  store.restart();
  expect_detection_and_restart(store);
  EXPECT_EQ(read_all_records(path), records);
  for (const char* change :
       {"epoch = 9", "site_id = 1", "site_id = 77", "first_sequence = 3", "row_count = 1"}) {
    SCOPED_TRACE(change);
    run_sql(path, fmt::format("UPDATE runs SET {} WHERE site_id = 0 AND first_sequence = 1", change));
    // The rows of a run that has moved to another site are damage at both sites.
    for (int attempt = 0; attempt < 2; ++attempt) {
      try {
        store.commit_full_scrub();
      } catch (const DamagedRecordError&) {
        store.restart();
      }
    }
    store.commit_full_scrub();
    std::vector<StoredRecord> repaired;
    HistorianReader(path).scan_site_records(0, 1,
                                            [&](const StoredRecord& stored) { repaired.push_back(stored); });
    EXPECT_EQ(repaired, records);
  }
}

TEST(PostgresRepair, P2AFlippedBitOnThePrimaryIsRepairedFromTheStandby) {
  PostgresServer primary;
  const PostgresServer standby(&primary);
  TestHistorian store(PostgresServer::make_uri(primary.get_host() + "," + standby.get_host()));
  store.commit_readings(1, 5);
  commit_marked_record(store, 6);
  store.commit_readings(7, 9);
  const std::vector<StoredRecord> records = read_all_records(store.location);
  store.historian.reset();
  std::filesystem::path table_path = primary.get_host() + "/data";
  {
    Database database(store.location, StoreAccess::kReadOnly);
    Statement query(database, "SELECT pg_relation_filepath('record_rows')");
    ASSERT_TRUE(query.step());
    table_path /= query.get_text(0);
  }
  primary.run_sql("CHECKPOINT");
  primary.crash();
  flip_marker_bit(table_path, std::endian::native);
  primary.start();
  EXPECT_THROW(read_all_records(store.location), DamagedRecordError);
  store.restart();
  expect_detection_and_restart(store);
  EXPECT_EQ(read_all_records(store.location), records);
  EXPECT_THAT(store.list_alarms(), IsEmpty());
}

}  // namespace
}  // namespace stormmesh::test
