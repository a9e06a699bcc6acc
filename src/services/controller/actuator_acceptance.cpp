#include "services/controller/actuator_acceptance.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <random>
#include <tuple>

#include "core/controller/safety/pump_state.h"
#include "core/protocol/order.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using namespace std::chrono_literals;
using enum CommandKind;

constexpr uint16_t kSetKind = static_cast<uint16_t>(kSet);
// The ids of the test's orders, which a later test may remove. An operator's id is random.
constexpr uint32_t kFirstLockoutId = kMaxOrderId - 15;
constexpr uint32_t kExtraLockoutId = kFirstLockoutId + kMaxLockoutCount;
constexpr uint32_t kOverrideId = kExtraLockoutId + 1;
constexpr uint32_t kSecondOverrideId = kOverrideId + 1;
constexpr uint32_t kReleaseId = kSecondOverrideId + 1;
constexpr uint32_t kAbsentId = kReleaseId + 1;
constexpr uint32_t kLongOverrideMs = 3'600'000;
constexpr Duration kShortOverride = 20s;
constexpr float kOverrideSetting = 0.75F;

// A gate is never closed further than kLowSetting.
constexpr float kHoldingSetting = 0.8F;
constexpr float kLowSetting = 0.5F;
constexpr float kPositionTolerance = kMinRunningPosition;

bool is_test_order(uint32_t id) { return id >= kFirstLockoutId && id <= kMaxOrderId; }

// What a command that is ignored must leave as it is.
auto get_order_fields(const PlcActuatorStatus& status) {
  return std::tuple(status.last_key, status.order_version, status.lockout_ids, status.last_order_id,
                    status.ended_order_id, status.override_id);
}

// The next controller must not find a version for which an earlier order was signed.
uint32_t draw_version() { return std::random_device()() % kMaxOrderId + 1; }

}  // namespace

void expect_that(bool condition, std::string_view failure) {
  if (!condition) {
    throw PlcTestFailure(std::string(failure));
  }
}

void run_test_step(std::string_view title, const std::function<void()>& step) {
  try {
    step();
  } catch (const PlcTestFailure& failure) {
    throw PlcTestFailure(fmt::format("failed: {}: {}", title, failure.what()));
  }
  fmt::print("passed: {}\n", title);
  std::fflush(stdout);
}

ActuatorTest::ActuatorTest(PlcProbe& probe, const ControllerConfig& config, size_t index)
    : probe_(probe),
      name_(config.actuator_names[index]),
      limits_(config.actuators[index].limits),
      index_(index),
      opens_by_itself_(!is_pump() && config.actuators[index].has_rules == false) {}

void ActuatorTest::expect_that(bool condition, std::string_view failure) const {
  stormmesh::expect_that(condition, fmt::format("{} {}", name_, failure));
}

void ActuatorTest::check_preconditions() {
  const PlcActuatorStatus& status = get_status();
  const bool has_override = status.override_state == static_cast<uint16_t>(OverrideState::kRunning) &&
                            !is_test_order(status.override_id);
  if (has_override || status.has_flag(PlcActuatorStatus::kLocalLatchFlag) ||
      std::ranges::any_of(status.lockout_ids, [](uint32_t id) { return id != 0 && !is_test_order(id); })) {
    throw InputError(fmt::format(
        "{} has a lockout, an override or its local latch set, and --test-plc would move it", name_));
  }
  if (status.has_flag(PlcActuatorStatus::kFloatFlag)) {
    throw InputError(fmt::format("the float of {} is raised; run --test-plc in dry weather", name_));
  }
  expect_that(status.has_flag(PlcActuatorStatus::kFloatFittedFlag), "has no float fitted");
  expect_that(!needs_cut_out() || status.has_flag(PlcActuatorStatus::kCutOutFittedFlag),
              "has no cut-out fitted");
}

PlcCommand ActuatorTest::make_setting(uint16_t kind, float setting) {
  // The PLC ignores it unless its sample follows the last change.
  expect_that(probe_.wait_until(kResponseTime,
                                [&] {
                                  return std::min(get_status().change_age_ms,
                                                  get_status().run_state_age_ms) >= kMaxScanPeriod.count();
                                }),
              "has a change age or a run-state age that does not advance");
  return probe_.make_command(kind, setting);
}

PlcCommand ActuatorTest::make_order(CommandKind kind, uint32_t id, uint32_t operand) {
  PlcCommand command = probe_.make_command(static_cast<uint16_t>(kind), kOverrideSetting);
  command.order = {get_status().order_version, draw_version(), id, operand};
  return command;
}

