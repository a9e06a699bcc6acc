#include "simulation/audit/release_checker.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace stormmesh::audit {
namespace {

constexpr int64_t kMinuteMs = 60'000;
constexpr double kMinuteS = 60;
constexpr int64_t kReactionMs = 120'000;
// Three false alarms, each of which keeps a reserve for 10 minutes.
constexpr int kMaxUnjustifiedMinuteCount = 30;
constexpr double kDecisionDelayS = 20;       // From a change of level to the command that answers it.
constexpr double kGateBurstFraction = 0.05;  // Of a gate's capacity, for one minute.
// The guard opens from a reading 4 standard deviations under the limit, and noise stays under 5.
constexpr double kFloodLevelDeviationCount = 9;
// The ratings omit ponded head and a weir's end sections, which never double a flow.
constexpr double kMaxCapacityFactor = 2;

// Within 0.3 m or 15% of `limit_m`, whichever is more, and at least half of it.
bool is_near_limit(double depth_m, double limit_m) {
  return depth_m >= std::max(limit_m / 2, std::min(limit_m - 0.3, 0.85 * limit_m));
}

// A fixed-speed pump can only keep to a flow on average. With n starts an hour, a cycle of 3600 s / n at
// the worst duty, one half, runs ahead of its mean by a quarter of the cycle.
double compute_pump_burst_l(const AuditedSite& site) {
  constexpr int64_t kQuarterHourMs = 900'000;
  double burst_l = 0;
  for (const AuditedActuator& pump : site.actuators) {
    if (pump.is_pump) {
      burst_l += pump.capacity_lps / 1000 *
                 std::max(pump.min_run_ms, kQuarterHourMs / std::max<int64_t>(1, pump.max_starts_per_hour));
    }
  }
  return std::max(burst_l, site.pump_cycle_volume_l);
}

int64_t convert_to_minute_ml(double flow_lps) {
  return std::abs(flow_lps) < 1e9 ? static_cast<int64_t>(flow_lps * kMinuteMs) : 0;  // 0 for NaN.
}

}  // namespace

ReleaseTotals& ReleaseTotals::operator+=(const ReleaseTotals& other) {
  total_ml += other.total_ml;
  safety_ml += other.safety_ml;
  override_ml += other.override_ml;
  hardware_ml += other.hardware_ml;
  unchecked_count += other.unchecked_count;
  minute_count += other.minute_count;
  cloudburst_minute_count += other.cloudburst_minute_count;
  draw_minute_count += other.draw_minute_count;
  false_alarm_minute_count += other.false_alarm_minute_count;
  return *this;
}

std::vector<double> compute_upstream_bursts_l(std::span<const AuditedSite> sites) {
  std::vector<double> bursts_l(sites.size());
  for (const AuditedSite& source : sites) {
    const double burst_l = compute_pump_burst_l(source);
    for (size_t site = source.parent;
         burst_l > 0 && site < sites.size() && compute_pump_burst_l(sites[site]) == 0;
         site = sites[site].parent) {
      bursts_l[site] += burst_l;
    }
  }
  return bursts_l;
}

ReleaseChecker::ReleaseChecker(const AuditManifest& manifest, const AuditedSite& site,
                               double upstream_burst_l)
    : manifest_(manifest),
      site_(site),
      burst_l_(compute_pump_burst_l(site)),
      upstream_burst_l_(upstream_burst_l) {
  int64_t settling_ms = 0;
  for (const AuditedActuator& actuator : site.actuators) {
    capacity_lps_ += actuator.capacity_lps;
    if (actuator.is_pump) {
      has_pump_ = true;
      settling_ms = std::max(settling_ms, actuator.min_run_ms);
      opening_delay_s_ = std::max(opening_delay_s_, actuator.min_rest_ms / 1000.0);
    } else {
      settling_ms = std::max(settling_ms, actuator.stroke_ms);
      stroke_s_ = std::max(stroke_s_, actuator.stroke_ms / 1000.0);
      burst_l_ += actuator.capacity_lps * kGateBurstFraction * kMinuteS;
    }
  }
  opening_delay_s_ = kDecisionDelayS + std::max(opening_delay_s_, stroke_s_ / 2);
  lookback_ms_ = kMinuteMs + kReactionMs + settling_ms;
}

