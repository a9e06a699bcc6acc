#include "core/plc/plc_io.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "core/plc/rain_counter.h"
#include "core/protocol/clock_epochs.h"
#include "core/protocol/order_program.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

constexpr int64_t kPeriodMs = kSamplePeriod.count();
// A level transmitter in an empty chamber reads slightly below zero. Further down, its loop is broken.
constexpr double kMinLevelM = -0.1;
constexpr double kMaxLevelM = 1000;
// Out of every sensor's range, so the controller treats the sensor as suspect.
constexpr float kFaultyLevelM = -10;
constexpr double kMaxTotalM3 = 1e9;
// Of the stroke: what a position transmitter's readings may span while the actuator stands still.
constexpr float kPositionNoise = 0.01F;
// A position outside this range is a broken loop or an error code, and no offset.
constexpr double kMinPosition = -0.2;
constexpr double kMaxPosition = 1.2;
// A sample may always start this late in its period.
constexpr int64_t kMinStartWindowMs = 1000;
// A block that a PLC in shadow mode does not serve is tried this often, since each try may be a timeout.
constexpr int64_t kObservationRetryMs = 300'000;
// From the end of a slow sample to the start of the next.
constexpr int64_t kMinIdleMs = 1000;
// Of the PLC's clock against the controller's, between two readings.
constexpr int64_t kMaxClockLagMs = 10'000;
// A boot passes at most this many epochs of --test-plc one by one.
constexpr uint32_t kMaxTestEpochCount = 16;
// See Sample::has_failing_writes.
constexpr uint8_t kMaxFailedCycleCount = 6;

int64_t round_down_to_period(int64_t time_ms) {
  return time_ms - (time_ms % kPeriodMs + kPeriodMs) % kPeriodMs;
}

float decode_level_m(double level_m) {
  return level_m >= kMinLevelM ? static_cast<float>(std::clamp(level_m, 0.0, kMaxLevelM)) : kFaultyLevelM;
}

// The higher codes say that the PLC is busy or out of reach, and nothing of the registers.
bool is_refusal(const std::optional<PlcFault>& fault) {
  constexpr uint32_t kDeviceFailureCode = 4;
  return fault && fault->error == PlcError::kException && fault->value <= kDeviceFailureCode;
}

bool is_setting(float value) { return value >= 0 && value <= 1; }

// The controller takes every change of position for a move, so noise would hide a stuck gate and use up the
// drive's reversals. A change within the noise therefore counts only on the way to `target`.
float filter_position(float previous, float measured, float target) {
  return std::fabs(measured - previous) > kPositionNoise
             ? measured
             : std::clamp(measured, std::min(previous, target), std::max(previous, target));
}

LevelSwitch decode_level_switch(uint16_t flags) {
  if ((flags & PlcActuatorStatus::kCutOutFlag) != 0) {
    return LevelSwitch::kCutOut;
  }
  return (flags & PlcActuatorStatus::kFloatFlag) != 0 ? LevelSwitch::kFloat : LevelSwitch::kNone;
}

// Empty unless `value` is `test_stamp`, bare or with a mark of this deployment. One stamp of another
// site in 2,048 decodes as a mark of some deployment.
std::optional<ConfigMark> decode_own_mark(uint32_t value, uint32_t test_stamp, const RegisterLayout& layout) {
  const std::optional<ConfigMark> mark = ConfigMark::decode_register(value, test_stamp);
  const bool is_own = value == test_stamp || (mark && mark->deployment == layout.config_mark.deployment);
  return is_own ? mark : std::nullopt;
}

std::optional<PlcFault> check_config_mark(const PlcHeader& header, const RegisterLayout& layout) {
  const std::optional<ConfigMark> mark = decode_own_mark(header.test_stamp, layout.test_stamp, layout);
  return mark && mark->supersedes(layout.config_mark)
             ? std::optional(PlcFault{PlcError::kOutdatedConfig, mark->version, layout.config_mark.version})
             : std::nullopt;
}

}  // namespace

