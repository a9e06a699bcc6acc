// The PLC driver under restarts, replacements, lost responses and wrong readings.

#include <gtest/gtest-spi.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using PlcIoTest = StationTest;

std::optional<PlcFault> make_timeout(bool is_due) {
  return is_due ? std::optional(PlcFault{}) : std::nullopt;
}

TEST_F(PlcIoTest, CommandsApplyAfterABurstOfLostResponses) {
  create_station(6);
  scatter_registers();
  start_driven_pumps();
  plc->level_m = 0.8F;  // The PLC's own logic would not stop the pumps.
  run_for(60s);
  const int64_t end_ms = plc->now_ms + 40'000;
  plc->inject_fault = [&](uint16_t address) { return make_timeout(address == 0 && plc->now_ms < end_ms); };
  run_for(40s);
  ASSERT_EQ(plc->last_gap, 400ms);
  store_override(0, 0);
  EXPECT_TRUE(run_until(30s, [&] { return !plc->pumps[0].is_running; }));
  run_for(420s);
  EXPECT_EQ(plc->last_gap, 0ms);
}

using LearnedGap = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(ResponseTimeMs, LearnedGap, testing::Values(10, 140));

TEST_P(LearnedGap, LeavesTimeForAWriteAfterManyReadsOnALossyLine) {
  constexpr int kReadCount = 26;
  TestPlc plc(1, 0);
  plc.read_time_per_request = Duration(GetParam());
  ModbusClient client(plc, plc, ModbusFraming::kTcp, 0);
  int remaining_count = 0;
  plc.inject_fault = [&](uint16_t) { return make_timeout(--remaining_count == 0); };
  for (int cycle = 0; cycle < 60; ++cycle) {
    remaining_count = cycle % 3 == 0 ? 0 : 2 + cycle * 7 % (kReadCount - 1);
    const Instant start = plc.read_time();
    client.start_cycle();
    std::array<uint16_t, 1> registers{};
    int read_count = 0;
    while (read_count < kReadCount && !client.read_registers(RegisterTable::kInput, 0, registers)) {
      ++read_count;
    }
    ASSERT_EQ(read_count == kReadCount, cycle % 3 == 0);
    ASSERT_LT((plc.read_time() - start + plc.last_gap).count(), kActionPeriod.count()) << cycle;
  }
}

TEST_F(PlcIoTest, AGapThatThePlcNeedsIsRetriedOnlyHourly) {
  create_station();
  start_driven_pumps();
  int overrun_count = 0;
  plc->inject_fault = [&](uint16_t address) {
    const bool is_overrun = address == 0 && plc->last_gap < 100ms;
    overrun_count += is_overrun ? 1 : 0;
    return make_timeout(is_overrun);
  };
  run_for(300s);
  overrun_count = 0;
  run_for(1h);
  EXPECT_EQ(overrun_count, 2);
}

TEST_F(PlcIoTest, P1APlcWithAHigherKeyGetsANewBoot) {
  create_station();
  start_driven_pumps();
  for (const RecordKey key : {RecordKey{1, 1200}, {7, 1}}) {
    ASSERT_FALSE(run_until(60s, [&] { return needs_reboot(); }));
    plc->pumps[0].status.last_key = key;
    EXPECT_TRUE(run_until(10s, [&] { return needs_reboot(); }));
    EXPECT_GT(boot_controller().epoch, key.epoch);
  }
}

TEST_F(PlcIoTest, AnExpiredCommandIsNotRepeatedToARestartedPlc) {
  create_station();
  boot_controller();
  run_for(60s);
  store_override(0, 1);
  bool has_paused = false;
  plc->inject_fault = [&](uint16_t address) -> std::optional<PlcFault> {
    if (address != plc->get_command_address(0) || std::exchange(has_paused, true)) {
      return std::nullopt;
    }
    plc->restart_program();
    plc->level_m = kDryLevelM;
    plc->advance_time(300s);
    return PlcFault{PlcError::kConnectionLoss};
  };
  run_for(400s);
  EXPECT_TRUE(has_paused);
  EXPECT_EQ(plc->pumps[0].start_count, 0);
}

// The parameter says whether the controller restarts with the PLC.
class PowerCutTest : public StationTest, public testing::WithParamInterface<bool> {
 protected:
  void cut_power() {
    plc->restart_program();
    if (GetParam()) {
      boot_controller();
    }
  }
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutController, PowerCutTest, testing::Bool());

