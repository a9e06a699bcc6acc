#include "analysis/report/spills.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "analysis/report/counted_discharges.h"
#include "analysis/report/reading_times.h"
#include "core/controller/event_log/spill_readings.h"
#include "core/protocol/reading_context.h"
#include "core/protocol/spill_counter.h"
#include "platform/support/csv_field.h"
#include "services/historian/meters/interval.h"

namespace stormmesh {
namespace {

static_assert(kFlowPeriodMs == kSpillReadingPeriodMs);
// A reading may be this late, as when a controller misses a sample, and still count as on time.
constexpr int64_t kReadingSlackMs = 2 * kSamplePeriod.count();
// Between the last reading of a spill and the first after a restart: one period, a confirmation on each side,
// and a minute for the boot.
constexpr int64_t kRestartGapMs = kSpillReadingPeriodMs + 2 * kMeterConfirmation.count() + 60'000;

SpillPhase get_phase(const Record& reading) { return SpillPhase{reading.detail}; }

bool is_same_boot(const StoredRecord& left, const StoredRecord& right) {
  return left.site == right.site && left.record.key.epoch == right.record.key.epoch;
}

// Whether the logger watched the totaliser all the way from `previous` to `stored`.
bool is_monitored(const StoredRecord& previous, const StoredRecord& stored) {
  const Record& reading = stored.record;
  const int64_t period_ms = is_spilling(previous.record) ? kSpillReadingPeriodMs : kIdleReadingPeriodMs;
  return is_same_boot(previous, stored) && !has_flag(reading, ReadingFlag::kFollowsOutage) &&
         reading.time_ms <= get_next_reading_ms(previous.record.time_ms, period_ms) + kReadingSlackMs;
}

// The longest pause between two counts of one spill. A site logs a stop once that time has passed, and dates
// it back, so the ages of the stops give it. Before the first stop, the refresh time and the steps do.
// `refresh_ms` leaves out the pause of a coarse meter. Only a boot's first reading has it.
struct MaxPause {
  int64_t estimated_ms = 0;
  int64_t refresh_ms = estimated_ms;
};

MaxPause estimate_max_pause(std::span<const StoredRecord> readings) {
  std::vector<int64_t> pauses_ms;
  bool is_ideal = true;
  int64_t refresh_ms = 0;
  int64_t resolution_ml = 0;
  for (const StoredRecord& stored : readings) {
    const ReadingContext context = decode_reading_context(stored.record);
    const int64_t age_ms = context.age_ms;
    refresh_ms = std::max(refresh_ms, context.refresh_ms);
    resolution_ml = std::gcd(resolution_ml, get_booked_volume_ml(stored.volume_ml));
    is_ideal &= age_ms == 0;
    if (get_phase(stored.record) == SpillPhase::kStop && age_ms < kIdleReadingPeriodMs) {
      pauses_ms.push_back(age_ms + kSamplePeriod.count());
    }
  }
  if (pauses_ms.empty()) {
    return is_ideal ? MaxPause{kSamplePeriod.count()}
                    : MaxPause{compute_max_pause_ms(refresh_ms, resolution_ml), refresh_ms};
  }
  std::ranges::sort(pauses_ms);
  const int64_t median_ms = pauses_ms[pauses_ms.size() / 2];
  return {median_ms,
          std::min(median_ms, refresh_ms > 0 ? refresh_ms : int64_t{kDefaultMeterRefresh.count()})};
}

struct DatedReading {
  const StoredRecord* stored;
  int64_t time_ms;   // Corrected for a wrong clock.
  int64_t order_ms;  // The same, but it never falls within a site's log.
};

std::vector<BootDates> date_boots(std::span<const StoredRecord> log, const BootClockLeads& leads_ms,
                                  int64_t max_time_ms) {
  std::vector<BootDates> boots;
  for (const auto& [site, record, volume_ml] : log) {
    if (boots.empty() || boots.back().epoch != record.key.epoch) {
      const auto lead = leads_ms.find({site, record.key.epoch});
      boots.push_back({.epoch = record.key.epoch,
                       .first_ms = record.time_ms,
                       .lead_ms = lead != leads_ms.end() ? lead->second : 0,
                       .is_lead_known = lead != leads_ms.end()});
    }
    boots.back().last_ms = record.time_ms;
  }
  estimate_unknown_leads(boots, max_time_ms);
  return boots;
}

std::vector<DatedReading> merge_site_logs(std::span<const StoredRecord> readings,
                                          const BootClockLeads& leads_ms, int64_t max_time_ms) {
  std::vector<DatedReading> merged;
  while (!readings.empty()) {
    const std::span log(readings.begin(),
                        std::ranges::upper_bound(readings, readings.front().site, {}, &StoredRecord::site));
    const std::vector<BootDates> boots = date_boots(log, leads_ms, max_time_ms);
    int64_t order_ms = INT64_MIN;
    for (auto boot = boots.begin(); const StoredRecord& stored : log) {
      boot += boot->epoch != stored.record.key.epoch ? 1 : 0;
      const int64_t time_ms = stored.record.time_ms - boot->lead_ms;
      order_ms = std::max(order_ms, time_ms);
      merged.push_back({&stored, time_ms, order_ms});
    }
    readings = readings.subspan(log.size());
  }
  std::ranges::stable_sort(merged, {}, &DatedReading::order_ms);
  return merged;
}

// While two sites read a meter, one of them books it. Removes the other's unbooked readings, which would
// interrupt each spill, and returns the intervals that they mark.
std::vector<UnknownInterval> remove_shared_readings(std::vector<DatedReading>& readings) {
  struct Boot {
    int64_t first_ms;
    int64_t last_ms;
    int64_t booked_ml;
  };
  std::map<SiteIndex, std::map<uint32_t, Boot>> boots;
  for (const auto& [stored, time_ms, order_ms] : readings) {
    Boot& boot = boots[stored->site].try_emplace(stored->record.key.epoch, Boot{order_ms}).first->second;
    boot.last_ms = order_ms;
    boot.booked_ml += get_booked_volume_ml(stored->volume_ml);
  }
  std::map<SiteIndex, DatedReading> previous_readings;
  std::vector<UnknownInterval> intervals;
  std::vector<DatedReading> kept;
  const auto get_boot = [&](const DatedReading& reading) {
    return boots[reading.stored->site][reading.stored->record.key.epoch];
  };
  for (const DatedReading& reading : readings) {
    const int64_t volume_ml = reading.stored->volume_ml;
    const bool is_shared =
        get_booked_volume_ml(volume_ml) == 0 &&
        std::ranges::any_of(previous_readings, [&](const auto& entry) {
          const Boot other = get_boot(entry.second);
          const Boot own = get_boot(reading);
          return entry.first != reading.stored->site && reading.order_ms <= other.last_ms &&
                 std::pair(own.booked_ml, other.first_ms) < std::pair(other.booked_ml, own.first_ms);
        });
    const DatedReading previous =
        std::exchange(previous_readings.try_emplace(reading.stored->site, reading).first->second, reading);
    if (!is_shared) {
      kept.push_back(reading);
    } else if (is_lower_bound(volume_ml)) {
      intervals.push_back({previous.order_ms, reading.order_ms});
    }
  }
  readings = std::move(kept);
  return intervals;
}

// Adds each suspect volume of `period` to the first of `intervals` that does not end before its reading.
void add_suspect_volumes(std::span<const DatedReading> readings, TimeRange period,
                         std::span<UnknownInterval> intervals) {
  for (const DatedReading& reading : readings) {
    if (const int64_t suspect_ml = get_suspect_volume_ml(reading.stored->volume_ml);
        suspect_ml > 0 && !intervals.empty()) {
      UnknownInterval& interval = *std::ranges::lower_bound(intervals.first(intervals.size() - 1),
                                                            reading.time_ms, {}, &UnknownInterval::end_ms);
      const int64_t time_ms = std::max(interval.start_ms, std::min(reading.time_ms, interval.end_ms) - 1);
      interval.suspect_ml += period.contains(time_ms) ? suspect_ml : 0;
    }
  }
}

// Takes the readings in the order of time, with their corrected times.
class SpillBuilder {
 public:
  SpillBuilder(OutfallSpills& outfall, int64_t first_ms, MaxPause max_pause,
               const BootClockSteps& clock_steps_ms, TimeRange period, bool is_deployment)
      : outfall_(outfall),
        period_(period),
        monitored_period_{std::max<int64_t>(period.from_ms, 0), period.to_ms},
        clock_steps_ms_(clock_steps_ms),
        max_pause_ms_(max_pause.estimated_ms),
        max_restart_ms_(kRestartGapMs + max_pause.refresh_ms),
        is_deployment_(is_deployment),
        previous_ms_(std::min<int64_t>(0, first_ms)) {}