size_t PlcIo::compute_arena_size(const RegisterLayout& layout) {
  return RegisterImage::compute_arena_size(layout) + alignof(ActuatorReading) +
         layout.actuators.size() * (sizeof(ActuatorReading) + sizeof(int64_t) + sizeof(PumpRunTracker)) +
         layout.totalisers.size() * (sizeof(int64_t) + sizeof(MeterQuality)) + alignof(int64_t);
}

PlcIo::PlcIo(const ModbusClient& client, const RegisterLayout& layout, Clock& clock, Arena& arena)
    : client_(client),
      layout_(layout),
      image_(layout, arena),
      clock_(clock),
      actuators_(arena.create_array<ActuatorReading>(layout.actuators.size())),
      totalisers_ml_(arena.create_array<int64_t>(layout.totalisers.size())),
      meter_qualities_(arena.create_array<MeterQuality>(layout.totalisers.size())),
      latest_changes_ms_(arena.create_array<int64_t>(layout.actuators.size())),
      run_trackers_(arena.create_array<PumpRunTracker>(layout.actuators.size())) {
  std::ranges::fill(latest_changes_ms_, kNeverMs);
}

// P1: the guard counts the 10 s between two changes in whole sample periods. A change that came late in its
// period therefore delays the sample two periods on by as much.
int64_t PlcIo::get_next_sample_ms() const {
  const int64_t period_ms = std::max(next_period_ms_, round_down_to_period(read_clock_ms()));
  int64_t due_ms = period_ms;
  for (const int64_t change_ms : latest_changes_ms_) {
    if (const int64_t free_ms = change_ms + kActionPeriod.count();
        round_down_to_period(free_ms) == period_ms) {
      due_ms = std::max(due_ms, free_ms);
    }
  }
  return due_ms;
}

void PlcIo::write_control_registers(size_t offset, const auto& value, int64_t not_after_ms) {
  if (header_ && !has_failed_write_) {
    write_fault_ =
        client_.write_registers(layout_.control_block.value_or(0) + offset,
                                encode_registers(value, layout_.order), Instant(Duration(not_after_ms)));
    has_failed_write_ = write_fault_ && write_fault_->error != PlcError::kExpiredWrite;
  }
}

// A status of version 1 may lie across two of the image's ranges.
template <typename Value>
Value PlcIo::decode_control_registers(size_t offset) {
  std::array<uint16_t, sizeof(Value) / 2> registers{};
  for (uint16_t& value : registers) {
    value = image_.find_registers(RegisterTable::kHolding, layout_.find_block().value_or(0) + offset++, 1)[0];
  }
  return decode_registers<Value>(registers, layout_.order);
}

// Nothing is written to registers that do not look like a control block.
std::optional<PlcFault> PlcIo::check_header(const PlcHeader& header) const {
  if (header.version == 0 || header.version > kControlBlockVersion) {
    return PlcFault{PlcError::kWrongVersion, header.version, kControlBlockVersion};
  }
  if (header.actuator_count != layout_.actuators.size()) {
    return PlcFault{PlcError::kWrongActuatorCount, header.actuator_count,
                    static_cast<uint32_t>(layout_.actuators.size())};
  }
  return std::nullopt;
}

// Every test stamp is odd. A new program and an unfinished test leave an even value.
bool PlcIo::is_other_site(const PlcHeader& header) const {
  return header.version == kControlBlockVersion && header.test_stamp % 2 == 1 &&
         !layout_.site_stamps.empty() && std::ranges::none_of(layout_.site_stamps, [&](uint32_t stamp) {
           return ConfigMark::decode_register(header.test_stamp, stamp).has_value();
         });
}

// The mark of another deployment, as which the stamp of one other site in 2,048 decodes too.
bool PlcIo::may_be_other_site(const PlcHeader& header) const {
  return header.version == kControlBlockVersion && header.test_stamp % 2 == 1 &&
         !layout_.site_stamps.empty() && std::ranges::none_of(layout_.site_stamps, [&](uint32_t stamp) {
           return decode_own_mark(header.test_stamp, stamp, layout_).has_value();
         });
}

