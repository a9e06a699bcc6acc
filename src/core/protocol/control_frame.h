// The payload of a control frame; docs/mesh.md has the layout. One broadcast carries downstream state for the
// sender's children, a report for its parent, both or neither.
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

#include "core/protocol/demand_curve.h"
#include "core/protocol/fields.h"
#include "core/protocol/frame_size.h"
#include "core/protocol/units.h"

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
inline constexpr uint8_t kHasSensorCheckBit = 0x04;  // For the parent and for every child.

// The frame's sequence number is also the number of its grants.
struct FrameHeader {
  uint16_t sequence = 0;
  uint8_t epoch = 0;  // The low byte of the sender's.

  bool operator==(const FrameHeader&) const = default;
};

struct FrameSensorCheck {
  Dryness dryness;          // The sender's.
  bool is_request = false;  // The sender asks for that of its parent and its children.

  bool operator==(const FrameSensorCheck&) const = default;
};

struct FrameGrant {
  uint32_t flow_mlps = 0;
  SiteIndex branch = kNoSite;
  uint8_t branch_epoch = 0;  // The low byte of the branch's epoch, as the grantor last received it.

  bool operator==(const FrameGrant&) const = default;
};

struct FrameDownstreamState {
  // Of the sample behind the pressure and the grants. An age past the limit ends both at the receiver.
  FrameAge age_ms = kUnknownAge;
  SampleTag tag = 0;
  std::optional<SampleTag> inlet_tag;  // The plant inlet's newest sample that has gone into the pressure.
  uint16_t loan_s = 0;  // For how long the sender reserves each grant; 0 while it grants nothing.
  Pressure pressure = 0;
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
  bool has_alert = false;        // The sender or a site upstream is above Urgency::kDryWeather.
  uint8_t storm_site_count = 0;  // Of those at Urgency::kStorm, up to kMaxStormSiteCount.
  bool has_acknowledgement = false;
  BranchFlows flows;
  FrameAcknowledgement acknowledgement;

  bool operator==(const FrameReport&) const = default;
};

