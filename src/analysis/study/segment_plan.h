// Which segments a study needs. Where two disagree at their cut, they are joined: the later one runs again,
// from the whole state that the earlier one ended with.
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

// The tolerance of both policies if the user sets none.
double choose_cut_tolerance_percent(const City& city);

// If the fraction of `tolerance` is 0, every segment runs once, after the one before it. The final plan
// does not depend on the order in which `results` arrive.
SegmentPlan plan_segments(Policy policy, std::span<const int64_t> cut_times_ms, const SegmentResults& results,
                          CutTolerance tolerance);

}  // namespace stormmesh
