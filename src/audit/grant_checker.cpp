// P4, in four parts: the allocations at a site sum to no more than its offer; a relay's offer is within
// its own allocation; an owner's offer is within its capacity; and true releases stay within the allocation.

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "audit/checkers.h"
#include "audit/findings.h"

namespace stormmesh::audit {
namespace {

constexpr int64_t kMinuteMs = 60'000;
constexpr double kMillilitresPerLitre = 1000;

// The metering tolerance; docs/promises.md gives the reasons.
constexpr double kRelativeTolerance = 0.15;
constexpr double kAbsoluteToleranceLps = 5;
constexpr double kGateBurstFraction = 0.05;  // Of a gate's capacity, for one minute.
constexpr int64_t kReactionMs = 120'000;
constexpr int64_t kQuarterHourMs = 900'000;

using Offers = SiteRows<OfferRow>;
using Allocations = SiteRows<AllocationRow, &AllocationRow::branch>;
using UnknownPeriods = std::span<const MissingLeasesRow>;

struct GrantFindings {
  Findings findings;
  int64_t unchecked_count = 0;
  std::array<int64_t, static_cast<size_t>(Reason::kHardware) + 1> released_ml{};  // By reason.
};

// Steps through the rows of one offer or allocation, in order of time.
template <typename Row, uint32_t Row::*kFlow>
class FlowCursor {
 public:
  explicit FlowCursor(std::span<const Row> rows)
      : rows_(rows), next_time_ms_(rows.empty() ? INT64_MAX : rows.front().time_ms) {}

  int64_t get_next_time_ms() const { return next_time_ms_; }
  bool has_flow() const { return index_ > 0; }
  uint32_t get_flow_mlps() const { return flow_mlps_; }

  // The largest flow from `start_ms` to the cursor's time.
  uint32_t find_max_flow_mlps(int64_t start_ms) const {
    uint32_t max_mlps = get_flow_mlps();
    for (size_t index = index_; index > 1 && rows_[index - 1].time_ms >= start_ms; --index) {
      max_mlps = std::max(max_mlps, rows_[index - 2].*kFlow);
    }
    return max_mlps;
  }

  void advance_to(int64_t time_ms) {
    while (next_time_ms_ <= time_ms && index_ < rows_.size()) {
      flow_mlps_ = rows_[index_++].*kFlow;
      next_time_ms_ = index_ < rows_.size() ? rows_[index_].time_ms : INT64_MAX;
    }
  }

 private:
  std::span<const Row> rows_;
  size_t index_ = 0;
  int64_t next_time_ms_;
  uint32_t flow_mlps_ = 0;
};

using OfferCursor = FlowCursor<OfferRow, &OfferRow::offer_mlps>;
using AllocationCursor = FlowCursor<AllocationRow, &AllocationRow::flow_mlps>;

double get_allowed_flow_lps(uint32_t allocation_mlps) {
  return allocation_mlps / kMillilitresPerLitre * (1 + kRelativeTolerance) + kAbsoluteToleranceLps;
}

bool is_unknown(UnknownPeriods periods, int64_t start_ms, int64_t end_ms) {
  return !periods.empty() && std::ranges::any_of(periods, [&](const MissingLeasesRow& period) {
    return period.time_ms <= end_ms && start_ms <= period.end_ms;
  });
}

// How long an allocation still covers a site's releases after it has been lowered.
int64_t get_lookback_ms(const AuditedSite& site) {
  int64_t slowest_ms = 0;
  for (const AuditedActuator& actuator : site.actuators) {
    slowest_ms = std::max(slowest_ms, actuator.is_pump ? actuator.min_run_ms : actuator.stroke_ms);
  }
  return kMinuteMs + kReactionMs + slowest_ms;
}

// A fixed-speed pump can only keep to an allocation on average. With n starts an hour, a cycle of
// 3600 s / n at the worst duty, one half, runs ahead of its mean by a quarter of the cycle.
double get_burst_l(const AuditedSite& site) {
  double burst_l = 0;
  for (const AuditedActuator& actuator : site.actuators) {
    const double burst_ms =
        actuator.is_pump ? std::max(actuator.min_run_ms,
                                    kQuarterHourMs / std::max<int64_t>(1, actuator.max_starts_per_hour))
                         : kGateBurstFraction * kMinuteMs;
    burst_l += actuator.capacity_lps * burst_ms / 1000;
  }
  return burst_l;
}

// Checks a range of sites.
class GrantChecker {
 public:
  GrantChecker(const AuditManifest& manifest, const GrantEvidence& evidence, SiteRange range)
      : sites_(manifest.sites),
        branches_(sites_.size()),
        offers_(evidence.offers, sites_.size(), range),
        allocations_(
            evidence.allocations, sites_.size(),
            [&](SiteIndex site) { return range.contains(site) || range.contains(sites_[site].parent); }),
        releases_(evidence.releases, sites_.size(), range),
        missing_leases_(evidence.missing_leases, sites_.size(), SiteRange{0, sites_.size()}) {
    for (size_t site = 0; site < sites_.size(); ++site) {
      if (range.contains(sites_[site].parent)) {
        branches_[sites_[site].parent].push_back(site);
      }
    }
  }

