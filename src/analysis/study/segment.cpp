#include "analysis/study/segment.h"

#include <fmt/format.h>

#include <limits>
#include <map>
#include <optional>

#include "analysis/harm/baseline_runs.h"
#include "analysis/siting/time_window.h"
#include "analysis/study/record_cuts.h"
#include "core/protocol/checksum.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh {

namespace {

// A fraction of a second of wall time, and much longer than it takes to start threads.
constexpr int64_t kThreadCountPeriodMs = 600'000;

// Keeps the faults or orders that start within `segment`, on its clock.
template <typename Event>
std::vector<Event> shift_events(std::vector<Event> events, double Event::*time_s, const Segment& segment) {
  std::erase_if(events, [&](const Event& event) {
    return convert_to_ms(event.*time_s) < segment.start_ms || convert_to_ms(event.*time_s) >= segment.end_ms;
  });
  for (Event& event : events) {
    event.*time_s -= static_cast<double>(segment.start_ms) / 1000;
  }
  return events;
}

// Counts the changes of the settings that the model's rules make, to tell a latch from a cycle.
class RuledLinkMonitor {
 public:
  explicit RuledLinkMonitor(const Model& model) : model_(model) {
    for (const ControlRule& rule : model.rules) {
      for (const auto* actions : {&rule.then_actions, &rule.else_actions}) {
        for (const RuleAction& action : *actions) {
          histories_.try_emplace(action.link);
        }
      }
    }
  }

  void observe_settings(const Hydraulics& hydraulics) {
    for (auto& [link, history] : histories_) {
      const float setting = hydraulics.get_link_settings()[link];
      history.change_count += history.setting.value_or(setting) != setting ? 1 : 0;
      history.setting = setting;
    }
  }

  CutState read_cut_state(const Hydraulics& hydraulics) const {
    CutState state{hydraulics.compute_ledger().storage_ml};
    for (const auto& [link, history] : histories_) {
      const bool is_pump = model_.links[link].kind == LinkKind::kPump;
      state.ruled_settings.push_back(hydraulics.get_link_settings()[link]);
      state.setting_tolerances.push_back(history.change_count < 2 ? kLatchTolerance
                                         : is_pump                ? kCycleTolerance
                                                                  : kModulationTolerance);
    }
    return state;
  }

 private:
  static constexpr float kLatchTolerance = 0.01F;
  // A rule that modulates a gate leaves it a little apart in any two runs.
  static constexpr float kModulationTolerance = 0.25F;
  // The state of a pump that cycles is a matter of phase.
  static constexpr float kCycleTolerance = std::numeric_limits<float>::max();

  struct History {
    std::optional<float> setting;
    int change_count = 0;
  };

  const Model& model_;
  std::map<uint32_t, History> histories_;  // By link.
};

// A 12/24 block is longer than the gaps that this closes, so the count of the joined discharges is the same.
class DischargeJoiner {
 public:
  explicit DischargeJoiner(std::vector<SpillMeter::Discharge>& discharges) : discharges_(discharges) {}

  void add_discharge(const SpillMeter::Discharge& discharge) {
    if (const auto entry = last_indices_.find(discharge.node); entry != last_indices_.end()) {
      SpillMeter::Discharge& last = discharges_[entry->second];
      if (last.year == discharge.year && discharge.start_ms - last.end_ms < kSpillEventGapMs) {
        last.end_ms = discharge.end_ms;
        last.volume_ml += discharge.volume_ml;
        return;
      }
    }
    last_indices_[discharge.node] = discharges_.size();
    discharges_.push_back(discharge);
  }

