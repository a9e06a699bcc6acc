// P2: a spool finds its items again after a reboot.
#include "core/controller/uplink/spool.h"

#include <gmock/gmock.h>

#include <optional>
#include <vector>

#include "core/controller/event_log/disk_layout.h"
#include "log/test_disk.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;

class SpoolRecovery : public testing::Test {
 protected:
  SpoolRecovery() {
    config.log.spool_capacity = 4;
    disk.reserve(get_disk_size(config.log));
    boot();
  }

  void boot() { spool.emplace(config, storage.reset(), disk).recover(); }

  void append_items(const std::vector<uint8_t>& values) {
    for (const uint8_t& value : values) {
      ASSERT_TRUE(spool->append({&value, 1}));
    }
  }

  // 0 stands for an unreadable item.
  std::vector<uint8_t> read_items() const {
    std::vector<uint8_t> values;
    for (uint32_t index = spool->get_begin(); index < spool->get_end(); ++index) {
      SpoolBuffer buffer;
      values.push_back(spool->read(index, buffer).empty() ? 0 : buffer[0]);
    }
    return values;
  }

  SiteConfig config;
  TestDisk disk;
  ControllerStorage storage;
  std::optional<Spool> spool;
};

TEST_F(SpoolRecovery, P2KeepsTheItemsAfterAHoleOfAnyLength) {
  config.log.spool_capacity = 256;
  boot();
  append_items(std::vector<uint8_t>(200, 7));
  std::fill_n(&disk.bytes[kSpoolOffset + kSpoolSlotSize], 100 * kSpoolSlotSize, 0);
  boot();
  EXPECT_EQ(std::ranges::count(read_items(), 7), 100);
}

TEST_F(SpoolRecovery, P2ItemsPassOverAnyBadPageAndAreFoundAfterABoot) {
  config.log.spool_capacity = 256;
  for (uint64_t offset = 0; offset < get_log_offset(config.log); offset += kDiskPageSize) {
    SCOPED_TRACE(offset);
    disk = {};
    boot();
    disk.fail_page(offset);
    bool has_shown_bad_slot = false;
    for (int round = 0; round < 100; ++round) {
      spool->release(spool->get_end());
      append_items({1, 2, 3});
      has_shown_bad_slot |= spool->has_bad_slot();
      if (round % 10 == 9) {
        boot();
      }
      std::vector<uint8_t> values = read_items();
      std::erase(values, 0);
      ASSERT_THAT(values, ElementsAre(1, 2, 3));
    }
    EXPECT_TRUE(has_shown_bad_slot);
  }
}

TEST_F(SpoolRecovery, P2KeepsTheOrderOfItemsThatWrapAround) {
  append_items({1, 2, 3});
  spool->release(2);
  append_items({4, 5, 6});
  boot();
  EXPECT_THAT(read_items(), ElementsAre(3, 4, 5, 6));
}

TEST_F(SpoolRecovery, IgnoresTheOlderSlotsOfASpoolThatWasEmptied) {
  append_items({1, 2, 3});
  boot();
  spool->release(3);
  append_items({4});
  boot();
  EXPECT_THAT(read_items(), ElementsAre(4));
}

TEST_F(SpoolRecovery, P2ContainsOnlyTheItemsThatItStillHolds) {
  using Item = std::vector<uint8_t>;
  append_items({1, 2});
  boot();
  spool->release(1);
  EXPECT_FALSE(spool->contains(Item{1}, 0));
  EXPECT_TRUE(spool->contains(Item{2}, 0));
  EXPECT_FALSE(spool->contains(Item{2}, 2));
  EXPECT_FALSE(spool->contains(Item{3, 2}, 0));
}

TEST_F(SpoolRecovery, P2ADamagedSlotCostsOnlyItsOwnItem) {
  append_items({1, 2, 3, 4});
  disk.bytes[kSpoolOffset] ^= 1;
  disk.bytes[kSpoolOffset + 3 * kSpoolSlotSize] ^= 1;
  boot();
  EXPECT_THAT(read_items(), ElementsAre(0, 2, 3));
}

}  // namespace
}  // namespace stormmesh::test
