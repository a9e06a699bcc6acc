#include "services/historian/meters/meter_replay.h"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

namespace stormmesh {
namespace {

bool has_count(const Record& record) {
  return record.kind == RecordKind::kOverflow && !is_level_reading(record);
}

// The records of one totaliser in one boot of its site.
struct Boot {
  TotaliserLog* log;
  std::span<LoggedMeterRecord> records;

  // The first reading, or the first alarm if there is none.
  const Record& get_first() const {
    const auto first = std::ranges::find(records, RecordKind::kOverflow, [](const LoggedMeterRecord& logged) {
      return logged.entry.record.kind;
    });
    return (first == records.end() ? records.front() : *first).entry.record;
  }
};

// Of boots at two sites. The earlier generation comes first, unless its site has booted with an outdated
// configuration after the move, which both its clock and its count must show.
bool comes_before(const Boot& left, const Boot& right) {
  const Record& first = left.get_first();
  const Record& other = right.get_first();
  if (left.log->generation == right.log->generation) {
    return first.time_ms < other.time_ms;
  }
  return left.log->generation < right.log->generation
             ? first.time_ms <= other.time_ms || first.amount <= other.amount
             : first.time_ms < other.time_ms && first.amount < other.amount;
}

// One site's boots keep the order of their epochs, whatever its clock did.
std::vector<Boot> list_boots_in_order(std::span<TotaliserLog> logs) {
  std::map<SiteIndex, std::deque<Boot>> boots_by_site;
  const auto get_epoch = [](const LoggedMeterRecord& logged) { return logged.entry.record.key.epoch; };
  for (TotaliserLog& log : logs) {
    for (auto first = log.records.begin(); first != log.records.end();) {
      const auto end = std::ranges::upper_bound(first, log.records.end(), get_epoch(*first), {}, get_epoch);
      boots_by_site[log.site].push_back({&log, {first, end}});
      first = end;
    }
  }
  for (auto& [site, boots] : boots_by_site) {
    std::ranges::stable_sort(boots, {}, [&](const Boot& boot) { return get_epoch(boot.records.front()); });
  }
  std::vector<Boot> ordered;
  while (!boots_by_site.empty()) {
    const auto next = std::ranges::min_element(boots_by_site, comes_before,
                                               [](const auto& entry) { return entry.second.front(); });
    ordered.push_back(next->second.front());
    if (next->second.pop_front(); next->second.empty()) {
      boots_by_site.erase(next);
    }
  }
  return ordered;
}

// The counts that other sites may have read at the same time as a boot, and have booked first.
struct Overlap {
  int64_t max_reading_ml = INT64_MIN;
  int64_t end_ms = kNeverMs;
  bool has_fall = false;

  // Takes each of the boot's intervals in turn. Returns its volume without those counts.
  int64_t exclude_counts(const MeterInterval& interval, int64_t reading_ml) {
    if (!has_fall && (interval.step_ml < 0 || interval.wrap_ml > 0)) {
      end_ms = kNeverMs;  // The other sites had stopped reading before this fall.
    }
    const int64_t booked_ml = get_booked_volume_ml(interval.stored_ml);
    if (booked_ml == 0 || interval.end_ms > end_ms || reading_ml - booked_ml >= max_reading_ml) {
      return interval.stored_ml;
    }
    return reading_ml > max_reading_ml ? encode_lower_bound(reading_ml - max_reading_ml)
                                       : encode_suspect(booked_ml);
  }
};

Overlap find_overlap(std::span<const Boot> earlier_boots, const Boot& boot) {
  Overlap overlap;
  const int64_t start_ms = boot.get_first().time_ms - kMaxClockOffsetMs;
  int64_t previous_ml = INT64_MIN;
  for (const Boot& other : earlier_boots) {
    if (other.log->site == boot.log->site || other.log->revision != boot.log->revision ||
        other.records.back().entry.record.time_ms < start_ms) {
      continue;
    }
    for (const LoggedMeterRecord& logged : other.records) {
      if (const Record& record = logged.entry.record; has_count(record) && record.time_ms >= start_ms) {
        overlap = {std::max(overlap.max_reading_ml, clamp_reading_ml(record)),
                   std::max(overlap.end_ms, record.time_ms + kMaxClockOffsetMs),
                   overlap.has_fall || record.amount < previous_ml};
        previous_ml = record.amount;
      }
    }
  }
  return overlap;
}

// Only a whole log can show that a repair has changed the volumes.
bool has_frozen_volumes(const TotaliserLog& log) {
  int64_t total_ml = 0;
  for (const LoggedMeterRecord& logged : log.records) {
    if (pack_key(logged.entry.record.key) <= log.ledger.frozen.last_key) {
      total_ml = std::min(total_ml + get_booked_volume_ml(logged.stored_ml), kMaxReadingMl);
    }
  }
  return log.start.ledger.has_reading() || total_ml == log.ledger.frozen.total_ml;
}

// The log with the meter's last reading before the starts, or null.
const TotaliserLog* find_starting_log(std::span<const TotaliserLog> logs) {
  const TotaliserLog* last = nullptr;
  for (const TotaliserLog& log : logs) {
    const int64_t lead_ms =
        last == nullptr ? INT64_MAX : log.start.ledger.state.time_ms - last->start.ledger.state.time_ms;
    const bool is_later = std::abs(lead_ms) > kMaxClockOffsetMs || log.generation == last->generation
                              ? lead_ms > 0
                              : log.generation > last->generation;
    last = log.start.ledger.has_reading() && is_later ? &log : last;
  }
  return last;
}

RiseRange get_open_range(const MeterLedger& ledger) {
  return ledger.state.has_risen ? RiseRange{} : ledger.open_range;
}

class MeterReplay {
 public:
  explicit MeterReplay(std::span<TotaliserLog> logs)
      : logs_(logs),
        last_log_(find_starting_log(logs)),
        state_(last_log_ != nullptr ? last_log_->start.ledger.state : logs.front().start.ledger.state),
        open_range_(last_log_ != nullptr ? get_open_range(last_log_->start.ledger) : RiseRange{}) {}

