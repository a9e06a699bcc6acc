// The rated flow through gates that move together, as a function of their setting, and its inverse.
#pragma once

#include <algorithm>

#include "core/controller/control/dry_range.h"
#include "core/controller/control/release_governor.h"

namespace stormmesh {

// It follows every change of the common setting, so no other gate of `gates` reverses more often.
inline size_t find_fastest_gate(const SiteConfig& config, ActuatorMask gates) {
  size_t fastest = std::countr_zero(gates);
  visit_actuators(gates, [&](size_t index) {
    fastest =
        config.actuators[index].limits.stroke < config.actuators[fastest].limits.stroke ? index : fastest;
  });
  return fastest;
}

class GateGroup {
 public:
  GateGroup(const DriveInput& input, ActuatorMask gates)
      : input_(input),
        gates_(gates),
        fastest_(input.sample.actuators[find_fastest_gate(input.reach.config, gates)]),
        lowest_index_(find_lowest_outlet_index()),
        rating_(input.reach.config.actuators[lowest_index_].rating),
        tailwater_m_(compute_tailwater_m(lowest_index_)),
        resolution_m_(std::max(kResolutionNoiseFactor * input.reach.config.sensor_noise_m, kMinResolutionM)),
        has_waiver_(input.plan.holding_m3s < convert_to_m3s(input.reach.config.share_mlps)),
        counts_errors_(has_waiver_ || input.plan.is_storm ||
                       input.state.depth_m > input.reach.config.reach.dry_depth_m),
        max_weir_factor_(compute_max_weir_factor()) {
    present_m3s_ = is_resting() ? estimate_open_flow_m3s()
                                : sum_flows_m3s(input.state.depth_m,
                                                [](const ActuatorReading& gate) { return gate.position; });
  }

  // The fastest gate stands for all.
  const ActuatorReading& get_reading() const { return fastest_; }
  ActuatorMask get_mask() const { return gates_; }
  bool is_resting() const { return fastest_.position == 1 && fastest_.target == 1; }
  // A slower gate may still be closing, so this is the flow with all of them as open as the most open one.
  float get_present_flow_m3s() const { return present_m3s_; }

  // The estimated head loss is raised to what the gauges resolve, so the true flow is no higher.
  // The level is the present one, or `min_depth_m` if that is higher.
  float compute_flow_m3s(float setting, float min_depth_m = 0) const {
    return sum_flows_m3s(std::max(input_.state.depth_m, min_depth_m),
                         [=](const ActuatorReading&) { return setting; });
  }

  // P4: the part of `allocation_m3s` that throttled gates keep for the flow that both gauges' errors can
  // hide. It is 0 at a large head. To count it as flow would fill a site whose gauges are true, and at a wide
  // weir it would take a small allocation whole; see journal/hidden-flow.md.
  float compute_hidden_flow_m3s(float allocation_m3s) const {
    if (fastest_.position == 1 || rating_.kind == RatingKind::kWeir) {
      return 0;
    }
    const float worst_m3s = ReleaseGovernor::remove_tolerance(
        sum_rated_flows_m3s(input_.reach, input_.sample, gates_, input_.state.depth_m + kMaxGaugeErrorM,
                            input_.state.outlet_swing_m + kMaxGaugeErrorM,
                            [](const ActuatorReading& gate) { return gate.position; }));
    return worst_m3s > present_m3s_ ? (worst_m3s - present_m3s_) * std::min(1.0F, allocation_m3s / worst_m3s)
                                    : 0;
  }

  // The part of the present flow that a throttled weir passes only if its gauge reads low.
  float compute_overstated_flow_m3s() const {
    if (fastest_.position == 1 || rating_.kind != RatingKind::kWeir) {
      return 0;
    }
    return std::max(0.0F,
                    present_m3s_ - compute_outflow_m3s(input_.reach, input_.sample, input_.state, gates_));
  }

