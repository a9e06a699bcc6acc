// P1: a PLC that lacks a protection is never driven, and its lockouts still work.

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderOutcome;
using testing::ElementsAre;

enum class Defect : uint8_t { kVersion1, kNoFloat, kNoCutOut, kUntested };

class DefectivePlc : public StationTest, public testing::WithParamInterface<Defect> {
 protected:
  void plant_defect() {
    plc->header.version = GetParam() == Defect::kVersion1 ? 1 : kControlBlockVersion;
    plc->cleared_flags = (GetParam() == Defect::kNoFloat ? PlcActuatorStatus::kFloatFittedFlag : 0) |
                         (GetParam() == Defect::kNoCutOut ? PlcActuatorStatus::kCutOutFittedFlag : 0);
    plc->header.test_stamp = GetParam() == Defect::kUntested ? 1 : 0;
  }
};

using WriteProtectedPlc = StationTest;

TEST_F(WriteProtectedPlc, RaisesAnAlarmAtRestUntilItTakesAWriteAgain) {
  create_station();
  plc->level_m = 0.3F;
  boot_controller();
  run_for(1800s);
  const auto refuse_writes = [&](Duration duration) {
    plc->inject_fault = [&](uint16_t address) {
      const bool is_write = address > plc->get_address(0) && address != plc->get_address(kFirstStatusOffset);
      return is_write ? std::optional(PlcFault{PlcError::kException, 1}) : std::nullopt;
    };
    run_for(duration);
    plc->inject_fault = [](uint16_t) { return std::nullopt; };
  };
  refuse_writes(20s);
  run_for(20s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcDefect), testing::IsEmpty());
  refuse_writes(300s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcDefect), ElementsAre(1));
  run_for(20s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcDefect), ElementsAre(1, 0));
}

INSTANTIATE_TEST_SUITE_P(Defects, DefectivePlc,
                         testing::Values(Defect::kVersion1, Defect::kNoFloat, Defect::kNoCutOut,
                                         Defect::kUntested));

TEST_P(DefectivePlc, TakesLockoutsAndReleasesAndNoSetting) {
  create_station(8);
  plant_defect();
  plc->level_m = 3.1F;
  ASSERT_FALSE(boot_controller().may_drive);
  run_for(60s);
  execute_order({.id = 1, .action = OrderAction::kOverride, .duration_ms = 900'000});
  execute_order({.id = 2, .action = OrderAction::kLockout});
  execute_order({.id = 3, .action = OrderAction::kLockout});
  execute_order({.id = 4, .target_id = 2});
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
  execute_order({.id = 5, .target_id = 3});
  EXPECT_FALSE(plc->pumps[0].is_locked_out);
  EXPECT_EQ(list_order_events(), (std::vector<OrderEvent>{{1, kRefusedUntested},
                                                          {2, kApplied},
                                                          {3, kApplied},
                                                          {4, kApplied},
                                                          {2, kReleased, 4},
                                                          {5, kApplied},
                                                          {3, kReleased, 5}}));
  EXPECT_THAT(list_records(RecordKind::kCommand), testing::IsEmpty());
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcDefect), ElementsAre(1));
  EXPECT_FALSE(std::ranges::any_of(plc->pumps, &TestPlc::Pump::is_driven));
}

TEST_P(DefectivePlc, ThatReplacesASoundOneIsLeftToItsWatchdog) {
  create_station();
  start_driven_pumps();
  EXPECT_THAT(list_alarm_changes(AlarmCode::kPlcDefect), testing::IsEmpty());
  plant_defect();
  const RecordKey key = plc->pumps[0].status.last_key;
  run_for(kHeartbeatTimeout + kSamplePeriod);
  EXPECT_FALSE(plc->pumps[0].is_driven);
  run_for(120s);
  EXPECT_EQ(plc->pumps[0].status.last_key, key);
}

class Version1Plc : public StationTest {
 protected:
  Version1Plc() {
    create_station();
    plc->header.version = 1;
  }
};

TEST_F(Version1Plc, P1ItsLockoutsStayInForceAndReturnAfterItsUpgrade) {
  plc->pumps[0].version1_words = {41, 42};
  plc->pumps[0].is_locked_out = true;
  boot_controller();
  EXPECT_FALSE(run_until(600s, [&] { return !plc->pumps[0].is_locked_out; }));
  execute_order({.id = 1, .target_id = 41});
  EXPECT_THAT(plc->pumps[0].version1_words, ElementsAre(42, 0, 0, 0));
  plc->header.version = kControlBlockVersion;
  plc->pumps[0] = {};
  run_for(20s);
  EXPECT_THAT(plc->pumps[0].orders.lockout_ids, ElementsAre(42, 0, 0, 0));
}

TEST_F(Version1Plc, P1AReleaseSparesALatchThatWasSetAtTheSite) {
  plc->pumps[0].is_locked_out = true;
  boot_controller();
  run_for(60s);
  for (uint32_t id = 1; id <= kMaxLockoutCount; ++id) {
    execute_order({.id = id, .action = OrderAction::kLockout});
  }
  for (uint32_t id = 1; id <= kMaxLockoutCount; ++id) {
    execute_order({.id = 10 + id, .target_id = id, .sequence = id});
  }
  EXPECT_TRUE(plc->pumps[0].is_locked_out);
  plc->pumps[0].is_locked_out = false;
  EXPECT_FALSE(run_until(120s, [&] { return plc->pumps[0].is_locked_out; }));
}

}  // namespace
}  // namespace stormmesh::test
