#include "analysis/replay/replay_run.h"

#include <cmath>
#include <map>
#include <utility>

#include "platform/support/temporary_directory.h"
#include "simulation/harness/plant_recorder.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh {
namespace {

// Takes the place of the controllers. The PLC's level switches still protect a model whose level differs from
// the real one, and the setting returns once they have cleared.
class SettingPlayer {
 public:
  SettingPlayer(Plant& plant, std::span<const ActuatorSetting> settings)
      : plant_(plant), pending_settings_(settings), settings_(plant.get_actuators().get_drives().size()) {}

  void issue_commands() {
    const int64_t time_ms = plant_.get_time_ms();
    for (; !pending_settings_.empty() &&
           pending_settings_.front().time_ms + kReplayLeadMs < time_ms + kSamplePeriod.count() / 2;
         pending_settings_ = pending_settings_.subspan(1)) {
      settings_.at(pending_settings_.front().actuator) = pending_settings_.front();
    }
    const Actuators& actuators = plant_.get_actuators();
    for (uint32_t index = 0; index < settings_.size(); ++index) {
      const ActuatorSetting& setting = settings_[index];
      const Actuators::Drive& drive = actuators.get_drives()[index];
      if (drive.is_driven) {
        plant_.record_heartbeat(drive.site);
      }
      if (setting.position == (drive.is_driven ? std::optional(drive.target) : std::nullopt) ||
          (setting.cause < SettingCause::kImmobile &&
           is_opposed(setting, actuators.get_readings()[drive.reading].level_switch))) {
        continue;
      }
      plant_.apply_command(
          drive.site,
          {.key = {1, ++sequence_},
           .sample_time_ms = time_ms,
           .not_after_ms = time_ms,
           .value = setting.position.value_or(drive.target),
           .actuator_index = static_cast<uint8_t>(index - actuators.get_site_actuators(drive.site).front()),
           .reason = setting.position ? Reason::kLocal : Reason::kHardware},
          time_ms);
    }
  }

 private:
  static bool is_opposed(const ActuatorSetting& setting, LevelSwitch level_switch) {
    return (level_switch == LevelSwitch::kFloat && setting.position.value_or(1) < 1) ||
           (level_switch == LevelSwitch::kCutOut && setting.position.value_or(0) > 0);
  }

