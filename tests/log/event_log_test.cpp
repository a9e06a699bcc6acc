// P2: the ring keeps every committed record through crashes, and never shows a hole without damage.
#include <gtest/gtest.h>

#include <algorithm>

#include "core/controller/event_log/disk_layout.h"
#include "log/test_disk.h"
#include "log/test_records.h"

namespace stormmesh::test {
namespace {

constexpr uint32_t kCapacity = 300;

class Log : public testing::Test {
 protected:
  Log() {
    config.log.record_capacity = kCapacity;
    boot();
  }

  void boot(RecordKey echoed_key = {}) {
    const ActuatorReading actuator{.last_key = echoed_key};
    log.emplace(config, storage.reset(), disk, ++epoch);
    log->handle_sample({.actuators = {&actuator, 1}});
  }

  void commit_records(uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      ASSERT_TRUE(log->append(draw_command_record(random, 5000)));
      ASSERT_TRUE(log->commit());
    }
  }

  // The first 200 records are released.
  void fill_new_disk(uint32_t record_count) {
    disk = {};
    epoch = 0;
    boot();
    commit_records(199);
    log->acknowledge(log->find_cursor_after({1, 200}));
    log->release_records({1, 200});
    commit_records(record_count - 200);
  }

  uint8_t* get_slot(uint32_t index) { return &disk.bytes[get_log_offset(config.log) + index * kLogSlotSize]; }