TEST_P(PowerCutTest, TheStartLimitOutlastsIt) {
  create_station();
  store_override(0, 1);
  plc->level_m = kDryLevelM;
  boot_controller();
  const int64_t start_ms = plc->now_ms;
  for (int index = 0; index < 6; ++index) {
    plc->level_m = 0.4F;
    ASSERT_TRUE(run_until(120s, [&] { return plc->pumps[0].is_running; }));
    measure_dry_run_s();
  }
  run_for(20s);
  cut_power();
  store_override(0, 1);
  plc->level_m = 0.4F;
  ASSERT_TRUE(run_until(1h, [&] { return plc->pumps[0].is_running; }));
  EXPECT_NEAR(plc->now_ms - start_ms, 3'615'000, 15'000);
}

TEST_P(PowerCutTest, AStartCommandedJustBeforeItCounts) {
  create_station();
  store_override(0, 1);
  plc->level_m = kDryLevelM;
  boot_controller();
  for (int index = 0; index < 6; ++index) {
    measure_dry_run_s();
    plc->level_m = 0.4F;
    ASSERT_TRUE(run_until(120s, [&] { return plc->pumps[0].is_running; }));
  }
  run_for(kSamplePeriod);
  cut_power();
  store_override(0, 1);
  run_for(600s);
  EXPECT_EQ(plc->pumps[0].start_count, 6);
}

TEST_P(PowerCutTest, TheMinimumRestOutlastsIt) {
  create_station();
  start_driven_pumps();
  measure_dry_run_s();
  run_for(10s);
  cut_power();
  store_override(0, 1);
  plc->level_m = 0.4F;
  EXPECT_FALSE(run_until(50s, [&] { return plc->pumps[0].is_running; }));
  EXPECT_TRUE(run_until(30s, [&] { return plc->pumps[0].is_running; }));
}

TEST_F(PlcIoTest, ARestartThatLeavesAPumpRunningDoesNotExtendItsMinimumRun) {
  create_station();
  start_driven_pumps();
  plc->level_m = 0.8F;
  run_for(120s);
  plc->restart_program();
  store_override(0, 0);
  EXPECT_TRUE(run_until(15s, [&] { return !plc->pumps[0].is_running; }));
}

TEST_F(PlcIoTest, AFeedbackOffsetDoesNotStartARestingPump) {
  for (const float offset : {0.003F, 0.03F}) {
    medium.erase();
    create_station();
    plc->pumps[0].feedback_offset = offset;
    plc->pumps[0].run_state_ms = plc->now_ms;
    store_override(0, 0);
    boot_controller();
    run_for(300s);
    EXPECT_TRUE(plc->pumps[0].is_driven);
    EXPECT_EQ(plc->pumps[0].start_count, 0) << offset;
  }
}

TEST_F(PlcIoTest, FeedbackNoiseIsNeitherAStartNorAStall) {
  create_station();
  plc->inject_fault = [&](uint16_t /*address*/) {
    plc->pumps[0].feedback_offset = plc->now_ms / kSamplePeriod.count() % 8 == 0 ? 0.007F : 0.013F;
    return std::nullopt;
  };
  store_override(0, 0);
  boot_controller();
  run_for(60s);
  plc->restart_program();
  store_override(0, 0);
  run_for(400s);
  store_override(0, 1);
  EXPECT_TRUE(run_until(20s, [&] { return plc->pumps[0].is_running; }));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kStuckActuator), testing::IsEmpty());
}

TEST_F(PlcIoTest, WritesNothingToAnotherProgram) {
  create_station();
  start_driven_pumps();
  plc->header.version = 700;
  plc->write_count = 0;
  run_for(120s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcFailure), testing::ElementsAre(1));
  EXPECT_EQ(plc->write_count, 0);
}

TEST_F(PlcIoTest, ABootWithoutSamplesLogsAndReports) {
  create_station();
  start_driven_pumps();
  plc->inject_fault = [](uint16_t address) { return make_timeout(address == 0); };
  medium.erase();
  plc->header.synced_key = {};  // So only the pump's last key shows the loss of the disk.
  boot_controller();
  uplink_frame_count = 0;
  run_for(120s);
  EXPECT_THAT(list_records(RecordKind::kBoot), testing::ElementsAre(testing::Field(&Record::detail, 1)));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcFailure), testing::ElementsAre(1));
  EXPECT_GT(uplink_frame_count, 0);
}