  ReplayEnd replay_logs() {
    for (TotaliserLog& log : logs_) {
      progress_[&log] = {has_frozen_volumes(log) ? log.ledger.frozen.last_key : 0, log.start.ledger.state};
      MeterLedger ledger = log.start.ledger;
      ledger.retracted_ml = log.ledger.retracted_ml;
      ledger.frozen = log.ledger.frozen;
      if (!log.records.empty()) {
        ledger.first_epoch = std::min(ledger.first_epoch, log.records.front().entry.record.key.epoch);
      }
      log.ledger = ledger;
    }
    const std::vector<Boot> boots = list_boots_in_order(logs_);
    Overlap overlap;
    for (size_t index = 0; index < boots.size(); ++index) {
      overlap = logs_.size() > 1 ? find_overlap(std::span(boots).first(index), boots[index]) : Overlap{};
      for (LoggedMeterRecord& logged : boots[index].records) {
        add_record(*boots[index].log, logged, overlap);
      }
    }
    std::vector<MeterInterval> matched = intervals_;
    const RiseRange open_range = match_falls(matched, open_range_);
    const size_t interval_count = book_entries(matched);
    for (TotaliserLog& log : logs_) {
      fill_checkpoints(log, kMaxRecordKey, interval_count);
      log.ledger.open_range = open_range;
      log.ledger.state.has_log_gap |= log.ends_with_log_gap;
    }
    return {last_log_ == nullptr ? logs_.size() : static_cast<size_t>(last_log_ - logs_.data()),
            overlap.end_ms};
  }

 private:
  struct Entry {
    TotaliserLog* log;
    LoggedMeterRecord* logged;
    MeterState previous;  // Of the meter.
    MeterState next;      // Of the totaliser.
  };

  struct LogProgress {
    int64_t frozen_key = 0;
    MeterState state;
    size_t checkpoint_count = 0;  // Of the filled ones.
  };

  // Returns the number of readings.
  size_t book_entries(std::span<const MeterInterval> matched) {
    size_t interval_count = 0;
    for (const auto& [log, logged, previous, next] : entries_) {
      const Record& record = logged->entry.record;
      fill_checkpoints(*log, record.key, interval_count);
      if (record.kind == RecordKind::kOverflow) {
        const int64_t stored_ml = matched[interval_count++].stored_ml;
        if (record.key >= log->first_open_key && logged->stored_ml != stored_ml) {
          logged->is_frozen |= pack_key(record.key) <= progress_[log].frozen_key;
          logged->stored_ml = logged->is_frozen ? logged->stored_ml : stored_ml;
        }
        log->ledger.add_interval(previous, record, logged->stored_ml);
      }
      log->ledger.state = next;
    }
    return interval_count;
  }

