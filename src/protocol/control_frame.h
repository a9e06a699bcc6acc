// The payload of a control frame; docs/mesh.md has the layout. One broadcast carries downstream state for the
// sender's children, a report for its parent, or both.
//
// Fields go straight between the payload and their users, with no decoded copy of the whole frame.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "protocol/fields.h"
#include "protocol/frame_size.h"
#include "protocol/units.h"

namespace stormmesh {

// Milliseconds from a sample until the frame was built, rounded up.
using FrameAge = uint16_t;
inline constexpr FrameAge kUnknownAge = UINT16_MAX;  // There is no such sample.
inline constexpr FrameAge kSaturatedAge = kUnknownAge - 1;
static_assert(Duration(kSaturatedAge) > kMaxDownstreamStateAge);

// What remains of the payload beside a report. A site with more branches sends several frames.
inline constexpr size_t kMaxFrameGrants = 8;

inline constexpr uint8_t kMaxStormSiteCount = 31;

// Bits of the first byte, which lets a receiver discard a frame without decoding it.
inline constexpr uint8_t kUplinkFrameBit = 0x80;  // Never set in a control frame.
inline constexpr uint8_t kHasDownstreamStateBit = 0x01;
inline constexpr uint8_t kHasReportBit = 0x02;

// The frame's sequence number is also the number of its grants.
struct FrameHeader {
  uint16_t sequence = 0;
  uint8_t epoch = 0;  // The low byte of the sender's.

  bool operator==(const FrameHeader&) const = default;
};

// As on the air, so that a receiver stores all four with one copy.
struct [[gnu::packed]] FramePressure {
  FrameAge age_ms = kUnknownAge;
  SampleTag tag = 0;
  Pressure pressure = 0;

  bool operator==(const FramePressure&) const = default;
};
using FramePressures = std::array<FramePressure, kPressureSlotCount>;

struct FrameGrant {
  uint32_t flow_mlps = 0;
  SiteIndex branch = kNoSite;
  uint8_t branch_epoch = 0;  // The low byte of the branch's epoch, as the grantor last received it.

  bool operator==(const FrameGrant&) const = default;
};

// What downstream state carries between its pressures and its grants.
struct FrameDownstreamState {
  FrameAge lease_age_ms = kUnknownAge;  // Of the owner's sample behind the grants.
  SampleTag lease_tag = 0;
  Urgency urgency = Urgency::kDryWeather;
  bool requests_acknowledgement = false;  // A raise is waiting for a cut to be acknowledged.

  bool operator==(const FrameDownstreamState&) const = default;
};

// "Having applied your grant `sequence`, this subtree sends at most `ceiling_mlps`." A ceiling below
// the share holds for `waiver_s` after the frame was built.
struct FrameAcknowledgement {
  uint32_t ceiling_mlps = 0;
  uint16_t waiver_s = 0;
  uint16_t sequence = 0;
  uint8_t grantor_epoch = 0;

  bool operator==(const FrameAcknowledgement&) const = default;
};

struct FrameReport {
  FrameAge age_ms = kUnknownAge;  // Of the oldest sample behind the demand and the sums.
  bool has_alert = false;         // The sender or a site upstream is above Urgency::kDryWeather.
  uint8_t storm_site_count = 0;   // Of those at Urgency::kStorm, up to kMaxStormSiteCount.
  bool has_acknowledgement = false;
  uint32_t demand_mlps = 0;
  BranchSums sums;
  FrameAcknowledgement acknowledgement;

