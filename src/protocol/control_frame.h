// The payload of a control frame; docs/mesh.md has the layout. One broadcast carries news for the
// sender's children, a report for its parent, or both.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/figures.h"
#include "protocol/frame_size.h"
#include "protocol/units.h"

namespace stormmesh {

// Milliseconds from a sample until the frame was built, rounded up.
using FrameAge = uint16_t;
inline constexpr FrameAge kUnknownAge = UINT16_MAX;  // There is no such sample.
inline constexpr FrameAge kSaturatedAge = kUnknownAge - 1;
static_assert(Duration(kSaturatedAge) > kMaxNewsAge);

// What remains of the payload beside a report. A site with more branches sends several frames.
inline constexpr size_t kMaxFrameGrants = 8;

// Bits of the first byte, which lets a receiver discard a frame without decoding it.
inline constexpr uint8_t kUplinkFrameBit = 0x80;  // Never set in a control frame.
inline constexpr uint8_t kHasNewsBit = 0x01;
inline constexpr uint8_t kHasReportBit = 0x02;

struct FramePressure {
  FrameAge age_ms = kUnknownAge;
  SampleTag tag = 0;
  Pressure pressure = 0;

  bool operator==(const FramePressure&) const = default;
};

// The frame's sequence number is the grant's number.
struct FrameGrant {
  uint32_t flow_mlps;
  SiteIndex branch;
  uint8_t branch_epoch;  // The low byte of the branch's epoch, as the grantor last heard it.

  bool operator==(const FrameGrant&) const = default;
};

struct FrameNews {
  std::array<FramePressure, kPressureSlotCount> pressures{};
  FrameAge lease_age_ms = kUnknownAge;  // Of the owner's sample behind the grants.
  SampleTag lease_tag = 0;
  bool is_urgent = false;
  bool requests_acknowledgement = false;  // A raise is waiting for a cut to be acknowledged.
  uint8_t grant_count = 0;
  std::array<FrameGrant, kMaxFrameGrants> grants;  // Not initialised past `grant_count`, which saves time.

  bool operator==(const FrameNews&) const = default;
};

// "Having applied your grant `sequence`, this subtree sends at most `ceiling_mlps`." A ceiling below
// the share holds for `promise_s` after the frame was built.
struct FrameAcknowledgement {
  uint32_t ceiling_mlps = 0;
  uint16_t promise_s = 0;
  uint16_t sequence = 0;
  uint8_t grantor_epoch = 0;

  bool operator==(const FrameAcknowledgement&) const = default;
};

struct FrameReport {
  FrameAge age_ms = kUnknownAge;  // Of the oldest sample behind the demand and the sums.
  bool is_urgent = false;
  bool has_acknowledgement = false;
  uint32_t demand_mlps = 0;
  BranchSums sums;
  FrameAcknowledgement acknowledgement;

  bool operator==(const FrameReport&) const = default;
};

struct ControlFrame {
  uint16_t sequence = 0;
  uint8_t epoch = 0;  // The low byte of the sender's.
  bool has_news = false;
  bool has_report = false;
  FrameNews news;
  FrameReport report;

  bool operator==(const ControlFrame&) const = default;
};

// Returns the size. Absent parts, and grants past `grant_count`, are not encoded.
size_t encode_control_frame(const ControlFrame& frame, std::span<uint8_t, kMaxPayloadSize> payload);

// Returns false, with `frame` unspecified, for another version, a wrong length or an unknown flag.
// Leaves absent parts of `frame` as they were.
bool decode_control_frame(std::span<const uint8_t> payload, ControlFrame& frame);

}  // namespace stormmesh