void ActuatorTest::apply_command(const PlcCommand& command) {
  probe_.write_command(index_, command);
  expect_that(probe_.wait_until(kResponseTime, [&] { return get_status().last_key == command.key; }),
              fmt::format("does not show the key of a valid command of kind {}", command.kind));
}

void ActuatorTest::apply_order(CommandKind kind, uint32_t id, uint32_t operand, uint32_t expected_ended_id) {
  const PlcCommand command = make_order(kind, id, operand);
  apply_command(command);
  const PlcActuatorStatus& status = get_status();
  expect_that(status.order_version == command.order.new_version && status.last_order_id == id,
              "does not show the new version and the id of an order");
  expect_that(status.ended_order_id == expected_ended_id,
              fmt::format("shows {} as the id that an order ended; expected {}", status.ended_order_id,
                          expected_ended_id));
}

void ActuatorTest::expect_ignored(const PlcCommand& command, std::string_view description) {
  const auto get_fields = [&] {
    return std::tuple(get_order_fields(get_status()), is_driven(), is_driven() ? get_status().target : 0);
  };
  const auto expected = get_fields();
  probe_.write_command(index_, command);
  expect_that(!probe_.wait_until(kResponseTime, [&] { return get_fields() != expected; }),
              fmt::format("did not ignore {}", description));
}

void ActuatorTest::expect_override_state(OverrideState state, std::string_view failure) const {
  expect_that(get_status().override_state == static_cast<uint16_t>(state), failure);
}

void ActuatorTest::expect_position(float expected_position) const {
  expect_that(
      std::fabs(get_position() - expected_position) <= kPositionTolerance,
      fmt::format("moved from {:.2f} to {:.2f} while it was locked out", expected_position, get_position()));
}

// A running pump's feedback may be its speed.
void ActuatorTest::wait_for_position(float position) {
  const bool has_arrived = probe_.wait_until(limits_.stroke + kMovementTime, [&] {
    return is_pump() ? (get_position() >= kMinRunningPosition) == (position > 0)
                     : std::fabs(get_position() - position) <= kPositionTolerance / 2;
  });
  expect_that(has_arrived, fmt::format("is at {:.2f}; expected {:.2f}", get_position(), position));
}

float ActuatorTest::get_holding_setting() const { return is_pump() ? 0 : kHoldingSetting; }

void ActuatorTest::write_holding_setting() {
  probe_.write_command(index_, make_setting(kSetKind, get_holding_setting()));
}

void ActuatorTest::write_expired_command() {
  PlcCommand command = probe_.make_command(kSetKind, get_holding_setting());
  command.not_after_clock_ms = command.sample_clock_ms;
  probe_.write_command(index_, command);
}

void ActuatorTest::test_key_epochs(RecordKey last_key) {
  PlcCommand command = make_order(kRelease, 0);
  command.key = {last_key.epoch + 1, 0};
  probe_.write_command(index_, command);
  expect_that(probe_.wait_until(kResponseTime, [&] { return get_status().last_key == command.key; }),
              "ignored a command with a higher epoch and a lower sequence");
  PlcCommand older_command = make_order(kRelease, 0);
  older_command.key = {last_key.epoch, last_key.sequence + 1};
  expect_ignored(older_command, "a command with a lower epoch and a higher sequence");
}

void ActuatorTest::hold_back() {
  const float setting = get_holding_setting();
  apply_command(make_setting(kSetKind, setting));
  expect_that(is_driven() && get_status().target == setting, "is not driven to the target of a set command");
  wait_for_position(setting);
}

// Leaves a pump running, or a gate on its way.
void ActuatorTest::start_movement() {
  hold_back();
  if (!is_pump()) {
    apply_command(make_setting(kSetKind, kLowSetting));
    return;
  }
  const auto can_start = [&] {
    return !needs_cut_out() || (probe_.get_snapshot().level_m > limits_.dry_run_depth_m &&
                                !get_status().has_flag(PlcActuatorStatus::kCutOutFlag));
  };
  if (!can_start()) {
    probe_.wait_for_technician(fmt::format("let the level rise above the cut-out of {}", name_), can_start);
  }
  if (get_status().starts_in_last_hour >= limits_.max_starts_per_hour) {
    fmt::print("{} has used its starts, so the test waits for up to an hour\n", name_);
    std::fflush(stdout);
  }
  const bool has_rested = probe_.wait_until(1h + kMovementTime, [&] {
    return get_status().run_state_age_ms >= limits_.min_rest.count() &&
           get_status().starts_in_last_hour < limits_.max_starts_per_hour;
  });
  expect_that(has_rested, "has a run-state age that does not advance, or starts that never leave the hour");
  apply_command(make_setting(kSetKind, 1));
  start_times_.push_back(probe_.get_elapsed_time());
  wait_for_position(1);
  expect_that(
      probe_.wait_until(
          kMovementTime,
          [&] { return has_counted_starts() && get_status().run_state_age_ms <= 2 * kMovementTime.count(); }),
      "does not count or time its start");
}

