#include "core/controller/event_log/meter_tracker.h"

#include <algorithm>

#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

// A fall is a wrap if it means a step of at most this part of the range. The pending samples then span less
// than one range.
constexpr int64_t kWrapStepDivisor = 8;
// A meter that moves by more counts than this seldom lands on any given one.
constexpr int64_t kMaxSentinelStepCount = 64;

// Sets bit `index` of `bits` and clears those above. A sample inherits the bits of those that it replaces.
uint8_t push_bit(uint8_t bits, unsigned index, bool is_set) {
  const unsigned bit = 1U << index;
  return (bits & (bit - 1)) | (is_set || bits >= bit ? bit : 0);
}

}  // namespace

bool MeterTracker::add_sample(MeterReading sample) {
  if (sample.reading_ml == kNoReadingMl) {
    return false;
  }
  const std::optional<MeterReading> continued = continue_count(sample);
  const bool is_doubtful = can_hide_fall(continued.value_or(sample), continued.has_value());
  const bool may_lack_range = continued && can_hide_wrap(*continued);
  last_continuous_ms_ = continued ? sample.time_ms : last_continuous_ms_;
  if (continued.has_value() != is_continuous_ || (!continued && !continues_new_count(sample))) {
    pending_count_ = 0;
  }
  is_continuous_ = continued.has_value();
  sample = continued.value_or(sample);
  const uint8_t previous_count = pending_count_;
  while (pending_count_ > 0 && get_newest().reading_ml > sample.reading_ml) {
    --pending_count_;
  }
  const bool is_healthy = is_continuous_ ? pending_count_ == previous_count : confirmed_.time_ms == kNeverMs;
  if (is_continuous_ && sample.reading_ml > get_newest().reading_ml) {
    last_rise_ms_ = sample.time_ms;
    last_rise_ml_ = sample.reading_ml - get_newest().reading_ml;
  }
  first_pending_ms_ = pending_count_ == 0 ? sample.time_ms : first_pending_ms_;
  hidden_fall_bits_ = push_bit(hidden_fall_bits_, pending_count_, is_doubtful);
  hidden_wrap_bits_ = push_bit(hidden_wrap_bits_, pending_count_, may_lack_range);
  pending_[pending_count_++] = sample;
  return is_healthy;
}

std::optional<ConfirmedReading> MeterTracker::take_reading() {
  // No earlier sample can expose a boot's first ones as a low blip, so they count only if they stay constant.
  while (confirmed_.time_ms == kNeverMs && pending_count_ > 0 &&
         pending_.front().reading_ml != get_newest().reading_ml &&
         pending_.front().time_ms - first_pending_ms_ < config_.confirmation.count()) {
    remove_oldest();
  }
  const MeterReading oldest = pending_.front();
  const bool has_lasted = get_newest().time_ms - oldest.time_ms >= config_.confirmation.count() ||
                          pending_count_ == kMaxPendingCount ||
                          (is_continuous_ && is_bug_planted("log_unconfirmed_rise"));
  if (pending_count_ == 0 ||
      !(has_lasted || (is_continuous_ && oldest.reading_ml == confirmed_.reading_ml))) {
    return std::nullopt;
  }
  // A count that is moving at a boot, or is near 0, may equal that of the last boot by chance.
  const bool is_doubtful = confirmed_.time_ms == kNeverMs ? oldest.time_ms != first_pending_ms_ ||
                                                                config_.is_near_zero(oldest.reading_ml)
                                                          : (hidden_fall_bits_ & 1) != 0;
  const ConfirmedReading result{oldest, is_continuous_, is_doubtful, (hidden_wrap_bits_ & 1) != 0};
  last_continuous_ms_ = get_newest().time_ms;
  if (!is_continuous_) {
    has_count_ = config_.can_be_count(oldest.reading_ml);
  } else if (has_count_ && config_.is_out_of_range(oldest.reading_ml)) {
    for (MeterReading& pending : pending_) {
      pending.reading_ml -= config_.range_ml;
    }
  }
  confirmed_ = pending_.front();
  needs_new_count_ = false;
  remove_oldest();
  is_continuous_ = has_count_ || get_newest().reading_ml == confirmed_.reading_ml;
  return result;
}

void MeterTracker::remove_oldest() {
  std::shift_left(pending_.begin(), pending_.begin() + pending_count_--, 1);
  hidden_fall_bits_ >>= 1;
  hidden_wrap_bits_ >>= 1;
}

bool MeterTracker::is_plausible_step(const MeterReading& from, const MeterReading& to) const {
  const int64_t step_ml = to.reading_ml - from.reading_ml;
  return step_ml >= 0 && step_ml <= config_.resolution_ml +
                                        compute_volume_ml(config_.max_flow_m3s, to.time_ms - from.time_ms +
                                                                                    config_.refresh.count());
}

bool MeterTracker::continues_new_count(const MeterReading& sample) const {
  const MeterReading& newest = get_newest();
  return sample.reading_ml == newest.reading_ml ||
         (config_.can_be_count(newest.reading_ml) && config_.can_be_count(sample.reading_ml) &&
          sample.reading_ml != config_.zero_ml && is_plausible_step(newest, sample));
}

