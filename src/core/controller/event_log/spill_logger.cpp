#include "core/controller/event_log/spill_logger.h"

#include <algorithm>
#include <cmath>
#include <memory>
#include <utility>

namespace stormmesh {
namespace {

constexpr uint32_t kReadingMask = (1U << 30) - 1;
// A meter that confirms no reading in this time gets no final one.
constexpr int64_t kFinalReadingTimeoutMs = 4 * kMeterConfirmation.count();

constexpr MeterConfig kIdealMeter;

bool log_reading(const Sample& sample, uint16_t index, SpillPhase phase, EventLog& log) {
  const int64_t total_ml = sample.totalisers_ml[index];
  return total_ml == kNoReadingMl ||
         append_reading(make_overflow_record(sample.time_ms, index, phase, total_ml), log);
}

}  // namespace

SpillLogger::SpillLogger(const SiteConfig& config, Arena& arena)
    : state_(
          arena.create<ScanState>(ScanState{config, arena.create_array<Totaliser>(config.totaliser_count)})) {
  // Without a list of meters, the river totalisers count as ideal ones.
  const size_t meter_count = config.meters.empty()
                                 ? std::min(config.log.is_river_totaliser.count(), kMaxMeters)
                                 : config.meters.size();
  state_.meters = {arena.reserve<MeterLogger>(meter_count), meter_count};
  size_t added_count = 0;
  const auto add_meter = [&](const MeterConfig& meter, uint16_t totaliser_index) {
    state_.totalisers[totaliser_index].has_meter_logger = 1;
    std::construct_at(&state_.meters[added_count++], meter, config, totaliser_index);
  };
  for (const MeterConfig& meter : config.meters) {
    add_meter(meter, meter.totaliser_index);
  }
  for (uint16_t index = 0; index < config.totaliser_count && added_count < meter_count; ++index) {
    if (config.log.is_river_totaliser[index]) {
      add_meter(kIdealMeter, index);
    }
  }
  state_.meters = state_.meters.first(added_count);
  if (const std::optional<OverflowCrest>& crest = config.overflow_crest;
      crest && (!crest->has_meter || (!config.meters.empty() && !config.has_exact_meters))) {
    state_.crest = &arena.create<CrestMonitor>(*crest, config.sensor_noise_m);
    state_.level = crest->has_meter ? nullptr : &arena.create<LevelLogger>();
  }
}

bool SpillLogger::scan_totalisers(const Sample& sample, EventLog& log) {
  alarm_bits_ = 0;
  bool is_settled = state_.crest == nullptr;
  bool has_new_spill = false;
  if (state_.crest != nullptr) {
    // A controller that has failed no longer calls set_depth.
    const float depth_m = std::exchange(depth_m_, NAN);
    // That level is of the previous sample, which an outage makes too old.
    const bool follows_outage = sample.time_ms - state_.previous_scan_ms > kMaxObservedGapMs;
    state_.crest->add_sample(sample.time_ms, depth_m, follows_outage);
  }
  if (state_.level != nullptr) {
    has_new_spill = state_.level->log_level(*state_.crest, sample.time_ms, log);
    alarm_bits_ |= state_.crest->get_level() == CrestLevel::kOver ? get_alarm_bit(AlarmCode::kSpill) : 0;
  }
  for (MeterLogger& meter : state_.meters) {
    const uint16_t index = meter.get_totaliser_index();
    const bool has_level = state_.crest != nullptr && state_.crest->get_crest().totaliser_index == index;
    has_new_spill |= meter.add_sample(
        sample, INT64_MAX, has_level ? state_.crest->get_evidence(sample.time_ms) : LevelEvidence{}, log);
    if (meter.is_spilling()) {
      raise_spill_alarm(index);
    }
    alarm_bits_ |= meter.has_alarm() ? get_alarm_bit(AlarmCode::kMeterFault) : 0;
    is_settled = is_settled && meter.is_settled();
  }
  for (size_t index = 0; index < sample.totalisers_ml.size(); ++index) {
    if (state_.totalisers[index].has_meter_logger == 0) {
      scan_totaliser(sample, index, log);
      is_settled = is_settled && state_.totalisers[index].is_spilling == 0;
    }
  }
  update_doubts();
  state_.previous_scan_ms = sample.time_ms;
  if (alarm_bits_ != 0 || !is_settled) {
    next_scan_ms_ = 0;
  } else {
    next_scan_ms_ =
        state_.meters.empty() ? INT64_MAX : get_next_reading_ms(sample.time_ms, kIdleReadingPeriodMs);
  }
  return has_new_spill;
}

void SpillLogger::update_doubts() {
  const bool is_raised = (alarm_bits_ & get_alarm_bit(AlarmCode::kSpill)) != 0;
  // The first spill of a boot explains any alarm from before it, so a dead meter cannot hold another's alarm.
  const bool is_first_spill = is_raised && !std::exchange(state_.has_raised_spill, true);
  doubts_ = {};
  for (MeterLogger& meter : state_.meters) {
    if (is_first_spill && !meter.is_spilling()) {
      meter.resolve_spill();
    }
    doubts_.has_unobserved_outfall |= meter.is_unobserved();
    doubts_.has_unresolved_spill |= meter.has_unresolved_spill();
  }
  if (state_.level != nullptr) {
    const CrestLevel level = state_.crest->get_level();
    state_.has_unresolved_level =
        level == CrestLevel::kOver ||
        (state_.has_unresolved_level && level != CrestLevel::kBelow && !is_first_spill);
    doubts_.has_unobserved_outfall |=
        level != CrestLevel::kOver &&
        (level != CrestLevel::kBelow || state_.crest->get_crest().has_other_source);
    doubts_.has_unresolved_spill |= state_.has_unresolved_level;
  }
  doubts_.has_unresolved_spill &= !is_raised;
}

void SpillLogger::scan_totaliser(const Sample& sample, uint16_t index, EventLog& log) {
  Totaliser& totaliser = state_.totalisers[index];
  const int64_t total_ml = sample.totalisers_ml[index];
  const bool is_first_scan = state_.previous_scan_ms == kNeverMs;
  const auto is_due = [&](int64_t period_ms) {
    return sample.time_ms >= get_next_reading_ms(state_.previous_scan_ms, period_ms);
  };
  const bool has_moved = !is_first_scan && (total_ml & kReadingMask) != totaliser.previous_ml;
  // After a boot, a reading accounts for what spilled while the controller was down.
  const bool needs_idle_reading =
      (is_first_scan && total_ml != 0) ||
      (state_.config.log.is_river_totaliser[index] && is_due(kIdleReadingPeriodMs));
  bool is_logged = true;
  if (has_moved != (totaliser.is_spilling != 0)) {
    is_logged = log_reading(sample, index, has_moved ? SpillPhase::kStart : SpillPhase::kStop, log);
  } else if (has_moved ? is_due(kSpillReadingPeriodMs) : needs_idle_reading) {
    is_logged = log_reading(sample, index, has_moved ? SpillPhase::kContinue : SpillPhase::kIdle, log);
  }
  totaliser.previous_ml = total_ml & kReadingMask;
  // A reading that the log refused leaves the spill open, so that the next scan logs its stop.
  totaliser.is_spilling = has_moved || !is_logged ? 1 : 0;
  if (has_moved) {
    raise_spill_alarm(index);
  }
}

void SpillLogger::raise_spill_alarm(uint16_t index) {
  alarm_bits_ |=
      get_alarm_bit(state_.config.log.is_river_totaliser[index] ? AlarmCode::kSpill : AlarmCode::kFlood);
}

void SpillLogger::log_final_readings(const Sample& sample, EventLog& log) {
  alarm_bits_ = 0;
  doubts_ = {};
  const size_t count = sample.totalisers_ml.size();
  if (state_.final_count > count) {
    return;
  }
  state_.final_ms = std::min(state_.final_ms, sample.time_ms);
  bool is_waiting = false;
  for (MeterLogger& meter : state_.meters) {
    meter.add_sample(sample, state_.final_ms, {}, log);
    is_waiting |= !meter.has_final_reading() &&
                  !(meter.has_alarm() && sample.time_ms >= state_.final_ms + kFinalReadingTimeoutMs);
  }
  while (state_.final_count < count && (state_.totalisers[state_.final_count].has_meter_logger != 0 ||
                                        log_reading(sample, state_.final_count, SpillPhase::kFinal, log))) {
    ++state_.final_count;
  }
  if (state_.final_count == count && !is_waiting && log.append({{}, sample.time_ms, RecordKind::kFinal})) {
    ++state_.final_count;
  }
}

}  // namespace stormmesh
