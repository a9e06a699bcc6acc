// The hardware part of promise P1, and the evidence for P1 and P4.
#include <cmath>

#include "plant/plant_fixture.h"

namespace stormmesh::test {
namespace {

using ActuatorsTest = PlantFixture;

TEST_F(ActuatorsTest, AGateTravelsAtItsStrokeRateAndEchoesTheKey) {
  start_plant();
  EXPECT_FALSE(read_actuator(kTankSite).is_driven);
  const Command command = make_command(*plant, 0.25F);
  ASSERT_EQ(plant->apply_command(kTankSite, command, 1200), CommandResult::kApplied);
  advance_until(*plant, 60);
  const ActuatorReading reading = read_actuator(kTankSite);
  EXPECT_NEAR(reading.position, 0.5F, 1e-3);
  EXPECT_EQ(reading.target, 0.25F);
  EXPECT_EQ(reading.last_key, command.key);
  EXPECT_EQ(reading.last_change_ms, 0);
  EXPECT_TRUE(reading.is_driven);
  advance_until(*plant, 120);
  EXPECT_EQ(read_actuator(kTankSite).position, 0.25F);
}

TEST_F(ActuatorsTest, P1RefusesACommandAfterNotAfter) {
  start_plant();
  const Command command = make_command(*plant, 0);
  EXPECT_EQ(plant->apply_command(kTankSite, command, command.not_after_ms + 1), CommandResult::kExpired);
  EXPECT_FALSE(read_actuator(kTankSite).is_driven);
  EXPECT_EQ(plant->apply_command(kTankSite, command, command.not_after_ms), CommandResult::kApplied);
  EXPECT_EQ(plant->compute_statistics().refused_command_count, 1);
}

TEST_F(ActuatorsTest, P1AppliesOnlyIncreasingKeys) {
  start_plant();
  const auto apply_key = [&](RecordKey key) {
    plant->advance();
    Command command = make_command(*plant, 0.5F);
    command.key = key;
    return plant->apply_command(kTankSite, command, plant->get_time_ms());
  };
  EXPECT_EQ(apply_key({2, 7}), CommandResult::kApplied);
  EXPECT_EQ(apply_key({2, 7}), CommandResult::kStaleKey);
  EXPECT_EQ(apply_key({1, 900}), CommandResult::kStaleKey);
  EXPECT_EQ(apply_key({3, 1}), CommandResult::kApplied);
}

TEST_F(ActuatorsTest, P1RefusesADecisionThatHasNotSeenTheLastChange) {
  start_plant();
  Command delayed = make_command(*plant, 0.5F);
  plant->advance();
  Command next = make_command(*plant, 0.2F);
  ASSERT_EQ(plant->apply_command(kTankSite, delayed, 6000), CommandResult::kApplied);
  EXPECT_EQ(plant->apply_command(kTankSite, next, 6001), CommandResult::kOutdated);
}

TEST_F(ActuatorsTest, P1RefusesADecisionFromBeforeThePumpsOwnStart) {
  start_plant();
  Command command;
  while (read_actuator(kWellSite).position == 0) {
    command = make_command(*plant, 0);
    plant->advance();
  }
  EXPECT_EQ(read_actuator(kWellSite).run_state_since_ms, plant->get_time_ms());
  EXPECT_EQ(plant->apply_command(kWellSite, command, plant->get_time_ms()), CommandResult::kOutdated);
}

TEST_F(ActuatorsTest, RefusesMalformedCommands) {
  start_plant();
  for (const float value : {-0.1F, 1.1F, std::nanf("")}) {
    EXPECT_EQ(send_command(kTankSite, value), CommandResult::kInvalid);
  }
  EXPECT_EQ(send_command(kJoinSite, 1), CommandResult::kInvalid);
  Command command = make_command(*plant, 1);
  command.actuator_index = 1;
  EXPECT_EQ(plant->apply_command(kTankSite, command, 0), CommandResult::kInvalid);
  EXPECT_FALSE(read_actuator(kWellSite).is_driven);
}

TEST_F(ActuatorsTest, P1SixtySecondsWithoutAHeartbeatReturnAGateToTheModel) {
  start_plant();
  send_command(kTankSite, 0.5F);
  advance_until(*plant, 100);  // The last heartbeat is at 95 s.
  advance_until(*plant, 150, Heartbeats::kMissing);
  EXPECT_TRUE(read_actuator(kTankSite).is_driven);
  advance_until(*plant, 155, Heartbeats::kMissing);
  EXPECT_FALSE(read_actuator(kTankSite).is_driven);
  advance_until(*plant, 185, Heartbeats::kMissing);
  EXPECT_NEAR(read_actuator(kTankSite).position, 0.75F, 1e-3);
  EXPECT_EQ(plant->compute_statistics().hardware_trip_count, 1);
}

TEST_F(ActuatorsTest, ATimeoutAfterARebootIsATripEvenAtAnOpenGate) {
  start_plant();
  send_command(kTankSite, 1);
  advance_until(*plant, 100);
  plant->increment_boot_count(kTankSite);
  advance_until(*plant, 155, Heartbeats::kMissing);
  EXPECT_EQ(plant->compute_statistics().hardware_trip_count, 1);
}

TEST_F(ActuatorsTest, P1TheFloatTripsOnTheTrueDepthWhateverTheSensorReads) {
  start_plant(format_fault("sensor_zero", "TANK", 0, 10000));
  send_command(kTankSite, 0);
  while (read_actuator(kTankSite).is_driven) {
    ASSERT_LT(get_true_depth_m(kTankSite), 2.3F);
    advance_until(*plant, plant->get_time_ms() / 1000 + 5);
  }
  EXPECT_NEAR(get_true_depth_m(kTankSite), 2.3F, 0.01F);
  run_to_end(*plant);
  const PlantStatistics statistics = plant->compute_statistics();
  EXPECT_EQ(statistics.hardware_trip_count, 1);
  EXPECT_GT(statistics.over_limit_site_s, 300);  // 0.3 m of 20 m2 at 0.02 m3/s, and the drawdown.
  EXPECT_LT(statistics.over_limit_site_s, 480);
}

TEST_F(ActuatorsTest, P1TheCutOutStopsADrivenPumpOnTheTrueDepthWhateverTheSensorReads) {
  start_plant(format_fault("sensor_stuck", "WELL", 0, 10000));
  advance_until(*plant, 600);
  send_command(kWellSite, 1);
  int dry_period_count = 0;
  do {
    dry_period_count += get_true_depth_m(kWellSite) <= 0.25F ? 1 : 0;
    advance_until(*plant, plant->get_time_ms() / 1000 + 5);
  } while (read_actuator(kWellSite).position > 0 && dry_period_count < 10);
  EXPECT_EQ(dry_period_count, 3);
  EXPECT_EQ(read_actuator(kWellSite).level_switch, LevelSwitch::kCutOut);
  EXPECT_EQ(read_actuator(kWellSite).target, 0);
  EXPECT_TRUE(read_actuator(kWellSite).is_driven);
}

TEST_F(ActuatorsTest, P1ALockoutFreezesAGateAgainstCommandsAndFailSafes) {
  start_plant();
  send_command(kTankSite, 0);
  advance_until(*plant, 110);
  Command lockout = make_command(*plant, 0, CommandKind::kLockout);
  lockout.order = {.new_version = 1, .order_id = 4};
  ASSERT_EQ(plant->apply_command(kTankSite, lockout, plant->get_time_ms()), CommandResult::kApplied);
  const float position = read_actuator(kTankSite).position;
  advance_until(*plant, 9000, Heartbeats::kMissing);
  ASSERT_GT(get_true_depth_m(kTankSite), 2.3F);
  EXPECT_EQ(send_command(kTankSite, 1), CommandResult::kLockedOut);
  EXPECT_EQ(read_actuator(kTankSite).position, position);
  EXPECT_EQ(read_actuator(kTankSite).orders.lockout_ids[0], 4U);
  EXPECT_EQ(plant->compute_statistics().hardware_trip_count, 0);

  Command release = make_command(*plant, 0, CommandKind::kRelease);
  release.order = {.new_version = 2, .order_id = 5, .operand = 4};
  ASSERT_EQ(plant->apply_command(kTankSite, release, plant->get_time_ms()), CommandResult::kRefusedOrder);
  release.order.base_version = 1;
  ASSERT_EQ(plant->apply_command(kTankSite, release, plant->get_time_ms()), CommandResult::kApplied);
  advance_until(*plant, 9200, Heartbeats::kMissing);
  EXPECT_EQ(read_actuator(kTankSite).position, 1);
}

TEST_F(ActuatorsTest, P1TheLocalLatchStopsATravellingGateWhereItIs) {
  start_plant(format_fault("local_latch", "TANK", 30, 300));
  send_command(kTankSite, 0);
  advance_until(*plant, 30);
  const ActuatorReading latched = read_actuator(kTankSite);
  ASSERT_TRUE(latched.is_locked_out);
  advance_until(*plant, 100);
  EXPECT_EQ(read_actuator(kTankSite).position, latched.position);
}

TEST_F(ActuatorsTest, ALockoutStopsAPumpThatNoControllerDrives) {
  start_plant();
  while (read_actuator(kWellSite).position == 0) {
    plant->advance();
  }
  send_command(kWellSite, 0, CommandKind::kLockout);
  advance_until(*plant, 3000);
  EXPECT_EQ(read_actuator(kWellSite).position, 0);
  EXPECT_GT(get_true_depth_m(kWellSite), 2.5F);
  send_command(kWellSite, 0, CommandKind::kRelease);
  advance_until(*plant, 3010);
  EXPECT_EQ(read_actuator(kWellSite).position, 1);
}

TEST_F(ActuatorsTest, AStuckGateAcceptsCommandsAndMovesWhenFreed) {
  start_plant(format_fault("actuator_stuck", "TANK", 0, 300));
  EXPECT_EQ(send_command(kTankSite, 0.5F), CommandResult::kApplied);
  advance_until(*plant, 300);
  EXPECT_EQ(read_actuator(kTankSite).position, 1);
  advance_until(*plant, 400);
  EXPECT_EQ(read_actuator(kTankSite).position, 0.5F);
}

TEST_F(ActuatorsTest, CountsPumpStartsOverASlidingHour) {
  start_plant();
  for (int start = 0; start < 4; ++start) {
    advance_until(*plant, 600 + 200 * start);
    send_command(kWellSite, 1);
    advance_until(*plant, 620 + 200 * start);
    EXPECT_EQ(read_actuator(kWellSite).run_state_since_ms, (600 + 200 * start) * 1000);
    send_command(kWellSite, 0);
  }
  plant->advance();
  send_command(kWellSite, 0, CommandKind::kLockout);  // Or else the float would start it.
  advance_until(*plant, 4200);
  EXPECT_EQ(read_actuator(kWellSite).starts_in_last_hour, 4);
  advance_until(*plant, 4205);
  EXPECT_EQ(read_actuator(kWellSite).starts_in_last_hour, 3);
  EXPECT_EQ(plant->compute_statistics().max_pump_starts_per_hour, 4);
}

TEST_F(ActuatorsTest, MetersReversalsAndDuty) {
  start_plant();
  int64_t time_s = 0;
  for (const float setting : {0.75F, 0.5F, 1.0F, 0.5F}) {
    send_command(kTankSite, setting);
    advance_until(*plant, time_s += 100);
  }
  const PlantStatistics statistics = plant->compute_statistics();
  EXPECT_EQ(statistics.max_gate_reversals_per_hour, 2);
  EXPECT_NEAR(statistics.max_gate_duty_fraction, 1.5 * 120 / 3600, 1e-4);
}

TEST_F(ActuatorsTest, P1RecordsEachAppliedCommandWithItsTrueAge) {
  start_plant();
  advance_until(*plant, 100);
  Command command = make_command(*plant, 0.5F);
  command.reason = Reason::kMesh;
  command.downstream_state_tag = make_sample_tag(60'000);
  plant->apply_command(kTankSite, command, 101'500);
  plant->apply_command(kTankSite, command, 101'600);
  const float depth_m = get_true_depth_m(kTankSite);
  plant->advance();
  const std::vector<ActuationRow> rows = plant->take_evidence().actuations.rows;
  ASSERT_EQ(rows.size(), 1U);
  EXPECT_EQ(rows[0].time_ms, 100'000);
  EXPECT_EQ(rows[0].data_age_ms, 41'500);
  EXPECT_EQ(rows[0].key, command.key);
  EXPECT_EQ(rows[0].previous_value, 1);
  EXPECT_EQ(rows[0].true_depth_m, depth_m);
  EXPECT_EQ(plant->take_evidence().actuations.first_index, 1U);
}

TEST_F(ActuatorsTest, P1ListsExactlyTheSamplesAtWhichALiveControllerHoldsBackAboveItsLimit) {
  start_plant();
  send_command(kTankSite, 0);
  std::vector<int64_t> expected_times_ms;
  while (read_actuator(kTankSite).is_driven) {
    const bool has_heartbeat = plant->get_time_ms() % 20'000 != 0;
    if (has_heartbeat && plant->read_sample(kTankSite).depth_m > 2) {
      expected_times_ms.push_back(plant->get_time_ms());
    }
    advance_until(*plant, plant->get_time_ms() / 1000 + 5,
                  has_heartbeat ? Heartbeats::kSent : Heartbeats::kMissing);
  }
  std::vector<int64_t> times_ms;
  for (const HoldingBackRow& row : plant->take_evidence().holding_back.rows) {
    times_ms.push_back(row.time_ms);
  }
  EXPECT_GT(times_ms.size(), 30U);
  EXPECT_EQ(times_ms, expected_times_ms);
}

TEST_F(ActuatorsTest, P4MetersEachMinutesReleaseUnderItsHighestReason) {
  start_plant(format_fault("sensor_stuck", "TANK", 3725, 10));
  advance_until(*plant, 3630);
  send_command(kTankSite, 1);
  advance_until(*plant, 3780);
  std::vector<ReleaseRow> rows = plant->take_evidence().releases.rows;
  std::erase_if(rows,
                [](const ReleaseRow& row) { return row.site != kTankSite || row.time_ms <= 3'600'000; });
  ASSERT_EQ(rows.size(), 3U);
  EXPECT_EQ(rows[0].reason, Reason::kHardware);
  EXPECT_EQ(rows[1].reason, Reason::kLocal);
  EXPECT_NEAR(rows[1].flow_lps, 20, 0.1);
  EXPECT_FALSE(rows[1].has_sensor_fault);
  EXPECT_TRUE(rows[2].has_sensor_fault);
}

TEST_F(ActuatorsTest, P4ASuspendedOverrideIsMarkedForTheAudit) {
  start_plant();
  for (const CommandKind kind : {CommandKind::kOverride, CommandKind::kSet}) {
    Command command = make_command(*plant, 1);
    command.kind = kind;
    command.reason = kind == CommandKind::kSet ? Reason::kSafety : Reason::kOverride;
    command.order = {.order_id = 7, .operand = 600'000};
    ASSERT_EQ(plant->apply_command(kTankSite, command, plant->get_time_ms()), CommandResult::kApplied);
    plant->advance();
  }
  advance_until(*plant, 60);
  plant->take_evidence();
  advance_until(*plant, 120);
  const std::vector<ReleaseRow> rows = plant->take_evidence().releases.rows;
  const auto row = std::ranges::find(rows, kTankSite, &ReleaseRow::site);
  ASSERT_NE(row, rows.end());
  EXPECT_EQ(row->uncontrolled_percent, 100);
  EXPECT_TRUE(row->has_suspended_override);
}

TEST_F(ActuatorsTest, P4AGateIsUnfitFromItsSixthReversal) {
  start_plant();
  for (int reversal_count = 0; reversal_count <= 6; ++reversal_count) {
    send_command(kTankSite, reversal_count % 2 == 0 ? 0.9F : 1);
    advance_until(*plant, 60 * (reversal_count + 1));
    for (const ReleaseRow& row : std::vector(plant->take_evidence().releases.rows)) {
      EXPECT_EQ(row.has_unfit_actuator, row.site == kTankSite && reversal_count == 6);
    }
  }
}

TEST_F(ActuatorsTest, P2EachBootOfASiteGetsANewEpoch) {
  start_plant();
  EXPECT_EQ(plant->increment_boot_count(kWellSite), 1U);
  EXPECT_EQ(plant->increment_boot_count(kWellSite), 2U);
  EXPECT_EQ(plant->increment_boot_count(kTankSite), 1U);
}

}  // namespace
}  // namespace stormmesh::test