  void check_site(SiteIndex site) {
    check_grantor(site);
    check_offers(site);
    check_releases(site);
  }

  const GrantFindings& get_findings() const { return result_; }

 private:
  struct Branch {
    AllocationCursor allocation;
    UnknownPeriods unknown_periods;
  };

  void check_grantor(SiteIndex site) {
    for (const AllocationRow& row : allocations_.get_rows(site)) {
      if (row.site != sites_[site].parent) {
        result_.findings.add_violation(row.time_ms, "{} holds flow at a site that is not its parent",
                                       sites_[site].name);
      }
    }
  }

  // Checks the site at each time at which its offer, its allocation or a branch's allocation changes.
  void check_offers(SiteIndex site) {
    OfferCursor offer(offers_.get_rows(site));
    AllocationCursor allocation(allocations_.get_rows(site));
    const UnknownPeriods unknown_periods = missing_leases_.get_rows(site);
    std::vector<Branch> branches;
    for (const SiteIndex branch : branches_[site]) {
      branches.push_back({AllocationCursor(allocations_.get_rows(branch)), missing_leases_.get_rows(branch)});
    }
    if (branches.empty() && offers_.get_rows(site).empty()) {
      return;
    }
    for (int64_t next_ms = INT64_MIN; next_ms != INT64_MAX;) {
      const int64_t time_ms = next_ms;
      offer.advance_to(time_ms);
      allocation.advance_to(time_ms);
      next_ms = std::min(offer.get_next_time_ms(), allocation.get_next_time_ms());
      int64_t branch_sum_mlps = 0;
      int64_t known_sum_mlps = 0;
      for (Branch& branch : branches) {
        branch.allocation.advance_to(time_ms);
        next_ms = std::min(next_ms, branch.allocation.get_next_time_ms());
        branch_sum_mlps += branch.allocation.get_flow_mlps();
        // The last row of a branch whose later rows are lost says nothing about the present.
        known_sum_mlps +=
            is_unknown(branch.unknown_periods, time_ms, time_ms) ? 0 : branch.allocation.get_flow_mlps();
      }
      if (offer.has_flow() && !is_unknown(unknown_periods, time_ms, time_ms)) {
        check_offer(sites_[site], time_ms, offer.get_flow_mlps(), allocation.get_flow_mlps(), known_sum_mlps);
      } else if (offer.has_flow() || branch_sum_mlps > 0) {
        ++result_.unchecked_count;
      }
    }
  }

  void check_offer(const AuditedSite& site, int64_t time_ms, uint32_t offer_mlps, uint32_t allocation_mlps,
                   int64_t branch_sum_mlps) {
    Findings& findings = result_.findings;
    findings.count_checks();
    const double offer_lps = offer_mlps / kMillilitresPerLitre;
    if (branch_sum_mlps > offer_mlps) {
      findings.add_violation(time_ms, "the branches of {} hold {} L/s against its offer of {} L/s", site.name,
                             branch_sum_mlps / kMillilitresPerLitre, offer_lps);
    }
    if (!site.is_owner && offer_mlps > allocation_mlps) {
      findings.add_violation(time_ms, "relay {} offers {} L/s but holds {} L/s", site.name, offer_lps,
                             allocation_mlps / kMillilitresPerLitre);
    }
    if (site.is_owner && offer_lps > site.offer_capacity_lps) {
      findings.add_violation(time_ms, "owner {} offers {} L/s against a capacity of {:.1f} L/s", site.name,
                             offer_lps, site.offer_capacity_lps);
    }
  }

