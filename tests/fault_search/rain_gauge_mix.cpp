#include "fault_search/rain_gauge_mix.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "core/protocol/rain_log.h"
#include "model/plant/rain_record.h"
#include "services/historian/historian_reader.h"
#include "services/historian/store/database.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh::test {
namespace {

// A controller that has sampled a dead gauge for this long has raised its alarm.
constexpr int64_t kAlarmDelayMs = 65'000;

struct Interval {
  int64_t start_ms;
  int64_t end_ms;
};

Interval get_interval(const Fault& fault) {
  return {convert_to_ms(fault.start_s), convert_to_ms(fault.start_s + fault.duration_s)};
}

std::string format_rain_header(const Model& model) {
  std::string text = "minute";
  for (const RainGauge& gauge : model.gauges) {
    text += "," + gauge.name;
  }
  return text;
}

class SiteChecker {
 public:
  SiteChecker(const City& city, SiteIndex site, RainRecord rain, std::vector<std::string>& violations)
      : city_(city), site_(site), rain_(std::move(rain)), violations_(violations) {}

  void check_log(const HistorianReader& reader) {
    std::optional<Record> previous;
    std::vector<int64_t> alarm_times_ms;
    bool has_gap = false;
    std::map<int64_t, int64_t> start_times_ms;  // By `time_ms`, as the `rain` view shows them.
    for (Statement query(reader.get_database(),
                         fmt::format("SELECT time_ms, start_ms FROM rain WHERE site = '{}' AND start_ms >= 0",
                                     city_.sites[site_].name));
         query.step();) {
      start_times_ms[query.get(0)] = query.get(1);
    }
    reader.scan_site_records(site_, site_, [&](const StoredRecord& stored) {
      const Record& record = stored.record;
      if (record.kind == RecordKind::kGap) {
        previous.reset();
        has_gap = true;
      } else if (record.kind == RecordKind::kRain) {
        if (previous && previous->key.epoch == record.key.epoch) {
          check_step({start_times_ms.at(record.time_ms), record.time_ms}, record.amount - previous->amount,
                     record);
        }
        previous = record;
      } else if (record.kind == RecordKind::kAlarm &&
                 AlarmCode{record.detail} == AlarmCode::kRainGaugeFault && record.amount != 0) {
        alarm_times_ms.push_back(record.time_ms);
      }
    });
    if (!has_gap) {
      check_alarms(alarm_times_ms);
    }
  }

 private:
  std::vector<const Fault*> list_faults(Interval interval) const {
    std::vector<const Fault*> faults;
    for (const Fault& fault : city_.scenario.faults) {
      const auto [start_ms, end_ms] = get_interval(fault);
      if ((!takes_sites(fault.kind) || std::ranges::binary_search(fault.sites, site_)) &&
          start_ms <= interval.end_ms && interval.start_ms <= end_ms) {
        faults.push_back(&fault);
      }
    }
    return faults;
  }

  void check_step(Interval interval, int64_t step_um, const Record& record) {
    double min_factor = RainCoverage{record.detail} == RainCoverage::kComplete ? 1 : 0;
    double max_factor = 1;
    for (const Fault* fault : list_faults(interval)) {
      if (is_rain_gauge_fault(fault->kind)) {
        const double factor = fault->kind == FaultKind::kRainGaugeMiscount ? fault->value : 0;
        (factor < 1 ? min_factor : max_factor) *= factor;
      }
    }
    const double true_mm = rain_.compute_depth_mm(interval.start_ms, interval.end_ms);
    const double logged_mm = static_cast<double>(step_um) / 1000;
    const double tip_mm = city_.scenario.sensors.rain_tip_mm + 1e-6;
    if (logged_mm < std::max(0.0, min_factor * true_mm - tip_mm) ||
        logged_mm > max_factor * true_mm + tip_mm) {
      add_violation(fmt::format("logged {} mm where {:.2f} mm fell", logged_mm, true_mm), record.time_ms);
    }
  }

