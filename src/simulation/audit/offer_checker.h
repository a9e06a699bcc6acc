// P4, part 3: an owner offers no more than its outlets can pass, plus its true free volume over one lease.
// Part 5: the capacity of an overflow is divided with no overlap.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/evidence.h"
#include "simulation/audit/findings.h"
#include "simulation/audit/manifest.h"
#include "simulation/audit/window_maximum.h"

namespace stormmesh::audit {

// By site, how long an offer may outlive the free volume behind it.
std::vector<int64_t> compute_offer_lookbacks_ms(std::span<const AuditedSite> sites);

// Checks each of one owner's offers when it is raised, and again when it ends. Calls come in order of time.
class OfferChecker {
 public:
  // `site` must outlive this object.
  OfferChecker(const AuditManifest& manifest, const AuditedSite& site, int64_t lookback_ms);

  int64_t get_last_change_ms() const { return previous_.time_ms; }

  void set_depth(const DepthRow& row);
  void add_gauge_error(const GaugeErrorRow& row) { gauge_errors_m_.add_pulse(row.time_ms, row.error_m); }
  // `is_previous_known` is false if rows since the last change may have been lost.
  void check_change(const OfferRow& row, bool is_previous_known, Findings& findings);

 private:
  const AuditedSite& site_;
  double max_outflow_lps_;
  int64_t lookback_ms_;
  OfferRow previous_;
  WindowMaximum recent_free_volumes_l_;
  WindowMaximum free_volumes_l_;
  WindowMaximum gauge_errors_m_;
};

// The overflow shares of a site's branches sum to no more than the capacity of its overflow, or else than its
// own share.
void check_overflow_shares(const AuditManifest& manifest, Findings& findings);

}  // namespace stormmesh::audit
