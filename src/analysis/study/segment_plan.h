// Which segments a study needs. Where two disagree at their cut, they are joined: the later one runs again,
// from the water and the settings that the earlier one ended with.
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

// A cut may have a mismatch of the sum of these two.
struct CutTolerance {
  double inflow_fraction = 0;  // Of the storm after it.
  double pump_phase_ml = 0;
};

// Pumps cycle for ever, so two runs differ by the phase of each wet well, and no further run would remove
// that. The phases are independent: this is the root of the sum of the squares of the wells' cycle volumes.
double compute_pump_phase_ml(const Model& model);

// The final plan does not depend on the order in which `results` arrive.
SegmentPlan plan_segments(Policy policy, std::span<const int64_t> cut_times_ms, const SegmentResults& results,
                          CutTolerance tolerance);

}  // namespace stormmesh
