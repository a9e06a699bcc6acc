#include "core/protocol/command_basis.h"

#include <gtest/gtest.h>

#include <cmath>

namespace stormmesh {
namespace {

CommandBasis repack_basis(const CommandBasis& basis) {
  return unpack_command_basis(pack_command_basis(basis)).value();
}

TEST(CommandBasisTest, KeepsEachFieldToItsResolution) {
  for (const uint32_t allocation_mlps : {0U, 149U, 102'349U, 102'351U, 1'234'567U, 99'999'999U}) {
    const CommandBasis basis = repack_basis({3.216F, 255, 17, allocation_mlps});
    EXPECT_FLOAT_EQ(basis.depth_m, 3.22F);
    EXPECT_EQ(basis.own_pressure, 255);
    EXPECT_EQ(basis.downstream_pressure, 17);
    EXPECT_NEAR(basis.allocation_mlps, allocation_mlps, 50 + 0.006 * allocation_mlps);
  }
}

TEST(CommandBasisTest, SaturatesValuesOutOfRange) {
  EXPECT_EQ(repack_basis({.allocation_mlps = UINT32_MAX}).allocation_mlps, 102'300'000U);
  EXPECT_EQ(repack_basis({.depth_m = INFINITY}).depth_m, 160);
  EXPECT_EQ(repack_basis({.depth_m = -1}).depth_m, 0);
  EXPECT_EQ(repack_basis({.depth_m = NAN}).depth_m, 0);
}

TEST(CommandBasisTest, KeepsEveryCauseBesideSaturatedFields) {
  for (uint8_t cause = 0; cause < 64; ++cause) {
    const CommandBasis basis = repack_basis({INFINITY, 255, 255, UINT32_MAX, MoveCause{cause}});
    EXPECT_EQ(basis.cause, MoveCause{cause});
    EXPECT_EQ(basis.depth_m, 160);
  }
}

TEST(CommandBasisTest, AReleasedRecordHasNoCause) {
  const CommandBasis basis = unpack_command_basis(int64_t{16'001} << 28 | 0xFFF'FFFF).value();
  EXPECT_EQ(basis.cause, MoveCause::kNotLogged);
  EXPECT_EQ(basis.depth_m, 160);
}

TEST(CommandBasisTest, AnAllZeroBasisDiffersFromNone) {
  EXPECT_TRUE(unpack_command_basis(pack_command_basis({})));
  EXPECT_FALSE(unpack_command_basis(0));
}

}  // namespace
}  // namespace stormmesh
