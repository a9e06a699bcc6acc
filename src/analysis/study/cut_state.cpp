#include "analysis/study/cut_state.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "analysis/study/record_cuts.h"
#include "model/city/cross_section.h"
#include "simulation/harness/fault_schedule.h"

namespace stormmesh {
namespace {

constexpr double kMinStorageToleranceMl = 1e6;
constexpr double kMinVolumeToleranceL = 100;
constexpr int64_t kRangePeriodMs = 600'000;
// Shorter than a pump runs.
constexpr int64_t kCyclePeriodMs = 30'000;
// Below several pumps, another run's pulses may coincide as none did in the observed hours.
constexpr double kMaxCycleRatio = 2;

constexpr float kLatchTolerance = 0.01F;
// A rule that modulates a gate leaves it a little apart in any two runs.
constexpr float kModulationTolerance = 0.25F;
// The state of a pump that cycles is a matter of phase.
constexpr float kCycleTolerance = std::numeric_limits<float>::max();

int64_t convert_to_litres(double volume_m3) { return std::llround(1000 * volume_m3); }

}  // namespace

double compute_pump_phase_ml(const Model& model) {
  std::map<uint32_t, const Pump*> duty_pumps;  // By well: the pump that starts first.
  for (const Link& link : model.links) {
    if (link.kind == LinkKind::kPump && link.pump.startup_depth_m > 0 &&
        model.nodes[link.from_node].kind == NodeKind::kStorage) {
      const Pump*& pump = duty_pumps[link.from_node];
      pump = pump == nullptr || link.pump.startup_depth_m < pump->startup_depth_m ? &link.pump : pump;
    }
  }
  double phase_m3 = 0;
  for (const auto& [node, pump] : duty_pumps) {
    phase_m3 =
        std::hypot(phase_m3, get_storage_volume_m3(model, model.nodes[node], pump->startup_depth_m) -
                                 get_storage_volume_m3(model, model.nodes[node], pump->shutoff_depth_m));
  }
  return 1e6 * phase_m3;
}

bool are_states_close(const CutState& final_state, const CutState& initial_state, int64_t inflow_ml,
                      CutTolerance tolerance) {
  for (size_t index = 0; index < final_state.volumes_l.size(); ++index) {
    const int64_t excess_l = std::abs(initial_state.volumes_l.at(index) - final_state.volumes_l[index]) -
                             final_state.cycle_volumes_l.at(index);
    if (static_cast<double>(excess_l) >
        std::max(kMinVolumeToleranceL,
                 tolerance.fraction * static_cast<double>(final_state.ranges_l.at(index)))) {
      return false;
    }
  }
  for (size_t index = 0; index < final_state.settings.size(); ++index) {
    if (std::abs(initial_state.settings.at(index) - final_state.settings[index]) >
        final_state.setting_tolerances.at(index)) {
      return false;
    }
  }
  return static_cast<double>(std::abs(initial_state.storage_ml - final_state.storage_ml)) <=
         std::max(kMinStorageToleranceMl,
                  tolerance.pump_phase_ml + tolerance.fraction * static_cast<double>(inflow_ml));
}

CutStateMonitor::CutStateMonitor(const Model& model, const Hydraulics& hydraulics)
    : model_(model), hydraulics_(hydraulics) {
  for (const ControlRule& rule : model.rules) {
    for (const auto* actions : {&rule.then_actions, &rule.else_actions}) {
      for (const RuleAction& action : *actions) {
        histories_.try_emplace(action.link);
      }
    }
  }
  for (uint32_t link = 0; link < model.links.size(); ++link) {
    if (model.links[link].kind == LinkKind::kPump) {
      histories_.try_emplace(link);
    }
  }
  record_volumes(extents_);
  dry_extents_.resize(extents_.size());
}

void CutStateMonitor::record_period(int64_t end_ms) {
  if (end_ms % kRangePeriodMs == 0) {
    record_volumes(extents_);
  }
  if (end_ms <= convert_to_ms(model_.options.duration_s) - kSegmentWarmupMs) {
    return;
  }
  if (end_ms % kCyclePeriodMs == 0) {
    record_volumes(dry_extents_);
  }
  for (auto& [link, history] : histories_) {
    const float setting = hydraulics_.get_link_settings()[link];
    history.change_count += history.setting.value_or(setting) != setting ? 1 : 0;
    history.setting = setting;
  }
}

CutState CutStateMonitor::read_state() const {
  CutState state{hydraulics_.compute_ledger().storage_ml};
  std::ranges::transform(hydraulics_.list_stored_volumes_m3(), std::back_inserter(state.volumes_l),
                         convert_to_litres);
  for (const auto& [link, history] : histories_) {
    state.settings.push_back(hydraulics_.get_link_settings()[link]);
  }
  return state;
}

CutState CutStateMonitor::read_final_state() const {
  CutState state = read_state();
  bool has_cycle = false;
  for (const auto& [link, history] : histories_) {
    const bool is_pump = model_.links[link].kind == LinkKind::kPump;
    has_cycle |= history.change_count >= 2;
    state.setting_tolerances.push_back(history.change_count < 2 ? kLatchTolerance
                                       : is_pump                ? kCycleTolerance
                                                                : kModulationTolerance);
  }
  for (const Extent& extent : extents_) {
    state.ranges_l.push_back(convert_to_litres(extent.max_m3 - extent.min_m3));
  }
  for (const Extent& extent : dry_extents_) {
    // A tank that only drains or only fills gets no allowance.
    const double swing_m3 = has_cycle ? std::min(extent.rise_m3, extent.fall_m3) : 0;
    state.cycle_volumes_l.push_back(convert_to_litres(kMaxCycleRatio * swing_m3));
  }
  return state;
}

void CutStateMonitor::record_volumes(std::vector<Extent>& extents) const {
  const std::vector<double> volumes_m3 = hydraulics_.list_stored_volumes_m3();
  extents.resize(volumes_m3.size());
  for (size_t index = 0; const double volume_m3 : volumes_m3) {
    Extent& extent = extents[index++];
    extent.min_m3 = std::min(extent.min_m3, volume_m3);
    extent.max_m3 = std::max(extent.max_m3, volume_m3);
    extent.rise_m3 = std::max(extent.rise_m3, volume_m3 - extent.min_m3);
    extent.fall_m3 = std::max(extent.fall_m3, extent.max_m3 - volume_m3);
  }
}

}  // namespace stormmesh
