#include "core/controller/mesh/allocation.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "core/protocol/site_config.h"

namespace stormmesh {
namespace {

// A grant within this fraction of its target is not worth a gate movement or an acknowledgement.
constexpr float kDeadbandFraction = 1.0F / 16;

// Covers the rounding of single precision, so that the targets use all of a scarce offer.
constexpr float kRoundingFactor = 1.00001F;

struct Award {
  float demand_m3s;    // The part of the demand that is met.
  float headroom_m3s;  // Above that.
};

// Raises the award of each branch that has a demand toward `get_limit_m3s(claim)`, in proportion to what it
// lacks. Returns the flow that is left.
float raise_awards(float available_m3s, std::span<const Claim> claims, std::span<Award> awards,
                   const auto& get_limit_m3s) {
  const auto get_deficit_m3s = [&](size_t index) {
    return claims[index].demand != nullptr ? std::max(0.0F, std::min(get_limit_m3s(claims[index]),
                                                                     convert_to_m3s(claims[index].max_mlps)) -
                                                                awards[index].demand_m3s)
                                           : 0;
  };
  float deficit_m3s = 0;
  for (size_t index = 0; index < claims.size(); ++index) {
    deficit_m3s += get_deficit_m3s(index);
  }
  const float fraction = deficit_m3s > available_m3s ? available_m3s / deficit_m3s : 1;
  for (size_t index = 0; index < claims.size(); ++index) {
    awards[index].demand_m3s += fraction * get_deficit_m3s(index);
  }
  return std::max(0.0F, available_m3s - deficit_m3s);
}

// Returns the flow that is left.
float meet_demands(float offer_m3s, Pressure pressure, std::span<const Claim> claims,
                   std::span<Award> awards) {
  DemandCurve total;
  float silent_m3s = 0;
  for (size_t index = 0; index < claims.size(); ++index) {
    const Claim& claim = claims[index];
    awards[index].demand_m3s = claim.demand != nullptr ? 0 : convert_to_m3s(claim.share_mlps);
    silent_m3s += awards[index].demand_m3s;
    if (claim.demand != nullptr) {
      DemandCurve demand = *claim.demand;
      demand.clamp_flows(-INFINITY, convert_to_m3s(claim.max_mlps));
      total += demand;
    }
  }
  float available_m3s = std::max(0.0F, offer_m3s - silent_m3s);
  const float clearing_pressure = std::max(convert_to_fraction(pressure), total.find_pressure(available_m3s));
  if (total.get_min_flow_m3s() > available_m3s) {
    available_m3s = raise_awards(available_m3s, claims, awards, [](const Claim& claim) {
      return std::min(claim.demand->get_min_flow_m3s(), convert_to_m3s(claim.share_mlps));
    });
    available_m3s = raise_awards(available_m3s, claims, awards, [](const Claim& claim) {
      return std::min(claim.demand->get_min_flow_m3s(), claim.release_m3s);
    });
  }
  return raise_awards(available_m3s, claims, awards,
                      [&](const Claim& claim) { return claim.demand->interpolate(clearing_pressure); });
}

void add_headroom(float spare_m3s, std::span<const Claim> claims, std::span<Award> awards) {
  float total_m3s = 0;
  for (size_t index = 0; index < claims.size(); ++index) {
    Award& award = awards[index];
    const float limit_m3s =
        std::min(std::max(convert_to_m3s(claims[index].share_mlps), kHeadroomFactor * award.demand_m3s),
                 convert_to_m3s(claims[index].max_mlps));
    award.headroom_m3s = std::max(0.0F, limit_m3s - award.demand_m3s);
    total_m3s += award.headroom_m3s;
  }
  if (total_m3s > spare_m3s) {
    for (Award& award : awards) {
      award.headroom_m3s *= spare_m3s / total_m3s;
    }
  }
}

// The default share needs no renewal, so a target that rounds to it is made exact.
bool is_share(const Award& award, const Claim& claim) {
  const float share_m3s = convert_to_m3s(claim.share_mlps);
  return std::fabs(award.demand_m3s + award.headroom_m3s - share_m3s) <= 1e-4F * share_m3s;
}

bool is_close_enough(const Award& award, const Claim& claim) {
  const float target_m3s = award.demand_m3s + award.headroom_m3s;
  return !is_share(award, claim) && std::fabs(convert_to_m3s(claim.target_mlps) - target_m3s) <=
                                        std::max(kDeadbandFraction * target_m3s, award.headroom_m3s / 2);
}

}  // namespace

void allocate_offer(uint32_t offer_mlps, Pressure pressure, std::span<Claim> claims) {
  std::array<Award, kMaxNeighbours> storage;
  const std::span awards = std::span(storage).first(claims.size());
  add_headroom(meet_demands(convert_to_m3s(offer_mlps), pressure, claims, awards), claims, awards);

  const auto get_target_mlps = [&](size_t index, bool may_keep) {
    const Award& award = awards[index];
    const Claim& claim = claims[index];
    if (may_keep && claim.target_mlps <= claim.max_mlps && is_close_enough(award, claim)) {
      return claim.target_mlps;
    }
    return std::min(claim.max_mlps,
                    is_share(award, claim)
                        ? claim.share_mlps
                        : convert_to_mlps(kRoundingFactor * (award.demand_m3s + award.headroom_m3s)));
  };
  uint64_t kept_sum_mlps = 0;
  for (size_t index = 0; index < claims.size(); ++index) {
    kept_sum_mlps += get_target_mlps(index, true);
  }
  const bool may_keep = kept_sum_mlps <= offer_mlps;
  for (size_t index = 0; index < claims.size(); ++index) {
    claims[index].target_mlps = std::min(offer_mlps, get_target_mlps(index, may_keep));
    offer_mlps -= claims[index].target_mlps;
  }
}

}  // namespace stormmesh
