// P2: damage outside the records stops neither the historian nor a restore, and a failed read is no damage.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sqlite3.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <fstream>

#include "common/reported_backup.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"
#include "services/historian/backup/restore.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/store/level_table.h"
#include "services/historian/store/status_rows.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

// While it exists, `failure_count` of SQLite's reads fail with EIO, after `success_count` have succeeded.
// The failures recur every `period` reads.
class ReadFault {
 public:
  ReadFault(int success_count, int failure_count, int period = INT_MAX) {
    failure_period = period;
    read_index = -success_count;
    failed_read_count = failure_count;
    replace_read(reinterpret_cast<sqlite3_syscall_ptr>(&read_or_fail));
  }
  ReadFault(const ReadFault&) = delete;
  ReadFault& operator=(const ReadFault&) = delete;
  ~ReadFault() { replace_read(nullptr); }

  static bool has_occurred() { return read_index > 0; }

 private:
  static ssize_t read_or_fail(int descriptor, void* buffer, size_t size, off_t offset) {
    if (const int index = read_index++; index >= 0 && index % failure_period < failed_read_count) {
      errno = EIO;
      return -1;
    }
    return pread(descriptor, buffer, size, offset);
  }

  static void replace_read(sqlite3_syscall_ptr function) {
    sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
    for (const char* name : {"pread", "pread64"}) {
      vfs->xSetSystemCall(vfs, name, function);
    }
  }

  static inline int read_index = 0;
  static inline int failed_read_count = 0;
  static inline int failure_period = INT_MAX;
};

class StoreDamage : public testing::Test {
 protected:
  void SetUp() override {
    store.commit_readings(1, 5);
    store.send_record(1, {{1, 1}, 0, RecordKind::kBoot});
    store.send_record(1, {{1, 2}, 0, RecordKind::kFinal});
    store.commit();
    back_up_and_report(path, backup_path);
    store.historian.reset();
    Database database(path, StoreAccess::kReadWrite);
    LevelTable(database).insert_row({0, 5000, 300});
    std::vector<StatusRow> rows = read_status_rows(database);
    rows[0].sampled_ms = 5000;
    rows[0].status = {.depth_mm = 300, .actuator_count = 1};
    write_status_rows(database, rows, 0);
  }

  // Calls `check` once for each bit of the block of statuses, with that bit flipped.
  void flip_each_status_bit(bool has_checksum, const std::function<void()>& check) {
    Database database(path, StoreAccess::kReadWrite);
    std::vector<uint8_t> block;
    std::optional<int64_t> checksum;
    for (Statement query(database, "SELECT * FROM statuses"); query.step();) {
      std::ranges::copy(query.get_bytes(1), std::back_inserter(block));
      checksum = has_checksum ? query.get_optional(2) : std::nullopt;
    }
    ASSERT_GT(block.size(), 10);
    for (size_t bit = 0; bit < 8 * block.size(); ++bit) {
      SCOPED_TRACE(bit);
      std::vector<uint8_t> damaged_block = block;
      damaged_block[bit / 8] ^= 1U << bit % 8;
      Statement(database, "UPDATE statuses SET block = ?, checksum = ?").run(damaged_block, checksum);
      check();
    }
  }

  int64_t count_levels() const {
    Database database(path, StoreAccess::kReadOnly);
    return query_integer(database, "SELECT count(*) FROM levels");
  }

  // The offset after the first page of a table or an index, whose first row ends there.
  int64_t find_page_end(std::string_view name) const {
    Database database(path, StoreAccess::kReadOnly);
    return query_integer(
        database,
        fmt::format("SELECT rootpage * page_size FROM sqlite_schema, pragma_page_size WHERE name = '{}'",
                    name));
  }

  // Calls `check` with copies of the store. Each has one flipped bit in the last `byte_count` bytes of the
  // first page of `name`: that which continues a varint, or one of the value.
  void flip_row_bits(std::string_view name, int64_t byte_count,
                     const std::function<void(const fs::path&)>& check) const {
    const int64_t page_end = find_page_end(name);
    const std::string bytes = read_text_file(path, 1 << 20);
    for (int64_t index = 0; index < 2 * byte_count; ++index) {
      SCOPED_TRACE(fmt::format("{} {}", name, index));
      const fs::path copy_path = directory.get_path() / fmt::format("{}-{}.sqlite", name, index);
      std::string damaged_bytes = bytes;
      damaged_bytes[page_end - 1 - index / 2] ^= index % 2 == 0 ? '\x80' : '\x01';
      write_text_file(copy_path, damaged_bytes);
      check(copy_path);
    }
  }