  int64_t get_time_ms() const { return previous_ms_; }
  int64_t get_monitored_ms() const { return monitored_ms_; }
  // Those that leave a figure unknown. One that crosses an end of the period, and ends in it, has its volume.
  std::span<const UnknownInterval> get_outages() const { return outages_; }

  void add_reading(const StoredRecord& stored, int64_t time_ms, int64_t end_ms) {
    const Record& reading = stored.record;
    if (is_level_reading(reading)) {
      add_level_reading(stored, std::max(previous_ms_, std::min(time_ms, end_ms)));
      return;
    }
    const bool is_exact = !is_lower_bound(stored.volume_ml);
    const int64_t volume_ml = get_booked_volume_ml(stored.volume_ml);
    const bool is_watched = is_monitored(previous_, stored) && is_exact;
    // A logger sees a start or a stop within one sample. Without that evidence, a row has the whole interval.
    const bool is_start = get_phase(reading) == SpillPhase::kStart && is_monitored(previous_, stored) &&
                          (is_exact || volume_ml > 0);
    const bool is_stop = get_phase(reading) == SpillPhase::kStop && is_watched;
    const int64_t stop_ms = std::min(time_ms - kSamplePeriod.count(), end_ms);
    // A stop is dated back to the last move, which for a coarse or slow meter may precede other readings.
    const int64_t sample_ms = std::min(time_ms, end_ms);
    time_ms = std::max(previous_ms_, sample_ms);
    const int64_t start_ms =
        is_start ? std::max(previous_ms_, time_ms - kSamplePeriod.count()) : previous_ms_;
    is_open_ = is_open_ && is_exact && is_same_boot(previous_, stored);
    if (!is_exact) {
      add_unknown_step(reading, time_ms);
    }
    const int64_t skipped_ms = sum_skipped_ms(stored, time_ms - start_ms);
    const int64_t silence_ms =
        !is_deployment_ || is_monitored(previous_, stored) ? 0 : time_ms - start_ms - skipped_ms;
    const bool is_undated = volume_ml > 0 && silence_ms > max_restart_ms_;
    // Without its site's power, a PLC counts nothing. Within a boot, the site knows whether it has stopped.
    const bool may_lack_power = silence_ms > kMaxMeterSilenceMs && previous_.record.key.epoch != 0 &&
                                !is_same_boot(previous_, stored) &&
                                has_flag(reading, ReadingFlag::kFollowsOutage);
    if (is_undated || may_lack_power) {
      outages_.push_back({start_ms, time_ms});
    }
    if (volume_ml > 0) {
      add_discharge({start_ms, time_ms, volume_ml, is_watched,
                     is_undated ? time_ms - start_ms - kSamplePeriod.count() : skipped_ms, is_undated});
    }
    if (is_stop && is_open_) {
      // After a long pause, a record's age cannot date a stop back to the last reading with a volume.
      const int64_t last_count_ms = std::min(stop_ms, discharges_.back().end_ms);
      outfall_.spills.back().end_ms = std::max(outfall_.spills.back().start_ms, last_count_ms);
      discharges_.back().end_ms = std::max(discharges_.back().start_ms, last_count_ms);
    }
    has_stopped_ |= get_phase(reading) == SpillPhase::kStop;
    is_open_ = is_open_ && is_spilling(reading);
    monitored_ms_ += is_watched ? monitored_period_.compute_overlap_ms(previous_ms_, time_ms) : 0;
    if (reading.amount != previous_.record.amount) {
      const bool is_wrap = get_phase(reading) == SpillPhase::kWrap;
      const Step step_before = last_step_;
      last_step_ = {is_start && is_exact ? start_ms : read_ms_ - (is_wrap ? kSamplePeriod.count() : 0),
                    monitored_ms_ - (is_watched ? period_.compute_overlap_ms(start_ms, time_ms) : 0),
                    previous_.record.amount,
                    (!is_exact && volume_ml == 0) || is_wrap,
                    is_start && is_exact,
                    get_phase(reading) == SpillPhase::kJump,
                    has_flag(reading, ReadingFlag::kCanHideFall)};
      // If the 0 was false, the step up to the wrap may have had more water.
      if (is_wrap && has_placeholder_flags(reading)) {
        last_step_.start_ms = std::min(last_step_.start_ms, step_before.start_ms);
        last_step_.monitored_ms = step_before.monitored_ms;
      }
    }
    const int64_t recorded_ms = is_same_boot(previous_, stored)
                                    ? std::max(previous_.record.time_ms, reading.time_ms)
                                    : reading.time_ms;
    previous_ = stored;
    previous_.record.time_ms = recorded_ms;
    previous_ms_ = time_ms;
    read_ms_ = std::max(read_ms_, get_phase(reading) == SpillPhase::kStop ? stop_ms : sample_ms);
  }

