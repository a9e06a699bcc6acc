// Keeps AlarmCode::kStuckActuator across boots. Under the hardware's own logic, a stuck actuator may never
// show its fault again.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <optional>

#include "core/controller/safety/pump_state.h"
#include "core/controller/safety/verdict_store.h"

namespace stormmesh {

class StuckStore {
 public:
  void read_positions(Disk& disk) {
    store_.read_verdict(disk);
    for (size_t index = 0; index < kMaxActuators; ++index) {
      restored_mask_ |= get_stored_code(index) != 0 ? 1U << index : 0;
    }
  }

  // `stuck_mask` has the actuators that this boot finds stuck. Returns the index of one that an earlier boot
  // found stuck, and that has not moved since.
  std::optional<uint8_t> observe_sample(const Sample& sample, ActuatorMask stuck_mask,
                                        ActuatorMask gate_mask = 0) {
    stuck_mask_ = stuck_mask;
    std::optional<uint8_t> stuck_index;
    for (size_t index = 0; index < sample.actuators.size() && restored_mask_ != 0; ++index) {
      if ((restored_mask_ >> index & 1U) != 0 && is_at_stored_position(sample, index) &&
          !((gate_mask >> index & 1U) != 0 && has_gate_reached_target(sample, index))) {
        stuck_index = index;
      } else {
        restored_mask_ &= ~(1U << index);
      }
    }
    return stuck_index;
  }

  // For the sample of the last observe_sample. May sync `disk`.
  void store_positions(Disk& disk, const Sample& sample) {
    Verdict verdict;
    for (size_t index = 0; index < sample.actuators.size(); ++index) {
      if (((stuck_mask_ | restored_mask_) >> index & 1U) != 0) {
        verdict.position_codes[index] = is_at_stored_position(sample, index)
                                            ? get_stored_code(index)
                                            : encode_position(sample.actuators[index].position);
      }
    }
    store_.store_verdict(disk, verdict);
  }

 private:
  struct Verdict {
    std::array<uint8_t, kMaxActuators> position_codes{};  // 0, or encode_position for a stuck actuator.

    bool operator==(const Verdict&) const = default;
  };

  static constexpr float kPositionStep = 1.0F / (UINT8_MAX - 1);
  static constexpr uint32_t kMaxTargetErrorSteps = 2;  // Under 1% of the stroke.

  static uint32_t encode_position(float position) {
    return 1 + std::lround(std::clamp(position, 0.0F, 1.0F) / kPositionStep);
  }
  uint32_t get_stored_code(size_t index) const { return store_.get_stored_verdict().position_codes[index]; }
  bool is_at_stored_position(const Sample& sample, size_t index) const {
    const uint32_t code = get_stored_code(index);
    return code != 0 &&
           std::fabs(sample.actuators[index].position - static_cast<float>(code - 1) * kPositionStep) <=
               kPositionStep / 2 + kMinRunningPosition;
  }
  // A gate can jam so near its target that the remaining travel is within the tolerance above.
  bool has_gate_reached_target(const Sample& sample, size_t index) const {
    const ActuatorReading& reading = sample.actuators[index];
    const auto is_at_target = [&](uint32_t code) {
      const uint32_t target_code = encode_position(reading.is_driven ? reading.target : 1);
      return std::max(code, target_code) - std::min(code, target_code) <= kMaxTargetErrorSteps;
    };
    return is_at_target(encode_position(reading.position)) && !is_at_target(get_stored_code(index));
  }

  VerdictStore<Verdict, kStuckVerdictOffset, 0x53544B02> store_;  // "STK", version 2.
  ActuatorMask stuck_mask_ = 0;
  ActuatorMask restored_mask_ = 0;
};

}  // namespace stormmesh
