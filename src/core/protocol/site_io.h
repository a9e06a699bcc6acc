// What passes between a controller and its own site's I/O module, which is hardware and survives
// the controller's crashes and the loss of its disk.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>

#include "core/protocol/units.h"

namespace stormmesh {

inline constexpr size_t kMaxActuators = 8;
// Bit i stands for the site's actuator i.
using ActuatorMask = uint8_t;
inline constexpr size_t kMaxTotalisers = 1024;

// Marks a time on the I/O clock for an event that has not happened.
inline constexpr int64_t kNeverMs = INT64_MIN / 2;

// In place of a totaliser's reading that is not a number. The sum of a site's readings still fits.
inline constexpr int64_t kNoReadingMl = INT64_MIN / 4096;

// In place of the count of a site that has no rain gauge, or a dead one.
inline constexpr int64_t kNoRainReading = -1;

inline constexpr size_t kMaxLockoutCount = 4;

// Of an actuator's last override. The values are those of the control block.
enum class OverrideState : uint8_t {
  kEndedByOrder,  // Also if there has been none.
  kRunning,
  kExpired,
  kEndedByLocalLatch,
  kEndedByRestart,  // Of the PLC's program.
};

// What the PLC records of the orders of one actuator. Times are on the I/O clock.
struct OrderRegisters {
  int64_t override_end_ms = kNeverMs;        // While it runs.
  int64_t local_latch_change_ms = kNeverMs;  // No earlier than when it was last set or cleared.
  // An order applies only to the version that it names. Each order and each change of the local latch changes
  // it. 0 in a PLC that has had neither.
  uint32_t version = 0;
  std::array<uint32_t, kMaxLockoutCount> lockout_ids{};  // 0 in a free slot.
  uint32_t last_order_id = 0;
  uint32_t ended_order_id = 0;  // The lockout or the override that the last order ended, or 0.
  uint32_t override_id = 0;     // Of the last override, also after its end.
  float override_setting = 0;
  uint16_t local_latch_count = 0;  // How often it has been set.
  OverrideState override_state = OverrideState::kEndedByOrder;
  bool is_latched_locally = false;  // By a person at the site. No command changes it.

  bool holds_lockout(uint32_t id) const { return id != 0 && std::ranges::count(lockout_ids, id) > 0; }
  bool is_locked_out() const { return is_latched_locally || lockout_ids != decltype(lockout_ids){}; }
  uint32_t get_running_override_id() const {
    return override_state == OverrideState::kRunning ? override_id : 0;
  }
  bool operator==(const OrderRegisters&) const = default;
};

// Which of the level switches is active. They do not depend on the level sensor.
enum class LevelSwitch : uint8_t {
  kNone,
  kCutOut,  // The level is at or below the pump's dry-run depth.
  kFloat,   // The level is at least kFloatMarginM above `max_depth_m`.
};

struct ActuatorReading {
  float downstream_depth_m = 0;           // Noisy and quantised.
  float position = 0;                     // 0 shut or stopped, 1 fully open or running.
  float target = 0;                       // The last setting applied; equals `position` unless `is_driven`.
  RecordKey last_key;                     // Of the last command applied.
  int64_t last_change_ms = kNeverMs;      // When that command was applied.
  int64_t run_state_since_ms = kNeverMs;  // When a pump last started or stopped, whoever caused it.
  OrderRegisters orders;
  uint16_t starts_in_last_hour = 0;  // A pump's starts in the 3,600 s up to this sample.
  bool is_driven = false;            // False before the first command, and after a trip or a return.
  bool is_locked_out = false;        // As OrderRegisters::is_locked_out.
  bool has_control_block = true;     // Otherwise only the depth and the position have been read.
  LevelSwitch level_switch = LevelSwitch::kNone;
  bool has_valid_position = true;  // Otherwise `position` is the last valid one.
};

// What a meter's device says of its own count.
struct MeterQuality {
  uint16_t reset_count = 0;  // It changes whenever anything but water changes the count.
  bool has_fault = false;
};

// The spans are valid only during the call that receives the sample.
struct Sample {
  int64_t time_ms = 0;       // On the I/O clock; a multiple of kSamplePeriod.
  int64_t wall_time_ms = 0;  // The site's wall clock, which may jump. No decision depends on it.
  float depth_m = 0;         // Noisy and quantised.
  std::span<const ActuatorReading> actuators;  // In the order of the commissioning record.
  std::span<const int64_t> totalisers_ml;      // Cumulative; in the order of the commissioning record.
  bool has_readings = true;    // False if the I/O module did not answer, which leaves only the times.
  int64_t clock_error_ms = 0;  // Of `time_ms`, where a test host knows it. No decision depends on it.
  bool follows_gap = false;    // The period before this one had no sample with readings.
  // The cumulative depth of the rain gauge's whole tips. The counter may restart or wrap, so only a small
  // positive step is rain.
  int64_t rain_um = kNoRainReading;
  const MeterQuality* meter_qualities = nullptr;  // One for each totaliser, or null if no device gives any.
  // This sample ends an outage through which the I/O module is not known to have run, and so to have counted.
  bool may_follow_stop = false;
  bool has_failing_writes = false;  // The I/O module answers reads, but has taken no write for 30 s.
  uint16_t max_latency_ms = 0;      // By so much the readings may precede `time_ms`.
  bool has_plc_clock = true;        // It shows that the I/O module's program runs.

  int64_t get_true_time_ms() const { return time_ms - clock_error_ms; }
};

constexpr int64_t sum_totalisers_ml(const Sample& sample) {
  // Most sites have one or two totalisers, for which the vectorised loop would be slower.
  const std::span<const int64_t> totals_ml = sample.totalisers_ml;
  if (totals_ml.size() == 1 || totals_ml.size() == 2) {
    return totals_ml.front() + (totals_ml.size() == 2 ? totals_ml.back() : 0);
  }
  return std::accumulate(totals_ml.begin(), totals_ml.end(), int64_t{0});
}

enum class CommandKind : uint8_t {
  kSet,
  kLockout,   // Takes a slot, which freezes the actuator against commands and the hardware fail-safe.
  kRelease,   // Frees the slot of one lockout, or ends the override.
  kOverride,  // Starts the PLC's countdown. The controller commands the setting while that runs.
};

struct OrderArguments {
  uint32_t base_version = 0;  // The PLC ignores the command unless this is its version.
  uint32_t new_version = 0;
  uint32_t order_id = 0;
  // CommandKind::kOverride: its duration in ms from the command's sample. Otherwise the id that it ends, or
  // 0.
  uint32_t operand = 0;
};

struct Command {
  RecordKey key;  // Of the durable record of this command. An actuator applies only increasing keys.
  int64_t sample_time_ms = 0;          // Of the sample behind the decision.
  int64_t not_after_ms = 0;            // The actuator refuses the command after this time.
  float value = 0;                     // kSet and kOverride: the setting, from 0 to 1.
  float sampled_depth_m = 0;           // The reading behind the decision.
  OrderArguments order;                // Every kind but kSet.
  SampleTag downstream_state_tag = 0;  // Reason::kMesh: the oldest downstream sample behind the decision.
  uint8_t actuator_index = 0;          // Within the site.
  CommandKind kind = CommandKind::kSet;
  Reason reason = Reason::kLocal;

  // Whether it returns the actuator to the hardware's own logic. `value` is then the present target.
  bool is_return() const { return kind == CommandKind::kSet && reason == Reason::kHardware; }
};

}  // namespace stormmesh
