#include "core/node/backhaul_multiplexer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "core/protocol/checksum.h"
#include "core/protocol/downlink_frame.h"
#include "core/protocol/planted_bug.h"
#include "core/protocol/replica_frame.h"
#include "core/protocol/status_stamp.h"

namespace stormmesh {
namespace {

// A historian answers each upload on receipt. It is dropped after this many in a row, over this long. Until
// then the spool waits for it, and the others get up to kLinkWindowSize further items. A dropped historian
// has to catch up, and at a loss of 10% each way that happens to one upload in 20,000.
constexpr uint32_t kMaxMissedCount = 6;
constexpr int64_t kAcknowledgementTimeoutMs = 30'000;
// Keeps the epochs that the controller sees apart from the historians' own consecutive boot ids.
constexpr uint32_t kEpochStep = 1U << 16;
// A historian reads a block of its replica every 5 minutes, whatever else it sends.
constexpr int64_t kHistorianTimeoutMs = 660'000;
// A relay broadcasts a routed order for this long, so an equal one would only take airtime.
constexpr int64_t kDuplicateWindowMs = 30'000;

// The sessions that the controller sees of all the replicas.
constexpr uint32_t kCurrentSession = 1;
constexpr uint32_t kLateSession = 2;

bool is_link_frame(std::span<const uint8_t> message) { return (message[0] & kFrameTagMask) == kLinkFrameTag; }

}  // namespace

std::span<const uint8_t> BackhaulMultiplexer::adapt_outgoing_message(int64_t now_ms, size_t historian_index,
                                                                     std::span<uint8_t> message) {
  HistorianState& historian = historians_[historian_index];
  if (message[0] == kReplicaFrameTag) {
    return message.first(adapt_replica_reply(historian_index, message) ? message.size() : 0);
  }
  if (historian.is_dropped) {
    message[0] = kDropNoticeTag;
    return message.first(1);
  }
  if (message[0] == kReportFrameTag) {
    adapt_report(now_ms, historian, message);
  } else if (is_link_frame(message)) {
    historian.is_addressed = historian.has_new_upload = true;
  }
  return message;
}

std::span<const uint8_t> BackhaulMultiplexer::adapt_incoming_message(int64_t now_ms, size_t historian_index,
                                                                     std::span<uint8_t> message) {
  if (message.empty()) {
    return {};
  }
  HistorianState& historian = historians_[historian_index];
  historian.received_ms = now_ms;
  if (message[0] == kReplicaFrameTag) {
    adapt_replica_request(historian_index, message);
    return message;
  }
  if (message[0] == kDropNoticeTag) {
    historian.is_dropped = false;
    return {};
  }
  if (is_link_frame(message)) {
    return adapt_acknowledgement(now_ms, historian_index, LinkFrameReader(message));
  }
  const bool is_accepted = message[0] == kPollFrameTag ? adapt_poll(now_ms, historian, message)
                                                       : accept_downlink(now_ms, historian_index, message);
  return message.first(is_accepted ? message.size() : 0);
}

void BackhaulMultiplexer::adapt_replica_request(size_t historian_index, std::span<uint8_t> request) {
  HistorianState& historian = historians_[historian_index];
  auto header = WireReader(request).read<ReplicaHeader>();
  is_long_replica_read_ |= historian_index == 0 && header.block_index >= kReplicaStride;
  const bool is_late = request.size() != sizeof header && header.session != historian.read_session;
  (is_late ? historian.late_session : historian.read_session) = header.session;
  header.session = is_late ? kLateSession : kCurrentSession;
  WireWriter(request).write(header);
}

// The first historian also reads what an earlier release wrote beyond its replica. It ignores other blocks.
bool BackhaulMultiplexer::adapt_replica_reply(size_t historian_index, std::span<uint8_t> reply) const {
  const HistorianState& historian = historians_[historian_index];
  auto header = WireReader(reply).read<ReplicaHeader>();
  header.session = header.session == kCurrentSession ? historian.read_session : historian.late_session;
  WireWriter(reply).write(header);
  return header.block_index / kReplicaStride == historian_index ||
         (historian_index == 0 && is_long_replica_read_ && reply.size() == kMaxReplicaMessageSize);
}

ReportingMode BackhaulMultiplexer::merge_modes(int64_t now_ms) const {
  const auto needs_fast_mode = [&](const HistorianState& historian) {
    return historian.mode.is_fast != 0 && now_ms < historian.received_ms.value_or(0) + kHistorianTimeoutMs;
  };
  ReportingMode mode;
  mode.historian_boot = round_hash_;
  mode.is_fast = std::ranges::any_of(historians_, needs_fast_mode) ? 1 : 0;
  return mode;
}

// A historian polls until the header has its own mode, and each poll brings the controller the merged one.
void BackhaulMultiplexer::adapt_report(int64_t now_ms, const HistorianState& historian,
                                       std::span<uint8_t> report) const {
  auto header = WireReader(report).read<ReportHeader>();
  header.mode = ReportingMode{header.mode} == merge_modes(now_ms) ? historian.mode : ReportingMode{};
  const auto is_ahead = [&own = historian.acknowledgement](const HistorianState& other) {
    return std::pair(other.acknowledgement.epoch, other.acknowledgement.received_end) >
           std::pair(own.epoch, own.received_end);
  };
  if (historian.is_addressed && std::ranges::any_of(historians_, is_ahead)) {
    header.mark_receiver_behind();
  }
  WireWriter(report).write(header);
  // One tick covers the rounding of the two offsets, so that the stamp stays a lower bound.
  convert_stamps(report.subspan(sizeof header), [&](uint32_t stamp) {
    return stamp == kUnknownStamp || !historian.stamp_offset ? kUnknownStamp
                                                             : stamp + *historian.stamp_offset - 1;
  });
}

// The controller dates statuses on this clock, in place of a historian's.
bool BackhaulMultiplexer::adapt_poll(int64_t now_ms, HistorianState& historian, std::span<uint8_t> poll) {
  WireReader reader(poll);
  WireWriter writer(poll);
  auto header = reader.read<PollHeader>();
  if (!reader.is_valid()) {
    return false;
  }
  if (std::exchange(historian.mode, header.mode).historian_boot != historian.mode.historian_boot) {
    round_hash_ = historian.mode.historian_boot;
  }
  header.mode = merge_modes(now_ms);
  writer.write(header);
  for (auto entry = reader.read<Poll>(); reader.is_valid(); entry = reader.read<Poll>()) {
    if (entry.site == kNoSite) {
      historian.stamp_offset = std::bit_cast<ClockPoll>(entry).stamp - convert_to_stamp(now_ms);
      entry = std::bit_cast<Poll>(ClockPoll{.stamp = convert_to_stamp(now_ms)});
    }
    writer.write(entry);
  }
  return true;
}

// The controller sends all uncommitted items again when its receiver's epoch changes. That is needed whenever
// a historian boots or returns, and when another one takes over the commits.
std::span<const uint8_t> BackhaulMultiplexer::adapt_acknowledgement(int64_t now_ms, size_t historian_index,
                                                                    LinkFrameReader frame) {
  const std::optional<LinkAcknowledgement> acknowledgement = frame.read_acknowledgement();
  if (!acknowledgement || historians_[historian_index].is_dropped) {
    return {};
  }
  HistorianState& historian = historians_[historian_index];
  const bool has_joined = !historian.header || historian.header->epoch != frame.get_header().epoch;
  historian.header = frame.get_header();
  historian.acknowledgement = *acknowledgement;
  historian.has_new_upload = false;
  historian.missed_count = 0;
  drop_silent_historians(now_ms);
  // One that has just booted commits nothing until it has read its replicas, so it gives way.
  const bool needs_committer =
      !historians_[committer_index_].header || (has_joined && committer_index_ == historian_index);
  if (needs_committer) {
    do {
      committer_index_ = (committer_index_ + 1) % historians_.size();
    } while (!historians_[committer_index_].header);
  }
  resend_count_ += has_joined || needs_committer ? 1 : 0;
  LinkHeader header = historians_[committer_index_].header.value_or(LinkHeader{});
  header.epoch += kEpochStep * resend_count_;
  LinkFrameWriter writer(header, frame_);
  writer.add_acknowledgement(intersect_acknowledgements(*acknowledgement));
  return writer.get_frame();
}

// For an answer. An upload that no historian answers counts against none, since the backhaul may be down.
void BackhaulMultiplexer::drop_silent_historians(int64_t now_ms) {
  for (HistorianState& historian : historians_) {
    if (std::exchange(historian.has_new_upload, false) && historian.missed_count++ == 0) {
      historian.first_missed_ms = now_ms;
    }
    if (historian.missed_count > kMaxMissedCount &&
        now_ms >= historian.first_missed_ms + kAcknowledgementTimeoutMs &&
        !is_bug_planted("no_gateway_failover")) {
      historian.is_dropped = true;
      historian.is_addressed = false;
      historian.missed_count = 0;
      historian.header.reset();
      historian.acknowledgement = {};
    }
  }
}

LinkAcknowledgement BackhaulMultiplexer::intersect_acknowledgements(LinkAcknowledgement common) const {
  for (const HistorianState& historian : historians_) {
    if (!historian.is_addressed) {
      continue;
    }
    const LinkAcknowledgement other =
        historian.acknowledgement.epoch == common.epoch ? historian.acknowledgement : LinkAcknowledgement{};
    const uint32_t end = std::min(common.received_end, other.received_end);
    const auto rebase_bits = [&](const LinkAcknowledgement& acknowledgement) {
      return ~(~acknowledgement.received << (acknowledgement.received_end - end));
    };
    common.received = rebase_bits(common) & rebase_bits(other);
    common.received_end = end;
  }
  return common;
}

// Each historian sends every pending order and due receipt, so that none has to know whether another does.
bool BackhaulMultiplexer::accept_downlink(int64_t now_ms, size_t historian_index,
                                          std::span<const uint8_t> message) {
  std::optional<Downlink> downlink = decode_downlink(message);
  if (!downlink) {
    return false;
  }
  downlink->serial = downlink->age_ms = 0;
  std::array<uint8_t, kMaxDownlinkSize> bytes{};
  const uint32_t checksum = compute_crc32c(std::span(bytes).first(encode_downlink(*downlink, bytes)));
  if (std::ranges::any_of(downlinks_, [&](const ForwardedDownlink& forwarded) {
        return forwarded.checksum == checksum && forwarded.historian_index != historian_index &&
               forwarded.time_ms > now_ms - kDuplicateWindowMs;
      })) {
    return false;
  }
  downlinks_[downlink_count_++ % downlinks_.size()] = {now_ms, checksum,
                                                       static_cast<uint8_t>(historian_index)};
  return true;
}

}  // namespace stormmesh