TEST_F(PlcIoTest, ASilentPlcWithALongTimeoutLeavesTimeForTheRadio) {
  create_station();
  start_driven_pumps();
  plc->inject_fault = [&](uint16_t /*address*/) {
    plc->advance_time(4900ms);
    return PlcFault{};
  };
  int turn_count = 0;
  run_until(42s, [&] { return ++turn_count == 0; });
  EXPECT_GE(turn_count * 100ms, 15s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcFailure), testing::ElementsAre(1));
}

TEST_F(PlcIoTest, APauseBetweenTwoFailedSamplesIsNoFailureOfThePlc) {
  create_station();
  start_driven_pumps();
  plc->inject_fault = [](uint16_t /*address*/) { return make_timeout(true); };
  run_for(kSamplePeriod);
  plc->advance_time(200s);
  run_for(2 * kSamplePeriod);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcFailure), testing::IsEmpty());
  run_for(20s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcFailure), testing::ElementsAre(1));
}

TEST_F(PlcIoTest, ABootCountThatNoSiteCanReachIsOverwritten) {
  create_station();
  start_driven_pumps();
  for (uint32_t expected_epoch = 2; const uint32_t boot_count : {UINT32_MAX, UINT32_MAX - 1}) {
    plc->header.boot_count = boot_count;
    EXPECT_EQ(boot_controller().epoch, expected_epoch);
    EXPECT_EQ(plc->header.boot_count, expected_epoch++);
    run_for(60s);
  }
}

TEST_F(PlcIoTest, AReplacedPlcNeverLetsAnEpochRepeat) {
  create_station();
  start_driven_pumps();
  plc->header = {};
  run_for(10s);
  EXPECT_EQ(plc->header.boot_count, 1);
  plc->header.boot_count = 0;
  EXPECT_EQ(boot_controller().epoch, 2);
}

TEST_F(PlcIoTest, P2EachEpochThatATestHasUsedGetsABoot) {
  create_station();
  plc->pumps[0].status.last_key = {3, 0};
  for (uint32_t epoch = 1; epoch <= 3; ++epoch) {
    EXPECT_EQ(boot_controller().epoch, epoch);
    EXPECT_EQ(run_until(60s, [&] { return needs_reboot(); }), epoch < 3);
    EXPECT_EQ(list_records(RecordKind::kBoot).size(), epoch);
  }
  store_override(0, 1);
  EXPECT_TRUE(run_until(30s, [&] { return plc->pumps[0].is_running; }));
  EXPECT_THAT(list_alarm_changes(AlarmCode::kHardwareTrip), testing::IsEmpty());

  plc->pumps[0].status.last_key = {1000, 0};
  EXPECT_EQ(boot_controller().epoch, 1000);
}

// The driver without a site loop.
class PlcSampleTest : public testing::Test {
 protected:
  void create_driver() {
    io.emplace(ModbusClient(plc, plc, ModbusFraming::kTcp, 1), plc.map.get_layout(), plc, arena.reset());
  }

  const Sample& read_sample_after(Duration delay) {
    plc.advance_time(delay);
    return io->poll_sample(plc.now_ms).sample;
  }

