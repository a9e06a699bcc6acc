// P1, P2: the superblock survives the failure of either of its pages, and never returns a stale entry.
#include "core/controller/event_log/superblock.h"

#include <gtest/gtest.h>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/invariant.h"
#include "core/protocol/checksum.h"
#include "log/test_disk.h"

namespace stormmesh::test {
namespace {

class Superblock : public testing::Test {
 protected:
  static constexpr uint32_t kSeed = 7;
  static constexpr uint64_t kLogOffset = get_log_offset({.spool_capacity = 128});
  static constexpr std::array<uint64_t, 2> kCopyOffsets{0, kSecondSuperblockOffset};
  using Entry = std::array<uint8_t, kChecksumSize + 1>;

  ~Superblock() override { take_invariant_failure(); }

  bool write_value(uint8_t value) {
    Entry entry{0, 0, 0, 0, value};
    return write_superblock_entry(disk, kCalibrationOffset, entry, kSeed);
  }

  // 0 if the entry is empty, and -1 if it is unreadable.
  int read_value() {
    Entry entry{};
    const EntryState state = read_superblock_entry(disk, kCalibrationOffset, entry, kSeed);
    EXPECT_EQ(take_invariant_failure().has_value(), state == EntryState::kUnreadable);
    return state == EntryState::kIntact ? entry.back() : -int{state == EntryState::kUnreadable};
  }

  void write_older_disk(uint8_t value) {
    disk = {};
    Entry entry{0, 0, 0, 0, value};
    seal_block(entry, kSeed);
    disk.write(kCalibrationOffset, entry);
    disk.write(kSpoolOffset, std::vector<uint8_t>(kLogOffset - kSpoolOffset, 0xA5));
    disk.sync();
  }

  TestDisk disk;
};

TEST_F(Superblock, AnOlderDiskGainsItsSecondCopyAtItsFirstBoot) {
  write_older_disk(5);
  disk.fail_page(0);
  EXPECT_FALSE(repair_superblock(disk, kLogOffset));
  EXPECT_FALSE(write_value(6));
  EXPECT_EQ(read_value(), -1);
  disk.unreadable_offset = UINT64_MAX;
  EXPECT_EQ(read_value(), 5);
  EXPECT_TRUE(repair_superblock(disk, kLogOffset));
  EXPECT_EQ(disk.bytes.size(), kLogOffset);
  disk.fail_page(0);
  EXPECT_EQ(read_value(), 5);
}

TEST_F(Superblock, APowerCutDuringThatBootLosesNoEntry) {
  Random random(1);
  for (int round = 0; round < 200; ++round) {
    write_older_disk(5);
    disk.is_sync_failing = random.draw_bool(0.5);
    repair_superblock(disk, kLogOffset);
    disk.lose_power(random);
    disk.is_sync_failing = false;
    ASSERT_EQ(read_value(), 5);
    ASSERT_TRUE(repair_superblock(disk, kLogOffset));
    disk.fail_page(0);
    ASSERT_EQ(read_value(), 5);
  }
}

TEST_F(Superblock, ACopyThatMissedAWriteIsNotReadUntilABootHasRepairedIt) {
  for (const size_t index : {0, 1}) {
    SCOPED_TRACE(index);
    disk = {};
    ASSERT_TRUE(repair_superblock(disk, kLogOffset) && write_value(1));
    disk.fail_page(kCopyOffsets[index]);
    EXPECT_EQ(read_value(), 1);
    EXPECT_TRUE(write_value(2));
    EXPECT_FALSE(repair_superblock(disk, kLogOffset));
    disk.unreadable_offset = UINT64_MAX;
    EXPECT_EQ(read_value(), 2);
    EXPECT_TRUE(repair_superblock(disk, kLogOffset));
    disk.fail_page(kCopyOffsets[1 - index]);
    EXPECT_EQ(read_value(), 2);
  }
}

TEST_F(Superblock, AFlippedBitInEitherCopyCostsNoEntry) {
  ASSERT_TRUE(repair_superblock(disk, kLogOffset) && write_value(1));
  const TestDisk intact_disk = disk;
  for (const uint64_t copy_offset : kCopyOffsets) {
    for (uint64_t offset = 0; offset < kSectorSize; ++offset) {
      disk = intact_disk;
      disk.bytes[copy_offset + offset] ^= 1;
      ASSERT_EQ(read_value(), 1) << copy_offset + offset;
    }
  }
}

TEST_F(Superblock, ItWritesNothingIntoTheRingBehindASmallSpool) {
  ASSERT_TRUE(repair_superblock(disk, get_log_offset({.spool_capacity = 32})) && write_value(1));
  EXPECT_EQ(read_value(), 1);
  EXPECT_LE(disk.bytes.size(), kSectorSize);
}

}  // namespace
}  // namespace stormmesh::test
