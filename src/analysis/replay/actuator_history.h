// What each actuator of a site was set to, from the site's log and its measured positions.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/protocol/record.h"
#include "services/historian/store/level_table.h"

namespace stormmesh {

enum class SettingCause : uint8_t {
  kControl,
  kOverride,
  kImmobile,            // Stuck or locked out, so that no level switch moves it either.
  kImmobileByOperator,  // The same, where an override or a crew has put it.
};

// It holds until the next one of its actuator.
struct ActuatorSetting {
  int64_t time_ms = 0;
  uint32_t actuator = 0;
  std::optional<float> position;  // Empty while the PLC's own logic runs the actuator.
  SettingCause cause = SettingCause::kControl;

  bool operator==(const ActuatorSetting&) const = default;
};

struct ActuatorHistory {
  std::vector<ActuatorSetting> settings;  // By time.
  // In which the controller or the PLC was down, the PLC had taken an actuator back, or one was stuck.
  std::vector<TimeRange> interruptions;
};

// `log` is in key order, and `levels` by time. `is_down` if the site has not reported since their end.
ActuatorHistory reconstruct_actuator_history(std::span<const Record> log, std::span<const LevelRow> levels,
                                             size_t actuator_count, bool is_down);

}  // namespace stormmesh
