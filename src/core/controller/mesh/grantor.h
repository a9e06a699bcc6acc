// The grantor's side of P4: rules 3, 4 and the second half of rule 5. spec/leases.pml models it.
//
// Invariant: at every time from now on, the branches' counts sum to no more than the offer in force.
// Acknowledgements only lower counts, and `issue_grants` checks every raise against that offer.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "core/controller/arena.h"
#include "core/controller/mesh/bottlenecks.h"
#include "core/controller/mesh/branch_account.h"
#include "core/controller/mesh/flow_schedule.h"
#include "core/controller/mesh/timing.h"
#include "core/protocol/control_frame.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

// A site that cannot hold back what its branches send has only its own lease to pass on, even if it owns an
// overflow.
inline bool is_lease_relay(const SiteConfig& config) {
  return !config.takes_grants() && config.parent_index != kNoNeighbour;
}

// A child that takes leases, with its newest report.
struct Branch {
  Instant reported_at = kDistantPast;
  [[no_unique_address]] BranchAccount account;  // The next member uses its padding.
  BranchFlows flows;                            // Without a report: see Grantor::estimate_silent_flows.
  float uncontrolled_m3s = 0;             // What it would release under the hardware, by its last report.
  uint32_t target_mlps = 0;               // From the last allocation.
  uint32_t max_mlps = UINT32_MAX;         // Its part of the bottlenecks on its way, in that allocation.
  FrameHeader report_header{.epoch = 1};  // Grants echo its epoch.
  SiteIndex site = kNoSite;
  uint8_t storm_site_count = 0;

  bool has_report(Instant now) const { return is_fresh(reported_at, now); }
};

// What a grantor shares out.
struct Offer {
  uint32_t flow_mlps = 0;
  Pressure pressure = 0;
  bool are_reports_due = false;  // In dry weather a branch is silent until it is asked.

  bool operator==(const Offer&) const = default;
};

class Grantor {
 public:
  // A site that `has_forgotten_leases` grants nothing until those of its previous boot have ended.
  Grantor(const SiteConfig& config, Arena& arena, Instant now, bool has_forgotten_leases);

  bool can_grant(Instant now) const { return now >= recovery_end_; }

  // Before issue_grants, with Publication::inflow_m3s.
  void record_inflow(Instant now, float inflow_m3s) {
    if (bottlenecks_ != nullptr &&
        bottlenecks_->record_runoff(now, inflow_m3s - total_flows_.mean_release_m3s)) {
      are_targets_current_ = false;
    }
  }
  // Grants from `offer`, backed by a sample or a lease from `sampled_at`, which never decreases.
  // `sequence` numbers the next frame. Requires can_grant(now).
  void issue_grants(Instant now, uint32_t sequence, Offer offer, Instant sampled_at);
  // The second half of issue_grants: grants each branch as much of its `target_mlps` as is safe.
  void grant_targets(Instant now, uint32_t sequence, uint32_t offer_mlps, Instant sampled_at);

  // Returns false if a newer report has been taken already.
  bool accept_report(Instant now, Instant built_at, Branch& branch, FrameHeader header,
                     const FrameReport& report);
  // P1: brings the branches' flows and the totals below up to date.
  void expire_reports(Instant now) {
    if (now >= next_expiry_) {
      sum_reports(now);
    }
  }
  const BranchFlows& get_total_flows() const { return total_flows_; }
  bool has_any_report() const { return has_any_report_; }
  unsigned get_storm_site_count() const { return storm_site_count_; }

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
  LeasePeriods get_periods() const { return periods_; }
  const FlowSchedule& get_offer() const { return offer_; }

  // Null unless that neighbour is a child that takes leases.
  Branch* find_branch(uint8_t neighbour_index) {
    const uint32_t bit = 1U << neighbour_index;
    return (branch_mask_ & bit) != 0 ? branches_ + std::popcount(branch_mask_ & (bit - 1)) : nullptr;
  }
  std::span<const Branch> get_branches() const { return {branches_, branch_count_}; }

 private:
  void sum_reports(Instant now);
  Instant get_silence_start(const Branch& branch) const;
  void estimate_silent_flows(Instant now, Branch& branch);
  uint32_t limit_renewals(Instant now, uint32_t offer_mlps);
  void update_targets(Instant now, Offer offer);
  bool is_default(Instant now, uint32_t offer_mlps) const;
  uint64_t sum_counts_mlps(Instant now, Instant horizon) const;
  void record_grants(Instant now, uint32_t sequence, uint32_t offer_mlps, Instant loan_end);
  void lower_offer(Instant now, uint32_t offer_mlps, Instant sampled_at);

  Branch* branches_;          // In the order of the neighbours.
  Bottlenecks* bottlenecks_;  // Null without any.
  uint32_t branch_mask_ = 0;  // A bit for each of those neighbours.
  static_assert(kMaxNeighbours <= 32);
  uint8_t branch_count_ = 0;
  bool has_any_report_ = false;  // A branch has a fresh one.
  bool is_relay_;
  bool do_shares_fit_ = true;  // Those of the children, in the default offer.
  bool awaits_acknowledgement_ = false;
  bool is_default_ = false;           // As of the last grants.
  bool are_targets_current_ = false;  // For `allocated_offer_`.
  uint16_t storm_site_count_ = 0;
  uint32_t reserved_mlps_ = 0;  // The shares of the children that take no leases.
  Offer allocated_offer_;
  Instant next_expiry_ = Instant::max();  // Of a report.
  BranchFlows total_flows_;
  FlowSchedule offer_;
  LeasePeriods periods_;
  // An offer to which the one in force must fall by `cut_deadline_`.
  uint32_t pending_cut_mlps_ = UINT32_MAX;
  ShortDuration cut_timeout_;
  Instant cut_deadline_;
  Instant recovery_end_ = kDistantPast;
};

}  // namespace stormmesh
