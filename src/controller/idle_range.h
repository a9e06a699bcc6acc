#pragma once

#include <cstdint>

#include "protocol/site_io.h"

namespace stormmesh {

// The samples on which no part of a controller would act. Most samples of a site without actuators are
// such, and testing them here spares a field unit's battery and a simulator's cache.
struct IdleRange {
  int64_t end_ms = kNeverMs;
  int64_t total_ml = 0;  // Of all totalisers.
  float low_m = 0;       // Both are excluded.
  float high_m = 0;

  bool contains(const Sample& sample) const {
    return sample.time_ms < end_ms && sample.depth_m > low_m && sample.depth_m < high_m && !sample.is_final &&
           sum_totalisers_ml(sample) == total_ml;
  }

  void cancel() { end_ms = kNeverMs; }
};

}  // namespace stormmesh
