// The grantor's side of P4: rules 3, 4 and the second half of rule 5. spec/leases.pml models it.
//
// Invariant: at every time from now on, the branches' counts sum to no more than the offer in force.
// Acknowledgements only lower counts, and `issue_grants` checks every raise against that offer.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "controller/mesh/allocation.h"
#include "controller/mesh/branch_account.h"
#include "controller/mesh/flow_schedule.h"
#include "controller/mesh/timing.h"
#include "protocol/control_frame.h"
#include "protocol/site_config.h"

namespace stormmesh {

// A site with no actuator cannot hold back what its branches send, so it has only its own lease to
// pass on, even if it owns an overflow.
constexpr bool is_lease_relay(const SiteConfig& config) {
  return config.actuators.empty() && config.parent_index != kNoNeighbour;
}

// A child, with its newest report.
struct Branch {
  Instant reported_at = kDistantPast;  // The oldest sample behind the report.
  BranchSums sums;
  uint32_t demand_mlps = 0;
  SiteIndex site = kNoSite;
  uint16_t report_sequence = 0;
  BranchAccount account;

  bool has_report(Instant now) const { return is_fresh(reported_at, now); }
  // A silent branch follows the local rule.
  uint32_t get_demand_mlps(Instant now) const {
    return has_report(now) ? demand_mlps : account.get_share_mlps();
  }
};

class Grantor {
 public:
  // A site that `has_forgotten_leases` grants nothing until those of its previous boot have ended.
  Grantor(const SiteConfig& config, Instant now, bool has_forgotten_leases);

  bool can_grant(Instant now) const { return now >= recovery_end_; }

  // Grants from `offer_mlps`, backed by a sample or a lease from `sampled_at`, which never decreases.
  // `sequence` numbers the next frame. Requires can_grant(now).
  void issue_grants(Instant now, uint32_t sequence, uint32_t offer_mlps, Instant sampled_at);
  // The second half of issue_grants: grants each leased branch as much of its target as is safe.
  void grant_targets(Instant now, uint32_t sequence, uint32_t offer_mlps, Instant sampled_at,
                     std::span<const Claim> claims);

  // `last_sequence` numbers the last frame that this boot has built.
  static void handle_acknowledgement(Instant now, Instant built_at, Branch& branch,
                                     const FrameAcknowledgement& acknowledgement, uint32_t last_sequence);

  // Whether the last grants fell short of their targets, or the branches hold more than was offered.
  bool awaits_acknowledgement() const { return awaits_acknowledgement_; }
  const FlowSchedule& get_offer() const { return offer_; }

  // Null unless that neighbour is a child.
  Branch* find_branch(uint8_t neighbour_index) {
    const uint8_t index = branch_by_neighbour_[neighbour_index];
    return index < branch_count_ ? &branches_[index] : nullptr;
  }
  std::span<const Branch> get_branches() const { return {branches_.data(), branch_count_}; }
  std::span<const Branch> get_leased_branches() const { return {branches_.data(), leased_count_}; }

 private:
  void add_branches(const SiteConfig& config, bool takes_leases);
  uint64_t sum_counts_mlps(Instant now, Instant horizon) const;
  void record_grants(Instant now, uint32_t sequence, uint32_t offer_mlps, Instant loan_end,
                     std::span<const Claim> claims);
  void lower_offer(Instant now, uint32_t offer_mlps, Instant sampled_at);

  uint8_t branch_count_ = 0;
  uint8_t leased_count_ = 0;  // Those that take leases come first.
  bool is_relay_;
  bool awaits_acknowledgement_ = false;
  uint32_t reserved_mlps_ = 0;  // The shares of the children that take no leases.
  FlowSchedule offer_;
  Instant recovery_end_ = kDistantPast;
  LeasePeriods periods_;
  std::array<uint8_t, kMaxNeighbours> branch_by_neighbour_;
  std::array<Branch, kMaxNeighbours> branches_;
};

}  // namespace stormmesh
