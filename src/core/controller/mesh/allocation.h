// Decides what each branch should get of an offer. This is policy only: whatever it returns, the
// grantor issues no more than P4 allows.
#pragma once

#include <cstdint>
#include <span>

#include "core/protocol/demand_curve.h"
#include "core/protocol/fields.h"

namespace stormmesh {

// Spare flow lets a demand grow by this factor before it needs a larger loan.
inline constexpr float kHeadroomFactor = 2;

struct Claim {
  const DemandCurve* demand;  // Null for a branch that cannot be reached, and so keeps its share.
  uint32_t share_mlps;
  uint32_t target_mlps;            // From the last allocation, and then the result.
  float release_m3s = 0;           // As reported.
  uint32_t max_mlps = UINT32_MAX;  // Its part of the pipes on its way.
};

// The targets sum to no more than `offer_mlps`, and none exceeds its `max_mlps`. Each branch gets its demand
// at one common pressure: the lowest, from `pressure` up, at which the demands fit. So the branches with the
// highest pressure are served first. If not even the least demands fit, they are met up to the shares, and
// then as far as they already flow, because no grant stops a silent branch or a full reach. What is left
// gives each branch its share, or headroom above a larger demand. Earlier targets that fit the offer and are
// close enough stay as they are.
void allocate_offer(uint32_t offer_mlps, Pressure pressure, std::span<Claim> claims);

}  // namespace stormmesh
