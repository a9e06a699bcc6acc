#include "analysis/report/record_dates.h"

#include <algorithm>

namespace stormmesh {
namespace {

// A lead that makes two boots overlap by most of its size was measured while the historian's clock was wrong.
void clear_contradicted_leads(std::span<BootDates> boots) {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (size_t index = 1; index < boots.size(); ++index) {
      BootDates& earlier = boots[index - 1];
      BootDates& later = boots[index];
      const int64_t overlap_ms = earlier.get_end_ms() - later.get_start_ms();
      BootDates& cause = -earlier.lead_ms > later.lead_ms ? earlier : later;
      if (earlier.is_lead_known && later.is_lead_known && earlier.last_ms <= later.first_ms &&
          cause.lead_ms != 0 && overlap_ms > kMinClockStepMs + std::abs(cause.lead_ms) / 2) {
        cause.lead_ms = 0;
        has_changed = true;
      }
    }
  }
}

// `steps_ms` has, for each boot, by how much the clock was set between it and the next, or 0.
void propagate_leads(std::span<BootDates> boots, std::span<const int64_t> steps_ms) {
  const auto propagate_lead = [](const BootDates& source, BootDates& target, int64_t step_ms) {
    if (source.is_lead_known && !target.is_lead_known && step_ms != 0) {
      const int64_t lead_ms = source.lead_ms + step_ms;
      target.lead_ms = std::abs(lead_ms) >= kMinClockStepMs ? lead_ms : 0;
      target.is_lead_known = true;
    }
  };
  for (size_t index = boots.size(); index > 1; --index) {
    propagate_lead(boots[index - 1], boots[index - 2], -steps_ms[index - 2]);
  }
  for (size_t index = 1; index < boots.size(); ++index) {
    propagate_lead(boots[index - 1], boots[index], steps_ms[index - 1]);
  }
}

int64_t shift_edge_ms(int64_t edge_ms, int64_t lead_ms) {
  return edge_ms == INT64_MIN || edge_ms == INT64_MAX ? edge_ms : edge_ms + lead_ms;
}

}  // namespace

RecordDates::RecordDates(Database& database, size_t site_count, int64_t now_ms)
    : database_(database),
      site_count_(site_count),
      now_ms_(now_ms),
      clock_steps_(read_clock_steps(database)) {}

const ClockStep* RecordDates::find_step(SiteIndex site, uint32_t epoch) const {
  const auto steps =
      std::ranges::equal_range(clock_steps_, std::pair(site, epoch), {},
                               [](const ClockStep& step) { return std::pair(step.site, step.epoch); });
  return steps.empty() ? nullptr : &steps.front();
}

int64_t RecordDates::find_measured_lead_ms(SiteIndex site, uint32_t epoch) const {
  const ClockStep* step = find_step(site, epoch);
  return step != nullptr && step->previous_epoch == kHistorianClock ? step->step_ms : 0;
}

std::vector<BootDates> RecordDates::date_boots(SiteIndex site) const {
  std::vector<BootDates> boots;
  std::vector<int64_t> steps_ms;
  const auto add_record = [&](const Record& record) {
    if (boots.empty() || boots.back().epoch != record.key.epoch) {
      const ClockStep* step = find_step(site, record.key.epoch);
      if (step != nullptr && !boots.empty() && step->previous_epoch == boots.back().epoch) {
        steps_ms.back() = step->step_ms;
      }
      boots.push_back({.epoch = record.key.epoch,
                       .first_ms = record.time_ms,
                       .lead_ms = find_measured_lead_ms(site, record.key.epoch),
                       .is_lead_known = step != nullptr && step->previous_epoch == kHistorianClock});
      steps_ms.push_back(0);
    }
    boots.back().last_ms = record.time_ms;
    if (record.kind == RecordKind::kShutdown) {
      steps_ms.back() = std::clamp(record.amount, -kMaxRecordTimeMs, kMaxRecordTimeMs);
    }
  };
  for (const KeyRange& range : keys_.at(site).get_ranges()) {
    for (const RecordKey key : {range.first, range.last}) {
      const std::vector<RecordRow> rows =
          database_.get_records().read_rows_after(site, {key.epoch, key.sequence - 1}, 1);
      if (!rows.empty() && !rows[0].is_damaged() && rows[0].stored.record.key == key) {
        add_record(rows[0].stored.record);
      }
    }
  }
  clear_contradicted_leads(boots);
  propagate_leads(boots, steps_ms);
  estimate_unknown_leads(boots, now_ms_ + kMinClockStepMs);
  return boots;
}

std::span<const BootDates> RecordDates::read_boots(SiteIndex site) {
  if (keys_.empty()) {
    keys_ = database_.get_records().read_key_sets(site_count_);
  }
  const auto entry = boots_.find(site);
  return entry != boots_.end() ? entry->second : boots_[site] = date_boots(site);
}

void RecordDates::scan_records(SiteIndex site, std::optional<RecordKind> kind, TimeRange period,
                               const std::function<void(const StoredRecord&, int64_t)>& visit) {
  const std::span<const BootDates> boots = read_boots(site);
  // One scan for each run of boots with the same lead.
  auto first = boots.begin();
  do {
    const int64_t lead_ms = boots.empty() ? 0 : first->lead_ms;
    const auto end =
        std::find_if(first, boots.end(), [&](const BootDates& boot) { return boot.lead_ms != lead_ms; });
    database_.scan_records(
        {.first_site = site,
         .last_site = site,
         .kind = kind,
         .period = {shift_edge_ms(period.from_ms, lead_ms), shift_edge_ms(period.to_ms, lead_ms)},
         .keys = {first == boots.begin() ? RecordKey{} : RecordKey{first->epoch, 0},
                  end == boots.end() ? kMaxRecordKey : RecordKey{end->epoch - 1, kMaxRecordSequence}}},
        [&](const StoredRecord& stored) { visit(stored, lead_ms); });
    first = end;
  } while (first != boots.end());
}

}  // namespace stormmesh
