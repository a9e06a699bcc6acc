#include "core/controller/event_log/meter_logger.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

constexpr int64_t kPeriodMs = kSamplePeriod.count();
// A meter that can wrap in this time may have done so any number of times while the controller was down.
constexpr int64_t kAssumedOutageMs = 3'600'000;
constexpr uint8_t kMaxBlipSampleCount = kMeterConfirmation / kSamplePeriod;

}  // namespace

bool MeterLogger::add_sample(const Sample& site_sample, int64_t final_ms, LevelEvidence level,
                             EventLog& log) {
  const bool is_idle_reading_due = site_sample.time_ms >= get_next_reading_ms(now_ms_, kIdleReadingPeriodMs);
  const bool follows_outage = site_sample.time_ms - now_ms_ > kMaxObservedGapMs;
  now_ms_ = site_sample.time_ms;
  const MeterReading sample = check_quality(site_sample, log);
  const int64_t previous_move_ms = last_move_ms_;
  const bool was_unread = unread_ms_ != INT64_MAX;
  has_unlogged_stop_ |= site_sample.may_follow_stop;
  usable_count_ = site_sample.may_follow_stop ? 0 : usable_count_;
  const bool is_healthy = tracker_.add_sample(sample);
  if (tracker_.get_last_rise_ms() == now_ms_) {
    is_rise_undated_ = follows_outage && has_unresolved_spill_;
  }
  const bool has_stall = !tracker_.has_count() || has_stood_still(level.overflow_start_ms);
  add_flag(ReadingFlag::kIsStalled, has_stall);
  update_alarm(sample.time_ms, is_healthy && !has_stall, log);
  report_missing_numbers(sample, log);
  // A PLC may compute the count from the level, so without one only a count that rises is a witness.
  const bool lacks_witness =
      level.missing_start_ms != INT64_MAX && !(has_counted_without_level(level) && has_recent_rise());
  const bool is_at_crest = lacks_witness || has_stood_still(level.crest_start_ms);
  const bool has_new_doubt = (is_at_crest && !is_at_crest_) || (has_stall && !has_stall_) ||
                             (unread_ms_ != INT64_MAX && !was_unread);
  if (!has_final_reading_ && has_stall && !has_stall_) {
    log_reading(tracker_.get_confirmed(), get_ongoing_phase(), log);
  } else if (!has_final_reading_ && is_at_crest != is_at_crest_) {
    log_reading(tracker_.get_confirmed(), SpillPhase::kAtCrest, log);
  }
  has_stall_ = has_stall;
  is_at_crest_ = is_at_crest;
  for (MeterReading previous = tracker_.get_confirmed(); const auto confirmed = tracker_.take_reading();
       previous = tracker_.get_confirmed()) {
    const MeterReading& reading = confirmed->reading;
    if (has_final_reading_) {
      continue;
    }
    const ReadingFlags gap_flags = classify_gap(previous, *confirmed);
    if (!confirmed->is_continuous) {
      log_new_count(previous, *confirmed, log);
    } else if (contradicts_level(previous, reading, level.dry_start_ms)) {
      update_alarm(now_ms_, false, log);
      log_new_count(previous, {tracker_.get_confirmed()}, log);
      last_move_ms_ = reading.time_ms;
    } else if (reading.time_ms < final_ms || reading.reading_ml != previous.reading_ml || gap_flags != 0) {
      log_step(previous, reading, gap_flags, log);
    } else {
      close_spill(reading.reading_ml, log);
    }
    if (reading.time_ms >= final_ms) {
      has_final_reading_ = log_reading(tracker_.get_confirmed(), SpillPhase::kFinal, log);
    }
  }
  // A rise that awaits its confirmation must not delay the evidence of coverage.
  if (is_idle_reading_due && logs_when_idle() && has_logged_ && !is_spill_open_ && !has_final_reading_ &&
      tracker_.has_pending_samples()) {
    log_reading(tracker_.get_confirmed(), get_ongoing_phase(), log);
  }
  if (is_at_crest_ || has_unlogged_stop_) {
    report_unobserved(now_ms_, log);
  }
  missing_count_ =
      tracker_.get_last_continuous_ms() == now_ms_ ? 0 : std::min(missing_count_, kMaxBlipSampleCount) + 1;
  assess_spill(level);
  return (has_new_doubt && reports_outages()) ||
         (last_move_ms_ - previous_move_ms > kIdleReadingPeriodMs && last_move_ms_ < now_ms_);
}

