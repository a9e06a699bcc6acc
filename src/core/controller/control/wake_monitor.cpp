#include "core/controller/control/wake_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/controller/control/dry_range.h"

namespace stormmesh {
namespace {

// Of its safety limit.
constexpr float kRelayOnsetFraction = 0.85F;
// Noise must not wake the mesh where the full depth is close above that of dry weather.
constexpr float kMinMarginNoiseFactor = 5;
constexpr float kMinMarginM = 0.02F;
// The hardware's start depth, or the zero of a gauge, may differ from the model's by this.
constexpr float kStartMarginM = 0.4F;
// The runs of pumps look like rain, and can fill a reach and overflow it. But they end within this time.
constexpr Duration kMaxPulseTime = std::chrono::minutes(45);
// A surge spills for less than this.
constexpr Duration kMinSpillTime = std::chrono::minutes(5);

constexpr float kWakingRainUm = 300;
constexpr float kLeakUmPerS = 1000.0F / 3600;  // 1 mm/h.

// Returns whether `condition` has been true for `min_duration`, and keeps its start in `since_ms`.
bool check_duration(bool condition, int64_t time_ms, Duration min_duration, int64_t& since_ms) {
  since_ms = condition ? std::min(since_ms, time_ms) : INT64_MAX;
  return since_ms <= time_ms - min_duration.count();
}

// A spill is a cause once it has outlasted a run of the largest pump upstream.
Duration compute_spill_time(const ReachConfig& reach) {
  const float run_s = reach.pump_flow_m3s > 0 ? reach.pulse_volume_m3 / reach.pump_flow_m3s : 0;
  return std::min(kMaxPulseTime, kMinSpillTime + std::chrono::seconds(std::lround(std::min(run_s, 1e6F))));
}

bool is_holding_back(const SiteConfig& config, const Sample& sample) {
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    if (config.actuators[index].takes_grants() && reading.is_driven && reading.target < 1) {
      return true;
    }
  }
  return false;
}

}  // namespace

float compute_relay_onset_m(const SiteConfig& config) {
  const float limit_m = std::max(config.max_depth_m, config.reach.full_depth_m);
  return std::max(kRelayOnsetFraction * limit_m, (config.reach.dry_depth_m + limit_m) / 2);
}

float compute_wake_depth_m(const SiteConfig& config) {
  if (!config.is_owner) {
    return config.mesh.takes_leases ? compute_relay_onset_m(config) : INFINITY;
  }
  // A well fills to the start of its first pump, even if the model's dry day does not take it there.
  float start_m = INFINITY;
  for (const ActuatorConfig& actuator : config.actuators) {
    start_m = actuator.start_depth_m > 0 && !actuator.is_diversion ? std::min(start_m, actuator.start_depth_m)
                                                                   : start_m;
  }
  const ReachConfig& reach = config.reach;
  const auto add_margin = [&](float depth_m, float margin_m) {
    return depth_m + std::max({kMinMarginM, kMinMarginNoiseFactor * config.sensor_noise_m,
                               std::min(margin_m, (reach.full_depth_m - depth_m) / 2)});
  };
  return std::max(add_margin(reach.dry_depth_m, kDryDepthMarginM),
                  std::isinf(start_m) ? 0 : add_margin(start_m, kStartMarginM));
}

bool LevelWakeMonitor::check_level(const SiteConfig& config, const Sample& sample, bool is_suspect,
                                   bool is_spilling) {
  const bool is_high = !is_suspect && sample.depth_m > wake_depth_m_;
  // One reading may be a spike.
  const bool is_confirmed = std::exchange(is_high_, is_high) && is_high;
  if (!config.is_owner) {
    return is_confirmed;
  }
  const ReachConfig& reach = config.reach;
  const bool is_fed_by_pumps = reach.pulse_volume_m3 > 0;
  const bool is_in_excess = is_confirmed && is_fed_by_pumps && !is_in_dry_range(reach, sample.depth_m);
  const bool has_long_excess = check_duration(is_in_excess, sample.time_ms, kMaxPulseTime, excess_since_ms_);
  const bool has_long_spill =
      check_duration(is_spilling, sample.time_ms, compute_spill_time(reach), spill_since_ms_);
  return has_long_excess || has_long_spill ||
         (is_confirmed && (!is_fed_by_pumps || is_holding_back(config, sample)));
}

bool RainWakeMonitor::check_rain(const Sample& sample) {
  if (sample.rain_um == kNoRainReading) {
    return false;
  }
  const int64_t previous_um = std::exchange(reading_um_, sample.rain_um);
  const float elapsed_s =
      convert_to_seconds(Duration(sample.time_ms - std::exchange(reading_ms_, sample.time_ms)));
  const int64_t step_um =
      previous_um == kNoRainReading ? 0 : std::max<int64_t>(0, sample.rain_um - previous_um);
  bucket_um_ = std::min(std::max(0.0F, bucket_um_ - kLeakUmPerS * elapsed_s) + static_cast<float>(step_um),
                        kWakingRainUm);
  return step_um > 0 && bucket_um_ == kWakingRainUm;
}

}  // namespace stormmesh
