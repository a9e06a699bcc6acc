#include "core/controller/mesh/bottlenecks.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace stormmesh {
namespace {

// A change of a branch's release passes for runoff until its water arrives. With a shorter memory than that
// takes, each raise would make way for the next.
constexpr float kRunoffTimeS = 300;
// A limit follows the runoff in steps of this part of its pipe's capacity.
constexpr uint32_t kLimitStepDivisor = 32;

bool has_branch(const BottleneckConfig& pipe, size_t index) { return (pipe.branch_mask >> index & 1U) != 0; }

uint32_t compute_limit_mlps(const BottleneckConfig& pipe, uint32_t runoff_mlps) {
  return std::max(pipe.assured_mlps, pipe.capacity_mlps - std::min(pipe.capacity_mlps, runoff_mlps));
}

// The most that allocate_offer gives to `claim`.
uint32_t compute_max_target_mlps(const Claim& claim) {
  const float demand_m3s = claim.demand != nullptr ? claim.demand->get_max_flow_m3s() : 0;
  return std::min(claim.max_mlps, std::max(claim.share_mlps, convert_to_mlps(kHeadroomFactor * demand_m3s)));
}

}  // namespace

uint32_t Bottlenecks::get_limit_mlps(const BottleneckConfig& pipe) const {
  return compute_limit_mlps(pipe, runoff_mlps_);
}

bool Bottlenecks::record_runoff(Instant now, float flow_m3s) {
  // A large flow would take long to leave the mean, with no effect on any limit.
  uint32_t max_mlps = 0;
  for (const BottleneckConfig& pipe : pipes_) {
    max_mlps = std::max(max_mlps, 2 * (pipe.capacity_mlps - pipe.assured_mlps));
  }
  const float max_m3s = convert_to_m3s(max_mlps);
  const Instant previous = std::exchange(recorded_at_, now);
  const float elapsed_s = previous == kDistantPast ? INFINITY : convert_to_seconds(now - previous);
  mean_runoff_m3s_ += (std::clamp(flow_m3s, -max_m3s, max_m3s) - mean_runoff_m3s_) *
                      (1 - kRunoffTimeS / (kRunoffTimeS + elapsed_s));
  const uint32_t runoff_mlps = convert_to_mlps(std::max(0.0F, mean_runoff_m3s_));
  const bool has_changed = std::ranges::any_of(pipes_, [&](const BottleneckConfig& pipe) {
    const auto [low_mlps, high_mlps] =
        std::minmax({get_limit_mlps(pipe), compute_limit_mlps(pipe, runoff_mlps)});
    return high_mlps - low_mlps > pipe.capacity_mlps / kLimitStepDivisor;
  });
  runoff_mlps_ = has_changed ? runoff_mlps : runoff_mlps_;
  return has_changed;
}

// Each pipe is divided as an offer at pressure 0, so that a claim's part does not depend on the pressure that
// its demand has helped to set.
void Bottlenecks::divide_pipes(std::span<Claim> claims) const {
  std::array<uint32_t, kMaxNeighbours> previous_mlps;
  for (size_t index = 0; index < claims.size(); ++index) {
    previous_mlps[index] = std::exchange(claims[index].max_mlps, UINT32_MAX);
  }
  for (const BottleneckConfig& pipe : pipes_) {
    std::array<Claim, kMaxNeighbours> members;
    size_t member_count = 0;
    uint64_t sum_mlps = 0;
    for (size_t index = 0; index < claims.size(); ++index) {
      if (has_branch(pipe, index)) {
        members[member_count] = claims[index];
        members[member_count++].target_mlps = previous_mlps[index];
        sum_mlps += compute_max_target_mlps(claims[index]);
      }
    }
    if (sum_mlps <= get_limit_mlps(pipe)) {
      continue;
    }
    allocate_offer(get_limit_mlps(pipe), 0, std::span(members).first(member_count));
    for (size_t index = 0, member = 0; index < claims.size(); ++index) {
      if (has_branch(pipe, index)) {
        claims[index].max_mlps = members[member++].target_mlps;
      }
    }
  }
}

// As for the site's offer: a raise must fit the present limit, and a loan is renewed within the capacity.
uint32_t Bottlenecks::limit_grant_mlps(size_t index, std::span<const uint32_t> peaks_mlps,
                                       uint32_t current_mlps, uint32_t share_mlps) const {
  uint32_t grant_mlps = UINT32_MAX;
  for (const BottleneckConfig& pipe : pipes_) {
    if (!has_branch(pipe, index)) {
      continue;
    }
    uint64_t counted_mlps = 0;
    for (size_t other = 0; other < peaks_mlps.size(); ++other) {
      counted_mlps += has_branch(pipe, other) ? peaks_mlps[other] : 0;
    }
    const uint32_t limit_mlps = get_limit_mlps(pipe);
    grant_mlps = std::min<uint64_t>(
        grant_mlps, counted_mlps <= limit_mlps           ? peaks_mlps[index] + (limit_mlps - counted_mlps)
                    : counted_mlps <= pipe.capacity_mlps ? current_mlps
                                                         : std::min(current_mlps, share_mlps));
  }
  return grant_mlps;
}

}  // namespace stormmesh
