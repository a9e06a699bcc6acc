// The payload of a control frame, laid out by ControlFrameWriter. One broadcast has downstream state for the
// sender's children, a report for its parent, and extensions, in any combination. An extension has a type and
// a size, and a receiver skips a type that it does not know.
//
// Fields go straight between the payload and their users, with no decoded copy of the whole frame.
#pragma once

#include <algorithm>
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
#include "core/protocol/link_frame.h"
#include "core/protocol/rain_map.h"
#include "core/protocol/units.h"

namespace stormmesh {

// Milliseconds from a sample until the frame was built, rounded up.
using FrameAge = uint16_t;
inline constexpr FrameAge kUnknownAge = UINT16_MAX;  // There is no such sample.
inline constexpr FrameAge kSaturatedAge = kUnknownAge - 1;
static_assert(Duration(kSaturatedAge) > kMaxDownstreamStateAge);

inline constexpr uint8_t kMaxStormSiteCount = 31;
// A report's age takes two bits, in sample periods. A site whose sample is older sends none.
inline constexpr Duration kMaxReportAge = 4 * kSamplePeriod;

// Bits of the first byte, which lets a receiver discard a frame without decoding it.
inline constexpr uint8_t kUplinkFrameBit = 0x80;  // Never set in a control frame.
inline constexpr uint8_t kHasDownstreamStateBit = 0x01;
inline constexpr uint8_t kHasReportBit = 0x02;
inline constexpr uint8_t kHasExtensionsBit = 0x04;  // For the parent and for every child.

// The frame's sequence number is also the number of its grants.
struct FrameHeader {
  uint16_t sequence = 0;
  uint8_t epoch = 0;  // The low byte of the sender's.

  bool operator==(const FrameHeader&) const = default;
};

struct FrameSensorCheck {
  Dryness dryness;          // The sender's.
  bool is_request = false;  // The sender asks for that of its parent and its children.
  // For the parent: an order at the sender or upstream of it keeps its flow under that of dry weather.
  bool is_flow_cut = false;

  bool operator==(const FrameSensorCheck&) const = default;
};

struct FrameWake {
  uint16_t remaining_s = 0;         // From the building of the frame until the sender rests.
  AddressBits requested_sites = 0;  // Its parent and children that are to answer with theirs.

  bool operator==(const FrameWake&) const = default;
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
  RainMap rain;                           // Of every gauge that the sender knows of.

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
  // From the sender's last valid sample until the frame was built. It is rounded up to whole sample periods.
  Duration age = kSamplePeriod;
  BranchFlows flows;
  FrameAcknowledgement acknowledgement;

  bool operator==(const FrameReport&) const = default;
};

namespace control_frame {

static_assert(std::endian::native == std::endian::little, "fields are copied in host byte order");

// The rest of the first byte.
inline constexpr uint8_t kAcknowledgementBit = 0x08;  // Only with a report.
inline constexpr uint8_t kPartBits =
    kHasDownstreamStateBit | kHasReportBit | kHasExtensionsBit | kAcknowledgementBit;
inline constexpr uint8_t kVersionBits = 5 << 4;

// On the air, so never renumbered.
enum class ExtensionType : uint8_t { kSensorCheck, kSubtreeRain, kWake };

// The first byte of a sensor check, of a report, and of downstream state.
inline constexpr uint8_t kInletDryBit = 0x01;
inline constexpr uint8_t kOutletDryBit = 0x02;
inline constexpr uint8_t kRequestBit = 0x04;
inline constexpr uint8_t kFlowCutBit = 0x08;
inline constexpr uint8_t kAlertBit = 0x80;
inline constexpr uint8_t kReportAgeBits = 0x60;
inline constexpr int kReportAgeShift = std::countr_zero(kReportAgeBits);
inline constexpr uint8_t kUrgencyBits = 0x03;
inline constexpr uint8_t kInletTagBit = 0x08;
inline constexpr uint8_t kRainBit = 0x10;

inline constexpr size_t kHeaderSize = 4;
inline constexpr size_t kExtensionHeaderSize = 2;
// With the byte that holds the size of all extensions.
inline constexpr size_t kMaxExtensionsSize =
    1 + 3 * kExtensionHeaderSize + 1 + sizeof(RainMap) + sizeof(FrameWake);
inline constexpr size_t kReportSize = 1 + (DemandCurve::kPointCount + 3) * sizeof(FlowCode);
inline constexpr size_t kAcknowledgementSize = 9;
inline constexpr size_t kDownstreamStateSize = 10;
inline constexpr size_t kGrantSize = 7;
// Every frame has space for a grant.
static_assert(kHeaderSize + kMaxExtensionsSize + kReportSize + kAcknowledgementSize + kDownstreamStateSize +
                  sizeof(RainMap) + kGrantSize <=
              kMaxPayloadSize);

using DemandCodes = std::array<FlowCode, DemandCurve::kPointCount>;

// Where the parts of one frame start.
struct Layout {
  uint16_t report_offset = 0;
  uint16_t downstream_state_offset = 0;
  uint16_t grants_offset = 0;
};

// Reads one field and moves `position` past it.
template <typename Field>
Field read_field(const uint8_t*& position) {
  Field field;
  std::memcpy(&field, position, sizeof field);
  position += sizeof field;
  return field;
}

}  // namespace control_frame

// The parts are optional. They must come in the order of the functions, and grants only after downstream
// state.
class ControlFrameWriter {
 public:
  ControlFrameWriter(std::span<uint8_t, kMaxPayloadSize> payload, FrameHeader header)
      : start_(payload.data()), position_(start_ + 1) {
    write_fields(header.epoch, header.sequence);
  }

