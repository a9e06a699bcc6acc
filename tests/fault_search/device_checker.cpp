#include "fault_search/device_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "analysis/report/spills.h"
#include "common/fall_list.h"
#include "core/protocol/reading_context.h"
#include "model/commissioning/overflow_crest.h"
#include "services/historian/historian_reader.h"
#include "services/historian/meters/stored_volume.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/run_directory.h"
#include "simulation/harness/time_series.h"
#include "simulation/harness/wet_weather.h"

namespace stormmesh::test {
namespace {

// Covers a meter's refresh, and the confirmation of the reading before a fault.
constexpr int64_t kMarginMs = 120'000;
// A rise across an outage is a lower bound if the two readings are further apart than this.
constexpr int64_t kMaxSilenceMs = 1'800'000;
// A fault of this length must have raised its alarm by its end.
constexpr double kAlarmDelayS = 60;
// By docs/meters.md, a shorter gap between two samples leaves an unchanged count exact.
constexpr double kMaxWitnessedOutageS = 35;
constexpr double kSamplePeriodS = 5;

// A step whose volume is marked as a lower bound.
struct MarkedStep {
  TimeInterval interval;
  int64_t reading_ml = 0;
  int64_t change_ml = 0;
  int64_t booked_ml = 0;
  bool is_booked_in_full = false;
  bool can_be_return = false;         // The first rise since a fall.
  bool follows_unknown_step = false;  // The count that it starts from may be wrong, so a wrap is not trusted.
  bool is_suspect = false;
  bool is_at_crest = false;
  bool follows_marked_step = false;
  bool follows_unobserved_boot = false;
};

struct LoggedMeter {
  int64_t total_ml = 0;
  int64_t time_ms = 0;
  int64_t reading_ml = 0;
  bool has_fallen = false;   // The last change of the reading was a fall of unknown volume.
  bool has_jumped = false;   // The same for a rise or a fall.
  int64_t fall_time_ms = 0;  // Of the last such fall.
  std::vector<MarkedStep> marked_steps;
  // From such a fall to a rise of unknown volume, without a change between. The report must mark these too.
  std::vector<TimeInterval> stalled_intervals;
  std::vector<TimeInterval> exact_intervals;  // Of the steps that are not marked.
  std::vector<StoredRecord> readings;
  SpillFinder finder{"", kMaxRecordTimeMs};
  uint32_t epoch = 0;          // Of the last reading.
  bool is_unobserved = false;  // Its site has logged that since.
};

struct LoggedSite {
  std::map<uint16_t, LoggedMeter> meters;
  std::map<AlarmCode, std::vector<int64_t>> alarm_times_ms;
  bool has_gap = false;
};

bool is_lasting_meter_fault(const Fault& fault) {
  return is_meter_fault(fault.kind) && (fault.kind != FaultKind::kMeterBlip || std::fabs(fault.value) > 1e5);
}

bool is_near_interval(const Fault& fault, const TimeInterval& interval) {
  return convert_to_ms(fault.start_s) <= interval.end_ms + kMarginMs &&
         interval.start_ms <= convert_to_ms(fault.start_s + fault.duration_s) + kMarginMs;
}

class DeviceChecker {
 public:
  DeviceChecker(const City& city, const std::filesystem::path& directory)
      : city_(city), tree_(city), frames_(read_time_series(directory)), logs_(city.sites.size()) {
    HistorianReader(directory / kHistorianFileName).scan_records([&](const StoredRecord& stored) {
      add_record(stored);
    });
  }

  std::vector<std::string> list_violations() {
    for (size_t site = 0; site < logs_.size(); ++site) {
      faults_.clear();
      std::ranges::copy_if(city_.scenario.faults, std::back_inserter(faults_),
                           [&](const Fault& fault) { return std::ranges::binary_search(fault.sites, site); });
      for (uint16_t index = 0; const uint32_t node : city_.sites[site].totaliser_nodes) {
        check_volume(city_.sites[site], node, logs_[site].meters[index++]);
      }
      check_alarms(site);
    }
    return violations_;
  }