  // Call after the last reading.
  void count_last_spill() {
    // The trickles of a simulated plant do not count.
    for (const Discharge& discharge :
         is_deployment_ ? discharges_ : select_counted_discharges(discharges_, max_pause_ms_)) {
      const int64_t counted_until_ms = counter_.get_counted_until_ms();
      if (!discharge.is_undated) {
        counter_ = SpillCounter(counted_until_ms + discharge.skipped_ms);
      }
      // Undated water adds to the count only if none of it can lie in a block that has counted. It is taken
      // to spill last, which leaves the least for later spills to add.
      if (!discharge.is_undated || discharge.start_ms >= counted_until_ms) {
        count_discharge(discharge.start_ms + discharge.skipped_ms, discharge.end_ms,
                        !is_split_outage(discharge));
      }
    }
    for (const Discharge& discharge : discharges_) {
      if (is_split_outage(discharge)) {
        add_split_outage(discharge);
      } else {
        outfall_.spills.back().volume_ml += apportion_to_period(discharge.volume_ml, discharge);
        outfall_.spills.back().skipped_ms += apportion_to_period(discharge.skipped_ms, discharge);
      }
    }
    discharges_.clear();
  }

 private:
  // The last change of the reading.
  struct Step {
    int64_t start_ms = 0;
    int64_t monitored_ms = 0;  // Until then.
    int64_t old_reading_ml = 0;
    bool is_unknown = false;  // Or a wrap, for which a fall to 0 can pass.
    bool is_start = false;
    bool is_jump = false;
    bool can_be_placeholder = false;  // Of a jump.
  };

