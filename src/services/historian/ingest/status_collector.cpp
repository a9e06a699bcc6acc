#include "services/historian/ingest/status_collector.h"

#include <algorithm>
#include <array>
#include <utility>

#include "core/protocol/endpoint.h"
#include "core/protocol/status_stamp.h"
#include "platform/crypto/log_keys.h"

namespace stormmesh {
namespace {

// The fast mode lasts this long after a boot, and after the last entry that needs it.
constexpr int64_t kFastHoldMs = 600'000;
// A gateway's message may wait for a tick at either end.
constexpr int32_t kBackhaulDelayMs = 5'000;
// A prime below 2^15, so that boot ids from a counter or a clock alike give different hashes.
constexpr uint32_t kBootHashCount = 32'749;
// The answers to one round have arrived by then. It doubles with each round, which bounds the traffic that a
// relay can cause by withholding an answer.
constexpr int64_t kFirstRoundTimeoutMs = 180'000;
// Answers that queue on an overloaded link arrive at least this often. A new round would queue behind them.
constexpr int64_t kMaxAnswerGapMs = 60'000;
// Two clocks within 1,000 ppm diverge by 15 s in this time, which is half of the least lag that is corrected.
constexpr int64_t kClockPeriodMs = 2 * int64_t{3'600'000};

// Each new value asks every site for its progress. The step keeps apart the rounds of consecutive boot ids.
uint16_t hash_boot(uint32_t boot_id, uint32_t round_index) {
  constexpr uint64_t kRoundStep = 1009;
  return 1 + (boot_id + kRoundStep * round_index) % kBootHashCount;
}

bool shows_storm(const SiteCondition& condition) {
  return condition.is_storm ||
         (condition.alarm_bits & (get_alarm_bit(AlarmCode::kSpill) | get_alarm_bit(AlarmCode::kFlood) |
                                  get_alarm_bit(AlarmCode::kHighLevel))) != 0;
}

bool shows_gateway_detour(const StatusEntry& entry) {
  const auto* status = std::get_if<Status>(&entry.body);
  return status != nullptr && status->progress && status->progress->is_gateway_detour;
}

}  // namespace

void StatusBatch::remove_forged_entries(const HistorianKeys& keys) {
  std::span<const uint8_t> bytes = unverified_bytes;
  auto unverified_index = unverified_indices.begin();
  size_t kept_count = 0;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (unverified_index != unverified_indices.end() && *unverified_index == index) {
      ++unverified_index;
      if (!open_upload(keys.sites[entries[index].entry.origin], remove_stamp(take_status_entry(bytes)),
                       kStatusTagSize)) {
        continue;
      }
    }
    entries[kept_count++] = entries[index];
  }
  entries.resize(kept_count);
  unverified_indices.clear();
  unverified_bytes.clear();
}

StatusCollector::StatusCollector(const Catalogue& catalogue, const HistorianOptions& options)
    : options_(options),
      context_{.hop_delay_ms = kBackhaulDelayMs},
      routes_(catalogue.size()),
      have_answered_(catalogue.size()),
      detour_received_ms_(catalogue.size()),
      round_ms_(options.boot_ms),
      latest_round_ms_(options.boot_ms),
      clock_sent_ms_(options.boot_ms) {
  context_.mode.historian_boot = hash_boot(options.boot_id, 0);
  for (size_t site = 0; site < catalogue.size(); ++site) {
    if (catalogue[site].is_gateway) {
      monitors_.emplace_back(site, 0, 0);
    }
  }
}

void StatusCollector::handle_report(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> report) {
  const auto monitors = std::ranges::equal_range(monitors_, gateway, {}, &ReportMonitor::get_site);
  WireReader reader(report);
  const auto header = reader.read<ReportHeader>();
  if (monitors.empty() || !reader.is_valid()) {
    return;
  }
  context_.now_ms = now_ms;
  const bool is_new = monitors.front().handle_report(context_, header, now_ms);
  report_liveness(monitors.front());
  std::span<const uint8_t> entries = report.subspan(is_new ? sizeof header : report.size());
  for (auto entry = take_status_entry(entries); !entry.empty(); entry = take_status_entry(entries)) {
    handle_entry(entry);
  }
}

