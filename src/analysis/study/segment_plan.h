// Which segments a study needs. Segments that disagree at their cut are merged and run again.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "analysis/study/segment.h"

namespace stormmesh {

using SegmentResults = std::map<Segment, SegmentResult>;

struct SegmentPlan {
  std::vector<Segment> missing_segments;  // Those that are known to be needed, and have no result.
  std::vector<Segment> segments;          // If none is missing, these cover the record and agree at each cut.
};

// The water that the cut between two segments adds to the network.
inline int64_t compute_mismatch_ml(const SegmentResult& earlier, const SegmentResult& later) {
  return later.initial_state.storage_ml - earlier.final_state.storage_ml;
}

// A cut may have a mismatch of `tolerance_fraction` of the inflow of the storm after it. The final plan does
// not depend on the order in which `results` arrive.
SegmentPlan plan_segments(Policy policy, std::span<const int64_t> cut_times_ms, const SegmentResults& results,
                          double tolerance_fraction);

}  // namespace stormmesh
