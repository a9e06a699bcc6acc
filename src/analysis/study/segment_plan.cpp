#include "analysis/study/segment_plan.h"

#include <algorithm>
#include <cmath>

#include "model/city/cross_section.h"

namespace stormmesh {
namespace {

constexpr double kMinToleranceMl = 1e6;
// A rule that modulates a gate leaves it a little apart in any two runs; one that has latched, far apart.
constexpr float kMaxSettingDifference = 0.25F;

struct PlanEntry {
  Segment segment;
  const SegmentResult* result = nullptr;
  bool is_new = true;  // It has not been looked up.
};

bool is_within_tolerance(const SegmentResult& earlier, const SegmentResult& later, CutTolerance tolerance) {
  return static_cast<double>(std::abs(compute_mismatch_ml(earlier, later))) <=
             std::max(kMinToleranceMl,
                      tolerance.pump_phase_ml +
                          tolerance.inflow_fraction * static_cast<double>(later.first_storm_inflow_ml)) &&
         std::ranges::equal(
             earlier.final_state.ruled_settings, later.initial_state.ruled_settings,
             [](float first, float second) { return std::abs(first - second) <= kMaxSettingDifference; });
}

// Joins the entries at each cut that is not known to be good. If one of them has no result, the extent of the
// merged segment is unknown as yet, and the joined entry only holds its position.
std::vector<PlanEntry> merge_entries(const std::vector<PlanEntry>& entries, CutTolerance tolerance) {
  std::vector<PlanEntry> merged{entries.front()};
  for (size_t index = 1; index < entries.size(); ++index) {
    const SegmentResult* earlier = entries[index - 1].result;
    const SegmentResult* later = entries[index].result;
    if (earlier != nullptr && later != nullptr && is_within_tolerance(*earlier, *later, tolerance)) {
      merged.push_back(entries[index]);
      continue;
    }
    PlanEntry& last = merged.back();
    last.segment.end_ms = entries[index].segment.end_ms;
    last.is_new = (last.is_new || last.result != nullptr) && later != nullptr;
    last.result = nullptr;
  }
  return merged;
}

}  // namespace

double compute_pump_phase_ml(const Model& model) {
  std::map<uint32_t, const Pump*> duty_pumps;  // By well: the pump that starts first.
  for (const Link& link : model.links) {
    if (link.kind == LinkKind::kPump && link.pump.startup_depth_m > 0 &&
        model.nodes[link.from_node].kind == NodeKind::kStorage) {
      const Pump*& pump = duty_pumps[link.from_node];
      pump = pump == nullptr || link.pump.startup_depth_m < pump->startup_depth_m ? &link.pump : pump;
    }
  }
  double phase_m3 = 0;
  for (const auto& [node, pump] : duty_pumps) {
    phase_m3 =
        std::hypot(phase_m3, get_storage_volume_m3(model, model.nodes[node], pump->startup_depth_m) -
                                 get_storage_volume_m3(model, model.nodes[node], pump->shutoff_depth_m));
  }
  return 1e6 * phase_m3;
}

SegmentPlan plan_segments(Policy policy, std::span<const int64_t> cut_times_ms, const SegmentResults& results,
                          CutTolerance tolerance) {
  std::vector<PlanEntry> entries;
  for (size_t index = 1; index < cut_times_ms.size(); ++index) {
    entries.push_back({{policy, cut_times_ms[index - 1], cut_times_ms[index]}});
  }
  SegmentPlan plan;
  while (std::ranges::any_of(entries, &PlanEntry::is_new)) {
    for (PlanEntry& entry : entries) {
      if (!std::exchange(entry.is_new, false)) {
        continue;
      }
      if (const auto result = results.find(entry.segment); result != results.end()) {
        entry.result = &result->second;
      } else {
        plan.missing_segments.push_back(entry.segment);
      }
    }
    entries = merge_entries(entries, tolerance);
  }
  std::ranges::transform(entries, std::back_inserter(plan.segments), &PlanEntry::segment);
  return plan;
}

}  // namespace stormmesh
