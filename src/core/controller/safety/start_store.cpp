#include "core/controller/safety/start_store.h"

#include <algorithm>
#include <cstdlib>

#include "core/controller/disk_reads.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/controller/safety/pump_state.h"
#include "core/protocol/checksum.h"
#include "core/protocol/wire.h"

namespace stormmesh {
namespace {

// "STA" and the version. In version 2, Sample::counter_offset_ms follows the state.
constexpr uint32_t kVersion1Seed = 0x53544101;
constexpr uint32_t kSeed = 0x53544102;
constexpr int64_t kHourMs = 3'600'000;
constexpr int64_t kPeriodMs = kSamplePeriod.count();
// The delay of two samples, and an hour's drift of two clocks at 1,000 ppm each.
constexpr int64_t kMaxOffsetErrorMs = kActionPeriod.count() + kHourMs / 500;

using Block = std::array<uint8_t, kDriftVerdictOffset - kStartStoreOffset>;

}  // namespace

void StartStore::read_starts(Disk& disk, const Sample& sample) {
  const std::optional<uint32_t> stored_offset_ms = read_state(disk);
  const int64_t stored_ms = state_.time_ms;
  const uint32_t step_ms = sample.counter_offset_ms - stored_offset_ms.value_or(sample.counter_offset_ms);
  // The sample is dated to the start of its period, which may precede the power-up.
  const int64_t uptime_ms = static_cast<int32_t>(sample.time_ms + sample.counter_offset_ms);
  if (uptime_ms < kHourMs && uptime_ms >= -kActionPeriod.count()) {
    power_up_ms_ = sample.time_ms - uptime_ms;
  }
  // Either the site's clock was set, or the module has restarted or been replaced.
  const bool has_step = std::abs(int64_t{static_cast<int32_t>(step_ms)}) > kMaxOffsetErrorMs;
  const int64_t counted_ms = static_cast<int32_t>(sample.time_ms - stored_ms + step_ms);
  const bool has_counter_restarted =
      has_step &&
      (counted_ms < 0 || (power_up_ms_ != kNeverMs && counted_ms > uptime_ms + kActionPeriod.count()));
  const bool has_key = std::ranges::any_of(
      sample.actuators, [](const ActuatorReading& reading) { return reading.last_key != RecordKey{}; });
  // The shorter of the two elapsed times counts. If the site's is negative, only the same module can give
  // one.
  if (has_step && !has_counter_restarted &&
      (sample.time_ms < stored_ms ? has_key : sample.time_ms - stored_ms > counted_ms)) {
    state_.time_ms = sample.time_ms - counted_ms;
  }
  const int64_t last_seen_ms = std::min(state_.time_ms, sample.time_ms);
  advance_time(sample.time_ms);
  needs_writing_ = has_step && state_.start_count > 0;

  const bool has_restarted = power_up_ms_ >= stored_ms || has_counter_restarted;
  const int64_t earliest_loss_ms =
      has_restarted && power_up_ms_ != kNeverMs ? power_up_ms_ - kActionPeriod.count() : last_seen_ms;
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const ActuatorReading& reading = sample.actuators[index];
    const bool may_be_replaced = has_step && (reading.last_key == RecordKey{} ||
                                              reading.starts_in_last_hour < count_reported_starts(index));
    // A count that new starts alone can explain is taken for lost, because the limit must hold either way.
    if ((has_restarted || may_be_replaced || reading.starts_in_last_hour == 0) &&
        !counts_starts_before(reading, earliest_loss_ms)) {
      for (Start& start : get_starts()) {
        start.is_lost |= start.actuator_index == index ? 1 : 0;
      }
    } else {
      mark_earlier_losses(index, reading, last_seen_ms);
    }
  }
}

// The last boot's PumpHistory made up for a loss in its samples, so the store has no mark on those starts.
void StartStore::mark_earlier_losses(uint8_t actuator_index, ActuatorReading reading, int64_t last_seen_ms) {
  const auto is_reported = [&](Start start) {
    return start.actuator_index == actuator_index && start.is_lost == 0 && !is_expiring(start);
  };
  const auto stored_count = std::ranges::count_if(get_starts(), is_reported);
  const auto recent_count = std::ranges::count_if(get_starts(), [&](Start start) {
    return is_reported(start) && state_.time_ms - start.age_period_count * kPeriodMs > power_up_ms_;
  });
  const ptrdiff_t reported_count = reading.starts_in_last_hour;
  const ptrdiff_t explained_count = std::min(reported_count, recent_count);
  reading.starts_in_last_hour = static_cast<uint16_t>(reported_count - explained_count);
  const bool is_retained =
      counts_starts_before(reading, std::max(last_seen_ms, power_up_ms_ - kActionPeriod.count()));
  ptrdiff_t lost_count = stored_count - (is_retained ? reported_count : explained_count);
  for (Start& start : get_starts()) {
    start.is_lost |= is_reported(start) && lost_count-- > 0 ? 1 : 0;
  }
}

