#include "services/historian/meters/interval.h"

#include "core/controller/event_log/spill_readings.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

bool is_new_boot(const MeterState& previous, const MeterRecord& next) {
  return next.record.key.epoch != previous.epoch || next.handover != Handover::kNone;
}

int32_t get_meter_id(const MeterState& previous, const MeterRecord& next) {
  if (previous.next_meter_id != 0) {
    return previous.next_meter_id;
  }
  return is_new_boot(previous, next) ? next.boot_meter_id : previous.meter_id;
}

// Anyone may edit a meter's point between two boots. Earlier releases logged the id 0.
bool is_rescaled(const MeterState& previous, const MeterRecord& next) {
  if (next.handover != Handover::kNone) {
    return next.handover == Handover::kOtherScale;
  }
  const int32_t meter_id = get_meter_id(previous, next);
  return previous.has_reading() && previous.meter_id != meter_id && std::max(previous.meter_id, meter_id) > 0;
}

bool follows_device_event(const MeterState& previous) {
  return previous.device_evidence > DeviceEvidence::kNone;
}

bool is_plausible_rise(const MeterState& previous, const MeterRecord& next, int64_t step_ml) {
  const Record& record = next.record;
  // A stalled meter may have been replaced. A value that has never counted may be wrong, and its wrap a
  // return.
  if ((SpillPhase{record.detail} == SpillPhase::kJump && !follows_device_event(previous)) ||
      is_rescaled(previous, next) || previous.is_stalled || has_flag(record, ReadingFlag::kIsStalled) ||
      (!previous.has_risen && has_flag(record, ReadingFlag::kHasWrapped))) {
    return false;
  }
  const ReadingContext context = decode_reading_context(record);
  const int64_t interval_ms =
      std::max<int64_t>(0, get_reading_time_ms(record) - previous.time_ms) + context.refresh_ms;
  if (is_new_boot(previous, next) || previous.has_log_gap) {
    return step_ml <= compute_volume_ml(context.max_flow_m3s, interval_ms);
  }
  return context.max_flow_m3s >= kUnboundedFlowM3s ||
         step_ml <= compute_volume_ml(context.max_flow_m3s, interval_ms + kMaxRefreshMs);
}

// A reset or a restored count that a spill has made up for leaves no trace in the readings. Without a reset
// counter, it is assumed only of a meter that has failed before, since otherwise no volume across a reboot
// would be exact.
bool can_hide_fall(const MeterState& previous, const MeterRecord& next, int64_t step_ml) {
  const bool has_no_reset = previous.device_evidence == DeviceEvidence::kNoReset && !previous.has_log_gap;
  return previous.has_failed && !has_no_reset && !is_bug_planted("trust_unobserved_meter") &&
         (has_flag(next.record, ReadingFlag::kCanHideFall) || previous.has_log_gap ||
          (is_new_boot(previous, next) && step_ml != 0));
}

// Whether a plausible rise may be a jump that no site could check.
bool can_hide_jump(const MeterState& previous, const MeterRecord& next, int64_t step_ml) {
  const Record& record = next.record;
  // A wrong `offset`, or an edit at the meter's new site, gives the same reading.
  const int32_t meter_id = get_meter_id(previous, next);
  const bool lacks_baseline =
      !previous.has_reading() && meter_id > 0 && SpillPhase{record.detail} != SpillPhase::kStart;
  if (lacks_baseline || next.handover != Handover::kNone || follows_device_event(previous)) {
    return true;
  }
  const ReadingContext context = decode_reading_context(record);
  const bool follows_outage = has_flag(record, ReadingFlag::kFollowsOutage);
  const bool is_unobserved = is_new_boot(previous, next) || previous.has_log_gap || follows_outage ||
                             has_flag(record, ReadingFlag::kCanHideFall);
  const bool is_ideal_meter = context.max_flow_m3s >= kUnboundedFlowM3s && meter_id <= 0 && !follows_outage;
  // A site accepts a step of this size between two samples, so up to here an outage hides nothing more.
  const int64_t max_step_ml = compute_volume_ml(context.max_flow_m3s, context.refresh_ms);
  return is_unobserved && (!previous.has_risen || (!is_ideal_meter && step_ml > max_step_ml));
}

// Whether the meter may have missed water, whatever its count did.
bool can_miss_water(const MeterState& previous, const MeterRecord& next, int64_t step_ml) {
  const Record& record = next.record;
  const int64_t time_ms = get_reading_time_ms(record);
  // Nothing vouches for a meter through a long silence, or dates the water that it counted.
  const bool ends_silence = previous.has_reading() && has_flag(record, ReadingFlag::kFollowsOutage) &&
                            step_ml > 0 && time_ms - previous.time_ms > kMaxMeterSilenceMs;
  // Readings from before the report of missing numbers may still be logged after it.
  const bool ends_unread_time =
      previous.is_unread() && (is_new_boot(previous, next) || time_ms >= previous.unread_ms);
  return ends_silence || ends_unread_time || previous.ends_unobserved_boot(record) ||
         follows_device_event(previous) || previous.is_stalled || has_flag(record, ReadingFlag::kIsStalled) ||
         has_flag(record, ReadingFlag::kCanHideWrap) || SpillPhase{record.detail} == SpillPhase::kAtCrest ||
         (SpillPhase{record.detail} != SpillPhase::kWrap && can_hide_fall(previous, next, step_ml));
}

