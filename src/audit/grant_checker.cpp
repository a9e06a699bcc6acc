// P4, in four parts: the holdings at a site sum to no more than its offer; a relay's offer is within
// its own holding; an owner's offer is within its capacity; and true releases stay within the holding.

#include <algorithm>
#include <array>
#include <limits>
#include <utility>
#include <vector>

#include "audit/checkers.h"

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

struct PastHolding {
  int64_t end_ms = 0;
  uint32_t flow_mlps = 0;
};

struct SiteState {
  int64_t branch_sum_mlps = 0;
  uint32_t offer_mlps = 0;
  uint32_t holding_mlps = 0;
  bool has_offer = false;
  bool has_holding = false;
  bool is_changed = false;
  double excess_l = 0;                     // Released above the holding and not yet made up for.
  double true_excess_l = 0;                // The same, with the minutes in which the sensor was falsified.
  std::vector<PastHolding> past_holdings;  // Flows descending, so the first is the largest.
  std::vector<MissingLeasesRow> unknown_periods;
};

// How long a holding still covers a site's releases after it has been lowered.
int64_t get_lookback_ms(const AuditedSite& site) {
  int64_t slowest_ms = 0;
  for (const AuditedActuator& actuator : site.actuators) {
    slowest_ms = std::max(slowest_ms, actuator.is_pump ? actuator.min_run_ms : actuator.stroke_ms);
  }
  return kMinuteMs + kReactionMs + slowest_ms;
}

// A fixed-speed pump can only keep to a holding on average. With n starts an hour, a cycle of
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

class GrantChecker {
 public:
  GrantChecker(const AuditManifest& manifest, std::span<const MissingLeasesRow> missing_leases)
      : sites_(manifest.sites), states_(sites_.size()) {
    for (const MissingLeasesRow& row : missing_leases) {
      states_.at(row.site).unknown_periods.push_back(row);
    }
  }

  void apply_offer(const OfferRow& row) {
    SiteState& state = mark_changed(row.site);
    state.offer_mlps = row.offer_mlps;
    state.has_offer = true;
  }

  void apply_holding(const HoldingRow& row) {
    SiteState& branch = mark_changed(row.branch);
    if (row.site != sites_[row.branch].parent) {
      add_violation(report_, row.time_ms, "{} holds flow at a site that is not its parent",
                    sites_[row.branch].name);
      return;
    }
    mark_changed(row.site).branch_sum_mlps += int64_t{row.flow_mlps} - branch.holding_mlps;
    if (!sites_[row.branch].actuators.empty()) {
      while (!branch.past_holdings.empty() && branch.past_holdings.back().flow_mlps <= branch.holding_mlps) {
        branch.past_holdings.pop_back();
      }
      branch.past_holdings.push_back({row.time_ms, branch.holding_mlps});
    }
    branch.holding_mlps = row.flow_mlps;
    branch.has_holding = true;
  }

  void check_changed_sites(int64_t time_ms) {
    for (const SiteIndex site : changed_sites_) {
      states_[site].is_changed = false;
      check_offer(site, time_ms);
    }
    changed_sites_.clear();
  }

  void check_release(const ReleaseRow& row) {
    SiteState& state = states_.at(row.site);
    const AuditedSite& site = sites_[row.site];
    volumes_l_.at(static_cast<size_t>(row.reason)) += row.flow_lps * 60.0;
    const int64_t window_start_ms = row.time_ms - get_lookback_ms(site);
    std::erase_if(state.past_holdings,
                  [&](const PastHolding& past) { return past.end_ms < window_start_ms; });
    if (row.reason > Reason::kLocal || site.parent == kNoSite) {
      return;
    }
    if (!state.has_holding || is_unknown(state, window_start_ms, row.time_ms)) {
      ++unchecked_count_;
      return;
    }
    const uint32_t past_mlps = state.past_holdings.empty() ? 0 : state.past_holdings.front().flow_mlps;
    const double holding_lps = std::max(state.holding_mlps, past_mlps) / kMillilitresPerLitre;
    const double allowed_lps = holding_lps * (1 + kRelativeTolerance) + kAbsoluteToleranceLps;
    const double surplus_l = (row.flow_lps - allowed_lps) * 60;
    state.true_excess_l = std::max(0.0, state.true_excess_l + surplus_l);
    // A falsified sensor excuses an excess. A shortfall in such a minute first makes up for that.
    if (row.has_sensor_fault) {
      ++unchecked_count_;
      state.excess_l = std::min(state.excess_l, state.true_excess_l);
      return;
    }
    ++report_.checked_count;
    state.excess_l = std::max(0.0, state.excess_l + surplus_l);
    if (state.excess_l > get_burst_l(site)) {
      add_violation(report_, row.time_ms, "{} released {:.1f} L/s under {} against a holding of {:.1f} L/s",
                    site.name, row.flow_lps, get_reason_name(row.reason), holding_lps);
      state.excess_l = 0;
    }
  }

