// P4, in eight parts: the allocations at a site sum to no more than its offer, or than a pipe that they
// share; a relay's offer is within its own allocation; and those in offer_checker.h, release_checker.h,
// handover_checker.h and refill_checker.h.

#include <algorithm>
#include <future>
#include <vector>

#include "simulation/audit/checkers.h"
#include "simulation/audit/cloudburst_spans.h"
#include "simulation/audit/findings.h"
#include "simulation/audit/handover_checker.h"
#include "simulation/audit/offer_checker.h"
#include "simulation/audit/operator_spans.h"
#include "simulation/audit/permit_checker.h"
#include "simulation/audit/refill_checker.h"
#include "simulation/audit/release_checker.h"
#include "simulation/audit/rest_checker.h"

namespace stormmesh::audit {
namespace {

constexpr int64_t kMinuteMs = 60'000;
constexpr double kMillilitresPerLitre = 1000;

// What all threads share.
struct GrantEvidence {
  // Each is a serial pass over the runoff. With a thread for each, they run beside the rest of the
  // constructor.
  struct SpanSearches {
    explicit SpanSearches(const AuditInput& input)
        : policy(input.thread_count >= 4 ? std::launch::async : std::launch::deferred),
          cloudbursts(std::async(policy, find_cloudburst_spans, input)),
          draws(std::async(policy, find_draw_spans, input)),
          forecasts(std::async(policy, find_forecast_spans, input)) {}

    std::launch policy;
    std::future<std::vector<std::vector<TimeSpan>>> cloudbursts;
    std::future<std::vector<std::vector<TimeSpan>>> draws;
    std::future<std::vector<std::vector<TimeSpan>>> forecasts;
  };

  GrantEvidence(const AuditInput& input, std::vector<std::vector<TimeSpan>> site_operator_spans,
                std::span<const std::vector<PermitChange>> site_permit_changes, SpanSearches searches)
      : manifest(input.manifest),
        permit_changes(site_permit_changes),
        offers(input.directories),
        allocations(input.directories),
        releases(input.directories),
        depths(input.directories),
        gauge_errors(input.directories),
        draws(input.directories),
        handovers(input.directories),
        permit_checker(input),
        operator_spans(std::move(site_operator_spans)),
        cloudburst_spans(searches.cloudbursts.get()),
        draw_spans(searches.draws.get()),
        forecast_spans(searches.forecasts.get()),
        branches(manifest.sites.size()) {
    missing_leases.group_rows(read_evidence<MissingLeasesRow>(input.directories), manifest.sites.size(),
                              SiteRange{0, manifest.sites.size()});
    for (size_t site = 0; site < branches.size(); ++site) {
      if (const SiteIndex parent = manifest.sites[site].parent; parent != kNoSite) {
        branches.at(parent).push_back(site);
      }
    }
  }

  // Whether the machine of `site` kept all of its lease rows of the interval.
  bool are_leases_known(SiteIndex site, int64_t start_ms, int64_t end_ms) const {
    return std::ranges::none_of(missing_leases.get_rows(site), [&](const MissingLeasesRow& span) {
      return span.time_ms <= end_ms && start_ms <= span.end_ms;
    });
  }

  RefillChecker make_refill_checker(SiteIndex site) const {
    if (!manifest.forbids_refills() || site >= permit_changes.size() ||
        site >= manifest.permits.sites.size()) {
      return {manifest.sites[site], {}, {}};
    }
    return {manifest.sites[site], manifest.permits.sites[site], permit_changes[site]};
  }