  // Those up to `key`, which follows `interval_count` readings.
  void fill_checkpoints(TotaliserLog& log, RecordKey key, size_t interval_count) {
    for (size_t& count = progress_[&log].checkpoint_count;
         count < log.checkpoints.size() && log.checkpoints[count].key <= key; ++count) {
      MeterLedger& ledger = log.checkpoints[count].ledger;
      const bool has_log_gap = std::exchange(ledger, log.ledger).state.has_log_gap;
      ledger.state.has_log_gap |= has_log_gap;
      std::vector earlier(
          intervals_.begin(),
          intervals_.begin() + static_cast<ptrdiff_t>(ledger.state.has_risen ? 0 : interval_count));
      ledger.open_range = match_falls(earlier, open_range_);
    }
  }

  Handover classify_handover(const TotaliserLog& log) const {
    // Nothing shows that the first count of a later revision started from 0.
    if (last_log_ == nullptr) {
      return log.revision == 0 ? Handover::kNone : Handover::kOtherScale;
    }
    return last_log_ == &log                     ? Handover::kNone
           : last_log_->revision == log.revision ? Handover::kSameScale
                                                 : Handover::kOtherScale;
  }

  void add_record(TotaliserLog& log, LoggedMeterRecord& logged, Overlap& overlap) {
    MeterRecord next = logged.entry;
    const Record& record = next.record;
    MeterState& log_state = progress_[&log].state;
    state_.has_log_gap |= logged.follows_log_gap;
    if (record.kind != RecordKind::kOverflow) {
      state_ = advance_state(state_, next);
      log_state.has_log_gap |= logged.follows_log_gap;
      log_state = advance_state(log_state, next);
      entries_.push_back({&log, &logged, state_, log_state});
      return;
    }
    next.handover = classify_handover(log);
    MeterInterval interval{.end_ms = get_reading_time_ms(record),
                           .step_ml = compute_step_ml(state_, record),
                           .stored_ml = classify_interval(state_, next),
                           .wrap_ml = SpillPhase{record.detail} == SpillPhase::kWrap
                                          ? state_.reading_ml - clamp_reading_ml(record)
                                          : 0,
                           .ends_on_placeholder = has_placeholder_flags(record) ||
                                                  (SpillPhase{record.detail} == SpillPhase::kJump &&
                                                   record.key.epoch == state_.epoch &&
                                                   has_flag(record, ReadingFlag::kCanHideFall)),
                           .is_reset = state_.device_evidence == DeviceEvidence::kReset};
    // Another scale, or a site that began to read before the last one stopped, is no fall of the count.
    if (next.handover == Handover::kOtherScale ||
        (next.handover != Handover::kNone && last_log_->site != log.site && interval.step_ml < 0)) {
      interval.step_ml = 0;
    }
    // Nothing shows what the node spilled between the readings of two meters.
    if (log.replaces_meter && !log_state.has_reading() && !is_lower_bound(interval.stored_ml)) {
      interval.stored_ml = encode_lower_bound(interval.stored_ml);
    }
    interval.stored_ml = overlap.exclude_counts(interval, clamp_reading_ml(record));
    intervals_.push_back(interval);
    log_state = advance_state(state_, next);
    entries_.push_back({&log, &logged, std::exchange(state_, log_state), log_state});
    last_log_ = &log;
  }

  std::span<TotaliserLog> logs_;
  std::map<const TotaliserLog*, LogProgress> progress_;
  const TotaliserLog* last_log_;  // Of the last reading.
  MeterState state_;
  RiseRange open_range_;  // At the start.
  std::vector<Entry> entries_;
  std::vector<MeterInterval> intervals_;  // For each reading among `entries_`.
};

}  // namespace

bool have_common_start(std::span<const TotaliserLog> logs) {
  constexpr int64_t kMarginMs = 2 * kMaxClockOffsetMs;
  const TotaliserLog* starting = find_starting_log(logs);
  return starting == nullptr || std::ranges::all_of(logs, [&](const TotaliserLog& log) {
           const int64_t start_ms = starting->start.time_ms;
           const bool has_ended =
               !log.start.ledger.has_reading() || log.start.ledger.state.time_ms < start_ms - kMarginMs;
           const bool starts_later =
               log.records.empty() || (log.generation >= starting->generation &&
                                       log.records.front().entry.record.time_ms > start_ms + kMarginMs);
           return &log == starting || (has_ended && starts_later);
         });
}

ReplayEnd replay_meter(std::span<TotaliserLog> logs) { return MeterReplay(logs).replay_logs(); }

}  // namespace stormmesh
