// P1, P2: an unreadable part of a site's disk neither blocks a lockout's acknowledgement nor loses a record.
#include <gtest/gtest-spi.h>

#include "core/controller/invariant.h"
#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

class BadSector : public OrderFixture {
 protected:
  static constexpr uint32_t kCapacity = 1024;

  BadSector() : OrderFixture({kTarget + 1, make_chain_plan(kTarget + 1).links, {0}, 1, 256, kCapacity}) {}
  ~BadSector() override { take_invariant_failure(); }

  // Fills the ring more than once, and cuts the target off for its last records.
  void log_unsent_records() {
    target.command_probability = 0.5;
    while (target.log->get_last_key().sequence < kCapacity + 100) {
      network.run_for(600);
    }
    log_ten_unsent_records();
  }

  void log_ten_unsent_records() {
    target.is_cut_off = true;
    network.run_for(30);
    target.command_probability = 0;
    for (int index = 0; index < 10; ++index) {
      target.log->append(make_mode_record(network.now_ms, OperatingMode::kMesh));
    }
    target.log->commit();
    target.is_cut_off = false;
  }

  // An idle reading is logged every 900 s, and waits for the next batch if its frame is lost. So the newest
  // may still be on its way after `duration_s`.
  void expect_log_after(int64_t duration_s) {
    network.run_for(duration_s - 900);
    const RecordKey due_key = target.log->get_last_key();
    network.run_for(900);
    EXPECT_GE(network.read_records(kTarget).back().record.key, due_key);
  }

  void expect_complete_log() {
    ASSERT_TRUE(network.drain_logs(900));
    EXPECT_EQ(network.read_records(kTarget).back().record.key, target.log->get_last_key());
  }

  void expect_acknowledged_lockout(uint64_t unreadable_offset) {
    const RecordKey last_key = target.log->get_last_key();
    target.disk.unreadable_offset = unreadable_offset;
    target.boot();
    lock_out("crew");
    network.run_for(900);
    EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
    target.disk.unreadable_offset = UINT64_MAX;
    expect_log_after(1800);
    const std::vector<StoredRecord> records = network.read_records(kTarget);
    EXPECT_EQ(std::ranges::count_if(records,
                                    [&](const StoredRecord& stored) {
                                      return stored.record.key <= last_key &&
                                             stored.record.kind != RecordKind::kGap;
                                    }),
              last_key.sequence);
    expect_complete_log();
  }

  bool has_log_failure() {
    const SiteStatus status = HistorianReader(network.get_database_path()).read_statuses().at(kTarget);
    return (status.alarm_bits & get_alarm_bit(AlarmCode::kLogFailure)) != 0;
  }

  uint64_t get_record_offset(uint32_t sequence) const {
    return get_log_offset(target.config.log) + (sequence - 1) % kCapacity * kLogSlotSize;
  }
};

TEST_F(BadSector, AWrappedRingWithUnreadableCheckpointsIsFreedByAReceipt) {
  log_unsent_records();
  target.disk.unreadable_size = kSectorSize;
  std::fill_n(&target.disk.bytes[kSecondSuperblockOffset], kSectorSize, 0);
  expect_acknowledged_lockout(0);
}

TEST_F(BadSector, RecordsPassAnUnreadableOneWhichArrivesOnceItIsReadable) {
  log_unsent_records();
  expect_acknowledged_lockout(get_record_offset(target.log->get_last_key().sequence - 5));
}

TEST_F(BadSector, AnUnreadableLastRecordArrivesOnceItIsReadable) {
  log_unsent_records();
  target.synced_key = target.log->get_last_key();
  target.disk.unreadable_size = kSectorSize;  // Also over records of the older lap.
  expect_acknowledged_lockout(get_record_offset(target.synced_key.sequence - 1));
}

TEST_F(BadSector, AWrappedRingWithUnreadableCheckpointsLogsWithoutARoute) {
  log_unsent_records();
  target.is_cut_off = true;
  target.disk.unreadable_offset = 0;
  target.boot();
  network.run_for(600);
  EXPECT_TRUE(target.log->is_healthy());
}

TEST_F(BadSector, RecordsPassAnUnreadableStartOfTheSpool) {
  log_unsent_records();
  target.disk.unreadable_offset = kSpoolOffset;
  target.disk.unreadable_size = kSectorSize;
  target.boot();
  lock_out("crew");
  expect_log_after(3600);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
  expect_complete_log();
}

TEST_F(BadSector, ASpoolSectorThatFailsInServiceDelaysNoAcknowledgement) {
  network.loss = 0;
  network.run_for(1800);
  target.disk.unreadable_offset = kSpoolOffset;
  target.disk.unreadable_size = 7 * kSectorSize;
  lock_out("crew");
  network.run_for(600);
  EXPECT_TRUE(target.actuator.is_locked_out);
  EXPECT_EQ(read_states().at(0), OrderState::kAcknowledged);
  EXPECT_TRUE(has_log_failure());
}

TEST_F(BadSector, ARecordThatStaysUnreadableBecomesAGapAndTheLaterOnesArrive) {
  log_unsent_records();
  const uint32_t lost_sequence = target.log->get_last_key().sequence - 5;
  target.disk.unreadable_offset = get_record_offset(lost_sequence);
  expect_log_after(2 * 3600);
  expect_complete_log();
  const std::vector<StoredRecord> records = network.read_records(kTarget);
  ASSERT_EQ(records.size(), target.log->get_last_key().sequence);
  for (const StoredRecord& stored : records) {
    EXPECT_EQ(stored.record.kind == RecordKind::kGap, stored.record.key.sequence == lost_sequence);
  }
}

