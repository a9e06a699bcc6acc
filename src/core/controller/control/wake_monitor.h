// Finds a site's own causes to keep the mesh awake: rain at its gauge, and a level above that of dry weather.
// journal/rest-in-dry-weather.md has what each threshold costs in spill, and gains in rest.
#pragma once

#include <cstdint>

#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

// A relay has no pressure up to this depth.
float compute_relay_onset_m(const SiteConfig& config);
// No reading up to this depth is a cause. Infinite at a site whose level no actuator can lower.
float compute_wake_depth_m(const SiteConfig& config);

class LevelWakeMonitor {
 public:
  explicit LevelWakeMonitor(const SiteConfig& config) : wake_depth_m_(compute_wake_depth_m(config)) {}

  // Returns whether the level or a spill is a cause. `is_suspect` means that the reading cannot be trusted.
  bool check_level(const SiteConfig& config, const Sample& sample, bool is_suspect, bool is_spilling);
  // While false, check_level needs no reading up to get_wake_depth_m() that brings no spill.
  bool is_level_high() const { return is_high_ || spill_since_ms_ != INT64_MAX; }
  float get_wake_depth_m() const { return wake_depth_m_; }

 private:
  int64_t excess_since_ms_ = INT64_MAX;  // Above the dry range of a reach that pumps feed.
  int64_t spill_since_ms_ = INT64_MAX;
  float wake_depth_m_;
  bool is_high_ = false;
};

// A leaky bucket, so that dew and a drizzle which the sewer carries anyway wake nothing.
class RainWakeMonitor {
 public:
  // Returns whether the gauge has tipped since the last call, in rain that is a cause.
  bool check_rain(const Sample& sample);

 private:
  int64_t reading_ms_ = kNeverMs;
  int64_t reading_um_ = kNoRainReading;
  float bucket_um_ = 0;
};

}  // namespace stormmesh