  bool operator==(const FrameReport&) const = default;
};

namespace control_frame {

static_assert(std::endian::native == std::endian::little, "fields are copied in host byte order");

// The rest of the first byte.
inline constexpr uint8_t kRequestBit = 0x04;          // Only with downstream state.
inline constexpr uint8_t kAcknowledgementBit = 0x08;  // Only with a report.
inline constexpr uint8_t kPartBits =
    kHasDownstreamStateBit | kHasReportBit | kRequestBit | kAcknowledgementBit;
inline constexpr uint8_t kVersionBits = 2 << 4;

// The second byte: the urgency of the downstream state, and above it two fields of the report.
inline constexpr uint8_t kUrgencyBits = 0x03;
inline constexpr uint8_t kAlertBit = 0x04;
inline constexpr unsigned kStormCountShift = 3;

inline constexpr size_t kHeaderSize = 5;
inline constexpr size_t kReportSize = 6 + kBranchSumsSize;
inline constexpr size_t kAcknowledgementSize = 9;
inline constexpr size_t kDownstreamStateSize = sizeof(FramePressures) + 4;
inline constexpr size_t kGrantSize = 7;
static_assert(kHeaderSize + kReportSize + kAcknowledgementSize + kDownstreamStateSize +
                  kMaxFrameGrants * kGrantSize <=
              kMaxPayloadSize);

// What a combination of the part flags implies.
struct Layout {
  uint8_t downstream_state_offset = 0;
  uint8_t fixed_size = UINT8_MAX;  // Without grants. No payload has the default, which marks invalid flags.
  uint8_t max_grants_size = 0;
  uint8_t weather_bits = 0;  // Those that the second byte may have.
};

constexpr Layout make_layout(unsigned flags) {
  const bool has_downstream_state = (flags & kHasDownstreamStateBit) != 0;
  const bool has_report = (flags & kHasReportBit) != 0;
  const bool has_acknowledgement = (flags & kAcknowledgementBit) != 0;
  if ((has_acknowledgement && !has_report) || ((flags & kRequestBit) != 0 && !has_downstream_state)) {
    return {};
  }
  Layout layout;
  layout.downstream_state_offset =
      kHeaderSize + (has_report ? kReportSize : 0) + (has_acknowledgement ? kAcknowledgementSize : 0);
  layout.fixed_size = layout.downstream_state_offset + (has_downstream_state ? kDownstreamStateSize : 0);
  layout.max_grants_size = has_downstream_state ? kMaxFrameGrants * kGrantSize : 0;
  layout.weather_bits = (has_downstream_state ? kUrgencyBits : 0) | (has_report ? ~kUrgencyBits : 0);
  return layout;
}

inline constexpr auto kLayouts = [] {
  std::array<Layout, kPartBits + 1> layouts;
  for (unsigned flags = 0; flags < layouts.size(); ++flags) {
    layouts[flags] = make_layout(flags);
  }
  return layouts;
}();

// Reads one field and moves `position` past it.
template <typename Field>
Field read_field(const uint8_t*& position) {
  Field field;
  std::memcpy(&field, position, sizeof field);
  position += sizeof field;
  return field;
}

}  // namespace control_frame

// The parts are optional. They must come in the order of the functions, with at most kMaxFrameGrants
// grants, and those only after downstream state.
class ControlFrameWriter {
 public:
  ControlFrameWriter(std::span<uint8_t, kMaxPayloadSize> payload, FrameHeader header)
      : start_(payload.data()), position_(start_ + 2) {
    write_fields(header.epoch, header.sequence);
  }

  void write_report(const FrameReport& report) {
    flags_ |= kHasReportBit;
    weather_ |= (report.has_alert ? control_frame::kAlertBit : 0) | report.storm_site_count
                                                                        << control_frame::kStormCountShift;
    const uint64_t sums = pack_branch_sums(report.sums);
    write_fields(report.age_ms, report.demand_mlps, static_cast<uint32_t>(sums),
                 static_cast<uint16_t>(sums >> 32));
    if (report.has_acknowledgement) {
      flags_ |= control_frame::kAcknowledgementBit;
      const FrameAcknowledgement& fields = report.acknowledgement;
      write_fields(fields.grantor_epoch, fields.sequence, fields.ceiling_mlps, fields.waiver_s);
    }
  }

  void write_downstream_state(const FramePressures& pressures, const FrameDownstreamState& downstream_state) {
    flags_ |=
        kHasDownstreamStateBit | (downstream_state.requests_acknowledgement ? control_frame::kRequestBit : 0);
    weather_ |= static_cast<unsigned>(downstream_state.urgency);
    for (const FramePressure& field : pressures) {
      write_fields(field.age_ms, field.tag, field.pressure);
    }
    write_fields(downstream_state.lease_age_ms, downstream_state.lease_tag);
  }

  void write_grant(const FrameGrant& grant) {
    write_fields(grant.flow_mlps, grant.branch, grant.branch_epoch);
  }

  // Returns the payload's size.
  size_t finish() {
    start_[0] = flags_;
    start_[1] = weather_;
    return position_ - start_;
  }