  const AuditManifest& manifest;
  std::span<const std::vector<PermitChange>> permit_changes;
  EvidenceRows<OfferRow> offers;
  EvidenceRows<AllocationRow> allocations;
  EvidenceRows<ReleaseRow> releases;
  EvidenceRows<DepthRow> depths;
  EvidenceRows<GaugeErrorRow> gauge_errors;
  EvidenceRows<OverflowDrawRow> draws;
  EvidenceRows<HandoverRow> handovers;
  PermitChecker permit_checker;
  SiteRows<MissingLeasesRow> missing_leases;
  // By site.
  std::vector<std::vector<TimeSpan>> operator_spans;
  std::vector<std::vector<TimeSpan>> cloudburst_spans;
  std::vector<std::vector<TimeSpan>> draw_spans;
  std::vector<std::vector<TimeSpan>> forecast_spans;
  std::vector<std::vector<SiteIndex>> branches;
  std::vector<int64_t> offer_lookbacks_ms = compute_offer_lookbacks_ms(manifest.sites);
  std::vector<double> upstream_bursts_l = compute_upstream_bursts_l(manifest.sites);
};

struct GrantFindings {
  Findings leases;      // Parts 1, 2, 5 and 7, which need no gauge.
  Findings true_flows;  // Parts 3, 4 and 8.
  Findings causes;      // Part 6, rain permits and orders.
  ReleaseTotals totals;
  int64_t site_count_without_leases = 0;
  int64_t missing_release_count = 0;
};

// Removes the rows up to and including `time_ms` from the front of `rows`, and calls visit(row) for each.
template <typename Row>
void consume_rows(std::span<const Row>& rows, int64_t time_ms, const auto& visit) {
  for (; !rows.empty() && rows.front().time_ms <= time_ms; rows = rows.subspan(1)) {
    visit(rows.front());
  }
}

// Whether one of `spans` overlaps the minute that ends at `end_ms`. Removes those that ended before it.
bool overlaps_minute(std::span<const TimeSpan>& spans, int64_t end_ms) {
  while (!spans.empty() && spans.front().end_ms < end_ms - kMinuteMs) {
    spans = spans.subspan(1);
  }
  return !spans.empty() && spans.front().start_ms <= end_ms;
}

// Steps through the rows of one offer or allocation, in order of time.
template <typename Row, uint32_t Row::*kFlow>
struct FlowCursor {
  std::span<const Row> rows;  // What remains of the current window.
  uint32_t flow_mlps = 0;
  bool has_flow = false;

  // Returns the time of the next row.
  int64_t advance_to(int64_t time_ms) {
    consume_rows(rows, time_ms, [&](const Row& row) {
      flow_mlps = row.*kFlow;
      has_flow = true;
    });
    return rows.empty() ? INT64_MAX : rows.front().time_ms;
  }
};

using AllocationCursor = FlowCursor<AllocationRow, &AllocationRow::flow_mlps>;

// The rows of one window of time.
struct Window {
  SiteRows<OfferRow> offers;
  SiteRows<AllocationRow, &AllocationRow::branch> allocations;  // Of the range's sites and their branches.
  SiteRows<ReleaseRow> releases;
  SiteRows<DepthRow> depths;
  SiteRows<GaugeErrorRow> gauge_errors;
  SiteRows<OverflowDrawRow> draws;
  SiteRows<HandoverRow> handovers;
};

class SiteChecker {
 public:
  SiteChecker(const GrantEvidence& evidence, SiteIndex index, GrantFindings& result)
      : evidence_(evidence),
        site_(evidence.manifest.sites[index]),
        index_(index),
        result_(result),
        branch_allocations_(evidence.branches[index].size()),
        operator_spans_(evidence.operator_spans[index]),
        cloudburst_spans_(evidence.cloudburst_spans[index]),
        draw_spans_(evidence.draw_spans[index]),
        forecast_spans_(evidence.forecast_spans[index]),
        offer_checker_(evidence.manifest, site_, evidence.offer_lookbacks_ms[index]),
        release_checker_(evidence.manifest, site_, evidence.upstream_bursts_l[index]),
        refill_checker_(evidence.make_refill_checker(index)) {}

  void check_window(const Window& window) {
    check_allocations(window);
    if (site_.is_owner) {
      check_owner(window);
    }
    if (!site_.actuators.empty()) {
      check_releases(window);
      check_handovers(window);
    }
  }

