#include "core/protocol/site_hydraulics.h"

#include <gtest/gtest.h>

#include "control/test_tank.h"

namespace stormmesh::test {
namespace {

TEST(TableCursor, FollowsItsTableInAnyOrderAndExtrapolatesAboveIt) {
  const PoolTable table = tabulate_pool(1, 5, [](double x_m) { return x_m * x_m; });
  TableCursor cursor;
  Random random{1};
  for (int step = 0; step < 1000; ++step) {
    const auto x_m = static_cast<float>(random.draw_between(0, 5));
    ASSERT_NEAR(cursor.extrapolate(table, x_m), table.interpolate(x_m), 1e-4) << "x_m = " << x_m;
  }
  EXPECT_FLOAT_EQ(cursor.extrapolate(table, 7), 25 + 2 * 9.75F);
  EXPECT_FLOAT_EQ(cursor.get_slope(), 9.75F);
}

TEST(Rating, FollowsTheWeirEquationAtASmallHead) {
  const Rating rating = make_gate(RatingKind::kWeir).rating;
  for (const float head_m : {0.01F, 0.05F, 0.15F}) {
    EXPECT_NEAR(rating.compute_flow_m3s(1, head_m, 0), 1.84 * std::pow(head_m, 1.5), 1e-5) << head_m;
  }
}

TEST(Rating, PassesNothingWhenDryOrAgainstAHigherLevel) {
  for (const RatingKind kind : {RatingKind::kSideOrifice, RatingKind::kBottomOrifice, RatingKind::kWeir}) {
    const Rating rating = make_gate(kind).rating;
    EXPECT_GT(rating.compute_flow_m3s(1, 0.5F, 0), 0);
    EXPECT_EQ(rating.compute_flow_m3s(1, -0.01F, 0), 0);
    EXPECT_EQ(rating.compute_flow_m3s(1, 0.5F, 2.6F), 0);
  }
}

}  // namespace
}  // namespace stormmesh::test
