// P1: a boot never takes a failed read of its disk for state that was not stored.

#include "core/controller/event_log/disk_layout.h"
#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

class FailedReadTest : public StationTest {
 protected:
  static constexpr uint32_t kSpoolCapacityWithSecondSuperblock = 128;

  void start_station(uint32_t spool_capacity = 4) {
    medium.erase();
    create_station();
    config.log.record_capacity = 512;
    config.log.spool_capacity = spool_capacity;
    store_override(0, 0);
    boot_controller();
    run_for(60s);
  }

  // Replaces a boot when a host would.
  void run_with_reboots(Duration duration) {
    const Instant end = plc->read_time() + duration;
    do {
      boot_controller();
    } while (run_until(end - plc->read_time(), [&] { return needs_reboot(); }));
  }

  // Starts a burst of failures at each read of the boot between `prepare_state` and `check_state`.
  void fail_each_read(const std::function<void()>& prepare_state, const std::function<void()>& check_state) {
    for (const int failure_count : {1, 3, 12}) {
      int read_count = 1;
      for (int first_index = 0; first_index < read_count && !HasFailure(); ++first_index) {
        SCOPED_TRACE(testing::Message() << failure_count << " failures from read " << first_index);
        start_station();
        prepare_state();
        read_count = 0;
        is_read_failing = [&](uint64_t, size_t) {
          const int index = read_count++;
          return index >= first_index && index < first_index + failure_count;
        };
        run_with_reboots(600s);
        is_read_failing = nullptr;
        check_state();
      }
      EXPECT_GT(read_count, 30);
    }
  }

  void give_order(Order order) {
    execute_order(order);
    ASSERT_EQ(plc->pumps[0].is_locked_out, order.action == OrderAction::kLockout);
  }

  void lose_lockout_with_plc() {
    give_order({.id = 2, .action = OrderAction::kLockout});
    plc->pumps[0] = {};
    plc->restart_program();
  }

  void fail_sector(uint64_t sector_offset, uint64_t failed_size = kSectorSize) {
    is_read_failing = [=](uint64_t offset, size_t size) {
      return offset < sector_offset + failed_size && offset + size > sector_offset;
    };
  }

  // Leaves a lockout in the ring's first sector and its release in the second.
  void log_released_lockout() {
    start_station();
    give_order({.id = 2, .action = OrderAction::kLockout});
    run_with_reboots(30s);
    give_order({.id = 3, .action = OrderAction::kRelease, .target_id = 2});
  }

  void boot_without_release_and_registers() {
    plc->pumps[0] = {};
    fail_sector(get_log_offset(config.log) + kSectorSize);
    run_with_reboots(90s);
  }

  // Boots with the sector unreadable. The site must serve lockouts and nothing else until it is readable.
  void expect_only_lockouts_are_served(uint64_t sector_offset) {
    const TestPlc::Pump& pump = plc->pumps[0];
    std::array<std::array<uint8_t, kSectorSize>, 2> sectors{};
    medium.read(sector_offset, sectors[0]);
    fail_sector(sector_offset);
    uplink_frame_count = 0;
    boot_controller();
    EXPECT_FALSE(run_until(600s, [&] { return needs_reboot(); }));
    EXPECT_GT(uplink_frame_count, 0);
    give_order({.id = 4, .action = OrderAction::kLockout});
    give_order({.id = 5, .action = OrderAction::kRelease, .target_id = 4});
    give_order({.id = 6, .action = OrderAction::kOverride, .duration_ms = 3'600'000});
    EXPECT_FALSE(pump.is_driven);
    EXPECT_NE(pump.orders.override_id, 6);
    medium.read(sector_offset, sectors[1]);
    EXPECT_EQ(sectors[0], sectors[1]);

    is_read_failing = nullptr;
    EXPECT_THAT(list_alarm_changes(AlarmCode::kInternalError), testing::ElementsAre(1));
    EXPECT_TRUE(run_until(125s, [&] { return needs_reboot(); }));
    store_override(0, 0);
    run_with_reboots(60s);
    EXPECT_TRUE(pump.is_driven);
  }
};

TEST_F(FailedReadTest, ALockoutThatThePlcLostIsRestored) {
  fail_each_read([&] { lose_lockout_with_plc(); }, [&] { EXPECT_TRUE(plc->pumps[0].is_locked_out); });
}

