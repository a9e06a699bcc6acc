#include "core/controller/control/exemption_window.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace stormmesh {
namespace {

// P4's tolerances, from docs/promises.md.
constexpr float kMinuteS = InflowMeter::kMeteringTimeS;
constexpr float kReactionTimeS = 120;
constexpr float kDecisionDelayS = 20;
constexpr float kFloodLevelNoiseFactor = 9;

// The part of a gain in volume that counts. The rest covers the error of the pool's table.
constexpr float kGainFraction = 0.85F;
// A larger step of the level between two decisions may be a run of spikes.
constexpr float kMaxStepM = 1;

// Under the band of the safety limit, P4 exempts a site with a lower crest only while the node downstream is
// under its own limit.
bool is_crest_exemption_blocked(const DriveInput& input) {
  const ReachConfig& config = input.reach.config.reach;
  return config.full_depth_m < input.reach.limit.band_depth_m &&
         input.sample.actuators[0].downstream_depth_m >= config.max_outlet_depth_m;
}

}  // namespace

ExemptionWindow::ExemptionWindow(const SiteConfig& config, ActuatorMask actuators) {
  float settling_time_s = 0;
  visit_actuators(actuators, [&](size_t index) {
    const ActuatorLimits& limits = config.actuators[index].limits;
    settling_time_s = std::max(settling_time_s, convert_to_seconds(std::max(limits.stroke, limits.min_run)));
    opening_delay_s_ = std::max(
        opening_delay_s_, kDecisionDelayS + convert_to_seconds(std::max(limits.stroke / 2, limits.min_rest)));
  });
  minute_count_ =
      std::min(1 + static_cast<int>((kReactionTimeS + settling_time_s) / kMinuteS), kMaxMinuteCount);
}

void ExemptionWindow::record_release(const DriveInput& input, const Release& release,
                                     const InflowMeter& meter) {
  const float volume_m3 = meter.get_volume_m3();
  if (slot_number_ < 0) {
    slots_.fill({.volume_m3 = volume_m3});
  }
  const int64_t slot_number = input.sample.time_ms / kActionPeriod.count();
  const int64_t missed_count =
      std::min<int64_t>(slot_number - std::exchange(slot_number_, slot_number) - 1, std::ssize(minutes_));
  const Slot previous = slots_[0];
  // Pumps switch at a decision, and gates move in between.
  const float previous_m3s = std::exchange(flow_m3s_, release.flow_m3s);
  const Slot slot{.depth_m = input.state.depth_m,
                  .peak_depth_m = std::max(input.sample.depth_m,
                                           input.state.depth_m + std::fabs(input.state.rise_mps) *
                                                                     convert_to_seconds(kSamplePeriod)),
                  .volume_m3 = volume_m3,
                  .flow_m3s = release.is_pumping ? flow_m3s_ : (flow_m3s_ + previous_m3s) / 2,
                  .allocation_m3s = input.plan.allocation_m3s,
                  .holding_m3s = input.plan.holding_m3s,
                  .gate_position = release.gate_position,
                  .is_metered = release.is_metered && !input.is_taking_over && !meter.has_level_step() &&
                                std::fabs(input.state.depth_m - previous.depth_m) < kMaxStepM};
  // A spike can delay a decision by some periods.
  for (int64_t index = 1; index <= missed_count; ++index) {
    Slot missed = slot;
    missed.depth_m = std::min(slot.depth_m, previous.depth_m);
    missed.volume_m3 = std::lerp(previous.volume_m3, volume_m3,
                                 static_cast<float>(index) / static_cast<float>(missed_count + 1));
    missed.allocation_m3s = std::min(slot.allocation_m3s, previous.allocation_m3s);
    add_slot(input, missed, meter.get_noise_m3(), release.is_pumping);
  }
  add_slot(input, slot, meter.get_noise_m3(), release.is_pumping);

  // Noise hides a minute's inflow in a wide pool, but not the mean of all minutes, which one of them reaches.
  const int count = minute_count_ * kSlotsPerMinute;
  float sum_m3s = 0;
  for (const Minute& minute : std::span(minutes_).first(count)) {
    sum_m3s += minute.inflow_m3s;
  }
  mean_inflow_m3s_ = std::min(sum_m3s / static_cast<float>(count), input.plan.inflow_m3s);
  settled_m3s_ = std::max(find_settled_flow_m3s(), mean_inflow_m3s_);
}

