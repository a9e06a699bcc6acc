#include "protocol/figures.h"

#include <gtest/gtest.h>

namespace stormmesh::test {
namespace {

struct Figure {
  Pressure pressure = 0;
  bool is_known = false;
  int age_s = 0;

  bool operator==(const Figure&) const = default;
};
using Figures = std::array<Figure, kPressureSlotCount>;

TEST(Figures, P1EachPressureKeepsTheAgeOfItsOwnSample) {
  Figures figures{};
  add_own_pressure(SiteRole::kInlet, Figure{10, true, 50}, figures);
  add_own_pressure(SiteRole::kOverflow, Figure{90, true, 40}, figures);
  add_own_pressure(SiteRole::kOverflow, Figure{20, true, 30}, figures);
  add_own_pressure(SiteRole::kOverflow, Figure{30, true, 20}, figures);
  add_own_pressure(SiteRole::kHolder, Figure{40, true, 10}, figures);
  add_own_pressure(SiteRole::kRelay, Figure{0, true, 0}, figures);
  EXPECT_EQ(figures, (Figures{{{40, true, 10}, {30, true, 20}, {90, true, 40}, {10, true, 50}}}));
}

TEST(Figures, P1ASurchargedRelayRaisesAPressureButNeverRenewsIt) {
  Figures figures{};
  add_own_pressure(SiteRole::kRelay, Figure{150, true, 0}, figures);
  EXPECT_FALSE(figures[kOwnerPressure].is_known);
  figures[kOwnerPressure] = {40, true, 30};
  add_own_pressure(SiteRole::kRelay, Figure{150, true, 0}, figures);
  EXPECT_EQ(figures[kOwnerPressure], (Figure{150, true, 30}));
}

TEST(Figures, SumsSaturateAndSurviveEncoding) {
  for (const BranchSums sums : {BranchSums{}, BranchSums{1234, -567}, BranchSums{kMaxRoomM3, kMaxFillRateLps},
                                BranchSums{1, -kMaxFillRateLps}}) {
    EXPECT_EQ(pack_branch_sums(sums) >> (8 * kBranchSumsSize), 0);
    EXPECT_EQ(unpack_branch_sums(pack_branch_sums(sums)), sums);
    const BranchSums doubled = add_branch_sums(sums, sums);
    EXPECT_EQ(unpack_branch_sums(pack_branch_sums(doubled)), doubled);
  }
  EXPECT_EQ(unpack_branch_sums(UINT64_MAX), (BranchSums{kMaxRoomM3, kMaxFillRateLps}));
}

}  // namespace
}  // namespace stormmesh::test