std::optional<PlcFault> PlcIo::find_defect(const PlcHeader& header) {
  if (const std::optional<PlcFault> fault = check_config_mark(header, layout_)) {
    return fault;
  }
  for (uint32_t index = 0; index < actuators_.size(); ++index) {
    const PlcActuatorStatus status = decode_status(index);
    if (is_version1()) {
      return PlcFault{PlcError::kOldVersion, header.version, kControlBlockVersion};
    }
    if ((status.has_flag(PlcActuatorStatus::kDrivenFlag) && !is_setting(status.target)) ||
        (status.override_state == static_cast<uint16_t>(OverrideState::kRunning) &&
         !is_setting(status.override_setting))) {
      return PlcFault{PlcError::kInvalidTarget, index};
    }
    if (!status.has_flag(PlcActuatorStatus::kFloatFittedFlag)) {
      return PlcFault{PlcError::kMissingFloat, index};
    }
    if ((layout_.cut_out_mask >> index & 1U) != 0 && !status.has_flag(PlcActuatorStatus::kCutOutFittedFlag)) {
      return PlcFault{PlcError::kMissingCutOut, index};
    }
  }
  const bool is_tested = decode_own_mark(header.test_stamp, layout_.test_stamp, layout_).has_value();
  return actuators_.empty() || is_tested ? std::nullopt : std::optional(PlcFault{PlcError::kUntested});
}

PlcActuatorStatus PlcIo::decode_status(size_t index) {
  return is_version1()
             ? version1_.convert_status(
                   index, decode_control_registers<Version1Status>(get_version1_status_offset(index)))
             : decode_control_registers<PlcActuatorStatus>(get_status_offset(index));
}

// Reads either the control block's ranges or the others. After a fault, none of their registers count. A
// refused range of readings is no fault while the PLC answers another, and makes only its own values invalid.
std::optional<PlcFault> PlcIo::read_ranges(bool is_control_block) {
  const std::optional<RequestRange> delimiter =
      client_.needs_delimiters() ? image_.find_delimiter() : std::nullopt;
  if (client_.needs_delimiters() && !delimiter) {
    return PlcFault{PlcError::kNoDelimiter};
  }
  const auto read_delimiter = [&] {
    return client_.read_delimiter(*delimiter, std::ranges::count(image_.get_ranges(), delimiter->table,
                                                                 &RegisterImage::Range::table) == 0);
  };
  std::optional<PlcFault> fault = delimiter ? read_delimiter() : std::nullopt;
  RegisterImage::Range* delimiter_range = nullptr;
  for (RegisterImage::Range& range : image_.get_ranges()) {
    if (fault || range.is_control_block != is_control_block) {
      continue;
    }
    if (delimiter && range.table == delimiter->table && range.registers.size() == delimiter->count) {
      delimiter_range = &range;
      continue;
    }
    fault = client_.read_registers(range.table, range.address, range.registers);
    range.is_refused = !is_control_block && is_refusal(fault);
    if (range.is_refused) {
      refusal_ = std::exchange(fault, std::nullopt);
    }
    if (range.is_control_block && range.address == layout_.find_block()) {
      header_received_ms_ = read_clock_ms() + 1;  // Rounded up.
    }
  }
  if (delimiter_range != nullptr && !fault) {
    fault =
        client_.read_registers(delimiter_range->table, delimiter_range->address, delimiter_range->registers);
    // An exception could be that of another read, so the next sample has another delimiter.
    delimiter_range->is_refused = is_refusal(fault);
  } else if (delimiter && !fault) {
    fault = read_delimiter();
  }
  // The server may ignore this delimiter, and answer a range that it has refused before.
  if (fault && fault->error == PlcError::kUnansweredDelimiter) {
    std::ranges::for_each(image_.get_ranges(), [](RegisterImage::Range& range) { range.is_refused = false; });
  }
  if (!fault) {
    client_.confirm_sequence();
  }
  const bool is_all_refused =
      !is_control_block && !header_ && std::ranges::all_of(image_.get_ranges(), [](const auto& range) {
        return range.is_refused || range.is_control_block;
      });
  return !fault && is_all_refused ? refusal_ : fault;
}

