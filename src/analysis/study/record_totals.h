// Joins the segments of one policy into the results of the whole record.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "analysis/study/segment_plan.h"
#include "model/plant/storm_periods.h"
#include "simulation/harness/result_tables.h"

namespace stormmesh {

// The water that cuts add or remove. Each segment balances by itself; this is no part of that balance.
struct CutMismatch {
  int64_t cut_count = 0;
  int64_t joined_count = 0;  // Of the cuts whose later segment started from an earlier one's water.
  int64_t net_ml = 0;
  int64_t absolute_ml = 0;
  int64_t largest_ml = 0;  // In magnitude.
};

struct RecordTotals {
  // With the keys of summary.json that a verdict reads. Its water has `cut_mismatch_ml`, and no
  // `imbalance_ml`.
  nlohmann::json summary;
  std::vector<AnnualSpill> annual_spills;
  std::map<uint32_t, std::vector<int64_t>> event_volumes_ml;  // By outfall node: each spill event's.
  std::map<uint32_t, int64_t> start_counts;                   // By actuator link.
  CutMismatch mismatch;
  int64_t max_segment_imbalance_ml = 0;  // In magnitude.
  // Each of P1 to P4 has its `verdict`, `checked_count` and `violation_count`, and the `segments` where it
  // failed.
  nlohmann::json promises;
};

// `segments` ascend and cover the record, whose storms are `periods`.
RecordTotals join_segments(const City& city, std::span<const StormPeriod> periods,
                           std::span<const Segment> segments, const SegmentResults& results);

}  // namespace stormmesh
