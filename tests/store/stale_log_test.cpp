// P2: a -wal file is applied to the SQLite database that it continues, and to no other.
#include <gmock/gmock.h>

#include <fstream>

#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSelectMarkerPageEnd =
    "SELECT rootpage * page_size FROM sqlite_schema, pragma_page_size WHERE name = 'store_state'";

class StaleLog : public testing::Test {
 protected:
  // The file then holds 5 records, and its -wal none.
  StaleLog() {
    store.commit_readings(1, 5);
    store.restart();
  }

  void copy_database() const { fs::copy_file(path, copy_path, fs::copy_options::overwrite_existing); }
  void copy_log() const { fs::copy_file(path.string() + "-wal", copy_path.string() + "-wal"); }
  size_t count_copied_records() const { return read_all_records(copy_path).size(); }

  void expect_log_set_aside(size_t record_count) const {
    EXPECT_THAT([&] { count_copied_records(); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("-wal belongs to")));
    const TestHistorian other{copy_path};
    EXPECT_EQ(count_copied_records(), record_count);
    EXPECT_TRUE(fs::exists(copy_path.string() + ".stale-1-wal"));
  }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "historian.sqlite";
  fs::path copy_path = directory.get_path() / "copy.sqlite";
  TestHistorian store{path};
};

TEST_F(StaleLog, ALaterLogIsNotAppliedToACopyThatIsInWalMode) {
  copy_database();
  for (const uint32_t sequence : {6, 7}) {
    store.restart();
    store.commit_reading(sequence);
  }
  copy_log();
  expect_log_set_aside(5);
}

TEST_F(StaleLog, AnEarlierLogIsNotAppliedToACopyThatIsInWalMode) {
  store.commit_reading(6);
  copy_log();
  store.commit_reading(7);
  store.historian.reset();
  copy_database();
  expect_log_set_aside(7);
}

TEST_F(StaleLog, ARunningHistorianNoticesACopyOverItsFile) {
  copy_database();
  store.commit_reading(6);
  store.restart();
  std::ofstream(path) << std::ifstream(copy_path).rdbuf();
  EXPECT_THROW(store.commit_reading(7), std::runtime_error);
  store.restart();
  EXPECT_EQ(read_all_records(path).size(), 5);
}

TEST_F(StaleLog, P2TheLogOfAKilledHistorianIsAppliedAtAnyStageOfItsCheckpoint) {
  uint32_t sequence = 5;
  for (const char* sql :
       {"", "PRAGMA wal_checkpoint(PASSIVE)", "", "PRAGMA wal_checkpoint(TRUNCATE); VACUUM"}) {
    SCOPED_TRACE(sql);
    store.commit_reading(++sequence);
    run_sql(path, sql);
    for (int count = 0; count < 2; ++count) {
      remove_database(copy_path);
      copy_database();
      copy_log();
      EXPECT_EQ(count_copied_records(), sequence);
      store.commit_reading(++sequence);
    }
  }
}

TEST_F(StaleLog, P2AFlippedBitInTheMarkerDoesNotCostTheLog) {
  store.commit_reading(6);
  Database database(path, StoreAccess::kReadOnly);
  const int64_t page_end = query_integer(database, kSelectMarkerPageEnd);
  for (int64_t offset = page_end - 24; offset < page_end; ++offset) {
    remove_database(copy_path);
    copy_database();
    copy_log();
    std::fstream file(copy_path);
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ 1)).flush();
    EXPECT_EQ(count_copied_records(), 6) << offset;
  }
}

TEST_F(StaleLog, P2APageThatACheckpointHasTornDoesNotCostTheLog) {
  store.commit_reading(6);
  Database database(path, StoreAccess::kReadOnly);
  const std::string sector(4096, '\0');
  const int64_t page_end = query_integer(database, kSelectMarkerPageEnd);
  for (const int64_t offset : {int64_t{0}, page_end - std::ssize(sector)}) {
    remove_database(copy_path);
    copy_database();
    copy_log();
    std::fstream(copy_path).seekp(offset) << sector;
    const TestHistorian other{copy_path};
    EXPECT_EQ(count_copied_records(), 6) << offset;
  }
}

int64_t get_read_byte_count() {
  std::string label;
  int64_t byte_count = 0;
  std::ifstream("/proc/self/io") >> label >> byte_count;
  EXPECT_EQ(label, "rchar:");
  return byte_count;
}

TEST_F(StaleLog, ASimulationDoesNotReadItsLogAtEachCommit) {
  store.has_readers = false;
  store.historian.reset();
  remove_database(path);
  store.restart();
  const int64_t initial_byte_count = get_read_byte_count();
  for (uint32_t sequence = 1; sequence <= 50; ++sequence) {
    store.commit_reading(sequence);
  }
  EXPECT_LT(get_read_byte_count() - initial_byte_count, fs::file_size(path.string() + "-wal"));
}

TEST_F(StaleLog, P2ATornFirstPageAndATornMarkerDoNotCostTheLog) {
  store.commit_reading(6);
  Database database(path, StoreAccess::kReadOnly);
  const std::string sector(4096, '\0');
  copy_database();
  copy_log();
  std::fstream(copy_path) << sector;
  std::fstream(copy_path).seekp(query_integer(database, kSelectMarkerPageEnd) - std::ssize(sector)) << sector;
  const TestHistorian other{copy_path};
  EXPECT_EQ(count_copied_records(), 6);
}

}  // namespace
}  // namespace stormmesh::test