 private:
  void add_record(const StoredRecord& stored) {
    const Record& record = stored.record;
    LoggedSite& log = logs_[stored.site];
    log.has_gap |= record.kind == RecordKind::kGap;
    if (record.kind == RecordKind::kAlarm && record.amount != 0) {
      log.alarm_times_ms[AlarmCode{record.detail}].push_back(record.time_ms);
    } else if (record.kind == RecordKind::kOverflow) {
      add_reading(stored, log.meters[record.asset]);
    } else if (record.kind == RecordKind::kMeter && MeterReport{record.detail} == MeterReport::kUnobserved) {
      log.meters[record.asset].is_unobserved = true;
    }
  }

  static void add_reading(const StoredRecord& stored, LoggedMeter& meter) {
    const Record& record = stored.record;
    const int64_t step_ml = record.amount - meter.reading_ml;
    const int64_t booked_ml = get_booked_volume_ml(stored.volume_ml);
    const bool is_marked = is_lower_bound(stored.volume_ml);
    if (is_marked) {
      const bool ends_stall = meter.has_fallen && step_ml > booked_ml;
      if (ends_stall) {
        meter.stalled_intervals.push_back({meter.fall_time_ms, meter.time_ms});
      }
      meter.marked_steps.push_back({{meter.time_ms, record.time_ms},
                                    record.amount,
                                    step_ml,
                                    booked_ml,
                                    step_ml == booked_ml,
                                    ends_stall,
                                    meter.has_jumped,
                                    step_ml > 0 && get_suspect_volume_ml(stored.volume_ml) == step_ml,
                                    SpillPhase{record.detail} == SpillPhase::kAtCrest,
                                    !std::ranges::all_of(meter.marked_steps, &MarkedStep::is_at_crest),
                                    record.key.epoch != meter.epoch && meter.is_unobserved});
    }
    meter.epoch = record.key.epoch;
    meter.is_unobserved = false;
    if (!is_marked) {
      meter.exact_intervals.push_back({meter.time_ms, get_reading_time_ms(record)});
    }
    meter.finder.add_reading(stored);
    meter.readings.push_back(stored);
    if (step_ml != 0) {
      meter.has_jumped = is_marked && booked_ml == 0;
      meter.has_fallen = is_marked && step_ml < 0;
    }
    if (is_marked && step_ml < 0) {
      meter.fall_time_ms = record.time_ms;
    }
    meter.reading_ml = record.amount;
    meter.total_ml += booked_ml;
    meter.time_ms = get_reading_time_ms(record);
  }

  // At the first frame from `time_ms` on, or at the one before it.
  int64_t get_true_total_ml(uint32_t node, int64_t time_ms, bool rounds_down = false) const {
    const auto index =
        std::ranges::lower_bound(frames_, time_ms, {}, &TimeSeriesFrame::time_ms) - frames_.begin();
    const auto& outflows =
        frames_[std::clamp<int64_t>(index - (rounds_down ? 1 : 0), 0, std::ssize(frames_) - 1)].outflows;
    const auto outflow = std::ranges::find(outflows, node, &NodeOutflow::node);
    return outflow == outflows.end() ? 0 : outflow->volume_ml;
  }

  // What restored counts took off where the readings equal a healthy meter's: water made up for it within the
  // meter's update or the samples that a brief outage hid, or in a longer outage before any other failure.
  int64_t sum_hidden_falls_ml(uint32_t node, const LoggedMeter& meter) const {
    const int64_t resolution_ml = std::llround(city_.scenario.meters.resolution_m3 * 1e6);
    int64_t sum_ml = 0;
    for (const Fault& fault : faults_) {
      const int64_t time_ms = convert_to_ms(fault.start_s);
      const auto step = std::ranges::find_if(meter.exact_intervals, [&](const TimeInterval& interval) {
        return interval.start_ms < time_ms && time_ms <= interval.end_ms;
      });
      if (fault.kind != FaultKind::kMeterJump || fault.value >= 0 || step == meter.exact_intervals.end()) {
        continue;
      }
      const bool is_first_failure = std::ranges::none_of(meter.marked_steps, [&](const MarkedStep& marked) {
        return !marked.is_booked_in_full && marked.interval.end_ms < time_ms;
      });
      const bool has_outage =
          has_fault({time_ms, time_ms}, [](const Fault& other) { return !is_meter_fault(other.kind); });
      const auto [start_ms, end_ms] = is_first_failure && has_outage ? *step : TimeInterval{time_ms, time_ms};
      const int64_t water_ml =
          get_true_total_ml(node, end_ms + kMarginMs) - get_true_total_ml(node, start_ms - kMarginMs, true);
      const int64_t fall_ml = std::llround(-fault.value * 1e6);
      sum_ml += fall_ml < water_ml + resolution_ml ? fall_ml : 0;
    }
    return sum_ml;
  }