// A shorter gap is followed by no reading, which would leave the report standing.
void MeterLogger::add_missing_sample(int64_t time_ms, EventLog& log) {
  if (time_ms - now_ms_ >= kMaxObservedGapMs) {
    report_unobserved(time_ms, log);
  }
}

// The boot may not see the end of this state, and the next one knows nothing of it.
void MeterLogger::report_unobserved(int64_t time_ms, EventLog& log) {
  if (reports_outages() && !has_logged_unobserved_ && !has_final_reading_) {
    has_logged_unobserved_ =
        log_report(time_ms, MeterReport::kUnobserved, 0, tracker_.get_config().zero_ml, log);
  }
}

// Water from before the level was lost may show as late as the meter's refresh.
bool MeterLogger::has_counted_without_level(const LevelEvidence& level) const {
  return tracker_.get_last_rise_ms() - tracker_.get_config().refresh.count() > level.missing_start_ms;
}

void MeterLogger::assess_spill(const LevelEvidence& level) {
  if (!is_real_meter()) {
    is_spilling_ = has_recent_rise();
    has_unresolved_spill_ = false;
    return;
  }
  const bool is_usable = missing_count_ <= kMaxBlipSampleCount && tracker_.has_count();
  const bool is_confirmed = tracker_.get_confirmed().time_ms != kNeverMs;
  usable_count_ = is_usable && is_confirmed ? std::min<int>(usable_count_ + 1, UINT8_MAX) : 0;
  const bool is_level_dry = level.level == CrestLevel::kBelow && level.is_only_source;
  // The level has raised the alarm for the water that a meter shows at its return. The water of an outage
  // does not show that a spill from before it goes on.
  const bool is_rise_past =
      (is_level_dry && tracker_.get_last_rise_ms() <= now_ms_ - (usable_count_ - 1) * kPeriodMs) ||
      (is_rise_undated_ && level.level < CrestLevel::kUncertain);
  // A rise that is not confirmed yet may be a blip, unless the level agrees with it.
  const bool is_counting = has_recent_rise() && !(is_usable && is_rise_past) &&
                           (is_spill_open_ || last_move_ms_ >= tracker_.get_last_rise_ms() ||
                            (tracker_.has_pending_rise() && level.level >= CrestLevel::kUncertain));
  const bool is_overflowing = level.overflow_start_ms != INT64_MAX && level.level == CrestLevel::kOver;
  is_spilling_ = is_counting || (is_usable ? has_stall_ && is_overflowing : level.level == CrestLevel::kOver);

  const bool has_waited = usable_count_ * kPeriodMs >= compute_stop_delay_ms() &&
                          !(is_rise_undated_ && has_recent_rise() && !is_level_dry);
  const bool lacks_level = level.missing_start_ms != INT64_MAX;
  const bool has_ended = is_usable ? has_waited && !is_overflowing && !tracker_.has_pending_rise() &&
                                         (!lacks_level || has_counted_without_level(level))
                                   : is_level_dry;
  has_unresolved_spill_ = logs_when_idle() && (is_spilling_ || (has_unresolved_spill_ && !has_ended));
  const bool may_be_rising = tracker_.has_pending_rise() && level.level == CrestLevel::kUnknown;
  // The records say which meter is not usable.
  is_unobserved_ = logs_when_idle() && !is_spilling_ &&
                   (is_at_crest_ || (is_usable && (!has_waited || is_overflowing || may_be_rising)));
}

// The count and its quality may come from two requests, so the sample that shows a reset has no count.
MeterReading MeterLogger::check_quality(const Sample& site_sample, EventLog& log) {
  const MeterQuality quality =
      site_sample.meter_qualities != nullptr ? site_sample.meter_qualities[totaliser_index_] : MeterQuality{};
  const bool is_reset = std::exchange(reset_count_, quality.reset_count) != quality.reset_count &&
                        (tracker_.get_confirmed().time_ms != kNeverMs || tracker_.has_pending_samples());
  if (!quality.has_fault && !is_reset) {
    return {now_ms_, site_sample.totalisers_ml[totaliser_index_]};
  }
  tracker_.restart_count();
  has_device_event_ = true;
  if (quality.has_fault && !has_logged_fault_ && !has_final_reading_) {
    has_logged_fault_ = log_report(now_ms_, MeterReport::kFault, 0, tracker_.get_config().zero_ml, log);
  }
  return {now_ms_, kNoReadingMl};
}

