// P2: no epoch is used twice.
#include "core/node/boot_sequencer.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <array>
#include <set>

#include "core/protocol/clock_epochs.h"
#include "log/test_disk.h"
#include "simulation/harness/site_disk.h"

namespace stormmesh {
namespace {

using Blocker = BootSequencer::Blocker;

constexpr Duration kDay{86'400'000};

class BootSequencerTest : public testing::Test, public BootCounter {
 protected:
  bool has_boot_counter() override { return plc_count.has_value(); }
  std::optional<uint32_t> read_last_epoch() override {
    return is_plc_silent ? std::nullopt : std::optional(plc_count.value_or(0));
  }
  std::optional<BootState> start_boot(uint32_t last_epoch) override {
    if (!plc_count) {
      return BootState{last_epoch + 1};
    }
    plc_count = std::max(*plc_count, last_epoch) + 1;
    return BootState{*plc_count};
  }

  // 0 if the site does not boot.
  uint32_t try_boot(BootSequencer& sequencer, Duration uptime) {
    return sequencer.try_boot(uptime, wall_ms, *this).value_or(BootState{}).epoch;
  }

  // Starts a process. The historian answers `highest_epoch`, if there is one and the site asks.
  uint32_t boot_site(std::optional<uint32_t> highest_epoch, Disk& site_disk) {
    BootSequencer& sequencer = process.emplace(site_disk, 0);
    if (const uint32_t epoch = try_boot(sequencer, {}); epoch != 0) {
      return epoch;
    }
    if (highest_epoch && sequencer.take_request({})) {
      sequencer.handle_answer({*highest_epoch});
    }
    return try_boot(sequencer, kDay);
  }

