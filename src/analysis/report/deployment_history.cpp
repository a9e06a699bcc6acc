#include "analysis/report/deployment_history.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <set>

#include "analysis/report/period_spills.h"
#include "core/controller/event_log/spill_readings.h"
#include "operations/deployment/store_check.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

// A historian commits every few seconds of real time.
constexpr double kMaxRealHeartbeatAgeMs = 10'000;

// INT64_MAX without any record. Only a period without a start is worth a search of every boot.
int64_t find_first_record_ms(const HistorianReader& reader, const RecordDates& dates, size_t site_count,
                             bool reads_all_boots) {
  int64_t first_ms = INT64_MAX;
  const auto add_record = [&](const StoredRecord& stored) {
    first_ms = std::min(
        first_ms, stored.record.time_ms - dates.find_measured_lead_ms(stored.site, stored.record.key.epoch));
  };
  if (reads_all_boots) {
    reader.scan_records_of_kind(RecordKind::kBoot, add_record);
  }
  for (size_t site = 0; site < site_count; ++site) {
    for (const RecordRow& row : reader.get_database().get_records().read_rows_after(site, {}, 1)) {
      if (!row.is_damaged()) {
        add_record(row.stored);
      }
    }
  }
  return first_ms;
}

// The part of a report's period in which an outfall had one name.
struct OutfallPart {
  std::string name;
  SpillTotal total;
  TimeRange period;
};

// The true time of the last reading of `totalisers`, or INT64_MIN.
int64_t find_last_reading_ms(std::span<const TotaliserId> totalisers,
                             std::span<const std::vector<MeterLedger>> ledgers, RecordDates& dates) {
  int64_t last_ms = INT64_MIN;
  for (const auto& [site, index] : totalisers) {
    const MeterState& state = ledgers[site][index].state;
    for (const BootDates& boot : dates.read_boots(site)) {
      last_ms = boot.epoch == state.epoch ? std::max(last_ms, state.time_ms - boot.lead_ms) : last_ms;
    }
  }
  return last_ms;
}

// The start of the boot after the last reading of `totaliser`, or INT64_MAX.
int64_t find_next_boot_ms(TotaliserId totaliser, std::span<const std::vector<MeterLedger>> ledgers,
                          RecordDates& dates) {
  const std::span<const BootDates> boots = dates.read_boots(totaliser.site);
  const auto boot = std::ranges::upper_bound(boots, ledgers[totaliser.site][totaliser.index].state.epoch, {},
                                             &BootDates::epoch);
  return boot == boots.end() ? INT64_MAX : boot->get_start_ms();
}

// The boot in which `totaliser` has its first reading from `from_ms` on, or null.
const BootDates* find_first_reading_boot(TotaliserId totaliser, int64_t from_ms, int64_t last_ms,
                                         RecordDates& dates) {
  std::optional<uint32_t> epoch;
  // The reading usually follows within seconds, and the log may continue for years.
  for (int64_t duration_ms = kIdleReadingPeriodMs; !epoch && from_ms <= last_ms; duration_ms *= 2) {
    dates.scan_records(totaliser.site, RecordKind::kOverflow, {from_ms, from_ms + duration_ms},
                       [&](const StoredRecord& stored, int64_t /*lead_ms*/) {
                         if (!epoch && stored.record.asset == totaliser.index) {
                           epoch = stored.record.key.epoch;
                         }
                       });
    from_ms += duration_ms;
  }
  const std::span<const BootDates> boots = dates.read_boots(totaliser.site);
  const auto boot = std::ranges::find(boots, epoch.value_or(0), &BootDates::epoch);
  return boot == boots.end() ? nullptr : &*boot;
}

