// P4, in four parts: the allocations at a site sum to no more than its offer; a relay's offer is within
// its own allocation; an owner's offer is within its outlet and its true free volume; and true releases stay
// within the allocation.

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "audit/checkers.h"
#include "audit/findings.h"
#include "audit/release_checker.h"

namespace stormmesh::audit {
namespace {

constexpr double kMillilitresPerLitre = 1000;
constexpr double kLeaseS = 60;
// A raised offer comes from a fresh sample, and depths are recorded by the minute.
constexpr int64_t kRaisedOfferLookbackMs = 180'000;
// An offer stays in force until its reservations have ended, and those grow with the path.
constexpr int64_t kOfferLookbackMs = 600'000;
constexpr int64_t kOfferLookbackPerHopMs = 30'000;

using Offers = SiteRows<OfferRow>;
using Allocations = SiteRows<AllocationRow, &AllocationRow::branch>;
using UnknownPeriods = std::span<const MissingLeasesRow>;

struct GrantFindings {
  Findings findings;
  ReleaseTotals totals;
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

bool is_unknown(UnknownPeriods periods, int64_t start_ms, int64_t end_ms) {
  return !periods.empty() && std::ranges::any_of(periods, [&](const MissingLeasesRow& period) {
    return period.time_ms <= end_ms && start_ms <= period.end_ms;
  });
}

// By site, how long an offer may outlive the free volume behind it.
std::vector<int64_t> compute_offer_lookbacks_ms(std::span<const AuditedSite> sites) {
  int64_t settling_ms = 0;
  for (const AuditedSite& site : sites) {
    for (const AuditedActuator& actuator : site.actuators) {
      settling_ms = std::max(settling_ms, actuator.is_pump ? actuator.min_run_ms : actuator.stroke_ms);
    }
  }
  std::vector<int64_t> lookbacks_ms(sites.size());
  for (size_t first = 0; first < sites.size(); ++first) {
    int64_t lookback_ms = kOfferLookbackMs + settling_ms;
    for (size_t site = first; site < sites.size() && lookbacks_ms[site] < lookback_ms;
         site = sites[site].parent) {
      lookbacks_ms[site] = lookback_ms;
      lookback_ms += kOfferLookbackPerHopMs;
      if (site != first && sites[site].is_owner) {
        break;
      }
    }
  }
  return lookbacks_ms;
}

// The most that an owner may offer: what its outlets can pass, plus its true free volume over one lease.
class OfferLimit {
 public:
  OfferLimit(const AuditedSite& site, int64_t lookback_ms) : site_(site), lookback_ms_(lookback_ms) {
    set_depth({});
  }

  void set_depth(const DepthRow& row) {
    const double free_volume_l =
        site_.compute_free_volume_l(row.depth_m - DepthRow::kStepFraction * site_.max_depth_m);
    recent_free_volumes_l_.set_value(row.time_ms, free_volume_l);
    free_volumes_l_.set_value(row.time_ms, free_volume_l);
  }

  double compute_limit_lps(int64_t time_ms, bool is_raised) {
    const double recent_l = recent_free_volumes_l_.find_maximum(time_ms - kRaisedOfferLookbackMs);
    const double earlier_l = free_volumes_l_.find_maximum(time_ms - lookback_ms_);
    return add_metering_tolerance(site_.offer_capacity_lps) + (is_raised ? recent_l : earlier_l) / kLeaseS;
  }

