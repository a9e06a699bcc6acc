// P4, part 8: while its own log says that it has no permit, a site's true level does not rise behind its
// actuators in rain.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>
#include <utility>

#include "simulation/audit/permit_checker.h"

namespace stormmesh::audit {

// Checks one site. Calls come in order of time.
class RefillChecker {
 public:
  // `site` and `changes` must outlive this object.
  RefillChecker(const AuditedSite& site, const AuditedPermit& permit, std::span<const PermitChange> changes)
      : site_(site),
        min_depth_m_(permit.dry_depth_m + kDryMarginM),
        rain_flow_lps_(kRainFlowFactor * permit.dry_flow_lps + kFlowErrorLps),
        changes_(changes) {}

  void check_release(const PermitChecker& permits, const ReleaseRow& row, Findings& findings) {
    const double free_l = site_.compute_free_volume_l(row.depth_m);
    const double inflow_lps = row.flow_lps + (std::exchange(previous_free_l_, free_l) - free_l) / 60;
    for (; !changes_.empty() && changes_.front().time_ms <= row.time_ms; changes_ = changes_.subspan(1)) {
      lacks_permit_ = changes_.front().lacks_permit;
      least_depth_m_ = lacks_permit_ ? least_depth_m_ : INFINITY;
    }
    if (!lacks_permit_ || row.reason > Reason::kSafety || row.has_unfit_actuator || row.has_sensor_fault) {
      least_depth_m_ = INFINITY;
      excess_minute_count_ = 0;
      return;
    }
    findings.count_checks();
    const bool has_pump = std::ranges::any_of(site_.actuators, &AuditedActuator::is_pump);
    const bool is_holding = row.gate_opening_percent < 100 && (!has_pump || row.flow_lps <= 0);
    const double depth_m = std::max<double>(row.depth_m, min_depth_m_);
    least_depth_m_ = is_holding ? std::min(least_depth_m_, depth_m) : depth_m;
    const double added_l = site_.compute_free_volume_l(least_depth_m_) - site_.compute_free_volume_l(depth_m);
    const bool is_excess =
        inflow_lps > rain_flow_lps_ &&
        permits.has_steady_rain(row.site, row.time_ms - kRainTimeMs, row.time_ms) &&
        depth_m > least_depth_m_ + kMaxRiseM &&
        added_l > kMaxAddedFraction * site_.compute_free_volume_l(0) + compute_pump_run_l();
    excess_minute_count_ = is_excess ? excess_minute_count_ + 1 : 0;
    if (excess_minute_count_ > kMaxExcessMinuteCount) {
      findings.add_violation({ViolationKind::kExcessRelease, site_.name, row.time_ms},
                             "{} filled from {:.2f} to {:.2f} m without a rain permit", site_.name,
                             least_depth_m_, depth_m);
      least_depth_m_ = depth_m;
    }
  }

 private:
  // Bounds on control/refill_monitor.h. They must change with it.
  static constexpr double kDryMarginM = 0.25;
  static constexpr double kMaxRiseM = 0.3;
  static constexpr double kMaxAddedFraction = 0.1;
  static constexpr double kRainFlowFactor = 3;
  static constexpr double kFlowErrorLps = 15;
  static constexpr int64_t kRainTimeMs = 15 * 60'000;
  // For the estimate of the inflow, the decision, and a gate's stroke or a pump's rest.
  static constexpr int kMaxExcessMinuteCount = 10;

  // What the largest pump lifts in a quarter of its shortest cycle, or in its minimum run.
  double compute_pump_run_l() const {
    double run_l = 0;
    for (const AuditedActuator& pump : site_.actuators) {
      const double run_s =
          std::max(pump.min_run_ms / 1000.0, 900.0 / std::max<int64_t>(1, pump.max_starts_per_hour));
      run_l = std::max(run_l, pump.is_pump ? pump.capacity_lps * run_s : 0);
    }
    return run_l;
  }

  const AuditedSite& site_;
  double min_depth_m_;
  double rain_flow_lps_;
  std::span<const PermitChange> changes_;
  bool lacks_permit_ = false;
  double previous_free_l_ = 0;
  double least_depth_m_ = INFINITY;
  int excess_minute_count_ = 0;
};

}  // namespace stormmesh::audit