  // A stop is dated back, so a discharge may end after its spill. It belongs to a period that has the spill.
  int64_t clamp_to_last_spill(int64_t time_ms) const {
    const Spill& spill = outfall_.spills.back();
    return std::max(spill.start_ms, std::min(time_ms, spill.end_ms - 1));
  }

  TimeRange get_discharge_range(const Discharge& discharge) const {
    const int64_t start_ms = clamp_to_last_spill(discharge.start_ms);
    return {start_ms, std::max(start_ms + 1, std::min(discharge.end_ms, outfall_.spills.back().end_ms))};
  }

  // Whether no reading shows on which side of an end of the period the water spilled.
  bool is_split_outage(const Discharge& discharge) const {
    const auto [start_ms, end_ms] = get_discharge_range(discharge);
    const int64_t overlap_ms = period_.compute_overlap_ms(start_ms, end_ms);
    return !discharge.is_watched && end_ms - start_ms > kSpillReadingPeriodMs + kReadingSlackMs &&
           overlap_ms > 0 && overlap_ms < end_ms - start_ms;
  }

  void add_split_outage(const Discharge& discharge) {
    const auto [start_ms, end_ms] = get_discharge_range(discharge);
    TimeRange& dated = outfall_.dated_period;
    dated.from_ms = start_ms < period_.from_ms ? end_ms : dated.from_ms;
    dated.to_ms = end_ms > period_.to_ms ? start_ms : dated.to_ms;
    outages_.push_back({start_ms, end_ms, end_ms <= period_.to_ms ? discharge.volume_ml : 0});
  }