 private:
  const AuditedSite& site_;
  int64_t lookback_ms_;
  WindowMaximum recent_free_volumes_l_;
  WindowMaximum free_volumes_l_;
};

// Checks a range of sites.
class GrantChecker {
 public:
  GrantChecker(const AuditManifest& manifest, const GrantEvidence& evidence, SiteRange range)
      : manifest_(manifest),
        sites_(manifest.sites),
        offer_lookbacks_ms_(compute_offer_lookbacks_ms(sites_)),
        upstream_bursts_l_(compute_upstream_bursts_l(sites_)),
        branches_(sites_.size()),
        offers_(evidence.offers, sites_.size(), range),
        allocations_(
            evidence.allocations, sites_.size(),
            [&](SiteIndex site) { return range.contains(site) || range.contains(sites_[site].parent); }),
        releases_(evidence.releases, sites_.size(), range),
        depths_(evidence.depths, sites_.size(), range),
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
    if (sites_[site].is_owner) {
      check_free_volume(site);
    }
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
        ++result_.totals.unchecked_count;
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
  }

  // Checks each of an owner's offers when it is raised, and again when it ends.
  void check_free_volume(SiteIndex site_index) {
    const AuditedSite& site = sites_[site_index];
    OfferLimit limit(site, offer_lookbacks_ms_[site_index]);
    std::span<const DepthRow> depths = depths_.get_rows(site_index);
    OfferRow previous;
    const auto check_change = [&](const OfferRow& row) {
      for (; !depths.empty() && depths.front().time_ms <= row.time_ms; depths = depths.subspan(1)) {
        limit.set_depth(depths.front());
      }
      const bool is_raised = row.offer_mlps > previous.offer_mlps;
      const double offer_lps = std::max(row.offer_mlps, previous.offer_mlps) / kMillilitresPerLitre;
      const double limit_lps = limit.compute_limit_lps(row.time_ms, is_raised);
      if (offer_lps > limit_lps &&
          (is_raised || !is_unknown(missing_leases_.get_rows(site_index), previous.time_ms, row.time_ms))) {
        result_.findings.add_violation(row.time_ms,
                                       "owner {} offers {} L/s against a capacity of {:.1f} L/s from its "
                                       "outlets and its true free volume",
                                       site.name, offer_lps, limit_lps);
      }
      previous = {row.time_ms, offer_lps > limit_lps && is_raised ? 0 : row.offer_mlps};  // Report it once.
    };
    std::ranges::for_each(offers_.get_rows(site_index), check_change);
    check_change({.time_ms = std::max(previous.time_ms, manifest_.duration_ms)});
  }

  void check_releases(SiteIndex site) {
    ReleaseChecker checker(manifest_, sites_[site], upstream_bursts_l_[site]);
    const std::span<const AllocationRow> allocations = allocations_.get_rows(site);
    size_t applied_count = 0;
    for (const ReleaseRow& row : releases_.get_rows(site)) {
      for (; applied_count < allocations.size() && allocations[applied_count].time_ms <= row.time_ms;
           ++applied_count) {
        checker.set_allocation(allocations[applied_count]);
      }
      checker.check_release(
          row,
          applied_count > 0 && !is_unknown(missing_leases_.get_rows(site),
                                           row.time_ms - checker.get_lookback_ms(), row.time_ms),
          result_.findings);
    }
    result_.totals += checker.get_totals();
  }

  const AuditManifest& manifest_;
  const std::vector<AuditedSite>& sites_;
  std::vector<int64_t> offer_lookbacks_ms_;
  std::vector<double> upstream_bursts_l_;
  std::vector<std::vector<SiteIndex>> branches_;
  Offers offers_;
  Allocations allocations_;  // Of the range's sites and their branches.
  SiteRows<ReleaseRow> releases_;
  SiteRows<DepthRow> depths_;
  SiteRows<MissingLeasesRow> missing_leases_;
  GrantFindings result_;
};

std::vector<std::string> make_notes(const ReleaseTotals& total) {
  std::vector notes{fmt::format(
      "released outside grants, of {:.0f} m3 summed over sites: {:.0f} m3 safety, {:.0f} m3 override, {:.0f} "
      "m3 hardware",
      total.total_ml / 1e6, total.safety_ml / 1e6, total.override_ml / 1e6, total.hardware_ml / 1e6)};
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
    total.totals += part.totals;
  }
  return total.findings.make_report(make_notes(total.totals));
}

}  // namespace stormmesh::audit