TEST_F(BadSector, ARecordThatHasBecomeAGapArrivesOnceItIsReadable) {
  log_unsent_records();
  const uint32_t sequence = target.log->get_last_key().sequence - 5;
  target.disk.unreadable_offset = get_record_offset(sequence);
  expect_log_after(2 * 3600);
  ASSERT_EQ(network.read_records(kTarget).at(sequence - 1).record.kind, RecordKind::kGap);
  target.disk.unreadable_offset = UINT64_MAX;
  expect_log_after(1800);
  expect_complete_log();
  EXPECT_EQ(network.read_records(kTarget).at(sequence - 1).record.kind, RecordKind::kMode);
}

// The parameter is the count of boots that still cannot read the record.
class GapAcrossBoots : public BadSector, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(, GapAcrossBoots, testing::Values(0, 2));

TEST_P(GapAcrossBoots, ARecordThatHasBecomeAGapArrivesOnceItIsReadable) {
  log_unsent_records();
  const uint32_t sequence = target.log->get_last_key().sequence - 5;
  target.disk.unreadable_offset = get_record_offset(sequence);
  expect_log_after(2 * 3600);
  for (int count = 0; count < GetParam(); ++count) {
    target.boot();
    expect_log_after(1800);
  }
  ASSERT_EQ(network.read_records(kTarget).at(sequence - 1).record.kind, RecordKind::kGap);
  target.disk.unreadable_offset = UINT64_MAX;
  // The second boot sends a duplicate.
  for (int count = 0; count < 2; ++count) {
    target.boot();
    expect_log_after(1800);
    EXPECT_EQ(network.read_records(kTarget).at(sequence - 1).record.kind, RecordKind::kMode);
    EXPECT_FALSE(target.log->has_hidden_slots());
  }
  expect_complete_log();
  EXPECT_THAT(HistorianReader(network.get_database_path()).read_conflicts(), IsEmpty());
}

TEST_F(BadSector, ABootResendsNothingOnceTheRingHasLappedARecordThatBecameAGap) {
  log_unsent_records();
  const uint32_t sequence = target.log->get_last_key().sequence - 5;
  target.disk.unreadable_offset = get_record_offset(sequence);
  expect_log_after(2 * 3600);
  target.command_probability = 0.5;
  while (target.log->get_last_key().sequence < sequence + kCapacity + 100) {
    network.run_for(600);
  }
  target.command_probability = 0;
  target.boot();
  expect_log_after(1800);
  EXPECT_FALSE(target.log->has_hidden_slots());
  expect_complete_log();
}

TEST_F(BadSector, AGapFromBeforeARebootDoesNotKeepALaterOne) {
  log_unsent_records();
  target.disk.second_unreadable_offset = get_record_offset(target.log->get_last_key().sequence - 5);
  expect_log_after(2 * 3600);
  const uint32_t first_epoch_record_count = target.log->get_last_key().sequence;
  target.boot();
  expect_log_after(1800);
  ASSERT_TRUE(target.log->has_hidden_slots());
  log_ten_unsent_records();
  const uint32_t index = first_epoch_record_count + target.log->get_last_key().sequence - 5;
  target.disk.unreadable_offset = get_record_offset(index);
  expect_log_after(2 * 3600);
  ASSERT_EQ(network.read_records(kTarget).at(index - 1).record.kind, RecordKind::kGap);
  target.disk.unreadable_offset = UINT64_MAX;
  expect_log_after(1800);
  EXPECT_EQ(network.read_records(kTarget).at(index - 1).record.kind, RecordKind::kMode);
}

TEST_F(BadSector, KnownBugASecondGapStaysWhileTheFirstIsUnreadable) {
  log_unsent_records();
  const uint32_t sequence = target.log->get_last_key().sequence - 3;
  target.disk.unreadable_offset = get_record_offset(sequence - 4);
  target.disk.second_unreadable_offset = get_record_offset(sequence);
  expect_log_after(4 * 3600);
  target.disk.second_unreadable_offset = UINT64_MAX;
  expect_log_after(1800);
  const RecordKind stored_kind = network.read_records(kTarget).at(sequence - 1).record.kind;
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(stored_kind, RecordKind::kGap), "stored_kind");
}

// The parameter is the index of the page.
class BadPage : public BadSector, public testing::WithParamInterface<uint64_t> {};

INSTANTIATE_TEST_SUITE_P(, BadPage, testing::Range<uint64_t>(0, 15));

TEST_P(BadPage, ItFailsInServiceAndTheLogStillLapsItsRingAndItsSpool) {
  ASSERT_LT(get_disk_size(target.config.log), 15 * kDiskPageSize);
  network.run_for(900);
  target.disk.fail_page(GetParam() * kDiskPageSize);
  target.command_probability = 1;
  for (int round = 0; round < 30 && target.log->get_last_key().sequence < 2 * kCapacity; ++round) {
    network.run_for(600);
  }
  target.command_probability = 0;
  target.boot();
  lock_out("crew");
  network.run_for(1800);
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
  const std::vector<StoredRecord> records = network.read_records(kTarget);
  EXPECT_GT(records.size(), 2 * kCapacity);
  EXPECT_EQ(records.back().record.key, target.log->get_last_key());
  for (size_t index = 0; index < 2 * kCapacity; ++index) {
    ASSERT_EQ(records.at(index).record.key, (RecordKey{1, static_cast<uint32_t>(index + 1)}));
    ASSERT_NE(records[index].record.kind, RecordKind::kGap);
  }
}

}  // namespace
}  // namespace stormmesh::test