 private:
  template <typename... Fields>
  void write_fields(Fields... fields) {
    ((std::memcpy(position_, &fields, sizeof fields), position_ += sizeof fields), ...);
  }

  uint8_t* start_;
  uint8_t* position_;
  uint8_t flags_ = control_frame::kVersionBits;
  uint8_t weather_ = 0;
};

// A view of a payload whose size has been checked, so that no field needs a check of its own.
class ControlFrameReader {
 public:
  // Empty for another version, a wrong size, an unknown urgency or a flag of an absent part.
  static std::optional<ControlFrameReader> parse(std::span<const uint8_t> payload) {
    using namespace control_frame;
    if (payload.size() < kHeaderSize || payload.size() > kMaxPayloadSize ||
        (payload[0] & ~kPartBits) != kVersionBits) {
      return std::nullopt;
    }
    const Layout& layout = kLayouts[payload[0] & kPartBits];
    // A payload that is too short gives a huge difference.
    const uint32_t grants_size = payload.size() - layout.fixed_size;
    if (grants_size > layout.max_grants_size || grants_size % kGrantSize != 0 ||
        (payload[1] & ~layout.weather_bits) != 0 ||
        (payload[1] & kUrgencyBits) > static_cast<uint8_t>(Urgency::kStorm)) {
      return std::nullopt;
    }
    return ControlFrameReader(payload, layout.downstream_state_offset);
  }

  bool has_downstream_state() const { return (payload_[0] & kHasDownstreamStateBit) != 0; }
  bool has_report() const { return (payload_[0] & kHasReportBit) != 0; }

  FrameHeader read_header() const {
    const uint8_t* position = payload_.data() + 3;
    return {control_frame::read_field<uint16_t>(position), payload_[2]};
  }

  // Requires has_report().
  FrameReport read_report() const {
    using namespace control_frame;
    const uint8_t* position = payload_.data() + kHeaderSize;
    FrameReport report{.age_ms = read_field<FrameAge>(position),
                       .has_alert = (payload_[1] & kAlertBit) != 0,
                       .storm_site_count = static_cast<uint8_t>(payload_[1] >> kStormCountShift),
                       .has_acknowledgement = (payload_[0] & kAcknowledgementBit) != 0,
                       .demand_mlps = read_field<uint32_t>(position)};
    const uint64_t low_bits = read_field<uint32_t>(position);
    report.sums = unpack_branch_sums(uint64_t{read_field<uint16_t>(position)} << 32 | low_bits);
    if (report.has_acknowledgement) {
      report.acknowledgement.grantor_epoch = read_field<uint8_t>(position);
      report.acknowledgement.sequence = read_field<uint16_t>(position);
      report.acknowledgement.ceiling_mlps = read_field<uint32_t>(position);
      report.acknowledgement.waiver_s = read_field<uint16_t>(position);
    }
    return report;
  }

  // This and the functions below require has_downstream_state().
  void read_pressures(FramePressures& pressures) const {
    std::memcpy(pressures.data(), payload_.data() + downstream_state_offset_, sizeof pressures);
  }

  FrameDownstreamState read_downstream_state() const {
    using namespace control_frame;
    const uint8_t* position = payload_.data() + downstream_state_offset_ + sizeof(FramePressures);
    return {.lease_age_ms = read_field<FrameAge>(position),
            .lease_tag = read_field<SampleTag>(position),
            .urgency = static_cast<Urgency>(payload_[1] & kUrgencyBits),
            .requests_acknowledgement = (payload_[0] & kRequestBit) != 0};
  }

  std::optional<FrameGrant> find_grant(SiteIndex branch) const {
    using namespace control_frame;
    const uint8_t* const end = payload_.data() + payload_.size();
    for (const uint8_t* position = payload_.data() + downstream_state_offset_ + kDownstreamStateSize;
         position < end;) {
      const FrameGrant grant{read_field<uint32_t>(position), read_field<SiteIndex>(position),
                             read_field<uint8_t>(position)};
      if (grant.branch == branch) {
        return grant;
      }
    }
    return std::nullopt;
  }

 private:
  ControlFrameReader(std::span<const uint8_t> payload, size_t downstream_state_offset)
      : payload_(payload), downstream_state_offset_(downstream_state_offset) {}

  std::span<const uint8_t> payload_;
  size_t downstream_state_offset_;
};

}  // namespace stormmesh