std::optional<PlcFault> PlcIo::read_control_block() {
  header_.reset();
  if (const std::optional<PlcFault> fault = read_ranges(true)) {
    return fault;
  }
  const auto header = decode_control_registers<PlcHeader>(0);
  const std::optional<PlcFault> fault = check_header(header);
  if (!fault && is_other_site(header)) {
    defect_ = PlcFault{PlcError::kOtherSite};
  } else if (!fault) {
    header_ = header;
    defect_ = find_defect(header);
  }
  return fault;
}

// A command may have reached the PLC from a cycle that did not live to store the synced key.
RecordKey PlcIo::decode_synced_key(const PlcHeader& header) {
  RecordKey synced_key = header.synced_key;
  for (size_t index = 0; index < actuators_.size(); ++index) {
    const RecordKey key = decode_status(index).last_key;
    synced_key = is_test_key(key) ? synced_key : std::max(synced_key, key);
  }
  return synced_key;
}

// P2: to skip the epochs that only --test-plc has used would leave a gap, so each gets a boot of one sample.
uint32_t PlcIo::decode_last_key_epoch(const PlcHeader& header) {
  uint32_t epoch = discard_impossible_epoch(header.synced_key.epoch);
  for (size_t index = 0; index < actuators_.size(); ++index) {
    const RecordKey key = decode_status(index).last_key;
    if (!is_test_key(key) || key.epoch > uint64_t{header.boot_count} + kMaxTestEpochCount) {
      epoch = std::max(epoch, discard_impossible_epoch(get_used_epoch(key)));
    }
  }
  return epoch;
}

std::optional<uint32_t> PlcIo::read_last_epoch() {
  if (!has_control_block()) {
    return 0;
  }
  client_.start_cycle();
  read_fault_ = read_control_block();
  if (read_fault_) {
    return std::nullopt;
  }
  return header_ ? std::max(discard_impossible_epoch(header_->boot_count), decode_last_key_epoch(*header_))
                 : 0;
}

std::optional<BootState> PlcIo::start_boot(uint32_t last_epoch) {
  if (!has_control_block()) {
    return BootState{last_epoch + 1};
  }
  client_.start_cycle();
  read_fault_ = read_control_block();
  if (!header_) {
    return read_fault_ ? std::nullopt : std::optional(BootState{.epoch = last_epoch + 1, .may_drive = false});
  }
  const RecordKey synced_key = decode_synced_key(*header_);
  uint32_t boot_count = header_->boot_count;
  last_epoch = std::max(last_epoch, decode_last_key_epoch(*header_));
  // A PLC may show a write only from its next scan, so an earlier call's write counts too.
  if (boot_count != written_epoch_ || written_epoch_ <= last_epoch ||
      is_bug_planted("require_immediate_write")) {
    written_epoch_ = std::max(discard_impossible_epoch(boot_count), last_epoch) + 1;
    read_fault_ = client_.write_registers(layout_.control_block.value_or(0) + kBootCountOffset,
                                          encode_registers(written_epoch_, layout_.order),
                                          Instant(Duration(get_header_expiry_ms())));
    read_fault_ = read_fault_ ? read_fault_ : read_control_block();
    if (read_fault_) {
      return std::nullopt;
    }
    boot_count = header_.value_or(PlcHeader{}).boot_count;
  }
  if (boot_count != written_epoch_) {
    read_fault_ = {PlcError::kWrongBootCount, boot_count, written_epoch_};
    return std::nullopt;
  }
  epoch_ = std::exchange(written_epoch_, 0);
  plc_clock_ms_ = header_.value_or(PlcHeader{}).clock_ms;
  clock_change_ms_ = header_received_ms_;
  stop_detector_.add_sample(header_received_ms_, {}, plc_clock_ms_);
  return BootState{epoch_, synced_key, !defect_};
}