  // Near the dry-weather depth, the gauges' errors are many times the head loss of open gates, but the depth
  // shows the flow. That grows with about the square of the depth, so the table is interpolated in square
  // roots.
  float estimate_open_flow_m3s() const {
    const ReachConfig& config = input_.reach.config.reach;
    const bool is_wet = input_.state.depth_m > input_.reach.max_shallow_depth_m;
    if (is_wet && is_backed_up()) {
      return 0;
    }
    if (has_waiver_ || (is_wet && (counts_errors_ || input_.plan.is_holding))) {
      return compute_flow_m3s(1);
    }
    const float depth_m = input_.state.depth_m + (is_wet || counts_errors_ ? kMaxGaugeErrorM : 0);
    const float position = config.outflows_m3s.get_position(depth_m);
    const int index = UniformTable::find_interval(position);
    const float low_root = std::sqrt(config.outflows_m3s.values[index]);
    const float root = low_root + (std::sqrt(config.outflows_m3s.values[index + 1]) - low_root) *
                                      (position - static_cast<float>(index));
    return std::min(std::max({root * root, compute_min_open_flow_m3s(is_wet), compute_through_flow_m3s()}),
                    compute_flow_m3s(1));
  }

  // What the gates pass now if they are set to pass `flow_m3s` once the level has risen to `depth_m`.
  float scale_flow_m3s(float flow_m3s, float depth_m) const {
    const float base_m = std::max(tailwater_m_, rating_.crest_m);
    const float head_m = std::max(input_.state.depth_m - base_m, resolution_m_);
    return flow_m3s * std::sqrt(head_m / std::max(head_m, depth_m - base_m));
  }

  // The setting for `flow_m3s`, or 1 if the gates cannot pass that. A gate is set as if some water stood over
  // its sill, so that it need not follow the first rise of an empty reach.
  float find_setting(float flow_m3s, float min_depth_m = 0) const {
    if (flow_m3s <= 0) {
      return 0;
    }
    const float depth_m = std::max(rating_.crest_m + kMinHeadM, min_depth_m);
    float low = 0;
    float high = 1;
    for (int step = 0; step < kBisectionCount; ++step) {
      const float middle = (low + high) / 2;
      (compute_flow_m3s(middle, depth_m) < flow_m3s ? low : high) = middle;
    }
    return high;
  }

  // The head loss is large against the swings of the level below, or the gates discharge freely.
  bool is_metered() const {
    return input_.state.depth_m > tailwater_m_ + kMinHeadM || tailwater_m_ < rating_.crest_m;
  }

  // Water would enter the reach through the gates, and leave through none, whatever the gauges' errors.
  bool is_backed_up() const {
    return input_.sample.actuators[lowest_index_].downstream_depth_m > kMinHeadM &&
           tailwater_m_ >
               std::max(input_.state.depth_m, rating_.crest_m) + 2 * kMaxGaugeErrorM + resolution_m_;
  }

  // Opening would release no stored water.
  bool is_clear() const {
    const float opening_m =
        rating_.kind == RatingKind::kSideOrifice ? fastest_.position * rating_.height_m : 0;
    // A tank's dry-weather level may come from the sewer below, and is stored water once that has fallen.
    const ReachConfig& config = input_.reach.config.reach;
    const float dry_depth_m = std::min(config.dry_depth_m, std::max(tailwater_m_, rating_.crest_m) +
                                                               kNegligibleVolumeM3 / config.chamber_area_m2);
    return input_.state.depth_m < std::max({rating_.crest_m + std::max(opening_m, kMinHeadM / 2), dry_depth_m,
                                            std::min(tailwater_m_, config.dry_depth_m + kMinHeadM)}) +
                                      2 * resolution_m_;
  }

 private:
  static constexpr float kNegligibleVolumeM3 = 10;
  static constexpr float kMinHeadM = 0.2F;
  static constexpr float kResolutionNoiseFactor = 2;
  static constexpr float kMinResolutionM = 0.005F;
  static constexpr int kBisectionCount = 14;
  // As read, a cut-off weir may pass the dry-weather flow, this flow, and that of a head above the noise.
  static constexpr float kMinDrainFlowM3s = 0.005F;
  static constexpr float kMinDrainHeadM = 0.025F;

  // Above the invert of the site's node.
  float compute_tailwater_m(size_t index) const {
    return input_.sample.actuators[index].downstream_depth_m - input_.state.outlet_swing_m +
           input_.reach.config.actuators[index].rating.downstream_invert_m;
  }

  // The gate that discharges from the lowest level of the reach.
  size_t find_lowest_outlet_index() const {
    const auto compute_onset_m = [&](size_t index) {
      return std::max(compute_tailwater_m(index), input_.reach.config.actuators[index].rating.crest_m);
    };
    size_t lowest_index = std::countr_zero(gates_);
    visit_actuators(gates_ & (gates_ - 1), [&](size_t index) {
      lowest_index = compute_onset_m(index) < compute_onset_m(lowest_index) ? index : lowest_index;
    });
    return lowest_index;
  }