// Only a level that has stayed below the crest gives a volume, which is 0.
int64_t classify_level_interval(const MeterState& previous, const MeterRecord& next) {
  const Record& record = next.record;
  const bool is_dry = SpillPhase{record.detail} == SpillPhase::kBelowCrest && !is_new_boot(previous, next) &&
                      !previous.has_log_gap &&
                      covers_interval(record, get_reading_time_ms(record) - previous.time_ms);
  const bool is_first = !previous.has_reading() && SpillPhase{record.detail} != SpillPhase::kOverCrest;
  return is_dry || is_first ? 0 : kUnknownVolume;
}

MeterState add_report(MeterState state, const Record& record) {
  constexpr float kMaxValue = 1 << 24;
  const int32_t value =
      record.value >= 0 && record.value <= kMaxValue ? static_cast<int32_t>(record.value) : -1;
  if (MeterReport{record.detail} == MeterReport::kIdentity) {
    state.next_meter_id = value;
  } else if (MeterReport{record.detail} == MeterReport::kFault) {
    state.has_device_fault = true;
    state.unread_ms = record.time_ms;
  } else if (MeterReport{record.detail} == MeterReport::kUnobserved) {
    state.unread_ms = state.is_unread() ? state.unread_ms : MeterState::kUnobservedMs;
  } else {
    const bool has_counter = value >= 0 && state.reset_count >= 0;
    const DeviceEvidence evidence = has_counter && value != state.reset_count ? DeviceEvidence::kReset
                                    : state.has_device_fault                  ? DeviceEvidence::kFault
                                    : has_counter                             ? DeviceEvidence::kNoReset
                                                                              : DeviceEvidence::kNone;
    state.device_evidence = std::max(state.device_evidence, evidence);
    state.reset_count = value;
    state.has_device_fault = false;
  }
  return state;
}

}  // namespace

bool covers_interval(const Record& level_reading, int64_t duration_ms) {
  // A reading is dated back by its confirmation, and follows the previous one by up to one period.
  constexpr int64_t kSlackMs = 2 * kMeterConfirmation.count();
  const SpillPhase phase{level_reading.detail};
  return phase != SpillPhase::kNoLevel &&
         duration_ms <=
             kSlackMs + (phase == SpillPhase::kOverCrest ? kSpillReadingPeriodMs : kIdleReadingPeriodMs);
}

int64_t compute_step_ml(const MeterState& previous, const Record& reading) {
  const bool is_origin = !previous.has_reading() && has_flag(reading, ReadingFlag::kAtOrigin);
  return SpillPhase{reading.detail} == SpillPhase::kWrap || is_origin || is_level_reading(reading)
             ? 0
             : clamp_reading_ml(reading) - previous.reading_ml;
}

int64_t classify_interval(const MeterState& previous, const MeterRecord& next) {
  if (is_level_reading(next.record)) {
    return classify_level_interval(previous, next);
  }
  const int64_t step_ml = compute_step_ml(previous, next.record);
  if (step_ml < 0) {
    return kUnknownVolume;
  }
  if (step_ml > 0 && !is_plausible_rise(previous, next, step_ml)) {
    return is_bug_planted("book_implausible_step") ? step_ml : kUnknownVolume;
  }
  if (step_ml > 0 && can_hide_jump(previous, next, step_ml)) {
    return encode_suspect(step_ml);
  }
  return can_miss_water(previous, next, step_ml) ? encode_lower_bound(step_ml) : step_ml;
}

MeterState advance_state(MeterState state, const MeterRecord& next) {
  const Record& record = next.record;
  if (record.kind == RecordKind::kMeter) {
    return add_report(state, record);
  }
  if (record.kind == RecordKind::kAlarm) {
    state.has_failed = true;
    state.unread_ms = record.value > 0 ? record.time_ms : state.unread_ms;
    return state;
  }
  const int64_t step_ml = compute_step_ml(state, record);
  const int64_t stored_ml = classify_interval(state, next);
  const int64_t time_ms = get_reading_time_ms(record);
  int64_t reading_ml = is_level_reading(record) ? state.reading_ml : clamp_reading_ml(record);
  reading_ml = is_bug_planted("hide_spill_after_fall") ? std::max(state.reading_ml, reading_ml) : reading_ml;
  return {.reading_ml = reading_ml,
          .time_ms = time_ms,
          .epoch = record.key.epoch,
          .meter_id = get_meter_id(state, next),
          .has_risen = step_ml == 0 ? state.has_risen : stored_ml != kUnknownVolume,
          .has_failed = state.has_failed || shows_meter_fault(state, record, stored_ml),
          .is_stalled = !is_level_reading(record) && reading_ml == state.reading_ml &&
                        (state.is_stalled || has_flag(record, ReadingFlag::kIsStalled)),
          .is_level_only = is_level_reading(record),
          .unread_ms = is_new_boot(state, next) || time_ms >= state.unread_ms ? -1 : state.unread_ms,
          .reset_count = state.reset_count,
          .device_evidence = state.reset_count >= 0 ? DeviceEvidence::kNoReset : DeviceEvidence::kNone,
          .has_device_fault = state.has_device_fault};
}

}  // namespace stormmesh