  void write_sensor_check(const FrameSensorCheck& check) {
    using namespace control_frame;
    write_extension<uint8_t>(
        ExtensionType::kSensorCheck,
        (check.dryness.is_inlet_dry ? kInletDryBit : 0) | (check.dryness.is_outlet_dry ? kOutletDryBit : 0) |
            (check.is_request ? kRequestBit : 0) | (check.is_flow_cut ? kFlowCutBit : 0));
  }

  void write_subtree_rain(const RainMap& map) {
    write_extension(control_frame::ExtensionType::kSubtreeRain, map);
  }

  void write_wake(FrameWake wake) { write_extension(control_frame::ExtensionType::kWake, wake); }

  void write_report(const FrameReport& report) {
    using namespace control_frame;
    flags_ |= kHasReportBit;
    const auto age_code = (std::clamp(report.age, Duration(1), kMaxReportAge) - Duration(1)) / kSamplePeriod;
    write_fields<uint8_t>((report.has_alert ? kAlertBit : 0) | age_code << kReportAgeShift |
                          report.storm_site_count);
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
    const bool has_rain = !state.rain.is_empty();
    write_fields<uint8_t>(static_cast<uint8_t>(state.urgency) | (has_rain ? kRainBit : 0) |
                          (state.inlet_tag ? kInletTagBit : 0) |
                          (state.requests_acknowledgement ? kRequestBit : 0));
    write_fields(state.pressure, state.loan_s, state.age_ms, state.tag, state.inlet_tag.value_or(0));
    if (has_rain) {
      write_fields(state.rain);
    }
  }

  // How many more grants fit. A site with more branches sends several frames.
  size_t count_free_grants() const {
    return (start_ + kMaxPayloadSize - position_) / control_frame::kGrantSize;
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
  template <typename Value>
  void write_extension(control_frame::ExtensionType type, Value value) {
    using namespace control_frame;
    if ((flags_ & kHasExtensionsBit) == 0) {
      flags_ |= kHasExtensionsBit;
      write_fields<uint8_t>(0);
    }
    write_fields(type, uint8_t{sizeof value}, value);
    start_[kHeaderSize] += kExtensionHeaderSize + sizeof value;
  }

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
    const auto has_part = [&](uint8_t bit) { return (payload[0] & bit) != 0; };
    const auto get_byte = [&](size_t offset) { return offset < payload.size() ? payload[offset] : 0; };
    Layout layout;
    layout.report_offset = kHeaderSize + (has_part(kHasExtensionsBit) ? 1 + get_byte(kHeaderSize) : 0);
    layout.downstream_state_offset = layout.report_offset + (has_part(kHasReportBit) ? kReportSize : 0) +
                                     (has_part(kAcknowledgementBit) ? kAcknowledgementSize : 0);
    layout.grants_offset = layout.downstream_state_offset;
    if (has_part(kHasDownstreamStateBit)) {
      const bool has_rain = (get_byte(layout.downstream_state_offset) & kRainBit) != 0;
      layout.grants_offset += kDownstreamStateSize + (has_rain ? sizeof(RainMap) : 0);
    }
    const size_t grants_size = payload.size() - layout.grants_offset;
    if (layout.grants_offset > payload.size() ||
        (has_part(kAcknowledgementBit) && !has_part(kHasReportBit)) ||
        (has_part(kHasDownstreamStateBit) ? grants_size % kGrantSize : grants_size) != 0) {
      return std::nullopt;
    }
    return ControlFrameReader(payload, layout);
  }

