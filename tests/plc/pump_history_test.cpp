// P1: the controller's copy of a pump's starts counts each start once.
#include "core/plc/pump_history.h"

#include <gtest/gtest.h>

namespace stormmesh::test {
namespace {

class PumpHistoryTest : public testing::Test {
 protected:
  // Takes one sample of a driven pump, and returns the corrected count.
  int count_starts(float target, uint16_t plc_count, bool has_plc_restarted = false) {
    ActuatorReading reading;
    reading.is_driven = true;
    reading.target = target;
    reading.starts_in_last_hour = plc_count;
    now_ms += 5000;
    history.correct_reading(now_ms, has_plc_restarted, reading);
    return reading.starts_in_last_hour;
  }

  PumpHistory history;
  int64_t now_ms = 0;
};

TEST_F(PumpHistoryTest, AStartThatThePlcCountsLateCountsOnceAfterARestart) {
  count_starts(0, 0, true);
  for (uint16_t count = 1; count <= 3; ++count) {
    EXPECT_EQ(count_starts(1, count - 1), count);
    EXPECT_EQ(count_starts(1, count), count);
    count_starts(0, count);
  }
}

TEST_F(PumpHistoryTest, AStartByThePlcsOwnLogicAddsToTheCountThatARestartLost) {
  count_starts(0, 2);
  count_starts(0, 0, true);
  count_starts(1, 0);
  EXPECT_EQ(count_starts(1, 1), 3);
  EXPECT_EQ(count_starts(1, 2), 4);
}

TEST_F(PumpHistoryTest, AStartThatThePlcCountsEarlyCountsOnceAfterARestart) {
  count_starts(0, 0, true);
  for (uint16_t count = 1; count <= 3; ++count) {
    EXPECT_EQ(count_starts(0, count), count);
    EXPECT_EQ(count_starts(1, count), count);
  }
}

TEST_F(PumpHistoryTest, StartsThatThePlcCountedLateBeforeARestartExpireAfterAnHour) {
  count_starts(0, 0);
  for (uint16_t count = 1; count <= 6; ++count) {
    now_ms += count == 4 ? 2'700'000 : 0;
    count_starts(1, count - 1);
    count_starts(1, count);
    count_starts(0, count);
  }
  EXPECT_EQ(count_starts(0, 0, true), 6);
  now_ms = 3'700'000;
  EXPECT_EQ(count_starts(0, 0), 3);
}

TEST_F(PumpHistoryTest, ARetainedCountThatFallsAcrossARestartIsNotAddedAgain) {
  count_starts(0, 4);
  EXPECT_EQ(count_starts(0, 3, true), 3);
  EXPECT_EQ(count_starts(0, 1), 1);
}

}  // namespace
}  // namespace stormmesh::test