void StatusCollector::handle_entry(std::span<const uint8_t> bytes) {
  const std::span<const uint8_t> tagged_bytes = remove_stamp(bytes);
  const std::optional<StatusEntry> entry =
      decode_status_entry(tagged_bytes.first(tagged_bytes.size() - kStatusTagSize));
  if (!entry || entry->origin >= std::min(options_.keys.sites.size(), have_answered_.size())) {
    return;
  }
  const bool extends_fast_mode = needs_fast_mode(*entry) && fast_until_ms_ != context_.now_ms + kFastHoldMs;
  const std::optional<RouteVersion> route = find_new_route(*entry);
  const bool is_detour = shows_gateway_detour(*entry);
  if (!extends_fast_mode && !route && !is_detour && have_answered_[entry->origin]) {
    batch_.unverified_indices.push_back(batch_.entries.size());
    batch_.unverified_bytes.insert(batch_.unverified_bytes.end(), bytes.begin(), bytes.end());
  } else if (!open_upload(options_.keys.sites[entry->origin], tagged_bytes, kStatusTagSize)) {
    return;
  }
  batch_.entries.push_back(
      {context_.now_ms, *entry, context_.mode.is_fast != 0,
       entry->has_stamp ? resolve_stamp_ms(read_stamp(bytes), context_.now_ms) : std::nullopt});
  auto* status = std::get_if<Status>(&batch_.entries.back().entry.body);
  if (extends_fast_mode) {
    fast_until_ms_ = context_.now_ms + kFastHoldMs;
  }
  if (is_detour) {
    detour_received_ms_[entry->origin] = context_.now_ms;
  }
  if (route) {
    routes_[entry->origin] = route;
  }
  if (status != nullptr) {
    check_answer(entry->origin, status->progress);
  }
}

std::optional<StatusCollector::RouteVersion> StatusCollector::find_new_route(const StatusEntry& entry) const {
  const auto* status = std::get_if<Status>(&entry.body);
  if (status == nullptr || !status->progress) {
    return std::nullopt;
  }
  const RouteVersion route{status->progress->last_key.epoch, status->progress->next_hop};
  return route != routes_[entry.origin] ? std::optional(route) : std::nullopt;
}

// A site that answers again, has booted or has another next hop may have lost the statuses of the sites
// behind it. The slow mode would replace those only after 30 minutes.
bool StatusCollector::needs_fast_mode(const StatusEntry& entry) const {
  if (const auto* report = std::get_if<LivenessReport>(&entry.body)) {
    return report->silence_s == 0;
  }
  if (shows_gateway_detour(entry) &&
      context_.now_ms - detour_received_ms_[entry.origin] > kGatewayDetourTimeoutMs) {
    return true;
  }
  const auto* status = std::get_if<Status>(&entry.body);
  return status != nullptr &&
         (shows_storm(status->condition) || (routes_[entry.origin] && find_new_route(entry)));
}

int64_t StatusCollector::get_round_timeout_ms() const {
  return std::min(kFirstRoundTimeoutMs << std::min(round_index_, 8U), kSlowStatusPeriodMs);
}

void StatusCollector::handle_peer_round(const PeerRound& round) {
  if (round.hash == get_round_hash()) {
    return;
  }
  if (round.earliest_ms > latest_round_ms_) {
    accept_round(get_round_hash());
    context_.mode.historian_boot = round.hash;
    round_ms_ = round.earliest_ms;
    latest_round_ms_ = round.latest_ms;
    has_adopted_round_ = true;
  } else if (round.latest_ms >= round_ms_ && options_.historian_index < round.historian_index) {
    needs_round_ = true;  // Neither round is known to be the newer.
  }
  if (round.earliest_ms >= options_.boot_ms) {
    accept_round(round.hash);
  }
}

void StatusCollector::accept_round(uint16_t round_hash) {
  if (std::ranges::count(peer_round_hashes_, round_hash) == 0) {
    peer_round_hashes_.push_back(round_hash);
  }
  if (peer_round_hashes_.size() > 2 * kMaxHistorianCount) {
    peer_round_hashes_.pop_front();
  }
  if (unknown_round_ && unknown_round_->hash == round_hash) {
    unknown_round_.reset();
  }
}

void StatusCollector::record_answer(SiteIndex site) {
  if (have_answered_[site]) {
    return;
  }
  have_answered_[site] = true;
  // An overloaded relay passes no routine status while answers queue.
  if (context_.now_ms - std::exchange(last_answer_ms_, context_.now_ms) <= kMaxAnswerGapMs &&
      batch_.fast_since_ms) {
    batch_.fast_since_ms = context_.now_ms;
  }
}