 private:
  std::vector<SpillMeter::Discharge>& discharges_;
  std::map<uint32_t, size_t> last_indices_;  // By node, into `discharges_`.
};

void run_to_end(const City& city, int64_t start_ms, Simulation& simulation,
                const ThreadCountGetter& get_thread_count, SegmentResult& result) {
  DischargeJoiner discharges(result.discharges);
  DischargeJoiner counted_discharges(result.counted_discharges);
  SpillMeter meter(city, [&](SpillMeter::Discharge discharge, bool is_counted) {
    discharge.start_ms += start_ms;
    discharge.end_ms += start_ms;
    discharges.add_discharge(discharge);
    if (is_counted) {
      counted_discharges.add_discharge(discharge);
    }
  });
  const int64_t duration_ms = convert_to_ms(city.model.options.duration_s);
  RuledLinkMonitor ruled_links(city.model);
  result.initial_state = ruled_links.read_cut_state(simulation.get_plant().get_hydraulics());
  while (!simulation.is_finished()) {
    const int64_t period_start_ms = simulation.get_plant().get_time_ms();
    if (get_thread_count && period_start_ms % kThreadCountPeriodMs == 0) {
      simulation.set_thread_count(get_thread_count());
    }
    simulation.step();
    const Plant& plant = simulation.get_plant();
    meter.record_period(period_start_ms, std::min(plant.get_time_ms(), duration_ms), plant.get_hydraulics());
    if (period_start_ms >= duration_ms - kSegmentWarmupMs) {
      ruled_links.observe_settings(plant.get_hydraulics());
    }
  }
  result.final_state = ruled_links.read_cut_state(simulation.get_plant().get_hydraulics());
}

}  // namespace

std::string Segment::format_name() const {
  const uint32_t checksum = compute_crc32c(view_as_octets(std::as_bytes(std::span(source_name))));
  return fmt::format("{}-{}-{}{}{}", get_policy_name(policy), start_ms / kSegmentHourMs,
                     (end_ms + kSegmentHourMs - 1) / kSegmentHourMs,
                     source_name.empty() ? "" : fmt::format("-{:08x}", checksum),
                     has_extra_drain ? "-drain" : "");
}

City make_segment_city(const City& record, const Segment& segment, SegmentInputs inputs) {
  const int64_t duration_ms = segment.end_ms - segment.start_ms;
  City city = cut_time_window(record, segment.start_ms / 1000, (duration_ms + 999) / 1000,
                              segment.start_ms > 0 ? kSegmentWarmupMs / kSegmentHourMs : 0);
  city.model.options.duration_s = static_cast<double>(duration_ms) / 1000;
  if (segment.start_ms > 0) {
    city.inherited_state = {std::move(inputs.hydrology_state), -kSegmentWarmupMs,
                            std::move(inputs.water_state)};
  }
  Scenario& scenario = city.scenario;
  scenario.faults = shift_events(record.scenario.faults, &Fault::start_s, segment);
  scenario.operator_events = shift_events(record.scenario.operator_events, &OperatorEvent::time_s, segment);
  // These files describe the whole record, so `report` must not load them for a segment's directory.
  scenario.path = scenario.rain_path = "";
  return segment.has_extra_drain ? extend_without_rain(std::move(city), kExtraDrainHours * 3600) : city;
}

SegmentOutputs run_segment(const City& record, std::shared_ptr<const Commissioning> mesh_commissioning,
                           const Segment& segment, SegmentInputs inputs,
                           const std::filesystem::path& run_directory,
                           const ThreadCountGetter& get_thread_count) {
  const City city = make_segment_city(record, segment, std::move(inputs));
  Simulation simulation(city, {.output_directory = run_directory, .policy = segment.policy},
                        segment.policy == Policy::kMesh ? std::move(mesh_commissioning) : nullptr);
  SegmentResult result;
  run_to_end(city, segment.start_ms, simulation, get_thread_count, result);
  const Plant& plant = simulation.get_plant();
  std::ranges::copy_if(plant.get_spill_meter().get_outfall_years(), std::back_inserter(result.outfall_years),
                       [](const SpillMeter::OutfallYear& year) { return year.volume_ml > 0; });
  const Actuators& actuators = plant.get_actuators();
  for (uint32_t actuator = 0; actuator < actuators.get_drives().size(); ++actuator) {
    result.start_counts.emplace_back(actuators.get_drives()[actuator].link,
                                     actuators.get_start_count(actuator));
  }
  std::vector<std::byte> water_state = plant.get_hydraulics().save_state();
  const RunSummary summary = simulation.finish();
  result.summary = nlohmann::json::parse(format_summary_json(summary));
  result.first_storm_inflow_ml = summary.storms.at(0).inflow_ml;
  result.has_passed_audit = summary.audit.has_passed();
  return {std::move(result), std::move(water_state)};
}

}  // namespace stormmesh