  void finish_checks() {
    const int64_t duration_ms = evidence_.manifest.duration_ms;
    if (site_.is_owner) {
      check_owner_offer({.time_ms = std::max(offer_checker_.get_last_change_ms(), duration_ms)});
    }
    result_.totals += release_checker_.get_totals();
    const bool lacks_leases =
        (site_.parent != kNoSite && !allocation_.has_flow) || (has_unbacked_branches_ && !offer_.has_flow);
    // A controller that never booted has a MissingLeasesRow and no other.
    result_.site_count_without_leases +=
        lacks_leases && evidence_.missing_leases.get_rows(index_).empty() ? 1 : 0;
    if (!site_.actuators.empty()) {
      result_.missing_release_count += std::max<int64_t>(0, duration_ms / kMinuteMs - release_count_);
    }
  }

 private:
  // Checks the site at each time at which its offer, its allocation or a branch's allocation changes.
  void check_allocations(const Window& window) {
    const std::vector<SiteIndex>& branches = evidence_.branches[index_];
    offer_.rows = window.offers.get_rows(index_);
    allocation_.rows = window.allocations.get_rows(index_);
    for (const AllocationRow& row : allocation_.rows) {
      if (row.site != site_.parent) {
        result_.leases.add_violation({ViolationKind::kExcessAllocation, site_.name, row.time_ms},
                                     "{} holds flow at a site that is not its parent", site_.name);
      }
    }
    for (size_t index = 0; index < branches.size(); ++index) {
      branch_allocations_[index].rows = window.allocations.get_rows(branches[index]);
    }
    for (int64_t next_ms = advance_to(branches.empty() && offer_.rows.empty() ? INT64_MAX : INT64_MIN);
         next_ms != INT64_MAX;) {
      const int64_t time_ms = std::exchange(next_ms, advance_to(next_ms));
      const int64_t sum_mlps = sum_allocations_mlps(time_ms, [](SiteIndex) { return true; });
      check_shared_pipes(time_ms);
      if (offer_.has_flow && evidence_.are_leases_known(index_, time_ms, time_ms)) {
        check_offer(time_ms, sum_mlps);
      } else if (offer_.has_flow || sum_mlps > 0) {
        ++result_.totals.unchecked_count;
        has_unbacked_branches_ = true;
      }
    }
  }

  int64_t sum_allocations_mlps(int64_t time_ms, const auto& is_selected) const {
    const std::vector<SiteIndex>& branches = evidence_.branches[index_];
    int64_t sum_mlps = 0;
    for (size_t index = 0; index < branches.size(); ++index) {
      // The last row of a branch whose later rows are lost says nothing about the present.
      if (is_selected(branches[index]) && evidence_.are_leases_known(branches[index], time_ms, time_ms)) {
        sum_mlps += branch_allocations_[index].flow_mlps;
      }
    }
    return sum_mlps;
  }

  void check_shared_pipes(int64_t time_ms) {
    for (const AuditedPipe& pipe : site_.shared_pipes) {
      const double sum_lps =
          sum_allocations_mlps(
              time_ms, [&](SiteIndex branch) { return std::ranges::binary_search(pipe.branches, branch); }) /
          kMillilitresPerLitre;
      result_.leases.count_checks();
      if (sum_lps > add_metering_tolerance(pipe.capacity_lps)) {
        result_.leases.add_violation(
            {ViolationKind::kExcessAllocation, site_.name, time_ms},
            "{} branches of {} hold {} L/s of the pipe {}, which passes at most {:.1f} L/s",
            pipe.branches.size(), site_.name, sum_lps, pipe.name, pipe.capacity_lps);
      }
    }
  }

  int64_t advance_to(int64_t time_ms) {
    int64_t next_ms = std::min(offer_.advance_to(time_ms), allocation_.advance_to(time_ms));
    for (AllocationCursor& allocation : branch_allocations_) {
      next_ms = std::min(next_ms, allocation.advance_to(time_ms));
    }
    return next_ms;
  }

