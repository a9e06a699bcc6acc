#include "simulation/audit/permit_checker.h"

#include <algorithm>
#include <iterator>

#include "simulation/audit/cloudburst_spans.h"

namespace stormmesh::audit {
namespace {

constexpr int64_t kOneMinuteMs = 60'000;
constexpr double kMsPerHour = 3.6e6;
// The longest revocation, and 30 minutes for a level to fade and to cross the city.
constexpr int64_t kMaxRevocationMs = 60 * kOneMinuteMs;
// A gauge that has tipped within this time does not count as dry.
constexpr int64_t kMinDryTimeMs = 120 * kOneMinuteMs;
// A fault affects the permits for this long after its end.
constexpr int64_t kFaultTailMs = 30 * kOneMinuteMs;
// From a boot to the first map, beside its transport.
constexpr int64_t kMaxPendingMs = 5 * kOneMinuteMs;
// A gauge's first minute, its filter, the site's decision and the PLC's watchdog.
constexpr int64_t kReactionMs = 4 * kOneMinuteMs;
// At each hop, beside its delay: the repeats of a lost frame.
constexpr int64_t kHopRepeatMs = 10'000;
// A site may extrapolate a rise of the intensity up to this multiple.
constexpr double kMaxExtrapolation = 2;
// Rain of this multiple of the revoking intensity, and one tip a minute more, must revoke.
constexpr double kCertainFactor = 1.5;

bool overlaps(const std::vector<TimeSpan>& spans, int64_t start_ms, int64_t end_ms) {
  const auto span = std::ranges::lower_bound(spans, start_ms, {}, &TimeSpan::end_ms);
  return span != spans.end() && span->start_ms <= end_ms;
}

bool covers(const std::vector<TimeSpan>& spans, int64_t start_ms, int64_t end_ms) {
  const auto span = std::ranges::lower_bound(spans, end_ms, {}, &TimeSpan::end_ms);
  return span != spans.end() && span->start_ms <= start_ms;
}

std::vector<TimeSpan> merge_spans(std::vector<TimeSpan> spans) {
  std::ranges::sort(spans, {}, &TimeSpan::start_ms);
  std::vector<TimeSpan> merged;
  for (const TimeSpan& span : spans) {
    if (!merged.empty() && span.start_ms <= merged.back().end_ms) {
      merged.back().end_ms = std::max(merged.back().end_ms, span.end_ms);
    } else {
      merged.push_back(span);
    }
  }
  return merged;
}

std::vector<TimeSpan> find_rain_spans(const AuditedGauge& gauge, double factor, double min_mm_per_h) {
  std::vector<TimeSpan> spans;
  for (const AuditedRain& rain : gauge.rain) {
    if (factor * rain.mm_per_h >= min_mm_per_h) {
      spans.push_back({rain.start_ms, rain.end_ms});
    }
  }
  return merge_spans(std::move(spans));
}

// From when each interval has brought two tips, until the gauge may count as dry after it.
std::vector<TimeSpan> find_tip_spans(const AuditedGauge& gauge, double tip_mm) {
  std::vector<TimeSpan> spans;
  for (const AuditedRain& rain : gauge.rain) {
    const double fill_ms = 2 * tip_mm * kMsPerHour / (gauge.min_factor * rain.mm_per_h);
    if (fill_ms <= static_cast<double>(std::min(rain.end_ms - rain.start_ms, kMinDryTimeMs))) {
      const auto whole_fill_ms = static_cast<int64_t>(fill_ms);
      spans.push_back({rain.start_ms + whole_fill_ms, rain.end_ms - whole_fill_ms + kMinDryTimeMs});
    }
  }
  return merge_spans(std::move(spans));
}

}  // namespace

PermitChecker::PermitChecker(const AuditInput& input) : manifest_(input.manifest), facts_(manifest_.permits) {
  if (facts_.sites.empty()) {
    return;
  }
  runoff_spans_ = find_permit_runoff_spans(input);
  const double tip_mm_per_h = 60 * facts_.tip_mm;
  for (const AuditedGauge& gauge : facts_.gauges) {
    manifest_.get_site(gauge.site);  // Validates the index.
    tip_spans_.push_back(find_tip_spans(gauge, facts_.tip_mm));
  }
  for (size_t site = 0; site < manifest_.sites.size(); ++site) {
    int64_t& hop_count = root_hop_counts_.emplace_back();
    for (size_t next = site; next < manifest_.sites.size() && hop_count < std::ssize(manifest_.sites);
         next = manifest_.sites[next].parent) {
      ++hop_count;
    }
    const AuditedPermit& permit = facts_.sites.at(site);
    std::vector<size_t>& covering = covering_gauges_.emplace_back();
    for (size_t gauge = 0; gauge < facts_.gauges.size(); ++gauge) {
      if ((facts_.gauges[gauge].zone_bit & permit.covering_zones) != 0) {
        covering.push_back(gauge);
      }
    }
    const double mm_per_h = permit.revoking_mm_per_h;
    if (mm_per_h == 0 || possible_spans_.contains(mm_per_h)) {
      continue;
    }
    Spans spans;
    std::vector<Spans>& certain_spans = certain_spans_[mm_per_h];
    for (const AuditedGauge& gauge : facts_.gauges) {
      std::ranges::copy(find_rain_spans(gauge, gauge.max_factor, mm_per_h / kMaxExtrapolation - tip_mm_per_h),
                        std::back_inserter(spans));
      certain_spans.push_back(
          find_rain_spans(gauge, gauge.min_factor, kCertainFactor * mm_per_h + tip_mm_per_h));
    }
    possible_spans_[mm_per_h] = merge_spans(std::move(spans));
  }
}

void PermitChecker::check_handover(const HandoverRow& row, Findings& findings) const {
  if (facts_.sites.empty() || allows_storage(row.permit)) {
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

const char* PermitChecker::find_objection(const HandoverRow& row) const {
  const int64_t time_ms = row.time_ms;
  const bool has_runoff = overlaps(runoff_spans_[row.site], time_ms - kOneMinuteMs, time_ms + kOneMinuteMs);
  if (row.permit == PermitState::kRevokedByRain) {
    return has_revoking_rain(row.site, time_ms) ? nullptr : "no gauge had rain that could revoke it";
  }
  if (row.permit == PermitState::kRevokedByRunoff) {
    return has_runoff || has_fault(time_ms, time_ms) ? nullptr : "it had no runoff that could revoke it";
  }
  if (!facts_.sites[row.site].needs_permit) {
    return "it needs none";
  }
  if (row.permit == PermitState::kDry) {
    return !has_recent_tip(row.site, time_ms) || may_lack_levels(time_ms - kMinDryTimeMs, time_ms)
               ? nullptr
               : "its gauges were not dry";
  }
  if (is_awaiting_first_map(row)) {
    return nullptr;
  }
  if (row.permit == PermitState::kPending) {
    return may_lack_levels(time_ms, time_ms) ? nullptr : "it had not just booted";
  }
  // Gauges that are dry while the runoff shows rain vouch for nothing.
  return (has_runoff && !has_recent_tip(row.site, time_ms)) ||
                 may_lack_levels(time_ms - (has_runoff ? kMinDryTimeMs : 0), time_ms)
             ? nullptr
             : "its gauges and the radio were working";
}

void PermitChecker::check_release(const ReleaseRow& row, Findings& findings) const {
  if (facts_.sites.empty() || !facts_.sites[row.site].needs_permit || row.reason != Reason::kMesh) {
    return;
  }
  const auto spans = certain_spans_.find(facts_.sites[row.site].revoking_mm_per_h);
  if (spans == certain_spans_.end()) {
    return;
  }
  const AuditedSite& site = manifest_.sites[row.site];
  int64_t actuator_delay_ms = 0;
  for (const AuditedActuator& actuator : site.actuators) {
    actuator_delay_ms = std::max({actuator_delay_ms, actuator.min_run_ms, actuator.min_rest_ms});
  }
  for (const size_t gauge : covering_gauges_[row.site]) {
    const int64_t start_ms = row.time_ms - kOneMinuteMs - kReactionMs - actuator_delay_ms -
                             compute_transport_ms(row.site, facts_.gauges[gauge]);
    if (covers(spans->second[gauge], start_ms, row.time_ms) && !may_lack_levels(start_ms, row.time_ms)) {
      findings.count_checks();
      findings.add_violation({ViolationKind::kExcessRelease, site.name, row.time_ms},
                             "{} still drove its actuators after {} s of rain at {} that revokes its permit",
                             site.name, (row.time_ms - start_ms) / 1000,
                             manifest_.sites[facts_.gauges[gauge].site].name);
      return;
    }
  }
}

// A gauge's site that has been paused or without readings may publish the level from before that fault.
bool PermitChecker::has_revoking_rain(SiteIndex site, int64_t time_ms) const {
  int64_t start_ms = time_ms - kMaxRevocationMs;
  for (const AuditedFault& fault : facts_.faults) {
    if (fault.start_ms <= time_ms && fault.end_ms >= time_ms - kMaxRevocationMs) {
      start_ms = std::min(start_ms, fault.start_ms - kFaultTailMs);
    }
  }
  const auto spans = possible_spans_.find(facts_.sites[site].revoking_mm_per_h);
  return spans != possible_spans_.end() && overlaps(spans->second, start_ms, time_ms);
}

bool PermitChecker::is_awaiting_first_map(const HandoverRow& row) const {
  const int64_t age_ms = std::min(row.time_ms, int64_t{1000} * row.reboot_age_s);
  return std::ranges::all_of(covering_gauges_[row.site], [&](size_t gauge) {
    return age_ms <= kMaxPendingMs + compute_transport_ms(row.site, facts_.gauges[gauge]);
  });
}

bool PermitChecker::has_recent_tip(SiteIndex site, int64_t time_ms) const {
  return std::ranges::any_of(covering_gauges_[site], [&](size_t gauge) {
    const int64_t delay_ms = kOneMinuteMs + kReactionMs + compute_transport_ms(site, facts_.gauges[gauge]);
    return covers(tip_spans_[gauge], time_ms - delay_ms, time_ms);
  });
}

// Real processes can stall or be killed with no entry in the scenario.
bool PermitChecker::may_lack_levels(int64_t start_ms, int64_t end_ms) const {
  return !facts_.is_reliable || manifest_.has_real_disks || has_fault(start_ms, end_ms);
}

bool PermitChecker::has_fault(int64_t start_ms, int64_t end_ms) const {
  return std::ranges::any_of(facts_.faults, [&](const AuditedFault& fault) {
    return fault.start_ms <= end_ms && fault.end_ms + kFaultTailMs >= start_ms;
  });
}

// A level may travel to the root and back.
int64_t PermitChecker::compute_transport_ms(SiteIndex site, const AuditedGauge& gauge) const {
  return (root_hop_counts_[site] + root_hop_counts_[gauge.site]) * (facts_.max_hop_delay_ms + kHopRepeatMs);
}

}  // namespace stormmesh::audit