  MemoryMedium disk;
  std::optional<uint32_t> plc_count;
  bool is_plc_silent = false;
  int64_t wall_ms = kDay.count();
  std::optional<BootSequencer> process;
};

TEST_F(BootSequencerTest, ADiskAndAPlcThatAgreeDoNotWaitForTheHistorian) {
  plc_count = 4;
  BootSequencer(disk, 0).set_last_epoch(4);
  BootSequencer sequencer(disk, 0);
  EXPECT_EQ(try_boot(sequencer, {}), 5U);
  EXPECT_EQ(sequencer.take_request({}).value_or(EpochRequest{}).running_epoch, 5U);
  EXPECT_FALSE(sequencer.handle_answer({5}));
}

// Until it boots, the site relays nothing and raises no `plc_failure`.
TEST_F(BootSequencerTest, KnownBugASiteBootsWhileItsPlcIsSilent) {
  plc_count = 4;
  BootSequencer(disk, 0).set_last_epoch(4);
  is_plc_silent = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(boot_site(4, disk), 5U), "boot_site");
  EXPECT_EQ(process->get_blocker(), Blocker::kIoModule);
}

TEST_F(BootSequencerTest, P2ANewDiskExceedsTheEpochsThatItsPlcLacks) {
  for (const uint32_t count : {0U, 3U}) {
    disk.erase();
    plc_count = count;
    EXPECT_EQ(boot_site(count + 1, disk), count + 2);
  }
}

TEST_F(BootSequencerTest, P2AnUnreadableCountDelaysTheBoot) {
  test::TestDisk failing_disk;
  BootSequencer(failing_disk, 0).set_last_epoch(6);
  failing_disk.unreadable_offset = 0;
  failing_disk.unreadable_size = failing_disk.bytes.size();
  plc_count = 0;
  EXPECT_EQ(boot_site(4, failing_disk), 0U);
  EXPECT_EQ(process->get_blocker(), Blocker::kCounterDisk);
  failing_disk.unreadable_offset = UINT64_MAX;
  try_boot(*process, 2 * kDay);
  process->handle_answer({4});
  EXPECT_EQ(try_boot(*process, 2 * kDay), 7U);
}

TEST_F(BootSequencerTest, P2OneBadPageNeitherDelaysABootNorRepeatsAnEpoch) {
  for (const uint64_t offset : {0, 4096}) {
    test::TestDisk failing_disk;
    BootSequencer(failing_disk, 0).set_last_epoch(6);
    failing_disk.fail_page(offset);
    for (const uint32_t expected_epoch : {7, 8}) {
      plc_count = 0;
      EXPECT_EQ(boot_site(4, failing_disk), expected_epoch);
    }
  }
}

TEST_F(BootSequencerTest, P2TheClockOnlyRaisesAnUnconfirmedCount) {
  BootSequencer(disk, 0).set_last_epoch(6);
  uint32_t last_epoch = boot_site(std::nullopt, disk);
  EXPECT_GE(last_epoch, kFirstClockEpoch + kDay.count() / 1000) << "a disk that may be old";
  for (const int64_t earlier_ms : {kDay.count(), int64_t{1000}, int64_t{-1}}) {
    wall_ms = earlier_ms;
    const uint32_t epoch = boot_site(std::nullopt, disk);
    EXPECT_GT(epoch, std::exchange(last_epoch, epoch)) << earlier_ms;
  }
}

TEST_F(BootSequencerTest, P2ASiteWithoutACountWaitsForTheHistorianWhateverItsClock) {
  for (const int64_t clock_ms : {int64_t{-1}, kDay.count()}) {
    for (const std::optional<uint32_t> new_plc_count : {std::optional(0U), std::optional<uint32_t>()}) {
      disk.erase();
      plc_count = new_plc_count;
      wall_ms = clock_ms;
      EXPECT_EQ(boot_site(std::nullopt, disk), 0U);
      EXPECT_EQ(process->get_blocker(), Blocker::kHistorian);
      EXPECT_TRUE(process->take_request(kDay).value_or(EpochRequest{}).needs_epoch);
      process->handle_answer({3, true});
      EXPECT_EQ(try_boot(*process, kDay), 4U);
      EXPECT_FALSE(process->handle_answer({kFirstClockEpoch, true})) << "the answer to a repeated request";
    }
  }
}

TEST_F(BootSequencerTest, P2EachBootHasOneIdThatIsNotFromTheClock) {
  std::set<int64_t> boot_ids;
  for (const uint64_t seed : {100, 200}) {
    disk.erase();
    BootSequencer sequencer(disk, seed);
    for (const Duration uptime : {kDay, 2 * kDay}) {
      EXPECT_EQ(try_boot(sequencer, uptime), 0U);
      const int64_t boot_id = sequencer.take_request(uptime).value_or(EpochRequest{}).boot_id;
      sequencer.handle_answer({3});
      EXPECT_NE(try_boot(sequencer, uptime), 0U);
      EXPECT_EQ(sequencer.take_request(uptime).value_or(EpochRequest{}).boot_id, boot_id);
      boot_ids.insert(boot_id);
    }
  }
  EXPECT_EQ(boot_ids.size(), 4);
}

TEST_F(BootSequencerTest, TheOperatorsEpochConfirmsOnlyANewDisk) {
  for (const uint32_t expected_epoch : {5U, 0U}) {
    BootSequencer sequencer(disk, 0);
    sequencer.set_last_epoch(4);
    EXPECT_EQ(try_boot(sequencer, {}), expected_epoch);
  }
}

TEST_F(BootSequencerTest, ACountOfTheFirstFormatIsRead) {
  disk.write(0, std::array<uint8_t, 4>{6});
  EXPECT_EQ(boot_site(2, disk), 7U);
}

TEST_F(BootSequencerTest, P2ARunningBootIsReplacedWheneverAHigherEpochShows) {
  EXPECT_EQ(boot_site(6, disk), 7U);
  EXPECT_FALSE(process->handle_answer({7}));
  EXPECT_TRUE(process->take_request(2 * kDay));
  EXPECT_TRUE(process->handle_answer({9}));
  EXPECT_EQ(boot_site(0, disk), 10U);
}

TEST_F(BootSequencerTest, NoLostTornFlippedOrOldCountRepeatsAnEpoch) {
  Random random(1);
  uint32_t highest_epoch = 0;
  int boot_count = 0;
  std::vector<uint8_t> old_bytes(4096 + 12);
  for (int round = 0; round < 20'000; ++round) {
    wall_ms += 10'000;
    SiteDisk cached_disk(disk);
    cached_disk.set_crash_step(random.draw_bool(0.2) ? std::optional(CrashStep::kBeforeSync) : std::nullopt);
    const std::optional<uint32_t> answer =
        random.draw_bool(0.5) ? std::optional(highest_epoch) : std::nullopt;
    if (const uint32_t epoch = boot_site(answer, cached_disk); epoch != 0) {
      ASSERT_GT(epoch, std::exchange(highest_epoch, epoch)) << "round " << round;
      ++boot_count;
    }
    cached_disk.lose_power(random);
    if (random.draw_bool(0.1)) {
      disk.erase();
    } else if (random.draw_bool(0.1)) {
      flip_random_bit(disk, random);
    } else if (random.draw_bool(0.1)) {
      disk.read(0, old_bytes);
    } else if (random.draw_bool(0.1)) {
      disk.write(0, old_bytes);
    }
  }
  EXPECT_GT(boot_count, 10'000);
}

}  // namespace
}  // namespace stormmesh
