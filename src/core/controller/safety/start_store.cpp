#include "core/controller/safety/start_store.h"

#include <algorithm>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/safety/pump_state.h"
#include "core/protocol/checksum.h"
#include "core/protocol/wire.h"

namespace stormmesh {
namespace {

constexpr uint32_t kSeed = 0x53544101;  // "STA", version 1.
constexpr int64_t kHourMs = 3'600'000;
constexpr int64_t kPeriodMs = kSamplePeriod.count();

using Block = std::array<uint8_t, kDriftVerdictOffset - kStartStoreOffset>;

}  // namespace

void StartStore::read_starts(Disk& disk, const Sample& sample) {
  static_assert(kChecksumSize + sizeof(State) <= sizeof(Block));
  if (Block block; disk.read(kStartStoreOffset, block) && is_block_intact(block, kSeed)) {
    state_ = WireReader(std::span(block).subspan<kChecksumSize>()).read<State>();
    state_.start_count = std::min<size_t>(state_.start_count, state_.starts.size());
  }
  advance_time(sample.time_ms);
  // The sample is dated to the start of its period, which may precede the power-up.
  const int64_t uptime_ms = static_cast<int32_t>(sample.time_ms + sample.counter_offset_ms);
  const bool has_restarted = uptime_ms < kHourMs && uptime_ms >= -kActionPeriod.count();
  power_up_ms_ = sample.time_ms - uptime_ms;
  for (size_t index = 0; index < sample.actuators.size() && has_restarted; ++index) {
    const auto is_own = [&](Start start) { return start.actuator_index == index; };
    const int reported_count = sample.actuators[index].starts_in_last_hour;
    // A count that is too high for the time since the power-up has been retained.
    if (reported_count >=
            std::ranges::count_if(get_starts(),
                                  [&](Start start) { return is_own(start) && !is_expiring(start); }) ||
        reported_count > 1 + uptime_ms / kMinPumpCycle.count()) {
      continue;
    }
    for (Start& start : get_starts()) {
      const int64_t start_ms = sample.time_ms - start.age_period_count * kPeriodMs;
      if (is_own(start) && start_ms <= power_up_ms_) {
        start.is_lost = 1;
        lost_mask_ |= 1U << index;
      }
    }
  }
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
  needs_writing_ = !write_state(disk) || needed_writing;
}

void StartStore::store_starts(Disk& disk, const Sample& sample) {
  advance_time(sample.time_ms);
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    match_count(index, sample.actuators[index].starts_in_last_hour + (commanded_mask_ >> index & 1));
  }
  commanded_mask_ = 0;
  if (needs_writing_) {
    needs_writing_ = !(write_state(disk) && disk.sync());
  }
}

bool StartStore::write_state(Disk& disk) const {
  Block block{};
  WireWriter{std::span(block).subspan<kChecksumSize>()}.write(state_);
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
  for (; start_count > 0 && state_.start_count < state_.starts.size(); --start_count) {
    state_.starts[state_.start_count++] = {0, actuator_index, 0};
    needs_writing_ = true;
  }
}

}  // namespace stormmesh
