// P1: whatever keeps the guard from stopping a dry pump also lets the watchdog expire.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using testing::Contains;
using HeartbeatTest = StationTest;

// The watchdog's timeout, after the last decision that the pump followed.
constexpr int64_t kMaxDryRunS = 70;

TEST_F(HeartbeatTest, EverySecondLevelInvalidStopsThePumpAndRaisesAnAlarm) {
  for (const int64_t phase : {0, 1}) {
    medium.erase();
    create_station();
    start_driven_pumps();
    plc->is_level_invalid = [&] { return plc->now_ms / kSamplePeriod.count() % 2 == phase; };
    EXPECT_LE(measure_dry_run_s(), 15) << phase;
    run_for(60s);
    EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::ElementsAre(1)) << phase;

    plc->is_level_invalid = [] { return false; };
    run_for(240s);
    EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::ElementsAre(1, 0)) << phase;
    EXPECT_TRUE(plc->pumps[0].is_driven);
  }
}

TEST_F(HeartbeatTest, NoSpeedOfDiskAndPlcKeepsPumpsRunningDry) {
  for (const Duration disk_time : {0ms, 2000ms, 4500ms, 7000ms, 9500ms, 10'200ms, 11'000ms, 16'000ms}) {
    for (const Duration read_time : {1ms, 150ms, 285ms, 450ms, 600ms}) {
      for (const Duration write_time : {1ms, 900ms}) {
        medium.erase();
        sync_time = {};
        create_station(6);
        scatter_registers();
        start_driven_pumps();
        sync_time = disk_time;
        plc->read_time_per_request = read_time;
        plc->write_time = write_time;
        EXPECT_LE(measure_dry_run_s(), 90) << "sync " << disk_time.count() << ", read " << read_time.count()
                                           << ", write " << write_time.count();
      }
    }
  }
}

TEST_F(HeartbeatTest, CommandsToAnotherPumpDoNotRestartTheWatchdog) {
  create_station(2);
  start_driven_pumps();
  plc->pumps[1].ignores_commands = true;
  store_override(1, 0);
  run_for(60s);  // The rest of the minimum run.
  for (int index = 0; index < 11 && plc->pumps[1].is_running; ++index) {
    store_override(0, index % 2 == 0 ? 0.5F : 1.0F);
    run_for(kActionPeriod);
  }
  EXPECT_FALSE(plc->pumps[1].is_running);

  run_for(600s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), testing::ElementsAre(1));
  EXPECT_TRUE(plc->pumps[0].is_driven);
  EXPECT_EQ(plc->pumps[0].trip_count, 1);
}

TEST_F(HeartbeatTest, OrdersDoNotRestartTheWatchdogOfABlindSite) {
  create_station();
  start_driven_pumps();
  plc->is_level_invalid = [] { return true; };
  for (int index = 0; index < 4; ++index) {
    send_order({.id = static_cast<uint32_t>(2 + index),
                .action = OrderAction::kOverride,
                .duration_ms = 600'000,
                .base_version = read_held_orders().version});
    run_for(20s);
  }
  EXPECT_FALSE(plc->pumps[0].is_driven);
}

TEST_F(HeartbeatTest, AChangeAgeThatStaysAtZeroStopsTheHeartbeat) {
  create_station();
  start_driven_pumps();
  plc->inject_fault = [&](uint16_t /*address*/) {
    plc->pumps[0].change_ms = plc->now_ms;
    return std::nullopt;
  };
  EXPECT_LE(measure_dry_run_s(), kMaxDryRunS);
}

TEST_F(HeartbeatTest, ASlowLinkDoesNotDelayTheVerdictOnAFrozenLevel) {
  create_station();
  start_driven_pumps();
  plc->read_time_per_request = 2100ms;
  run_for(60s);
  plc->frozen_level_m = 0.39F;
  EXPECT_LE(measure_dry_run_s(), 80);
  run_for(20s);
  const int start_count = plc->pumps[0].start_count;
  run_for(300s);
  EXPECT_EQ(plc->pumps[0].start_count, start_count);
}