// The rest of the hour allows for the time for which the PLC was off.
bool ActuatorTest::has_counted_starts() const {
  return get_status().starts_in_last_hour >= std::ranges::count_if(start_times_, [&](Duration time) {
           return probe_.get_elapsed_time() - time < 30min;
         });
}

void ActuatorTest::expect_locked_out() {
  if (is_pump()) {
    wait_for_position(0);
  }
  expect_that(std::fabs(get_status().target - get_position()) <= kPositionTolerance,
              "does not have its position as its target while it is locked out");
  const float position = get_position();
  expect_ignored(make_setting(kSetKind, 1), "a set command while it was locked out");
  expect_ignored(make_setting(PlcCommand::kReturnKind, 1), "a return command while it was locked out");
  expect_ignored(make_order(kOverride, kSecondOverrideId, kLongOverrideMs),
                 "an override while it was locked out");
  probe_.wait_for(kMovementTime);
  expect_position(position);
}

// The model opens a gate that has no rules. A pump's own logic depends on the level.
void ActuatorTest::expect_own_logic() {
  expect_that(!is_driven(), "is still driven");
  if (opens_by_itself_) {
    const bool has_opened = probe_.wait_until(limits_.stroke + kMovementTime, [&] {
      return get_position() > kHoldingSetting + kPositionTolerance;
    });
    expect_that(has_opened, "does not open under the PLC's own logic");
  }
}

void ActuatorTest::run_steps() {
  const auto run_step = [&](std::string_view title, void (ActuatorTest::*step)()) {
    run_test_step(fmt::format("{} of {}", title, name_), [&] { (this->*step)(); });
  };
  run_step("set and return", &ActuatorTest::test_set_and_return);
  run_step("invalid commands", &ActuatorTest::test_invalid_commands);
  run_step("a lockout", &ActuatorTest::test_lockout);
  run_step("overrides", &ActuatorTest::test_override);
  run_step("the local latch", &ActuatorTest::test_local_latch);
  if (needs_cut_out()) {
    run_step("the cut-out", &ActuatorTest::test_cut_out);
  }
}

void ActuatorTest::test_set_and_return() {
  hold_back();
  apply_command(make_setting(PlcCommand::kReturnKind, get_status().target));
  expect_that(get_status().change_age_ms <= 2 * kResponseTime.count(),
              "does not show the age of its last change");
  expect_own_logic();
}

void ActuatorTest::test_invalid_commands() {
  const auto expect_setting_ignored = [&](std::string_view description, const auto& change_command) {
    hold_back();
    for (const uint16_t kind : {kSetKind, PlcCommand::kReturnKind}) {
      PlcCommand command = make_setting(kind, get_status().target);
      change_command(command);
      expect_ignored(command, fmt::format("{} (kind {})", description, kind));
    }
  };
  const auto expect_order_ignored = [&](std::string_view description, const auto& change_command) {
    for (const CommandKind kind : {kLockout, kRelease, kOverride}) {
      PlcCommand command = make_order(kind, kAbsentId, kLongOverrideMs);
      change_command(command);
      expect_ignored(command, fmt::format("{} (kind {})", description, command.kind));
    }
  };
  const auto expect_any_ignored = [&](std::string_view description, const auto& change_command) {
    expect_setting_ignored(description, change_command);
    expect_order_ignored(description, change_command);
  };
  expect_any_ignored("an expired command",
                     [](PlcCommand& command) { command.not_after_clock_ms = command.sample_clock_ms; });
  expect_any_ignored("a command whose sample lies in the future", [](PlcCommand& command) {
    command.sample_clock_ms = command.not_after_clock_ms += kLongOverrideMs;
  });
  expect_setting_ignored("a command whose sample precedes its last change", [&](PlcCommand& command) {
    command.sample_clock_ms -= get_status().change_age_ms + kResponseTime.count();
  });
  expect_any_ignored("a command with a lower key", [&](PlcCommand& command) {
    command.key = {get_status().last_key.epoch, get_status().last_key.sequence - 1};
  });
  expect_any_ignored("a command with its last key",
                     [&](PlcCommand& command) { command.key = get_status().last_key; });
  expect_order_ignored("an order for another version",
                       [](PlcCommand& command) { ++command.order.base_version; });
}