bool MeterLogger::log_report(int64_t time_ms, MeterReport report, float value, int64_t reading_ml,
                             EventLog& log) const {
  return append_reading({{},
                         time_ms,
                         RecordKind::kMeter,
                         static_cast<uint8_t>(report),
                         totaliser_index_,
                         value,
                         reading_ml - tracker_.get_config().zero_ml},
                        log);
}

bool MeterLogger::log_description(int64_t reading_ml, EventLog& log) {
  const MeterConfig& config = tracker_.get_config();
  needs_description_ =
      !log_report(now_ms_, MeterReport::kGood,
                  config.has_reset_counter ? static_cast<float>(reset_count_) : -1, reading_ml, log) ||
      (!has_logged_ &&
       !log_report(now_ms_, MeterReport::kIdentity, static_cast<float>(config.id), reading_ml, log));
  has_logged_fault_ = false;
  return !needs_description_;
}

// A spill has ended if the reading has not moved for this long.
int64_t MeterLogger::compute_stop_delay_ms() const {
  const MeterConfig& config = tracker_.get_config();
  return compute_max_pause_ms(config.refresh.count(), config.resolution_ml);
}

bool MeterLogger::can_be_placeholder(const MeterReading& reading) const {
  const MeterConfig& config = tracker_.get_config();
  return !config.can_be_count(reading.reading_ml) || reading.reading_ml == config.zero_ml;
}

bool MeterLogger::has_small_range() const {
  const MeterConfig& config = tracker_.get_config();
  return config.range_ml > 0 && compute_volume_ml(config.max_flow_m3s, kAssumedOutageMs) >= config.range_ml;
}

// The time for one count and the confirmation, with a refresh at either end, is ample for any working meter.
bool MeterLogger::has_stood_still(int64_t start_ms) const {
  const MeterConfig& config = tracker_.get_config();
  const int64_t timeout_ms = std::max(compute_stop_delay_ms(), config.resolution_ml / kMinFlowMlPerMs) +
                             config.refresh.count() + config.confirmation.count();
  return !tracker_.has_pending_rise() &&
         tracker_.get_confirmed().time_ms - timeout_ms > std::max(start_ms, last_move_ms_);
}

// Only the first step of a spill is disputed, so a gauge that reads too low costs no more than that step.
bool MeterLogger::contradicts_level(MeterReading previous, MeterReading reading, int64_t dry_start_ms) const {
  const MeterConfig& config = tracker_.get_config();
  const int64_t max_drainage_ml = config.resolution_ml + kMinFlowMlPerMs * config.refresh.count();
  return previous.time_ms - kMaxRefreshMs >= dry_start_ms &&
         reading.reading_ml - previous.reading_ml > max_drainage_ml &&
         reading.time_ms - last_move_ms_ > 2 * compute_stop_delay_ms();
}

void MeterLogger::update_alarm(int64_t time_ms, bool is_healthy, EventLog& log) {
  last_fault_ms_ = is_healthy || is_bug_planted("no_meter_alarm") ? last_fault_ms_ : time_ms;
  const bool should_raise = time_ms - last_fault_ms_ < kMeterAlarmHoldMs;
  Record record = make_alarm_record(time_ms, AlarmCode::kMeterFault, should_raise);
  record.asset = get_totaliser_index();
  if (should_raise != has_alarm_ && !has_final_reading_ && log.append(record)) {
    has_alarm_ = should_raise;
  }
}

// A value that changes too often to be confirmed says as little as no number. This is
// logged at once, because the boot may not see the meter's return.
void MeterLogger::report_missing_numbers(MeterReading sample, EventLog& log) {
  const bool has_number = sample.reading_ml != kNoReadingMl;
  const bool is_too_long =
      has_number ? missing_count_ > kMaxBlipSampleCount && tracker_.get_first_pending_ms() == now_ms_
                 : missing_count_ >= kMaxBlipSampleCount;
  if (is_too_long && !has_final_reading_) {
    update_alarm(now_ms_, false, log);
    Record record = make_alarm_record(now_ms_, AlarmCode::kMeterFault, true,
                                      std::chrono::duration<float>(kMeterConfirmation).count());
    record.asset = get_totaliser_index();
    if (unread_ms_ == INT64_MAX && log.append(record)) {
      unread_ms_ = now_ms_;
    }
  }
}

