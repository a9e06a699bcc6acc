#include "analysis/study/segment_plan.h"

#include <algorithm>

#include "model/city/unit_conversions.h"

namespace stormmesh {
namespace {

// The limit on harm of a storm's river spill.
constexpr double kDefaultTolerancePercent = 0.5;
// Under `passive`, one core simulates this product of a model's links and subcatchments and of its days in
// about a minute.
constexpr double kMaxSerialAssetDays = 200'000;

struct PlanEntry {
  Segment segment;
  const SegmentResult* result = nullptr;  // Null while that, or the segment's source, is unknown.
  bool is_new = true;                     // It has not been looked up.
};

enum class CutStatus : uint8_t { kGood, kBad, kUnknown };

class CutChecker {
 public:
  explicit CutChecker(CutTolerance tolerance) : tolerance_(tolerance) {}

  CutStatus check_cut(const PlanEntry& earlier, const PlanEntry& later) {
    if (earlier.result == nullptr || later.result == nullptr) {
      return CutStatus::kUnknown;
    }
    const auto [entry, is_new] = statuses_.try_emplace({earlier.result, later.result}, CutStatus::kGood);
    // Joining the same two segments again would change nothing.
    if (is_new && later.segment.source_name != earlier.segment.format_name() &&
        !are_states_close(earlier.result->final_state, later.result->initial_state,
                          later.result->first_day_inflow_ml, tolerance_)) {
      entry->second = CutStatus::kBad;
    }
    return entry->second;
  }

 private:
  CutTolerance tolerance_;
  // Every round asks for every cut, and a check reads each node.
  std::map<std::pair<const SegmentResult*, const SegmentResult*>, CutStatus> statuses_;
};

// A segment of some days forgets most of its initial water, so its end hardly moves when it runs again. The
// first round therefore joins all bad cuts at once. A later one waits for a predecessor that is about to
// change, so that a network with a long memory is not simulated over and over.
std::vector<PlanEntry> join_bad_cuts(const std::vector<PlanEntry>& entries, CutChecker& checker,
                                     bool is_first_round) {
  std::vector<PlanEntry> joined = entries;
  CutStatus previous_status = CutStatus::kGood;
  for (size_t index = 1; index < entries.size(); ++index) {
    const CutStatus status = checker.check_cut(entries[index - 1], entries[index]);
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

SegmentPlan plan_serial_segments(Policy policy, std::span<const int64_t> cut_times_ms,
                                 const SegmentResults& results) {
  SegmentPlan plan;
  for (size_t index = 1; index < cut_times_ms.size() && plan.missing_segments.empty(); ++index) {
    plan.segments.push_back({.policy = policy,
                             .start_ms = cut_times_ms[index - 1],
                             .end_ms = cut_times_ms[index],
                             .source_name = index > 1 ? plan.segments.back().format_name() : ""});
    if (!results.contains(plan.segments.back())) {
      plan.missing_segments.push_back(plan.segments.back());
    }
  }
  return plan;
}

}  // namespace

// Any tolerance loses the phase of the pumps, which can decide a small spill. `passive` has no other scatter,
// so it is exact wherever that costs little.
double choose_cut_tolerance_percent(const Model& model, Policy policy) {
  const double asset_days = static_cast<double>(model.links.size() + model.subcatchments.size()) *
                            model.options.duration_s / kSecondsPerDay;
  // No CutState has the surface and the soil that receive an outfall's water.
  const bool has_routed_outfall = std::ranges::any_of(
      model.nodes, [](const Node& node) { return node.outfall.route_to_subcatchment != kNoIndex; });
  return has_routed_outfall || (policy == Policy::kPassive && asset_days <= kMaxSerialAssetDays)
             ? 0
             : kDefaultTolerancePercent;
}

SegmentPlan plan_segments(Policy policy, std::span<const int64_t> cut_times_ms, const SegmentResults& results,
                          CutTolerance tolerance) {
  if (tolerance.fraction == 0) {
    return plan_serial_segments(policy, cut_times_ms, results);
  }
  CutChecker checker(tolerance);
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
    entries = join_bad_cuts(entries, checker, round == 0);
  }
  std::ranges::transform(entries, std::back_inserter(plan.segments), &PlanEntry::segment);
  return plan;
}

}  // namespace stormmesh
