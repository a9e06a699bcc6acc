// Turns the count of a tipping bucket into the level that its site publishes: the intensity of about the last
// minute.
#pragma once

#include <cstdint>

#include "core/protocol/rain_map.h"
#include "core/protocol/site_io.h"

namespace stormmesh {

class RainIntensity {
 public:
  // For every sample. Returns kUnknownRain for a dead gauge, and in the first minute of its readings.
  RainLevel update_level(const Sample& sample);

 private:
  int64_t measure_step_um(int64_t reading_um);

  int64_t last_reading_ms_ = kNeverMs;
  int64_t rain_um_ = 0;
  int64_t before_fall_um_ = kNoRainReading;  // The highest reading since the last rise, once it has fallen.
  float age_s_ = 0;                          // Of the readings without a gap.
  float dry_time_s_ = 0;                     // Since the last tip, or else the boot.
  float intensity_mm_per_h_ = 0;
  bool has_tipped_ = false;  // Since the boot.
};

}  // namespace stormmesh