TEST_F(FailedReadTest, ALockoutThatHasEndedIsNotRestored) {
  fail_each_read(
      [&] {
        give_order({.id = 2, .action = OrderAction::kLockout});
        give_order({.id = 3, .action = OrderAction::kRelease, .target_id = 2});
      },
      [&] { EXPECT_FALSE(plc->pumps[0].is_locked_out); });
}

TEST_F(FailedReadTest, StartsBeforeAPowerCutStillCount) {
  fail_each_read(
      [&] {
        request_starts(4);
        store_override(0, 0);
        plc->restart_program();
      },
      [&] {
        request_starts(4);
        EXPECT_EQ(plc->pumps[0].start_count, 6);
      });
}

TEST_F(FailedReadTest, AFrozenLevelStaysSuspect) {
  RecordKey last_key;
  fail_each_read(
      [&] {
        plc->frozen_level_m = 1;
        run_for(200s);
        last_key = plc->pumps[0].status.last_key;
      },
      [&] { EXPECT_EQ(plc->pumps[0].status.last_key, last_key); });
}

TEST_F(FailedReadTest, ABadSectorInTheSpoolOrTheUnusedRingStopsNoControl) {
  for (const bool is_in_spool : {true, false}) {
    start_station();
    lose_lockout_with_plc();
    fail_sector(is_in_spool ? kSpoolOffset : get_disk_size(config.log) - kSectorSize);
    run_with_reboots(60s);
    EXPECT_TRUE(plc->pumps[0].is_locked_out) << is_in_spool;
  }
}

TEST_F(FailedReadTest, ALockoutLatchesDespiteABadFirstSector) {
  start_station();
  lose_lockout_with_plc();
  fail_sector(0);
  run_with_reboots(30s);
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
}

TEST_F(FailedReadTest, ALockoutIsRestoredFromEitherSideOfABadSector) {
  for (const bool is_lockout_first : {true, false}) {
    start_station();
    if (!is_lockout_first) {
      request_starts(4);
    }
    give_order({.id = 2, .action = OrderAction::kLockout});
    for (int index = 0; index < 8 && is_lockout_first; ++index) {
      run_with_reboots(30s);
    }
    plc->pumps[0] = {};
    plc->restart_program();
    fail_sector(get_log_offset(config.log) + (is_lockout_first ? 2 * kSectorSize : 0));
    run_with_reboots(90s);
    EXPECT_TRUE(plc->pumps[0].is_locked_out) << is_lockout_first;
    is_read_failing = nullptr;
    EXPECT_THAT(list_alarm_changes(AlarmCode::kInternalError), testing::ElementsAre(1));
  }
}

TEST_F(FailedReadTest, ALockoutThatThePlcLostReturnsOnceItsSectorIsReadable) {
  // The boots move the lockout's records across the sectors.
  for (int boot_count = 0; boot_count < 8; ++boot_count) {
    for (uint64_t sector = 0; sector < 4; ++sector) {
      start_station();
      give_order({.id = 2, .action = OrderAction::kOverride, .duration_ms = 3'600'000});
      for (int index = 0; index < boot_count; ++index) {
        run_with_reboots(30s);
      }
      give_order({.id = 3, .action = OrderAction::kLockout});
      plc->pumps[0].orders = {};
      fail_sector(get_log_offset(config.log) + sector * kSectorSize);
      run_with_reboots(70s);
      is_read_failing = nullptr;
      run_with_reboots(90s);
      EXPECT_TRUE(plc->pumps[0].is_locked_out) << boot_count << " boots, sector " << sector;
    }
  }
}

// Whichever page holds the reports, and whether its reads fail or return other bytes.
TEST_F(FailedReadTest, LockoutsThatThePlcLostAreRestoredDespiteAnyBadPage) {
  for (const bool is_readable : {false, true}) {
    for (uint64_t page_offset = 0; page_offset < 6 * kDiskPageSize; page_offset += kDiskPageSize) {
      SCOPED_TRACE(testing::Message() << "page at " << page_offset << ", is_readable " << is_readable);
      is_read_failing = nullptr;
      start_station(kSpoolCapacityWithSecondSuperblock);
      give_order({.id = 2, .action = OrderAction::kLockout});
      give_order({.id = 3, .action = OrderAction::kLockout});
      plc->pumps[0] = {};
      plc->restart_program();
      if (is_readable) {
        medium.write(page_offset, std::vector<uint8_t>(kDiskPageSize, 0xA5));
      } else {
        fail_sector(page_offset, kDiskPageSize);
      }
      run_with_reboots(120s);
      EXPECT_THAT(plc->pumps[0].orders.lockout_ids, testing::UnorderedElementsAre(2, 3, 0, 0));
      is_read_failing = nullptr;
      EXPECT_THAT(list_order_events(), testing::Contains(OrderEvent{3, OrderOutcome::kRestored}));
    }
  }
}

