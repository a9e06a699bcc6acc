// P1: finds a sensor that drifts, which no single reading reveals. See journal/drifting-sensors.md.
//
// Upward: water that stands high at one site must show at a neighbour, so a reading that stays high while all
// of theirs are dry is false. Downward: a sewer is nearly empty in dry weather, so the reading is soon
// clipped at zero, where it has no noise.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/controller/safety/pump_state.h"
#include "core/controller/safety/sensor_monitor.h"
#include "core/protocol/control_frame.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

// Distinguishes a gauge that has drifted below zero from one that has failed, which reaches zero and leaves
// it in a step.
class ClippingDetector {
 public:
  // Returns whether the gauge has a negative offset. `noise_m` bounds the noise. If the node `may_be_empty`,
  // zeros may come from a gauge that suppresses all readings under a threshold. One that is clipped has shown
  // its noise down to zero.
  bool check_reading(float depth_m, float noise_m, bool may_be_empty) {
    const bool is_clipped = zero_count_ == SensorMonitor::kMaxZeroRepeatCount;
    zero_count_ = depth_m == 0 ? zero_count_ + !is_clipped : 0;
    if (depth_m != 0) {
      is_near_zero_ = depth_m <= noise_m &&
                      (is_near_zero_ || !may_be_empty || depth_m <= kUnsuppressedNoiseFraction * noise_m);
    }
    return is_clipped && is_near_zero_;
  }

  void record_clipping() { zero_count_ = SensorMonitor::kMaxZeroRepeatCount; }
  void restart_count() { zero_count_ = 0; }
  bool is_at_zero() const { return zero_count_ > 0; }

 private:
  // Half a standard deviation.
  static constexpr float kUnsuppressedNoiseFraction = 0.1F;

  uint8_t zero_count_ = 0;
  bool is_near_zero_ = false;  // Of the last reading other than zero.
};

struct DriftVerdict {
  bool reads_high = false;
  bool reads_low = false;

  bool operator==(const DriftVerdict&) const = default;
};

class DriftMonitor {
 public:
  DriftMonitor() = default;
  // Continues from the verdict of an earlier boot.
  explicit DriftMonitor(DriftVerdict verdict)
      : reads_high_(verdict.reads_high), reads_low_(verdict.reads_low) {}

  DriftVerdict get_verdict() const { return {reads_high_, reads_low_}; }
  // The time of the next sample that check_sample needs.
  int64_t get_next_check_ms() const {
    return inlet_.is_at_zero() || outlet_.is_at_zero() ? kNeverMs : next_check_ms_;
  }
  // Whether the checks so far count toward a verdict of upward drift.
  bool has_high_reading() const { return high_count_ > 0; }
  // Until the readings are back at their dry-weather levels.
  bool has_drifted() const { return reads_high_ || reads_low_; }
  // For a run of zeros that began between two checks.
  void record_clipped_inlet() { inlet_.record_clipping(); }

  // `has_dry_inflow` is false if the site knows of more than its dry-weather flow. `are_all_peers_dry` is the
  // neighbours' answer to the requests so far. Once in each check period, returns what to tell and ask them.
  // While `is_inflow_cut`, by an order upstream, the pipe may drain, so zeros show no drift.
  std::optional<FrameSensorCheck> check_sample(const SiteConfig& config, const Sample& sample,
                                               bool has_dry_inflow, bool are_all_peers_dry,
                                               bool is_inflow_cut = false) {
    // An actuator may hold the level above it high for good reason, but not the one below it.
    const float outlet_m = sample.actuators.empty() ? sample.depth_m : sample.actuators[0].downstream_depth_m;
    const float noise_m = kNoiseFactor * config.sensor_noise_m;
    if (is_inflow_cut) {
      inlet_.restart_count();
      outlet_.restart_count();
    }
    if (config.sensor_noise_m >= SensorMonitor::kMinDetectableNoiseM) {
      detect_clipping(config, sample, outlet_m, noise_m);
    }
    if (sample.time_ms < next_check_ms_) {
      return std::nullopt;
    }
    next_check_ms_ = sample.time_ms + kCheckPeriodMs;
    const float inlet_excess_m = sample.depth_m - config.reach.dry_depth_m;
    const float excess_m = outlet_m - config.reach.dry_outlet_depth_m;

    // Answers count only for the request of the previous check, so each verdict precedes its count.
    const bool is_high =
        config.reach.can_detect_drift && excess_m > kMinDriftM + noise_m && outlet_m >= peak_m_ - noise_m;
    reads_high_ = reads_high_ ? excess_m > kMinDriftM / 2
                              : is_high && high_count_ == kSuspectCheckCount && are_all_peers_dry;
    high_count_ = is_high ? std::min(high_count_ + 1, kSuspectCheckCount) : 0;
    peak_m_ = is_high ? std::max(peak_m_, outlet_m) : 0;

    // In a storm a gauge that reads low shows dry-weather levels too, so the neighbours must confirm them.
    const bool is_normal = reads_low_ && std::max(inlet_excess_m, excess_m) <= kMinDriftM / 2;
    normal_count_ = is_normal ? normal_count_ + 1 : 0;
    reads_low_ &= normal_count_ <= (are_all_peers_dry ? kSuspectCheckCount : kUnconfirmedCheckCount);

    // The real dry-weather level may be above the model's. A gauge that has drifted shows it in every dry
    // day.
    unclipped_count_ = reads_low_ ? unclipped_count_ + 1 : 0;
    const bool has_symptom =
        reads_high_ ? high_count_ == kSuspectCheckCount : std::max(inlet_excess_m, excess_m) > kMaxDryExcessM;
    symptom_free_count_ = has_drifted() && !has_symptom ? symptom_free_count_ + 1 : 0;
    if (symptom_free_count_ > kDailyCheckCount) {
      reads_high_ = reads_low_ = false;
    }
    reads_low_ &= !(are_all_peers_dry && unclipped_count_ > kDailyCheckCount);

    // The outlet's dry-weather level includes a pump's run, so it cannot show that a run carries storm water.
    const int remaining_count = has_running_pump(config, sample) ? std::max(storm_run_count_ - 1, 0) : 0;
    storm_run_count_ = has_dry_inflow ? remaining_count : kSuspectCheckCount;
    // A pump's run may raise one reading, so the outlet counts as dry for one more check.
    const bool is_outlet_dry = (excess_m <= 0 || was_outlet_dry_) && storm_run_count_ == 0;
    was_outlet_dry_ = excess_m <= 0;
    const bool can_confirm = has_dry_inflow && !reads_low_;
    return FrameSensorCheck{
        {can_confirm && inlet_excess_m <= 0, can_confirm && is_outlet_dry},
        (high_count_ == kSuspectCheckCount && !reads_high_) ||
            (reads_low_ && (normal_count_ >= kSuspectCheckCount || unclipped_count_ >= kDailyCheckCount)),
        (is_inflow_cut && outlet_m <= noise_m) || (has_order(sample) && is_outlet_throttled(config, sample))};
  }

