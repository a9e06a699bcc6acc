#include "simulation/audit/permit_checker.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "simulation/audit/cloudburst_spans.h"

namespace stormmesh::audit {
namespace {

constexpr int64_t kOneMinuteMs = 60'000;
constexpr double kMsPerHour = 3.6e6;

// Bounds on the law in control/rain_*. They must change with it.
// The longest revocation, and 30 minutes for a level to fade and to cross the city.
constexpr int64_t kMaxRevocationMs = 60 * kOneMinuteMs;
// A gauge that has tipped within this time does not count as dry.
constexpr int64_t kMinDryTimeMs = 120 * kOneMinuteMs;
// From a boot to the first map, beside its transport.
constexpr int64_t kMaxPendingMs = 5 * kOneMinuteMs;
// A gauge's level is at least its tips through a first-order filter, whose time constant is in this range.
constexpr double kMinFilterTimeMs = 60'000;
constexpr double kMaxFilterTimeMs = 70'000;
// Of a larger tip it may spread the rest over the time since the previous one, and so miss it at an onset.
constexpr double kMaxSuddenTipMm = 0.2;
// From the end of an outage until levels flow again, beside their transport: a boot, and a gauge's first
// minute.
constexpr int64_t kRecoveryMs = 3 * kOneMinuteMs;
// A false runoff revokes for this long after its cause has ended.
constexpr int64_t kRunoffFaultTailMs = 30 * kOneMinuteMs;
// A gauge wakes the mesh once it has counted this much more than the leak, for which lighter rain needs a
// longer window. Each further tip keeps the mesh awake beyond the next, if they are at most this far apart.
constexpr double kWakingRainMm = 0.3;
constexpr double kLeakMmPerH = 1;
constexpr std::array kWakingWindowsMs{8 * kOneMinuteMs, 30 * kOneMinuteMs};
constexpr int64_t kMaxWakingTipIntervalMs = 6 * kOneMinuteMs;
// A site that has woken waits up to this long for its inputs.
constexpr int64_t kMaxWakingMs = 4 * kOneMinuteMs;
// The most between two rows of a site at rest.
constexpr int64_t kRestRowIntervalMs = 15 * kOneMinuteMs;

// From a level at its gauge to a command: the samples, the decision, and one run of lost frames.
constexpr int64_t kReactionMs = 45'000;
// At each hop, beside its delay: the usual repeats of a lost frame.
constexpr int64_t kHopRepeatMs = 3'000;

// The counted rain lags the true rain by less than a tip, which the filter turns into this error.
double compute_tip_error_mm_per_h(double tip_mm) { return tip_mm * kMsPerHour / kMinFilterTimeMs; }

SpanSet find_possible_spans(const AuditedGauge& gauge, double min_mm_per_h) {
  std::vector<TimeSpan> spans;
  for (const AuditedRain& rain : gauge.rain) {
    if (gauge.max_factor * rain.mm_per_h >= min_mm_per_h) {
      spans.push_back({rain.start_ms, rain.end_ms});
    }
  }
  return SpanSet(std::move(spans));
}

// When the filtered rain is at least `min_mm_per_h`. This takes each fall of the rain at once, so it holds
// for any faster filter too.
SpanSet find_certain_spans(const AuditedGauge& gauge, double min_mm_per_h) {
  std::vector<TimeSpan> spans;
  double filtered_mm_per_h = 0;
  int64_t previous_end_ms = 0;
  for (const AuditedRain& rain : gauge.rain) {
    const double mm_per_h = gauge.min_factor * rain.mm_per_h;
    const double lag_mm_per_h =
        mm_per_h - (rain.start_ms == previous_end_ms ? std::min(filtered_mm_per_h, mm_per_h) : 0);
    if (mm_per_h > min_mm_per_h) {
      const int64_t start_ms =
          rain.start_ms +
          std::llround(kMaxFilterTimeMs * std::log(std::max(1.0, lag_mm_per_h / (mm_per_h - min_mm_per_h))));
      if (start_ms < rain.end_ms) {
        spans.push_back({start_ms, rain.end_ms});
      }
    }
    filtered_mm_per_h = mm_per_h - lag_mm_per_h * std::exp(static_cast<double>(rain.start_ms - rain.end_ms) /
                                                           kMaxFilterTimeMs);
    previous_end_ms = rain.end_ms;
  }
  return SpanSet(std::move(spans));
}

// From when each interval has brought two tips, until the gauge may count as dry after it.
SpanSet find_tip_spans(const AuditedGauge& gauge, double tip_mm) {
  std::vector<TimeSpan> spans;
  for (const AuditedRain& rain : gauge.rain) {
    const double fill_ms = 2 * tip_mm * kMsPerHour / (gauge.min_factor * rain.mm_per_h);
    if (fill_ms <= static_cast<double>(std::min(rain.end_ms - rain.start_ms, kMinDryTimeMs))) {
      const auto whole_fill_ms = static_cast<int64_t>(fill_ms);
      spans.push_back({rain.start_ms + whole_fill_ms, rain.end_ms - whole_fill_ms + kMinDryTimeMs});
    }
  }
  return SpanSet(std::move(spans));
}

}  // namespace

PermitChecker::PermitChecker(const AuditInput& input) : manifest_(input.manifest), facts_(manifest_.permits) {
  if (facts_.sites.empty()) {
    return;
  }
  faults_ = find_permit_faults(manifest_);
  for (std::vector<TimeSpan>& spans : find_permit_runoff_spans(input)) {
    runoff_spans_.emplace_back(std::move(spans));
  }
  for (const AuditedGauge& gauge : facts_.gauges) {
    tip_spans_.push_back(find_tip_spans(gauge, facts_.tip_mm));
    rain_spans_.push_back(find_possible_spans(gauge, gauge.max_factor * kLeakMmPerH));
    std::vector<WakingRain>& rains = waking_rains_.emplace_back();
    for (const int64_t window_ms : kWakingWindowsMs) {
      const double min_mm_per_h = std::max(
          kLeakMmPerH + (kWakingRainMm + facts_.tip_mm) * kMsPerHour / static_cast<double>(window_ms),
          facts_.tip_mm * kMsPerHour / kMaxWakingTipIntervalMs);
      rains.push_back({window_ms, find_certain_spans(gauge, min_mm_per_h)});
    }
  }
  const double error_mm_per_h = compute_tip_error_mm_per_h(facts_.tip_mm);
  const double onset_error_mm_per_h =
      compute_tip_error_mm_per_h(std::max(0.0, facts_.tip_mm - kMaxSuddenTipMm));
  for (const AuditedPermit& permit : facts_.sites) {
    const double mm_per_h = permit.revoking_mm_per_h;
    if (mm_per_h == 0 || revoking_rains_.contains(mm_per_h)) {
      continue;
    }
    std::vector<RevokingRain>& rains = revoking_rains_[mm_per_h];
    for (const AuditedGauge& gauge : facts_.gauges) {
      rains.push_back({find_possible_spans(gauge, mm_per_h - error_mm_per_h),
                       find_certain_spans(gauge, mm_per_h + error_mm_per_h + onset_error_mm_per_h)});
    }
  }
}

void PermitChecker::check_handover(const HandoverRow& row, Findings& findings, int64_t last_rest_ms) const {
  if (facts_.sites.empty() || allows_storage(row.permit) || row.permit == PermitState::kResting ||
      is_awaiting_map_after_rest(row, last_rest_ms)) {
    return;
  }
  findings.count_checks();
  if (const char* objection = find_objection(row)) {
    const std::string& name = manifest_.sites[row.site].name;
    findings.add_violation({ViolationKind::kExcessRelease, name, row.time_ms},
                           "{} left its actuators to the hardware without a rain permit, but {}", name,
                           objection);
  }
}

// `row.permit` may be a minute old.
const char* PermitChecker::find_objection(const HandoverRow& row) const {
  const int64_t time_ms = row.time_ms;
  const SiteFaultSpans& faults = faults_[row.site];
  const bool may_see_runoff =
      runoff_spans_[row.site].overlaps(time_ms - kOneMinuteMs, time_ms + kOneMinuteMs) ||
      faults.subtree_faults.overlaps(time_ms - kRunoffFaultTailMs, time_ms);
  if (row.permit == PermitState::kRevokedByRain) {
    return has_revoking_rain(row.site, time_ms) ? nullptr : "no gauge had rain that could revoke it";
  }
  if (row.permit == PermitState::kRevokedByRunoff) {
    return may_see_runoff ? nullptr : "it had no runoff that could revoke it";
  }
  if (!facts_.sites[row.site].needs_permit) {
    return "it needs none";
  }
  if (row.permit == PermitState::kDry) {
    return knows_recent_tip(row.site, time_ms) ? "its gauges were not dry" : nullptr;
  }
  if (is_awaiting_first_map(row) || std::ranges::all_of(faults.paths, [&](const GaugePath& path) {
        return may_lack_level(path, time_ms - kOneMinuteMs, time_ms);
      })) {
    return nullptr;
  }
  if (row.permit == PermitState::kPending) {
    return "it had not just booted";
  }
  // Gauges that are dry while the runoff shows rain vouch for nothing.
  return may_see_runoff && !knows_recent_tip(row.site, time_ms) ? nullptr
                                                                : "a gauge and the radio to it were working";
}

// `row.reason` shows that the law drove every actuator throughout the minute.
void PermitChecker::check_release(const ReleaseRow& row, Findings& findings) const {
  if (facts_.sites.empty() || row.reason > Reason::kLocal || row.has_unfit_actuator) {
    return;
  }
  const auto rains = revoking_rains_.find(facts_.sites[row.site].revoking_mm_per_h);
  if (rains == revoking_rains_.end()) {
    return;
  }
  const AuditedSite& site = manifest_.sites[row.site];
  int64_t actuator_delay_ms = 0;
  for (const AuditedActuator& actuator : site.actuators) {
    actuator_delay_ms = std::max(actuator_delay_ms,
                                 actuator.is_pump ? std::max(actuator.min_run_ms, actuator.min_rest_ms) : 0);
  }
  for (const GaugePath& path : faults_[row.site].paths) {
    const TimeSpan* span =
        rains->second[path.gauge].certain.find_overlap(row.time_ms - kOneMinuteMs + 1, row.time_ms);
    if (span == nullptr) {
      continue;
    }
    const int64_t end_ms = std::min(span->end_ms, row.time_ms);
    const int64_t start_ms = end_ms - kReactionMs - actuator_delay_ms - compute_transport_ms(path);
    // After an outage the gauge's filter starts anew.
    const int64_t filter_start_ms = start_ms - std::llround(4 * kMaxFilterTimeMs);
    if (start_ms >= span->start_ms && filter_start_ms >= 0 &&
        !may_lack_level(path, filter_start_ms, end_ms) &&
        !faults_[row.site].own_faults.overlaps(start_ms - kRecoveryMs, end_ms)) {
      findings.count_checks();
      findings.add_violation({ViolationKind::kExcessRelease, site.name, row.time_ms},
                             "{} still drove its actuators after {} s of rain at {} that revokes its permit",
                             site.name, (end_ms - span->start_ms) / 1000,
                             manifest_.sites[facts_.gauges[path.gauge].site].name);
      return;
    }
  }
}

// Any gauge counts, since dry covering gauges defer to the others. A gauge's site that has been paused or
// without readings may publish the level from before that outage, and a site restores a revocation at its
// boot.
bool PermitChecker::has_revoking_rain(SiteIndex site, int64_t time_ms) const {
  const auto rains = revoking_rains_.find(facts_.sites[site].revoking_mm_per_h);
  if (rains == revoking_rains_.end()) {
    return false;
  }
  const auto find_start_ms = [&](size_t faulty_site) {
    const TimeSpan* outage = faults_[faulty_site].outages.find_overlap(time_ms - kMaxRevocationMs, time_ms);
    return (outage != nullptr ? outage->start_ms : time_ms) - kMaxRevocationMs;
  };
  for (size_t gauge = 0; gauge < facts_.gauges.size(); ++gauge) {
    const int64_t start_ms = std::min(find_start_ms(site), find_start_ms(facts_.gauges[gauge].site));
    if (rains->second[gauge].possible.overlaps(start_ms, time_ms)) {
      return true;
    }
  }
  return false;
}

bool PermitChecker::knows_waking_rain(SiteIndex site, int64_t time_ms) const {
  return !facts_.sites.empty() && std::ranges::any_of(faults_[site].paths, [&](const GaugePath& path) {
    return std::ranges::any_of(waking_rains_[path.gauge], [&](const WakingRain& rain) {
      const int64_t start_ms =
          time_ms - kOneMinuteMs - kMaxWakingMs - kReactionMs - compute_transport_ms(path) - rain.window_ms;
      return rain.spans.covers(start_ms, time_ms) && !may_lack_level(path, start_ms, time_ms);
    });
  });
}

bool PermitChecker::has_steady_rain(SiteIndex site, int64_t start_ms, int64_t end_ms) const {
  return std::ranges::any_of(faults_[site].paths, [&](const GaugePath& path) {
    return rain_spans_[path.gauge].covers(start_ms, end_ms);
  });
}

// The wake must reach a gauge before its level can come back, which in a deep sewer outlasts the wait.
bool PermitChecker::is_awaiting_map_after_rest(const HandoverRow& row, int64_t last_rest_ms) const {
  return row.permit == PermitState::kExpired && facts_.sites[row.site].needs_permit &&
         std::ranges::all_of(faults_[row.site].paths, [&](const GaugePath& path) {
           const int64_t round_trip_ms = kReactionMs + 2 * compute_transport_ms(path);
           return round_trip_ms > kMaxWakingMs &&
                  row.time_ms <= last_rest_ms + kRestRowIntervalMs + round_trip_ms;
         });
}

bool PermitChecker::is_awaiting_first_map(const HandoverRow& row) const {
  const int64_t age_ms = std::min(row.time_ms, int64_t{1000} * row.reboot_age_s);
  return std::ranges::all_of(faults_[row.site].paths, [&](const GaugePath& path) {
    return age_ms <= kMaxPendingMs + compute_transport_ms(path);
  });
}

// A gauge forgets its tips in an outage.
bool PermitChecker::knows_recent_tip(SiteIndex site, int64_t time_ms) const {
  return std::ranges::any_of(faults_[site].paths, [&](const GaugePath& path) {
    const int64_t start_ms = time_ms - kOneMinuteMs - kRecoveryMs - compute_transport_ms(path);
    const SpanSet& gauge_outages = faults_[facts_.gauges[path.gauge].site].gauge_outages;
    return tip_spans_[path.gauge].covers(start_ms, time_ms) &&
           !may_lack_level(path, time_ms - kOneMinuteMs, time_ms) &&
           !gauge_outages.overlaps(start_ms - kMinDryTimeMs, time_ms);
  });
}

// Real processes can stall or be killed with no entry in the scenario.
bool PermitChecker::may_lack_level(const GaugePath& path, int64_t start_ms, int64_t end_ms) const {
  return !facts_.is_reliable || manifest_.has_real_disks ||
         path.outages.overlaps(start_ms - kRecoveryMs - compute_transport_ms(path), end_ms);
}

int64_t PermitChecker::compute_transport_ms(const GaugePath& path) const {
  return path.hop_count * (facts_.max_hop_delay_ms + kHopRepeatMs);
}

}  // namespace stormmesh::audit
