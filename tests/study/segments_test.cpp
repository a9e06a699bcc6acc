#include <gmock/gmock.h>

#include <algorithm>
#include <random>

#include "analysis/study/equivalent_tanks.h"
#include "analysis/study/hydrology_pass.h"
#include "analysis/study/record_cuts.h"
#include "analysis/study/segment_plan.h"
#include "platform/support/serialiser.h"

namespace stormmesh {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr int64_t kM3Ml = 1'000'000;
constexpr CutTolerance kTolerance{.inflow_fraction = 0.004, .pump_phase_ml = 6 * kM3Ml};
constexpr std::array<int64_t, 6> kCutTimesMs{0, 1, 2, 3, 4, 5};

Segment make_segment(int64_t start_ms, int64_t end_ms) { return {Policy::kMesh, start_ms, end_ms}; }

// It starts empty, and its first storm allows a mismatch of 10 m3.
SegmentResult make_result(int64_t final_storage_m3) {
  return {.final_state = {final_storage_m3 * kM3Ml}, .first_storm_inflow_ml = 1000 * kM3Ml};
}

SegmentPlan plan_mesh(const SegmentResults& results) {
  return plan_segments(Policy::kMesh, kCutTimesMs, results, kTolerance);
}

TEST(SegmentPlan, MergesOnlyOnceTheExtentOfTheMergedSegmentIsKnown) {
  SegmentResults results{{make_segment(0, 1), make_result(10)},
                         {make_segment(1, 2), make_result(11)},
                         {make_segment(2, 3), make_result(0)}};
  EXPECT_THAT(plan_mesh(results).missing_segments, ElementsAre(make_segment(3, 4), make_segment(4, 5)));
  results[make_segment(3, 4)] = make_result(0);
  EXPECT_THAT(plan_mesh(results).missing_segments, ElementsAre(make_segment(4, 5), make_segment(1, 3)));
}

TEST(SegmentPlan, AGateThatARuleHasLatchedRemovesTheCut) {
  SegmentResults results;
  for (int64_t start_ms = 0; start_ms < 5; ++start_ms) {
    SegmentResult& result = results[make_segment(start_ms, start_ms + 1)] = make_result(0);
    result.initial_state.ruled_settings = {1};
    result.final_state.ruled_settings = {start_ms == 3 ? 0 : 0.9F};
  }
  EXPECT_THAT(plan_mesh(results).missing_segments, ElementsAre(make_segment(3, 5)));
}

TEST(SegmentPlan, TheOrderOfResultsChangesNeitherThePlanNorTheWork) {
  // The merged segment from 1 to 3 ends fuller than its last part did, so it merges again.
  const auto simulate_segment = [](const Segment& segment) {
    return make_result(segment == make_segment(1, 2) || segment == make_segment(1, 3) ? 50 : 0);
  };
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 generator(seed);
    SegmentResults results;
    for (SegmentPlan plan = plan_mesh(results); !plan.missing_segments.empty(); plan = plan_mesh(results)) {
      const Segment segment = plan.missing_segments[generator() % plan.missing_segments.size()];
      results[segment] = simulate_segment(segment);
    }
    EXPECT_THAT(plan_mesh(results).segments,
                ElementsAre(make_segment(0, 1), make_segment(1, 4), make_segment(4, 5)));
    EXPECT_EQ(results.size(), 7);
  }
}

TEST(HydrologyPass, ThreadsChangeNoFlowInTheStormAfterACut) {
  City city = load_city(STORMMESH_SOURCE_DIRECTORY "/examples/lindmere/cells.toml");
  city.model.options.start_unix_s -= 2 * 3600;  // A month ends in the storm.
  city.model.climate.conductivity_factors[5] = 0.1;
  const auto compute_flows_m3s = [&](size_t thread_count) {
    const std::vector<std::byte> state =
        HydrologyPass(city, thread_count).advance_to_cut(15 * kSegmentHourMs);
    BinaryReader reader(state);
    native::LateralInflows inflows(city.model);
    inflows.transfer_state(reader);
    inflows.begin_interval(3 * kSegmentHourMs);
    return std::vector(inflows.get_steady_flows_m3s().begin(), inflows.get_steady_flows_m3s().end());
  };
  const std::vector<float> flows_m3s = compute_flows_m3s(1);
  EXPECT_GT(std::ranges::max(flows_m3s), 0.01);
  EXPECT_EQ(compute_flows_m3s(3), flows_m3s);
}

TEST(EquivalentTanks, TakeTheVolumeThatFillsMostOftenFirst) {
  const std::map<uint32_t, std::vector<int64_t>> events_ml{{1, {1000}}, {2, {10, 100, 30}}};
  EXPECT_THAT(size_equivalent_tanks(events_ml, 30), ElementsAre(Pair(2, 10)));
  EXPECT_THAT(size_equivalent_tanks(events_ml, 60), ElementsAre(Pair(2, 25)));
  EXPECT_THAT(size_equivalent_tanks(events_ml, 170), ElementsAre(Pair(1, 100), Pair(2, 30)));
  EXPECT_THAT(size_equivalent_tanks(events_ml, 1140), ElementsAre(Pair(1, 1000), Pair(2, 100)));
  EXPECT_THAT(size_equivalent_tanks(events_ml, -5), IsEmpty());
}

}  // namespace
}  // namespace stormmesh
