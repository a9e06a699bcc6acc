#include "analysis/report/period_spills.h"

#include <algorithm>
#include <set>

#include "core/controller/event_log/spill_readings.h"
#include "services/historian/meters/interval.h"
#include "services/historian/store/database.h"

namespace stormmesh {
namespace {

constexpr int64_t kFirstMarginMs = 4 * kDayLengthMs;
// After this long without a discharge, the 12/24 rule starts a new sequence.
constexpr int64_t kCountResetMs = 2 * kDayLengthMs;

void shift_times(OutfallSpills& outfall, int64_t offset_ms) {
  const auto shift_row = [=](auto& row) {
    row.start_ms += offset_ms;
    row.end_ms += offset_ms;
  };
  std::ranges::for_each(outfall.spills, shift_row);
  std::ranges::for_each(outfall.unknown_intervals, shift_row);
  for (std::optional<int64_t>* from_ms : {&outfall.unknown_from_ms, &outfall.unconfirmed_from_ms}) {
    if (*from_ms) {
      **from_ms += offset_ms;
    }
  }
  for (int64_t* time_ms :
       {&outfall.provisional_from_ms, &outfall.dated_period.from_ms, &outfall.dated_period.to_ms}) {
    *time_ms += *time_ms != INT64_MIN && *time_ms != INT64_MAX ? offset_ms : 0;
  }
}

struct DatedRecord {
  StoredRecord stored;
  int64_t lead_ms = 0;
};

// The site's readings of `total` in `context`, and its shutdowns, in key order.
void read_site_records(RecordDates& dates, const SpillTotal& total, SiteIndex site, TimeRange context,
                       std::vector<DatedRecord>& records) {
  const ptrdiff_t first_index = std::ssize(records);
  // Only a scan of all kinds meets a reading whose kind is damaged. Without any reading, `context` grows to
  // the whole history, which is too long for that.
  using Kinds = std::vector<std::optional<RecordKind>>;
  for (const std::optional<RecordKind> kind :
       total.has_reading ? Kinds{std::nullopt} : Kinds{RecordKind::kOverflow, RecordKind::kShutdown}) {
    const ptrdiff_t middle_index = std::ssize(records);
    dates.scan_records(site, kind, context, [&](const StoredRecord& stored, int64_t lead_ms) {
      if (stored.record.kind == RecordKind::kShutdown ||
          (stored.record.kind == RecordKind::kOverflow &&
           std::ranges::count(total.totalisers, TotaliserId{site, stored.record.asset}) > 0)) {
        records.push_back({stored, lead_ms});
      }
    });
    std::ranges::inplace_merge(records.begin() + first_index, records.begin() + middle_index, records.end(),
                               {}, [](const DatedRecord& dated) { return dated.stored.record.key; });
  }
}

// A boot whose wrong clock nothing has measured lies anywhere between its neighbours. If an end of `period`
// does too, no reading says on which side its spills are.
void mark_undated_boots(std::span<const BootDates> boots, TimeRange period, int64_t now_ms,
                        OutfallSpills& outfall) {
  const auto is_estimated = [](const BootDates& boot) {
    return !boot.is_lead_known && std::abs(boot.lead_ms) >= kMinClockStepMs;
  };
  for (auto first = boots.begin(); (first = std::find_if(first, boots.end(), is_estimated)) != boots.end();) {
    const auto end = std::find_if_not(first, boots.end(), is_estimated);
    const TimeRange range{first == boots.begin() ? first->get_start_ms() : std::prev(first)->get_end_ms(),
                          end == boots.end() ? now_ms : end->get_start_ms()};
    const bool has_spill = std::ranges::any_of(outfall.spills, [&](const Spill& spill) {
      return spill.end_ms > range.from_ms && spill.start_ms < range.to_ms;
    });
    if (has_spill && (range.contains(period.from_ms) || range.contains(period.to_ms))) {
      insert_interval({range.from_ms, range.to_ms}, outfall.unknown_intervals);
    }
    first = end;
  }
}

// The times of the first and the last reading, and of the first and the last change of the count.
struct ReadingExtent {
  TimeRange readings{INT64_MAX, INT64_MIN};
  TimeRange steps{INT64_MAX, INT64_MIN};
};

ReadingExtent find_reading_extent(std::span<const DatedRecord> records) {
  const auto extend = [](TimeRange& range, int64_t time_ms) {
    range = {std::min(range.from_ms, time_ms), std::max(range.to_ms, time_ms)};
  };
  ReadingExtent extent;
  std::optional<int64_t> previous_ml;
  for (const auto& [stored, lead_ms] : records) {
    if (const Record& record = stored.record; record.kind == RecordKind::kOverflow) {
      extend(extent.readings, record.time_ms - lead_ms);
      if (std::exchange(previous_ml, record.amount).value_or(record.amount) != record.amount) {
        extend(extent.steps, record.time_ms - lead_ms);
      }
    }
  }
  return extent;
}

// Whether a pause that resets the 12/24 count starts between the first reading and `time_ms`.
bool has_pause_before(std::span<const Spill> spills, int64_t first_reading_ms, int64_t time_ms) {
  int64_t pause_start_ms = first_reading_ms;
  for (const Spill& spill : spills) {
    if (pause_start_ms > time_ms || spill.start_ms - pause_start_ms >= kCountResetMs) {
      break;
    }
    pause_start_ms = std::max(pause_start_ms, spill.end_ms);
  }
  return pause_start_ms <= time_ms;
}

// Whether a reading follows both `time_ms` and the end of each spill that has begun by then.
bool has_reading_after(std::span<const Spill> spills, int64_t last_reading_ms, int64_t time_ms) {
  return last_reading_ms >= time_ms && std::ranges::none_of(spills, [&](const Spill& spill) {
           return spill.start_ms < time_ms && spill.end_ms + kMaxMeterSilenceMs >= last_reading_ms;
         });
}

}  // namespace

OutfallSpills read_outfall_spills(const SpillSource& source, const std::string& name, const SpillTotal& total,
                                  bool is_current, TimeRange period) {
  std::set<SiteIndex> sites;
  std::ranges::transform(total.totalisers, std::inserter(sites, sites.end()), &TotaliserId::site);
  for (int64_t left_margin_ms = kFirstMarginMs, right_margin_ms = kFirstMarginMs;;) {
    const bool is_left_open = period.from_ms <= source.first_ms + left_margin_ms;
    const bool is_right_open = period.to_ms >= source.now_ms - right_margin_ms;
    const TimeRange context{is_left_open ? INT64_MIN : period.from_ms - left_margin_ms,
                            is_right_open ? INT64_MAX : period.to_ms + right_margin_ms};
    std::vector<DatedRecord> records;
    for (const SiteIndex site : sites) {
      read_site_records(source.dates, total, site, context, records);
    }
    // SpillFinder counts from a multiple of the readings' periods.
    const int64_t start_ms = !is_left_open                 ? context.from_ms
                             : period.from_ms == INT64_MIN ? source.first_ms
                                                           : std::min(period.from_ms, source.first_ms);
    const int64_t origin_ms =
        start_ms - (start_ms % kIdleReadingPeriodMs + kIdleReadingPeriodMs) % kIdleReadingPeriodMs;
    SpillFinder finder(name, source.now_ms - origin_ms);
    for (auto [stored, lead_ms] : records) {
      if (stored.record.kind == RecordKind::kShutdown) {
        finder.add_shutdown(stored);
      } else {
        stored.record.time_ms -= origin_ms;
        finder.set_clock_lead(stored.site, stored.record.key.epoch, lead_ms);
        finder.add_reading(stored, stored.record.key > source.statuses[stored.site].replicated_key);
      }
    }
    for (const ClockStep& step : source.dates.get_clock_steps()) {
      if (sites.contains(step.site) && step.previous_epoch != kHistorianClock) {
        finder.add_clock_step(step);
      }
    }
    OutfallSpills outfall = finder.finish_deployment(
        is_current, {period.from_ms == INT64_MIN ? INT64_MIN : period.from_ms - origin_ms,
                     period.to_ms == INT64_MAX ? INT64_MAX : period.to_ms - origin_ms});
    shift_times(outfall, origin_ms);
    // An unknown step can mark the whole time since the step before it.
    const auto [readings, steps] = find_reading_extent(records);
    const bool is_left_complete =
        is_left_open || (has_pause_before(outfall.spills, readings.from_ms, period.from_ms) &&
                         (!total.has_unknown_volume || steps.from_ms < period.from_ms));
    const bool is_right_complete =
        is_right_open || (has_reading_after(outfall.spills, readings.to_ms, period.to_ms) &&
                          (!total.has_unknown_volume || steps.to_ms > period.to_ms));
    if (is_left_complete && is_right_complete) {
      for (const SiteIndex site : sites) {
        mark_undated_boots(source.dates.read_boots(site), period, source.now_ms, outfall);
      }
      return outfall;
    }
    left_margin_ms *= is_left_complete ? 1 : 4;
    right_margin_ms *= is_right_complete ? 1 : 4;
  }
}

void clip_spills(OutfallSpills& outfall, TimeRange period, int64_t origin_ms) {
  const auto clip_rows = [](auto& rows, TimeRange range) {
    std::erase_if(rows, [&](const auto& row) {
      return range.from_ms >= range.to_ms || row.start_ms >= range.to_ms ||
             (row.end_ms <= range.from_ms && row.start_ms < range.from_ms);
    });
    for (auto& row : rows) {
      row.start_ms = range.clamp_ms(row.start_ms);
      row.end_ms = range.clamp_ms(row.end_ms);
    }
  };
  clip_rows(outfall.spills, outfall.dated_period);
  clip_rows(outfall.unknown_intervals, period);
  for (std::optional<int64_t>* from_ms : {&outfall.unknown_from_ms, &outfall.unconfirmed_from_ms}) {
    *from_ms =
        *from_ms && **from_ms < period.to_ms ? std::optional(period.clamp_ms(**from_ms)) : std::nullopt;
  }
  shift_times(outfall, -origin_ms);
}

}  // namespace stormmesh
