#include "controller/uplink/status_reporter.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

// A status tells the historian which records to ask for again, so it is frequent while a run waits for logs.
// It is also how an operator sees an overridden gate reach its setting.
constexpr int64_t kAwaitedStatusPeriodMs = 120'000;

// Clamps to 0..max_value, and maps NaN to 0.
uint32_t round_into(float value, float max_value) {
  return value > 0 ? static_cast<uint32_t>(std::lround(std::min(value, max_value))) : 0;
}

}  // namespace

ReportedRange make_reported_range(const SiteConfig& config, const Sample& sample, SiteCondition condition) {
  // Eight standard deviations, so that noise alone sends nothing.
  const float step_m = std::max(0.125F * config.max_depth_m, 8 * config.sensor_noise_m);
  return {sample.depth_m - step_m, sample.depth_m + step_m, condition};
}

// All sites share the period's phase, so that their statuses share frames.
int64_t get_next_status_ms(const Sample& sample, SiteCondition condition, bool is_draining) {
  const bool is_awaited = is_draining || condition.mode == OperatingMode::kOverride;
  const int64_t period_ms = is_awaited ? kAwaitedStatusPeriodMs : kIdleStatusPeriodMs;
  return (sample.time_ms / period_ms + 1) * period_ms;
}

Status make_status(const Sample& sample, SiteCondition condition) {
  Status status{sample.time_ms, round_into(sample.depth_m * 1000, 1e6F), condition.mode,
                condition.alarm_bits};
  for (const ActuatorReading& actuator : sample.actuators) {
    status.position_percents[status.actuator_count++] = round_into(actuator.position * 100, 100);
  }
  return status;
}

}  // namespace stormmesh
