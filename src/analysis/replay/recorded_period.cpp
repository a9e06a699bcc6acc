#include "analysis/replay/recorded_period.h"

#include <fmt/format.h>

#include <algorithm>

#include "analysis/report/deployment_history.h"
#include "operations/page/site_mode.h"
#include "platform/support/input_error.h"
#include "services/historian/store/level_table.h"

namespace stormmesh {
namespace {

// The period is one run, and its levels are held in memory.
constexpr int64_t kMaxDayCount = 366;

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

// Looks ever further back for the mode in which the period starts, since a site logs only its changes.
std::vector<ModeChange> read_modes(Database& database, SiteIndex site, TimeRange range) {
  for (int64_t lookback_ms = kDayLengthMs;; lookback_ms *= 8) {
    std::vector<ModeChange> changes;
    database.scan_records(
        {.first_site = site,
         .last_site = site,
         .kind = RecordKind::kMode,
         .period = {range.from_ms - lookback_ms, range.to_ms}},
        [&](const StoredRecord& stored) {
          changes.push_back({stored.record.time_ms - range.from_ms, OperatingMode{stored.record.detail}});
        });
    if (lookback_ms > range.from_ms || std::ranges::any_of(changes, [](const ModeChange& change) {
          return change.time_ms <= 0 && find_commissioned_mode(change.mode);
        })) {
      return changes;
    }
  }
}

void read_trips(Database& database, TimeRange range, RecordedPeriod& period) {
  database.scan_records({.kind = RecordKind::kAlarm, .period = range}, [&](const StoredRecord& stored) {
    if (AlarmCode{stored.record.detail} == AlarmCode::kHardwareTrip && stored.record.amount == 1) {
      period.sites.at(stored.site).trip_times_ms.push_back(stored.record.time_ms - range.from_ms);
    }
  });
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
  Database& database = history.get_reader().get_database();
  for (const CatalogueSite& site : history.get_catalogue()) {
    period.sites.push_back({.name = site.name, .modes = read_modes(database, period.sites.size(), range)});
  }
  read_rain(history, range, period);
  read_trips(database, range, period);
  const auto add_level = [&](const LevelRow& row) {
    if (row.depth_mm && row.actuator_index.value_or(0) == 0) {
      period.levels.push_back(
          {row.time_ms - range.from_ms, static_cast<float>(*row.depth_mm) / 1000, row.site});
    }
  };
  scan_levels(database, add_level, range);
  // A store of schema version 3 gives them by site.
  std::ranges::stable_sort(period.levels, {}, &LevelSample::time_ms);
  for (const OutfallSpills& outfall : history.read_spills()) {
    period.spills[outfall.name] = sum_spills(outfall);
  }
  return period;
}

}  // namespace stormmesh