const TimedSample* PlcIo::read_sample(int64_t wall_ms) {
  const int64_t due_ms = get_next_sample_ms();
  const int64_t now_ms = read_clock_ms();
  if (now_ms < due_ms) {
    return nullptr;
  }
  // Commands expire 10 s after the start of their sample's period, so a slow cycle must not start late in it.
  const int64_t period_ms = round_down_to_period(now_ms);
  const int64_t window_ms = has_expired_command_ ? 0 : kPeriodMs - read_duration_ms_;
  has_skipped_period_ = !has_skipped_period_ && !actuators_.empty() &&
                        now_ms - period_ms > std::max(kMinStartWindowMs, window_ms);
  if (has_skipped_period_) {
    next_period_ms_ = period_ms + kPeriodMs;
    return nullptr;
  }
  poll_sample(wall_ms);
  // Requests block the site loop, so samples that fill their period would leave no time for the radio.
  if (const int64_t end_ms = read_clock_ms(); end_ms - now_ms > kPeriodMs - 2 * kMinIdleMs) {
    next_period_ms_ = round_down_to_period(end_ms + kMinIdleMs) + kPeriodMs;
  }
  failed_cycle_count_ =
      has_failed_write_ ? std::min<uint8_t>(failed_cycle_count_ + 1, kMaxFailedCycleCount) : 0;
  sample_.sample.has_failing_writes = failed_cycle_count_ == kMaxFailedCycleCount;
  if (!defect_) {
    store_config_mark();
  }
  has_failed_write_ = false;
  restore_boot_count();
  store_synced_key(synced_key_);
  return &sample_;
}

// The write must not make an untested PLC pass. Its failure blocks no other write.
void PlcIo::store_config_mark() {
  if (!header_ || is_version1()) {
    return;
  }
  const std::optional<ConfigMark> mark = decode_own_mark(header_->test_stamp, layout_.test_stamp, layout_);
  const uint32_t value = layout_.config_mark.encode_register(layout_.test_stamp);
  if (mark ? value != header_->test_stamp : actuators_.empty() && value != layout_.test_stamp) {
    has_failed_write_ = false;
    write_control_registers(kTestStampOffset, value, get_header_expiry_ms());
  }
}

void PlcIo::replace_config_mark(ConfigMark mark) {
  layout_.config_mark = mark;
  store_config_mark();
}

// A PLC that has been replaced must not let the next boot repeat this epoch.
void PlcIo::restore_boot_count() {
  if (header_ && header_->boot_count < epoch_) {
    write_control_registers(kBootCountOffset, epoch_, get_header_expiry_ms());
  }
}

const TimedSample& PlcIo::poll_sample(int64_t wall_ms) {
  const int64_t start_ms = read_clock_ms();
  const int64_t time_ms = round_down_to_period(start_ms);
  next_period_ms_ = time_ms + kPeriodMs;
  const bool follows_gap = !sample_.sample.has_readings || time_ms > sample_.sample.time_ms + kPeriodMs;
  sample_ = {{.time_ms = time_ms,
              .wall_time_ms = wall_ms - (start_ms - time_ms),
              .has_readings = false,
              .follows_gap = follows_gap},
             Instant(Duration(time_ms))};
  refusal_.reset();
  read_fault_ = read_image(start_ms);
  if (!read_fault_) {
    for (size_t index = 0; index < actuators_.size(); ++index) {
      decode_actuator(index);
    }
    decode_readings();
    if (const PlcHeader header = has_plc_clock_ ? decode_control_registers<PlcHeader>(0) : PlcHeader{};
        has_plc_clock_ && header.version == kControlBlockVersion) {
      sample_.program_start_count = header.program_start_count;
    }
    read_duration_ms_ = received_ms_ - start_ms;
    read_fault_ = refusal_;
  }
  // The PLC may have read its clock at any time of a delayed response, so the next sample decides.
  const bool is_clock_undated = sample_.sample.has_readings && has_plc_clock_ &&
                                header_received_ms_ - time_ms > kMeterConfirmation.count() / 2;
  sample_.sample.may_follow_stop =
      !is_clock_undated &&
      stop_detector_.add_sample(time_ms, sample_.sample.has_readings ? std::nullopt : read_fault_,
                                has_plc_clock_ ? plc_clock_ms_ : std::nullopt, sample_.program_start_count);
  return sample_;
}

