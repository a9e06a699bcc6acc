// P2: a controller's files belong to one site of one deployment.
#include "services/controller/state_directory.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "common/files.h"
#include "core/controller/controller.h"
#include "core/controller/uplink/spool.h"
#include "core/protocol/replica_frame.h"
#include "log/test_gateway.h"
#include "platform/support/text_file.h"
#include "services/controller/extended_disk.h"

namespace stormmesh::test {
namespace {

class StateDirectory : public testing::Test {
 protected:
  static ControllerConfig make_config(uint32_t deployment_id, SiteIndex site = 3) {
    ControllerConfig config{.program = {.deployment_id = deployment_id, .id = site},
                            .keys = derive_site_key_ring({.deployment_id = deployment_id}, site)};
    config.site.site = site;
    config.site.log = {1024, 32};
    return config;
  }

  void write_own_item(const ControllerConfig& config) const {
    FileDisk disk(log_path);
    ControllerStorage storage;
    ItemBuffer buffer;
    Spool(config.site, storage.reset(), disk)
        .append(add_item_tag(encode_absence(config.site.site, {}, buffer), config.keys));
  }

  TemporaryDirectory directory;
  std::filesystem::path log_path = directory.get_path() / kLogFileName;
};

TEST_F(StateDirectory, P2AnotherOwnersLogIsSetAsideUntilThatOwnerReturns) {
  claim_state_directory(directory.get_path(), make_config(1));
  write_text_file(log_path, "records");
  for (const ControllerConfig& other : {make_config(2), make_config(1, 4)}) {
    claim_state_directory(directory.get_path(), other);
    EXPECT_FALSE(exists(log_path));
    write_text_file(log_path, "other records");
    claim_state_directory(directory.get_path(), make_config(1));
    EXPECT_EQ(read_text_file(log_path, 100), "records");
  }
}

TEST_F(StateDirectory, P2ALogWithoutAnOwnerIsJudgedByItsTags) {
  write_own_item(make_config(1));
  claim_state_directory(directory.get_path(), make_config(1));
  EXPECT_TRUE(exists(log_path));
  write_text_file(directory.get_path() / "owner", "deployment-9-site-3 damaged\n");
  claim_state_directory(directory.get_path(), make_config(1));
  EXPECT_TRUE(exists(log_path));
  remove(directory.get_path() / "owner");
  claim_state_directory(directory.get_path(), make_config(2));
  EXPECT_FALSE(exists(log_path));
}

TEST_F(StateDirectory, P2AnUnreadableOwnerStopsNoBoot) {
  FileDisk(log_path).reserve(kSectorSize);
  create_directory(directory.get_path() / "owner");
  claim_state_directory(directory.get_path(), make_config(1));
  EXPECT_TRUE(exists(log_path));
}

// A buffer whose second page is inaccessible makes the kernel return a short count, as a bad page of the file
// does.
TEST_F(StateDirectory, P2AReadThatFailsAfterItsFirstPageIsNoEndOfTheFile) {
  const size_t page_size = getpagesize();
  FileDisk disk(log_path);
  ASSERT_TRUE(disk.reserve(2 * page_size));
  const std::shared_ptr<void> mapping = map_file(directory.get_path() / "buffer", 2 * page_size, true);
  const std::span buffer(static_cast<uint8_t*>(mapping.get()), 2 * page_size);
  ASSERT_EQ(mprotect(&buffer[page_size], page_size, PROT_NONE), 0);
  EXPECT_FALSE(disk.read(0, buffer));
}

TEST_F(StateDirectory, P2AReplicaMovesOutOfARingThatHasGrown) {
  SiteConfig site = make_config(1).site;
  FileDisk disk(log_path);
  const uint64_t old_offset = get_replica_offset(site.log);
  const std::array<uint8_t, 8> block_start{3, 0, 0, 0, 0, 0, 20, 1};
  disk.reserve(old_offset + uint64_t{kReplicaBlockCount} * kReplicaBlockSize);
  disk.write(old_offset, block_start);
  site.log.record_capacity *= 4;
  move_replica_behind_ring(disk, site);
  std::array<uint8_t, 8> bytes{};
  disk.read(get_replica_offset(site.log), bytes);
  EXPECT_EQ(bytes, block_start);
  disk.read(old_offset, bytes);
  EXPECT_EQ(bytes, (std::array<uint8_t, 8>{}));
}

TEST_F(StateDirectory, P2TheReplicasOfTwoHistoriansMoveOutOfARingThatHasGrown) {
  SiteConfig site = make_config(1).site;
  FileDisk disk(log_path);
  const auto get_offset = [&](uint8_t historian_index) {
    return get_replica_offset(site.log) + uint64_t{kReplicaStride} * historian_index * kReplicaBlockSize;
  };
  disk.reserve(get_offset(1) + uint64_t{kReplicaBlockCount} * kReplicaBlockSize);
  for (const uint8_t index : {0, 1}) {
    disk.write(get_offset(index), std::array<uint8_t, 8>{3, 0, 0, 0, 0, 0, 20, index});
  }
  site.log.record_capacity *= 4;
  for (int boot = 0; boot < 2; ++boot) {
    move_replica_behind_ring(disk, site);
    for (const uint8_t index : {0, 1}) {
      std::array<uint8_t, 8> bytes{};
      disk.read(get_offset(index), bytes);
      EXPECT_EQ(bytes, (std::array<uint8_t, 8>{3, 0, 0, 0, 0, 0, 20, index}));
    }
  }
}

TEST_F(StateDirectory, P2AWrappedSpoolGrowsWithItsItemsAndLeavesTheRingInPlace) {
  SiteConfig site = make_config(1).site;
  site.log.spool_capacity = 33;  // A later slot then lies in both files.
  const LogConfig file_layout = site.log;
  ControllerStorage storage;
  FileDisk log_disk(log_path);
  const std::array<uint8_t, 4> ring_bytes{1, 2, 3, 4};
  log_disk.write(get_log_offset(file_layout), ring_bytes);
  uint8_t first_value = 0;
  uint8_t next_value = 0;
  for (const uint32_t capacity : {33, 35, 50, 50, 130, 130}) {
    SCOPED_TRACE(capacity);
    site.log.spool_capacity = capacity;
    ExtendedDisk disk(log_disk, file_layout, site, directory.get_path() / kSpoolFileName);
    Spool spool(site, storage.reset(), disk);
    spool.recover();
    ASSERT_EQ(spool.get_count(), next_value - first_value);
    for (uint32_t index = 0; index < spool.get_count(); ++index) {
      SpoolBuffer buffer;
      ASSERT_TRUE(std::ranges::equal(spool.read(index, buffer),
                                     std::vector<uint8_t>(kMaxItemSize, first_value + index)));
    }
    const auto fill_spool = [&] {
      while (spool.append(std::vector<uint8_t>(kMaxItemSize, next_value))) {
        ++next_value;
      }
    };
    fill_spool();
    spool.release(7);
    first_value += 7;
    fill_spool();
    EXPECT_EQ(spool.get_count(), count_spool_slots(site.log));
    std::array<uint8_t, 4> bytes{};
    disk.read(get_log_offset(site.log), bytes);
    EXPECT_EQ(bytes, ring_bytes);
  }
}

TEST_F(StateDirectory, P2TheRingWorksWithoutTheFileOfTheAddedSpoolSlots) {
  SiteConfig site = make_config(1).site;
  const LogConfig file_layout = site.log;
  site.log.spool_capacity = 100;
  FileDisk log_disk(log_path);
  ExtendedDisk disk(log_disk, file_layout, site, directory.get_path() / "missing" / kSpoolFileName);
  ControllerStorage storage;
  EventLog log(site, storage.reset(), disk, 1);
  log.handle_sample({});
  EXPECT_TRUE(log.append({}) && log.commit());
  EXPECT_EQ(file_size(log_path), get_disk_size(file_layout));
}

TEST_F(StateDirectory, P2ARingThatGrowsAfterItsWrapHasTheNewSlotsFree) {
  SiteConfig site = make_config(1).site;
  ControllerStorage storage;
  FileDisk disk(log_path);
  EventLog log(site, storage.reset(), disk, 1);
  log.handle_sample({});
  for (int count = 1; count < 1200; ++count) {
    ASSERT_TRUE(log.append({}));
    if (count == 1000) {
      log.acknowledge(log.find_cursor_after({1, 900}));
      log.release_records({1, 900});
    }
  }
  ASSERT_TRUE(log.commit());
  site.log.record_capacity = 10'000;
  move_older_lap_to_end(log_path, site.log);
  disk = FileDisk(log_path);
  EventLog grown_log(site, storage.reset(), disk, 2);
  grown_log.handle_sample({});
  EXPECT_EQ(grown_log.get_backlog_count(), 301);
  EXPECT_EQ(grown_log.get_free_count(), 10'000 - 301);
}

}  // namespace
}  // namespace stormmesh::test