std::optional<uint32_t> StartStore::read_state(Disk& disk) {
  static_assert(kChecksumSize + sizeof(State) + sizeof(uint32_t) <= sizeof(Block));
  Block block;
  if (!read_required_state(disk, kStartStoreOffset, block)) {
    return std::nullopt;
  }
  const bool has_offset = is_block_intact(block, kSeed);
  WireReader reader{std::span(block).subspan<kChecksumSize>()};
  if (has_offset || is_block_intact(block, kVersion1Seed)) {
    state_ = reader.read<State>();
    state_.start_count = std::min<size_t>(state_.start_count, state_.starts.size());
  }
  return has_offset ? std::optional(reader.read<uint32_t>()) : std::nullopt;
}

int StartStore::count_reported_starts(uint8_t actuator_index) {
  return static_cast<int>(std::ranges::count_if(get_starts(), [&](Start start) {
    return start.actuator_index == actuator_index && start.is_lost == 0;
  }));
}

int StartStore::count_lost_starts(uint8_t actuator_index, int64_t time_ms) const {
  return static_cast<int>(
      std::ranges::count_if(std::span(state_.starts).first(state_.start_count), [&](Start start) {
        return start.is_lost != 0 && start.actuator_index == actuator_index &&
               time_ms - state_.time_ms + start.age_period_count * kPeriodMs < kHourMs;
      }));
}

void StartStore::write_commanded_start(Disk& disk, const Sample& sample, uint8_t actuator_index) {
  const bool needed_writing = needs_writing_;
  advance_time(sample.time_ms);
  match_count(actuator_index, sample.actuators[actuator_index].starts_in_last_hour + 1);
  commanded_mask_ |= 1U << actuator_index;
  needs_writing_ = !write_state(disk, sample) || needed_writing;
}

void StartStore::store_starts(Disk& disk, const Sample& sample) {
  advance_time(sample.time_ms);
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    match_count(index, sample.actuators[index].starts_in_last_hour + (commanded_mask_ >> index & 1));
  }
  commanded_mask_ = 0;
  // The next boot measures the elapsed time on the module's counter, so the offset must be this counter's.
  const int64_t step_ms = static_cast<int32_t>(sample.counter_offset_ms - counter_offset_ms_);
  if (std::abs(step_ms) > kActionPeriod.count()) {
    counter_offset_ms_ = sample.counter_offset_ms;
    needs_writing_ |= state_.start_count > 0;
  }
  if (needs_writing_) {
    needs_writing_ = !(write_state(disk, sample) && disk.sync());
  }
}

bool StartStore::write_state(Disk& disk, const Sample& sample) const {
  Block block{};
  WireWriter writer{std::span(block).subspan<kChecksumSize>()};
  writer.write(state_);
  writer.write(sample.counter_offset_ms);
  seal_block(block, kSeed);
  return disk.write(kStartStoreOffset, block);
}

// If a boot has set the clock back, the starts keep their ages.
void StartStore::advance_time(int64_t time_ms) {
  const int64_t period_count = std::clamp<int64_t>(time_ms - state_.time_ms, 0, kHourMs) / kPeriodMs;
  state_.time_ms = time_ms;
  for (Start& start : get_starts()) {
    start.age_period_count += period_count;
  }
  while (state_.start_count > 0 && state_.starts[0].age_period_count * kPeriodMs >= kHourMs) {
    erase_start(0);
  }
}

// A start is stored at the next decision, so the I/O module drops it a little sooner.
bool StartStore::is_expiring(Start start) {
  return start.age_period_count * kPeriodMs >= kHourMs - 2 * kActionPeriod.count();
}

void StartStore::erase_start(size_t position) {
  std::shift_left(get_starts().begin() + static_cast<ptrdiff_t>(position), get_starts().end(), 1);
  --state_.start_count;
}

// In a full store, the pump with the most starts gives up its oldest, so each has at least an equal share.
bool StartStore::reserve_start(uint8_t actuator_index) {
  if (state_.start_count < state_.starts.size()) {
    return true;
  }
  std::array<int, kMaxActuators> counts{};
  for (const Start start : state_.starts) {
    ++counts[start.actuator_index];
  }
  const auto get_count = [&](Start start) { return counts[start.actuator_index]; };
  const size_t position = std::ranges::max_element(state_.starts, {}, get_count) - state_.starts.begin();
  if (get_count(state_.starts[position]) <= counts[actuator_index] + 1) {
    return false;
  }
  erase_start(position);
  return true;
}

// A start that leaves the count as it was, because another left the hour, is added when that one expires
// here.
void StartStore::match_count(uint8_t actuator_index, int start_count) {
  for (size_t position = state_.start_count; position-- > 0;) {
    const Start start = state_.starts[position];
    if (start.actuator_index == actuator_index && start.is_lost == 0 && --start_count < 0) {
      needs_writing_ |= !is_expiring(start);
      erase_start(position);
    }
  }
  for (; start_count > 0 && reserve_start(actuator_index); --start_count) {
    state_.starts[state_.start_count++] = {0, actuator_index, 0};
    needs_writing_ = true;
  }
}

}  // namespace stormmesh