std::optional<PlcFault> PlcIo::read_image(int64_t start_ms) {
  client_.start_cycle();
  if (layout_.control_block) {
    std::optional<PlcFault> fault = read_control_block();
    fault = fault || !header_ ? fault : check_plc_clock(start_ms);
    if (fault) {
      header_.reset();
      return fault;
    }
  }
  const bool is_observation_due =
      !layout_.control_block && layout_.observed_block && start_ms >= next_observation_ms_;
  const bool has_observed_block = is_observation_due && read_observed_block();
  has_plc_clock_ = header_ || has_observed_block;
  std::optional<PlcFault> fault = has_observed_block ? check_plc_clock(start_ms) : std::nullopt;
  if (fault = fault ? fault : read_ranges(false); fault) {
    return fault;
  }
  // A block that has answered before is tried again at once.
  if (is_observation_due && !std::exchange(has_seen_block_, has_observed_block) && !has_observed_block) {
    next_observation_ms_ = start_ms + kObservationRetryMs;
  }
  received_ms_ = read_clock_ms() + 1;  // Rounded up.
  return std::nullopt;
}

// Returns whether the PLC has a control block, whose clock and level switches then count in shadow mode too.
bool PlcIo::read_observed_block() {
  const bool is_read = !read_ranges(true);
  const auto header = decode_control_registers<PlcHeader>(0);
  const bool is_valid = is_read && !check_header(header);
  if (is_valid && header.version == kControlBlockVersion) {
    defect_ = check_config_mark(header, layout_);
  }
  // In --test-plc a technician moves the switches.
  const bool has_switches =
      is_valid && header.version == kControlBlockVersion && !is_unfinished_test(header.test_stamp);
  for (size_t index = 0; index < actuators_.size(); ++index) {
    actuators_[index].level_switch =
        has_switches ? decode_level_switch(decode_status(index).flags) : LevelSwitch::kNone;
  }
  return is_valid;
}

std::optional<PlcFault> PlcIo::check_plc_clock(int64_t start_ms) {
  const uint32_t clock_ms = decode_control_registers<PlcHeader>(0).clock_ms;
  if (plc_clock_ms_ == clock_ms) {
    return start_ms > clock_change_ms_ + kMaxScanPeriodMs ? std::optional(PlcFault{PlcError::kStoppedClock})
                                                          : std::nullopt;
  }
  // P1: a clock that has not kept time through an outage may have stopped in it, so the next sample decides.
  const int64_t step_ms = static_cast<int32_t>(clock_ms - plc_clock_ms_.value_or(0));
  const bool may_have_stopped = plc_clock_ms_ && sample_.sample.follows_gap &&
                                read_fault_.value_or(PlcFault{}).error != PlcError::kUnsteadyClock &&
                                std::abs(header_received_ms_ - clock_change_ms_ - step_ms) > kMaxClockLagMs;
  plc_clock_ms_ = clock_ms;
  clock_change_ms_ = header_received_ms_;
  return may_have_stopped ? std::optional(PlcFault{PlcError::kUnsteadyClock}) : std::nullopt;
}

void PlcIo::decode_readings() {
  // A meter with a negative offset reads below zero after a reset.
  std::ranges::transform(
      layout_.totalisers, totalisers_ml_.begin(), [&](const std::optional<RegisterPoint>& point) -> int64_t {
        const double total_m3 = point ? decode_point(*point) : 0;
        return point && std::fabs(total_m3) <= kMaxTotalM3 ? std::llround(total_m3 * 1e6) : kNoReadingMl;
      });
  const auto decode_status = [&](const std::optional<StatusPoint>& status) {
    return status ? decode_point(make_register_point(*status)) : 0;
  };
  for (size_t index = 0; index < layout_.totalisers.size(); ++index) {
    if (const std::optional<RegisterPoint>& point = layout_.totalisers[index]) {
      const double reset_count = decode_status(point->reset_counter);
      const double fault = decode_status(point->fault);
      if (std::isnan(reset_count + fault)) {
        totalisers_ml_[index] = kNoReadingMl;
      } else {
        meter_qualities_[index] = {static_cast<uint16_t>(reset_count), fault != 0};
      }
    }
  }
  Sample& sample = sample_.sample;
  sample.depth_m = decode_level_m(decode_point(layout_.level));
  if (const RainGaugePoints* gauge = layout_.rain_gauge; gauge != nullptr && is_readable(gauge->counter)) {
    sample.rain_um = decode_rain_um(*gauge, image_.find_registers(gauge->counter), layout_.order);
  }
  sample.actuators = actuators_;
  sample.totalisers_ml = totalisers_ml_;
  sample.meter_qualities = meter_qualities_.data();
  sample.has_readings = true;
  sample.has_plc_clock = has_plc_clock_;
}