// Whether `sample` ends an outage, or a blip that may have been a real fall and real water.
bool MeterTracker::can_hide_fall(const MeterReading& sample, bool is_continued) const {
  const MeterReading& newest = get_newest();
  const bool is_unchanged = sample.reading_ml == (is_continued ? confirmed_ : newest).reading_ml &&
                            (pending_count_ == 0 || pending_.front().reading_ml == newest.reading_ml);
  const bool ends_outage =
      sample.time_ms - (is_continued ? last_continuous_ms_ : newest.time_ms) > kMaxObservedGapMs;
  // A meter that showed 0 may have returned to its count, and then have been reset.
  const bool can_end_return = pending_count_ > 0 && confirmed_.reading_ml == config_.zero_ml;
  const bool ends_blip =
      is_continued && (is_continuous_ ? sample.reading_ml < newest.reading_ml
                                      : can_end_return || is_plausible_step(newest, sample));
  return (ends_outage || ends_blip) && (!is_unchanged || config_.is_near_zero(sample.reading_ml));
}

// Whether a whole range more could have spilled behind the missing or discarded samples before `sample`.
bool MeterTracker::can_hide_wrap(const MeterReading& sample) const {
  const bool keeps_pending = is_continuous_ && sample.reading_ml >= get_newest().reading_ml;
  const MeterReading& previous = keeps_pending ? get_newest() : confirmed_;
  const int64_t gap_ms = sample.time_ms - previous.time_ms;
  const int64_t step_ml = sample.reading_ml - previous.reading_ml;
  const bool was_rising = keeps_pending && previous.time_ms - last_rise_ms_ <= config_.refresh.count();
  if (config_.range_ml == 0 || gap_ms < 2 * kSamplePeriod.count() || (step_ml == 0 && !was_rising)) {
    return false;
  }
  // Each missing sample may have the largest step that an observed wrap may have, or twice the last rise.
  const int64_t max_step_ml =
      std::max(config_.range_ml / kWrapStepDivisor, was_rising ? 2 * last_rise_ml_ : 0);
  const int64_t volume_ml = config_.range_ml + step_ml;
  return volume_ml / (gap_ms / kSamplePeriod.count()) <= max_step_ml &&
         is_plausible_step(previous, {sample.time_ms, previous.reading_ml + volume_ml});
}

// A meter whose refresh is longer than the confirmation has no pending rise, so its last step counts too.
int64_t MeterTracker::compute_recent_rise_ml(const MeterReading& newest) const {
  const bool is_rising = newest.time_ms - last_rise_ms_ <= config_.refresh.count();
  return std::max(
      {config_.resolution_ml, newest.reading_ml - confirmed_.reading_ml, is_rising ? 2 * last_rise_ml_ : 0});
}

// `sample`, unwrapped if necessary, if water can explain the step to it from the confirmed reading.
std::optional<MeterReading> MeterTracker::continue_count(MeterReading sample) const {
  // An implausible rise stays so, although ever more time has passed since the confirmed reading.
  const bool continues_jump = !is_continuous_ && confirmed_.reading_ml < get_newest().reading_ml &&
                              get_newest().reading_ml <= sample.reading_ml;
  if (needs_new_count_ || continues_jump) {
    return std::nullopt;
  }
  if (!has_count_ || config_.is_out_of_range(sample.reading_ml)) {
    return sample.reading_ml == confirmed_.reading_ml ? std::optional(sample) : std::nullopt;
  }
  const int64_t range_ml = config_.range_ml;
  const MeterReading& newest = is_continuous_ ? get_newest() : confirmed_;
  const bool wraps =
      sample.reading_ml < confirmed_.reading_ml && range_ml > 0 && !is_bug_planted("ignore_wrap");
  // A rise by nearly the whole range is also a small fall across its end.
  const int64_t max_rise_ml = range_ml > 0 ? range_ml - range_ml / kWrapStepDivisor - 1 : INT64_MAX;
  int64_t max_step_ml = wraps ? range_ml / kWrapStepDivisor : max_rise_ml;
  // Faults give these readings too, so a step to one takes no more than the recent rise.
  const bool is_suspect = config_.is_sentinel(sample.reading_ml) || sample.reading_ml == config_.zero_ml;
  if (is_suspect) {
    // A steady flow can land on a decimal rollover's 0 at every wrap.
    const bool wraps_onto_zero = wraps && sample.reading_ml == config_.zero_ml;
    max_step_ml = std::min({max_step_ml, compute_recent_rise_ml(newest),
                            wraps_onto_zero ? INT64_MAX : kMaxSentinelStepCount * config_.resolution_ml});
  }
  sample.reading_ml += wraps ? range_ml : 0;
  const int64_t step_ml = sample.reading_ml - newest.reading_ml;
  const bool falls_to_suspect = is_suspect && step_ml < 0 && sample.reading_ml != confirmed_.reading_ml;
  return step_ml <= max_step_ml && !falls_to_suspect && is_plausible_step(confirmed_, sample)
             ? std::optional(sample)
             : std::nullopt;
}

}  // namespace stormmesh