  // A block of the 12/24 rule counts in the period of its first discharge, if that `is_dated`.
  void count_discharge(int64_t start_ms, int64_t end_ms, bool is_dated = true) {
    for (const int64_t edge_ms : {period_.from_ms, period_.to_ms, INT64_MAX}) {
      if (edge_ms > start_ms) {
        const int count = counter_.count_discharge(start_ms, std::min(edge_ms, end_ms));
        outfall_.spills.back().count_12_24 +=
            is_dated && period_.contains(clamp_to_last_spill(start_ms)) ? count : 0;
        if (edge_ms >= end_ms) {
          return;
        }
        start_ms = edge_ms;
      }
    }
  }

  // The period's share of `amount` at an even flow, rounded so that the shares of all periods add up.
  int64_t apportion_to_period(int64_t amount, const Discharge& discharge) const {
    const TimeRange range = get_discharge_range(discharge);
    const int64_t start_ms = range.from_ms;
    const int64_t end_ms = range.to_ms;
    const auto sum_until = [&](int64_t time_ms) {
      const int64_t elapsed_ms = std::clamp(time_ms, start_ms, end_ms) - start_ms;
      return elapsed_ms == end_ms - start_ms
                 ? amount
                 : static_cast<int64_t>(static_cast<double>(amount) * static_cast<double>(elapsed_ms) /
                                        static_cast<double>(end_ms - start_ms));
    };
    return sum_until(period_.to_ms) - sum_until(period_.from_ms);
  }

  // By how much the clock was set forward since the previous reading. It leaves out the part that
  // the leads of the two boots have taken off `interval_ms` already.
  int64_t sum_skipped_ms(const StoredRecord& stored, int64_t interval_ms) const {
    int64_t sum_ms = 0;
    for (auto step = clock_steps_ms_.lower_bound({previous_.site, previous_.record.key.epoch});
         stored.site == previous_.site && step != clock_steps_ms_.end() &&
         step->first < std::pair(stored.site, stored.record.key.epoch);
         ++step) {
      sum_ms += step->second;
    }
    const int64_t corrected_ms = stored.record.time_ms - previous_.record.time_ms - interval_ms;
    return sum_ms > 0 && sum_ms - corrected_ms >= kMinClockStepMs
               ? std::min(sum_ms - corrected_ms, interval_ms)
               : 0;
  }

  // The level over the crest gives a spill its times and its count, but no volume.
  void add_level_reading(const StoredRecord& stored, int64_t time_ms) {
    const bool is_watched = is_same_boot(previous_, stored) &&
                            covers_interval(stored.record, stored.record.time_ms - previous_.record.time_ms);
    const bool is_spill = is_watched && get_phase(stored.record) == SpillPhase::kOverCrest;
    if (is_spill) {
      if (!is_open_ || outfall_.spills.back().has_volume) {
        count_last_spill();
        outfall_.spills.push_back({.start_ms = previous_ms_, .has_volume = false});
      }
      outfall_.spills.back().end_ms = time_ms;
      count_discharge(previous_ms_, time_ms);
    } else if (is_lower_bound(stored.volume_ml)) {
      insert_interval({previous_ms_, time_ms}, outfall_.unknown_intervals);
    }
    if (is_spill || (is_watched && !is_lower_bound(stored.volume_ml))) {
      monitored_ms_ += monitored_period_.compute_overlap_ms(previous_ms_, time_ms);
    }
    is_open_ = is_spill;
    has_stopped_ = true;
    last_step_ = {time_ms, monitored_ms_};
    previous_ = stored;
    read_ms_ = previous_ms_ = time_ms;
  }