  bool has_extensions() const { return (payload_[0] & kHasExtensionsBit) != 0; }
  bool has_report() const { return (payload_[0] & kHasReportBit) != 0; }
  bool has_downstream_state() const { return (payload_[0] & kHasDownstreamStateBit) != 0; }

  FrameHeader read_header() const {
    const uint8_t* position = payload_.data() + 2;
    return {control_frame::read_field<uint16_t>(position), payload_[1]};
  }

  std::optional<FrameSensorCheck> find_sensor_check() const {
    using namespace control_frame;
    const std::optional<uint8_t> bits = find_extension<uint8_t>(ExtensionType::kSensorCheck);
    if (!bits) {
      return std::nullopt;
    }
    return FrameSensorCheck{{(*bits & kInletDryBit) != 0, (*bits & kOutletDryBit) != 0},
                            (*bits & kRequestBit) != 0,
                            (*bits & kFlowCutBit) != 0};
  }

  // Of the gauges at the sender and upstream of it.
  std::optional<RainMap> find_subtree_rain() const {
    return find_extension<RainMap>(control_frame::ExtensionType::kSubtreeRain);
  }

  std::optional<FrameWake> find_wake() const {
    return find_extension<FrameWake>(control_frame::ExtensionType::kWake);
  }

  // Requires has_report().
  FrameReport read_report() const {
    using namespace control_frame;
    const uint8_t* position = payload_.data() + layout_.report_offset;
    const auto bits = read_field<uint8_t>(position);
    FrameReport report{.has_alert = (bits & kAlertBit) != 0,
                       .storm_site_count = static_cast<uint8_t>(bits & kMaxStormSiteCount),
                       .has_acknowledgement = (payload_[0] & kAcknowledgementBit) != 0,
                       .age = (1 + ((bits & kReportAgeBits) >> kReportAgeShift)) * kSamplePeriod};
    std::ranges::transform(read_field<DemandCodes>(position), report.flows.demand.flows_m3s.begin(),
                           decode_flow);
    report.flows.release_m3s = decode_flow(read_field<FlowCode>(position));
    report.flows.mean_release_m3s = decode_flow(read_field<FlowCode>(position));
    report.flows.runoff_m3s = decode_flow(read_field<FlowCode>(position));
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
    const auto age_ms = read_field<FrameAge>(position);
    const auto tag = read_field<SampleTag>(position);
    const auto inlet_tag = read_field<SampleTag>(position);
    return {.age_ms = age_ms,
            .tag = tag,
            .inlet_tag = (bits & kInletTagBit) != 0 ? std::optional(inlet_tag) : std::nullopt,
            .loan_s = loan_s,
            .pressure = pressure,
            .urgency = std::min(static_cast<Urgency>(bits & kUrgencyBits), Urgency::kStorm),
            .requests_acknowledgement = (bits & kRequestBit) != 0,
            .rain = (bits & kRainBit) != 0 ? read_field<RainMap>(position) : RainMap{}};
  }

  std::optional<FrameGrant> find_grant(SiteIndex branch) const {
    using namespace control_frame;
    const uint8_t* const end = payload_.data() + payload_.size();
    for (const uint8_t* position = payload_.data() + layout_.grants_offset; position < end;) {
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

  // A later version may append fields to an extension.
  template <typename Value>
  std::optional<Value> find_extension(control_frame::ExtensionType type) const {
    using namespace control_frame;
    for (size_t offset = kHeaderSize + 1; offset + kExtensionHeaderSize <= layout_.report_offset;) {
      const uint8_t* position = payload_.data() + offset + kExtensionHeaderSize;
      const bool is_match =
          static_cast<ExtensionType>(payload_[offset]) == type && payload_[offset + 1] >= sizeof(Value);
      offset += kExtensionHeaderSize + payload_[offset + 1];
      if (is_match && offset <= layout_.report_offset) {
        return read_field<Value>(position);
      }
    }
    return std::nullopt;
  }

  std::span<const uint8_t> payload_;
  control_frame::Layout layout_;
};

}  // namespace stormmesh