// A site takes a name at a boot, so a name whose last reading is at `read_ms` lasts until the boot with the
// first reading of one of `later_names`. Before that reading, the site's latest boot stands in for it.
int64_t find_name_end_ms(int64_t read_ms, std::span<const MeterName> later_names,
                         std::span<const std::vector<MeterLedger>> ledgers, RecordDates& dates) {
  int64_t end_ms = INT64_MAX;
  for (const MeterName& name : later_names) {
    for (const TotaliserId& totaliser : name.totalisers) {
      const int64_t last_ms = find_last_reading_ms({&totaliser, 1}, ledgers, dates);
      if (const BootDates* boot = find_first_reading_boot(totaliser, read_ms, last_ms, dates)) {
        end_ms = std::min(end_ms, boot->get_start_ms());
      }
    }
  }
  const std::span<const BootDates> boots = dates.read_boots(later_names.back().totalisers.back().site);
  if (end_ms == INT64_MAX && !boots.empty() && boots.back().get_start_ms() > read_ms) {
    end_ms = boots.back().get_start_ms();
  }
  return std::max(read_ms, end_ms);
}

// Replaces the parts of `meter` with consecutive ones that each read its whole history, so that a 12/24 block
// continues across a rename. A name without a reading has no part, unless it is the last.
void join_names(const RenamedMeter& meter, std::span<const std::vector<MeterLedger>> ledgers,
                RecordDates& dates, std::vector<OutfallPart>& parts) {
  std::vector<OutfallPart> joined_parts;
  SpillTotal joined;
  std::vector<TotaliserId> totalisers;
  for (const MeterName& name : meter) {
    const auto part = std::ranges::find_if(parts, [&](const OutfallPart& candidate) {
      return std::ranges::includes(candidate.total.totalisers,
                                   std::set(name.totalisers.begin(), name.totalisers.end()));
    });
    // In an incomplete rollout the store may lack a totaliser of the configuration.
    if (part == parts.end()) {
      return;
    }
    const bool has_unknown_volume = joined.has_unknown_volume || part->total.has_unknown_volume;
    joined = part->total.has_reading || !joined.has_reading ? part->total : joined;
    joined.has_unknown_volume = has_unknown_volume;
    totalisers.insert(totalisers.end(), name.totalisers.begin(), name.totalisers.end());
    joined_parts.push_back(*part);
  }
  joined.totalisers = totalisers;
  std::erase_if(parts, [&](const OutfallPart& part) {
    return std::ranges::count(joined_parts, part.name, &OutfallPart::name) > 0;
  });
  int64_t start_ms = INT64_MIN;
  for (size_t index = 0; index < meter.size(); ++index) {
    const int64_t read_ms = find_last_reading_ms(meter[index].totalisers, ledgers, dates);
    const std::span<const MeterName> later_names = std::span(meter).subspan(index + 1);
    const int64_t end_ms = later_names.empty() ? INT64_MAX
                           : read_ms == INT64_MIN
                               ? start_ms
                               : std::max(start_ms, find_name_end_ms(read_ms, later_names, ledgers, dates));
    const TimeRange period = joined_parts[index].period;
    if (const TimeRange part{period.clamp_ms(start_ms), period.clamp_ms(end_ms)}; part.from_ms < part.to_ms) {
      parts.push_back({joined_parts[index].name, joined, part});
    }
    start_ms = end_ms;
  }
}

// The store does not show when in an outage its outfall was renamed, so that outage is unknown under both
// names. `rename_ms` is on the clock of the intervals, and `duration_ms` is that of `later`.
void share_outage_of_rename(const OutfallSpills& earlier, int64_t rename_ms, int64_t duration_ms,
                            OutfallSpills& later) {
  if (earlier.unknown_intervals.empty()) {
    return;
  }
  const UnknownInterval& outage = earlier.unknown_intervals.back();
  if (outage.end_ms + kReportingDelayMs > rename_ms) {
    later.unknown_intervals.insert(later.unknown_intervals.begin(), {outage.start_ms, outage.end_ms});
    later.coverage_fraction *=
        static_cast<double>(duration_ms) / static_cast<double>(duration_ms + outage.end_ms - outage.start_ms);
  }
}

// Whether `part` has only the dry time between a name's last reading and the boot with the next name.
bool is_restart_of_rename(const OutfallSpills& outfall, const OutfallPart& part,
                          std::span<const OutfallPart> parts) {
  return outfall.coverage_fraction == 0 && outfall.spills.empty() && outfall.unknown_intervals.empty() &&
         !outfall.unknown_from_ms && !outfall.unconfirmed_from_ms &&
         std::ranges::any_of(parts, [&](const OutfallPart& later) {
           return later.period.from_ms == part.period.to_ms &&
                  later.total.totalisers == part.total.totalisers;
         });
}

