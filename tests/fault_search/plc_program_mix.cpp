#include "fault_search/plc_program_mix.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "services/historian/historian_reader.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh::test {
namespace {

// Commands are at least 10 s apart, so the watchdog has expired by the sample that shows this many failures.
constexpr int kMaxFailedCommandCount = 6;
constexpr double kSensorAlarmDelayS = 120;

struct SiteHistory {
  std::array<int, kMaxActuators> failed_counts{};  // Of consecutive settings.
  std::array<bool, kMaxActuators> is_setting{};    // Of the last command.
  std::vector<int64_t> sensor_alarm_times_ms;
  std::vector<int64_t> missing_trip_times_ms;
  bool has_trip_alarm = false;
};

}  // namespace

std::string draw_plc_program_faults(double end_s, Random& random) {
  std::string text = fmt::format("\n[plc]\nshows_writes_late = {}\n", random.draw_bool(0.5));
  const auto add_fault = [&](FaultKind kind, double start_s, double duration_s) {
    text +=
        fmt::format("\n[[fault]]\nkind = \"{}\"\nstart_s = {:.0f}\nduration_s = {:.0f}\nfraction = {:.2f}\n",
                    get_fault_kind_name(kind), start_s, duration_s, random.draw_between(0.3, 1));
  };
  for (double time_s = 120 + random.draw_index(600); time_s + 600 < end_s;
       time_s += 700 + random.draw_index(600)) {
    const double duration_s = random.draw_between(5, 600);
    switch (random.draw_index(4)) {
      case 0:
        add_fault(FaultKind::kPlcInvalidLevel, time_s, duration_s);
        text += fmt::format("value = {}\n", 1 + random.draw_index(4));
        break;
      case 1:
        add_fault(FaultKind::kPlcLostCommands, time_s, duration_s);
        break;
      case 2:
        add_fault(FaultKind::kPlcRestart, time_s, 0);
        break;
      default:
        add_fault(FaultKind::kPlcOutage, time_s, duration_s);
    }
  }
  return text;
}

std::vector<std::string> list_missing_guard_alarms(const City& city, const std::filesystem::path& directory) {
  std::vector<std::string> violations;
  std::vector<SiteHistory> histories(city.sites.size());
  HistorianReader(directory / kHistorianFileName).scan_records([&](const StoredRecord& stored) {
    const Record& record = stored.record;
    SiteHistory& history = histories[stored.site];
    if (record.kind == RecordKind::kAlarm && AlarmCode{record.detail} == AlarmCode::kHardwareTrip) {
      history.has_trip_alarm = record.amount != 0;
      std::erase(history.missing_trip_times_ms, record.time_ms);  // A sample's outcomes precede its alarms.
    } else if (record.kind == RecordKind::kAlarm && AlarmCode{record.detail} == AlarmCode::kSuspectSensor) {
      history.sensor_alarm_times_ms.push_back(record.time_ms);
    } else if (record.kind == RecordKind::kCommand || record.kind == RecordKind::kLatch) {
      history.is_setting.at(record.asset) = record.kind == RecordKind::kCommand;
    } else if (record.kind == RecordKind::kOutcome && history.is_setting.at(record.asset)) {
      int& count = history.failed_counts[record.asset];
      count = Outcome{record.detail} == Outcome::kApplied || history.has_trip_alarm ? 0 : count + 1;
      if (count == kMaxFailedCommandCount) {
        history.missing_trip_times_ms.push_back(record.time_ms);
      }
    }
  });
  for (size_t site = 0; site < histories.size(); ++site) {
    for (const int64_t time_ms : histories[site].missing_trip_times_ms) {
      violations.push_back(fmt::format("{} had no hardware_trip after {} failed commands, at {} s",
                                       city.sites[site].name, kMaxFailedCommandCount, time_ms / 1000));
    }
  }
  for (const Fault& fault : city.scenario.faults) {
    if (fault.kind != FaultKind::kPlcInvalidLevel || fault.duration_s < kSensorAlarmDelayS) {
      continue;
    }
    const int64_t deadline_ms = convert_to_ms(fault.start_s + kSensorAlarmDelayS);
    for (const SiteIndex site : fault.sites) {
      // Raisings and clearings alternate, since this mix restarts no controller.
      const auto change_count = std::ranges::count_if(histories[site].sensor_alarm_times_ms,
                                                      [&](int64_t time_ms) { return time_ms < deadline_ms; });
      if (change_count % 2 == 0) {
        violations.push_back(
            fmt::format("{} had no suspect_sensor at {} s", city.sites[site].name, deadline_ms / 1000));
      }
    }
  }
  return violations;
}

}  // namespace stormmesh::test
