#include "core/controller/status/status_link.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/protocol/status_stamp.h"

namespace stormmesh {
namespace {

// A site reports this long before its next hop does, so that entries share frames on their way. In dry
// weather the step leaves time for the polls.
constexpr int64_t kFastWaveStepMs = 6'000;
constexpr int64_t kSlowWaveStepMs = 60'000;
// An entry waits for the periodic report if that is no further off than this, and otherwise for the hold
// time.
constexpr int64_t kMaxFastWaitMs = 10'000;
constexpr int64_t kMaxSlowWaitMs = 3 * kSlowWaveStepMs;
constexpr int64_t kFastHoldMs = 2'000;
constexpr int64_t kSlowHoldMs = 5'000;
constexpr unsigned kMaxHeldCount = kReportWindowSize / 4;
constexpr int64_t kFrameSpacingMs = 100;
// A busy link is limited by the number of its reports, so the newest waits this long to fill.
constexpr int64_t kBusyHoldMs = 1'000;
// Reports that come in bursts would find the next hop's queue full together, round trip after round trip.
constexpr int64_t kBusyFrameSpacingMs = 200;

// The last slots of the queue take no routine report, so that a full queue delays no alarm.
constexpr unsigned kReservedSlotCount = kOwnSlotCount + 2;
// A wave may exceed the queue, and then waits in the senders' queues. A relay that has refused reports for
// this long is overloaded, until it has refused none for a period.
constexpr int32_t kOverloadTimeMs = 30'000;
// Refusals that are further apart belong to different waves.
constexpr int64_t kMaxRefusalGapMs = 15'000;

// The next hop does not expect a report outside the period, and would find it missing only at the next one.
// So it is repeated, at intervals longer than a usual loss burst.
constexpr int64_t kRepeatSpacingMs = 2'500;
constexpr uint8_t kRepeatCount = 3;
// Two copies this far apart are lost almost independently, and a busy site's next report often replaces one.
constexpr int64_t kFastRepeatSpacingMs = 5'500;
// The answer to a poll is repeated too once this many polls have failed, because a failure report is near.
constexpr uint8_t kCriticalAttemptCount = 7;
// Of that answer, and of the report that announces a new mode.
constexpr uint8_t kCriticalRepeatCount = 5;

// A site's reports go to the sites behind it this often, as evidence that their next hop is alive.
constexpr int64_t kBroadcastPeriodMs = 3 * kFastStatusPeriodMs;
constexpr int64_t kMaxMissedBroadcastCount = 3;

// A site repeats its newest report after this long without another, so that its crash shows in the slow mode.
constexpr int64_t kKeepalivePeriodMs = 3 * kFastStatusPeriodMs;
// Keepalives are most of the frames at rest; see journal/rest-in-dry-weather.md.
constexpr int64_t kRestKeepalivePeriodMs = kSlowStatusPeriodMs / 2;

constexpr int64_t kMaxHopDelayMs = 60'000;
constexpr int64_t kMaxHopDelayStepMs = 1'000;
constexpr int32_t kInitialHopDelayMs = 5'000;
constexpr int32_t kHopDelayDecayDivisor = 256;

}  // namespace

StatusLink::StatusLink(const SiteConfig& config, Arena& arena, Platform& platform, uint32_t epoch)
    : context_{.hop_delay_ms = kInitialHopDelayMs},
      monitors_(arena.create_array<ReportMonitor>(count_upload_senders(config))),
      platform_(platform),
      site_(config.site),
      epoch_(static_cast<uint8_t>(epoch)),
      queue_(arena) {}

void StatusLink::start(const SiteConfig& config, int64_t now_ms) {
  context_.now_ms = next_hop_ms_ = now_ms;
  auto monitor = monitors_.begin();
  for (const NeighbourConfig& neighbour : config.neighbours) {
    if (neighbour.gateway_hop_count > config.gateway_hop_count) {
      *monitor++ = ReportMonitor(neighbour.site, now_ms, now_ms + kFastStatusPeriodMs / 2);
    }
  }
  schedule_report();
  schedule_poll();
}

void StatusLink::set_route(SiteIndex next_hop, uint8_t hop_count) {
  next_hop_ = next_hop;
  hop_count_ = hop_count;
}

int64_t StatusLink::get_wave_time_ms(int64_t after_ms, int64_t period_ms) const {
  const int64_t lead_ms = hop_count_ * (period_ms == kSlowStatusPeriodMs ? kSlowWaveStepMs : kFastWaveStepMs);
  return after_ms + period_ms - (after_ms + lead_ms) % period_ms;
}

int64_t StatusLink::get_status_time_ms(int64_t sample_ms, bool is_fast) const {
  const int64_t sample_period_ms = kSamplePeriod.count();
  const int64_t wave_ms =
      get_wave_time_ms(sample_ms + sample_period_ms - 1, is_fast ? kFastStatusPeriodMs : kSlowStatusPeriodMs);
  return wave_ms / sample_period_ms * sample_period_ms;
}

// Neighbours that share slots must not all transmit at the same time.
void StatusLink::schedule_report() {
  const int64_t period_ms = context_.mode.is_fast != 0 ? kFastStatusPeriodMs : kSlowStatusPeriodMs;
  report_ms_ = get_wave_time_ms(context_.now_ms, period_ms) + get_transmit_delay_ms(site_) / 2;
}

void StatusLink::schedule_poll() {
  poll_ms_ = INT64_MAX;
  for (const ReportMonitor& monitor : monitors_) {
    poll_ms_ = std::min(poll_ms_, monitor.get_poll_time_ms());
  }
  if (queue_.is_busy() && poll_ms_ != INT64_MAX) {
    poll_ms_ = align_poll_time_ms(poll_ms_);
  }
}

bool StatusLink::take_next_hop_timeout(int64_t now_ms) {
  const int64_t period_ms = context_.mode.is_fast != 0 ? kBroadcastPeriodMs : kSlowStatusPeriodMs;
  if (next_hop_ == kNoSite || now_ms - next_hop_ms_ <= kMaxMissedBroadcastCount * period_ms) {
    return false;
  }
  next_hop_ms_ = now_ms;
  return true;
}

void StatusLink::add_own_entry(const StatusEntry& entry, bool is_urgent, int64_t now_ms) {
  context_.now_ms = now_ms;
  queue_.expire_reports(now_ms);
  StatusEntryBuffer buffer{};
  platform_.append_upload_tag(buffer, encode_status_entry(entry, is_urgent, buffer), kStatusTagSize);
  std::span<const uint8_t> bytes = buffer;
  bytes = take_status_entry(bytes);
  if (queue_.count_free_slots() > kReservedSlotCount || context_.mode.is_fast == 0 ||
      get_entry_priority(bytes) > EntryPriority::kSurplus) {
    add_entry(bytes, entry.time_ms);
  }
}

void StatusLink::add_entry(std::span<const uint8_t> entry, int64_t sent_ms) {
  swap_ages_and_times(queue_.add_entry(entry), sent_ms);
  const int64_t now_ms = context_.now_ms;
  const bool is_fast = context_.mode.is_fast != 0;
  if ((entry[0] & kUrgentEntryBit) != 0) {
    send_ms_ = std::min(send_ms_, get_next_frame_ms());
    queue_.repeat_newest_report();
  } else if (queue_.get_held_count() > kMaxHeldCount || queue_.is_busy()) {
    send_ms_ = std::min(send_ms_, get_next_frame_ms());
  } else if (hop_count_ == 0 || report_ms_ - now_ms > (is_fast ? kMaxFastWaitMs : kMaxSlowWaitMs)) {
    send_ms_ = std::min(send_ms_, now_ms + (is_fast ? kFastHoldMs : kSlowHoldMs));
    repeat_count_ = std::max(repeat_count_, kRepeatCount);
  }
}

int64_t StatusLink::get_next_frame_ms() const {
  const int64_t busy_delay_ms = queue_.has_closed_report() ? kBusyFrameSpacingMs : kBusyHoldMs;
  return context_.now_ms + (queue_.is_busy() ? busy_delay_ms : kFrameSpacingMs);
}

void StatusLink::handle_frame(int64_t now_ms, std::optional<SiteIndex> sender, std::span<const uint8_t> frame,
                              int64_t waited_ms) {
  if (waited_ms < 0 || waited_ms > kSlowStatusPeriodMs) {
    return;
  }
  // The frames that have waited for a paused site come all at once, and say nothing of the link.
  const int64_t step_ms = std::clamp<int64_t>(now_ms - context_.now_ms, 0, kMaxHopDelayStepMs);
  context_.now_ms = now_ms;
  queue_.expire_reports(now_ms);
  context_.hop_delay_ms =
      std::max<int64_t>(context_.hop_delay_ms - context_.hop_delay_ms / kHopDelayDecayDivisor,
                        std::min({waited_ms, context_.hop_delay_ms + step_ms, kMaxHopDelayMs}));
  WireReader reader(frame);
  if (frame[0] == kPollFrameTag) {
    if (const auto header = reader.read<PollHeader>(); reader.is_valid() && sender == next_hop_) {
      follow_next_hop(header.mode, now_ms - waited_ms);
    }
    handle_polls(reader, sender, waited_ms);
    return;
  }
  const auto header = reader.read<ReportHeader>();
  if (!reader.is_valid() || header.sender == kNoSite || (sender && *sender != header.sender)) {
    return;
  }
  if (sender == next_hop_) {
    follow_next_hop(header.mode, now_ms - waited_ms);
  }
  handle_report(header, frame.subspan(sizeof header), now_ms - waited_ms);
}

void StatusLink::follow_next_hop(ReportingMode mode, int64_t sent_ms) {
  // A frame that has been overtaken would bring the previous mode back. After a step of the clock, the times
  // of frames are further apart.
  if (sent_ms < next_hop_ms_ && next_hop_ms_ - sent_ms <= kMaxHopDelayMs) {
    return;
  }
  next_hop_ms_ = sent_ms;
  if (mode != context_.mode && mode.historian_boot != 0) {
    context_.mode = mode;
    for (ReportMonitor& monitor : monitors_) {
      monitor.expedite_poll(context_.now_ms);
    }
    schedule_poll();
    schedule_report();
    // A poll is repeated only after a round trip, so the next reports pass the mode on too.
    send_ms_ = std::min(send_ms_, context_.now_ms + kFrameSpacingMs);
    repeat_count_ = kCriticalRepeatCount;
    is_repeat_critical_ = true;
    announcement_end_ms_ = context_.now_ms + kCriticalRepeatCount * kRepeatSpacingMs;
  }
}

void StatusLink::handle_polls(WireReader& reader, std::optional<SiteIndex> sender, int64_t waited_ms) {
  while (!reader.is_at_end()) {
    const auto poll = reader.read<Poll>();
    if (reader.is_valid() && poll.site == kNoSite && sender == kNoSite) {
      historian_stamp_offset_ =
          (std::bit_cast<ClockPoll>(poll).stamp - convert_to_stamp(context_.now_ms)) & kStampMask;
    } else if (reader.is_valid() && poll.site == site_) {
      if (sender == next_hop_) {
        // A rare long delay must not slow every retransmission.
        const int64_t report_delay_ms =
            std::min<int64_t>(context_.hop_delay_ms, 2 * waited_ms + kFrameSpacingMs);
        queue_.answer_poll(poll, waited_ms + report_delay_ms, get_min_priority());
      } else {
        // The sender takes itself for the next hop, and would report this site as down.
        poller_bits_ |= sender ? get_address_bit(*sender) : kAllAddressBits;
      }
      send_ms_ = std::min(send_ms_, queue_.is_busy() ? get_next_frame_ms() : context_.now_ms);
      if (poll.attempt_count >= kCriticalAttemptCount) {
        repeat_count_ = kCriticalRepeatCount;
        is_repeat_critical_ = true;
      }
    }
  }
}

void StatusLink::handle_report(const ReportHeader& header, std::span<const uint8_t> entries,
                               int64_t sent_ms) {
  auto monitor = std::ranges::find(monitors_, SiteIndex{header.sender}, &ReportMonitor::get_site);
  // Entries from the next hop would circle.
  if (header.next_hop != site_ || header.sender == next_hop_) {
    if (monitor != monitors_.end()) {
      *monitor = {};
      schedule_poll();
    }
    return;
  }
  if (monitor == monitors_.end()) {
    monitor = std::ranges::find(monitors_, kNoSite, &ReportMonitor::get_site);
    if (monitor != monitors_.end()) {
      *monitor = ReportMonitor(header.sender, sent_ms, INT64_MAX);
    }
  }
  const EntryPriority min_priority = get_min_priority();
  // A sender for which no monitor is left is forwarded, without recovery of its lost reports.
  if (monitor != monitors_.end()) {
    const bool has_space = admit_entries(entries, min_priority);
    entries = monitor->handle_report(context_, header, sent_ms, has_space) ? entries : entries.first(0);
    report_liveness(*monitor);
    schedule_poll();
  }
  for (auto entry = take_status_entry(entries); !entry.empty(); entry = take_status_entry(entries)) {
    if (min_priority == EntryPriority::kRedundant || get_entry_priority(entry) >= min_priority) {
      add_entry(entry, sent_ms);
    }
  }
}

EntryPriority StatusLink::get_min_priority() const {
  if (!queue_.is_busy()) {
    return EntryPriority::kRedundant;
  }
  // In the slow mode no status follows soon, and a wave has 30 minutes to pass.
  if (congestion_length_ms_ < kOverloadTimeMs || context_.now_ms >= refusal_ms_ + kFastStatusPeriodMs ||
      context_.mode.is_fast == 0) {
    return EntryPriority::kSurplus;
  }
  // So many urgent statuses come from the whole branch, as its answers to a historian do.
  return queue_.count_urgent_reports() > kReportWindowSize / 2 ? EntryPriority::kRequired
                                                               : EntryPriority::kEssential;
}

// The entries of one report need at most one more slot. Their sender keeps those that are refused.
bool StatusLink::admit_entries(std::span<const uint8_t> entries, EntryPriority min_priority) {
  const unsigned free_count = queue_.count_free_slots();
  if (free_count > kReservedSlotCount) {
    return true;
  }
  bool is_empty = true;
  bool is_urgent = false;
  for (auto entry = take_status_entry(entries); !entry.empty(); entry = take_status_entry(entries)) {
    if (get_entry_priority(entry) >= min_priority) {
      is_empty = false;
      is_urgent |= (entry[0] & kUrgentEntryBit) != 0;
    }
  }
  if (is_empty || (is_urgent && free_count > kOwnSlotCount)) {
    return true;
  }
  record_refusal();
  return false;
}

void StatusLink::record_refusal() {
  const int64_t gap_ms = context_.now_ms - std::exchange(refusal_ms_, context_.now_ms);
  if (gap_ms >= 0 && gap_ms <= kMaxRefusalGapMs) {
    congestion_length_ms_ = std::min<int64_t>(congestion_length_ms_ + gap_ms, kOverloadTimeMs);
  } else if (congestion_length_ms_ < kOverloadTimeMs || gap_ms >= kFastStatusPeriodMs) {
    congestion_length_ms_ = 0;
  }
}

void StatusLink::report_liveness(ReportMonitor& monitor) {
  bool is_urgent = false;
  if (const std::optional<LivenessReport> report = monitor.take_liveness_report(context_.now_ms, is_urgent)) {
    add_own_entry({site_, context_.now_ms, *report}, is_urgent, context_.now_ms);
  }
}

size_t StatusLink::build_frame(int64_t now_ms, std::span<uint8_t> payload) {
  context_.now_ms = now_ms;
  WireWriter writer(payload);
  if (now_ms >= poll_ms_) {
    write_polls(writer);
  } else if (now_ms >= std::min(send_ms_, report_ms_)) {
    queue_.expire_reports(now_ms);
    if (hop_count_ == 0) {
      return send_to_backhaul(payload);
    }
    write_report(writer);
    swap_ages_and_times(writer.get_written().subspan(sizeof(ReportHeader)), now_ms);
  }
  return writer.get_size();
}

// The backhaul has no slots, so all due reports leave at once. Returns the size of the last if the radio must
// send it too.
size_t StatusLink::send_to_backhaul(std::span<uint8_t> payload) {
  AddressBits addressees = 0;
  std::span<uint8_t> report;
  do {
    WireWriter writer(payload);
    write_report(writer);
    report = writer.get_written();
    // Nothing measures the delay of the backhaul, so an age would make a status seem newer than it is.
    convert_stamps(report.subspan(sizeof(ReportHeader)), [&](uint32_t stamp) {
      return historian_stamp_offset_ > kStampMask ? kUnknownStamp : stamp + historian_stamp_offset_;
    });
    platform_.send_backhaul(report);
    queue_.confirm_sent_reports();
    addressees |= WireReader(report).read<ReportHeader>().addressees;
  } while (queue_.has_due_report());
  auto header = WireReader(report).read<ReportHeader>();
  header.addressees = addressees;
  WireWriter(report).write(header);
  return addressees != 0 ? report.size() : 0;
}

void StatusLink::write_polls(WireWriter& writer) {
  PollHeader header{.mode = context_.mode};
  writer.write(header);
  for (ReportMonitor& monitor : monitors_) {
    if (monitor.get_poll_time_ms() <= context_.now_ms && writer.get_free_size() >= sizeof(Poll)) {
      writer.write(monitor.take_poll(context_));
      header.addressees |= get_address_bit(monitor.get_site());
      report_liveness(monitor);
    }
  }
  WireWriter(writer.get_written()).write(header);
  schedule_poll();
}

void StatusLink::write_report(WireWriter& writer) {
  const int64_t now_ms = context_.now_ms;
  ReportHeader header{.sender = site_, .mode = context_.mode, .next_hop = next_hop_, .epoch = epoch_};
  header.addressees = (next_hop_ == kNoSite ? 0 : get_address_bit(next_hop_)) | poller_bits_;
  if (now_ms >= report_ms_) {
    schedule_report();
    if (now_ms >= broadcast_ms_) {
      broadcast_ms_ = now_ms + kBroadcastPeriodMs - kMaxFastWaitMs;
      header.addressees = kAllAddressBits;
    }
  }
  if (now_ms < announcement_end_ms_) {
    header.addressees = kAllAddressBits;
  }
  const int64_t keepalive_ms = is_resting_ ? kRestKeepalivePeriodMs : kKeepalivePeriodMs;
  const bool needs_poll = queue_.is_busy() && hop_count_ != 0;
  header.next_report_s =
      needs_poll ? 0 : std::max<int64_t>((std::min(report_ms_ - now_ms, keepalive_ms) + 500) / 1000, 1);
  const bool is_repeat_due = now_ms >= repeat_ms_;
  queue_.release_reports(is_repeat_due ? queue_.take_repeat() : 0);
  if (!queue_.has_repeats()) {
    repeat_ms_ = INT64_MAX;
  } else if (is_repeat_due || repeat_ms_ == INT64_MAX) {
    repeat_ms_ = now_ms + kRepeatSpacingMs;
  }
  queue_.write_report(header, writer);
  if (queue_.has_due_report()) {
    send_ms_ = get_next_frame_ms();
  } else if (needs_poll) {
    send_ms_ = now_ms + kRepeatSpacingMs;
  } else if (repeat_count_ > 0) {
    --repeat_count_;
    send_ms_ = now_ms +
               (context_.mode.is_fast != 0 && !is_repeat_critical_ ? kFastRepeatSpacingMs : kRepeatSpacingMs);
  } else {
    send_ms_ = now_ms + keepalive_ms;
    poller_bits_ = 0;
    is_repeat_critical_ = false;
  }
  send_ms_ = std::min(send_ms_, std::max(repeat_ms_, now_ms + kFrameSpacingMs));
}

}  // namespace stormmesh