// P3: the readings of another site's PLC are not this site's.
bool PlcIo::is_readable(const RegisterPoint& point) {
  return !(refusal_ && image_.is_refused(point)) && !(defect_ && defect_->error == PlcError::kOtherSite);
}

double PlcIo::decode_point(const RegisterPoint& point) {
  return is_readable(point) ? point.decode_value(image_.find_registers(point), layout_.order) : std::nan("");
}

// No value of one register discards the sample, which lockouts and the log of spills need.
void PlcIo::decode_actuator(size_t index) {
  const ActuatorPoints& points = layout_.actuators[index];
  ActuatorReading& reading = actuators_[index];
  const float previous_position = reading.position;
  double position = decode_point(points.position);
  reading.has_valid_position = position >= kMinPosition && position <= kMaxPosition;
  position = reading.has_valid_position ? position : static_cast<double>(previous_position);
  PlcActuatorStatus status = header_ ? decode_status(index) : PlcActuatorStatus{};
  // See find_defect.
  status.target = is_setting(status.target) ? status.target : previous_position;
  status.override_setting = is_setting(status.override_setting) ? status.override_setting : 0;
  reading.is_driven = status.has_flag(PlcActuatorStatus::kDrivenFlag);
  reading.has_control_block = header_.has_value();
  // The feedback of a stopped pump may have an offset within the noise.
  const bool is_at_zero =
      position <= static_cast<double>(kPositionNoise) && !(reading.is_driven && status.target > 0);
  const float measured_position = is_at_zero ? 0 : static_cast<float>(std::clamp(position, 0.0, 1.0));
  // The target of an undriven actuator is unknown, so the nearer end stands for it.
  reading.position = filter_position(previous_position, measured_position,
                                     reading.is_driven ? status.target : std::round(measured_position));
  reading.target = reading.is_driven ? status.target : reading.position;
  reading.downstream_depth_m =
      points.downstream_level ? decode_level_m(decode_point(*points.downstream_level)) : 0;
  if (header_) {
    apply_status(index, status);
  } else if ((previous_position > 0) != (reading.position > 0)) {
    reading.run_state_since_ms = received_ms_;
  }
}

void PlcIo::apply_status(size_t index, const PlcActuatorStatus& status) {
  // Counting back from the end of the reading makes each event seem more recent than it is.
  const auto convert_age = [&](uint32_t age_ms) {
    return age_ms >= kMaxPlcAgeMs ? kNeverMs : received_ms_ - age_ms;
  };
  ActuatorReading& reading = actuators_[index];
  // The countdown was read in the same request as the PLC's clock, or just after it.
  const int64_t countdown_ms = is_bug_planted("override_ends_by_io_clock")
                                   ? header_.value_or(PlcHeader{}).clock_ms
                                   : header_received_ms_;
  reading.orders = {
      .override_end_ms = countdown_ms + status.override_remaining_ms,
      .local_latch_change_ms = convert_age(status.local_latch_age_ms),
      .version = status.order_version,
      .lockout_ids = status.lockout_ids,
      .last_order_id = status.last_order_id,
      .ended_order_id = status.ended_order_id,
      .override_id = status.override_id,
      .override_setting = status.override_setting,
      .local_latch_count = status.local_latch_count,
      .override_state = static_cast<OverrideState>(std::min<uint16_t>(status.override_state, UINT8_MAX)),
      .is_latched_locally = status.has_flag(PlcActuatorStatus::kLocalLatchFlag)};
  reading.is_locked_out = reading.orders.is_locked_out();
  reading.level_switch = decode_level_switch(status.flags);
  reading.last_key = is_test_key(status.last_key) ? RecordKey{} : status.last_key;
  sample_.needs_higher_epoch |= is_test_key(status.last_key) && get_used_epoch(status.last_key) >= epoch_;
  latest_changes_ms_[index] = std::max(latest_changes_ms_[index], convert_age(status.change_age_ms));
  reading.last_change_ms = std::max(kNeverMs, round_down_to_period(latest_changes_ms_[index]));
  reading.run_state_since_ms = convert_age(status.run_state_age_ms);
  reading.starts_in_last_hour = status.starts_in_last_hour;
  run_trackers_[index].correct_reading(reading, convert_age(status.change_age_ms), received_ms_);
}

