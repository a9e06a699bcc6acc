// The rain gauges at the sites. A reading is a pure function of the seed, the faults and the rain up to its
// time, so a checkpoint holds nothing of them.
#pragma once

#include <cstdint>
#include <vector>

#include "core/protocol/site_io.h"
#include "model/city/city.h"
#include "model/plant/rain_record.h"
#include "model/plant/site_order.h"

namespace stormmesh {

class TippingBuckets {
 public:
  TippingBuckets(const City& city, const SiteOrder& order);

  // Sample::rain_um of the site at `position`.
  int64_t read_um(uint32_t position, int64_t time_ms) const {
    const uint32_t bucket = bucket_by_position_[position];
    return bucket == kNoIndex ? kNoRainReading : read_bucket_um(buckets_[bucket], time_ms);
  }

 private:
  // The true rain at one of the model's gauges.
  struct RainCurve {
    std::vector<RainInterval> intervals;
    std::vector<double> start_depths_mm;  // By interval: the depth that fell before it.

    double compute_depth_mm(int64_t time_ms) const;
  };

  // The time from one change of a bucket's faults to the next.
  struct FaultSpan {
    int64_t start_ms = 0;
    double factor = 1;  // The bucket collects `offset_mm` plus this many times the true cumulative rain.
    double offset_mm = 0;
    bool is_dead = false;
  };

  struct Bucket {
    uint32_t gauge;
    std::vector<FaultSpan> spans;  // The first starts at 0.
  };

  static std::vector<FaultSpan> list_fault_spans(const Scenario& scenario, SiteIndex site,
                                                 const RainCurve& curve, double initial_fill_mm);
  int64_t read_bucket_um(const Bucket& bucket, int64_t time_ms) const;

  int64_t tip_um_;
  std::vector<RainCurve> curves_;  // By the model's gauge.
  std::vector<Bucket> buckets_;
  std::vector<uint32_t> bucket_by_position_;
};

}  // namespace stormmesh
