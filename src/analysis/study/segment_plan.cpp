#include "analysis/study/segment_plan.h"

#include <algorithm>

#include "model/city/unit_conversions.h"
#include "model/plant/native/time_step.h"

namespace stormmesh {
namespace {

// The limit on harm of a storm's river spill.
constexpr double kDefaultTolerancePercent = 0.5;
// Of estimate_serial_cost(). One core simulates this under `mesh` in one or two minutes.
constexpr double kMaxSerialCost = 100'000;

// In days of one link at the longest step. The weights are rough ratios of Lindmere and of towns of 20 links.
double estimate_serial_cost(const City& city) {
  constexpr double kLongestStepMs = 2500;
  constexpr double kSiteCost = 4;
  constexpr double kFixedCost = 200;
  const Model& model = city.model;
  const auto step_ms = static_cast<double>(native::choose_step_ms(city, native::Sections(model)));
  return (static_cast<double>(model.links.size()) * kLongestStepMs / step_ms +
          static_cast<double>(model.subcatchments.size()) +
          kSiteCost * static_cast<double>(city.sites.size()) + kFixedCost) *
         model.options.duration_s / kSecondsPerDay;
}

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

// Any tolerance loses the phase of a cycle, which can decide a small spill, so a cheap record runs in
// sequence. Both policies have one tolerance, or the error of the cuts would count as the effect of control.
double choose_cut_tolerance_percent(const City& city) {
  const Model& model = city.model;
  // No CutState has the surface and the soil that receive an outfall's water.
  const bool has_routed_outfall = std::ranges::any_of(
      model.nodes, [](const Node& node) { return node.outfall.route_to_subcatchment != kNoIndex; });
  return has_routed_outfall || estimate_serial_cost(city) <= kMaxSerialCost ? 0 : kDefaultTolerancePercent;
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
