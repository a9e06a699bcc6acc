#include "controller/mesh/allocation.h"

#include <algorithm>

namespace stormmesh {
namespace {

// Spare flow lets a borrower's demand grow by half before it needs a larger loan.
constexpr uint64_t add_headroom(const Claim& claim) {
  return claim.demand_mlps > claim.share_mlps ? uint64_t{claim.demand_mlps} + claim.demand_mlps / 2 : 0;
}

// A grant within a sixteenth of its target is not worth a gate movement or an acknowledgement.
constexpr uint32_t kDeadbandDivisor = 16;

// Never zero, so that a branch with no share can still borrow.
constexpr uint64_t get_weight(const Claim& claim) { return uint64_t{claim.share_mlps} + 1; }

// Weighted max-min fairness: raises the targets toward `get_limit` at rates proportional to the
// shares, until `spare_mlps` is used up. Returns what is left.
template <typename Limit>
uint64_t fill_targets(uint64_t spare_mlps, std::span<Claim> claims, Limit get_limit) {
  // Each pass but the last brings at least one claim to its limit.
  for (bool has_saturated = true; has_saturated && spare_mlps > 0;) {
    uint64_t missing_mlps = 0;
    uint64_t weight_sum = 0;
    for (const Claim& claim : claims) {
      if (claim.target_mlps < get_limit(claim)) {
        missing_mlps += get_limit(claim) - claim.target_mlps;
        weight_sum += get_weight(claim);
      }
    }
    const bool fits = missing_mlps <= spare_mlps;
    const uint64_t pass_mlps = spare_mlps;
    has_saturated = false;
    for (Claim& claim : claims) {
      if (claim.target_mlps < get_limit(claim)) {
        const uint64_t gap_mlps = get_limit(claim) - claim.target_mlps;
        const uint64_t raise_mlps =
            fits ? gap_mlps : std::min(gap_mlps, pass_mlps * get_weight(claim) / weight_sum);
        claim.target_mlps += raise_mlps;
        spare_mlps -= raise_mlps;
        has_saturated |= !fits && raise_mlps == gap_mlps;
      }
    }
  }
  return spare_mlps;
}

void share_out_offer(uint32_t offer_mlps, std::span<Claim> claims) {
  for (Claim& claim : claims) {
    claim.target_mlps = 0;
  }
  uint64_t spare_mlps =
      fill_targets(offer_mlps, claims, [](const Claim& claim) { return claim.demand_mlps; });
  spare_mlps = fill_targets(spare_mlps, claims, [](const Claim& claim) { return claim.share_mlps; });
  fill_targets(spare_mlps, claims, [](const Claim& claim) { return add_headroom(claim); });
}

bool are_grants_close_enough(uint32_t offer_mlps, std::span<const Claim> claims) {
  uint64_t granted_sum_mlps = 0;
  for (const Claim& claim : claims) {
    const auto [low_mlps, high_mlps] = std::minmax(claim.granted_mlps, claim.target_mlps);
    if (high_mlps - low_mlps > high_mlps / kDeadbandDivisor) {
      return false;
    }
    granted_sum_mlps += claim.granted_mlps;
  }
  return granted_sum_mlps <= offer_mlps;
}

}  // namespace

void allocate_offer(uint32_t offer_mlps, std::span<Claim> claims) {
  // Most offers have one claim or cover all, and then need no sharing out.
  uint64_t limit_sum_mlps = 0;
  for (Claim& claim : claims) {
    const uint64_t limit_mlps = std::max<uint64_t>(claim.share_mlps, add_headroom(claim));
    claim.target_mlps = std::min<uint64_t>(limit_mlps, offer_mlps);
    limit_sum_mlps += claim.target_mlps;
  }
  if (limit_sum_mlps > offer_mlps) {
    share_out_offer(offer_mlps, claims);
  }
  if (are_grants_close_enough(offer_mlps, claims)) {
    for (Claim& claim : claims) {
      claim.target_mlps = claim.granted_mlps;
    }
  }
}

}  // namespace stormmesh
