#include "protocol/fields.h"

#include <gtest/gtest.h>

namespace stormmesh::test {
namespace {

struct Field {
  Pressure pressure = 0;
  bool is_known = false;
  int age_s = 0;

  bool operator==(const Field&) const = default;
};
using Fields = std::array<Field, kPressureSlotCount>;

TEST(Fields, P1EachPressureKeepsTheAgeOfItsOwnSample) {
  Fields fields{};
  add_own_pressure(SiteRole::kInlet, Field{10, true, 50}, fields);
  add_own_pressure(SiteRole::kOverflow, Field{90, true, 40}, fields);
  add_own_pressure(SiteRole::kOverflow, Field{20, true, 30}, fields);
  add_own_pressure(SiteRole::kOverflow, Field{30, true, 20}, fields);
  add_own_pressure(SiteRole::kHolder, Field{40, true, 10}, fields);
  add_own_pressure(SiteRole::kRelay, Field{0, true, 0}, fields);
  EXPECT_EQ(fields, (Fields{{{40, true, 10}, {30, true, 20}, {90, true, 40}, {10, true, 50}}}));
}

TEST(Fields, P1ASurchargedRelayRaisesAPressureButNeverRenewsIt) {
  Fields fields{};
  add_own_pressure(SiteRole::kRelay, Field{150, true, 0}, fields);
  EXPECT_FALSE(fields[kOwnerPressure].is_known);
  fields[kOwnerPressure] = {40, true, 30};
  add_own_pressure(SiteRole::kRelay, Field{150, true, 0}, fields);
  EXPECT_EQ(fields[kOwnerPressure], (Field{150, true, 30}));
}

TEST(Fields, SumsSaturateAndSurviveEncoding) {
  for (const BranchSums sums :
       {BranchSums{}, BranchSums{1234, -567}, BranchSums{kMaxFreeVolumeM3, kMaxFillRateLps},
        BranchSums{1, -kMaxFillRateLps}}) {
    EXPECT_EQ(pack_branch_sums(sums) >> (8 * kBranchSumsSize), 0);
    EXPECT_EQ(unpack_branch_sums(pack_branch_sums(sums)), sums);
    const BranchSums doubled = add_branch_sums(sums, sums);
    EXPECT_EQ(unpack_branch_sums(pack_branch_sums(doubled)), doubled);
  }
  EXPECT_EQ(unpack_branch_sums(UINT64_MAX), (BranchSums{kMaxFreeVolumeM3, kMaxFillRateLps}));
}

}  // namespace
}  // namespace stormmesh::test