// The page fails before, between or after the restorations. A second replacement of the PLC may follow.
TEST_F(FailedReadTest, ARebootBetweenTheRestorationsOfLockoutsFromABadPageLosesNone) {
  const auto restore_lockouts = [&](size_t count) {
    const auto is_restored = [&] { return read_held_orders().count_ids() >= count; };
    for (int boot_count = 0; boot_count < 6 && !is_restored(); ++boot_count) {
      const size_t held_count = read_held_orders().count_ids();
      boot_controller();
      run_until(120s, [&] { return read_held_orders().count_ids() > held_count || needs_reboot(); });
    }
  };
  for (uint64_t variant = 0; variant < 6 * 12; ++variant) {
    const uint64_t page_offset = variant / 12 * kDiskPageSize;
    const size_t restored_count = variant % 3;
    const bool is_readable = variant % 6 >= 3;
    const bool replaces_plc_again = variant % 12 >= 6;
    SCOPED_TRACE(testing::Message() << "variant " << variant);
    is_read_failing = nullptr;
    start_station(kSpoolCapacityWithSecondSuperblock);
    for (const uint32_t id : {2, 3, 4}) {
      give_order({.id = id, .action = OrderAction::kLockout});
    }
    plc->pumps[0] = {};
    plc->restart_program();
    restore_lockouts(restored_count);
    if (is_readable) {
      medium.write(page_offset, std::vector<uint8_t>(kDiskPageSize, 0xA5));
    } else {
      fail_sector(page_offset, kDiskPageSize);
    }
    restore_lockouts(2);
    if (replaces_plc_again) {
      plc->pumps[0] = {};
    }
    restore_lockouts(3);
    run_with_reboots(60s);
    EXPECT_THAT(plc->pumps[0].orders.lockout_ids, testing::UnorderedElementsAre(2, 3, 4, 0));
  }
}

TEST_F(FailedReadTest, AStoredLockoutYieldsToALaterReport) {
  start_station();
  give_order({.id = 2, .action = OrderAction::kLockout});
  std::array<uint8_t, kSectorSize> superblock{};
  medium.read(0, superblock);
  give_order({.id = 3, .action = OrderAction::kRelease, .target_id = 2});
  medium.write(0, superblock);
  plc->pumps[0] = {};
  run_with_reboots(60s);
  EXPECT_FALSE(plc->pumps[0].is_locked_out);
}

// The boot reads what it would if the lockout were still in force.
TEST_F(FailedReadTest, AnUnreadableReleaseAndANewPlcLatchALockoutThatIsMarkedAsRestored) {
  log_released_lockout();
  boot_without_release_and_registers();
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
  is_read_failing = nullptr;
  EXPECT_EQ(list_order_events().back(), (OrderEvent{2, OrderOutcome::kRestored}));
}

TEST_F(FailedReadTest, ALaterCommandShowsThatALockoutHasEnded) {
  log_released_lockout();
  for (const float level_m : {3.1F, kDryLevelM, 3.1F, kDryLevelM}) {
    plc->level_m = level_m;
    run_for(150s);
  }
  boot_without_release_and_registers();
  EXPECT_FALSE(plc->pumps[0].is_locked_out);
}

TEST_F(FailedReadTest, ASiteWithABadFirstSectorServesOnlyLockouts) {
  start_station();
  expect_only_lockouts_are_served(0);
}

TEST_F(FailedReadTest, ASiteWithABadSectorAmongItsRecordsServesOnlyLockouts) {
  start_station();
  request_starts(4);
  expect_only_lockouts_are_served(get_log_offset(config.log));
}

TEST_F(FailedReadTest, ASiteWithABadSectorAtTheEndOfItsRecordsServesOnlyLockouts) {
  start_station();
  expect_only_lockouts_are_served(get_log_offset(config.log));
}

TEST_F(FailedReadTest, AFailedInvariantAfterAFailedReadStopsLockoutsToo) {
  start_station();
  lose_lockout_with_plc();
  fail_sector(0);
  boot_controller();
  check_invariant(false);
  EXPECT_TRUE(run_until(125s, [&] { return needs_reboot(); }));
  EXPECT_FALSE(plc->pumps[0].is_locked_out);
}

}  // namespace
}  // namespace stormmesh::test