  // A reading that is constant between two steps of which neither is exact, unless both are falls, may not
  // have been counting. One that rises once and falls back exactly may have been wrong. In both cases, and up
  // to the end of a stall, the whole interval is unknown.
  void add_unknown_step(const Record& reading, int64_t time_ms) {
    const int64_t reading_ml = reading.amount;
    int64_t start_ms = read_ms_;
    const int64_t previous_ml = previous_.record.amount;
    // A new boot does not know that the last one ended on a placeholder.
    const bool is_stalled =
        has_flag(reading, ReadingFlag::kIsStalled) ||
        (last_step_.is_jump && last_step_.can_be_placeholder && reading_ml != previous_ml);
    const bool is_reversal =
        last_step_.old_reading_ml < previous_ml ? reading_ml < previous_ml : reading_ml > previous_ml;
    if (last_step_.is_unknown ? is_reversal || reading_ml > previous_ml || is_stalled
                              : (is_stalled && reading_ml != previous_ml) ||
                                    (last_step_.is_start && reading_ml == last_step_.old_reading_ml)) {
      start_ms = last_step_.start_ms;
      monitored_ms_ = last_step_.monitored_ms;
    }
    std::vector<UnknownInterval>& intervals = outfall_.unknown_intervals;
    // A jump to a high value keeps its own row, and the time until the fall follows it.
    const bool is_taken_back = !last_step_.is_jump && reading_ml == last_step_.old_reading_ml;
    const bool leaves_placeholder = !last_step_.is_jump && has_placeholder_flags(previous_.record);
    if (last_step_.is_unknown && is_reversal && reading_ml < previous_ml && !is_taken_back &&
        !leaves_placeholder && !intervals.empty()) {
      while (intervals.size() > 1 && intervals.back().start_ms > start_ms) {
        intervals.pop_back();
      }
      intervals.push_back({intervals.back().end_ms, time_ms});
      return;
    }
    for (; !intervals.empty() && intervals.back().end_ms >= start_ms; intervals.pop_back()) {
      start_ms = std::min(start_ms, intervals.back().start_ms);
    }
    intervals.push_back({start_ms, time_ms});
  }

  // A spill whose stop no boot has seen continues if the next count follows within the meter's pause.
  void add_discharge(const Discharge& discharge) {
    std::vector<Spill>& spills = outfall_.spills;
    const int64_t max_gap_ms = has_stopped_ ? 0 : max_pause_ms_ - kSamplePeriod.count();
    if (!is_open_ && (spills.empty() || !spills.back().has_volume ||
                      discharge.start_ms > spills.back().end_ms + max_gap_ms)) {
      count_last_spill();
      spills.push_back({discharge.start_ms});
    }
    spills.back().end_ms = discharge.end_ms;
    discharges_.push_back(discharge);
    is_open_ = true;
    has_stopped_ = false;
  }