  Plant& plant_;
  std::span<const ActuatorSetting> pending_settings_;
  std::vector<ActuatorSetting> settings_;  // By actuator.
  uint32_t sequence_ = 0;
};

// Appends the orders that give the actuator of `order` each position of its `settings`, until the next. A
// safety limit suspends an override, so an immobile actuator is also locked out once it has got there.
void append_orders(OperatorEvent order, std::span<const ActuatorSetting> settings, double stroke_s,
                   int64_t run_end_ms, std::vector<OperatorEvent>& orders) {
  constexpr int64_t kDeliveryMs = 60'000;
  constexpr float kPositionTolerance = 0.015F;
  const auto append_order = [&](OperatorAction action, int64_t time_ms) {
    order.action = action;
    order.time_s = static_cast<double>(time_ms) / 1000;
    orders.push_back(order);
  };
  const auto get_start_ms = [&](size_t index) {
    return index < settings.size()
               ? std::clamp<int64_t>(settings[index].time_ms + kReplayLeadMs, 0, run_end_ms)
               : run_end_ms;
  };
  float last_position = NAN;
  for (size_t index = 0; index < settings.size(); ++index) {
    const int64_t start_ms = get_start_ms(index);
    const int64_t end_ms = get_start_ms(index + 1);
    const float position = settings[index].position.value_or(NAN);
    if (start_ms == end_ms) {
      continue;
    }
    const bool is_in_position =
        std::abs(position - std::exchange(last_position, position)) <= kPositionTolerance;
    if (std::isnan(position)) {
      continue;
    }
    const int64_t lockout_ms = start_ms + (is_in_position ? 0 : kDeliveryMs + convert_to_ms(stroke_s));
    // An override is refused until the release before it has arrived.
    const bool has_successor = index + 1 < settings.size() && settings[index + 1].position;
    const int64_t release_ms = end_ms - (has_successor ? kDeliveryMs : 0);
    const bool is_locked_out = settings[index].cause >= SettingCause::kImmobile && lockout_ms < release_ms;
    order.setting = position;
    for (int64_t time_ms = start_ms; time_ms < (is_locked_out ? lockout_ms : end_ms);
         time_ms += kMaxOverrideMs) {
      order.for_s = static_cast<double>(std::min<int64_t>(
                        end_ms - time_ms + (has_successor ? kDeliveryMs : 0), kMaxOverrideMs)) /
                    1000;
      append_order(OperatorAction::kOverride, time_ms);
    }
    if (is_locked_out) {
      append_order(OperatorAction::kLockout, lockout_ms);
      append_order(OperatorAction::kRelease, release_ms);
    }
  }
}

std::vector<OperatorEvent> convert_to_orders(const City& city, std::span<const ActuatorSetting> settings) {
  std::map<uint32_t, std::vector<ActuatorSetting>> actuator_settings;
  for (const ActuatorSetting& setting : settings) {
    actuator_settings[setting.actuator].push_back(setting);
  }
  // After the run, so that no release falls within it.
  const int64_t end_ms = convert_to_ms(city.model.options.duration_s + 3600);
  std::vector<OperatorEvent> orders;
  uint32_t actuator_number = 0;
  for (size_t site = 0; site < city.sites.size(); ++site) {
    for (uint8_t index = 0; const DrivenLink& actuator : city.sites[site].actuators) {
      append_orders({.asset = city.model.links[actuator.link].name,
                     .by = "replay",
                     .site = static_cast<SiteIndex>(site),
                     .actuator_index = index++},
                    actuator_settings[actuator_number++], actuator.limits.gate_stroke_s, end_ms, orders);
    }
  }
  return orders;
}

int64_t sum_pond_peaks_ml(const Plant& plant) {
  int64_t sum_ml = 0;
  for (const StormTotals& storm : plant.get_storm_meter().list_storms()) {
    for (const NodeFlood& flood : storm.floods) {
      sum_ml += flood.peak_pond_ml;
    }
  }
  return sum_ml;
}

ReplayOutcome observe_period(const City& city, const Plant& plant, const auto& run_step, FrameGrid grid,
                             std::span<const LevelSample> samples) {
  while (plant.get_time_ms() < kReplayLeadMs) {
    run_step();
  }
  const std::span<const int64_t> outflows_ml = plant.get_hydraulics().get_node_outflows_ml();
  const int64_t lead_ponded_ml = sum_pond_peaks_ml(plant);
  const NodeDepths depths_m = plant.get_hydraulics().get_node_depths_m();
  ReplayOutcome outcome{.outflows_ml = {outflows_ml.begin(), outflows_ml.end()},
                        .peak_depths_mm = std::vector<int32_t>(city.sites.size() * grid.frame_count)};
  while (!plant.is_finished()) {
    const int64_t time_ms = plant.get_time_ms() - kReplayLeadMs;
    for (; !samples.empty() && samples.front().time_ms < time_ms + kSamplePeriod.count();
         samples = samples.subspan(1)) {
      outcome.sampled_depths_m.push_back(depths_m[city.sites[samples.front().site].node]);
    }
    for (size_t site = 0; grid.frame_count > 0 && site < city.sites.size(); ++site) {
      int32_t& peak_mm = outcome.peak_depths_mm[grid.find_value_index(site, time_ms)];
      peak_mm = std::max(peak_mm, static_cast<int32_t>(1000 * depths_m[city.sites[site].node]));
    }
    run_step();
  }
  std::ranges::transform(plant.get_hydraulics().get_node_outflows_ml(), outcome.outflows_ml,
                         outcome.outflows_ml.begin(), std::minus());
  outcome.ponded_ml = sum_pond_peaks_ml(plant) - lead_ponded_ml;
  outcome.final_storage_ml = plant.get_hydraulics().compute_ledger().storage_ml;
  return outcome;
}

}  // namespace

ReplayOutcome simulate_controllers(City city, std::shared_ptr<const Commissioning> commissioning,
                                   std::span<const ActuatorSetting> settings, FrameGrid grid) {
  city.scenario.operator_events = convert_to_orders(city, settings);
  const TemporaryDirectory directory;
  Simulation simulation(city, {.output_directory = directory.get_path(), .policy = Policy::kMesh},
                        std::move(commissioning));
  return observe_period(city, simulation.get_plant(), [&] { simulation.step(); }, grid, {});
}

ReplayOutcome simulate_settings(const City& city, std::span<const ActuatorSetting> settings, FrameGrid grid,
                                std::span<const LevelSample> samples) {
  const std::unique_ptr<Plant> plant = make_plant(city, {}, {});
  plant->omit_site_rows();
  plant->warm_up();
  SettingPlayer player(*plant, settings);
  const auto run_step = [&] {
    player.issue_commands();
    plant->advance();
    plant->take_evidence();
  };
  return observe_period(city, *plant, run_step, grid, samples);
}

}  // namespace stormmesh
