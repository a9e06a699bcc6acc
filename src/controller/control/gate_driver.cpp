#include "controller/control/gate_driver.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

// A gate is set as if at least this much water stood over its sill, so that it passes dry-weather
// flow freely and is near its working position when rain arrives.
constexpr float kMinHeadM = 0.2F;
// The smallest head across a drowned gate that two noisy sensors can resolve.
constexpr float kMinHeadDifferenceM = 0.04F;
// Except for safety, one command moves a gate by at most this fraction of its stroke.
constexpr float kMaxStep = 0.5F;
constexpr int kBisectionCount = 14;
// The rated flow may exceed the holding by this much, which is inside P4's metering tolerance.
constexpr float kHoldingTolerance = 1.07F;
constexpr float kNegligibleFlowM3s = 0.002F;
constexpr int32_t kSecondsPerHour = 3600;
// After a longer gap between decisions, the gate stands where an operator or the hardware left it.
constexpr int64_t kMaxDecisionGapMs = 3 * kActionPeriod.count();
// Drives are rated for 900 s of running an hour. Beyond this much, only the flood level opens a gate.
constexpr float kTravelBudgetS = 360;

class GateGroup {
 public:
  GateGroup(const SiteConfig& config, ActuatorMask gates, const Sample& sample, float depth_m)
      : config_(config), sample_(sample), depth_m_(depth_m), gates_(gates) {}

  // `get_setting` maps an ActuatorReading to a setting.
  template <typename Function>
  float sum_flows_m3s(Function get_setting) const {
    float flow_m3s = 0;
    visit_actuators(gates_, [&](size_t index) {
      const Rating& rating = config_.actuators[index].rating;
      const ActuatorReading& reading = sample_.actuators[index];
      const float depth_m =
          std::max({depth_m_, rating.crest_m + kMinHeadM,
                    reading.downstream_depth_m + rating.downstream_invert_m + kMinHeadDifferenceM});
      flow_m3s += rating.compute_flow_m3s(get_setting(reading), depth_m, reading.downstream_depth_m);
    });
    return flow_m3s;
  }

  float compute_flow_m3s(float setting) const {
    return sum_flows_m3s([=](const ActuatorReading&) { return setting; });
  }

  // The smallest setting that passes `flow_m3s`, or all that the gates can pass if that is less.
  float find_setting(float flow_m3s) const {
    if (flow_m3s <= 0) {
      return 0;
    }
    const float goal_m3s = std::min(flow_m3s, compute_flow_m3s(1));
    float low = 0;
    float high = 1;
    for (int step = 0; step < kBisectionCount; ++step) {
      const float middle = (low + high) / 2;
      (compute_flow_m3s(middle) < goal_m3s ? low : high) = middle;
    }
    return high;
  }

 private:
  const SiteConfig& config_;
  const Sample& sample_;
  float depth_m_;
  ActuatorMask gates_;
};

bool exceeds_holding(float flow_m3s, const ReleasePlan& plan) {
  return flow_m3s > plan.holding_m3s * kHoldingTolerance + kNegligibleFlowM3s;
}

// Cutting the flow in a full pipe raises a surge in the chamber, which must fit under the limit.
float compute_max_cut_m3s(const SiteConfig& config, const ReleasePlan& plan, float flow_m3s) {
  const ControlTuning& tuning = config.tuning;
  const float headroom_m3 = config.reach.chamber_area_m2 * std::max(0.0F, -plan.overshoot_m);
  return tuning.closing_step * flow_m3s + headroom_m3 / tuning.closing_time_s;
}

// Leaves a gate alone that is under way toward `setting` and will not stop before the next decision.
float limit_step(const ActuatorReading& gate, float setting, float stroke_s) {
  const float remaining = gate.target - gate.position;
  if (remaining * (setting - gate.target) > 0 &&
      std::fabs(remaining) * stroke_s > convert_to_seconds(kActionPeriod)) {
    return gate.target;
  }
  return std::clamp(setting, gate.position - kMaxStep, gate.position + kMaxStep);
}

}  // namespace

DriveResult GateDriver::drive(const SiteConfig& config, ActuatorMask gates, const ReleasePlan& plan,
                              const Sample& sample, float elapsed_s, Proposal& proposal) {
  const GateGroup group(config, gates, sample, plan.depth_m);
  const ActuatorReading& gate = sample.actuators[std::countr_zero(gates)];
  const float stroke_s = convert_to_seconds(config.actuators[std::countr_zero(gates)].limits.stroke);
  is_taking_over_ |= position_ < 0 || !gate.is_driven || sample.time_ms > decided_at_ms_ + kMaxDecisionGapMs;
  decided_at_ms_ = sample.time_ms;
  record_motion(gate.position, stroke_s, elapsed_s, sample.time_ms);
  const float fading = config.tuning.peak_time_s / (config.tuning.peak_time_s + elapsed_s);
  safety_peak_m3s_ = plan.safety_m3s + fading * std::max(0.0F, safety_peak_m3s_ - plan.safety_m3s);

  // A gate under way is judged by where it stands, so that it can be stopped there.
  const float present_m3s = group.sum_flows_m3s([](const ActuatorReading& each) { return each.position; });
  float flow_m3s = present_m3s;
  std::optional<float> goal_m3s = choose_flow(config, plan, present_m3s, sample.time_ms);
  if (goal_m3s && (is_safety_ || !exceeds_holding(present_m3s, plan))) {
    goal_m3s = std::max(*goal_m3s, present_m3s - compute_max_cut_m3s(config, plan, present_m3s));
  }
  if (goal_m3s || gate.position != gate.target) {
    float setting = goal_m3s ? group.find_setting(*goal_m3s) : gate.position;
    // A gate that is clear of the water passes no more by opening, and must not close instead.
    if (goal_m3s > present_m3s) {
      setting = std::max(setting, gate.position);
    }
    if (plan.safety_m3s <= present_m3s) {
      setting = limit_step(gate, setting, stroke_s);
    }
    visit_actuators(gates, [&](size_t index) { proposal.settings[index] = setting; });
    flow_m3s = group.compute_flow_m3s(setting);
  }

  const bool is_above_holding = exceeds_holding(std::max(flow_m3s, present_m3s), plan);
  const bool is_level_high = safety_peak_m3s_ > plan.holding_m3s || sample.depth_m > config.max_depth_m;
  is_taking_over_ &= is_above_holding;
  // Above the holding with no goal, the gate has used up its reversals on the flood level.
  const bool has_cause =
      is_level_high || !goal_m3s || (is_taking_over_ && exceeds_holding(plan.outflow_m3s, plan));
  is_safety_ =
      is_above_holding ? is_safety_ || has_cause : is_safety_ && safety_peak_m3s_ > plan.holding_m3s / 2;
  return {flow_m3s, is_safety_, is_above_holding && !is_safety_};
}

