#include "services/historian/store/status_table.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "core/protocol/meter_config.h"
#include "core/protocol/reading_context.h"

namespace stormmesh {
namespace {

// An actuator that moves at every decision logs this many records in about 20 minutes.
constexpr uint32_t kBacklogAlarmCount = 256;
// A site is silent after these times without a status. They allow for a change of mode to spread.
constexpr int64_t kFastSilenceTimeoutMs = 8 * kFastStatusPeriodMs;
constexpr int64_t kSlowSilenceTimeoutMs = 5 * kSlowStatusPeriodMs / 2;

constexpr AlarmBits kAlarmsWithoutReadings =
    get_alarm_bit(AlarmCode::kLogFailure) | get_alarm_bit(AlarmCode::kInternalError);

constexpr int64_t kHistoryLengthMs = int64_t{48} * 3'600'000;
constexpr int64_t kPruningPeriodMs = 3'600'000;

// Whether the site has booted, has regained its readings or has missed a period since the status of `row`.
bool follows_outage(const StatusRow& row, const Status& status, int64_t sampled_ms) {
  const std::optional<UploadProgress>& progress = row.status.progress;
  return (status.progress && progress && status.progress->last_key.epoch != progress->last_key.epoch) ||
         (row.status.condition.alarm_bits & get_alarm_bit(AlarmCode::kPlcFailure)) != 0 ||
         sampled_ms - row.sampled_ms.value_or(sampled_ms) >= 2 * kFastStatusPeriodMs;
}

// An end in the future would hide every occurrence until then, and keep a `meter_fault` raised. That alarm
// alone is stored before its end. The start stays, since acknowledgements name it.
void correct_future_end(int64_t boot_ms, int64_t step_ms, ClearedAlarm& cleared) {
  const bool may_be_held =
      cleared.alarm == get_alarm_name(AlarmCode::kMeterFault) && cleared.raised_ms <= boot_ms;
  if (cleared.cleared_ms > boot_ms) {
    cleared.cleared_ms = std::clamp<int64_t>(cleared.cleared_ms + std::min<int64_t>(step_ms, 0), 0,
                                             boot_ms + (may_be_held ? kMeterAlarmHoldMs : 0));
  }
}

}  // namespace

StatusTable::StatusTable(Database& database, const Catalogue& catalogue)
    : catalogue_(catalogue),
      rows_(read_status_rows(database)),
      sites_(rows_.size()),
      blocks_(rows_.size() / kBlockSiteCount + 1),
      clock_vote_(database, catalogue) {}

void StatusTable::follow_clock(int64_t boot_ms, int64_t step_ms) {
  boot_ms_ = boot_ms;
  for (size_t site = 0; site < rows_.size(); ++site) {
    StatusRow& row = edit_row(site);
    row.reported_ms = std::clamp<int64_t>(row.reported_ms + step_ms, 0, boot_ms);
    if (row.last_received_ms) {
      row.last_received_ms = std::clamp<int64_t>(*row.last_received_ms + step_ms, 0, boot_ms);
    }
    if (row.returned_ms) {
      row.returned_ms = std::clamp<int64_t>(*row.returned_ms + step_ms, 0, boot_ms);
    }
    for (ClearedAlarm& cleared : row.cleared_alarms) {
      correct_future_end(boot_ms, step_ms, cleared);
    }
  }
}

StatusRow& StatusTable::edit_row(SiteIndex site) {
  blocks_[site / kBlockSiteCount].is_changed = true;
  return rows_[site];
}

void StatusTable::set_stage(SiteIndex site, CatchUpStage stage) {
  if (stage != get_stage(site)) {
    edit_row(site).catch_up_stage = stage;
  }
}

SiteIndex StatusTable::get_next_hop(SiteIndex site) const {
  const std::optional<UploadProgress>& progress = rows_[site].status.progress;
  return progress && progress->next_hop < rows_.size() ? progress->next_hop : kNoSite;
}

bool StatusTable::is_gateway_detour(SiteIndex site) const {
  const std::optional<UploadProgress>& progress = rows_[site].status.progress;
  return catalogue_[site].is_gateway && progress && progress->is_gateway_detour;
}

// The routes of different times may form a loop, so these walks are bounded.
Route StatusTable::trace_route(SiteIndex site) const {
  RelayBits relay_bits = 0;
  for (unsigned hop_count = 0; hop_count < kNoRoute && site != kNoSite; ++hop_count) {
    // During a rollout the catalogue has the gateways of both versions.
    if (catalogue_[site].is_gateway && get_next_hop(site) == kNoSite) {
      return {site, relay_bits};
    }
    site = get_next_hop(site);
    relay_bits |= get_relay_bit(site);
  }
  return {};
}

std::optional<int64_t> StatusTable::get_sign_of_life_ms(SiteIndex site) const {
  return sites_[site].arrival_ms ? sites_[site].arrival_ms
                                 : std::min(rows_[site].sampled_ms, rows_[site].last_received_ms);
}

// Along the known route to `end_site`, or to a gateway if that is kNoSite. kNoRoute if it does not lead
// there.
unsigned StatusTable::count_hops(SiteIndex site, SiteIndex end_site) const {
  for (unsigned hop_count = 0; hop_count < kNoRoute && site != kNoSite; ++hop_count) {
    const SiteIndex next_hop = get_next_hop(site);
    if (site == end_site || (next_hop == end_site && end_site == kNoSite && catalogue_[site].is_gateway)) {
      return hop_count;
    }
    site = next_hop;
  }
  return kNoRoute;
}

// The site nearest to the gateway that is down, and that has passed on no newer status of `site`.
SiteIndex StatusTable::find_blocking_site(SiteIndex site) const {
  const auto is_blocking = [&](SiteIndex hop) {
    return rows_[hop].reachability == Reachability::kDown &&
           get_sign_of_life_ms(site) < rows_[hop].reported_ms;
  };
  // When a detour times out, the gateway's former branch routes through it again, and cannot report that. A
  // site changes its route only for a shorter one.
  const SiteIndex last_site = sites_[site].last_blocking_site;
  SiteIndex blocking_site = last_site != kNoSite && is_gateway_detour(last_site) &&
                                    rows_[last_site].cause == kNoSite && is_blocking(last_site) &&
                                    sites_[site].blocked_hop_count < count_hops(site, kNoSite)
                                ? last_site
                                : kNoSite;
  SiteIndex hop = get_next_hop(site);
  for (unsigned hop_count = 0; hop_count < kNoRoute && hop != kNoSite; ++hop_count, hop = get_next_hop(hop)) {
    if (is_blocking(hop)) {
      blocking_site = hop;
    }
  }
  return blocking_site;
}

void StatusTable::set_reachability(SiteIndex site, Reachability reachability, int64_t time_ms,
                                   SiteIndex cause) {
  if (rows_[site].reachability == reachability && rows_[site].cause == cause) {
    return;
  }
  StatusRow& row = edit_row(site);
  if (row.reachability == Reachability::kReachable) {
    row.unreachable_since_ms = time_ms;
  } else if (reachability == Reachability::kReachable && row.reachability != Reachability::kCutOff) {
    // A site that was cut off is covered by the alarm of the one that was down.
    add_cleared_alarm(row, {row.reachability == Reachability::kDown ? "down" : "silent",
                            row.unreachable_since_ms, time_ms});
  }
  row.returned_ms = reachability == Reachability::kReachable ? std::optional(time_ms) : row.returned_ms;
  row.reachability = reachability;
  row.cause = cause;
}

void StatusTable::add_entry(const ReceivedEntry& received) {
  if (const auto* status = std::get_if<Status>(&received.entry.body)) {
    add_status(received, *status);
  } else {
    StatusEntry entry = received.entry;
    if (entry.origin < sites_.size()) {
      entry.time_ms = sites_[entry.origin].timeline.estimate_arrival_ms(received.time_ms, entry.time_ms);
    }
    add_liveness_report(entry, std::get<LivenessReport>(entry.body));
  }
}

SiteTimeline::Order StatusTable::order_status(const ReceivedEntry& received, const Status& status) {
  SiteState& state = sites_[received.entry.origin];
  const std::optional<int64_t> stored_ms = rows_[received.entry.origin].sampled_ms;
  const SiteTimeline::Order order = state.timeline.add_status(
      received.time_ms, received.entry.time_ms,
      status.progress ? std::optional(status.progress->last_key.epoch) : std::nullopt);
  // An answer to this boot is newer than a status of an earlier one, whatever their dates.
  const bool is_answer = status.progress && status.progress->historian_boot != 0;
  if (state.arrival_ms || is_answer || received.entry.time_ms > stored_ms) {
    return order;
  }
  return received.entry.time_ms == stored_ms ? SiteTimeline::Order::kRepeat : SiteTimeline::Order::kOlder;
}

void StatusTable::record_sign_of_life(const ReceivedEntry& received, const Status& status) {
  const SiteIndex site = received.entry.origin;
  SiteState& state = sites_[site];
  StatusRow& row = edit_row(site);
  const int64_t arrival_ms = state.timeline.estimate_arrival_ms(received.time_ms, received.entry.time_ms);
  state.arrival_ms = arrival_ms;
  state.expected_since_ms = row.last_received_ms = received.time_ms;
  const bool is_down = row.reachability == Reachability::kDown;
  if (row.reachability == Reachability::kSilent || (is_down && arrival_ms > row.reported_ms)) {
    set_reachability(site, Reachability::kReachable, arrival_ms);
  } else if (is_down && status.progress && status.progress->next_hop != row.cause &&
             arrival_ms > row.unreachable_since_ms) {
    // The site reported by another route during the supposed outage, so there was none.
    row.reachability = Reachability::kReachable;
    row.cause = kNoSite;
  }
}

void StatusTable::add_status(const ReceivedEntry& received, const Status& status) {
  const SiteIndex site = received.entry.origin;
  SiteState& state = sites_[site];
  const SiteTimeline::Order order = order_status(received, status);
  if (order == SiteTimeline::Order::kNewer && status.progress) {
    // It follows the row's status, an answer follows the historian's boot, and a stamp says more.
    state.timeline.bound_newest_status(
        std::max({state.arrival_ms ? rows_[site].sampled_ms.value_or(0) : 0,
                  status.progress->historian_boot != 0 ? boot_ms_ : 0, received.earliest_ms.value_or(0)}));
  }
  const int64_t sampled_ms = state.timeline.correct_date_ms(received.time_ms, received.entry.time_ms);
  if (status.progress && state.unmeasured_alarms) {
    state.unmeasured_alarms->correct_dates(received.entry.time_ms - sampled_ms, edit_row(site));
    state.unmeasured_alarms.reset();
  }
  const AlarmBits alarm_bits = status.condition.alarm_bits;
  const bool has_readings = (alarm_bits & get_alarm_bit(AlarmCode::kPlcFailure)) == 0;
  if (has_readings) {
    append_history_sample(blocks_[site / kBlockSiteCount].history, site, sampled_ms, status,
                          received.is_fast);
  }
  if (status.progress && status.progress->historian_boot != 0) {
    state.first_reported_key = state.first_reported_key.value_or(status.progress->last_key);
    state.order_digest = has_readings ? std::optional(status.progress->order_digest) : std::nullopt;
  }
  StatusRow& row = edit_row(site);
  if (order == SiteTimeline::Order::kOlder) {
    add_overtaken_alarms(row, alarm_bits, sampled_ms);
    return;
  }
  const bool is_after_outage = follows_outage(row, status, sampled_ms);
  // A relay can replay a status, so only a newer one is a sign of life.
  if (order == SiteTimeline::Order::kNewer) {
    record_sign_of_life(received, status);
    // The store keeps whole sample periods.
    row.sampled_ms = sampled_ms - sampled_ms % kSamplePeriod.count();
    row.clock_lead_ms = received.entry.time_ms - *row.sampled_ms;
    // Without a stamp, a clock that is behind looks like a delay.
    if (status.progress && received.earliest_ms) {
      const int64_t stamp_lead_ms = received.entry.time_ms - *received.earliest_ms;
      clock_vote_.set_site_lead(site, status.progress->last_key.epoch, stamp_lead_ms);
      if (!clock_vote_.is_outvoted()) {
        clock_steps_.add_lead(received.time_ms, site, status.progress->last_key.epoch, row.clock_lead_ms,
                              stamp_lead_ms);
      }
    }
  }
  // A controller that boots without readings knows nothing of the alarms that need them.
  const AlarmBits unresolved_bits =
      status.condition.spill_doubts.has_unresolved_spill ? get_alarm_bit(AlarmCode::kSpill) : 0;
  const AlarmBits kept_bits =
      row.status.condition.alarm_bits & (has_readings ? unresolved_bits : ~kAlarmsWithoutReadings);
  state.reported_alarms.add_status(alarm_bits | kept_bits, sampled_ms, is_after_outage, row);
  const std::optional<UploadProgress> progress = status.progress ? status.progress : row.status.progress;
  row.status = status;
  row.status.condition.alarm_bits |= kept_bits;
  row.status.progress = progress;
  const bool has_backlog = row.status.progress.value_or(UploadProgress{}).backlog_count >= kBacklogAlarmCount;
  update_alarm(row, "log_backlog", row.backlog_since_ms, has_backlog, sampled_ms);
}

// Only a site's next hop, or the historian for a gateway, has a say. A stolen controller cannot accuse
// others.
void StatusTable::add_liveness_report(const StatusEntry& entry, const LivenessReport& report) {
  if (report.site >= rows_.size()) {
    return;
  }
  const StatusRow& row = rows_[report.site];
  const bool is_witness =
      !row.status.progress || entry.origin == get_next_hop(report.site) ||
      (report.silence_s == 0 && row.reachability == Reachability::kDown && entry.origin == row.cause);
  const bool is_stale =
      entry.time_ms < row.reported_ms || (entry.time_ms == row.reported_ms && report.silence_s > 0);
  if (!is_witness || is_stale) {
    return;
  }
  // A neighbour polls a revoked site until its next boot. Reports take this time as one of its service.
  if (!catalogue_[report.site].is_retired) {
    rows_[report.site].reported_ms = entry.time_ms;
  }
  if (report.silence_s == 0) {
    sites_[report.site].expected_since_ms.reset();
    set_reachability(report.site, Reachability::kReachable, entry.time_ms);
  } else if (get_sign_of_life_ms(report.site) < entry.time_ms) {
    // A historian that has never heard a gateway counts its silence from the deployment's start.
    const int64_t since_ms = std::max(entry.time_ms - report.silence_s * int64_t{1000},
                                      get_sign_of_life_ms(report.site).value_or(0));
    set_reachability(report.site, Reachability::kDown, since_ms, entry.origin);
  }
}

int64_t StatusTable::correct_status_date_ms(const ReceivedEntry& received) const {
  const int64_t date_ms = received.entry.time_ms;
  const int64_t time_ms = sites_[received.entry.origin].timeline.correct_date_ms(received.time_ms, date_ms);
  return std::abs(time_ms - date_ms) >= kMinClockStepMs && !clock_vote_.is_outvoted()
             ? time_ms - time_ms % kSamplePeriod.count()
             : date_ms;
}

void StatusTable::add_record(int64_t now_ms, SiteIndex site, const Record& record) {
  SiteState& state = sites_[site];
  state.logged_alarms.add_record(record, state.timeline.correct_date_ms(now_ms, record.time_ms),
                                 catalogue_[site], edit_row(site));
  if (state.unmeasured_alarms) {
    state.unmeasured_alarms->add_record(record, catalogue_[site]);
  }
}

void StatusTable::add_outage_spill(int64_t now_ms, SiteIndex site, const Record& reading) {
  for (const SpillPhase phase : {SpillPhase::kStart, SpillPhase::kStop}) {
    add_record(now_ms, site, make_overflow_record(get_reading_time_ms(reading), reading.asset, phase, 0));
  }
}

void StatusTable::add_meter_step(int64_t now_ms, SiteIndex site, int64_t time_ms) {
  add_meter_alarm(edit_row(site), sites_[site].timeline.correct_date_ms(now_ms, time_ms));
}

void StatusTable::update_log(int64_t now_ms, SiteIndex site, uint32_t final_epoch, bool is_complete) {
  StatusRow& row = edit_row(site);
  row.last_received_ms = std::max(row.last_received_ms, std::optional(now_ms));
  row.final_epoch = final_epoch;
  row.is_complete = is_complete;
}

// A gateway that has returned to a dead backhaul has no witness: the row's next hop no longer polls it.
void StatusTable::expire_gateway_detours(int64_t now_ms) {
  for (size_t site = 0; site < rows_.size(); ++site) {
    StatusRow& row = rows_[site];
    const int64_t since_ms = sites_[site].expected_since_ms.value_or(now_ms);
    if (is_gateway_detour(site) && row.reachability == Reachability::kReachable && !row.is_complete &&
        now_ms - since_ms > kGatewayDetourTimeoutMs) {
      row.reported_ms = now_ms;
      set_reachability(site, Reachability::kDown, since_ms);
    }
  }
}

void StatusTable::update_reachability(int64_t now_ms, std::optional<int64_t> fast_since_ms) {
  expire_gateway_detours(now_ms);
  const bool is_any_down = std::ranges::count(rows_, Reachability::kDown, &StatusRow::reachability) > 0;
  for (size_t site = 0; site < rows_.size(); ++site) {
    const StatusRow& row = rows_[site];
    std::optional<int64_t>& since_ms = sites_[site].expected_since_ms;
    if (row.reachability == Reachability::kDown) {
      continue;
    }
    since_ms = row.reachability == Reachability::kCutOff ? now_ms : since_ms.value_or(now_ms);
    // A site answers a historian's boot in either mode.
    const bool is_unknown = row.catch_up_stage == CatchUpStage::kUnknown;
    const bool is_overdue =
        now_ms - *since_ms > (is_unknown ? kFastSilenceTimeoutMs : kSlowSilenceTimeoutMs) ||
        now_ms - std::max(*since_ms, fast_since_ms.value_or(now_ms)) > kFastSilenceTimeoutMs;
    if (const SiteIndex blocking_site = is_any_down ? find_blocking_site(site) : kNoSite;
        blocking_site != kNoSite) {
      if (const unsigned hop_count = count_hops(site, blocking_site); hop_count != kNoRoute) {
        sites_[site].last_blocking_site = blocking_site;
        sites_[site].blocked_hop_count = hop_count;
      }
      set_reachability(site, Reachability::kCutOff, rows_[blocking_site].unreachable_since_ms, blocking_site);
    } else if (row.reachability == Reachability::kCutOff) {
      set_reachability(site, Reachability::kReachable, now_ms);
    } else if (is_overdue && !row.is_complete) {
      set_reachability(site, Reachability::kSilent, row.last_received_ms.value_or(*since_ms));
    }
  }
}

void StatusTable::write_changed_rows(Database& database) {
  for (size_t index = 0; index < blocks_.size(); ++index) {
    if (std::exchange(blocks_[index].is_changed, false)) {
      write_status_rows(database, rows_, index * kBlockSiteCount);
    }
  }
}

void StatusTable::store_rows(Database& database, int64_t now_ms, const StatusBatch& batch) {
  update_reachability(now_ms, batch.fast_since_ms);
  write_changed_rows(database);
  clock_steps_.write_changed_steps(database);
  for (size_t index = 0; index < blocks_.size(); ++index) {
    Block& block = blocks_[index];
    if (!block.history.empty()) {
      write_history(database, now_ms, index * kBlockSiteCount, block.history);
      block.history.clear();
    }
  }
  if (now_ms >= next_pruning_ms_) {
    next_pruning_ms_ = now_ms + kPruningPeriodMs;
    delete_history_before(database, now_ms - kHistoryLengthMs);
  }
}

}  // namespace stormmesh