// The mean flow, the least gate position, whether all was metered, and the largest of the other fields.
ExemptionWindow::Slot ExemptionWindow::summarize_minute() const {
  Slot result{.gate_position = slots_.back().gate_position, .is_metered = true};
  for (const Slot& slot : std::span(slots_).first(kSlotsPerMinute)) {
    result.volume_m3 = slot.depth_m > result.depth_m ? slot.volume_m3 : result.volume_m3;
    result.depth_m = std::max(result.depth_m, slot.depth_m);
    result.peak_depth_m = std::max(result.peak_depth_m, slot.peak_depth_m);
    result.flow_m3s += slot.flow_m3s / kSlotsPerMinute;
    result.allocation_m3s = std::max(result.allocation_m3s, slot.allocation_m3s);
    result.holding_m3s = std::max(result.holding_m3s, slot.holding_m3s);
    result.gate_position = std::min(result.gate_position, slot.gate_position);
    result.is_metered &= slot.is_metered;
  }
  return result;
}

void ExemptionWindow::add_slot(const DriveInput& input, const Slot& slot, float noise_m3, bool is_pumping) {
  std::shift_right(slots_.begin(), slots_.end(), 1);
  slots_[0] = slot;
  const Slot minute = summarize_minute();
  min_gate_position_ = minute.gate_position;

  const ReachConstants& reach = input.reach;
  const HoldLevel& hold = *input.plan.hold;
  // Water above the full depth counts as inflow when it leaves.
  const auto compute_gain_m3 = [&](float error_m3) {
    const float end_m3 = slot.volume_m3 - error_m3;
    const float start_m3 = slots_.back().volume_m3 + error_m3;
    const float brim_m3 = end_m3 < start_m3 ? reach.max_brim_volume_m3 : reach.brim_volume_m3;
    return std::min(end_m3, brim_m3) - std::min(start_m3, brim_m3);
  };
  const float min_gain_m3 = compute_gain_m3(noise_m3);
  float exempt_m3s = minute.flow_m3s + std::min(min_gain_m3, kGainFraction * min_gain_m3) / kMinuteS;

  const float noise_m = kLevelNoiseFactor * reach.config.sensor_noise_m;
  const bool is_in_band = minute.depth_m > hold.band_depth_m + noise_m;
  // The free volume would be gone before the equipment could answer. A crest needs no such foresight.
  const ReachState& state = input.state;
  const float flow_error_m3s =
      std::max(0.0F, slot.flow_m3s - state.outflow_m3s + state.max_outflow_error_m3s);
  const float max_free_m3 = reach.brim_volume_m3 - minute.volume_m3 + kLevelNoiseFactor * noise_m3 +
                            kMaxGaugeErrorM * state.area_m2;
  const bool is_filling =
      reach.full.depth_m == reach.limit.depth_m &&
      max_free_m3 < kGainFraction * (exempt_m3s - flow_error_m3s - minute.holding_m3s) * opening_delay_s_;
  // A run that began in the band stays exempt until a minute has no inflow, in whichever alignment.
  const bool is_pumping_down = is_pumping && minute.is_metered && exempt_m3s > 0 &&
                               (is_in_band || (was_pumping_down_ && !is_crest_exemption_blocked(input)));
  was_pumping_down_ = is_pumping_down;
  const bool is_full = is_in_band || is_filling || is_pumping_down;

  // At the flood level, P4 exempts the release in place of the inflow.
  const float flood_depth_m = reach.config.max_depth_m - kFloodLevelNoiseFactor * reach.config.sensor_noise_m;
  if (minute.peak_depth_m > flood_depth_m - noise_m) {
    exempt_m3s =
        minute.depth_m > flood_depth_m + noise_m ? minute.flow_m3s : std::min(minute.flow_m3s, exempt_m3s);
  }
  std::shift_right(minutes_.begin(), minutes_.end(), 1);
  minutes_[0] = {.backed_m3s = std::max(minute.allocation_m3s, is_full && minute.is_metered ? exempt_m3s : 0),
                 .inflow_m3s = (is_in_band || is_pumping_down) && minute.is_metered
                                   ? minute.flow_m3s + compute_gain_m3(0) / kMinuteS
                                   : 0};
  was_full_ = is_pumping ? is_pumping_down : is_full;
}

float ExemptionWindow::find_settled_flow_m3s() const {
  float backed_m3s = INFINITY;
  for (int alignment = 0; alignment < kSlotsPerMinute; ++alignment) {
    float peak_m3s = 0;
    for (int minute = 0; minute < minute_count_; ++minute) {
      peak_m3s = std::max(peak_m3s, minutes_[alignment + minute * kSlotsPerMinute].backed_m3s);
    }
    backed_m3s = std::min(backed_m3s, peak_m3s);
  }
  return backed_m3s;
}

}  // namespace stormmesh
