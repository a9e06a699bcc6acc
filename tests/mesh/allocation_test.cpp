#include "controller/mesh/allocation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "support/random.h"

namespace stormmesh {
namespace {

using testing::ElementsAre;

Claim make_claim(uint32_t share_mlps, uint32_t demand_mlps, uint32_t granted_mlps = 0) {
  return {.share_mlps = share_mlps, .demand_mlps = demand_mlps, .granted_mlps = granted_mlps};
}

std::vector<uint32_t> allocate(uint32_t offer_mlps, std::vector<Claim> claims) {
  allocate_offer(offer_mlps, claims);
  std::vector<uint32_t> targets_mlps;
  std::ranges::transform(claims, std::back_inserter(targets_mlps), &Claim::target_mlps);
  return targets_mlps;
}

TEST(Allocation, BranchesKeepTheirSharesWhileNobodyNeedsMore) {
  EXPECT_THAT(allocate(9000, {make_claim(1000, 10), make_claim(2000, 0)}), ElementsAre(1000, 2000));
}

TEST(Allocation, OnlyABorrowerGetsHeadroom) {
  EXPECT_THAT(allocate(9000, {make_claim(1000, 1000), make_claim(1000, 1200)}), ElementsAre(1000, 1800));
}

TEST(Allocation, UnusedShareGoesToTheBranchThatNeedsIt) {
  EXPECT_THAT(allocate(3000, {make_claim(1000, 5000), make_claim(2000, 300)}), ElementsAre(2700, 300));
}

TEST(Allocation, ScarceFlowIsSplitByShare) {
  EXPECT_THAT(allocate(1500, {make_claim(999, 5000), make_claim(1999, 5000)}), ElementsAre(500, 1000));
}

TEST(Allocation, GrantsStayWithinTheDeadbandOnlyIfTheyFitTheOffer) {
  const std::vector claims{make_claim(999, 5000, 1020), make_claim(999, 5000, 970)};
  EXPECT_THAT(allocate(2000, claims), ElementsAre(1020, 970));
  EXPECT_THAT(allocate(1980, claims), ElementsAre(990, 990));
}

TEST(Allocation, TargetsFitTheOfferAndStrandNoFlowThatIsInDemand) {
  Random random(1);
  for (int trial = 0; trial < 20'000; ++trial) {
    const uint32_t scale_mlps = UINT32_MAX >> random.draw_index(24);
    std::vector<Claim> claims(1 + random.draw_index(31));
    uint64_t demand_sum_mlps = 0;
    for (Claim& claim : claims) {
      claim = make_claim(random.draw_index(scale_mlps / 32), random.draw_index(scale_mlps));
      demand_sum_mlps += claim.demand_mlps;
    }
    const uint32_t offer_mlps = random.draw_index(scale_mlps);
    allocate_offer(offer_mlps, claims);
    uint64_t target_sum_mlps = 0;
    uint64_t useful_sum_mlps = 0;
    for (const Claim& claim : claims) {
      target_sum_mlps += claim.target_mlps;
      useful_sum_mlps += std::min(claim.target_mlps, claim.demand_mlps);
    }
    ASSERT_LE(target_sum_mlps, offer_mlps);
    // Rounding loses under 1 mL/s for each branch.
    ASSERT_GE(useful_sum_mlps + claims.size(), std::min<uint64_t>(offer_mlps, demand_sum_mlps));
  }
}

}  // namespace
}  // namespace stormmesh
