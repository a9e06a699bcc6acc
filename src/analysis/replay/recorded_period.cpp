#include "analysis/replay/recorded_period.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "analysis/report/deployment_history.h"
#include "operations/page/site_mode.h"
#include "platform/support/input_error.h"
#include "services/historian/store/level_table.h"

namespace stormmesh {
namespace {

// The period is one run, and its levels are held in memory.
constexpr int64_t kMaxDayCount = 366;
// The longest override, and the model's lead.
constexpr int64_t kCommandHistoryMs = 7 * kDayLengthMs + kReplayLeadMs;
// A working site reports twice in this time.
constexpr int64_t kMaxStatusPeriodMs = kHourLengthMs;

// A gauge logs a tip within a minute, but dry weather only on the hour. So the time since its last record was
// dry for as long as its site has reported a working gauge and a log without backlog.
void complete_last_interval(const SiteStatus& status, int64_t origin_ms,
                            std::vector<GaugeInterval>& intervals) {
  if (intervals.size() < 2 || intervals.back().is_complete || intervals.back().depth_mm > 0 ||
      !intervals.rbegin()[1].is_complete || !status.time_ms || status.backlog_count > 0 ||
      has_alarm(status, AlarmCode::kRainGaugeFault) || has_alarm(status, AlarmCode::kPlcFailure)) {
    return;
  }
  const GaugeInterval last = intervals.back();
  const int64_t reported_ms = *status.time_ms - origin_ms;
  if (reported_ms > last.start_ms && reported_ms <= last.start_ms + kHourLengthMs) {
    intervals.back() = {last.start_ms, std::min(last.end_ms, reported_ms), 0, true};
  }
}

void read_rain(const DeploymentHistory& history, TimeRange range, RecordedPeriod& period) {
  const std::vector<SiteStatus> statuses = history.get_reader().read_statuses();
  for (const GaugeRain& gauge : history.read_rain({range.from_ms - kRainHistoryMs, range.to_ms})) {
    if (history.get_catalogue().at(gauge.site).is_retired && gauge.sum_rain(range).complete_ms == 0) {
      continue;
    }
    std::vector<GaugeInterval>& intervals = period.sites[gauge.site].rain.emplace(gauge.intervals);
    for (GaugeInterval& interval : intervals) {
      interval.start_ms -= range.from_ms;
      interval.end_ms -= range.from_ms;
    }
    complete_last_interval(statuses.at(gauge.site), range.from_ms, intervals);
  }
}

// The site's records in `context`, and outside it those that state what lasts: boots, modes, alarms and
// lockouts. They are in key order, and their times count from `origin_ms`.
std::vector<Record> read_site_log(RecordDates& dates, SiteIndex site, TimeRange context, int64_t origin_ms) {
  std::vector<Record> log;
  const auto add_record = [&](const StoredRecord& stored, int64_t lead_ms) {
    log.push_back(stored.record);
    log.back().time_ms -= lead_ms + origin_ms;
  };
  dates.scan_records(site, std::nullopt, context, add_record);
  for (const RecordKind kind :
       {RecordKind::kBoot, RecordKind::kMode, RecordKind::kAlarm, RecordKind::kOrderState}) {
    for (const TimeRange period :
         {TimeRange{.to_ms = context.from_ms}, TimeRange{.from_ms = context.to_ms}}) {
      dates.scan_records(site, kind, period, add_record);
    }
  }
  std::ranges::sort(log, {}, &Record::key);
  return log;
}

bool is_down(const SiteStatus& status) {
  return status.reachability != Reachability::kReachable || has_alarm(status, AlarmCode::kPlcFailure);
}

void read_sites(const DeploymentHistory& history, TimeRange range, RecordedPeriod& period) {
  Database& database = history.get_reader().get_database();
  const Catalogue& catalogue = history.get_catalogue();
  std::vector<std::vector<LevelRow>> actuator_levels(catalogue.size());
  const auto add_level = [&](LevelRow row) {
    row.time_ms -= range.from_ms;
    if (row.depth_mm && row.actuator_index.value_or(0) == 0 && row.time_ms >= 0 &&
        row.time_ms < period.duration_ms) {
      period.levels.push_back({row.time_ms, static_cast<float>(*row.depth_mm) / 1000, row.site});
    }
    if (row.actuator_index) {
      actuator_levels.at(row.site).push_back(row);
    }
  };
  scan_levels(database, add_level, {range.from_ms - kReplayLeadMs, range.to_ms + kMaxStatusPeriodMs});
  // A store of schema version 3 gives them by site.
  std::ranges::stable_sort(period.levels, {}, &LevelSample::time_ms);
  const std::vector<SiteStatus> statuses = history.get_reader().read_statuses();
  for (size_t index = 0; index < catalogue.size(); ++index) {
    const CatalogueSite& site = catalogue[index];
    RecordedSite& recorded =
        period.sites.emplace_back(RecordedSite{.name = site.name, .actuator_names = site.actuators});
    if (site.actuators.empty()) {
      continue;
    }
    const std::vector<Record> log =
        read_site_log(history.get_dates(), index,
                      {range.from_ms - kCommandHistoryMs, range.to_ms + kMaxStatusPeriodMs}, range.from_ms);
    for (const Record& record : log) {
      if (record.kind == RecordKind::kMode) {
        recorded.modes.push_back({record.time_ms, OperatingMode{record.detail}});
      }
    }
    recorded.history =
        reconstruct_actuator_history(log, std::exchange(actuator_levels[index], {}), site.actuators.size(),
                                     site.is_retired || is_down(statuses.at(index)));
  }
}

MeteredSpill sum_spills(const OutfallSpills& outfall) {
  MeteredSpill total{.is_complete = !outfall.unknown_from_ms && outfall.unknown_intervals.empty()};
  for (const Spill& spill : outfall.spills) {
    total.volume_ml += spill.volume_ml;
    total.is_complete &= spill.has_volume;
  }
  return total;
}

}  // namespace

std::optional<SiteMode> find_commissioned_mode(OperatingMode mode) {
  switch (mode) {
    case OperatingMode::kShadow:
      return SiteMode::kShadow;
    case OperatingMode::kLocal:
      return SiteMode::kLocal;
    case OperatingMode::kMesh:
    case OperatingMode::kFallback:
      return SiteMode::kMesh;
    default:
      return std::nullopt;
  }
}

RecordedPeriod read_recorded_period(const Deployment& deployment, const PeriodOptions& options) {
  const DeploymentHistory history(deployment, options);
  const int64_t from_s = history.get_period().from_ms / 1000;
  const TimeRange range{1000 * from_s, 1000 * std::max(history.get_period().to_ms / 1000, from_s + 1)};
  RecordedPeriod period{deployment.get_record().calendar.start_unix_s + from_s, range.to_ms - range.from_ms};
  if (period.duration_ms > kMaxDayCount * kDayLengthMs) {
    throw InputError(fmt::format("the period has {} days, and the limit is {}; pass --from and --to",
                                 period.duration_ms / kDayLengthMs, kMaxDayCount));
  }
  read_sites(history, range, period);
  read_rain(history, range, period);
  for (const OutfallSpills& outfall : history.read_spills()) {
    period.spills[outfall.name] = sum_spills(outfall);
  }
  return period;
}

}  // namespace stormmesh