  // The highest multiple of its flow as read that a weir counts for the error of its gauge, or 0 for no
  // limit. Where no grant can raise the holding, that must back enough flow to drain the pool in dry weather.
  // See journal/cut-off-weir-never-drains.md.
  float compute_max_weir_factor() const {
    const ReachConfig& config = input_.reach.config.reach;
    if (rating_.kind != RatingKind::kWeir || has_waiver_ || input_.plan.can_borrow ||
        !has_low_inflow(config, input_.state)) {
      return 0;
    }
    const float head_m3s =
        rating_.compute_flow_m3s(1, rating_.crest_m + kMinDrainHeadM, -rating_.downstream_invert_m);
    return std::max(1.0F, input_.plan.holding_m3s / (config.dry_flow_m3s + kMinDrainFlowM3s + head_m3s));
  }

  // Each gate has its own tailwater, and loses at least the head that both gauges' errors can hide.
  // P4: a gate that is clear of the water passes the flow at the worst error of its own gauge, and with
  // `counts_errors_` so does a weir or a free outlet. journal/open-gate-before-a-storm.md has the harm of
  // counting more.
  float sum_flows_m3s(float depth_m, const auto& get_setting) const {
    float flow_m3s = 0;
    visit_actuators(gates_, [&](size_t index) {
      const auto compute_m3s = [&](float error_m) {
        return sum_rated_flows_m3s(
            input_.reach, input_.sample, 1U << index,
            std::max(depth_m + error_m,
                     compute_tailwater_m(index) + std::max(resolution_m_, 2 * kMaxGaugeErrorM)),
            input_.state.outlet_swing_m, get_setting);
      };
      const Rating& rating = input_.reach.config.actuators[index].rating;
      const float top_m = rating.crest_m + get_setting(input_.sample.actuators[index]) * rating.height_m;
      const bool counts_error = (rating.kind == RatingKind::kSideOrifice && depth_m < top_m) ||
                                (counts_errors_ && compute_tailwater_m(index) < top_m);
      // The governor leaves half of the metering tolerance for such errors.
      const float worst_m3s = counts_error ? compute_m3s(kMaxGaugeErrorM) / (1 + kMeteringFraction / 2) : 0;
      const float read_m3s = compute_m3s(0);
      const bool is_limited = rating.kind == RatingKind::kWeir && max_weir_factor_ > 0;
      flow_m3s +=
          std::max(read_m3s, is_limited ? std::min(worst_m3s, max_weir_factor_ * read_m3s) : worst_m3s);
    });
    return flow_m3s;
  }

  // By the rating, because ReachConfig::outflows_m3s can be lower where backwater raised the level in the
  // trial run. A shallow flow has the least head that the gauges' errors allow.
  float compute_min_open_flow_m3s(bool is_wet) const {
    return is_wet ? input_.state.outflow_m3s
                  : sum_rated_flows_m3s(input_.reach, input_.sample, gates_,
                                        input_.state.depth_m - kMaxGaugeErrorM, -kMaxGaugeErrorM,
                                        [](const ActuatorReading&) { return 1.0F; });
  }

  // What the branches release in a storm, less what fills the reach. No error of a gauge hides that.
  float compute_through_flow_m3s() const {
    const ReachState& state = input_.state;
    return input_.plan.is_storm && input_.reach.config.role == SiteRole::kHolder && state.inflow_m3s > 0
               ? state.inflow_m3s - state.local_inflow_m3s + std::min(0.0F, state.drawdown_m3s)
               : 0;
  }

  const DriveInput& input_;
  ActuatorMask gates_;
  const ActuatorReading& fastest_;
  size_t lowest_index_;  // `rating_` and `tailwater_m_` are of this gate.
  const Rating& rating_;
  float tailwater_m_;
  float resolution_m_;
  bool has_waiver_;  // Another branch may hold a part of the site's share.
  // False only outside a storm at the dry-weather depth, where the worst errors would close gates on dry
  // days.
  bool counts_errors_;
  float max_weir_factor_;
  float present_m3s_;
};

}  // namespace stormmesh