std::optional<float> GateDriver::choose_flow(const SiteConfig& config, const ReleasePlan& plan,
                                             float flow_m3s, int64_t time_ms) const {
  const ControlTuning& tuning = config.tuning;
  const float scale_m3s = std::max(flow_m3s, tuning.deadband_floor * convert_to_m3s(config.share_mlps));
  const float deadband_m3s = tuning.gate_deadband * scale_m3s + kNegligibleFlowM3s / 2;
  if (plan.safety_m3s > flow_m3s + (plan.overshoot_m > 0 ? 0 : deadband_m3s)) {
    return std::max(plan.safety_m3s + tuning.opening_lead * deadband_m3s, plan.needed_m3s);
  }
  const float goal_m3s =
      std::max(std::clamp(flow_m3s, plan.needed_m3s, plan.allowed_m3s), std::min(safety_peak_m3s_, flow_m3s));
  if (exceeds_holding(flow_m3s, plan) && safety_peak_m3s_ <= plan.holding_m3s &&
      (direction_ <= 0 || count_recent_reversals(time_ms) + 2 <= static_cast<int>(kMaxReversalsPerHour))) {
    return goal_m3s;
  }
  const float change_m3s = goal_m3s - flow_m3s;
  if (std::fabs(change_m3s) <= deadband_m3s && !(goal_m3s == 0 && flow_m3s > 0 && direction_ < 0)) {
    return std::nullopt;
  }
  if (change_m3s > 0 && travel_s_ > kTravelBudgetS) {
    return std::nullopt;
  }
  // Following a trend costs the drive nothing.
  const bool is_reversal = change_m3s * static_cast<float>(direction_) < 0;
  if (is_reversal && !may_reverse(tuning, change_m3s / scale_m3s, time_ms)) {
    return std::nullopt;
  }
  return goal_m3s;
}

// A gate that closes must be able to open again for the flood level, and one that opens must also be
// able to close for its holding first. Each reversal of the last hour raises the threshold for the next.
bool GateDriver::may_reverse(const ControlTuning& tuning, float relative_change, int64_t time_ms) const {
  const bool is_closing = relative_change < 0;
  const int reversal_count = count_recent_reversals(time_ms);
  if (reversal_count + (is_closing ? 2 : 4) > static_cast<int>(kMaxReversalsPerHour)) {
    return false;
  }
  const int32_t last_expiry_s =
      reversal_expiries_s_[(next_reversal_index_ + kMaxReversalsPerHour - 1) % kMaxReversalsPerHour];
  const auto rest_s = static_cast<float>(time_ms / 1000 - (last_expiry_s - kSecondsPerHour));
  const float threshold =
      tuning.reversal_deadband + tuning.reversal_penalty * static_cast<float>(reversal_count);
  return rest_s >= tuning.reversal_rest_s * static_cast<float>(reversal_count) &&
         std::fabs(relative_change) > (is_closing ? threshold / (1 + threshold) : threshold);
}

// Counts what the gate did, so moves by the guard, an operator or the hardware use the budget too.
void GateDriver::record_motion(float position, float stroke_s, float elapsed_s, int64_t time_ms) {
  travel_s_ *= 1 - elapsed_s / kSecondsPerHour;
  if (position == position_) {
    return;
  }
  const int8_t direction = position > position_ ? 1 : -1;
  if (direction == -direction_) {
    reversal_expiries_s_[next_reversal_index_] = static_cast<int32_t>(time_ms / 1000) + kSecondsPerHour;
    next_reversal_index_ = (next_reversal_index_ + 1) % kMaxReversalsPerHour;
  }
  if (position_ >= 0) {
    direction_ = direction;
    travel_s_ += stroke_s * std::fabs(position - position_);
  }
  position_ = position;
}

int GateDriver::count_recent_reversals(int64_t time_ms) const {
  const auto time_s = static_cast<int32_t>(time_ms / 1000);
  return static_cast<int>(
      std::ranges::count_if(reversal_expiries_s_, [=](int32_t expiry_s) { return expiry_s > time_s; }));
}

}  // namespace stormmesh