void ReleaseChecker::set_allocation(const AllocationRow& row) {
  allocation_lps_ = row.flow_mlps / 1000.0;
  allocations_lps_.set_value(row.time_ms, allocation_lps_);
}

void ReleaseChecker::add_draw(const OverflowDrawRow& row, DrawConditions conditions) {
  has_false_alarm_ |= !conditions.has_forecast;
  if (!conditions.has_runoff) {
    has_unjustified_draw_ = true;
    return;
  }
  draws_lps_.add_pulse(row.time_ms, std::min(row.flow_mlps / 1000.0, site_.overflow_share_lps));
}

void ReleaseChecker::check_unjustified_draws(const ReleaseRow& row, Findings& findings) {
  const bool is_counted = std::exchange(has_unjustified_draw_, false);
  unjustified_minute_count_ = std::max(0, unjustified_minute_count_ + (is_counted ? 1 : -1));
  if (unjustified_minute_count_ > kMaxUnjustifiedMinuteCount) {
    findings.add_violation({ViolationKind::kExcessAllocation, site_.name, row.time_ms},
                           "{} drew on its overflow share for {} minutes at a runoff under {:.1f} L/s",
                           site_.name, unjustified_minute_count_, site_.draw_threshold_lps);
    unjustified_minute_count_ = 0;
  }
}

void ReleaseChecker::check_release(const ReleaseRow& row, ReleaseConditions conditions, Findings& findings) {
  check_unjustified_draws(row, findings);
  const int64_t start_ms = row.time_ms - lookback_ms_;
  gauge_error_m_ = std::max(excess_l_ > 0 ? gauge_error_m_ : 0, gauge_errors_m_.find_maximum(start_ms));
  const int uncontrolled_percent = site_.is_left_to_model ? 100 : row.uncontrolled_percent;
  const double uncontrolled_lps = uncontrolled_percent > 0 ? uncontrolled_percent / 100.0 * row.flow_lps : 0;
  ReleaseRow controlled = row;
  controlled.flow_lps = static_cast<float>(row.flow_lps - uncontrolled_lps);
  const double own_exempt_lps = std::min(
      std::max(0.0, conditions.is_cloudburst ? controlled.flow_lps : compute_exempt_flow_lps(controlled)),
      kMaxCapacityFactor * capacity_lps_);
  exempt_flows_lps_.set_value(row.time_ms - kMinuteMs, own_exempt_lps);
  uncontrolled_flows_lps_.set_value(row.time_ms - kMinuteMs, uncontrolled_lps);
  // The second term is the flow of equipment that the controller has just taken over.
  const double exempt_lps = exempt_flows_lps_.find_maximum(start_ms) +
                            (uncontrolled_flows_lps_.find_maximum(start_ms) - uncontrolled_lps);
  const double drawn_lps = draws_lps_.find_maximum(start_ms);
  const double allocation_lps = allocations_lps_.find_maximum(start_ms) + drawn_lps;

  last_cloudburst_ms_ = conditions.is_cloudburst ? row.time_ms : last_cloudburst_ms_;
  totals_.minute_count += std::ssize(site_.actuators);
  totals_.cloudburst_minute_count += last_cloudburst_ms_ >= start_ms ? std::ssize(site_.actuators) : 0;
  totals_.draw_minute_count += drawn_lps > 0 ? std::ssize(site_.actuators) : 0;
  totals_.false_alarm_minute_count +=
      std::exchange(has_false_alarm_, false) ? std::ssize(site_.actuators) : 0;
  totals_.total_ml += convert_to_minute_ml(row.flow_lps);
  const bool follows_model = site_.is_left_to_model && row.reason < Reason::kOverride;
  totals_.get_exempt_ml(follows_model ? Reason::kHardware : row.reason) +=
      convert_to_minute_ml(uncontrolled_lps);
  const bool is_controlled = uncontrolled_percent < 100;
  if (is_controlled && site_.parent != kNoSite && !conditions.is_allocation_known) {
    ++totals_.unchecked_count;
  } else if (is_controlled && site_.parent != kNoSite) {
    totals_.safety_ml += convert_to_minute_ml(
        std::max(0.0, std::min<double>(controlled.flow_lps, exempt_lps) - allocation_lps));
    check_excess(controlled, allocation_lps, exempt_lps, findings);
  } else if (conditions.is_allocation_known) {
    // An uncontrolled minute adds no excess, and its whole flow counts against a shortfall.
    excess_l_ = std::max(0.0, excess_l_ - std::max(0.0, allocation_lps_ - row.flow_lps) * kMinuteS);
  }
  is_pumping_down_ = has_pump_ && is_controlled && own_exempt_lps > 0;
  previous_ = row;
}

