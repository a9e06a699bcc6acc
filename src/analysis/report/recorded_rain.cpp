#include "analysis/report/recorded_rain.h"

#include <algorithm>
#include <map>

#include "core/protocol/rain_log.h"

namespace stormmesh {
namespace {

// A gauge logs at the full minute after a tip, and otherwise at each full hour. A missed sample delays that.
constexpr int64_t kTipPeriodMs = 60'000;
constexpr int64_t kMaxRecordPeriodMs = kHourLengthMs + kTipPeriodMs;
// Around the usual period: a spill of two days across its edge, the day before that, and a day of context.
constexpr int64_t kSearchMarginMs = 4 * kDayLengthMs;

// A clock that was set back gives intervals without a length, so that no rain is lost.
void append_intervals(const std::optional<Record>& previous, const Record& record, int64_t origin_ms,
                      std::vector<GaugeInterval>& intervals) {
  int64_t start_ms = intervals.empty() ? origin_ms : intervals.back().end_ms;
  const int64_t end_ms = std::max(start_ms, record.time_ms);
  const bool is_same_boot = previous && previous->key.epoch == record.key.epoch;
  const int64_t depth_um = is_same_boot ? record.amount - previous->amount : previous ? record.amount : 0;
  const bool is_complete = is_same_boot && RainCoverage{record.detail} == RainCoverage::kComplete &&
                           record.time_ms - previous->time_ms <= kMaxRecordPeriodMs;
  // A boot logs its first record within a minute, and any later one follows its tips as soon.
  if (depth_um > 0 && (is_complete || !is_same_boot) && end_ms - start_ms > kTipPeriodMs) {
    intervals.push_back({start_ms, end_ms - kTipPeriodMs, 0, is_complete});
    start_ms = end_ms - kTipPeriodMs;
  }
  intervals.push_back(
      {start_ms, end_ms, static_cast<double>(std::max<int64_t>(depth_um, 0)) / 1000, is_complete});
}

GaugeInterval clip_interval(const GaugeInterval& interval, TimeRange period) {
  const int64_t length_ms = interval.end_ms - interval.start_ms;
  const int64_t overlap_ms = period.compute_overlap_ms(interval.start_ms, interval.end_ms);
  return {period.clamp_ms(interval.start_ms), period.clamp_ms(interval.end_ms),
          overlap_ms == length_ms
              ? interval.depth_mm
              : interval.depth_mm * static_cast<double>(overlap_ms) / static_cast<double>(length_ms),
          interval.is_complete, interval.outage};
}

}  // namespace

std::span<const GaugeInterval> GaugeRain::select_intervals(TimeRange period) const {
  const auto first = std::ranges::partition_point(intervals, [&](const GaugeInterval& interval) {
    return interval.end_ms <= period.from_ms && interval.start_ms < period.from_ms;
  });
  return {first,
          std::ranges::lower_bound(first, intervals.end(), period.to_ms, {}, &GaugeInterval::start_ms)};
}

RainTotal GaugeRain::sum_rain(TimeRange period) const {
  RainTotal total;
  for (const GaugeInterval& interval : select_intervals(period)) {
    const GaugeInterval part = clip_interval(interval, period);
    const bool is_dated =
        !part.outage || (part.outage->from_ms >= period.from_ms && part.outage->to_ms <= period.to_ms);
    (is_dated ? total.depth_mm : total.undated_mm) += part.depth_mm;
    total.complete_ms += part.is_complete ? part.end_ms - part.start_ms : 0;
  }
  return total;
}

std::vector<StoredRecord> RainReader::read_records(TimeRange range) {
  std::map<SiteIndex, std::vector<StoredRecord>> records_by_site;
  dates_.get_database().scan_records(
      {.kind = RecordKind::kRain, .period = range},
      [&](const StoredRecord& stored) { records_by_site[stored.site].push_back(stored); });
  // A wrong clock may have put all of a gauge's records outside `range`.
  for (const ClockStep& step : dates_.get_clock_steps()) {
    if (step.step_ms != 0) {
      records_by_site.try_emplace(step.site);
    }
  }
  std::vector<StoredRecord> records;
  for (const auto& [site, site_records] : records_by_site) {
    if (std::ranges::all_of(dates_.read_boots(site),
                            [](const BootDates& boot) { return boot.lead_ms == 0; })) {
      records.insert(records.end(), site_records.begin(), site_records.end());
    } else {
      dates_.scan_records(site, RecordKind::kRain, range, [&](const StoredRecord& stored, int64_t lead_ms) {
        records.emplace_back(stored).record.time_ms -= lead_ms;
      });
    }
  }
  return records;
}

void RainReader::scan_records(TimeRange range, const RecordVisitor& visit) {
  if (range.from_ms < cached_range_.from_ms || range.to_ms > cached_range_.to_ms) {
    const TimeRange searched{std::min(range.from_ms, usual_period_.from_ms - kSearchMarginMs),
                             std::max(range.to_ms, usual_period_.to_ms + kSearchMarginMs)};
    cached_records_ = read_records(searched);
    cached_range_ = searched;
  }
  for (const StoredRecord& stored : cached_records_) {
    if (range.contains(stored.record.time_ms)) {
      visit(stored);
    }
  }
}

std::vector<GaugeRain> RainReader::read_rain(TimeRange period) {
  const TimeRange context{period.from_ms - kDayLengthMs, period.to_ms + kDayLengthMs};
  std::vector<GaugeRain> gauges;
  std::optional<Record> previous;
  int64_t last_reading_ms = INT64_MIN;
  scan_records(context, [&](const StoredRecord& stored) {
    if (gauges.empty() || gauges.back().site != stored.site) {
      gauges.push_back({.site = stored.site, .record_range = {stored.record.time_ms}});
      previous.reset();
      last_reading_ms = INT64_MIN;
    }
    append_intervals(previous, stored.record, context.from_ms, gauges.back().intervals);
    if (GaugeInterval& interval = gauges.back().intervals.back();
        previous && previous->key.epoch == stored.record.key.epoch &&
        is_rain_counted_late(stored.record, last_reading_ms)) {
      interval.outage = {last_reading_ms, interval.end_ms};
    }
    if (RainCoverage{stored.record.detail} != RainCoverage::kNoReading) {
      last_reading_ms = stored.record.time_ms;
    }
    gauges.back().record_range.to_ms = gauges.back().intervals.back().end_ms;
    previous = stored.record;
  });
  for (GaugeRain& gauge : gauges) {
    gauge.intervals.push_back({gauge.intervals.back().end_ms, context.to_ms});
    std::vector<GaugeInterval> clipped;
    for (const GaugeInterval& interval : gauge.select_intervals(period)) {
      clipped.push_back(clip_interval(interval, period));
    }
    gauge.intervals = std::move(clipped);
  }
  return gauges;
}

void add_silent_gauges(Database& database, TimeRange period, std::span<const SiteIndex> mapped_sites,
                       std::vector<GaugeRain>& gauges) {
  std::erase_if(gauges, [&](const GaugeRain& gauge) {
    return gauge.record_range.from_ms >= period.to_ms || gauge.record_range.to_ms < period.from_ms;
  });
  for (const SiteIndex site : mapped_sites) {
    const auto position = std::ranges::lower_bound(gauges, site, {}, &GaugeRain::site);
    if (position != gauges.end() && position->site == site) {
      continue;
    }
    bool has_earlier_record = false;
    database.scan_records({.first_site = site,
                           .last_site = site,
                           .kind = RecordKind::kRain,
                           .period = {INT64_MIN, period.from_ms}},
                          [&](const StoredRecord& /*stored*/) { has_earlier_record = true; });
    if (has_earlier_record) {
      gauges.insert(position, {site, {{period.from_ms, period.to_ms}}});
    }
  }
}

bool is_rain_observed(std::span<const GaugeRain> gauges, TimeRange period) {
  std::vector<std::pair<int64_t, int64_t>> complete_ranges;
  for (const GaugeRain& gauge : gauges) {
    for (const GaugeInterval& interval : gauge.select_intervals(period)) {
      if (interval.is_complete) {
        complete_ranges.emplace_back(interval.start_ms, interval.end_ms);
      }
    }
  }
  std::ranges::sort(complete_ranges);
  int64_t observed_until_ms = period.from_ms;
  for (const auto& [start_ms, end_ms] : complete_ranges) {
    observed_until_ms =
        start_ms <= observed_until_ms ? std::max(observed_until_ms, end_ms) : observed_until_ms;
  }
  return observed_until_ms >= period.to_ms;
}

}  // namespace stormmesh
