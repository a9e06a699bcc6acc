// P1: when a site leaves its actuators to the city's own operation, and when it takes them back.
#include "core/controller/control/handover_policy.h"

#include <gtest/gtest.h>

#include "control/test_tank.h"

namespace stormmesh::test {
namespace {

class HandoverPolicyTest : public testing::Test {
 protected:
  // Returns the last decision of `duration_s`.
  bool is_handed_over_after(int duration_s) {
    for (const int64_t end_ms = time_ms + int64_t{1000} * duration_s; time_ms < end_ms;) {
      time_ms += kActionPeriod.count();
      policy.update_state(config, {.time_ms = time_ms, .actuators = {&gate, 1}}, view, conditions);
      policy.record_decision(time_ms, gate.target < 1, has_low_inflow);
      gate.is_driven = !policy.is_handed_over();
    }
    return policy.is_handed_over();
  }

  void lose_downstream_state() {
    ASSERT_FALSE(is_handed_over_after(60));
    view.has_downstream_state = false;
  }

  std::array<ActuatorConfig, 1> actuators{make_gate()};
  SiteConfig config = make_tank_config(actuators);
  ActuatorReading gate{.position = 0.1F, .target = 0.1F, .is_driven = true};
  MeshView view{.has_downstream_state = true};
  HandoverConditions conditions;
  HandoverPolicy policy;
  bool has_low_inflow = false;
  int64_t time_ms = 0;
};

TEST_F(HandoverPolicyTest, HandsOverAfterTheTimeoutAndTakesOverAfterUninterruptedState) {
  lose_downstream_state();
  EXPECT_FALSE(is_handed_over_after(300));
  EXPECT_TRUE(is_handed_over_after(20));
  for (int count = 0; count < 5; ++count) {
    view.has_downstream_state = true;
    EXPECT_TRUE(is_handed_over_after(280));
    view.has_downstream_state = false;
    EXPECT_TRUE(is_handed_over_after(10));
  }
  view.has_downstream_state = true;
  EXPECT_FALSE(is_handed_over_after(300));
}

TEST_F(HandoverPolicyTest, BootsInQuickSuccessionShareOneWaitForAGrant) {
  view = {.is_awaiting_first_grant = true};
  has_low_inflow = true;
  // Each boot logs `mode`, and then waits for 4 minutes. Returns how many of ten end with the gate driven.
  const auto count_driving_boots = [&](OperatingMode mode, int64_t down_ms) {
    TestDisk disk;
    gate.is_driven = true;
    int count = 0;
    for (uint32_t epoch = 1; epoch <= 10; ++epoch) {
      ControllerStorage storage;
      EventLog log(config, storage.reset(), disk, epoch);
      log.handle_sample({.time_ms = time_ms += down_ms});
      policy = {};
      policy.restore_state(config, log, {.time_ms = time_ms, .actuators = {&gate, 1}});
      log.append(make_mode_record(time_ms, OperatingMode::kFallback));
      log.append(make_mode_record(time_ms, mode));
      EXPECT_TRUE(log.commit());
      count += is_handed_over_after(230) ? 0 : 1;
    }
    return count;
  };
  EXPECT_EQ(count_driving_boots(OperatingMode::kFallback, 10'000), 3);
  EXPECT_EQ(count_driving_boots(OperatingMode::kMesh, 10'000), 10);
  EXPECT_EQ(count_driving_boots(OperatingMode::kFallback, 3'600'000), 10);
}

TEST_F(HandoverPolicyTest, IntermittentStateDoesNotRestartTheTimeout) {
  lose_downstream_state();
  EXPECT_FALSE(is_handed_over_after(240));
  view.has_downstream_state = true;
  lose_downstream_state();
  EXPECT_TRUE(is_handed_over_after(100));
}

TEST_F(HandoverPolicyTest, ASiteInAnIslandKeepsControlUntilItsLastNeighbourIsSilent) {
  view.has_live_neighbour = true;
  lose_downstream_state();
  EXPECT_FALSE(is_handed_over_after(3600));
  view.has_live_neighbour = false;
  EXPECT_TRUE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, ARevocationHandsOverAtOnceEvenAtARootOrWhileDraining) {
  has_low_inflow = true;
  for (const uint8_t parent_index : {uint8_t{0}, kNoNeighbour}) {
    config.parent_index = parent_index;
    conditions.permit = PermitState::kHeld;
    EXPECT_FALSE(is_handed_over_after(10));
    conditions.permit = PermitState::kRevokedByRain;
    EXPECT_TRUE(is_handed_over_after(10));
  }
}

TEST_F(HandoverPolicyTest, AnExpiredPermitHandsOverInAStormButLetsStoredWaterDrain) {
  conditions.permit = PermitState::kExpired;
  has_low_inflow = true;
  EXPECT_FALSE(is_handed_over_after(3600));
  view.is_storm = true;
  EXPECT_TRUE(is_handed_over_after(10));
  EXPECT_TRUE(is_handed_over_after(3600));
  conditions.permit = PermitState::kHeld;
  EXPECT_TRUE(is_handed_over_after(280));
  EXPECT_FALSE(is_handed_over_after(30));
}

TEST_F(HandoverPolicyTest, RestsInDryWeatherOnceItHasDrainedAndUntilItRains) {
  conditions.permit = PermitState::kDry;
  EXPECT_FALSE(is_handed_over_after(7200));
  gate.target = view.pressure = 1;
  EXPECT_FALSE(is_handed_over_after(7200));
  view.pressure = 0;
  EXPECT_FALSE(is_handed_over_after(1790));
  EXPECT_TRUE(is_handed_over_after(10));
  view.pressure = kFullPressure;
  EXPECT_TRUE(is_handed_over_after(3600));
  conditions.permit = PermitState::kHeld;
  EXPECT_FALSE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, ResumesDrainingInDryWeatherAfterATripOrWear) {
  conditions.permit = PermitState::kDry;
  ASSERT_FALSE(is_handed_over_after(60));
  gate.is_driven = false;
  EXPECT_FALSE(is_handed_over_after(10));
  conditions.is_gate_exhausted = true;
  EXPECT_TRUE(is_handed_over_after(600));
  conditions.is_gate_exhausted = false;
  EXPECT_FALSE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, ResumesInDryWeatherOnlyIfThePreviousBootWasInControl) {
  conditions.permit = PermitState::kDry;
  gate.is_driven = false;
  EXPECT_TRUE(is_handed_over_after(60));
  policy = {};
  policy.record_earlier_control();
  EXPECT_FALSE(is_handed_over_after(10));
}

// A blocked gauge looks dry once the runoff has fallen.
TEST_F(HandoverPolicyTest, DoesNotResumeInDryWeatherAfterLosingItsPermit) {
  for (const PermitState loss : {PermitState::kExpired, PermitState::kRevokedByRunoff}) {
    conditions.permit = PermitState::kHeld;
    ASSERT_FALSE(is_handed_over_after(60));
    conditions.permit = loss;
    ASSERT_TRUE(is_handed_over_after(10));
    conditions.permit = PermitState::kDry;
    EXPECT_TRUE(is_handed_over_after(900));
  }
}

TEST_F(HandoverPolicyTest, AStationTakesOverOnlyOnceItsPumpsCouldStartAgain) {
  actuators[0] = make_pump(0.2F);
  gate = {.position = 1, .target = 1, .starts_in_last_hour = 1};
  gate.run_state_since_ms = 0;
  conditions.permit = PermitState::kRevokedByRain;
  ASSERT_TRUE(is_handed_over_after(70));
  conditions.permit = PermitState::kHeld;
  EXPECT_TRUE(is_handed_over_after(520));
  gate.starts_in_last_hour = 5;
  EXPECT_TRUE(is_handed_over_after(600));
  gate.starts_in_last_hour = 4;
  EXPECT_FALSE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, APumpThatAnOverrideDrivesAtTheEndOfARestIsNotTakenOverWithoutStarts) {
  actuators[0] = make_pump(0.2F);
  ControllerStorage storage;
  ControlLaw law(config, storage.reset());
  gate = {.starts_in_last_hour = 6, .is_driven = true};
  const auto is_handed_over = [&] {
    const Sample sample{.time_ms = time_ms += kActionPeriod.count(), .depth_m = 1, .actuators = {&gate, 1}};
    law.update_handover(sample, view);
    return law.decide(sample, /*is_suspect=*/false, view).to_hardware != 0;
  };
  ASSERT_FALSE(is_handed_over());
  law.rest({.time_ms = time_ms += kActionPeriod.count()});
  EXPECT_TRUE(is_handed_over());
  gate.starts_in_last_hour = 0;
  EXPECT_FALSE(is_handed_over());
}

TEST_F(HandoverPolicyTest, APendingPermitKeepsTheActuatorsButTakesNoneOver) {
  conditions.permit = PermitState::kPending;
  EXPECT_FALSE(is_handed_over_after(60));
  gate.is_driven = false;
  EXPECT_TRUE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, P4KeepsALongWaiverBeforeItHandsOver) {
  config.mesh.owner_reissue_count = 7;  // The waiver lasts 1,200 s from a sample that is 58 s old.
  lose_downstream_state();
  EXPECT_FALSE(is_handed_over_after(1150));
  EXPECT_TRUE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, KeepsAnOpenGateUntilItWouldClose) {
  gate.target = 1;
  lose_downstream_state();
  EXPECT_FALSE(is_handed_over_after(3600));
  policy.record_decision(time_ms, /*is_holding=*/true, /*has_low_inflow=*/true);
  EXPECT_TRUE(policy.is_handed_over());
  EXPECT_TRUE(is_handed_over_after(3600));
}

TEST_F(HandoverPolicyTest, DrainsByTheLocalRuleOnlyAfterAStormAndUntilItsInflowRises) {
  has_low_inflow = true;
  lose_downstream_state();
  EXPECT_FALSE(is_handed_over_after(3600));
  has_low_inflow = false;
  EXPECT_TRUE(is_handed_over_after(10));

  policy = {};
  has_low_inflow = view.has_downstream_state = view.is_storm = true;
  lose_downstream_state();
  EXPECT_TRUE(is_handed_over_after(320));
}

TEST_F(HandoverPolicyTest, TakesNothingFromTheHardwareBeforeItsFirstGrant) {
  gate.is_driven = false;
  view = {.has_downstream_state = true, .is_awaiting_first_grant = true};
  EXPECT_TRUE(is_handed_over_after(200));
  view.is_awaiting_first_grant = false;
  EXPECT_FALSE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, P4ARebootHandsOverOnlyOpenGates) {
  view.is_awaiting_first_grant = true;
  EXPECT_FALSE(is_handed_over_after(200));
  policy = {};
  gate.target = 1;
  EXPECT_TRUE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, AnExhaustedGateStaysWithTheHardwareWhileTheTakeoverIsDeferred) {
  conditions.defers_takeover = true;
  EXPECT_FALSE(is_handed_over_after(60));
  conditions.is_gate_exhausted = true;
  EXPECT_TRUE(is_handed_over_after(10));
  conditions.is_gate_exhausted = false;
  EXPECT_TRUE(is_handed_over_after(600));
  conditions.defers_takeover = false;
  EXPECT_FALSE(is_handed_over_after(10));
}

TEST_F(HandoverPolicyTest, ARootNeedsNoStateAndALocalSiteNeverTakesOver) {
  config.parent_index = kNoNeighbour;
  view = {};
  EXPECT_FALSE(is_handed_over_after(3600));
  config.mode = SiteMode::kLocal;
  EXPECT_TRUE(is_handed_over_after(10));
}

}  // namespace
}  // namespace stormmesh::test
