// P3: compares a site's level with the crest of its overflow.
#pragma once

#include <cstdint>

#include "core/protocol/meter_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

enum class CrestLevel : uint8_t {
  kUnknown,    // There has been no plausible level for longer than a blip.
  kBelow,      // The site cannot be spilling.
  kUncertain,  // That depends on the tide, or on which sill is the crest.
  kOver,       // It is at or over the crest, within the gauge's noise.
};

// What the site's level says of one meter's outfall.
struct LevelEvidence {
  int64_t overflow_start_ms = INT64_MAX;  // Water has been reaching the meter since then.
  int64_t crest_start_ms = INT64_MAX;     // It may have been.
  int64_t dry_start_ms = INT64_MAX;       // No water has reached it since then.
  int64_t missing_start_ms = INT64_MAX;   // No sample has had a level since then, for longer than a blip.
  CrestLevel level = CrestLevel::kUnknown;
  bool is_only_source = false;  // So kBelow rules a spill out.
};

class CrestMonitor {
 public:
  // `crest` outlives the monitor. `noise_m` is the gauge's standard deviation.
  CrestMonitor(const OverflowCrest& crest, float noise_m) : crest_(crest), noise_m_(noise_m) {}

  // `depth_m` is NaN if the reading is implausible. One that `is_stale` gives no level, and counts as missing
  // unless it is under the crest.
  void add_sample(int64_t time_ms, float depth_m, bool is_stale = false);

  const OverflowCrest& get_crest() const { return crest_; }
  // It changes once the samples on one side of a threshold lead by kMeterConfirmation.
  CrestLevel get_level() const;
  // Of the last plausible sample before the newest sample.
  int64_t get_previous_depth_ms() const { return previous_depth_ms_; }
  LevelEvidence get_evidence(int64_t time_ms) const;

 private:
  // A saturating counter of sample periods, which noise around the threshold does not make flap. A sample
  // also counts for the missing ones before it, since a meter's timeout runs on through those.
  struct Debouncer {
    uint8_t count : 7 = 0;
    uint8_t is_above : 1 = 0;

    void add_sample(bool is_sample_above, int64_t elapsed_ms);
  };

  const OverflowCrest& crest_;
  int64_t last_depth_ms_ = kNeverMs;
  int64_t previous_depth_ms_ = kNeverMs;
  int64_t overflow_start_ms_ = INT64_MAX;  // Of the head at which a meter must count.
  int64_t crest_start_ms_ = INT64_MAX;     // Of kUncertain or kOver.
  int64_t missing_start_ms_ = INT64_MAX;
  float noise_m_;
  uint16_t low_sample_count_ = 0;  // Consecutive levels below `no_spill_depth_m`. Saturates.
  uint8_t missing_count_ = 0;      // Consecutive samples without a level. Saturates.
  Debouncer lowest_crest_;
  Debouncer highest_crest_;
  bool has_level_ = false;
};

}  // namespace stormmesh