void append_part(const OutfallSpills& later, OutfallSpills& outfall) {
  outfall.named_duration_ms += later.named_duration_ms;
  const double weight =
      static_cast<double>(later.named_duration_ms) / static_cast<double>(outfall.named_duration_ms);
  std::ranges::copy(later.spills, std::back_inserter(outfall.spills));
  std::ranges::copy(later.unknown_intervals, std::back_inserter(outfall.unknown_intervals));
  outfall.coverage_fraction += weight * (later.coverage_fraction - outfall.coverage_fraction);
  outfall.unknown_from_ms = later.unknown_from_ms;
  outfall.unconfirmed_from_ms = later.unconfirmed_from_ms;
}

}  // namespace

DeploymentHistory::DeploymentHistory(const Deployment& deployment, const PeriodOptions& options)
    : DeploymentHistory(load_checked_store_location(deployment), deployment.get_record().calendar,
                        parse_period(options, deployment.get_record().calendar)) {}

DeploymentHistory::DeploymentHistory(const StoreLocation& location, const Calendar& calendar,
                                     TimeRange period)
    : reader_(location) {
  reader_.begin_snapshot();
  catalogue_ = reader_.read_catalogue();
  const int64_t heartbeat_ms = reader_.read_completeness().heartbeat_ms;
  // This machine's clock may be behind the historian's.
  now_ms_ = std::max(calendar.read_wall_ms(), heartbeat_ms);
  dates_ = std::make_unique<RecordDates>(reader_.get_database(), catalogue_.size(), now_ms_);
  const int64_t first_ms =
      find_first_record_ms(reader_, *dates_, catalogue_.size(), period.from_ms == INT64_MIN);
  if (first_ms == INT64_MAX) {
    throw InputError(fmt::format("{}: the historian has no records yet",
                                 reader_.get_database().get_connection().get_name()));
  }
  first_ms_ = std::max<int64_t>(0, first_ms - first_ms % kIdleReadingPeriodMs);
  now_ms_ = std::max(now_ms_, first_ms + 1);
  is_historian_running_ =
      now_ms_ - heartbeat_ms <= kReportingDelayMs ||
      static_cast<double>(now_ms_ - heartbeat_ms) <= kMaxRealHeartbeatAgeMs * calendar.clock_speed;
  period_ = {period.from_ms == INT64_MIN ? first_ms_ : period.from_ms, std::min(period.to_ms, now_ms_)};
  record_period_ = {period.from_ms, period.to_ms < now_ms_ ? period.to_ms : INT64_MAX};
  rain_reader_ = std::make_unique<RainReader>(*dates_, period_);
  if (period_.from_ms >= now_ms_ || period_.to_ms <= first_ms_) {
    const auto get_time = [&](int64_t time_ms) {
      return fmt::gmtime(calendar.start_unix_s + time_ms / 1000);
    };
    throw InputError(
        fmt::format("the period lies outside the deployment's history, which is from {:%FT%TZ} to {:%FT%TZ}",
                    get_time(first_ms_), get_time(now_ms_)));
  }
}