  void check_offer(int64_t time_ms, int64_t branch_sum_mlps) {
    Findings& findings = result_.leases;
    findings.count_checks();
    if (branch_sum_mlps > offer_.flow_mlps) {
      findings.add_violation({ViolationKind::kExcessAllocation, site_.name, time_ms},
                             "the branches of {} hold {} L/s against its offer of {} L/s", site_.name,
                             branch_sum_mlps / kMillilitresPerLitre, offer_.flow_mlps / kMillilitresPerLitre);
    }
    if (!site_.is_owner && offer_.flow_mlps > allocation_.flow_mlps) {
      findings.add_violation(
          {ViolationKind::kExcessOffer, site_.name, time_ms}, "relay {} offers {} L/s but holds {} L/s",
          site_.name, offer_.flow_mlps / kMillilitresPerLitre, allocation_.flow_mlps / kMillilitresPerLitre);
    }
  }

  void check_owner(const Window& window) {
    std::span<const DepthRow> depths = window.depths.get_rows(index_);
    const auto set_depth = [&](const DepthRow& row) { offer_checker_.set_depth(row); };
    std::span<const GaugeErrorRow> gauge_errors = window.gauge_errors.get_rows(index_);
    const auto add_gauge_error = [&](const GaugeErrorRow& row) { offer_checker_.add_gauge_error(row); };
    for (const OfferRow& row : window.offers.get_rows(index_)) {
      consume_rows(depths, row.time_ms, set_depth);
      consume_rows(gauge_errors, row.time_ms, add_gauge_error);
      check_owner_offer(row);
    }
    consume_rows(depths, INT64_MAX, set_depth);
    consume_rows(gauge_errors, INT64_MAX, add_gauge_error);
  }

  void check_owner_offer(const OfferRow& row) {
    offer_checker_.check_change(
        row, evidence_.are_leases_known(index_, offer_checker_.get_last_change_ms(), row.time_ms),
        result_.true_flows);
  }

  void check_releases(const Window& window) {
    std::span<const AllocationRow> allocations = window.allocations.get_rows(index_);
    const auto set_allocation = [&](const AllocationRow& row) {
      release_checker_.set_allocation(row);
      has_release_allocation_ = true;
    };
    std::span<const OverflowDrawRow> draws = window.draws.get_rows(index_);
    const auto add_draw = [&](const OverflowDrawRow& row) {
      release_checker_.add_draw(row, {.has_runoff = overlaps_minute(draw_spans_, row.time_ms),
                                      .has_forecast = overlaps_minute(forecast_spans_, row.time_ms)});
    };
    std::span<const GaugeErrorRow> gauge_errors = window.gauge_errors.get_rows(index_);
    const auto add_gauge_error = [&](const GaugeErrorRow& row) { release_checker_.add_gauge_error(row); };
    for (ReleaseRow row : window.releases.get_rows(index_)) {
      consume_rows(gauge_errors, row.time_ms, add_gauge_error);
      consume_rows(allocations, row.time_ms, set_allocation);
      consume_rows(draws, row.time_ms, add_draw);
      if (!evidence_.manifest.has_true_state() && row.reason >= Reason::kOverride) {
        row.uncontrolled_percent = 100;
      }
      if ((row.reason == Reason::kOverride || row.has_suspended_override) &&
          !overlaps_minute(operator_spans_, row.time_ms)) {
        row.uncontrolled_percent = 0;
      }
      const int64_t start_ms = row.time_ms - release_checker_.get_lookback_ms();
      release_checker_.check_release(
          row,
          {.is_allocation_known =
               has_release_allocation_ && evidence_.are_leases_known(index_, start_ms, row.time_ms),
           .is_cloudburst = overlaps_minute(cloudburst_spans_, row.time_ms)},
          result_.true_flows);
      refill_checker_.check_release(evidence_.permit_checker, row, result_.true_flows);
      ++release_count_;
    }
    consume_rows(allocations, INT64_MAX, set_allocation);
    consume_rows(draws, INT64_MAX, add_draw);
    consume_rows(gauge_errors, INT64_MAX, add_gauge_error);
  }