  void check_alarms(const std::vector<int64_t>& alarm_times_ms) {
    for (const int64_t time_ms : alarm_times_ms) {
      if (std::ranges::count(list_faults({time_ms, time_ms}), FaultKind::kRainGaugeDead, &Fault::kind) == 0) {
        add_violation("raised rain_gauge_fault without a cause", time_ms);
      }
    }
    for (const Fault* fault : list_faults({0, INT64_MAX})) {
      const int64_t start_ms = get_interval(*fault).start_ms;
      const int64_t deadline_ms = start_ms + kAlarmDelayMs;
      if (fault->kind == FaultKind::kRainGaugeDead && deadline_ms < get_interval(*fault).end_ms &&
          std::ranges::all_of(list_faults({0, deadline_ms}), is_rain_gauge_fault, &Fault::kind) &&
          (alarm_times_ms.empty() || alarm_times_ms.front() > deadline_ms)) {
        add_violation("raised no rain_gauge_fault", deadline_ms);
      }
    }
  }

  void add_violation(std::string_view text, int64_t time_ms) {
    violations_.push_back(fmt::format("{} {} at {} s", city_.sites[site_].name, text, time_ms / 1000));
  }

  const City& city_;
  SiteIndex site_;
  RainRecord rain_;
  std::vector<std::string>& violations_;
};

}  // namespace

std::string draw_rain_gauge_faults(double end_s, Random& random) {
  constexpr std::array kKinds{FaultKind::kRainGaugeDead, FaultKind::kRainGaugeBlocked,
                              FaultKind::kRainGaugeMiscount};
  std::string text;
  for (uint32_t count = 1 + random.draw_index(5); count > 0; --count) {
    const FaultKind kind = kKinds[random.draw_index(kKinds.size())];
    // Log-uniform, from one sample to the whole run.
    const double duration_s = std::floor(std::exp(random.draw_between(std::log(5.0), std::log(end_s))));
    const double start_s = std::floor(random.draw_between(0, end_s - duration_s));
    text += fmt::format("\n[[fault]]\nkind = \"{}\"\nstart_s = {}\nduration_s = {}\nfraction = {:.2f}\n",
                        get_fault_kind_name(kind), start_s, duration_s,
                        std::min(1.0, random.draw_between(0.1, 1.2)));
    if (kind == FaultKind::kRainGaugeMiscount) {
      text += fmt::format("value = {:.2f}\n", std::exp(random.draw_between(-1.5, 1.5)));
    }
  }
  return text;
}

std::string draw_short_cells(const Model& model, double end_s, Random& random) {
  constexpr double kCellsPerMinute = 0.02;
  std::string text = format_rain_header(model);
  std::vector<uint32_t> rates_mm_per_h(model.gauges.size());
  std::vector<uint32_t> end_minutes(model.gauges.size());
  uint32_t minute = 0;
  for (; 60.0 * minute < end_s; ++minute) {
    for (size_t gauge = 0; gauge < model.gauges.size(); ++gauge) {
      if (minute >= end_minutes[gauge]) {
        const bool starts_cell = random.draw_bool(kCellsPerMinute);
        rates_mm_per_h[gauge] = starts_cell ? 30 + random.draw_index(91) : 3;
        end_minutes[gauge] = minute + (starts_cell ? 2 + random.draw_index(9) : 1);
      }
    }
    text += fmt::format("\n{},{}", minute, fmt::join(rates_mm_per_h, ","));
  }
  return text + fmt::format("\n{},{}\n", minute, fmt::join(std::vector(model.gauges.size(), 0), ","));
}

std::string format_steady_rain(const Model& model) {
  std::string text = format_rain_header(model);
  for (int minute = 0; minute <= 90; minute += 5) {
    const int mm_per_h = minute < 60 ? 3 : minute < 90 ? 60 : 0;
    text += fmt::format("\n{},{}", minute, fmt::join(std::vector(model.gauges.size(), mm_per_h), ","));
  }
  return text + "\n";
}

std::vector<std::string> list_rain_violations(const City& city, const std::filesystem::path& directory) {
  const HistorianReader reader(directory / kHistorianFileName);
  const std::vector<std::vector<RainInterval>> intervals = list_gauge_intervals(city.model);
  std::vector<std::string> violations;
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (const uint32_t gauge = city.sites[site].rain_gauge; gauge != kNoIndex) {
      SiteChecker(city, site, {intervals[gauge]}, violations).check_log(reader);
    }
  }
  return violations;
}

}  // namespace stormmesh::test
