#include "core/protocol/status_entry.h"

#include "core/protocol/status_frame.h"
#include "core/protocol/upload_item.h"

namespace stormmesh {
namespace {

constexpr int64_t kPeriodMs = kSamplePeriod.count();

// The flags are a varint, which takes one byte unless an alarm is raised or a digest follows.
constexpr uint32_t kModeMask = 0x07;
constexpr uint32_t kStormBit = 0x08;
constexpr uint32_t kProgressBit = 0x10;
constexpr uint32_t kReceiptBit = 0x20;
constexpr uint32_t kLivenessBit = 0x40;
constexpr unsigned kAlarmShift = 7;
constexpr uint32_t kDigestBit = 1U << (kAlarmShift + 8 * sizeof(AlarmBits));
constexpr uint32_t kGatewayDetourBit = kDigestBit << 1;
constexpr uint32_t kUnknownDepthBit = kGatewayDetourBit << 1;
constexpr uint32_t kStampBit = kUnknownDepthBit << 1;
constexpr uint32_t kUnobservedOutfallBit = kStampBit << 1;
constexpr uint32_t kUnresolvedSpillBit = kUnobservedOutfallBit << 1;
constexpr uint32_t kRedundantBit = kUnresolvedSpillBit << 1;
// No liveness report has these flags. kStormBit is added if the actuator is locked out.
constexpr uint32_t kHeldOrdersFlags = kLivenessBit | kProgressBit;
// In the byte of an actuator's position.
constexpr uint8_t kLeftToModelBit = 0x80;

void write_status(WireWriter& writer, const Status& status, uint32_t entry_flags) {
  const std::optional<UploadProgress>& progress = status.progress;
  const SpillDoubts doubts = status.condition.spill_doubts;
  const bool has_depth = status.depth_mm != kUnknownDepthMm;
  writer.write_varint(
      static_cast<uint32_t>(status.condition.mode) | (status.condition.is_storm ? kStormBit : 0) |
      (progress ? kProgressBit : 0) | (progress && progress->needs_receipt ? kReceiptBit : 0) |
      (progress && progress->order_digest != 0 ? kDigestBit : 0) |
      (progress && progress->is_gateway_detour ? kGatewayDetourBit : 0) | (has_depth ? 0 : kUnknownDepthBit) |
      entry_flags | (doubts.has_unobserved_outfall ? kUnobservedOutfallBit : 0) |
      (doubts.has_unresolved_spill ? kUnresolvedSpillBit : 0) |
      uint32_t{status.condition.alarm_bits} << kAlarmShift);
  writer.write_varint(has_depth ? status.depth_mm : 0);
  if (progress) {
    write_key(writer, progress->last_key);
    write_key(writer, progress->acknowledged_key);
    writer.write_varint(progress->backlog_count);
    writer.write(progress->next_hop);
    writer.write(progress->historian_boot);
    if (progress->order_digest != 0) {
      writer.write(progress->order_digest);
    }
  }
  for (size_t index = 0; index < status.actuator_count; ++index) {
    const bool is_left_to_model = (status.left_to_model_bits >> index & 1) != 0;
    writer.write<uint8_t>(status.position_percents[index] | (is_left_to_model ? kLeftToModelBit : 0));
  }
}

void read_status(WireReader& reader, uint32_t flags, Status& status) {
  status.condition.mode = static_cast<OperatingMode>(flags & kModeMask);
  status.condition.alarm_bits = flags >> kAlarmShift;
  status.condition.is_storm = (flags & kStormBit) != 0;
  status.condition.spill_doubts = {(flags & kUnobservedOutfallBit) != 0, (flags & kUnresolvedSpillBit) != 0};
  const uint32_t depth_mm = reader.read_varint();
  status.depth_mm = (flags & kUnknownDepthBit) != 0 ? kUnknownDepthMm : depth_mm;
  if ((flags & kProgressBit) != 0) {
    status.progress = {
        read_key(reader),         read_key(reader),        static_cast<uint32_t>(reader.read_varint()),
        reader.read<SiteIndex>(), reader.read<uint16_t>(), (flags & kReceiptBit) != 0};
    status.progress->order_digest = (flags & kDigestBit) != 0 ? reader.read<uint32_t>() : 0;
    status.progress->is_gateway_detour = (flags & kGatewayDetourBit) != 0;
  }
  while (!reader.is_at_end() && status.actuator_count < kMaxActuators) {
    const auto position = reader.read<uint8_t>();
    status.left_to_model_bits |= ((position & kLeftToModelBit) != 0 ? 1 : 0) << status.actuator_count;
    status.position_percents[status.actuator_count++] = position & ~kLeftToModelBit;
  }
  if (get_mode_name(status.condition.mode) == nullptr) {
    reader.invalidate();
  }
}

void write_held_orders(WireWriter& writer, const HeldOrders& orders) {
  writer.write_varint(kHeldOrdersFlags | (orders.held.is_locked_out ? kStormBit : 0));
  writer.write(orders.actuator_index);
  write_key(writer, orders.key);
  writer.write(orders.held.version);
  for (const uint32_t id : std::span(orders.held.ids).first(orders.held.count_ids())) {
    writer.write(id);
  }
}

HeldOrders read_held_orders(WireReader& reader, uint32_t flags) {
  HeldOrders orders{reader.read<uint8_t>(),
                    read_key(reader),
                    {.version = reader.read<uint32_t>(), .is_locked_out = (flags & kStormBit) != 0}};
  OrderSet& held = orders.held;
  size_t id_count = 0;
  while (!reader.is_at_end() && id_count < (held.is_locked_out ? kMaxLockoutCount : 1)) {
    held.ids[id_count++] = reader.read<uint32_t>();
  }
  if (held.count_ids() != id_count || (held.is_locked_out && id_count == 0)) {
    reader.invalidate();
  }
  return orders;
}

}  // namespace

size_t encode_status_entry(const StatusEntry& entry, bool is_urgent, StatusEntryBuffer& buffer) {
  WireWriter writer(buffer);
  writer.write<uint8_t>(0);
  writer.write(entry.origin);
  writer.write_varint(entry.time_ms / kPeriodMs);
  if (const auto* report = std::get_if<LivenessReport>(&entry.body)) {
    writer.write_varint(kLivenessBit);
    writer.write(report->site);
    writer.write_varint(report->silence_s);
  } else if (const auto* orders = std::get_if<HeldOrders>(&entry.body)) {
    write_held_orders(writer, *orders);
  } else {
    write_status(writer, *std::get_if<Status>(&entry.body),
                 (entry.has_stamp ? kStampBit : 0) | (entry.is_redundant ? kRedundantBit : 0));
  }
  buffer[0] = (writer.get_size() + kStatusTagSize + (entry.has_stamp ? kStatusStampSize : 0)) |
              (is_urgent ? kUrgentEntryBit : 0);
  return writer.get_size();
}

bool has_stamp(std::span<const uint8_t> entry) {
  if (entry.size() <= kStatusTagSize + kStatusStampSize) {
    return false;
  }
  WireReader reader(entry.subspan(1 + sizeof(SiteIndex)));
  reader.read_varint();
  return (reader.read_varint() & kStampBit) != 0;
}

bool is_essential_period(SiteIndex origin, int64_t time_ms) {
  return (time_ms / kFastStatusPeriodMs + origin) % 3 == 0;
}

EntryPriority get_entry_priority(std::span<const uint8_t> entry) {
  WireReader reader(entry.subspan(1));
  const auto origin = reader.read<SiteIndex>();
  const auto time_ms = static_cast<int64_t>(reader.read_varint(kMaxRecordTimeMs / kPeriodMs)) * kPeriodMs;
  const uint32_t flags = reader.read_varint();
  if ((flags & kRedundantBit) != 0) {
    return EntryPriority::kRedundant;
  }
  if ((entry[0] & kUrgentEntryBit) != 0 || (flags & kLivenessBit) != 0) {
    return EntryPriority::kRequired;
  }
  return is_essential_period(origin, time_ms) ? EntryPriority::kEssential : EntryPriority::kSurplus;
}

std::optional<StatusEntry> decode_status_entry(std::span<const uint8_t> bytes) {
  WireReader reader(bytes);
  reader.read<uint8_t>();
  StatusEntry entry{reader.read<SiteIndex>(),
                    static_cast<int64_t>(reader.read_varint(kMaxRecordTimeMs / kPeriodMs)) * kPeriodMs};
  if (const uint32_t flags = reader.read_varint(); (flags & kHeldOrdersFlags) == kHeldOrdersFlags) {
    entry.body = read_held_orders(reader, flags);
  } else if ((flags & kLivenessBit) != 0) {
    entry.body = LivenessReport{reader.read<SiteIndex>(), static_cast<uint32_t>(reader.read_varint())};
  } else {
    entry.has_stamp = (flags & kStampBit) != 0;
    entry.is_redundant = (flags & kRedundantBit) != 0;
    read_status(reader, flags, *std::get_if<Status>(&entry.body));
  }
  return reader.is_valid() && reader.is_at_end() ? std::optional(entry) : std::nullopt;
}

}  // namespace stormmesh