// The readings on both sides of a jump are logged, so that as little as possible is unknown.
void MeterLogger::log_new_count(MeterReading previous, const ConfirmedReading& confirmed, EventLog& log) {
  const MeterReading& reading = confirmed.reading;
  if (previous.time_ms == kNeverMs) {
    add_flag(ReadingFlag::kCanHideFall,
             sees_every_sample() && (confirmed.can_hide_fall || !tracker_.has_count()));
    add_flag(ReadingFlag::kFollowsOutage, reports_outages());
    add_flag(ReadingFlag::kAtOrigin, reading.reading_ml != 0 && std::abs(reading.reading_ml) <=
                                                                    tracker_.get_config().offset_error_ml);
    add_flag(ReadingFlag::kHasNegativeOffset, tracker_.get_config().zero_ml < 0);
    add_flag(ReadingFlag::kHasZeroOffset, sees_every_sample() && tracker_.get_config().zero_ml == 0);
    // No water takes a count to exactly 0 from a reading of an earlier boot.
    has_unlogged_jump_ = has_small_range() || !tracker_.has_count() ||
                         (reading.reading_ml != 0 && reading.reading_ml == tracker_.get_config().zero_ml);
  } else {
    close_spill(previous.reading_ml, log);
    is_spill_open_ = false;
    log_reading(previous, SpillPhase::kIdle, log);
    add_flag(ReadingFlag::kIsStalled, can_be_placeholder(previous));
    add_flag(ReadingFlag::kCanHideFall, can_be_placeholder(reading));
    has_unlogged_jump_ = true;
  }
  needs_description_ |= has_device_event_ || (previous.time_ms == kNeverMs && tracker_.get_config().id != 0);
  has_device_event_ = false;
  log_reading(reading, SpillPhase::kIdle, log);
}

// What the site may have missed between the two readings.
ReadingFlags MeterLogger::classify_gap(MeterReading previous, const ConfirmedReading& confirmed) const {
  const MeterReading& reading = confirmed.reading;
  // A meter may only show 0 or a sentinel while its count goes on and wraps. That needs time for a whole
  // range only if the meter counted up to that reading. A new meter has had its 0 since commissioning.
  const MeterConfig& config = tracker_.get_config();
  const bool can_have_wrapped =
      has_alarm_ ||
      ((config.zero_ml != 0 || last_move_ms_ != kNeverMs) &&
       compute_volume_ml(config.max_flow_m3s, reading.time_ms - last_move_ms_) >= config.range_ml);
  const bool ends_rest = (previous.reading_ml == config.zero_ml || config.is_sentinel(previous.reading_ml)) &&
                         reading.reading_ml != previous.reading_ml && previous.time_ms > last_move_ms_ &&
                         has_small_range() && can_have_wrapped;
  return get_flag_bit(ReadingFlag::kCanHideFall, sees_every_sample() && confirmed.can_hide_fall) |
         get_flag_bit(ReadingFlag::kCanHideWrap, confirmed.can_hide_wrap) |
         get_flag_bit(ReadingFlag::kIsStalled, ends_rest) |
         get_flag_bit(ReadingFlag::kFollowsOutage,
                      reports_outages() && reading.time_ms - previous.time_ms > kMaxObservedGapMs);
}