double ReleaseChecker::compute_exempt_flow_lps(const ReleaseRow& row) const {
  if (!manifest_.has_true_state()) {
    return row.reason == Reason::kSafety ? row.flow_lps : 0;
  }
  const double peak_depth_m = row.depth_m + row.peak_height_cm / 100.0;
  if (peak_depth_m >= site_.max_depth_m - kFloodLevelDeviationCount * manifest_.sensor_noise_m) {
    return row.flow_lps;  // P1 commands every actuator fully open.
  }
  // By continuity. Water above the full depth counts as inflow when it leaves.
  const double inflow_lps =
      row.flow_lps +
      (site_.compute_free_volume_l(previous_.depth_m) - site_.compute_free_volume_l(row.depth_m)) / kMinuteS;
  const bool is_full =
      is_near_limit(peak_depth_m, site_.full_depth_m) ||
      site_.compute_free_volume_l(peak_depth_m) < (inflow_lps - allocation_lps_) * opening_delay_s_ ||
      (is_pumping_down_ && row.flow_lps > 0);
  const bool is_at_crest = !is_near_limit(std::max(peak_depth_m, site_.full_depth_m), site_.max_depth_m);
  const bool is_downstream_over_limit =
      std::max(previous_.downstream_freeboard_cm, row.downstream_freeboard_cm) / 100.0 <
      -manifest_.get_max_sensor_error_m();
  return is_full && !(is_at_crest && is_downstream_over_limit) ? inflow_lps : 0;
}

void ReleaseChecker::check_excess(const ReleaseRow& row, double allocation_lps, double exempt_lps,
                                  Findings& findings) {
  const double surplus_lps = row.flow_lps - add_metering_tolerance(std::max(allocation_lps, exempt_lps));
  findings.count_checks();
  if (excess_l_ == 0) {
    initial_gate_opening_ = stroke_s_ > 0 ? previous_.gate_opening_percent / 100.0 : 0;
    peak_surplus_lps_ = 0;
  }
  peak_surplus_lps_ = std::max(peak_surplus_lps_, std::min(surplus_lps, capacity_lps_));
  excess_l_ = std::max(0.0, excess_l_ + surplus_lps * kMinuteS);
  // A gate needs a minute to detect a surge and then its stroke. One at rest passes the pulses of pumps.
  const double max_excess_l = burst_l_ + peak_surplus_lps_ * (kMinuteS + stroke_s_) * initial_gate_opening_ +
                              (initial_gate_opening_ == 1 ? upstream_burst_l_ : 0);
  if (excess_l_ > max_excess_l || std::isnan(row.flow_lps)) {
    findings.add_violation(
        {ViolationKind::kExcessRelease, site_.name, row.time_ms, gauge_error_m_},
        "{} released {:.1f} L/s under {} against a holding of {:.1f} L/s and an exempt flow "
        "of {:.1f} L/s, at a depth of {:.2f} m (full at {:.2f} m)",
        site_.name, row.flow_lps, get_reason_name(row.reason), allocation_lps, exempt_lps, row.depth_m,
        site_.full_depth_m);
    excess_l_ = 0;
  }
}

}  // namespace stormmesh::audit