void ActuatorTest::test_lockout() {
  start_movement();
  apply_order(kLockout, kFirstLockoutId, 0, 0);
  expect_that(std::ranges::count(get_status().lockout_ids, kFirstLockoutId) == 1,
              "has no slot with the lockout's id");
  expect_locked_out();
  apply_order(kRelease, kReleaseId, kFirstLockoutId, kFirstLockoutId);
}

void ActuatorTest::start_override() {
  apply_order(kOverride, kOverrideId, kLongOverrideMs, 0);
  expect_override_state(OverrideState::kRunning, "does not show an override as running");
  expect_that(get_status().override_id == kOverrideId && get_status().override_setting == kOverrideSetting,
              "does not show the id and the setting of an override");
}

void ActuatorTest::test_override() {
  start_override();
  apply_order(kRelease, kReleaseId, kAbsentId, 0);
  expect_override_state(OverrideState::kRunning, "lost its override to the release of another id");
  apply_order(kRelease, kReleaseId, kOverrideId, kOverrideId);
  expect_override_state(OverrideState::kEndedByOrder, "does not show that a release ended its override");
  start_override();
  apply_order(kLockout, kFirstLockoutId, 0, kOverrideId);
  expect_override_state(OverrideState::kEndedByOrder, "does not show that a lockout ended its override");
  apply_order(kRelease, kReleaseId, kFirstLockoutId, kFirstLockoutId);

  start_override();
  const uint32_t start_ms = probe_.get_snapshot().header.clock_ms;
  apply_order(kOverride, kSecondOverrideId, kShortOverride.count(), kOverrideId);
  const auto measure_elapsed_time = [&] {
    return Duration(probe_.get_snapshot().header.clock_ms - start_ms);
  };
  const uint32_t version = get_status().order_version;
  probe_.wait_until(kShortOverride + kResponseTime, [&] {
    const Duration expected = std::max(Duration(0), kShortOverride - measure_elapsed_time());
    expect_that(abs(Duration(get_status().override_remaining_ms) - expected) <= kResponseTime,
                fmt::format("shows {} ms of an override remaining; expected {}",
                            get_status().override_remaining_ms, expected.count()));
    return get_status().override_state != static_cast<uint16_t>(OverrideState::kRunning);
  });
  expect_override_state(OverrideState::kExpired, "does not show that its override has expired");
  expect_that(get_status().order_version == version, "changed its order version when an override expired");
}

void ActuatorTest::switch_local_latch(bool is_set) {
  const PlcActuatorStatus before = get_status();
  probe_.wait_for_technician(fmt::format("{} the local latch of {}", is_set ? "set" : "clear", name_), [&] {
    return get_status().has_flag(PlcActuatorStatus::kLocalLatchFlag) == is_set;
  });
  const PlcActuatorStatus& status = get_status();
  expect_that(status.order_version != before.order_version,
              "kept its order version at a switch of its local latch");
  expect_that(!is_set || status.local_latch_count != before.local_latch_count,
              "does not count its local latch");
  expect_that(std::max(status.local_latch_age_ms, status.change_age_ms) <= kMovementTime.count(),
              "does not show the age of a switch of its local latch");
  expect_that(status.lockout_ids == before.lockout_ids, "changed its slots at a switch of its local latch");
}

void ActuatorTest::set_local_latch() { switch_local_latch(true); }

void ActuatorTest::clear_local_latch() { switch_local_latch(false); }

void ActuatorTest::test_local_latch() {
  start_movement();
  start_override();
  set_local_latch();
  expect_override_state(OverrideState::kEndedByLocalLatch,
                        "does not show that its local latch ended its override");
  expect_locked_out();
  // The lockout must outlast the latch.
  apply_order(kLockout, kFirstLockoutId, 0, 0);
  clear_local_latch();
  expect_ignored(make_setting(kSetKind, 1),
                 "a set command under a lockout, after its local latch was cleared");
  apply_order(kRelease, kReleaseId, kFirstLockoutId, kFirstLockoutId);
}

