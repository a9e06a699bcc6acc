// Finds an actuator that does not do what the hardware's own logic must ask of it. The hardware shows no
// target then, so the model's behaviour stands for it.
#pragma once

#include <cstdint>
#include <optional>

#include "core/controller/safety/pump_state.h"
#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class JamMonitor {
 public:
  // Returns the index of a jammed actuator. `is_plausible` is that of the sample's level.
  std::optional<uint8_t> find_jam(const SiteConfig& config, const Sample& sample, bool is_plausible) {
    std::optional<uint8_t> index = find_closed_gate(config, sample);
    if (!index && is_plausible) {
      index = find_wrong_pump(config, sample);
    } else if (!index && is_jammed_ &&
               config.actuators[index_.value_or(0)].limits.kind == ActuatorKind::kPump) {
      index = index_;  // Without a level, nothing shows that a pump's jam has ended.
    }
    const bool has_moved = index && sample.actuators[*index].position > position_ + kMinMovement;
    if (index != index_ || has_moved) {
      index_ = index;
      since_ms_ = sample.time_ms;
      position_ = index ? sample.actuators[*index].position : 0;
    }
    is_jammed_ = index && Duration(sample.time_ms - since_ms_) >= kJamDelay;
    return is_jammed_ ? index : std::nullopt;
  }

 private:
  // Outlasts a motor's rest and its priming.
  static constexpr Duration kJamDelay{180'000};
  static constexpr float kMinMovement = 0.02F;
  static constexpr float kMinOpenPosition = 0.9F;
  // The hardware's start depth, or the zero of a gauge, may differ from the model's by this.
  static constexpr float kStartToleranceM = 0.4F;

  static bool is_predictable(const ActuatorConfig& actuator, const ActuatorReading& reading) {
    return !reading.is_driven && !reading.is_locked_out && !actuator.has_rules.value_or(true);
  }

  // A shadow site's PLC has not been programmed to match the model.
  static std::optional<uint8_t> find_closed_gate(const SiteConfig& config, const Sample& sample) {
    for (size_t index = 0; index < sample.actuators.size() && config.mode != SiteMode::kShadow; ++index) {
      const ActuatorConfig& gate = config.actuators[index];
      const ActuatorReading& reading = sample.actuators[index];
      if (gate.limits.kind == ActuatorKind::kGate && is_predictable(gate, reading) &&
          reading.position < kMinOpenPosition) {
        return index;
      }
    }
    return std::nullopt;
  }

  // The pumps of a station may take turns, so any that runs stands for any that is due.
  static std::optional<uint8_t> find_wrong_pump(const SiteConfig& config, const Sample& sample) {
    std::optional<uint8_t> stopped_index;
    int missing_count = 0;
    for (size_t index = 0; index < sample.actuators.size(); ++index) {
      const ActuatorConfig& pump = config.actuators[index];
      const ActuatorReading& reading = sample.actuators[index];
      if (pump.limits.kind != ActuatorKind::kPump || !is_predictable(pump, reading)) {
        continue;
      }
      const bool is_running = is_pump_running(reading);
      if (is_running && pump.stop_depth_m > 0 && sample.depth_m < pump.limits.dry_run_depth_m) {
        return index;
      }
      const bool is_due =
          pump.start_depth_m > pump.stop_depth_m && sample.depth_m > pump.start_depth_m + kStartToleranceM;
      missing_count += (is_due ? 1 : 0) - (is_running ? 1 : 0);
      if (is_due && !is_running && !stopped_index) {
        stopped_index = index;
      }
    }
    return missing_count > 0 ? stopped_index : std::nullopt;
  }

  int64_t since_ms_ = 0;  // When `index_` became suspect, or last moved from `position_`.
  float position_ = 0;
  std::optional<uint8_t> index_;
  bool is_jammed_ = false;
};

}  // namespace stormmesh