  static bool start_historian(const fs::path& store_path) {
    try {
      TestHistorian(store_path).commit_full_scrub();
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "historian.sqlite";
  fs::path backup_path = directory.get_path() / "backup.sqlite";
  TestHistorian store{path};
};

TEST_F(StoreDamage, AFlippedBitInTheStatusesMakesTheirSitesUnknown) {
  flip_each_status_bit(true, [&] {
    EXPECT_THAT(HistorianReader(path).read_statuses(),
                testing::Each(Field(&SiteStatus::catch_up_stage, CatchUpStage::kUnknown)));
    store.restart();
    EXPECT_EQ(HistorianReader(path).read_statuses()[0].time_ms, std::nullopt);
    store.restart();
    EXPECT_THAT(store.historian->list_incomplete_sites(), ElementsAre(0));
  });
}

TEST_F(StoreDamage, NoFlippedBitInTheStatusesOfAnEarlierReleaseStopsTheHistorian) {
  flip_each_status_bit(false, [&] { EXPECT_NO_THROW(store.restart()); });
}

TEST_F(StoreDamage, P2NoFailedReadSetsAnIntactStoreAside) {
  for (const int failure_count : {1, 2, 1000}) {
    int success_count = 0;
    for (bool has_failed = true; has_failed; ++success_count) {
      try {
        const ReadFault fault(success_count, failure_count);
        store.restart();
      } catch (const std::runtime_error& error) {
        EXPECT_EQ(dynamic_cast<const InputError*>(&error), nullptr)
            << "the service would exit: " << error.what();
      }
      has_failed = ReadFault::has_occurred();
      store.restart();
      store.historian.reset();
      ASSERT_EQ(count_levels(), 1) << success_count;
    }
    EXPECT_GT(success_count, 10);
  }
}

TEST_F(StoreDamage, P2NoFailedReadOfTheWalSetsAnIntactStoreAside) {
  for (int period = 2; period < 80; ++period) {
    {
      // While this connection is open, its commit is only in the -wal file.
      Database database(path, StoreAccess::kReadWrite);
      LevelTable(database).insert_row({0, 5000 * period, 300});
      try {
        const ReadFault fault(period - 1, 1, period);
        store.restart();
      } catch (const std::runtime_error& error) {
        ASSERT_THAT(error.what(), testing::Not(testing::HasSubstr("has been moved"))) << period;
      }
    }
    store.historian.reset();
    ASSERT_EQ(count_levels(), period);
  }
}

TEST_F(StoreDamage, P2AStoreThatIsSetAsideRaisesAnAlarmUntilARestoreHasMergedIt) {
  run_sql(path, "UPDATE totalisers SET site_id = 65, checksum = 0 WHERE site_id = 1");
  EXPECT_THAT([&] { back_up_and_report(path, backup_path); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("`totalisers` is damaged")));
  EXPECT_THROW(store.restart(), std::runtime_error);
  store.restart();
  store.commit_full_scrub();
  EXPECT_THAT(store.list_alarms(), ElementsAre("missing_history"));

  store.historian.reset();
  restore_store({path, store.catalogue, derive_historian_keys({}, 2), backup_path});
  store.restart();
  store.commit_full_scrub();
  EXPECT_THAT(store.list_alarms(), IsEmpty());
  EXPECT_EQ(count_levels(), 1);
}

TEST_F(StoreDamage, AFlippedValueInATotalOrALevelIsFound) {
  for (const char* sql :
       {"UPDATE totalisers SET total_ml = total_ml + 64", "UPDATE level_rows SET depth_mm = 44"}) {
    run_sql(path, sql);
    remove(backup_path);
    EXPECT_THAT([&] { back_up_and_report(path, backup_path); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("is damaged")));
    store.restart();
    store.commit_full_scrub();
    EXPECT_NO_THROW(back_up_and_report(path, backup_path));
  }
}

TEST_F(StoreDamage, NoFlippedBitInARowOfTheFileIsReadAsAValueOrStopsTheHistorian) {
  const std::vector<StoredRecord> records = read_all_records(path);
  for (const auto& [table, row_size] : {std::pair{"record_rows", 17}, {"sites", 22}}) {
    flip_row_bits(table, row_size, [&](const fs::path& copy_path) {
      ASSERT_TRUE(start_historian(copy_path) || start_historian(copy_path));
      EXPECT_THAT(read_all_records(copy_path), testing::IsSubsetOf(records));
      EXPECT_EQ(HistorianReader(copy_path).read_catalogue(), store.catalogue);
    });
  }
}

TEST_F(StoreDamage, AFlippedBitInAnIndexStopsNoHistorianBackupOrRestore) {
  run_sql(path, "INSERT INTO status_history VALUES(0, 5000, x'', 0)");
  store.restart();
  store.send_record(0, {{3, 1}, 0, RecordKind::kBoot, 0, 0, 0, pack_key({1, 5})});
  store.commit();
  store.historian.reset();
  const std::vector<StoredRecord> records = read_all_records(path);
  for (const auto& [index, row_size] :
       {std::pair{"runs_by_key", 7}, {"gaps_by_site", 4}, {"status_history_by_time", 5}}) {
    flip_row_bits(index, row_size, [&](const fs::path& copy_path) {
      const fs::path restored_path = copy_path.string() + ".restored";
      EXPECT_NO_THROW({
        restore_store({restored_path, store.catalogue, derive_historian_keys({}, 2), copy_path});
        EXPECT_EQ(read_all_records(restored_path), records);
      });
      EXPECT_NO_THROW(back_up_and_report(copy_path, copy_path.string() + ".backup"));
      ASSERT_TRUE(start_historian(copy_path) || start_historian(copy_path));
      EXPECT_EQ(read_all_records(copy_path), records);
      Database repaired(copy_path, StoreAccess::kReadOnly);
      EXPECT_NO_THROW(verify_backup(repaired));
    });
  }
}

TEST_F(StoreDamage, P2AFlippedBitInARunLosesNoRecord) {
  remove(backup_path);
  store.restart();
  store.commit_readings(6, 7);
  store.commit_readings(8, 10);
  store.historian.reset();
  const std::vector<StoredRecord> records = read_all_records(path);
  int repair_count = 0;
  flip_row_bits("runs", 42, [&](const fs::path& copy_path) {
    if (Database copy(copy_path, StoreAccess::kReadOnly);
        query_integer(copy, "SELECT quick_check != 'ok' FROM pragma_quick_check(1)") != 0) {
      return;  // The historian sets it aside.
    }
    ++repair_count;
    try {
      back_up_and_report(copy_path, backup_path);
      EXPECT_TRUE(read_all_records(backup_path) == records);
    } catch (const std::runtime_error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("no backup was written"));
    }
    remove(backup_path);
    ASSERT_TRUE(start_historian(copy_path) || start_historian(copy_path));
    EXPECT_NO_THROW(EXPECT_TRUE(read_all_records(copy_path) == records));
    EXPECT_THAT(list_store_alarms(copy_path), IsEmpty());
  });
  EXPECT_GT(repair_count, 20);
}

TEST_F(StoreDamage, AFlippedBitInTheSchemaChangesNoAnswerAndStopsNoHistorian) {
  const auto flip_bit_in = [&](std::string_view text) {
    std::string bytes = read_text_file(path, 1 << 20);
    for (size_t offset = 0; (offset = bytes.find(text, offset)) != std::string::npos;) {
      bytes[offset] ^= 2;
    }
    write_text_file(path, bytes);
  };
  flip_bit_in("1000.0 AS depth_m");
  ASSERT_TRUE(start_historian(path));
  {
    Database database(path, StoreAccess::kReadOnly);
    EXPECT_EQ(query_integer(database, "SELECT round(depth_m * 1000) FROM levels"), 300);
  }
  flip_bit_in("until_ms INTEGER");
  ASSERT_TRUE(start_historian(path) || start_historian(path));
  EXPECT_THAT(list_store_alarms(path), ElementsAre("missing_history"));
  restore_store({path, store.catalogue, derive_historian_keys({}, 2), backup_path});
  EXPECT_EQ(count_levels(), 1);
}

TEST_F(StoreDamage, ADamagedDeploymentIdStopsNeitherTheHistorianNorAMerge) {
  for (const bool is_restored : {false, true}) {
    store.historian.reset();
    run_sql(path, "UPDATE store_state SET deployment_id = deployment_id + 64");
    if (is_restored) {
      EXPECT_THAT(restore_store({path, store.catalogue, derive_historian_keys({}, 2), backup_path}).warnings,
                  IsEmpty());
    }
    EXPECT_NO_THROW(store.restart());
    EXPECT_EQ(count_levels(), 1);
  }
  store.historian.reset();
  EXPECT_THROW(Historian(path, store.catalogue, {.keys = derive_historian_keys({.deployment_id = 64}, 2)}),
               InputError);
}

TEST_F(StoreDamage, ARunningHistorianFindsABitThatFlipsBehindItsCache) {
  store.restart();
  store.commit_full_scrub();
  run_sql(path, "PRAGMA wal_checkpoint(TRUNCATE)");
  store.commit_full_scrub();
  const size_t offset = read_text_file(path, 1 << 20).find("<b>gate");
  ASSERT_NE(offset, std::string::npos);
  std::fstream(path).seekp(static_cast<std::streamoff>(offset)).put('=');
  EXPECT_THROW(store.commit_full_scrub(), DamagedRowError);
  store.restart();
  EXPECT_EQ(HistorianReader(path).read_catalogue()[0].actuators, store.catalogue[0].actuators);
}

}  // namespace
}  // namespace stormmesh::test