  // Water may be missing only from the intervals that are marked unknown, and by hidden falls.
  void check_volume(const Site& site, uint32_t node, const LoggedMeter& meter) {
    const std::string& name = city_.model.nodes[node].name;
    const int64_t resolution_ml = std::llround(city_.scenario.meters.resolution_m3 * 1e6);
    int64_t rounding_ml = resolution_ml - 1;
    int64_t max_missing_ml = 0;
    for (const MarkedStep& step : meter.marked_steps) {
      const int64_t unbooked_ml = get_true_total_ml(node, step.interval.end_ms + kMarginMs) -
                                  get_true_total_ml(node, step.interval.start_ms - kMarginMs, true) -
                                  step.booked_ml;
      if (!step.is_booked_in_full || has_fault(step.interval, is_lasting_meter_fault)) {
        max_missing_ml += unbooked_ml;
        rounding_ml += resolution_ml - 1;
      } else if (const int64_t range_ml = std::llround(city_.scenario.meters.range_m3 * 1e6); range_ml > 0) {
        // A healthy meter's marked step can lack only whole ranges.
        max_missing_ml += unbooked_ml / range_ml * range_ml;
      }
    }
    const std::vector<UnknownInterval> unknown_rows = meter.finder.finish({}).unknown_intervals;
    for (const TimeInterval& interval : meter.stalled_intervals) {
      const bool is_reported = std::ranges::any_of(unknown_rows, [&](const UnknownInterval& row) {
        return row.start_ms <= interval.start_ms && interval.end_ms <= row.end_ms;
      });
      if (is_reported) {
        max_missing_ml += std::max<int64_t>(
            0, get_true_total_ml(node, interval.end_ms) - get_true_total_ml(node, interval.start_ms));
      }
    }
    max_missing_ml += sum_hidden_falls_ml(node, meter);
    const int64_t missing_ml = get_true_total_ml(node, INT64_MAX) - meter.total_ml;
    if (missing_ml < -rounding_ml) {
      violations_.push_back(fmt::format("{} has {} ml that never spilled", name, -missing_ml));
    } else if (missing_ml > max_missing_ml + rounding_ml) {
      violations_.push_back(fmt::format("{} lacks {} ml, of which at most {} are marked unknown", name,
                                        missing_ml, max_missing_ml));
    }
    // Each of those falls is a marked step, and so needs a cause of its own.
    FallList falls(meter.readings);
    for (const MarkedStep& step : meter.marked_steps) {
      if (step.is_at_crest
              ? !is_near_crest(site, step.interval) && !lacks_witness(site, step.interval)
              : !has_cause(step) && !ends_unobserved_boot(site, step) &&
                    !precedes_rest_at_zero(step, meter) &&
                    !(step.is_suspect && falls.take_cause(step.interval.end_ms, step.change_ml))) {
        violations_.push_back(fmt::format("{} has an unknown volume at {} s without a cause", name,
                                          step.interval.end_ms / 1000));
        break;
      }
    }
  }

  bool has_fault(const TimeInterval& interval, const auto& is_selected) const {
    return std::ranges::any_of(
        faults_, [&](const Fault& fault) { return is_selected(fault) && is_near_interval(fault, interval); });
  }

