// P4, part 4: a site's true release stays within its allocation, or within its true inflow while it is full.
// docs/promises.md gives the reason for each tolerance.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/evidence.h"
#include "simulation/audit/findings.h"
#include "simulation/audit/manifest.h"
#include "simulation/audit/window_maximum.h"

namespace stormmesh::audit {

// The metering tolerance: a controller infers a flow from two noisy depths and a rating.
constexpr double add_metering_tolerance(double flow_lps) { return flow_lps * 1.15 + 5; }

struct ReleaseTotals {
  int64_t total_ml = 0;
  int64_t safety_ml = 0;  // Above the allocation, and exempt.
  int64_t override_ml = 0;
  int64_t hardware_ml = 0;
  int64_t unchecked_count = 0;
  int64_t minute_count = 0;              // Summed over actuators.
  int64_t cloudburst_minute_count = 0;   // Those with a cloudburst in their lookback.
  int64_t draw_minute_count = 0;         // Those with an accepted draw in it.
  int64_t false_alarm_minute_count = 0;  // Those with a draw that the true runoff did not forecast.

  int64_t& get_exempt_ml(Reason reason) {
    if (reason == Reason::kHardware) {
      return hardware_ml;
    }
    return reason == Reason::kOverride ? override_ml : safety_ml;
  }
  ReleaseTotals& operator+=(const ReleaseTotals& other);
};

// By site, the volume by which the next pump stations upstream may run ahead of their mean flow.
std::vector<double> compute_upstream_bursts_l(std::span<const AuditedSite> sites);

// What the evidence other than its ReleaseRow says of one minute.
struct ReleaseConditions {
  bool is_allocation_known = true;
  bool is_cloudburst = false;
};

// Whether a draw is within a span of find_draw_spans and of find_forecast_spans.
struct DrawConditions {
  bool has_runoff = false;
  bool has_forecast = false;
};

// Checks one site. Calls come in order of time.
class ReleaseChecker {
 public:
  // `manifest` and `site` must outlive this object.
  ReleaseChecker(const AuditManifest& manifest, const AuditedSite& site, double upstream_burst_l);

  // How long an allocation or an exemption still covers releases after it has ended.
  int64_t get_lookback_ms() const { return lookback_ms_; }
  const ReleaseTotals& get_totals() const { return totals_; }

  void set_allocation(const AllocationRow& row);
  void add_gauge_error(const GaugeErrorRow& row) { gauge_errors_m_.add_pulse(row.time_ms, row.error_m); }
  // A draw with runoff backs a release, up to the site's overflow share. Others back nothing, and are a
  // violation once they have outlasted three false alarms.
  void add_draw(const OverflowDrawRow& row, DrawConditions conditions);
  void check_release(const ReleaseRow& row, ReleaseConditions conditions, Findings& findings);

 private:
  // The `flow_lps` of these rows is the controlled part only.
  double compute_exempt_flow_lps(const ReleaseRow& row) const;
  void check_excess(const ReleaseRow& row, double allocation_lps, double exempt_lps, Findings& findings);
  void check_unjustified_draws(const ReleaseRow& row, Findings& findings);

  const AuditManifest& manifest_;
  const AuditedSite& site_;
  int64_t lookback_ms_ = 0;
  double stroke_s_ = 0;
  double opening_delay_s_ = 0;
  double capacity_lps_ = 0;
  double burst_l_ = 0;
  double upstream_burst_l_;
  bool has_pump_ = false;

  int64_t last_cloudburst_ms_ = INT64_MIN;
  bool has_false_alarm_ = false;       // In the present minute.
  bool has_unjustified_draw_ = false;  // In the present minute.
  int unjustified_minute_count_ = 0;   // Less the minutes without such a draw.
  ReleaseRow previous_{.gate_opening_percent = 100};
  double allocation_lps_ = 0;
  WindowMaximum allocations_lps_;
  WindowMaximum draws_lps_;
  WindowMaximum exempt_flows_lps_;
  WindowMaximum uncontrolled_flows_lps_;
  WindowMaximum gauge_errors_m_;
  double gauge_error_m_ = 0;  // The largest since the lookback of the minute in which `excess_l_` was last 0.
  bool is_pumping_down_ = false;     // The pumps have run without a stop since the site was full.
  double excess_l_ = 0;              // Released above the limit and not yet offset by a shortfall.
  double initial_gate_opening_ = 0;  // When `excess_l_` was last 0.
  double peak_surplus_lps_ = 0;      // Since `excess_l_` was last 0.
  ReleaseTotals totals_;
};

}  // namespace stormmesh::audit