TEST_F(HeartbeatTest, NoTakeoverRestartsAPumpThatStoppedInTheTickOfItsSample) {
  for (int request_index = 0; request_index < 30; ++request_index) {
    medium.erase();
    create_station();
    plc->read_time_per_request = {};
    plc->level_m = TestPlc::kStartDepthM;
    plc->advance_time(300s);
    plc->level_m = TestPlc::kStopDepthM;
    store_override(0, 1);
    int request_count = 0;
    plc->inject_fault = [&](uint16_t) {
      plc->level_m -= request_count++ == request_index ? 0.01F : 0;
      plc->run_scan({});
      return std::nullopt;
    };
    plc->pumps[0].feedback_ramp = 8s;
    boot_controller();
    run_for(55s);
    EXPECT_EQ(plc->pumps[0].start_count, 1) << request_index;
  }
}

TEST_F(HeartbeatTest, TheWatchdogExpiresWhenAFrozenLevelBecomesSuspect) {
  create_station();
  start_driven_pumps();
  plc->frozen_level_m = 0.4F;
  EXPECT_LE(measure_dry_run_s(), 80);
}

TEST_F(HeartbeatTest, CommandsOnAFrozenLevelDoNotRestartTheWatchdog) {
  for (const uint8_t commanded_index : {0, 1}) {
    medium.erase();
    create_station(2);
    start_driven_pumps();
    plc->frozen_level_m = 0.4F;
    plc->level_m = kDryLevelM;
    run_for(55s);
    store_override(commanded_index, commanded_index == 0 ? 0.5F : 0);
    EXPECT_LE(55 + measure_dry_run_s(), 80) << int{commanded_index};
  }
}

TEST_F(HeartbeatTest, TheLastPumpStillStopsOnALevelThatRepeats) {
  create_station();
  start_driven_pumps();
  run_for(60s);
  plc->frozen_level_m = 0.4F;
  run_for(35s);
  store_override(0, 0);
  EXPECT_TRUE(run_until(15s, [&] { return !plc->pumps[0].is_running; }));
}

TEST_F(HeartbeatTest, OccasionalInvalidReadingsDoNotHideAFrozenLevel) {
  create_station();
  start_driven_pumps();
  plc->frozen_level_m = 0.4F;
  plc->is_level_invalid = [&] { return plc->now_ms / kSamplePeriod.count() % 14 == 0; };
  EXPECT_LE(measure_dry_run_s(), 85);
}

// Each true reading is an unconfirmed jump from the wrong one.
TEST_F(HeartbeatTest, ALevelThatAlternatesWithAWrongValueBecomesSuspect) {
  create_station();
  start_driven_pumps();
  plc->level_m = 0.8F;
  run_for(10s);
  plc->is_level_invalid = [&] {
    plc->level_error_m = plc->now_ms / kSamplePeriod.count() % 2 == 0 ? 0.7F : 0;
    return false;
  };
  EXPECT_LE(measure_dry_run_s(), 125);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kSuspectSensor), testing::ElementsAre(1));
}

TEST_F(HeartbeatTest, AnOutageShorterThanTheWatchdogTripsNothing) {
  create_station();
  start_driven_pumps();
  plc->advance_time(45s);
  boot_controller();
  run_for(120s);
  EXPECT_EQ(plc->pumps[0].trip_count, 0);
}

TEST_F(HeartbeatTest, RebootsThatNeverCommandDoNotPostponeTheWatchdog) {
  create_station();
  start_driven_pumps();
  for (int index = 0; index < 6; ++index) {
    boot_controller();
    run_for(15s);
  }
  EXPECT_EQ(plc->pumps[0].trip_count, 1);
}

TEST_F(HeartbeatTest, ABootSendsNoHeartbeatForADryPump) {
  create_station();
  start_driven_pumps();
  plc->level_m = kDryLevelM;
  plc->advance_time(45s);
  boot_controller();
  run_for(19s);
  EXPECT_EQ(plc->pumps[0].trip_count, 1);
}

