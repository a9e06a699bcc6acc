// One hop of the status traffic, on the radio or the backhaul. A site sends numbered reports to its next hop,
// each with the time until the next. The next hop polls for what is overdue, or what it had no space for.
// Only a busy sender asks for polls, as acknowledgements.
#pragma once

#include <cstdint>

#include "core/protocol/frame_size.h"
#include "core/protocol/link_frame.h"

namespace stormmesh {

// The historian's instruction to all sites. Each site takes it from its next hop and echoes it, and is polled
// until it does.
struct [[gnu::packed]] ReportingMode {
  uint16_t historian_boot : 15 = 0;  // A hash of the boot id. 0 until the site has received a mode.
  uint16_t is_fast : 1 = 0;          // In a storm, and while a restarted historian catches up.

  bool operator==(const ReportingMode&) const = default;
};

// In fast mode. A crash then shows within this period, the polls and the hops to the gateway: 3 minutes. A
// status can miss two periods on its way and still be replaced within 5 minutes.
inline constexpr int64_t kFastStatusPeriodMs = 80'000;
// In dry weather.
inline constexpr int64_t kSlowStatusPeriodMs = 1'800'000;

// The reports that a sender keeps for retransmission.
inline constexpr unsigned kReportWindowSize = 32;
// Bit i stands for the report i before the newest.
using ReportBits = uint32_t;

// Status entries follow it.
struct [[gnu::packed]] ReportHeader {
  uint8_t tag = kReportFrameTag;
  AddressBits addressees = 0;
  SiteIndex sender = kNoSite;
  ReportingMode mode;
  SiteIndex next_hop = kNoSite;  // kNoSite from a gateway.
  uint8_t epoch = 0;             // The low byte of the sender's.
  uint8_t sequence = 0;
  uint8_t newest_sequence = 0;
  uint16_t next_report_s = 0;  // The sender transmits again within this time. 0 asks for a poll.

  // From a gateway to one of several historians: another has received uploads that this one lacks.
  bool is_receiver_behind() const { return next_hop != kNoSite; }
  void mark_receiver_behind() { next_hop = sender; }
};

inline constexpr size_t kMaxReportEntriesSize = kMaxPayloadSize - sizeof(ReportHeader);

// Polls follow it.
struct [[gnu::packed]] PollHeader {
  uint8_t tag = kPollFrameTag;
  AddressBits addressees = 0;
  ReportingMode mode;
};

// Asks `site` for the reports in `missing_bits` and all after `newest_sequence`, or else for its newest.
struct [[gnu::packed]] Poll {
  SiteIndex site = kNoSite;
  uint8_t newest_sequence = 0;
  ReportBits missing_bits = 0;
  uint8_t attempt_count = 0;  // Unanswered polls before this one.
};

// The historian's time, which it sends to a gateway as a poll of no site.
struct [[gnu::packed]] ClockPoll {
  SiteIndex site = kNoSite;
  uint16_t reserved = 0;
  uint32_t stamp = 0;  // See status_stamp.h.
};
static_assert(sizeof(ClockPoll) == sizeof(Poll));

}  // namespace stormmesh