  // A handover waits for the ReleaseRow of its minute, which may be in the next window.
  void check_handovers(const Window& window) {
    std::ranges::copy(window.handovers.get_rows(index_), std::back_inserter(pending_handovers_));
    std::span<const HandoverRow> handovers = pending_handovers_;
    for (const ReleaseRow& release : window.releases.get_rows(index_)) {
      handover_checker_.add_release(site_, release);
      rest_checker_.add_release(evidence_.manifest, release);
      evidence_.permit_checker.check_release(release, result_.causes);
      consume_rows(handovers, release.time_ms, [&](HandoverRow row) {
        if (!evidence_.manifest.has_permits() && (row.permit != PermitState{} || row.reserved != 0)) {
          row.uninterrupted_s = UINT16_MAX;
        }
        handover_checker_.check_handover(site_, row, result_.causes);
        rest_checker_.check_handover(evidence_.manifest, evidence_.permit_checker, row, result_.causes);
        evidence_.permit_checker.check_handover(row, result_.causes, rest_checker_.get_last_rest_ms());
      });
    }
    pending_handovers_.erase(pending_handovers_.begin(), pending_handovers_.end() - std::ssize(handovers));
  }

  const GrantEvidence& evidence_;
  const AuditedSite& site_;
  SiteIndex index_;
  GrantFindings& result_;
  FlowCursor<OfferRow, &OfferRow::offer_mlps> offer_;
  AllocationCursor allocation_;
  std::vector<AllocationCursor> branch_allocations_;
  std::span<const TimeSpan> operator_spans_;
  std::span<const TimeSpan> cloudburst_spans_;
  std::span<const TimeSpan> draw_spans_;
  std::span<const TimeSpan> forecast_spans_;
  OfferChecker offer_checker_;
  ReleaseChecker release_checker_;
  RefillChecker refill_checker_;
  HandoverChecker handover_checker_;
  RestChecker rest_checker_;
  std::vector<HandoverRow> pending_handovers_;
  int64_t release_count_ = 0;
  bool has_release_allocation_ = false;
  bool has_unbacked_branches_ = false;  // They have held flow while the site's offer was unknown.
};

GrantFindings check_range(const GrantEvidence& evidence, SiteRange range) {
  const std::vector<AuditedSite>& sites = evidence.manifest.sites;
  GrantFindings result;
  std::vector<SiteChecker> checkers;
  checkers.reserve(range.end - range.begin);
  std::vector<uint8_t> needs_allocations(sites.size());
  for (size_t site = 0; site < sites.size(); ++site) {
    needs_allocations[site] = range.contains(site) || range.contains(sites[site].parent) ? 1 : 0;
    if (range.contains(site)) {
      checkers.emplace_back(evidence, site, result);
    }
  }
  EvidenceRows<OfferRow>::Cursor offers(evidence.offers);
  EvidenceRows<AllocationRow>::Cursor allocations(evidence.allocations);
  EvidenceRows<ReleaseRow>::Cursor releases(evidence.releases);
  EvidenceRows<DepthRow>::Cursor depths(evidence.depths);
  EvidenceRows<GaugeErrorRow>::Cursor gauge_errors(evidence.gauge_errors);
  EvidenceRows<OverflowDrawRow>::Cursor draws(evidence.draws);
  EvidenceRows<HandoverRow>::Cursor handovers(evidence.handovers);
  Window window;
  for (int64_t end_ms = INT64_MIN; end_ms != INT64_MAX;) {
    end_ms =
        std::min({offers.get_window_end_ms(), allocations.get_window_end_ms(), releases.get_window_end_ms(),
                  depths.get_window_end_ms(), gauge_errors.get_window_end_ms(), draws.get_window_end_ms(),
                  handovers.get_window_end_ms()});
    window.offers.group_rows(offers.take_rows(end_ms), sites.size(), range);
    window.allocations.group_rows(allocations.take_rows(end_ms), sites.size(),
                                  [&](SiteIndex site) { return needs_allocations[site] != 0; });
    window.releases.group_rows(releases.take_rows(end_ms), sites.size(), range);
    window.depths.group_rows(depths.take_rows(end_ms), sites.size(), range);
    window.gauge_errors.group_rows(gauge_errors.take_rows(end_ms), sites.size(), range);
    window.draws.group_rows(draws.take_rows(end_ms), sites.size(), range);
    window.handovers.group_rows(handovers.take_rows(end_ms), sites.size(), range);
    for (SiteChecker& checker : checkers) {
      checker.check_window(window);
    }
  }
  std::ranges::for_each(checkers, &SiteChecker::finish_checks);
  return result;
}

PromiseReport make_report(const GrantFindings& result) {
  const ReleaseTotals& totals = result.totals;
  Findings findings;
  std::vector<PromisePart> parts;
  for (const auto& [name, part] :
       {std::pair("leases", &result.leases), std::pair("true_flows", &result.true_flows),
        std::pair("causes", &result.causes)}) {
    findings.merge(*part);
    parts.push_back({name, part->make_report().violation_count});
  }
  PromiseReport report = findings.make_report({fmt::format(
      "released outside grants, of {:.0f} m3 summed over sites: {:.0f} m3 safety, {:.0f} m3 override, {:.0f} "
      "m3 hardware",
      totals.total_ml / 1e6, totals.safety_ml / 1e6, totals.override_ml / 1e6, totals.hardware_ml / 1e6)});
  report.parts = std::move(parts);
  for (const ViolationGroup& group : report.groups) {
    if (group.gauge_error_m > 0) {
      report.notes.push_back(
          fmt::format("a gauge of {} was wrong by up to {:.3f} m before {} violations ({})", group.site,
                      group.gauge_error_m, group.count, get_violation_kind_name(group.kind)));
    }
  }
  if (totals.cloudburst_minute_count > 0) {
    report.notes.push_back(fmt::format("a cloudburst exempted {} of {} actuator minutes",
                                       totals.cloudburst_minute_count, totals.minute_count));
  }
  if (totals.draw_minute_count > 0) {
    report.notes.push_back(fmt::format("overflow shares were drawn in {} of {} actuator minutes",
                                       totals.draw_minute_count, totals.minute_count));
  }
  if (totals.false_alarm_minute_count > 0) {
    report.notes.push_back(fmt::format("{} actuator minutes had a false alarm of a cloudburst",
                                       totals.false_alarm_minute_count));
  }
  if (totals.unchecked_count > 0) {
    report.is_partial = true;
    report.notes.push_back(fmt::format("not checked: {} offers and releases with missing lease evidence",
                                       totals.unchecked_count));
  }
  if (result.site_count_without_leases > 0) {
    report.missing_evidence.push_back(
        fmt::format("{} sites have no offers or holdings; audit the directories of all machines together",
                    result.site_count_without_leases));
  }
  if (result.missing_release_count > 0) {
    report.missing_evidence.push_back(
        fmt::format("{} minutes of releases are missing", result.missing_release_count));
  }
  return report;
}

}  // namespace

PromiseReport check_grants(const AuditInput& input, const std::optional<KnownOrders>& orders,
                           std::span<const std::vector<PermitChange>> permit_changes) {
  GrantFindings total;
  const GrantEvidence evidence(input, find_operator_spans(input, orders, total.causes), permit_changes,
                               GrantEvidence::SpanSearches(input));
  check_overflow_shares(input.manifest, total.leases);
  for (const GrantFindings& part :
       check_site_ranges(input.manifest.sites.size(), input.thread_count,
                         [&](SiteRange range) { return check_range(evidence, range); })) {
    total.leases.merge(part.leases);
    total.true_flows.merge(part.true_flows);
    total.causes.merge(part.causes);
    total.totals += part.totals;
    total.site_count_without_leases += part.site_count_without_leases;
    total.missing_release_count += part.missing_release_count;
  }
  return make_report(total);
}

}  // namespace stormmesh::audit