void MeterLogger::log_step(MeterReading previous, MeterReading reading, ReadingFlags gap_flags,
                           EventLog& log) {
  const bool has_moved = reading.reading_ml != previous.reading_ml;
  const bool has_wrapped = reading.reading_ml != tracker_.get_confirmed().reading_ml;
  const auto is_due = [&](int64_t period_ms) {
    return reading.time_ms >= get_next_reading_ms(previous.time_ms, period_ms);
  };
  last_move_ms_ = has_moved ? reading.time_ms : last_move_ms_;
  const bool starts_spill = has_moved && !is_spill_open_;
  const bool needs_idle_reading = is_due(kIdleReadingPeriodMs) && logs_when_idle();
  bool is_logged = false;
  // A start says that the spill began within one period, which a gap in the samples leaves open.
  const bool follows_gap = gap_flags != 0 || (starts_spill && sees_every_sample() &&
                                              reading.time_ms - previous.time_ms > 2 * kPeriodMs);
  // After a fault, the historian trusts a wrap only from a count that it has seen rise.
  if (follows_gap || (has_wrapped && has_alarm_ && is_spill_open_)) {
    log_reading(previous, get_ongoing_phase(), log);
  }
  unlogged_flags_ |= gap_flags | get_flag_bit(ReadingFlag::kHasWrapped, has_wrapped);
  if (follows_gap) {
    is_spill_open_ |= has_moved;
    is_logged = log_reading(reading, get_ongoing_phase(), log);
  } else if (starts_spill) {
    is_spill_open_ = true;
    is_logged = log_reading(reading, SpillPhase::kStart, log);
  } else if (is_spill_open_ && reading.time_ms - last_move_ms_ >= compute_stop_delay_ms()) {
    close_spill(reading.reading_ml, log);
    if (logs_when_idle() && is_due(kIdleReadingPeriodMs) && reading.time_ms > last_move_ms_ + kPeriodMs) {
      log_reading(reading, SpillPhase::kIdle, log);
    }
  } else if (reading.time_ms >= unread_ms_ ||
             (is_spill_open_ ? is_due(kSpillReadingPeriodMs) || has_wrapped
                             : has_refused_reading() || needs_idle_reading)) {
    is_logged = log_reading(reading, get_ongoing_phase(), log);
  }
  if (has_wrapped && !(is_logged && log_reading(tracker_.get_confirmed(), SpillPhase::kWrap, log))) {
    has_unlogged_jump_ = true;
  }
}

// A stop is dated at the first sample after the last move, as far as a record's age allows. The spill stays
// open until the log takes it.
void MeterLogger::close_spill(int64_t reading_ml, EventLog& log) {
  if (is_spill_open_) {
    const int64_t time_ms =
        std::max(last_move_ms_ + kPeriodMs, now_ms_ - get_max_encoded_age_ms(unlogged_flags_));
    is_spill_open_ = !log_reading({time_ms, reading_ml}, SpillPhase::kStop, log);
  }
}

bool MeterLogger::log_reading(MeterReading reading, SpillPhase phase, EventLog& log) {
  const bool has_moved_to_placeholder = sees_every_sample() && has_logged_ && last_move_ms_ != kNeverMs &&
                                        can_be_placeholder(reading) &&
                                        !tracker_.get_config().is_out_of_range(reading.reading_ml);
  const ReadingFlags flags = unlogged_flags_ | (has_moved_to_placeholder ? kPlaceholderFlags : 0);
  // The last reading before a long outage cannot be dated. The next record holds its volume.
  if (now_ms_ - reading.time_ms > get_max_encoded_age_ms(flags) ||
      (needs_description_ && (has_device_event_ || !log_description(reading.reading_ml, log)))) {
    return false;
  }
  Record record = make_overflow_record(now_ms_, get_totaliser_index(), phase, reading.reading_ml);
  const MeterConfig& config = tracker_.get_config();
  // The historian does not know `resolution_ml`, so a bound under 1 m3/s includes one count a minute.
  const float count_flow_m3s = static_cast<float>(config.resolution_ml) / 60e6F;
  const float max_flow_m3s =
      std::max(config.max_flow_m3s, std::min(1.0F, config.max_flow_m3s + count_flow_m3s));
  ReadingContext context{now_ms_ - reading.time_ms, site_.has_exact_meters ? kUnboundedFlowM3s : max_flow_m3s,
                         flags};
  if (!has_logged_) {
    const int64_t count_time_ms =
        config.resolution_ml / std::max<int64_t>(1, compute_volume_ml(config.max_flow_m3s, 1));
    context.refresh_ms = std::max<int64_t>(config.refresh.count(), count_time_ms);
  }
  record.value = encode_reading_context(context);
  const bool ends_outage = (flags & get_flag_bit(ReadingFlag::kFollowsOutage)) != 0;
  if (has_unlogged_jump_) {
    record.detail = static_cast<uint8_t>(SpillPhase::kJump);
  } else if (has_unlogged_stop_ && ends_outage) {
    record.detail = static_cast<uint8_t>(SpillPhase::kAtCrest);
  }
  if (!append_reading(record, log)) {
    return false;
  }
  has_logged_ = true;
  has_logged_unobserved_ = false;
  has_unlogged_stop_ &= !ends_outage;
  unread_ms_ = reading.time_ms >= unread_ms_ ? INT64_MAX : unread_ms_;
  unlogged_flags_ = 0;
  const bool has_logged_jump = has_unlogged_jump_;
  has_unlogged_jump_ = false;
  return !has_logged_jump || phase != SpillPhase::kFinal;
}

}  // namespace stormmesh
