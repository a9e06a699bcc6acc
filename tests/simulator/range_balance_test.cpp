#include "simulator/range_balance.h"

#include <gmock/gmock.h>

namespace stormmesh {
namespace {

using testing::ElementsAre;

TEST(RangeBalance, KeepsBalancedRanges) {
  EXPECT_THAT(balance_ranges({{{10, 1}, {50, 1}, {60, 1}}}), ElementsAre(10, 50, 60));
}

TEST(RangeBalance, MovesHalfwayTowardEqualCosts) {
  EXPECT_THAT(balance_ranges({{{120, 3}, {240, 1}}}), ElementsAre(100, 240));
}

TEST(RangeBalance, CoversEverythingInOrderWithEmptyRangesAndZeroCosts) {
  EXPECT_THAT(balance_ranges({{{0, 0}, {8, 0}, {8, 0}}}), ElementsAre(0, 4, 8));
  EXPECT_THAT(balance_ranges({{{0, 9}, {8, 0}, {9, 0}}}), ElementsAre(0, 4, 9));
}

}  // namespace
}  // namespace stormmesh
