#include "simulation/audit/offer_checker.h"

#include <algorithm>

#include "simulation/audit/release_checker.h"

namespace stormmesh::audit {
namespace {

constexpr double kLeaseS = 60;
// A raised offer comes from a fresh sample, and depths are recorded by the minute.
constexpr int64_t kRaisedOfferLookbackMs = 180'000;
// An offer stays in force until its reservations have ended, and those grow with the path.
constexpr int64_t kOfferLookbackMs = 600'000;
constexpr int64_t kOfferLookbackPerHopMs = 30'000;

}  // namespace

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

OfferChecker::OfferChecker(const AuditManifest& manifest, const AuditedSite& site, int64_t lookback_ms)
    : site_(site),
      max_outflow_lps_(add_metering_tolerance(site.offer_capacity_lps) +
                       (manifest.has_overflow_loans() ? site.overflow_capacity_lps : 0)),
      lookback_ms_(lookback_ms) {
  set_depth({});
}

void OfferChecker::set_depth(const DepthRow& row) {
  const double free_volume_l =
      site_.compute_free_volume_l(row.depth_m - DepthRow::kStepFraction * site_.max_depth_m);
  recent_free_volumes_l_.set_value(row.time_ms, free_volume_l);
  free_volumes_l_.set_value(row.time_ms, free_volume_l);
}

void OfferChecker::check_change(const OfferRow& row, bool is_previous_known, Findings& findings) {
  const double recent_l = recent_free_volumes_l_.find_maximum(row.time_ms - kRaisedOfferLookbackMs);
  const double earlier_l = free_volumes_l_.find_maximum(row.time_ms - lookback_ms_);
  const bool is_raised = row.offer_mlps > previous_.offer_mlps;
  const double offer_lps = std::max(row.offer_mlps, previous_.offer_mlps) / 1000.0;
  const double limit_lps = max_outflow_lps_ + (is_raised ? recent_l : earlier_l) / kLeaseS;
  const double gauge_error_m = gauge_errors_m_.find_maximum(row.time_ms - lookback_ms_);
  previous_ = row;
  if (offer_lps > limit_lps && (is_raised || is_previous_known)) {
    findings.add_violation({ViolationKind::kExcessOffer, site_.name, row.time_ms, gauge_error_m},
                           "owner {} offers {} L/s against a capacity of {:.1f} L/s from its outlets and "
                           "its true free volume",
                           site_.name, offer_lps, limit_lps);
    previous_.offer_mlps =
        is_raised ? 0 : row.offer_mlps;  // The end of the same offer is no second violation.
  }
}

void check_overflow_shares(const AuditManifest& manifest, Findings& findings) {
  constexpr double kRoundingFactor = 1 + 1e-5;  // Shares are stored as floats.
  const std::vector<AuditedSite>& sites = manifest.sites;
  std::vector<double> sums_lps(sites.size());
  for (const AuditedSite& site : sites) {
    if (site.parent != kNoSite) {
      sums_lps.at(site.parent) += site.overflow_share_lps;
    }
  }
  for (size_t index = 0; index < sites.size(); ++index) {
    const AuditedSite& site = sites[index];
    const double pool_lps = site.is_overflow         ? site.overflow_capacity_lps
                            : site.parent == kNoSite ? 0
                                                     : site.overflow_share_lps;
    if (!(sums_lps[index] <= kRoundingFactor * pool_lps)) {
      findings.add_violation({ViolationKind::kExcessAllocation, site.name, 0},
                             "the branches of {} have overflow shares of {:.1f} L/s against {:.1f} L/s",
                             site.name, sums_lps[index], pool_lps);
    }
  }
}

}  // namespace stormmesh::audit