namespace control_frame {

static_assert(std::endian::native == std::endian::little, "fields are copied in host byte order");

// The rest of the first byte.
inline constexpr uint8_t kAcknowledgementBit = 0x08;  // Only with a report.
inline constexpr uint8_t kPartBits =
    kHasDownstreamStateBit | kHasReportBit | kHasSensorCheckBit | kAcknowledgementBit;
inline constexpr uint8_t kVersionBits = 4 << 4;

// The first byte of a sensor check, of a report, and of downstream state.
inline constexpr uint8_t kInletDryBit = 0x01;
inline constexpr uint8_t kOutletDryBit = 0x02;
inline constexpr uint8_t kRequestBit = 0x04;
inline constexpr uint8_t kAlertBit = 0x80;
inline constexpr int kRevisionShift = 5;
inline constexpr uint8_t kUrgencyBits = 0x03;
inline constexpr uint8_t kInletTagBit = 0x08;

inline constexpr size_t kHeaderSize = 4;
inline constexpr size_t kSensorCheckSize = 1;
inline constexpr size_t kReportSize = 1 + (DemandCurve::kPointCount + 3) * sizeof(FlowCode);
inline constexpr size_t kAcknowledgementSize = 9;
inline constexpr size_t kDownstreamStateSize = 10;
inline constexpr size_t kGrantSize = 7;
static_assert(kHeaderSize + kSensorCheckSize + kReportSize + kAcknowledgementSize + kDownstreamStateSize +
                  kMaxFrameGrants * kGrantSize <=
              kMaxPayloadSize);

using DemandCodes = std::array<FlowCode, DemandCurve::kPointCount>;

// What a combination of the part flags implies.
struct Layout {
  uint8_t report_offset = 0;
  uint8_t downstream_state_offset = 0;
  uint8_t fixed_size = UINT8_MAX;  // Without grants. No payload has the default, which marks invalid flags.
  uint8_t max_grants_size = 0;
};

constexpr Layout make_layout(unsigned flags) {
  const auto get_size = [=](uint8_t bit, size_t size) { return (flags & bit) != 0 ? size : 0; };
  if ((flags & (kAcknowledgementBit | kHasReportBit)) == kAcknowledgementBit) {
    return {};
  }
  Layout layout;
  layout.report_offset = kHeaderSize + get_size(kHasSensorCheckBit, kSensorCheckSize);
  layout.downstream_state_offset = layout.report_offset + get_size(kHasReportBit, kReportSize) +
                                   get_size(kAcknowledgementBit, kAcknowledgementSize);
  layout.fixed_size = layout.downstream_state_offset + get_size(kHasDownstreamStateBit, kDownstreamStateSize);
  layout.max_grants_size = get_size(kHasDownstreamStateBit, kMaxFrameGrants * kGrantSize);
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
      : start_(payload.data()), position_(start_ + 1) {
    write_fields(header.epoch, header.sequence);
  }

  void write_sensor_check(const FrameSensorCheck& check) {
    using namespace control_frame;
    flags_ |= kHasSensorCheckBit;
    write_fields<uint8_t>((check.dryness.is_inlet_dry ? kInletDryBit : 0) |
                          (check.dryness.is_outlet_dry ? kOutletDryBit : 0) |
                          (check.is_request ? kRequestBit : 0));
  }

  void write_report(const FrameReport& report) {
    using namespace control_frame;
    flags_ |= kHasReportBit;
    write_fields<uint8_t>((report.has_alert ? kAlertBit : 0) |
                          (report.flows.runoff_revision << kRevisionShift) | report.storm_site_count);
    DemandCodes codes;
    std::ranges::transform(report.flows.demand.flows_m3s, codes.begin(), encode_flow);
    write_fields(codes, encode_flow(report.flows.release_m3s), encode_flow(report.flows.mean_release_m3s),
                 encode_flow(report.flows.runoff_m3s));
    if (report.has_acknowledgement) {
      flags_ |= kAcknowledgementBit;
      const FrameAcknowledgement& fields = report.acknowledgement;
      write_fields(fields.grantor_epoch, fields.sequence, fields.ceiling_mlps, fields.waiver_s);
    }
  }

  void write_downstream_state(const FrameDownstreamState& state) {
    using namespace control_frame;
    flags_ |= kHasDownstreamStateBit;
    write_fields<uint8_t>(static_cast<uint8_t>(state.urgency) | (state.inlet_tag ? kInletTagBit : 0) |
                          (state.requests_acknowledgement ? kRequestBit : 0));
    write_fields(state.pressure, state.loan_s, state.age_ms, state.tag, state.inlet_tag.value_or(0));
  }

  void write_grant(const FrameGrant& grant) {
    write_fields(grant.flow_mlps, grant.branch, grant.branch_epoch);
  }

  // Returns the payload's size.
  size_t finish() {
    start_[0] = flags_;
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
};

// A view of a payload whose size has been checked, so that no field needs a check of its own.
class ControlFrameReader {
 public:
  // Empty for another version, a wrong size or an acknowledgement without a report.
  static std::optional<ControlFrameReader> parse(std::span<const uint8_t> payload) {
    using namespace control_frame;
    if (payload.size() < kHeaderSize || payload.size() > kMaxPayloadSize ||
        (payload[0] & ~kPartBits) != kVersionBits) {
      return std::nullopt;
    }
    const Layout& layout = kLayouts[payload[0] & kPartBits];
    // A payload that is too short gives a huge difference.
    const uint32_t grants_size = payload.size() - layout.fixed_size;
    if (grants_size > layout.max_grants_size || grants_size % kGrantSize != 0) {
      return std::nullopt;
    }
    return ControlFrameReader(payload, layout);
  }

  bool has_sensor_check() const { return (payload_[0] & kHasSensorCheckBit) != 0; }
  bool has_report() const { return (payload_[0] & kHasReportBit) != 0; }
  bool has_downstream_state() const { return (payload_[0] & kHasDownstreamStateBit) != 0; }

  FrameHeader read_header() const {
    const uint8_t* position = payload_.data() + 2;
    return {control_frame::read_field<uint16_t>(position), payload_[1]};
  }

  // Requires has_sensor_check().
  FrameSensorCheck read_sensor_check() const {
    using namespace control_frame;
    const uint8_t bits = payload_[kHeaderSize];
    return {{(bits & kInletDryBit) != 0, (bits & kOutletDryBit) != 0}, (bits & kRequestBit) != 0};
  }

  // Requires has_report().
  FrameReport read_report() const {
    using namespace control_frame;
    const uint8_t* position = payload_.data() + layout_.report_offset;
    const auto bits = read_field<uint8_t>(position);
    FrameReport report{.has_alert = (bits & kAlertBit) != 0,
                       .storm_site_count = static_cast<uint8_t>(bits & kMaxStormSiteCount),
                       .has_acknowledgement = (payload_[0] & kAcknowledgementBit) != 0};
    std::ranges::transform(read_field<DemandCodes>(position), report.flows.demand.flows_m3s.begin(),
                           decode_flow);
    report.flows.release_m3s = decode_flow(read_field<FlowCode>(position));
    report.flows.mean_release_m3s = decode_flow(read_field<FlowCode>(position));
    report.flows.runoff_m3s = decode_flow(read_field<FlowCode>(position));
    report.flows.runoff_revision = (bits >> kRevisionShift) % BranchFlows::kRevisionCount;
    if (report.has_acknowledgement) {
      report.acknowledgement.grantor_epoch = read_field<uint8_t>(position);
      report.acknowledgement.sequence = read_field<uint16_t>(position);
      report.acknowledgement.ceiling_mlps = read_field<uint32_t>(position);
      report.acknowledgement.waiver_s = read_field<uint16_t>(position);
    }
    return report;
  }

  // This and find_grant require has_downstream_state().
  FrameDownstreamState read_downstream_state() const {
    using namespace control_frame;
    const uint8_t* position = payload_.data() + layout_.downstream_state_offset;
    const auto bits = read_field<uint8_t>(position);
    const auto pressure = read_field<Pressure>(position);
    const auto loan_s = read_field<uint16_t>(position);
    return {.age_ms = read_field<FrameAge>(position),
            .tag = read_field<SampleTag>(position),
            .inlet_tag =
                (bits & kInletTagBit) != 0 ? std::optional(read_field<SampleTag>(position)) : std::nullopt,
            .loan_s = loan_s,
            .pressure = pressure,
            .urgency = std::min(static_cast<Urgency>(bits & kUrgencyBits), Urgency::kStorm),
            .requests_acknowledgement = (bits & kRequestBit) != 0};
  }

  std::optional<FrameGrant> find_grant(SiteIndex branch) const {
    using namespace control_frame;
    const uint8_t* const end = payload_.data() + payload_.size();
    for (const uint8_t* position = payload_.data() + layout_.downstream_state_offset + kDownstreamStateSize;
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
  ControlFrameReader(std::span<const uint8_t> payload, control_frame::Layout layout)
      : payload_(payload), layout_(layout) {}

  std::span<const uint8_t> payload_;
  control_frame::Layout layout_;
};

}  // namespace stormmesh
