// The part of `stormmesh-controller --test-plc` that concerns one gate or pump.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "services/controller/plc_probe.h"

namespace stormmesh {

// From a write or a switch until its effect must show.
inline constexpr Duration kResponseTime = 3 * kMaxScanPeriod;
// Within this time a pump's feedback follows, and a gate that moves has moved visibly.
inline constexpr Duration kMovementTime{30'000};

// Throws PlcTestFailure with `failure` unless `condition` holds.
void expect_that(bool condition, std::string_view failure);
// Prints `title` once `step` has passed, and adds it to the message of a failure.
void run_test_step(std::string_view title, const std::function<void()>& step);

// Every method but write_cleanup throws PlcTestFailure if the PLC breaks a rule.
class ActuatorTest {
 public:
  // `probe` and `config` outlive this object.
  ActuatorTest(PlcProbe& probe, const ControllerConfig& config, size_t index);

  // Throws InputError if an operator's order or a person at the site holds the actuator.
  void check_preconditions();
  // Those that an interrupted test has left.
  void remove_test_orders();
  // The steps that need no other actuator. They start a pump three times, within its rests.
  void run_steps();

  // Drives a gate slightly closed, and a pump to a stop.
  void hold_back();
  // Writes the setting of hold_back, without waiting for its effect.
  void write_holding_setting();
  // A command that the PLC must ignore.
  void write_expired_command();
  // The test's last commands. `last_key` is the highest of the others.
  void test_key_epochs(RecordKey last_key);
  void expect_own_logic();
  void expect_position(float expected_position) const;
  void fill_slots();
  void set_local_latch();
  void clear_local_latch();
  void release_under_local_latch();
  void start_override();
  void expect_override_ended_by_restart();
  void expect_retained_values(const PlcActuatorStatus& before) const;
  // Removes the test's orders and returns the actuator, without waiting for either.
  void write_cleanup();

 private:
  const PlcActuatorStatus& get_status() const { return probe_.get_snapshot().statuses[index_]; }
  float get_position() const { return probe_.get_snapshot().positions[index_]; }
  bool is_driven() const { return get_status().has_flag(PlcActuatorStatus::kDrivenFlag); }
  bool is_pump() const { return limits_.kind == ActuatorKind::kPump; }
  float get_holding_setting() const;
  bool needs_cut_out() const { return is_pump() && limits_.dry_run_depth_m > 0; }
  void expect_that(bool condition, std::string_view failure) const;

  PlcCommand make_setting(uint16_t kind, float setting);
  PlcCommand make_order(CommandKind kind, uint32_t id, uint32_t operand = 0);
  void apply_command(const PlcCommand& command);
  void apply_order(CommandKind kind, uint32_t id, uint32_t operand, uint32_t expected_ended_id);
  void expect_ignored(const PlcCommand& command, std::string_view description);
  void expect_locked_out();
  void expect_override_state(OverrideState state, std::string_view failure) const;
  void wait_for_position(float position);
  void start_movement();
  bool has_counted_starts() const;
  void switch_local_latch(bool is_set);

  void test_set_and_return();
  void test_invalid_commands();
  void test_lockout();
  void test_override();
  void test_local_latch();
  void test_cut_out();

  PlcProbe& probe_;
  const std::string& name_;
  const ActuatorLimits& limits_;
  size_t index_;
  bool opens_by_itself_;
  std::vector<Duration> start_times_;  // Of the test's own starts. See PlcProbe::get_elapsed_time.
};

}  // namespace stormmesh