void StatusCollector::check_answer(SiteIndex site, std::optional<UploadProgress>& progress) {
  if (!progress) {
    // The site reports as usual, so its answers were lost, as in a relay that has crashed.
    needs_round_ |= !have_answered_[site] && context_.now_ms >= std::max(round_ms_ + get_round_timeout_ms(),
                                                                         last_answer_ms_ + kMaxAnswerGapMs);
  } else if (progress->historian_boot == context_.mode.historian_boot ||
             (round_index_ > 0 &&
              progress->historian_boot == hash_boot(options_.boot_id, round_index_ - 1)) ||
             std::ranges::count(peer_round_hashes_, progress->historian_boot) > 0) {
    record_answer(site);
    unknown_round_ = unknown_round_ && unknown_round_->site == site ? std::nullopt : unknown_round_;
  } else {
    // Statuses from before the last round arrive until its timeout.
    if (!options_.peer_indices.empty() && progress->historian_boot != 0 && !unknown_round_ &&
        (have_answered_[site] || context_.now_ms >= round_ms_ + get_round_timeout_ms())) {
      unknown_round_ = {progress->historian_boot, site, context_.now_ms};
    }
    progress->historian_boot = 0;  // The site may have logged more between that progress and this boot.
  }
}

void StatusCollector::report_liveness(ReportMonitor& monitor) {
  bool is_urgent = false;
  if (const std::optional<LivenessReport> report = monitor.take_liveness_report(context_.now_ms, is_urgent)) {
    batch_.entries.push_back({context_.now_ms, {kNoSite, context_.now_ms, *report}});
    if (needs_fast_mode(batch_.entries.back().entry)) {
      fast_until_ms_ = context_.now_ms + kFastHoldMs;
      // The gateway may have taken the time from a poll that waited through its outage.
      send_poll(monitor.get_site(), std::nullopt);
    }
  }
}

void StatusCollector::handle_tick(int64_t now_ms) {
  context_.now_ms = now_ms;
  fast_until_ms_ = fast_until_ms_.value_or(now_ms + kFastHoldMs);
  const bool is_fast = now_ms < *fast_until_ms_;
  const bool has_mode_changed = is_fast != batch_.fast_since_ms.has_value();
  if (has_mode_changed) {
    context_.mode.is_fast = is_fast ? 1 : 0;
    batch_.fast_since_ms = is_fast ? std::optional(now_ms) : std::nullopt;
  }
  const bool starts_round =
      std::exchange(needs_round_, false) ||
      (unknown_round_ && now_ms >= unknown_round_->received_ms + get_round_timeout_ms());
  if (starts_round) {
    unknown_round_.reset();
    round_ms_ = latest_round_ms_ = now_ms;
    context_.mode.historian_boot = hash_boot(options_.boot_id, ++round_index_);
  }
  const bool is_clock_due = now_ms - clock_sent_ms_ >= kClockPeriodMs;
  clock_sent_ms_ = is_clock_due ? now_ms : clock_sent_ms_;
  const bool has_new_round = std::exchange(has_adopted_round_, false) || starts_round;
  for (ReportMonitor& monitor : monitors_) {
    if (has_mode_changed || has_new_round || monitor.get_poll_time_ms() <= now_ms) {
      send_poll(monitor.get_site(), monitor.take_poll(context_));
      report_liveness(monitor);
    } else if (is_clock_due) {
      send_poll(monitor.get_site(), std::nullopt);
    }
  }
}

void StatusCollector::poll_gateways(int64_t now_ms) {
  context_.now_ms = now_ms;
  // A copy, so that these polls do not count against a gateway's liveness.
  for (ReportMonitor monitor : monitors_) {
    send_poll(monitor.get_site(), monitor.take_poll(context_));
  }
}

void StatusCollector::check_gateway(int64_t now_ms, SiteIndex gateway) {
  // A report that is due this soon, or a series of polls that has begun, needs no help.
  for (ReportMonitor& monitor : std::ranges::equal_range(monitors_, gateway, {}, &ReportMonitor::get_site)) {
    if (monitor.get_poll_time_ms() > now_ms + kFastStatusPeriodMs) {
      monitor.expedite_poll(now_ms);
    }
  }
}

void StatusCollector::send_poll(SiteIndex gateway, std::optional<Poll> poll) const {
  std::array<uint8_t, sizeof(PollHeader) + sizeof(Poll) + sizeof(ClockPoll)> message;
  WireWriter writer(message);
  writer.write(PollHeader{.mode = context_.mode});
  if (poll) {
    writer.write(*poll);
  }
  writer.write(ClockPoll{.stamp = convert_to_stamp(context_.now_ms)});
  options_.send_to_gateway(gateway, writer.get_written());
}

void StatusCollector::take_batch(StatusBatch& batch) {
  std::swap(batch, batch_);
  batch_.fast_since_ms = batch.fast_since_ms;
  batch_.entries.clear();
  batch_.unverified_indices.clear();
  batch_.unverified_bytes.clear();
}

}  // namespace stormmesh
