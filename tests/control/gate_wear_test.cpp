#include "core/controller/control/gate_wear.h"

#include <gtest/gtest.h>

#include "core/controller/control/gate_driver.h"
#include "core/controller/event_log/event_log.h"
#include "log/test_disk.h"

namespace stormmesh {
namespace {

constexpr int64_t kMinuteMs = 60'000;
constexpr float kStrokeS = 120;

class GateWearReplayTest : public testing::Test {
 protected:
  GateWearReplayTest() { log_.handle_sample({}); }

  void log_command(int64_t minute, float setting, Reason reason = Reason::kMesh) {
    Command command{.sample_time_ms = minute * kMinuteMs, .value = setting, .reason = reason};
    command.actuator_index = commanded_index;
    log_record(make_command_record(command));
    readings[commanded_index].last_key = log_.get_last_key();
    readings[commanded_index].last_change_ms = command.sample_time_ms;
  }

  void log_record(const Record& record) { ASSERT_TRUE(log_.append(record) && log_.commit()); }

  // One command every 4 minutes from minute 0, alternating between `low_setting` and 1.
  void log_cycles(int command_count, float low_setting) {
    for (int64_t index = 0; index < command_count; ++index) {
      log_command(4 * index, index % 2 == 0 ? low_setting : 1);
    }
  }

  GateWear restore_wear(int64_t minute, float measured_position, ActuatorMask gates = 0b01) const {
    GateWear wear(kStrokeS);
    wear.replay_log(log_, gates, {.time_ms = minute * kMinuteMs, .actuators = readings}, kStrokeS);
    wear.record_position(minute * kMinuteMs, measured_position);
    return wear;
  }

  std::array<ActuatorReading, 2> readings;
  uint8_t commanded_index = 0;

 private:
  SiteConfig config_;
  ControllerStorage storage_;
  test::TestDisk disk_;
  EventLog log_{config_, storage_.reset(), disk_, 1};
};

TEST(GateWearTest, AnOpeningAtTheStartOfARestIsNoWearAtTheWake) {
  for (const auto& [rest_minute_count, is_rested] : {std::pair(20, false), std::pair(120, true)}) {
    GateDriver driver(std::chrono::minutes(8));
    driver.record_position(0, 0);
    driver.record_position(rest_minute_count * kMinuteMs, 1);
    EXPECT_EQ(driver.get_wear().is_rested(), is_rested) << rest_minute_count;
  }
}

TEST(GateWearTest, TheWearBeforeAShortRestStillCounts) {
  GateDriver driver(std::chrono::seconds(10));
  for (int minute = 0; minute <= 8; ++minute) {
    driver.record_position(minute * kMinuteMs, minute % 2 == 0 ? 0.5F : 0.6F);
  }
  driver.record_position(30 * kMinuteMs, 1);
  EXPECT_EQ(driver.get_wear().get_reversal_count(), 8);
}

TEST_F(GateWearReplayTest, RestoresTheReversalsOfTheLastHour) {
  log_cycles(11, 0.8F);
  EXPECT_EQ(restore_wear(45, 0.81F).get_reversal_count(), 10);
  EXPECT_TRUE(restore_wear(45, 0.81F).is_exhausted());
  EXPECT_EQ(restore_wear(90, 0.81F).get_reversal_count(), 3);
}

TEST_F(GateWearReplayTest, RestoresTheRunningTime) {
  log_cycles(7, 0);
  EXPECT_TRUE(restore_wear(30, 0).is_exhausted());
  EXPECT_TRUE(restore_wear(100, 0).is_rested());
}

TEST_F(GateWearReplayTest, IgnoresOtherActuators) {
  log_cycles(11, 0.8F);
  EXPECT_EQ(restore_wear(45, 1, /*gates=*/0b10).get_reversal_count(), 0);
}

TEST_F(GateWearReplayTest, TakesEachLimitFromTheGateThatHasUsedMostOfIt) {
  log_cycles(7, 0);
  commanded_index = 1;
  log_cycles(9, 0.8F);
  ASSERT_FALSE(restore_wear(35, 0.8F, /*gates=*/0b10).is_exhausted());
  const GateWear wear = restore_wear(35, 0.8F, /*gates=*/0b11);
  EXPECT_EQ(wear.get_reversal_count(), 8);
  EXPECT_TRUE(wear.is_exhausted());
}

TEST_F(GateWearReplayTest, OutlastsAStepOfTheClock) {
  for (int64_t index = 0; index < 11; ++index) {
    log_command(200 + 4 * index, index % 2 == 0 ? 0.8F : 1);
  }
  for (const int64_t step_minutes : {-120, 120}) {
    readings[0].last_change_ms = (240 + step_minutes) * kMinuteMs;
    EXPECT_EQ(restore_wear(245 + step_minutes, 0.8F).get_reversal_count(), 10) << step_minutes;
  }
}

TEST_F(GateWearReplayTest, AStuckGateWasNotReopenedAfterEachCommand) {
  for (int64_t minute = 0; minute < 10; ++minute) {
    log_command(minute, 0.1F);
    log_record(make_outcome_record(minute * kMinuteMs + 5000, 0, {}, Outcome::kApplied, 0.5F));
  }
  EXPECT_TRUE(restore_wear(15, 0.5F).is_rested());
}

TEST_F(GateWearReplayTest, ACommandThatStopsAMovingGateIsNoReversal) {
  log_command(0, 0);
  for (int64_t step = 1; step <= 5; ++step) {
    log_command(5 + step, 1);
    const float rounded_position =
        static_cast<float>(10 * step) / kStrokeS - 1e-6F * static_cast<float>(step);
    log_record(
        make_command_record({.sample_time_ms = (5 + step) * kMinuteMs + 10'000, .value = rounded_position}));
  }
  EXPECT_EQ(restore_wear(15, 50 / kStrokeS).get_reversal_count(), 1);
}

TEST_F(GateWearReplayTest, CountsOpeningsByTheHardware) {
  log_command(0, 0.2F);
  log_command(5, 0.2F, Reason::kHardware);
  log_command(10, 0.2F);
  EXPECT_EQ(restore_wear(15, 0.2F).get_reversal_count(), 2);
  EXPECT_EQ(restore_wear(15, 1).get_reversal_count(), 3);

  log_command(20, 0.2F);
  log_record(make_outcome_record(20 * kMinuteMs + 5000, 0, {}, Outcome::kApplied, 0.96F));
  EXPECT_EQ(restore_wear(25, 0.2F).get_reversal_count(), 4);
}

}  // namespace
}  // namespace stormmesh