  SiteConfig config;
  TestDisk disk;
  Random random;
  uint32_t epoch = 0;
  ControllerStorage storage;
  std::optional<EventLog> log;
};

TEST_F(Log, P2EachBootStartsAnEpochThatNamesThePreviousKey) {
  commit_records(2);
  boot({1, 3});
  const Record record = read_log(*log).back();
  EXPECT_EQ(record.key, (RecordKey{2, 1}));
  EXPECT_EQ(record.kind, RecordKind::kBoot);
  EXPECT_EQ(unpack_key(record.amount), (RecordKey{1, 3}));
  EXPECT_EQ(record.detail, 0);
}

TEST_F(Log, AReplayStartsAfterAnUnreadableSlotInTheOlderHalfOfTheRing) {
  commit_records(kCapacity - 1);
  disk.unreadable_offset = get_log_offset(config.log) + 100 * kLogSlotSize;
  LogCursor cursor = log->find_replay_cursor();
  EXPECT_EQ(log->read_required_record(cursor).value_or(Record{}).key, (RecordKey{1, 102}));
  EXPECT_FALSE(take_invariant_failure());

  disk.unreadable_offset += 100 * kLogSlotSize;
  cursor = log->find_replay_cursor();
  while (log->read_required_record(cursor)) {
  }
  EXPECT_TRUE(take_invariant_failure());
}

TEST_F(Log, AReplayOfAWrappedRingReadsWholeSectors) {
  fill_new_disk(kCapacity + 100);
  disk.read_count = 0;
  LogCursor cursor = log->find_replay_cursor();
  SectorBuffer buffer;
  uint32_t record_count = 0;
  while (log->read_required_record(cursor, &buffer)) {
    ++record_count;
  }
  EXPECT_GE(record_count, kCapacity - 32);
  EXPECT_EQ(cursor.previous_key, log->get_last_key());
  EXPECT_LE(disk.read_count, 3 * kCapacity * kLogSlotSize / kSectorSize);
}

TEST_F(Log, P2ABootAppendsAfterUnreadableSlotsAtTheEndAndLosesNoRecord) {
  constexpr uint32_t kSectorSlotCount = kSectorSize / kLogSlotSize;
  for (uint32_t record_count = kCapacity - 20; record_count < kCapacity + 40; ++record_count) {
    SCOPED_TRACE(record_count);
    fill_new_disk(record_count);
    disk.unreadable_offset =
        get_log_offset(config.log) + record_count % kCapacity / kSectorSlotCount * kSectorSize;
    disk.unreadable_size = kSectorSize;
    boot();
    EXPECT_FALSE(log->is_recovered());
    for (int sample_index = 0; sample_index < 5; ++sample_index) {
      log->handle_sample({});
    }
    EXPECT_TRUE(log->has_lost_records());
    commit_records(3);

    disk.unreadable_offset = UINT64_MAX;
    boot();
    LogCursor cursor = log->get_acknowledged_cursor();
    for (uint32_t sequence = 201; sequence <= record_count; ++sequence) {
      ASSERT_EQ(log->read_next(cursor).value_or(Record{}).key, (RecordKey{1, sequence}));
    }
    ASSERT_EQ(log->read_next(cursor).value_or(Record{}).key, (RecordKey{2, 1}));
  }
}

TEST_F(Log, P2ACommitPassesOverBadSlotsWhoseOlderRecordsHideNoLaterOne) {
  for (uint32_t record_count = kCapacity - 40; record_count < kCapacity + 40; ++record_count) {
    SCOPED_TRACE(record_count);
    fill_new_disk(record_count);
    disk.unreadable_offset = get_log_offset(config.log) + (record_count + 5) % kCapacity * kLogSlotSize;
    disk.unreadable_size = kSectorSize;
    disk.fails_unreadable_writes = true;
    for (int count = 0; count < 10; ++count) {
      ASSERT_TRUE(log->append({}));
    }
    ASSERT_TRUE(log->commit());
    EXPECT_TRUE(log->has_bad_sector());

    disk.unreadable_offset = UINT64_MAX;
    boot();
    EXPECT_FALSE(log->has_lost_records());
    LogCursor cursor = log->get_acknowledged_cursor();
    for (uint32_t sequence = 201; sequence <= record_count + 10; ++sequence) {
      ASSERT_EQ(log->read_next(cursor).value_or(Record{}).key, (RecordKey{1, sequence}));
    }
  }
}

TEST_F(Log, P2ARingLapsAnyPageThatFailsOnlyWrites) {
  config.log.record_capacity = 1000;
  const uint64_t ring_offset = get_log_offset(config.log);
  for (uint64_t page_index = 0; page_index < 16; ++page_index) {
    SCOPED_TRACE(page_index);
    disk = {};
    boot();
    disk.unwritable_page_offset = (ring_offset / 4096 + 1 + page_index / 2) * 4096;
    disk.caches_unwritable_page = page_index % 2 == 1;
    std::vector<RecordKey> keys;
    for (int round = 0; round < 500; ++round) {
      for (uint32_t count = 1 + random.draw_index(10); count > 0; --count) {
        keys.push_back(log->append({.kind = RecordKind::kMode}).value());
      }
      ASSERT_TRUE(log->commit());
      if (random.draw_bool(0.3)) {
        boot();
        ASSERT_FALSE(log->has_lost_records());
      }
      if (round % 10 == 9) {
        std::vector<RecordKey> read_keys;
        LogCursor cursor = log->get_acknowledged_cursor();
        while (const std::optional<Record> record = log->read_next(cursor)) {
          if (record->kind == RecordKind::kMode) {
            read_keys.push_back(record->key);
          }
        }
        ASSERT_EQ(read_keys, std::exchange(keys, {})) << round;
        log->acknowledge(cursor);
        log->release_records(cursor.previous_key);
      }
    }
  }
}

TEST_F(Log, P2AnEchoedKeyExposesARollback) {
  boot({1, 2});
  EXPECT_EQ(read_log(*log).back().detail, 1);
}

TEST_F(Log, OneSyncCoversAGroupAndAnIdleCommitNeedsNone) {
  disk.sync_count = 0;
  for (int count = 0; count < 10; ++count) {
    log->append(make_mode_record(0, OperatingMode::kMesh));
  }
  EXPECT_TRUE(log->commit());
  EXPECT_TRUE(log->commit());
  EXPECT_EQ(disk.sync_count, 1);
}

TEST_F(Log, P2AFullRingRefusesRecordsUntilAReceiptReleasesSome) {
  commit_records(kCapacity - 1);
  EXPECT_FALSE(log->append({}));
  EXPECT_FALSE(log->is_healthy());
  boot();
  EXPECT_FALSE(log->commit());
  EXPECT_EQ(read_log(*log).size(), kCapacity);
  log->acknowledge(log->find_cursor_after({1, 5}));
  EXPECT_EQ(log->get_free_count(), 0);
  log->release_records({1, 5});
  log->handle_sample({});
  commit_records(4);
  EXPECT_FALSE(log->append({}));
  EXPECT_EQ(read_log(*log).front().key, (RecordKey{1, 6}));
}

TEST_F(Log, P2AFailedSyncIsReportedAndRetried) {
  disk.is_sync_failing = true;
  const std::optional<RecordKey> key = log->append(draw_command_record(random, 0));
  EXPECT_FALSE(log->commit());
  EXPECT_FALSE(log->is_healthy());
  EXPECT_LT(log->get_last_key(), key);
  disk.lose_power(random);
  disk.is_sync_failing = false;
  EXPECT_TRUE(log->commit());
  EXPECT_TRUE(log->is_healthy());
  EXPECT_EQ(read_log(*log).back().key, key);
}

TEST_F(Log, P2AFullDiskStopsOnlyALogThatIsNotYetAllocated) {
  disk.is_full = true;
  boot();
  commit_records(100);
  disk.bytes.clear();
  boot();
  EXPECT_FALSE(log->is_healthy());
  EXPECT_FALSE(log->append({}));
  disk.is_full = false;
  log->handle_sample({});
  EXPECT_TRUE(log->is_healthy());
}

TEST_F(Log, P2AnyFlippedBitIsCorrected) {
  commit_records(2);
  const std::vector<Record> expected = read_log(*log);
  for (size_t bit = 0; bit < 8 * kLogSlotSize; ++bit) {
    get_slot(1)[bit / 8] ^= 1U << (bit % 8);
    EXPECT_EQ(read_log(*log), expected);
    get_slot(1)[bit / 8] ^= 1U << (bit % 8);
  }
}

TEST_F(Log, P2RecordsAfterADestroyedPageAreRecovered) {
  commit_records(199);
  std::fill_n(get_slot(10), 4096, 0xA5);
  boot();
  EXPECT_EQ(read_log(*log).size(), 200 - 128 + 1);
  EXPECT_EQ(unpack_key(read_log(*log).back().amount), (RecordKey{1, 200}));
}

TEST_F(Log, P2RecordsOnBothSidesOfAHoleOfAnyLengthAreRecovered) {
  config.log.record_capacity = 2000;
  boot();
  commit_records(1498);
  std::fill_n(get_slot(16), 1024 * kLogSlotSize, 0);
  boot();
  EXPECT_EQ(read_log(*log).size(), 1500 - 1024 + 1);
}

TEST_F(Log, P2AWrappedRingGrowsWithItsRecords) {
  commit_records(199);
  log->acknowledge(log->find_cursor_after({1, 150}));
  log->release_records({1, 150});
  commit_records(200);
  std::vector<Record> records = read_log(*log);
  config.log.record_capacity = 10 * kCapacity;
  boot();
  records.push_back(read_log(*log).back());
  const std::vector<Record> grown_records = read_log(*log);
  ASSERT_GE(grown_records.size(), 251);
  EXPECT_TRUE(std::equal(records.end() - 251, records.end(), grown_records.end() - 251));
  log->acknowledge(log->find_cursor_after(log->get_last_key()));
  log->release_records(log->get_last_key());
  commit_records(10 * kCapacity);
}

TEST_F(Log, TheAcknowledgedCursorSurvivesARestart) {
  commit_records(20);
  log->acknowledge(log->find_cursor_after({1, 15}));
  boot();
  EXPECT_EQ(log->get_backlog_count(), 7);
}

TEST_F(Log, P2RandomPowerLossKeepsEveryCommittedRecordAndLeavesNoHole) {
  std::vector<Record> committed;
  RecordKey acknowledged_key;
  for (int round = 0; round < 6000; ++round) {
    SCOPED_TRACE(round);
    disk.is_sync_failing = random.draw_bool(0.3);
    std::vector<Record> group;
    for (uint32_t count = random.draw_index(40); count > 0; --count) {
      Record record = draw_command_record(random, round);
      if (const std::optional<RecordKey> key = log->append(record)) {
        record.key = *key;
        group.push_back(record);
      }
    }
    if (log->commit()) {
      committed.insert(committed.end(), group.begin(), group.end());
    }
    if (!committed.empty() && random.draw_bool(0.3)) {
      acknowledged_key = committed[random.draw_index(committed.size())].key;
      log->acknowledge(log->find_cursor_after(acknowledged_key));
      log->release_records(acknowledged_key);
      std::erase_if(committed, [&](const Record& record) { return record.key <= acknowledged_key; });
    }
    if (std::exchange(disk.is_sync_failing, false) || random.draw_bool(0.1)) {
      disk.lose_power(random);
      boot();
    }
    std::vector<Record> records = read_log(*log);
    std::erase_if(records, [&](const Record& record) { return record.key <= acknowledged_key; });
    RecordKey previous_key = acknowledged_key;
    for (const Record& record : records) {
      ASSERT_TRUE(record.key == get_next_key(previous_key) ||
                  (record.kind == RecordKind::kBoot && unpack_key(record.amount) == previous_key))
          << testing::PrintToString(record) << " after " << testing::PrintToString(previous_key);
      previous_key = record.key;
    }
    for (const Record& record : committed) {
      const auto found = std::ranges::lower_bound(records, record.key, {}, &Record::key);
      ASSERT_TRUE(found != records.end() && *found == record) << testing::PrintToString(record);
    }
    // Records whose commit failed are acknowledged too, or they would fill the ring.
    if (committed.empty() && !records.empty()) {
      acknowledged_key = records.back().key;
      log->acknowledge(log->find_cursor_after(acknowledged_key));
      log->release_records(acknowledged_key);
    }
  }
  EXPECT_GT(epoch, 1000);
}

}  // namespace
}  // namespace stormmesh::test