std::vector<OutfallSpills> DeploymentHistory::read_spills(std::span<const RenamedMeter> renamed_meters,
                                                          const NodePredicate& is_in_model) const {
  const std::vector<SiteStatus> statuses = reader_.read_statuses();
  const std::vector<std::vector<MeterLedger>> ledgers = reader_.read_ledgers();
  const SpillSource source{*dates_, statuses, first_ms_, now_ms_};
  std::vector<OutfallPart> parts;
  for (const SpillTotal& total :
       list_spill_totals(catalogue_, ledgers, statuses, now_ms_, read_latest_boots(reader_, ledgers))) {
    if (total.is_river) {
      const TotaliserId first = total.totalisers.front();
      OutfallPart& part = parts.emplace_back(
          OutfallPart{catalogue_[first.site].totalisers[first.index].node, total, record_period_});
      if (total.is_level_only && total.is_succeeded && is_in_model && !is_in_model(part.name)) {
        part.period.to_ms = part.period.clamp_ms(find_next_boot_ms(total.newest, ledgers, *dates_));
      }
    }
  }
  for (const RenamedMeter& meter : renamed_meters) {
    join_names(meter, ledgers, *dates_, parts);
  }
  std::erase_if(parts, [&](const OutfallPart& part) {
    return part.period.compute_overlap_ms(period_.from_ms, period_.to_ms) == 0;
  });
  std::ranges::stable_sort(parts, {}, &OutfallPart::name);
  std::vector<OutfallSpills> outfalls;
  for (const auto& [name, total, period] : parts) {
    const int64_t age_ms = now_ms_ + statuses[total.newest.site].clock_lead_ms -
                           ledgers[total.newest.site][total.newest.index].state.time_ms;
    const bool is_current = (is_historian_running_ && total.is_current()) || total.has_ended ||
                            (total.has_reading && age_ms <= kReportingDelayMs);
    outfalls.push_back(read_outfall_spills(source, name, total, is_current, period));
    if (total.has_ended) {
      outfalls.back().unconfirmed_from_ms.reset();
    }
  }
  classify_weather(outfalls);
  for (size_t index = 0; index < parts.size(); ++index) {
    clip_spills(outfalls[index], parts[index].period, period_.from_ms);
  }
  for (size_t index = 0; !renamed_meters.empty() && index < parts.size(); ++index) {
    const OutfallPart& part = parts[index];
    const auto earlier = std::ranges::find_if(parts, [&](const OutfallPart& candidate) {
      return candidate.period.to_ms == part.period.from_ms &&
             candidate.total.totalisers == part.total.totalisers;
    });
    if (earlier != parts.end()) {
      share_outage_of_rename(outfalls[earlier - parts.begin()], part.period.from_ms - period_.from_ms,
                             part.period.compute_overlap_ms(period_.from_ms, period_.to_ms), outfalls[index]);
    }
  }
  std::vector<OutfallSpills> rows;
  for (size_t index = 0; index < parts.size(); ++index) {
    OutfallSpills& outfall = outfalls[index];
    outfall.named_duration_ms = parts[index].period.compute_overlap_ms(period_.from_ms, period_.to_ms);
    if (!rows.empty() && rows.back().name == outfall.name) {
      append_part(outfall, rows.back());
    } else if (!is_restart_of_rename(outfall, parts[index], parts)) {
      rows.push_back(std::move(outfall));
    }
  }
  return rows;
}

// By the whole spill, so that both parts of one that crosses an end of the period agree.
void DeploymentHistory::classify_weather(std::span<OutfallSpills> outfalls) const {
  std::vector<Spill*> spills;
  TimeRange extent{INT64_MAX, INT64_MIN};
  for (OutfallSpills& outfall : outfalls) {
    for (Spill& spill : outfall.spills) {
      if (spill.end_ms >= record_period_.from_ms && spill.start_ms < record_period_.to_ms) {
        spills.push_back(&spill);
        extent = {std::min(extent.from_ms, spill.start_ms - kRainLookbackMs),
                  std::max(extent.to_ms, spill.end_ms)};
      }
    }
  }
  const std::vector<GaugeRain> gauges = spills.empty() ? std::vector<GaugeRain>{} : read_rain(extent);
  for (Spill* spill : spills) {
    const TimeRange window{spill->start_ms - kRainLookbackMs, spill->end_ms};
    bool may_have_rained = false;
    for (const GaugeRain& gauge : gauges) {
      const RainTotal rain = gauge.sum_rain(window);
      spill->rain_mm = std::max(spill->rain_mm.value_or(0), rain.depth_mm);
      may_have_rained |= rain.depth_mm + rain.undated_mm > kMaxDryRainMm;
    }
    if (spill->rain_mm > kMaxDryRainMm) {
      spill->is_dry_weather = false;
    } else if (!may_have_rained && is_rain_observed(gauges, window)) {
      spill->is_dry_weather = true;
    }
  }
}

}  // namespace stormmesh