 private:
  static constexpr int64_t kCheckPeriodMs = 300'000;
  static constexpr int kSuspectCheckCount = 9;
  // Six hours, which outlasts a storm's recession. A site may have no radio, or a dead neighbour.
  static constexpr int kUnconfirmedCheckCount = 72;
  // A day, less the two checks in which the neighbours answer.
  static constexpr int kDailyCheckCount = 286;
  // A level further above the model's is stored water, unless the neighbours are dry.
  static constexpr float kMaxDryExcessM = 0.5F;
  static constexpr float kMinDriftM = 0.2F;
  static constexpr float kNoiseFactor = 5;

  static bool has_running_pump(const SiteConfig& config, const Sample& sample) {
    for (size_t index = 0; index < std::min(config.actuators.size(), sample.actuators.size()); ++index) {
      if (config.actuators[index].limits.kind == ActuatorKind::kPump &&
          is_pump_running(sample.actuators[index])) {
        return true;
      }
    }
    return false;
  }

  static bool has_order(const Sample& sample) {
    return !sample.actuators.empty() &&
           (sample.actuators[0].is_locked_out || sample.actuators[0].orders.get_running_override_id() != 0);
  }

  // Whether a command or a lockout keeps the first actuator's flow under that of dry weather.
  static bool is_outlet_throttled(const SiteConfig& config, const Sample& sample) {
    if (config.actuators.empty() || sample.actuators.empty()) {
      return false;
    }
    const ActuatorReading& reading = sample.actuators[0];
    return (reading.is_driven || reading.is_locked_out) && reading.target < 1 &&
           config.actuators[0].rating.compute_flow_m3s(reading.target, sample.depth_m, 0) <=
               config.reach.dry_flow_m3s;
  }

  void detect_clipping(const SiteConfig& config, const Sample& sample, float outlet_m, float noise_m) {
    const ReachConfig& reach = config.reach;
    const std::optional<float> low_outlet_m =
        config.actuators.empty() ? reach.low_depth_m : config.actuators[0].low_outlet_depth_m;
    const bool may_outlet_be_empty = low_outlet_m.value_or(reach.dry_outlet_depth_m) <= noise_m;
    // The pipe then falls under its commissioned lowest depth, so a zero shows no drift.
    if (outlet_m == 0 && !may_outlet_be_empty && is_outlet_throttled(config, sample)) {
      outlet_.restart_count();
    }
    const bool is_inlet_clipped = inlet_.check_reading(
        sample.depth_m, noise_m, reach.low_depth_m.value_or(reach.dry_depth_m) <= noise_m);
    if (outlet_.check_reading(outlet_m, noise_m, may_outlet_be_empty) || is_inlet_clipped) {
      reads_low_ = true;
      normal_count_ = unclipped_count_ = symptom_free_count_ = 0;
    }
  }

  int64_t next_check_ms_ = kNeverMs;
  float peak_m_ = 0;  // Of the present run of high readings. Water that drains falls below it.
  int high_count_ = 0;
  int normal_count_ = 0;        // Consecutive checks at dry-weather levels, while `reads_low_`.
  int unclipped_count_ = 0;     // Checks since the last clipping, while `reads_low_`.
  int symptom_free_count_ = 0;  // Consecutive checks that neither repeat the verdict nor may be in a storm.
  int storm_run_count_ = 0;  // Checks for which pumps that have run since a storm inflow still count as wet.
  ClippingDetector inlet_;
  ClippingDetector outlet_;
  bool was_outlet_dry_ = false;
  bool reads_high_ = false;
  bool reads_low_ = false;
};

}  // namespace stormmesh
