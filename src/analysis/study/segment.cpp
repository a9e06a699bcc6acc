#include "analysis/study/segment.h"

#include <fmt/format.h>

#include <map>

#include "analysis/harm/baseline_runs.h"
#include "analysis/siting/time_window.h"
#include "analysis/study/record_cuts.h"
#include "core/protocol/checksum.h"
#include "model/plant/storm_periods.h"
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

// The periods that overlap `segment`, on its clock. The first is the rest of the one that contains its start.
std::vector<StormPeriod> shift_storm_periods(std::span<const StormPeriod> periods, const Segment& segment) {
  std::vector<StormPeriod> shifted;
  for (auto period = std::ranges::upper_bound(periods, segment.start_ms, {}, &StormPeriod::start_ms) - 1;
       period != periods.end() && period->start_ms < segment.end_ms; ++period) {
    shifted.push_back({std::max<int64_t>(period->start_ms - segment.start_ms, 0),
                       period->inflow_end_ms - segment.start_ms});
  }
  return shifted;
}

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
  CutStateMonitor monitor(city.model, simulation.get_plant().get_hydraulics());
  result.initial_state = monitor.read_state();
  while (!simulation.is_finished()) {
    const int64_t period_start_ms = simulation.get_plant().get_time_ms();
    if (get_thread_count && period_start_ms % kThreadCountPeriodMs == 0) {
      simulation.set_thread_count(get_thread_count());
    }
    simulation.step();
    const Plant& plant = simulation.get_plant();
    meter.record_period(period_start_ms, std::min(plant.get_time_ms(), duration_ms), plant.get_hydraulics());
    monitor.record_period(plant.get_time_ms());
    if (plant.get_time_ms() == std::min(24 * kSegmentHourMs, duration_ms / kSegmentHourMs * kSegmentHourMs)) {
      result.first_day_inflow_ml = plant.get_hydraulics().compute_ledger().inflow_ml;
    }
  }
  result.final_state = monitor.read_final_state();
}

}  // namespace

std::string Segment::format_name() const {
  const uint32_t checksum = compute_crc32c(view_as_octets(std::as_bytes(std::span(source_name))));
  return fmt::format("{}-{}-{}{}{}", get_policy_name(policy), start_ms / kSegmentHourMs,
                     (end_ms + kSegmentHourMs - 1) / kSegmentHourMs,
                     source_name.empty() ? "" : fmt::format("-{:08x}", checksum),
                     has_extra_drain ? "-drain" : "");
}

void resolve_record_weather(City& record) {
  record.model.record_weather = {make_rain_record(record.model).has_value(),
                                 list_storm_periods(record.model)};
}

City make_segment_city(const City& record, const Segment& segment, SegmentInputs inputs) {
  const int64_t duration_ms = segment.end_ms - segment.start_ms;
  City city = cut_time_window(record, segment.start_ms / 1000, (duration_ms + 999) / 1000,
                              segment.start_ms > 0 ? kSegmentWarmupMs / kSegmentHourMs : 0);
  city.model.options.duration_s = static_cast<double>(duration_ms) / 1000;
  if (std::optional<RecordWeather>& weather = city.model.record_weather) {
    weather->storm_periods = shift_storm_periods(weather->storm_periods, segment);
  }
  if (segment.start_ms > 0) {
    city.inherited_state = {std::move(inputs.hydrology_state), -kSegmentWarmupMs,
                            std::move(inputs.water_state), segment.start_ms};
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
  // Orders need controllers under any policy, and commissioning must not see a segment's inherited state.
  std::shared_ptr<const Commissioning> commissioning =
      segment.policy == Policy::kMesh         ? std::move(mesh_commissioning)
      : city.scenario.operator_events.empty() ? nullptr
                                              : commission_for_policy(record, segment.policy);
  Simulation simulation(city, {.output_directory = run_directory, .policy = segment.policy},
                        std::move(commissioning));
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
  result.has_passed_audit = summary.audit.has_passed();
  return {std::move(result), std::move(water_state)};
}

}  // namespace stormmesh