  // Whether the true level came within 5 cm of the lowest at which `site` can spill.
  bool is_near_crest(const Site& site, const TimeInterval& interval) const {
    const std::optional<OverflowCrest> crest = find_overflow_crest(city_, tree_, site);
    return crest && std::ranges::any_of(frames_, [&](const TimeSeriesFrame& frame) {
             return interval.start_ms - kMarginMs <= frame.time_ms &&
                    frame.time_ms <= interval.end_ms + kMarginMs &&
                    frame.node_depths_mm[site.node] >=
                        1000 * (crest->depth_m - crest->uncertain_range_m) - 50;
           });
  }

  // Whether the level was in doubt, or the PLC had an outage through which no clock shows that it ran.
  bool lacks_witness(const Site& site, const TimeInterval& interval) const {
    const auto has_kind = [&](const TimeInterval& span, std::initializer_list<FaultKind> kinds) {
      return has_fault(span, [&](const Fault& fault) { return std::ranges::count(kinds, fault.kind) > 0; });
    };
    using enum FaultKind;
    double outage_s = 0;
    for (const Fault& fault : faults_) {
      const bool is_outage =
          fault.kind == kPlcOutage || fault.kind == kPlcBadResponse || fault.kind == kPause;
      outage_s += is_outage && is_near_interval(fault, interval) ? fault.duration_s + 2 * kSamplePeriodS : 0;
    }
    // A controller distrusts a sensor for up to an hour after its fault. Spikes are only missing samples.
    return has_kind({interval.start_ms - 3'600'000, interval.end_ms},
                    {kSensorStuck, kSensorDrift, kSensorZero, kPlcInvalidLevel}) ||
           has_kind(interval, {kSensorSpike}) ||
           (outage_s > kMaxWitnessedOutageS &&
            (site.mode == SiteMode::kShadow || has_kind(interval, {kPlcRestart, kPlcReplacement})));
  }

  // A new boot cannot tell whether the PLC or the level that the last one lacked has missed water.
  bool ends_unobserved_boot(const Site& site, const MarkedStep& step) const {
    const auto is_plc_outage = [](const Fault& fault) {
      return fault.kind == FaultKind::kPlcOutage || fault.kind == FaultKind::kPlcBadResponse;
    };
    return step.follows_unobserved_boot && step.is_booked_in_full &&
           (has_fault(step.interval, is_plc_outage) || lacks_witness(site, step.interval) ||
            is_near_crest(site, step.interval));
  }

  // Whether `step` wraps exactly onto 0, and the count rests there for long enough to hide a whole range. A
  // meter that only shows 0 gives the same readings.
  bool precedes_rest_at_zero(const MarkedStep& step, const LoggedMeter& meter) const {
    const MeterSettings& meters = city_.scenario.meters;
    if (!step.is_suspect || meters.range_m3 <= 0 || &step == &meter.marked_steps.back()) {
      return false;
    }
    const MarkedStep& next = *(&step + 1);
    const int64_t zero_ml = -round_down_ml(meters.initial_m3);
    return step.reading_ml == zero_ml + round_down_ml(meters.range_m3) &&
           next.reading_ml - next.change_ml == zero_ml &&
           meters.max_flow_m3s * static_cast<double>(next.interval.end_ms - step.interval.start_ms) / 1000 >=
               meters.range_m3;
  }

  int64_t round_down_ml(double volume_m3) const {
    const int64_t resolution_ml = std::llround(city_.scenario.meters.resolution_m3 * 1e6);
    return std::llround(volume_m3 * 1e6) / resolution_ml * resolution_ml;
  }