  TestPlc plc{1, 1};
  HeapArena arena{16'384};
  std::optional<PlcIo> io;
};

TEST_F(PlcSampleTest, P3APowerCutIsAStopWhateverThePlcsClockReads) {
  constexpr Duration kUptime = std::chrono::days(30);
  for (const Duration clock_time : {Duration(0), kUptime + 600s}) {
    plc.restart_program(kUptime);
    create_driver();
    ASSERT_TRUE(read_sample_after(0s).has_readings);
    plc.advance_time(600s);
    plc.restart_program(clock_time);
    const bool may_follow_stop = read_sample_after(0s).may_follow_stop;
    EXPECT_TRUE(may_follow_stop || read_sample_after(kSamplePeriod).may_follow_stop) << clock_time.count();
    EXPECT_FALSE(read_sample_after(600s).may_follow_stop);
  }
}

TEST_F(PlcSampleTest, P1APlcThatHasStoppedInAnOutageGivesNoSample) {
  create_driver();
  ASSERT_TRUE(read_sample_after(0s).has_readings);
  plc.stopped_clock_ms = plc.read_clock_ms() + 20'000;
  EXPECT_FALSE(read_sample_after(600s).has_readings);
  EXPECT_FALSE(read_sample_after(kSamplePeriod).has_readings);
  plc.stopped_clock_ms.reset();
  read_sample_after(kSamplePeriod);
  EXPECT_TRUE(read_sample_after(kSamplePeriod).has_readings);
  EXPECT_TRUE(read_sample_after(600s).has_readings);
}

TEST_F(PlcSampleTest, P1APlcThatHasStoppedBeforeTheBootGivesNoSample) {
  plc.stopped_clock_ms = 1000;
  create_driver();
  ASSERT_TRUE(io->start_boot(0));
  EXPECT_FALSE(read_sample_after(Duration(kMaxScanPeriodMs + 2)).has_readings);
}

TEST_F(PlcSampleTest, KnownBugAShadowBootTakesOneSampleFromAStoppedPlc) {
  plc.stopped_clock_ms = 1000;
  RegisterMap map = plc.map;
  map.observed_block = std::exchange(map.control_block, std::nullopt);
  io.emplace(ModbusClient(plc, plc, ModbusFraming::kTcp, 1), map.get_layout(), plc, arena.reset());
  ASSERT_TRUE(io->start_boot(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(read_sample_after(kSamplePeriod).has_readings), "has_readings");
  EXPECT_FALSE(read_sample_after(kSamplePeriod).has_readings);
}

TEST_F(PlcSampleTest, AClockAtAWrongRateCostsOneSampleAfterAnOutage) {
  create_driver();
  for (int index = 0; index < 4; ++index) {
    plc.stopped_clock_ms = index * 50'000;
    EXPECT_EQ(read_sample_after(index == 1 ? 600s : kSamplePeriod).has_readings, index != 1) << index;
  }
}

TEST_F(PlcSampleTest, P3AnotherSitesPlcGivesNoReading) {
  plc.map.test_stamp = 0x9E3779B9;
  plc.map.site_stamps = {plc.map.test_stamp};
  create_driver();
  for (const uint32_t stamp : {0x7654'3211U, plc.map.test_stamp, 0U}) {
    plc.header.test_stamp = stamp;
    const Sample& sample = read_sample_after(kSamplePeriod);
    const bool is_other_site = stamp == 0x7654'3211U;
    EXPECT_EQ(sample.totalisers_ml[0] == kNoReadingMl, is_other_site) << stamp;
    EXPECT_EQ(sample.depth_m < 0, is_other_site) << stamp;
  }
}

TEST_F(PlcSampleTest, ShadowModeIgnoresTheLevelSwitchesDuringATest) {
  plc.has_level_switches = true;
  plc.level_m = TestPlc::kFloatDepthM;
  RegisterMap map = plc.map;
  map.observed_block = std::exchange(map.control_block, std::nullopt);
  io.emplace(ModbusClient(plc, plc, ModbusFraming::kTcp, 1), map.get_layout(), plc, arena.reset());
  for (const uint32_t stamp : {0U, 0x9E3779B8U, 0x9E3779B9U}) {
    plc.header.test_stamp = stamp;
    EXPECT_EQ(read_sample_after(kSamplePeriod).actuators[0].level_switch,
              stamp == 0x9E3779B8U ? LevelSwitch::kNone : LevelSwitch::kFloat)
        << stamp;
  }
}

// A PLC that ignores reads of the block that it lacks would answer no delimiter, and so give no sample.
TEST(RegisterImage, ABlockThatIsOnlyObservedIsNoDelimiter) {
  RegisterMap map = make_standard_map(1, 1);
  map.observed_block = std::exchange(map.control_block, std::nullopt);
  HeapArena arena(RegisterImage::compute_arena_size(map.get_layout()));
  const std::optional<RequestRange> delimiter =
      RegisterImage(map.get_layout(), arena.reset()).find_delimiter();
  ASSERT_TRUE(delimiter);
  EXPECT_LT(delimiter.value_or(RequestRange{}).address, map.observed_block);
}

}  // namespace
}  // namespace stormmesh::test