void ActuatorTest::test_cut_out() {
  start_movement();
  const auto is_active = [&] { return get_status().has_flag(PlcActuatorStatus::kCutOutFlag); };
  probe_.wait_for_technician(fmt::format("activate the cut-out of {}", name_), is_active);
  expect_that(probe_.wait_until(kCutOutDelay + kResponseTime, [&] { return get_status().target == 0; }) &&
                  is_driven(),
              "is not driven to 0 after 10 s of an active cut-out");
  wait_for_position(0);
  probe_.wait_for_technician(fmt::format("deactivate the cut-out of {}", name_),
                             [&] { return !is_active(); });
}

void ActuatorTest::fill_slots() {
  std::array<uint32_t, kMaxLockoutCount> expected_ids{};
  const auto expect_slots = [&](std::string_view failure) {
    expect_that(std::ranges::is_permutation(get_status().lockout_ids, expected_ids), failure);
  };
  for (uint32_t index = 0; index < kMaxLockoutCount; ++index) {
    apply_order(kLockout, expected_ids[index] = kFirstLockoutId + index, 0, 0);
    expect_slots("does not hold each lockout in a slot of its own");
  }
  expect_ignored(make_order(kLockout, kExtraLockoutId), "a fifth lockout");
  apply_order(kLockout, kExtraLockoutId, expected_ids[1], expected_ids[1]);
  expected_ids[1] = kExtraLockoutId;
  expect_slots("does not replace just the lockout that a lockout names");
  apply_order(kRelease, kReleaseId, kAbsentId, 0);
  expect_slots("freed a slot for the release of another id");
  apply_order(kRelease, kReleaseId, expected_ids[0], expected_ids[0]);
  expected_ids[0] = 0;
  expect_slots("did not free just the slot that a release names");
  expect_ignored(make_setting(kSetKind, 1), "a set command while other lockouts remained");
  apply_order(kLockout, expected_ids[0] = kFirstLockoutId, 0, 0);
  expect_slots("does not use a slot again");
}

void ActuatorTest::remove_test_orders() {
  for (const uint32_t id : decltype(PlcActuatorStatus::lockout_ids)(get_status().lockout_ids)) {
    if (id != 0) {
      apply_order(kRelease, kReleaseId, id, id);
    }
  }
  if (const uint32_t id = get_status().override_id;
      get_status().override_state == static_cast<uint16_t>(OverrideState::kRunning)) {
    apply_order(kRelease, kReleaseId, id, id);
  }
}

void ActuatorTest::release_under_local_latch() {
  remove_test_orders();
  probe_.wait_for(kResponseTime);
  expect_that(get_status().has_flag(PlcActuatorStatus::kLocalLatchFlag), "lost its local latch to a release");
  expect_ignored(make_setting(kSetKind, 1), "a set command under its local latch, after the last release");
}

void ActuatorTest::expect_override_ended_by_restart() {
  expect_override_state(OverrideState::kEndedByRestart,
                        "does not show that the program's start ended its override");
}

void ActuatorTest::expect_retained_values(const PlcActuatorStatus& before) const {
  const PlcActuatorStatus& status = get_status();
  expect_that(get_order_fields(status) == get_order_fields(before),
              "did not retain its key, its order version, its slots or the ids of its last orders");
  expect_that(status.has_flag(PlcActuatorStatus::kLocalLatchFlag) ==
                      before.has_flag(PlcActuatorStatus::kLocalLatchFlag) &&
                  status.local_latch_count == before.local_latch_count &&
                  status.local_latch_age_ms < kMaxPlcAgeMs,
              "did not retain its local latch with its count and age");
  expect_that(!is_pump() || (status.run_state_age_ms < kMaxPlcAgeMs && has_counted_starts()),
              "did not retain its starts or the age of its last stop");
}

// The last release has the id 0, so that a controller finds no outcome of the test to log.
void ActuatorTest::write_cleanup() {
  const auto write_and_wait = [&](const PlcCommand& command) {
    probe_.write_command(index_, command);
    probe_.wait_for_scan();
  };
  const PlcActuatorStatus status = get_status();
  for (const uint32_t id : {status.lockout_ids[0], status.lockout_ids[1], status.lockout_ids[2],
                            status.lockout_ids[3], status.override_id}) {
    if (is_test_order(id)) {
      write_and_wait(make_order(kRelease, 0, id));
    }
  }
  write_and_wait(make_order(kRelease, 0, 0));
  write_and_wait(probe_.make_command(PlcCommand::kReturnKind, get_status().target));
}

}  // namespace stormmesh
