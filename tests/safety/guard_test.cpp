// P1: the limits and the order of authority.

#include "core/controller/safety/guard.h"

#include <gtest/gtest.h>

#include <cmath>

namespace stormmesh {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kNowMs = 1'000'000;

class GuardTest : public testing::Test {
 protected:
  GuardTest() {
    config.max_depth_m = 2.0F;
    config.actuators = std::span(&actuator, 1);
    sample = {.time_ms = kNowMs, .depth_m = 1.0F, .actuators = std::span(&reading, 1)};
    reading.is_driven = true;
    reading.target = 0.5F;
  }

  void use_pump(bool is_running, Duration time_in_state) {
    actuator.limits = {.kind = ActuatorKind::kPump,
                       .max_starts_per_hour = 6,
                       .dry_run_depth_m = 0.2F,
                       .min_run = 120s,
                       .min_rest = 60s};
    reading.target = reading.position = is_running ? 1.0F : 0.0F;
    reading.run_state_since_ms = kNowMs - time_in_state.count();
  }

  std::optional<Command> validate(const Request& request, Duration sample_age = 0s,
                                  bool is_plausible = true) {
    return guard.validate_request(0, request, sample, sample_age, is_plausible);
  }

  ActuatorConfig actuator;
  SiteConfig config;
  ActuatorReading reading;
  Sample sample;
  Guard guard{config};
};

TEST_F(GuardTest, CommandExpiresWithItsSampleOrItsDownstreamState) {
  EXPECT_EQ(validate({.setting = 0.3F})->not_after_ms, kNowMs + 10'000);
  EXPECT_EQ(
      validate({.setting = 0.3F, .reason = Reason::kMesh, .valid_until_ms = kNowMs + 4000})->not_after_ms,
      kNowMs + 4000);
  EXPECT_FALSE(validate({.setting = 0.3F, .reason = Reason::kMesh, .valid_until_ms = kNowMs + 4000}, 5s));
}

TEST_F(GuardTest, RefusesStaleImplausibleAndUndefinedInput) {
  EXPECT_FALSE(validate({.setting = 0.3F}, 10s));
  EXPECT_FALSE(validate({.setting = 0.3F}, 0s, /*is_plausible=*/false));
  EXPECT_FALSE(validate({.setting = NAN}));
  EXPECT_EQ(validate({.setting = 7})->value, 1);
}

TEST_F(GuardTest, NamesTheCauseOfTheAuthorityThatDecided) {
  const auto find_cause = [this](const Request& request) {
    EXPECT_TRUE(validate(request));
    return guard.get_last_cause(0);
  };
  EXPECT_EQ(find_cause({.setting = 0.3F, .cause = MoveCause::kStore}), MoveCause::kStore);
  EXPECT_EQ(find_cause({.setting = 0.3F, .reason = Reason::kOverride}), MoveCause::kOperator);
  sample.depth_m = 2.5F;
  EXPECT_EQ(find_cause({.setting = 0.3F, .cause = MoveCause::kStore}), MoveCause::kFloodLevel);
  use_pump(true, 300s);
  sample.depth_m = 0.1F;
  EXPECT_EQ(find_cause({.setting = 1, .cause = MoveCause::kDrain}), MoveCause::kEquipmentProtection);
}

TEST_F(GuardTest, AllowsOneChangeInTenSeconds) {
  reading.last_change_ms = kNowMs - 9999;
  EXPECT_FALSE(validate({.setting = 0.3F}));
  reading.last_change_ms = kNowMs - 10'000;
  EXPECT_TRUE(validate({.setting = 0.3F}));
}

TEST_F(GuardTest, RepeatsASettingOnlyForANewReasonOrAfterATrip) {
  EXPECT_TRUE(validate({.setting = 0.5F, .reason = Reason::kMesh}));
  EXPECT_FALSE(validate({.setting = 0.5F, .reason = Reason::kMesh}));
  EXPECT_TRUE(validate({.setting = 0.5F, .reason = Reason::kLocal}));
  reading.is_driven = false;
  EXPECT_TRUE(validate({.setting = 0.5F, .reason = Reason::kLocal}));
}

TEST_F(GuardTest, FloodLevelOutranksAnOverrideUntilTheLevelHasFallen) {
  const Request shut{.setting = 0, .reason = Reason::kOverride};
  sample.depth_m = 2.01F;
  const Command opening = validate(shut).value();
  EXPECT_EQ(opening.value, 1);
  EXPECT_EQ(opening.reason, Reason::kSafety);

  reading.target = 1;
  sample.depth_m = 1.95F;
  EXPECT_FALSE(validate(shut));
  sample.depth_m = 1.7F;
  EXPECT_EQ(validate(shut)->value, 0);
}

TEST_F(GuardTest, AnOverrideIsNotStoredWhileItsSettingMissesItsDeadline) {
  const Request request{.setting = 0.2F,
                        .reason = Reason::kOverride,
                        .valid_until_ms = kNowMs + 500,
                        .order_update = OrderUpdate{.arguments = {.order_id = 7}}};
  EXPECT_FALSE(validate(request, 1s));
}

TEST_F(GuardTest, NothingHoldsBackWhileNoiseCouldHideALevelAboveTheLimit) {
  config.sensor_noise_m = 0.01F;
  sample.depth_m = 1.95F;
  EXPECT_EQ(validate({.setting = 0.3F})->value, 0.3F);
  sample.depth_m = 1.97F;
  EXPECT_EQ(validate({.setting = 0.3F})->value, 1);
}

TEST_F(GuardTest, HoldingBackExpiresBeforeARisingLevelCanPassTheLimit) {
  sample.depth_m = 1.7F;
  EXPECT_EQ(validate({.setting = 0.3F})->not_after_ms, sample.time_ms + 10'000);
  sample.time_ms += 10'000;
  sample.depth_m = 1.9F;
  EXPECT_LT(validate({.setting = 0.3F})->not_after_ms, sample.time_ms + 5000);
}

TEST_F(GuardTest, LockoutOutranksTheFloodLevel) {
  reading.is_locked_out = true;
  sample.depth_m = 3;
  EXPECT_FALSE(validate({.setting = 1}));
}

TEST_F(GuardTest, AnOrderMovesTheLatchEvenWithASuspectSensor) {
  const OrderUpdate lockout{CommandKind::kLockout, {.order_id = 5}};
  const Command command = validate({.order_update = lockout}, 0s, false).value();
  EXPECT_EQ(command.kind, CommandKind::kLockout);
  EXPECT_EQ(command.order.order_id, 5);
  reading.is_locked_out = true;
  EXPECT_EQ(validate({.order_update = OrderUpdate{CommandKind::kRelease}}, 0s, false)->kind,
            CommandKind::kRelease);
}

TEST_F(GuardTest, AReleaseWaitsOnlyForAProtectiveSetting) {
  use_pump(true, 300s);
  const OrderUpdate release{CommandKind::kRelease};
  sample.depth_m = 1;
  EXPECT_EQ(validate({.setting = 0, .order_update = release})->kind, CommandKind::kRelease);
  sample.depth_m = 0.1F;
  EXPECT_EQ(validate({.setting = 0, .order_update = release})->kind, CommandKind::kSet);
}

TEST_F(GuardTest, TheStopOfADryPumpDoesNotExpireWithTheDownstreamState) {
  use_pump(true, 300s);
  sample.depth_m = 0.1F;
  EXPECT_TRUE(validate({.setting = 0, .reason = Reason::kMesh, .valid_until_ms = kNowMs + 1000}, 2s));
}

TEST_F(GuardTest, P4AGateThatIsReturnedKeepsItsSetting) {
  EXPECT_EQ(validate({.is_for_hardware = true})->value, reading.target);
  sample.depth_m = 2.5F;
  EXPECT_EQ(validate({.is_for_hardware = true})->value, 1);
}

TEST_F(GuardTest, PumpKeepsItsMinimumRunUnlessDry) {
  use_pump(true, 119s);
  EXPECT_FALSE(validate({.setting = 0}));
  sample.depth_m = 0.2F;
  const Command stop = validate({.setting = 1}).value();
  EXPECT_EQ(stop.value, 0);
  EXPECT_EQ(stop.reason, Reason::kSafety);

  use_pump(true, 120s);
  sample.depth_m = 1;
  EXPECT_EQ(validate({.setting = 0})->value, 0);
}

TEST_F(GuardTest, EquipmentProtectionOutranksTheFloodLevel) {
  sample.depth_m = 2.2F;
  use_pump(false, 59s);
  EXPECT_FALSE(validate({.setting = 1}));
  use_pump(false, 60s);
  reading.starts_in_last_hour = 6;
  EXPECT_FALSE(validate({.setting = 1}));
  reading.starts_in_last_hour = 5;
  EXPECT_EQ(validate({.setting = 0})->value, 1);
}

TEST_F(GuardTest, PumpDoesNotStartDry) {
  use_pump(false, 600s);
  sample.depth_m = 0.1F;
  EXPECT_FALSE(validate({.setting = 1, .reason = Reason::kOverride}));
}

TEST_F(GuardTest, NoiseDoesNotRestartAnOverriddenPumpAtItsDryRunDepth) {
  config.sensor_noise_m = 0.01F;
  use_pump(false, 600s);
  sample.depth_m = 0.27F;
  EXPECT_FALSE(validate({.setting = 1, .reason = Reason::kOverride}));
  sample.depth_m = 0.29F;
  EXPECT_EQ(validate({.setting = 1, .reason = Reason::kOverride}).value_or(Command{}).value, 1);
}

// In the first 15 s, a pump that has just started and whose feedback lags gives the same reading.
TEST_F(GuardTest, TakesOverARestingPumpAsItStandsOnceItsFeedbackHasFollowed) {
  reading.is_driven = false;
  for (const Duration rest : {0ms, 10'000ms, 14'999ms}) {
    use_pump(false, rest);
    EXPECT_FALSE(validate({.setting = 1})) << rest.count();
  }
  for (const Duration rest : {15'000ms, 30'000ms, 59'999ms}) {
    use_pump(false, rest);
    const Command command = validate({.setting = 1}).value_or(Command{.value = 1});
    EXPECT_EQ(command.value, 0) << rest.count();
    EXPECT_EQ(command.reason, Reason::kSafety) << rest.count();
  }
  use_pump(false, 60s);
  EXPECT_EQ(validate({.setting = 1}).value_or(Command{}).value, 1);
}

TEST_F(GuardTest, LeavesAMinimumRunToTheHardwareThatStartedIt) {
  config.parent_index = 0;
  use_pump(true, 119s);
  reading.is_driven = false;
  EXPECT_FALSE(validate({.setting = 0}));
  EXPECT_FALSE(validate({.setting = 1}));
  EXPECT_EQ(validate({.setting = 1, .reason = Reason::kOverride})->value, 1);
  EXPECT_EQ(validate({.setting = 0, .reason = Reason::kOverride})->value, 1);
  sample.depth_m = 0.2F;
  EXPECT_EQ(validate({.setting = 1})->value, 0);
  sample.depth_m = 2.2F;
  EXPECT_EQ(validate({.setting = 0})->value, 1);

  use_pump(true, 120s);
  sample.depth_m = 1;
  EXPECT_EQ(validate({.setting = 0})->value, 0);
}

TEST_F(GuardTest, AnOverrideThatIsSuspendedAgainStopsTheGateUntilItsDriveHasRested) {
  actuator.limits.stroke = 50s;
  const Request shut{.setting = 0, .reason = Reason::kOverride};
  const auto decide_at_depth = [&](float depth_m, const Request& request) {
    sample.time_ms += kActionPeriod.count();
    sample.depth_m = depth_m;
    return reading.target = validate(request).value_or(Command{.value = reading.target}).value;
  };
  reading.position = 0.4F;
  EXPECT_EQ(decide_at_depth(2.01F, shut), 1);
  EXPECT_EQ(decide_at_depth(1.7F, shut), 0);
  const int64_t resume_ms = sample.time_ms + 900'000;
  EXPECT_EQ(decide_at_depth(2.01F, shut), 1);
  EXPECT_FLOAT_EQ(decide_at_depth(1.7F, shut), 0.6F);
  EXPECT_EQ(decide_at_depth(2.01F, shut), 1);
  reading.position = 0.7F;
  while (sample.time_ms + kActionPeriod.count() < resume_ms) {
    reading.position = decide_at_depth(1.7F, shut);
    ASSERT_FLOAT_EQ(reading.position, 0.9F);
  }
  EXPECT_EQ(decide_at_depth(1.7F, shut), 0);

  EXPECT_EQ(decide_at_depth(2.01F, shut), 1);
  EXPECT_EQ(decide_at_depth(1.7F, shut), 1);
  EXPECT_EQ(decide_at_depth(1.7F, {.reason = Reason::kOverride,
                                   .order_update = OrderUpdate{.arguments = {.order_id = 7}}}),
            0);
}

}  // namespace
}  // namespace stormmesh
