// The grantor's side of P4: rules 3, 4 and the second half of rule 5. spec/leases.pml models it.
//
// Invariant: at every time from now on, the branches' counts sum to no more than the offer in force.
// Acknowledgements only lower counts, and `issue_grants` checks every raise against that offer.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "controller/arena.h"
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

// A child that takes leases, with its newest report.
struct Branch {
  Instant reported_at = kDistantPast;  // The oldest sample behind the report.
  BranchAccount account;
  BranchSums sums;
  uint32_t demand_mlps = 0;
  uint32_t target_mlps = 0;               // From the last allocation.
  FrameHeader report_header{.epoch = 1};  // Grants echo its epoch.
  SiteIndex site = kNoSite;
  uint8_t storm_site_count = 0;

  bool has_report(Instant now) const { return is_fresh(reported_at, now); }
  // A silent branch follows the local rule.
  uint32_t get_demand_mlps(Instant now) const {
    return has_report(now) ? demand_mlps : account.get_share_mlps();
  }
};

class Grantor {
 public:
  // A site that `has_forgotten_leases` grants nothing until those of its previous boot have ended.
  Grantor(const SiteConfig& config, Arena& arena, Instant now, bool has_forgotten_leases);

  bool can_grant(Instant now) const { return now >= recovery_end_; }

  // Grants from `offer_mlps`, backed by a sample or a lease from `sampled_at`, which never decreases.
  // `sequence` numbers the next frame. Requires can_grant(now).
  void issue_grants(Instant now, uint32_t sequence, uint32_t offer_mlps, Instant sampled_at);
  // The second half of issue_grants: grants each branch as much of its `target_mlps` as is safe.
  void grant_targets(Instant now, uint32_t sequence, uint32_t offer_mlps, Instant sampled_at);

  // Returns false if a newer report has been taken already.
  bool accept_report(Instant now, Instant built_at, Branch& branch, FrameHeader header,
                     const FrameReport& report) {
    const bool had_report = branch.has_report(now);
    if (had_report && !is_newer(header, branch.report_header)) {
      return false;
    }
    const Instant reported_at = decode_age(report.age_ms, built_at);
    const bool is_unchanged = had_report && report.demand_mlps == branch.demand_mlps;
    targets_end_ =
        is_unchanged ? std::min(targets_end_, reported_at + kUsableDownstreamStateAge) : kDistantPast;
    branch.reported_at = reported_at;
    branch.report_header = header;
    branch.demand_mlps = report.demand_mlps;
    branch.sums = report.sums;
    branch.storm_site_count = report.storm_site_count;
    return true;
  }

  // `last_sequence` numbers the last frame that this boot has built.
  static void handle_acknowledgement(Instant now, Instant built_at, Branch& branch,
                                     const FrameAcknowledgement& acknowledgement, uint32_t last_sequence) {
    const auto frames_since = static_cast<uint16_t>(last_sequence - acknowledgement.sequence);
    if (frames_since >= last_sequence) {
      return;
    }
    const Duration waiver = std::chrono::seconds(acknowledgement.waiver_s);
    branch.account.record_acknowledgement(now, last_sequence - frames_since, acknowledgement.ceiling_mlps,
                                          built_at + waiver - get_drift_margin(waiver + (now - built_at)));
  }

  // Whether the last grants fell short of their targets, or the branches hold more than was offered.
  bool awaits_acknowledgement() const { return awaits_acknowledgement_; }
  const FlowSchedule& get_offer() const { return offer_; }

  // The shares of the children that take no leases.
  uint32_t get_reserved_mlps() const { return reserved_mlps_; }

  // Null unless that neighbour is a child that takes leases.
  Branch* find_branch(uint8_t neighbour_index) {
    const uint32_t bit = 1U << neighbour_index;
    return (branch_mask_ & bit) != 0 ? branches_ + std::popcount(branch_mask_ & (bit - 1)) : nullptr;
  }
  std::span<const Branch> get_branches() const { return {branches_, branch_count_}; }

 private:
  void update_targets(Instant now, uint32_t offer_mlps);
  bool is_default(Instant now, uint32_t offer_mlps) const;
  uint64_t sum_counts_mlps(Instant now, Instant horizon) const;
  void record_grants(Instant now, uint32_t sequence, uint32_t offer_mlps, Instant loan_end);
  void lower_offer(Instant now, uint32_t offer_mlps, Instant sampled_at);

  Branch* branches_;          // In the order of the neighbours.
  uint32_t branch_mask_ = 0;  // A bit for each of those neighbours.
  static_assert(kMaxNeighbours <= 32);
  uint8_t branch_count_ = 0;
  bool is_relay_;
  bool awaits_acknowledgement_ = false;
  bool is_default_ = false;  // As of the last grants.
  uint32_t reserved_mlps_ = 0;
  // The targets hold for this offer until this time, when a report expires. Any other change of the
  // allocation's inputs ends them at once.
  uint32_t allocated_offer_mlps_ = 0;
  Instant targets_end_ = kDistantPast;
  FlowSchedule offer_;
  LeasePeriods periods_;
  Instant recovery_end_ = kDistantPast;
};

}  // namespace stormmesh