  OutfallSpills& outfall_;
  TimeRange period_;
  TimeRange monitored_period_;
  const BootClockSteps& clock_steps_ms_;
  int64_t max_pause_ms_;
  int64_t max_restart_ms_;
  bool is_deployment_;
  SpillCounter counter_;
  std::vector<Discharge> discharges_;  // Of the last spill.
  std::vector<UnknownInterval> outages_;
  StoredRecord previous_{0, make_overflow_record(0, 0, SpillPhase::kIdle, 0)};  // Epochs start at 1.
  int64_t previous_ms_;
  int64_t read_ms_ = previous_ms_;  // The same, but a stop vouches only for the sample before it.
  int64_t monitored_ms_ = 0;
  Step last_step_;
  bool is_open_ = false;      // The site holds the last spill open, even if the latest readings are equal.
  bool has_stopped_ = false;  // A site has logged the stop of the last spill.
};

}  // namespace

void insert_interval(UnknownInterval added, std::vector<UnknownInterval>& intervals) {
  const auto first = std::ranges::lower_bound(intervals, added.start_ms, {}, &UnknownInterval::end_ms);
  auto last = first;
  for (; last != intervals.end() && last->start_ms <= added.end_ms; ++last) {
    added = {std::min(added.start_ms, last->start_ms), std::max(added.end_ms, last->end_ms),
             added.suspect_ml + last->suspect_ml};
  }
  intervals.insert(intervals.erase(first, last), added);
}

std::string format_spill_volume(int64_t volume_ml) { return fmt::format("{:.6f}", volume_ml / 1e6); }

std::string format_utc_interval(int64_t start_unix_s, int64_t start_ms, int64_t end_ms) {
  return fmt::format("{:%FT%TZ},{:%FT%TZ}", fmt::gmtime(start_unix_s + start_ms / 1000),
                     fmt::gmtime(start_unix_s + end_ms / 1000));
}

// Rounded down, so that 100.0 means no gap at all.
std::string format_coverage_percent(double fraction) {
  return fmt::format("{:.1f}", std::floor(1000 * fraction) / 10);
}

void SpillFinder::add_reading(const StoredRecord& reading, bool is_provisional) {
  are_provisional_.push_back(is_provisional);
  readings_.emplace_back(reading).record.time_ms = get_reading_time_ms(reading.record);
}

void SpillFinder::add_shutdown(const StoredRecord& shutdown) {
  clock_steps_ms_[{shutdown.site, shutdown.record.key.epoch}] =
      std::clamp(shutdown.record.amount, -kMaxRecordTimeMs, kMaxRecordTimeMs);
}

// A controller knows a step that it has seen more exactly than the historian does.
void SpillFinder::add_clock_step(const ClockStep& step) {
  int64_t unseen_ms = step.step_ms;
  for (auto seen = clock_steps_ms_.lower_bound({step.site, step.previous_epoch});
       seen != clock_steps_ms_.end() && seen->first < std::pair(step.site, step.epoch); ++seen) {
    unseen_ms -= seen->second;
  }
  if (std::abs(unseen_ms) >= kMinClockStepMs) {
    clock_steps_ms_[{step.site, step.epoch - 1}] += unseen_ms;
  }
}

OutfallSpills SpillFinder::finish(const std::optional<RainRecord>& rain) const {
  const bool has_final_reading = std::ranges::any_of(
      readings_, [](const StoredRecord& stored) { return get_phase(stored.record) == SpillPhase::kFinal; });
  // Final readings are taken after the storm, while the water stands still.
  OutfallSpills outfall =
      build_spills(has_final_reading ? kMaxRecordTimeMs : duration_ms_ + kReadingSlackMs, false, {});
  for (Spill& spill : outfall.spills) {
    if (rain) {
      spill.is_dry_weather =
          rain->compute_depth_mm(spill.start_ms - kRainLookbackMs, spill.end_ms) <= kMaxDryRainMm;
    }
  }
  if (has_final_reading) {
    outfall.unknown_from_ms.reset();
  }
  return outfall;
}

OutfallSpills SpillFinder::finish_deployment(bool is_current, TimeRange period) const {
  OutfallSpills outfall = build_spills(duration_ms_ + kReadingSlackMs, true, period);
  if (is_current) {
    outfall.unconfirmed_from_ms = std::exchange(outfall.unknown_from_ms, std::nullopt);
  }
  return outfall;
}

OutfallSpills SpillFinder::build_spills(int64_t max_time_ms, bool is_deployment, TimeRange period) const {
  OutfallSpills outfall{.name = name_, .dated_period = period};
  const std::vector<DatedReading> all_readings = merge_site_logs(readings_, clock_leads_ms_, max_time_ms);
  std::vector<DatedReading> readings = all_readings;
  const std::vector<UnknownInterval> shared_intervals = remove_shared_readings(readings);
  const int64_t first_ms = readings.empty() ? 0 : readings.front().time_ms;
  if (is_deployment && first_ms > kMaxMeterSilenceMs) {
    outfall.unknown_intervals.push_back({0, std::min(first_ms, duration_ms_)});
  }
  SpillBuilder builder(outfall, first_ms, estimate_max_pause(readings_), clock_steps_ms_, period,
                       is_deployment);
  for (int64_t previous_ms = -kMaxRecordTimeMs; const DatedReading& reading : all_readings) {
    // A stop is dated back, to the sample after the end of its spill.
    const int64_t start_ms =
        std::min(std::exchange(previous_ms, reading.time_ms), reading.time_ms - kSamplePeriod.count());
    if (are_provisional_[reading.stored - readings_.data()]) {
      outfall.provisional_from_ms = std::min(outfall.provisional_from_ms, start_ms);
    }
  }
  for (const DatedReading& reading : readings) {
    builder.add_reading(*reading.stored, reading.time_ms, duration_ms_);
  }
  builder.count_last_spill();
  for (const auto& [start_ms, end_ms, suspect_ml] : shared_intervals) {
    insert_interval({std::min(start_ms, duration_ms_), std::min(end_ms, duration_ms_)},
                    outfall.unknown_intervals);
  }
  for (const UnknownInterval& outage : builder.get_outages()) {
    insert_interval(outage, outfall.unknown_intervals);
  }
  add_suspect_volumes(all_readings, period, outfall.unknown_intervals);
  outfall.coverage_fraction = static_cast<double>(builder.get_monitored_ms()) /
                              static_cast<double>(period.compute_overlap_ms(0, duration_ms_));
  outfall.unknown_from_ms = builder.get_time_ms();
  return outfall;
}

std::string format_spills_csv(std::span<const OutfallSpills> outfalls, int64_t start_unix_s,
                              int64_t duration_ms, bool is_deployment) {
  std::string text = fmt::format(
      "outfall,start_utc,end_utc,duration_s,volume_m3,count_12_24,dry_weather,coverage_percent,suspect_"
      "volume_m3{}\n",
      is_deployment ? ",rain_mm,provisional" : "");
  for (const OutfallSpills& outfall : outfalls) {
    const std::string name = escape_csv_field(outfall.name);
    const std::string coverage_percent = format_coverage_percent(outfall.coverage_fraction);
    std::multimap<int64_t, std::string> rows;
    const auto add_row = [&](int64_t start_ms, int64_t end_ms, const std::string& fields,
                             int64_t suspect_ml = 0, std::optional<double> rain_mm = {}) {
      rows.emplace(
          start_ms,
          fmt::format("{},{},{},{},{}{}\n", name, format_utc_interval(start_unix_s, start_ms, end_ms), fields,
                      coverage_percent, suspect_ml > 0 ? format_spill_volume(suspect_ml) : "",
                      is_deployment ? fmt::format(",{},{}", rain_mm ? fmt::format("{:.2f}", *rain_mm) : "",
                                                  end_ms >= outfall.provisional_from_ms)
                                    : ""));
    };
    for (const Spill& spill : outfall.spills) {
      add_row(spill.start_ms, spill.end_ms,
              fmt::format("{},{},{},{}", spill.get_duration_ms() / 1000,
                          spill.has_volume ? format_spill_volume(spill.volume_ml) : "", spill.count_12_24,
                          spill.is_dry_weather ? fmt::to_string(*spill.is_dry_weather) : ""),
              0, spill.rain_mm);
    }
    for (const UnknownInterval& interval : outfall.unknown_intervals) {
      add_row(interval.start_ms, interval.end_ms, ",,,", interval.suspect_ml);
    }
    if (outfall.unknown_from_ms) {
      add_row(*outfall.unknown_from_ms, duration_ms, ",,,");
    }
    for (const auto& [start_ms, row] : rows) {
      text += row;
    }
  }
  return text;
}

}  // namespace stormmesh
