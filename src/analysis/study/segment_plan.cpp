#include "analysis/study/segment_plan.h"

#include <algorithm>
#include <cmath>

#include "model/city/cross_section.h"

namespace stormmesh {
namespace {

constexpr double kMinToleranceMl = 1e6;

struct PlanEntry {
  Segment segment;
  const SegmentResult* result = nullptr;  // Null while that, or the segment's source, is unknown.
  bool is_new = true;                     // It has not been looked up.
};

enum class CutStatus : uint8_t { kGood, kBad, kUnknown };

CutStatus check_cut(const PlanEntry& earlier_entry, const PlanEntry& later_entry, CutTolerance tolerance) {
  if (earlier_entry.result == nullptr || later_entry.result == nullptr) {
    return CutStatus::kUnknown;
  }
  const SegmentResult& earlier = *earlier_entry.result;
  const SegmentResult& later = *later_entry.result;
  const double tolerance_ml = std::max(
      kMinToleranceMl,
      tolerance.pump_phase_ml + tolerance.inflow_fraction * static_cast<double>(later.first_storm_inflow_ml));
  bool is_near = static_cast<double>(std::abs(compute_mismatch_ml(earlier, later))) <= tolerance_ml;
  for (size_t index = 0; const float setting : earlier.final_state.ruled_settings) {
    is_near &= std::abs(setting - later.initial_state.ruled_settings.at(index)) <=
               earlier.final_state.setting_tolerances.at(index);
    ++index;
  }
  // Joining the same two segments again would change nothing.
  const bool is_joined = later_entry.segment.source_name == earlier_entry.segment.format_name();
  return is_near || is_joined ? CutStatus::kGood : CutStatus::kBad;
}

// A segment of some days forgets most of its initial water, so its end hardly moves when it runs again. The
// first round therefore joins all bad cuts at once. A later one waits for a predecessor that is about to
// change, so that a network with a long memory is not simulated over and over.
std::vector<PlanEntry> join_bad_cuts(const std::vector<PlanEntry>& entries, CutTolerance tolerance,
                                     bool is_first_round) {
  std::vector<PlanEntry> joined = entries;
  CutStatus previous_status = CutStatus::kGood;
  for (size_t index = 1; index < entries.size(); ++index) {
    const CutStatus status = check_cut(entries[index - 1], entries[index], tolerance);
    PlanEntry& entry = joined[index];
    if (status == CutStatus::kBad && (is_first_round || previous_status == CutStatus::kGood)) {
      entry.segment.source_name = entries[index - 1].segment.format_name();
      entry = {entry.segment};
    } else if (status == CutStatus::kUnknown ||
               (status == CutStatus::kBad && previous_status == CutStatus::kUnknown)) {
      entry.result = nullptr;
    }
    previous_status = status;
  }
  return joined;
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
  for (int round = 0; std::ranges::any_of(entries, &PlanEntry::is_new); ++round) {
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
    entries = join_bad_cuts(entries, tolerance, round == 0);
  }
  std::ranges::transform(entries, std::back_inserter(plan.segments), &PlanEntry::segment);
  return plan;
}

}  // namespace stormmesh