  // A brief blip or an outage never loses a step's volume. It may mark a step that is booked in full, if the
  // meter has had a fault or a mark. A meter that wraps can do so any number of times in an outage, and a
  // wrap onto 0 gives the readings of a reset. A rest there gives those of a meter that shows 0.
  bool has_cause(const MarkedStep& step) const {
    const MeterSettings& meters = city_.scenario.meters;
    const bool has_any_fault = has_fault(step.interval, [](const Fault&) { return true; });
    // An outage puts a rise in doubt that follows a jump, or exceeds the step of one refresh.
    if (step.is_suspect && has_any_fault &&
        (step.follows_unknown_step || static_cast<double>(step.change_ml) > meters.max_flow_m3s * 60e6)) {
      return true;
    }
    if (meters.range_m3 > 0) {
      const int64_t count_ml = step.reading_ml + round_down_ml(meters.initial_m3);
      const bool can_hide_wrap = has_fault(step.interval, [](const Fault& fault) {
        return !is_meter_fault(fault.kind) || is_lasting_meter_fault(fault);
      });
      return can_hide_wrap || count_ml == 0 || count_ml == step.change_ml ||
             ((step.is_booked_in_full || step.follows_unknown_step) &&
              count_ml > round_down_ml(meters.range_m3));
    }
    const bool ends_silence = has_any_fault && step.is_booked_in_full && step.booked_ml > 0 &&
                              step.interval.end_ms - step.interval.start_ms > kMaxSilenceMs;
    return ends_silence || has_fault(step.interval, is_lasting_meter_fault) || step.can_be_return ||
           (step.is_booked_in_full && has_any_fault && step.follows_marked_step) ||
           (step.is_booked_in_full && has_any_fault &&
            has_fault({0, step.interval.end_ms},
                      [](const Fault& fault) { return is_meter_fault(fault.kind); }));
  }

  // Whether no other outage can have kept the controller from seeing `fault`.
  bool is_alone(const Fault& fault) const {
    return std::ranges::none_of(faults_, [&](const Fault& other) {
      return &other != &fault && !is_meter_fault(other.kind) &&
             other.start_s < fault.start_s + fault.duration_s + kAlarmDelayS &&
             fault.start_s < other.start_s + other.duration_s + 2 * kAlarmDelayS;
    });
  }

  void check_alarms(SiteIndex site) {
    const std::string& name = city_.sites[site].name;
    LoggedSite& log = logs_[site];
    const auto has_alarm = [&](AlarmCode code, double from_s, double to_s) {
      return std::ranges::any_of(log.alarm_times_ms[code], [&](int64_t time_ms) {
        return convert_to_ms(from_s) <= time_ms && time_ms <= convert_to_ms(to_s);
      });
    };
    for (const Fault& fault : faults_) {
      if (log.has_gap || !is_alone(fault)) {
        continue;
      }
      const double deadline_s = fault.start_s + kAlarmDelayS;
      if (fault.kind == FaultKind::kPlcOutage && fault.duration_s >= kAlarmDelayS &&
          !has_alarm(AlarmCode::kPlcFailure, fault.start_s, deadline_s)) {
        violations_.push_back(fmt::format("{} raised no plc_failure at {} s", name, fault.start_s));
      }
      const bool is_masked = std::ranges::any_of(faults_, [&](const Fault& other) {
        return other.kind == FaultKind::kMeterZero && other.start_s <= fault.start_s &&
               deadline_s <= other.start_s + other.duration_s;
      });
      // An earlier fault may have raised the alarm already.
      if (fault.kind == FaultKind::kMeterJump && fault.value > 0 && !is_masked &&
          !city_.sites[site].totaliser_nodes.empty() && !has_alarm(AlarmCode::kMeterFault, 0, deadline_s)) {
        violations_.push_back(fmt::format("{} raised no meter_fault at {} s", name, fault.start_s));
      }
    }
    const bool has_plc_fault = std::ranges::any_of(faults_, [](const Fault& fault) {
      return is_field_device_fault(fault.kind) && !is_meter_fault(fault.kind);
    });
    if (!has_plc_fault && !log.alarm_times_ms[AlarmCode::kPlcFailure].empty()) {
      violations_.push_back(fmt::format("{} raised plc_failure without a cause", name));
    }
    if (faults_.empty() && !log.alarm_times_ms[AlarmCode::kMeterFault].empty()) {
      violations_.push_back(fmt::format("{} raised meter_fault without a cause", name));
    }
  }

  const City& city_;
  DrainageTree tree_;
  std::vector<TimeSeriesFrame> frames_;
  std::vector<LoggedSite> logs_;
  std::vector<Fault> faults_;  // Of the site that is being checked.
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> list_device_violations(const City& city, const std::filesystem::path& directory) {
  return DeviceChecker(city, directory).list_violations();
}

}  // namespace stormmesh::test
