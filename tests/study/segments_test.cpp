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
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::Pair;

constexpr int64_t kM3Ml = 1'000'000;
constexpr CutTolerance kTolerance{.fraction = 0.004, .pump_phase_ml = 6 * kM3Ml};
constexpr std::array<int64_t, 6> kCutTimesMs{
    0, kSegmentHourMs, 2 * kSegmentHourMs, 3 * kSegmentHourMs, 4 * kSegmentHourMs, 5 * kSegmentHourMs};

Segment make_segment(int64_t start_h, int64_t end_h) {
  return {Policy::kMesh, start_h * kSegmentHourMs, end_h * kSegmentHourMs};
}

// It starts empty, and its first storm allows a mismatch of 10 m3.
SegmentResult make_result(int64_t final_storage_m3) {
  return {.final_state = {final_storage_m3 * kM3Ml}, .first_day_inflow_ml = 1000 * kM3Ml};
}

SegmentPlan plan_mesh(const SegmentResults& results) {
  return plan_segments(Policy::kMesh, kCutTimesMs, results, kTolerance);
}

TEST(SegmentPlan, RunsASegmentAgainAsSoonAsItsCutIsKnownToFail) {
  const SegmentResults results{{make_segment(0, 1), make_result(10)},
                               {make_segment(1, 2), make_result(11)},
                               {make_segment(2, 3), make_result(0)}};
  Segment continued = make_segment(2, 3);
  continued.source_name = make_segment(1, 2).format_name();
  EXPECT_THAT(plan_mesh(results).missing_segments,
              ElementsAre(make_segment(3, 4), make_segment(4, 5), continued));
}

TEST(SegmentPlan, AGateThatARuleHasLatchedJoinsTheCut) {
  SegmentResults results;
  for (int64_t start_h = 0; start_h < 5; ++start_h) {
    SegmentResult& result = results[make_segment(start_h, start_h + 1)] = make_result(0);
    result.initial_state.settings = {1};
    result.final_state.settings = {start_h == 3 ? 0 : 0.9F};
    result.final_state.setting_tolerances = {0.25F};
  }
  EXPECT_THAT(plan_mesh(results).missing_segments,
              ElementsAre(Field(&Segment::source_name, make_segment(3, 4).format_name())));
}

TEST(SegmentPlan, TheOrderOfResultsChangesNeitherThePlanNorTheWork) {
  // The storm of the first segment fills a tank for good, so each later one runs twice.
  const auto simulate_segment = [](const Segment& segment, const SegmentResults& results) {
    SegmentResult result = make_result(segment.start_ms == 0 ? 50 : 0);
    for (const auto& [source, source_result] : results) {
      if (source.format_name() == segment.source_name) {
        result.initial_state = result.final_state = source_result.final_state;
      }
    }
    return result;
  };
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 generator(seed);
    SegmentResults results;
    SegmentPlan plan = plan_mesh(results);
    for (; !plan.missing_segments.empty(); plan = plan_mesh(results)) {
      const Segment segment = plan.missing_segments[generator() % plan.missing_segments.size()];
      results[segment] = simulate_segment(segment, results);
    }
    EXPECT_EQ(results.at(plan.segments.back()).final_state.storage_ml, 50 * kM3Ml);
    EXPECT_EQ(results.size(), 5 + 4);
  }
}

TEST(SegmentPlan, WithoutAToleranceEachSegmentRunsOnceAfterItsPredecessor) {
  SegmentResults results;
  std::string source_name;
  for (int64_t start_h = 0; start_h < 5; ++start_h) {
    Segment segment = make_segment(start_h, start_h + 1);
    segment.source_name = std::exchange(source_name, "");
    EXPECT_THAT(plan_segments(Policy::kMesh, kCutTimesMs, results, {}).missing_segments,
                ElementsAre(segment));
    results[segment] = make_result(0);
    source_name = segment.format_name();
  }
  EXPECT_THAT(plan_segments(Policy::kMesh, kCutTimesMs, results, {}).missing_segments, IsEmpty());
}

TEST(CutState, EachVolumeHasItsOwnTolerance) {
  // A wet well that cycles through 50 m3, a tank that ranged over 200 m3, and a lagoon that gained 3 m3.
  const CutState final_state{.volumes_l = {60'000, 100'000, 9'003'000},
                             .ranges_l = {80'000, 200'000, 3'000},
                             .cycle_volumes_l = {50'000, 0, 0}};
  const auto is_close = [&](std::vector<int64_t> volumes_l) {
    return are_states_close(final_state, {.volumes_l = std::move(volumes_l)}, 1'000'000 * kM3Ml, kTolerance);
  };
  EXPECT_TRUE(is_close({10'000, 99'500, 9'003'000}));
  EXPECT_FALSE(is_close({5'000, 100'000, 9'003'000}));
  EXPECT_FALSE(is_close({60'000, 97'000, 9'003'000}));
  EXPECT_FALSE(is_close({60'000, 100'000, 9'000'000}));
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