  PromiseReport take_report() {
    add_notes();
    return std::move(report_);
  }

 private:
  SiteState& mark_changed(SiteIndex site) {
    SiteState& state = states_.at(site);
    if (!std::exchange(state.is_changed, true)) {
      changed_sites_.push_back(site);
    }
    return state;
  }

  static bool is_unknown(const SiteState& state, int64_t start_ms, int64_t end_ms) {
    return std::ranges::any_of(state.unknown_periods, [&](const MissingLeasesRow& period) {
      return period.time_ms <= end_ms && start_ms <= period.end_ms;
    });
  }

  // The last row of a branch whose later rows are lost says nothing about the present.
  int64_t sum_known_holdings_mlps(SiteIndex site, int64_t time_ms) const {
    int64_t sum_mlps = 0;
    for (size_t branch = 0; branch < sites_.size(); ++branch) {
      if (sites_[branch].parent == site && !is_unknown(states_[branch], time_ms, time_ms)) {
        sum_mlps += states_[branch].holding_mlps;
      }
    }
    return sum_mlps;
  }

  void check_offer(SiteIndex site_index, int64_t time_ms) {
    const SiteState& state = states_[site_index];
    const AuditedSite& site = sites_[site_index];
    if (!state.has_offer && state.branch_sum_mlps == 0) {
      return;
    }
    if (!state.has_offer || is_unknown(state, time_ms, time_ms)) {
      ++unchecked_count_;
      return;
    }
    ++report_.checked_count;
    const double offer_lps = state.offer_mlps / kMillilitresPerLitre;
    if (state.branch_sum_mlps > state.offer_mlps &&
        sum_known_holdings_mlps(site_index, time_ms) > state.offer_mlps) {
      add_violation(report_, time_ms, "the branches of {} hold {} L/s against its offer of {} L/s", site.name,
                    state.branch_sum_mlps / kMillilitresPerLitre, offer_lps);
    }
    if (!site.is_owner && state.offer_mlps > state.holding_mlps) {
      add_violation(report_, time_ms, "relay {} offers {} L/s but holds {} L/s", site.name, offer_lps,
                    state.holding_mlps / kMillilitresPerLitre);
    }
    if (site.is_owner && offer_lps > site.offer_capacity_lps) {
      add_violation(report_, time_ms, "owner {} offers {} L/s against a capacity of {:.1f} L/s", site.name,
                    offer_lps, site.offer_capacity_lps);
    }
  }

  void add_notes() {
    const auto get_volume_m3 = [&](Reason reason) { return volumes_l_[static_cast<size_t>(reason)] / 1000; };
    report_.notes.push_back(fmt::format(
        "released outside grants, summed over sites: {:.0f} m3 safety, {:.0f} m3 override, {:.0f} m3 "
        "hardware",
        get_volume_m3(Reason::kSafety), get_volume_m3(Reason::kOverride), get_volume_m3(Reason::kHardware)));
    if (unchecked_count_ > 0) {
      report_.notes.push_back(
          fmt::format("not checked: {} offers and releases with missing lease evidence or a falsified sensor",
                      unchecked_count_));
    }
  }

  const std::vector<AuditedSite>& sites_;
  std::vector<SiteState> states_;
  std::vector<SiteIndex> changed_sites_;
  std::array<double, static_cast<size_t>(Reason::kHardware) + 1> volumes_l_{};
  int64_t unchecked_count_ = 0;
  PromiseReport report_;
};

template <typename Row>
int64_t get_next_time_ms(std::span<const Row> rows) {
  return rows.empty() ? std::numeric_limits<int64_t>::max() : rows.front().time_ms;
}

template <typename Row, typename Visitor>
void consume_rows_at(int64_t time_ms, std::span<const Row>& rows, Visitor visit) {
  for (; get_next_time_ms(rows) == time_ms; rows = rows.subspan(1)) {
    visit(rows.front());
  }
}

}  // namespace

PromiseReport check_grants(const AuditManifest& manifest, const GrantEvidence& evidence) {
  GrantChecker checker(manifest, evidence.missing_leases);
  auto [offers, holdings, releases, missing_leases] = evidence;
  while (!offers.empty() || !holdings.empty() || !releases.empty()) {
    const int64_t time_ms =
        std::min({get_next_time_ms(offers), get_next_time_ms(holdings), get_next_time_ms(releases)});
    consume_rows_at(time_ms, offers, [&](const OfferRow& row) { checker.apply_offer(row); });
    consume_rows_at(time_ms, holdings, [&](const HoldingRow& row) { checker.apply_holding(row); });
    checker.check_changed_sites(time_ms);
    consume_rows_at(time_ms, releases, [&](const ReleaseRow& row) { checker.check_release(row); });
  }
  return checker.take_report();
}

}  // namespace stormmesh::audit