TEST_F(HeartbeatTest, ADriftedSensorStaysSuspectAcrossAReboot) {
  create_station();
  store_override(0, 0);
  plc->level_m = 0.01F;
  boot_controller();
  run_for(60s);
  plc->frozen_level_m = 0;
  run_for(900s);
  plc->frozen_level_m.reset();
  run_for(120s);
  ASSERT_FALSE(plc->pumps[0].is_driven);

  boot_controller();
  EXPECT_FALSE(run_until(600s, [&] { return plc->pumps[0].is_driven; }));
  EXPECT_TRUE(run_until(7h, [&] { return plc->pumps[0].is_driven; }));
  boot_controller();
  run_for(120s);
  EXPECT_TRUE(plc->pumps[0].is_driven);
}

TEST_F(HeartbeatTest, APumpThatNeverTakesACommandRaisesAnAlarm) {
  create_station();
  plc->pumps[0].ignores_commands = true;
  store_override(0, 1);
  boot_controller();
  run_for(120s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), Contains(1));
}

TEST_F(HeartbeatTest, QueuedReplicaWritesDoNotDelayAStop) {
  create_station();
  config.is_gateway = true;
  start_driven_pumps();
  sync_time = 500ms;
  queued_replica_write_count = 100;
  const int64_t start_ms = plc->now_ms;
  EXPECT_LE(measure_dry_run_s(), 15);
  EXPECT_LE(plc->now_ms - start_ms, 15'000);
  EXPECT_EQ(replica_reply_count, 100);

  is_sync_failing = true;
  queued_replica_write_count = 100;
  run_for(10s);
  EXPECT_EQ(replica_reply_count, 100);
}

TEST_F(HeartbeatTest, ALevelThatIsRefreshedOnceAMinuteKeepsAPumpRunning) {
  create_station();
  start_driven_pumps();
  for (int index = 0; index < 20; ++index) {
    plc->frozen_level_m = index % 2 == 0 ? 0.4F : 0.41F;
    run_for(60s);
  }
  EXPECT_EQ(plc->pumps[0].start_count, 1);
  EXPECT_TRUE(plc->pumps[0].is_running);
}

TEST_F(HeartbeatTest, AnotherPumpsLockoutDoesNotProlongADryRunOnAFrozenLevel) {
  for (int index = 0; index < 32; ++index) {
    SCOPED_TRACE(index);
    const std::chrono::seconds delay = index / 2 * 5s;
    medium.erase();
    create_station(2);
    start_driven_pumps();
    run_for(index % 2 * kSamplePeriod);  // Both phases of the decisions.
    plc->frozen_level_m = plc->level_m;
    plc->level_m = kDryLevelM;
    run_for(delay);
    send_order({.id = 7, .action = OrderAction::kLockout, .base_version = read_held_orders().version});
    EXPECT_LE(delay.count() + measure_dry_run_s(), 80);
    run_for(30s);
    EXPECT_TRUE(plc->pumps[0].is_locked_out);
    EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), testing::ElementsAre(1));
  }
}

TEST_F(HeartbeatTest, ALockoutReturnsNoPumpAtALevelThatIsRefreshedOnceAMinute) {
  for (const Duration phase : {0s, 5s}) {
    medium.erase();
    create_station(2);
    start_driven_pumps();
    run_for(phase);
    for (int minute = 1; minute <= 3; ++minute) {
      plc->frozen_level_m = plc->level_m + static_cast<float>(minute) / 100;
      run_for(30s);
      send_order({.id = 7, .action = OrderAction::kLockout, .base_version = read_held_orders().version});
      EXPECT_FALSE(run_until(30s, [&] { return !plc->pumps[1].is_driven; }));
    }
    EXPECT_TRUE(plc->pumps[0].is_locked_out);
    EXPECT_EQ(plc->pumps[1].start_count, 1);
  }
}

}  // namespace
}  // namespace stormmesh::test
