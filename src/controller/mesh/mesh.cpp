#include "controller/mesh/mesh.h"

namespace stormmesh {
namespace {

// A root stays urgent for this long after the last alert, so that the city does not alternate
// between the two rates on sensor noise or between two showers.
constexpr Duration kUrgencyHoldTime{600'000};
// The least time between two reports that a change has brought forward.
constexpr Duration kReportGap{2'500};
// A gate's deadband leaves its flow this fraction above its target; that counts as on target.
constexpr uint32_t kCeilingToleranceDivisor = 16;
// A demand or a ceiling is worth an early report once it has changed by this fraction.
constexpr uint32_t kReportDeadbandDivisor = 5;

constexpr bool differs_by_more_than(uint32_t first, uint32_t second, uint32_t tolerance) {
  return std::max(first, second) - std::min(first, second) > tolerance;
}

constexpr bool is_within_tolerance(uint32_t ceiling_mlps, uint32_t flow_mlps) {
  return ceiling_mlps <= uint64_t{flow_mlps} + flow_mlps / kCeilingToleranceDivisor;
}

constexpr uint32_t add_saturating(uint32_t first, uint32_t second) {
  return first + std::min(second, UINT32_MAX - first);
}

}  // namespace

Mesh::Mesh(const SiteConfig& config, Instant now, uint32_t epoch)
    : is_idle_(config.mode == SiteMode::kLocal),
      is_active_(config.mode != SiteMode::kLocal),
      is_periodic_(config.mesh.is_periodic),
      is_root_(config.parent_index == kNoNeighbour),
      is_relay_(is_lease_relay(config)),
      takes_leases_(config.mesh.takes_leases),
      sends_news_(is_active_ && std::ranges::any_of(config.neighbours, &NeighbourConfig::takes_leases)),
      uses_leases_(config.mode == SiteMode::kMesh || (is_active_ && config.actuators.empty())),
      share_mlps_(config.share_mlps),
      news_timer_(config.mesh.calm_news_interval),
      report_timer_(config.mesh.calm_report_interval),
      inherits_holding_(epoch > 1 && uses_leases_ && takes_leases_),
      inherits_offer_(epoch > 1 && uses_leases_ && sends_news_),
      role_(config.role),
      parent_index_(config.parent_index),
      site_(config.site),
      epoch_(epoch),
      config_(config),
      holder_(config.share_mlps, LeasePeriods(config.mesh.settling_time), now, inherits_holding_),
      grantor_(config, now, inherits_offer_) {}

MeshView Mesh::make_view(Instant now) const {
  MeshView view;
  view.holding_mlps = holder_.get_allowance_mlps(now);
  for (const Branch& branch : grantor_.get_branches()) {
    if (branch.has_report(now)) {
      view.upstream = add_branch_sums(view.upstream, branch.sums);
      view.upstream_demand_mlps = add_saturating(view.upstream_demand_mlps, branch.demand_mlps);
    }
  }
  Origin oldest = holder_.has_lease(now) ? holder_.get_origin() : Origin{Instant::max()};
  news_.read_fresh(now, view.pressures, oldest);
  if (oldest.sampled_at != Instant::max()) {
    view.has_news = true;
    view.valid_until = oldest.sampled_at + kMaxNewsAge - get_drift_margin(kMaxNewsAge);
    view.news_tag = oldest.tag;
  }
  return view;
}

std::optional<SampleTag> Mesh::get_inlet_tag() const {
  if (is_root_ && role_ == SiteRole::kInlet && sampled_at_ != kDistantPast) {
    return publication_.tag;
  }
  return news_.get_inlet_tag();
}

void Mesh::run_cycle(Instant now, Instant sampled_at, const Publication& publication) {
  sampled_at_ = sampled_at;
  publication_ = publication;
  are_grants_outdated_ = true;
  if (publication.is_urgent) {
    subtree_urgent_until_ = std::max(subtree_urgent_until_, now + kMaxNewsAge);
  }
  if (inherits_offer_ && grantor_.can_grant(now)) {
    finish_recovery();
  }
  if (takes_leases_ && uses_leases_ && !is_relay_) {
    release_unused_holding(now);
  }
  if (is_periodic_) {
    report_timer_.expedite(now, Duration(0));
    news_timer_.expedite(now, Duration(0));
    return;
  }
  update_urgency(now);
  if (sends_news_) {
    // A root starts a wave with each urgent sample; the others mostly send when a wave reaches them.
    news_timer_.expedite(now, is_urgent_ && is_root_ ? Duration(0) : news_timer_.get_interval());
  }
  schedule_report(now);
}

void Mesh::finish_recovery() {
  inherits_offer_ = false;
  inherits_holding_ &= !is_relay_;
  ++lease_version_;
}

// Lowers the holding as the site's own equipment comes down. While that sends more than the holding,
// as at the flood level, a promise is not renewed.
void Mesh::release_unused_holding(Instant now) {
  const FlowSchedule before = holder_.get_holding();
  const uint32_t held_mlps = before.get_flow_at(now);
  const uint32_t ceiling_mlps = publication_.ceiling_mlps;
  if (!is_within_tolerance(ceiling_mlps, held_mlps)) {
    return;
  }
  const bool is_on_target = is_within_tolerance(ceiling_mlps, holder_.get_allowance_mlps(now));
  const bool is_far_below = ceiling_mlps < held_mlps - held_mlps / kReportDeadbandDivisor;
  const uint32_t closing_mlps = is_far_below ? ceiling_mlps : held_mlps;
  holder_.release_unused(now, is_on_target ? 0 : closing_mlps, Instant::max());
  note_change(before, holder_.get_holding());
  if (inherits_holding_) {
    inherits_holding_ = false;
    ++lease_version_;
  }
}

void Mesh::update_urgency(Instant now) {
  if (is_urgent_ == (is_parent_urgent_ || now < subtree_urgent_until_)) {
    return;
  }
  is_urgent_ = !is_urgent_;
  const MeshConfig& mesh = config_.mesh;
  news_timer_.set_interval(is_urgent_ ? mesh.urgent_news_interval : mesh.calm_news_interval);
  report_timer_.set_interval(is_urgent_ ? mesh.urgent_report_interval : mesh.calm_report_interval);
  if (is_urgent_ && sends_news_) {
    news_timer_.expedite(now, Duration(0));
  }
}

// A site with no actuator upstream reports the start of an alert, and sums that are not zero.
void Mesh::schedule_sensor_report(Instant now) {
  has_reported_urgency_ &= is_urgent_;
  const bool has_sums = make_report(now).sums != BranchSums{};
  if (is_urgent_ && !has_reported_urgency_) {
    report_timer_.expedite(now, kReportGap);
  } else if (has_sums) {
    report_timer_.keep_running(now);
  }
  is_idle_ = !is_urgent_ && !has_sums;
}

// A report goes out early when it would change the parent's decisions.
void Mesh::schedule_report(Instant now) {
  if (is_root_ || is_periodic_ || sampled_at_ == kDistantPast) {
    return;
  }
  if (!takes_leases_) {
    schedule_sensor_report(now);
    return;
  }
  const bool raises_alert = now < subtree_urgent_until_ && !is_parent_urgent_;
  const uint32_t allowance_mlps = holder_.get_allowance_mlps(now);
  const uint32_t demand_mlps = is_relay_ ? make_report(now).demand_mlps : publication_.demand_mlps;
  const uint32_t demand_tolerance_mlps =
      std::max(share_mlps_, reported_.demand_mlps) / kReportDeadbandDivisor;
  const bool has_new_demand =
      differs_by_more_than(demand_mlps, reported_.demand_mlps, demand_tolerance_mlps) &&
      (demand_mlps > allowance_mlps || is_acknowledgement_requested_);
  const bool has_released =
      is_acknowledgement_requested_ && holder_.get_holding().get_flow_at(now) < reported_.ceiling_mlps;
  const bool is_early = raises_alert || has_new_demand || has_released;
  report_timer_.expedite(now, is_early ? kReportGap : report_timer_.get_interval());
}

void Mesh::handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload,
                        Duration waited) {
  ControlFrame frame;
  if (!is_active_ || waited >= kMaxNewsAge || neighbour_index >= kMaxNeighbours ||
      !decode_control_frame(payload, frame)) {
    return;
  }
  const Instant built_at = now - waited;
  if (neighbour_index == parent_index_) {
    if (frame.has_news && takes_leases_) {
      handle_news(now, built_at, frame);
    }
  } else if (Branch* branch = grantor_.find_branch(neighbour_index); branch != nullptr && frame.has_report) {
    handle_report(now, built_at, *branch, frame);
  }
}

void Mesh::handle_news(Instant now, Instant built_at, const ControlFrame& frame) {
  const SampleTag previous_lease_tag = holder_.get_origin().tag;
  const std::optional<SampleTag> previous_inlet_tag = news_.get_inlet_tag();
  if (uses_leases_) {
    handle_grant(now, built_at, frame);
  }
  if (!news_.accept(now, built_at, frame)) {
    return;
  }
  is_parent_urgent_ = frame.news.is_urgent;
  is_acknowledgement_requested_ = frame.news.requests_acknowledgement;
  if (is_periodic_) {
    return;
  }
  update_urgency(now);
  const bool is_new_wave = news_.get_inlet_tag() != previous_inlet_tag ||
                           (is_relay_ && holder_.get_origin().tag != previous_lease_tag);
  if (is_new_wave && sends_news_) {
    news_timer_.expedite(now, news_timer_.get_interval() * (is_urgent_ ? 2 : 3) / 4);
  }
}

void Mesh::handle_grant(Instant now, Instant built_at, const ControlFrame& frame) {
  const auto grants = std::span(frame.news.grants).first(frame.news.grant_count);
  const auto grant = std::ranges::find(grants, site_, &FrameGrant::branch);
  if (grant == grants.end()) {
    return;
  }
  if (grant->branch_epoch != epoch_) {
    report_timer_.expedite(now, kReportGap);
    return;
  }
  const FlowSchedule before = holder_.get_holding();
  holder_.accept_grant(now, frame, grant->flow_mlps, decode_age(frame.news.lease_age_ms, built_at));
  note_change(before, holder_.get_holding());
  are_grants_outdated_ |= is_relay_;
}

void Mesh::handle_report(Instant now, Instant built_at, Branch& branch, const ControlFrame& frame) {
  const FrameReport& report = frame.report;
  if (report.has_acknowledgement && report.acknowledgement.grantor_epoch == epoch_) {
    Grantor::handle_acknowledgement(now, built_at, branch, report.acknowledgement, sequence_);
  }
  are_grants_outdated_ = true;
  const bool is_newer = static_cast<int16_t>(frame.sequence - branch.report_sequence) > 0;
  if (!is_newer && frame.epoch == branch.account.get_epoch() && branch.has_report(now)) {
    return;
  }
  is_idle_ = false;
  branch.report_sequence = frame.sequence;
  branch.account.set_epoch(frame.epoch);
  branch.reported_at = decode_age(report.age_ms, built_at);
  branch.demand_mlps = report.demand_mlps;
  branch.sums = report.sums;
  if (report.is_urgent) {
    // Hold times would add up along the way, so other sites only bridge the gaps between reports.
    const Duration hold_time = is_root_ ? kUrgencyHoldTime : kMaxNewsAge;
    subtree_urgent_until_ = std::max(subtree_urgent_until_, now + hold_time);
    if (!is_urgent_ && !is_periodic_) {
      update_urgency(now);
      schedule_report(now);
    }
  }
}

size_t Mesh::build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload) {
  if (now < get_next_transmit_time()) {
    return 0;
  }
  ControlFrame frame;
  frame.epoch = epoch_;
  frame.sequence = ++sequence_;
  // A part that is nearly due shares the frame.
  frame.has_news = news_timer_.get_due() <= now + news_timer_.get_interval() / 2;
  if (frame.has_news) {
    write_news(now, frame.news);
  }
  frame.has_report =
      report_timer_.get_due() <= now + std::min(news_timer_.get_interval(), report_timer_.get_interval() / 2);
  if (frame.has_report) {
    frame.report = make_report(now);
    reported_ = {frame.report.demand_mlps, holder_.get_holding().get_flow_at(now)};
    has_reported_urgency_ = frame.report.is_urgent;
    report_timer_.restart(now);
  }
  if (!takes_leases_ || is_periodic_) {
    report_timer_.stop();
  }
  return encode_control_frame(frame, payload);
}

void Mesh::write_news(Instant now, FrameNews& news) {
  news.pressures = news_.make_outgoing(now, role_, {sampled_at_, publication_.tag}, publication_.pressure);
  news.is_urgent = is_urgent_;
  if (uses_leases_ && sends_news_ && !inherits_offer_) {
    if (are_grants_outdated_ && next_grant_index_ == 0) {
      issue_grants(now);
    }
    write_grants(now, news);
  }
  news_timer_.restart(now);
  if (next_grant_index_ != 0) {
    news_timer_.expedite(now, Duration(0));
  } else if (is_periodic_) {
    news_timer_.stop();
  }
}

void Mesh::issue_grants(Instant now) {
  Origin origin{sampled_at_, publication_.tag};
  uint32_t offer_mlps = publication_.offer_mlps;
  if (is_relay_) {
    origin = holder_.get_origin();
    const bool has_own_limit = role_ != SiteRole::kRelay && is_fresh(sampled_at_, now);
    offer_mlps = std::min(holder_.get_allowance_mlps(now), has_own_limit ? offer_mlps : UINT32_MAX);
  }
  if (!is_fresh(origin.sampled_at, now)) {
    return;
  }
  are_grants_outdated_ = false;
  grant_origin_ = origin;
  const FlowSchedule offer_before = grantor_.get_offer();
  grantor_.issue_grants(now, sequence_, offer_mlps, origin.sampled_at);
  const FlowSchedule& offer = grantor_.get_offer();
  note_change(offer_before, offer);
  if (is_relay_) {
    const FlowSchedule holding_before = holder_.get_holding();
    holder_.release_unused(now, offer);
    note_change(holding_before, holder_.get_holding());
    schedule_report(now);
  }
}

void Mesh::write_grants(Instant now, FrameNews& news) {
  if (!is_fresh(grant_origin_.sampled_at, now)) {
    next_grant_index_ = 0;
    return;
  }
  news.lease_age_ms = encode_age(grant_origin_.sampled_at, now);
  news.lease_tag = grant_origin_.tag;
  news.requests_acknowledgement =
      grantor_.awaits_acknowledgement() || (is_relay_ && is_acknowledgement_requested_);
  const std::span<const Branch> remaining = grantor_.get_leased_branches().subspan(next_grant_index_);
  news.grant_count = std::min(remaining.size(), kMaxFrameGrants);
  for (size_t index = 0; index < news.grant_count; ++index) {
    const Branch& branch = remaining[index];
    news.grants[index] = {branch.account.get_granted_mlps(), branch.site, branch.account.get_epoch()};
  }
  next_grant_index_ = remaining.size() > kMaxFrameGrants ? next_grant_index_ + kMaxFrameGrants : 0;
}

// A site with actuators reports for itself. A relay sums its branches, and the sum is as old as the
// oldest of them.
FrameReport Mesh::make_report(Instant now) const {
  FrameReport report;
  report.is_urgent = now < subtree_urgent_until_;
  report.demand_mlps = publication_.demand_mlps;
  report.sums = publication_.sums;
  Instant oldest = sampled_at_;
  if (is_relay_) {
    for (const Branch& branch : grantor_.get_branches()) {
      report.demand_mlps = add_saturating(report.demand_mlps, branch.get_demand_mlps(now));
      if (branch.has_report(now)) {
        report.sums = add_branch_sums(report.sums, branch.sums);
        oldest = std::min(oldest, branch.reported_at);
      }
    }
  }
  report.age_ms = uses_leases_ ? encode_age(oldest, now) : kUnknownAge;
  report.has_acknowledgement = holder_.has_lease(now) && !inherits_holding_;
  if (report.has_acknowledgement) {
    report.acknowledgement = holder_.make_acknowledgement(now);
  }
  return report;
}

}  // namespace stormmesh
