// P1: a copy on the site's disk of each pump's starts in the last hour, whoever caused them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/platform.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class StartStore {
 public:
  // For the first `sample` of a boot. Finds the starts that its I/O module may have lost.
  void read_starts(Disk& disk, const Sample& sample);
  // Those in the hour up to `time_ms`.
  int count_lost_starts(uint8_t actuator_index, int64_t time_ms) const;
  // When the I/O module powered up, or kNeverMs if that was over an hour before the boot.
  int64_t get_power_up_ms() const { return power_up_ms_; }
  // Adds a start that is about to be commanded on `sample`. The sync of the command's record makes it
  // durable.
  void write_commanded_start(Disk& disk, const Sample& sample, uint8_t actuator_index);
  // Follows the counts in `sample`, and writes only after a start or a step of the module's counter. After a
  // failure the next call tries again.
  void store_starts(Disk& disk, const Sample& sample);

 private:
  // Stored as it is.
  struct Start {
    uint16_t age_period_count : 12;  // Sample periods before State::time_ms.
    uint16_t actuator_index : 3;
    uint16_t is_lost : 1;  // The I/O module does not count it.
  };

  struct State {
    int64_t time_ms = 0;
    uint16_t start_count = 0;
    std::array<Start, 55> starts{};  // Oldest first.
  };

  std::span<Start> get_starts() { return std::span(state_.starts).first(state_.start_count); }
  // Returns the Sample::counter_offset_ms of the stored state, if the disk has one.
  std::optional<uint32_t> read_state(Disk& disk);
  bool write_state(Disk& disk, const Sample& sample) const;
  int count_reported_starts(uint8_t actuator_index);
  void mark_earlier_losses(uint8_t actuator_index, ActuatorReading reading, int64_t last_seen_ms);
  bool reserve_start(uint8_t actuator_index);
  void advance_time(int64_t time_ms);
  static bool is_expiring(Start start);
  void erase_start(size_t position);
  void match_count(uint8_t actuator_index, int start_count);

  State state_;
  int64_t power_up_ms_ = kNeverMs;
  uint32_t counter_offset_ms_ = 0;   // Sample::counter_offset_ms after its last step.
  ActuatorMask commanded_mask_ = 0;  // Pumps with a start that the current sample does not count yet.
  bool needs_writing_ = false;
};

}  // namespace stormmesh