// The PLC's clock was read no later than `header_received_ms_`, so the result is never later than
// `not_after_ms`.
uint32_t PlcIo::convert_to_plc_deadline(int64_t not_after_ms) const {
  return header_.value_or(PlcHeader{}).clock_ms + static_cast<uint32_t>(not_after_ms - header_received_ms_);
}

void PlcIo::send_command(const Command& command) {
  if (defect_ && (command.kind == CommandKind::kSet || command.kind == CommandKind::kOverride)) {
    return;
  }
  // Its latches can be released, as its test requires. A new one could be acknowledged for another actuator.
  if (command.kind == CommandKind::kLockout && may_be_other_site(header_.value_or(PlcHeader{}))) {
    return;
  }
  const bool is_valid = read_clock_ms() <= command.not_after_ms;
  const ActuatorReading& reading = actuators_[command.actuator_index];
  // A start or a stop in the same tick of the PLC's clock may have followed the sample.
  PlcCommand written{
      .kind = command.is_return() ? PlcCommand::kReturnKind : static_cast<uint16_t>(command.kind),
      .reason = static_cast<uint16_t>(command.reason),
      .setting = command.value,
      .sample_clock_ms = header_.value_or(PlcHeader{}).clock_ms - 1,
      .not_after_clock_ms = convert_to_plc_deadline(command.not_after_ms),
      .order = command.order,
      .sampled_depth_m = command.sampled_depth_m,
      .downstream_state_tag = command.downstream_state_tag,
      .key = command.key};
  if (command.kind == CommandKind::kOverride) {
    // The PLC counts from its clock at the sample, which was read later than the sample's time.
    written.order.operand =
        std::max<int64_t>(0, command.order.operand - (header_received_ms_ - 1 - command.sample_time_ms));
  }
  if (!is_version1()) {
    write_control_registers(get_command_offset(actuators_.size(), command.actuator_index), written,
                            command.not_after_ms);
  } else if (version1_.convert_command(command, reading.orders, written)) {
    write_control_registers(get_version1_command_offset(command.actuator_index), written,
                            command.not_after_ms);
  }
  has_expired_command_ = read_clock_ms() > command.sample_time_ms + kActionPeriod.count();
  // A command that had expired before this call changes nothing, and must not delay its own repetition.
  if (is_valid && is_actuator_change(command, reading.is_locked_out)) {
    latest_changes_ms_[command.actuator_index] = read_clock_ms() + 1;
  }
}

void PlcIo::store_synced_key(RecordKey key) {
  synced_key_ = key;
  if (header_ && key > header_->synced_key) {
    write_control_registers(kSyncedKeyOffset, key, get_header_expiry_ms());
  }
}

// A controller that is too slow to act must not keep the hardware fail-safe from acting.
void PlcIo::send_heartbeat() {
  const int64_t not_after_ms = sample_.sample.time_ms + kActionPeriod.count();
  if (!defect_) {
    write_control_registers(kHeartbeatOffset, convert_to_plc_deadline(not_after_ms), not_after_ms);
  }
}

}  // namespace stormmesh
