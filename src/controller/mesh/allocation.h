// Decides what each branch should get of an offer. This is policy only: whatever it returns, the
// grantor issues no more than P4 allows.
#pragma once

#include <cstdint>
#include <span>

namespace stormmesh {

struct Claim {
  uint32_t share_mlps;
  uint32_t demand_mlps;   // The share, for a branch with no fresh report.
  uint32_t granted_mlps;  // The grant in force.
  uint32_t target_mlps;   // The result.
};

// The targets sum to no more than `offer_mlps`. Demands are met first, in proportion to the shares
// where they do not fit. What is left gives each branch its share, or headroom above a larger demand.
// If the grants in force fit the offer and are close to those targets, they stay as they are.
void allocate_offer(uint32_t offer_mlps, std::span<Claim> claims);

}  // namespace stormmesh