  void check_releases(SiteIndex site_index) {
    const AuditedSite& site = sites_[site_index];
    const int64_t lookback_ms = get_lookback_ms(site);
    const double burst_l = get_burst_l(site);
    const UnknownPeriods unknown_periods = missing_leases_.get_rows(site_index);
    AllocationCursor allocation(allocations_.get_rows(site_index));
    double excess_l = 0;       // Released above the allocation and not yet made up for.
    double true_excess_l = 0;  // The same, with the minutes in which the sensor was falsified.
    for (const ReleaseRow& row : releases_.get_rows(site_index)) {
      if (row.reason > Reason::kLocal) {
        result_.released_ml.at(static_cast<size_t>(row.reason)) +=
            std::llround(double{row.flow_lps} * kMinuteMs);
        continue;
      }
      if (site.parent == kNoSite) {
        continue;
      }
      allocation.advance_to(row.time_ms);
      if (!allocation.has_flow() || is_unknown(unknown_periods, row.time_ms - lookback_ms, row.time_ms)) {
        ++result_.unchecked_count;
        continue;
      }
      // Earlier allocations cannot change the result for a site with no excess that is within its present
      // one.
      const bool is_within_allocation = true_excess_l == 0 && excess_l == 0 &&
                                        row.flow_lps <= get_allowed_flow_lps(allocation.get_flow_mlps());
      const uint32_t allocation_mlps = is_within_allocation
                                           ? allocation.get_flow_mlps()
                                           : allocation.find_max_flow_mlps(row.time_ms - lookback_ms);
      const double surplus_l = (row.flow_lps - get_allowed_flow_lps(allocation_mlps)) * 60;
      true_excess_l = std::max(0.0, true_excess_l + surplus_l);
      // A falsified sensor excuses an excess. A shortfall in such a minute first makes up for that.
      if (row.has_sensor_fault) {
        ++result_.unchecked_count;
        excess_l = std::min(excess_l, true_excess_l);
        continue;
      }
      result_.findings.count_checks();
      excess_l = std::max(0.0, excess_l + surplus_l);
      if (excess_l > burst_l || std::isnan(row.flow_lps)) {
        result_.findings.add_violation(
            row.time_ms, "{} released {:.1f} L/s under {} against a holding of {:.1f} L/s", site.name,
            row.flow_lps, get_reason_name(row.reason), allocation_mlps / kMillilitresPerLitre);
        excess_l = 0;
      }
    }
  }

  const std::vector<AuditedSite>& sites_;
  std::vector<std::vector<SiteIndex>> branches_;
  Offers offers_;
  Allocations allocations_;  // Of the range's sites and their branches.
  SiteRows<ReleaseRow> releases_;
  SiteRows<MissingLeasesRow> missing_leases_;
  GrantFindings result_;
};

std::vector<std::string> make_notes(const GrantFindings& total) {
  const auto get_volume_m3 = [&](Reason reason) {
    return total.released_ml[static_cast<size_t>(reason)] / 1e6;
  };
  std::vector notes{fmt::format(
      "released outside grants, summed over sites: {:.0f} m3 safety, {:.0f} m3 override, {:.0f} m3 hardware",
      get_volume_m3(Reason::kSafety), get_volume_m3(Reason::kOverride), get_volume_m3(Reason::kHardware))};
  if (total.unchecked_count > 0) {
    notes.push_back(
        fmt::format("not checked: {} offers and releases with missing lease evidence or a falsified sensor",
                    total.unchecked_count));
  }
  return notes;
}

}  // namespace

PromiseReport check_grants(const AuditManifest& manifest, const GrantEvidence& evidence,
                           size_t thread_count) {
  const auto check_range = [&](SiteRange range) {
    GrantChecker checker(manifest, evidence, range);
    for (size_t site = range.begin; site < range.end; ++site) {
      checker.check_site(site);
    }
    return checker.get_findings();
  };
  GrantFindings total;
  for (const GrantFindings& part : check_site_ranges(manifest.sites.size(), thread_count, check_range)) {
    total.findings.merge(part.findings);
    total.unchecked_count += part.unchecked_count;
    std::ranges::transform(total.released_ml, part.released_ml, total.released_ml.begin(), std::plus());
  }
  return total.findings.make_report(make_notes(total));
}

}  // namespace stormmesh::audit
