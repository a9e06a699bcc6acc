// P3: decides which of a meter's readings are true. A rise counts only once it has lasted, so a blip in
// either direction is never logged.
//
// Fault model: a reading may be any value or none, briefly or for good. The count may wrap, be reset or be
// restored. It moves in steps of its resolution, and late by up to its refresh time.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "core/protocol/meter_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// Between the samples on both sides of the longest blip. A longer gap is an outage.
inline constexpr int64_t kMaxObservedGapMs = kMeterConfirmation.count() + kSamplePeriod.count();

struct MeterReading {
  int64_t time_ms = kNeverMs;
  int64_t reading_ml = 0;
};

struct ConfirmedReading {
  MeterReading reading;        // Beyond the meter's range if it has wrapped since the last one.
  bool is_continuous = false;  // Water explains the step from the last one. False for the first.
  // So does a lasting fall that water has made up for, behind missing samples or what passed for a blip.
  bool can_hide_fall = false;
  bool can_hide_wrap = false;  // So does a step that is larger by a whole range.
};

class MeterTracker {
 public:
  // `config` outlives the tracker.
  explicit MeterTracker(const MeterConfig& config) : config_(config) {}

  // Returns whether a healthy meter could have given `sample`. Call take_reading until it is empty next.
  bool add_sample(MeterReading sample);
  // For a count that the device has disowned: the next one to last starts anew, whatever its value.
  void restart_count() {
    pending_count_ = 0;
    is_continuous_ = false;
    needs_new_count_ = true;
  }
  // The oldest sample that has become certain.
  std::optional<ConfirmedReading> take_reading();

  const MeterConfig& get_config() const { return config_; }
  // The last one that take_reading has returned, within the meter's range.
  const MeterReading& get_confirmed() const { return confirmed_; }
  bool has_pending_samples() const { return pending_count_ > 0; }
  // Of the last sample that found no pending one, or discarded all.
  int64_t get_first_pending_ms() const { return first_pending_ms_; }
  bool has_pending_rise() const { return is_continuous_ && get_newest().reading_ml > confirmed_.reading_ml; }
  // False while the confirmed reading is a sentinel or out of range.
  bool has_count() const { return has_count_; }
  // Of the last sample that water could explain, or that confirmed a new count.
  int64_t get_last_continuous_ms() const { return last_continuous_ms_; }
  // Of the last sample that showed a plausible rise, confirmed or not.
  int64_t get_last_rise_ms() const { return last_rise_ms_; }

 private:
  static constexpr size_t kMaxPendingCount = kMeterConfirmation / kSamplePeriod + 1;
  static_assert(kMaxPendingCount <= 8);

  const MeterReading& get_newest() const {
    return pending_count_ > 0 ? pending_[pending_count_ - 1] : confirmed_;
  }
  void remove_oldest();
  bool is_plausible_step(const MeterReading& from, const MeterReading& to) const;
  bool continues_new_count(const MeterReading& sample) const;
  bool can_hide_fall(const MeterReading& sample, bool is_continued) const;
  bool can_hide_wrap(const MeterReading& sample) const;
  int64_t compute_recent_rise_ml(const MeterReading& newest) const;
  std::optional<MeterReading> continue_count(MeterReading sample) const;

  const MeterConfig& config_;
  MeterReading confirmed_;
  std::array<MeterReading, kMaxPendingCount> pending_;  // Oldest first. The readings never fall.
  int64_t last_rise_ms_ = kNeverMs;
  int64_t last_rise_ml_ = 0;
  int64_t last_continuous_ms_ = kNeverMs;
  int64_t first_pending_ms_ = kNeverMs;
  uint8_t pending_count_ = 0;
  uint8_t hidden_fall_bits_ = 0;  // `can_hide_fall` for each of `pending_`.
  uint8_t hidden_wrap_bits_ = 0;  // The same for `can_hide_wrap`.
  bool has_count_ : 1 = true;
  bool needs_new_count_ : 1 = true;
  bool is_continuous_ : 1 = false;  // `pending_` continues `confirmed_`. Otherwise it may start a new count.
};

}  // namespace stormmesh
