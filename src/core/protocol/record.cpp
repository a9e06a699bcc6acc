#include "core/protocol/record.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "core/protocol/checksum.h"
#include "core/protocol/order_log.h"
#include "core/protocol/wire.h"

namespace stormmesh {
namespace {

constexpr uint32_t kLogSlotSeed = 0x4C4F4701;  // "LOG", version 1.

// Bit offsets in the word that holds a slot's narrow fields, above the 40 bits of time.
constexpr unsigned kDetailShift = 40;
constexpr unsigned kAssetShift = 48;
constexpr unsigned kKindShift = 59;
constexpr unsigned kGroupShift = 63;
// That word holds the low 4 bits of the kind. The high 2 are above the sequence.
constexpr unsigned kLowKindBitCount = 4;
constexpr unsigned kLowKindMask = (1U << kLowKindBitCount) - 1;
constexpr unsigned kHighKindShift = std::bit_width(kMaxRecordSequence);

template <size_t kCount>
const char* find_name(const std::array<const char*, kCount>& names, size_t index) {
  return index < kCount ? names[index] : nullptr;
}

}  // namespace

bool Record::operator==(const Record& other) const {
  return key == other.key && time_ms == other.time_ms && kind == other.kind && detail == other.detail &&
         asset == other.asset && amount == other.amount &&
         std::bit_cast<uint32_t>(value) == std::bit_cast<uint32_t>(other.value);
}

const char* get_record_kind_name(RecordKind kind) {
  static constexpr std::array kNames{"boot",  "command", "outcome",    "overflow",    "mode",
                                     "alarm", "order",   "author",     "shadow",      "latch",
                                     "final", "gap",     "order_copy", "order_state", "order_outcome",
                                     "meter", "rain",    "permit",     "shutdown"};
  static_assert(kNames.size() == static_cast<size_t>(kLastRecordKind) + 1);
  return find_name(kNames, static_cast<size_t>(kind));
}

const char* get_mode_name(OperatingMode mode) {
  static constexpr std::array kNames{"mesh", "local", "fallback", "safety", "override", "lockout", "shadow"};
  return find_name(kNames, static_cast<size_t>(mode));
}

const char* get_alarm_name(AlarmCode code) {
  static constexpr std::array kNames{"suspect_sensor", "stuck_actuator", "high_level",  "clock_jump",
                                     "log_failure",    "hardware_trip",  "spill",       "internal_error",
                                     "flood",          "plc_failure",    "meter_fault", "rain_gauge_fault",
                                     "plc_defect"};
  static_assert(kNames.size() == kAlarmCodeCount);
  return find_name(kNames, static_cast<size_t>(code));
}

const char* get_detail_name(RecordKind kind, uint8_t detail) {
  switch (kind) {
    case RecordKind::kBoot:
      return find_name(std::array{"start", "records_lost"}, detail);
    case RecordKind::kCommand:
    case RecordKind::kShadow:
      return detail <= static_cast<uint8_t>(Reason::kHardware) ? get_reason_name(Reason{detail}) : nullptr;
    case RecordKind::kOutcome:
      return find_name(std::array{"applied", "not_applied"}, detail);
    case RecordKind::kOverflow:
      return find_name(std::array{"start", "continue", "stop", "idle", "final", "wrap", "jump", "at_crest",
                                  "below_crest", "over_crest", "no_level"},
                       detail);
    case RecordKind::kMode:
      return get_mode_name(OperatingMode{detail});
    case RecordKind::kAlarm:
      return get_alarm_name(AlarmCode{detail});
    case RecordKind::kOrder:
      return get_order_action_name(OrderAction{detail});
    case RecordKind::kLatch:
      return find_name(std::array{"set", "lockout", "release", "override"}, detail);
    case RecordKind::kOrderState:
      return find_name(std::array{"unlocked", "locked_out", "unlocked", "locked_out"},
                       detail <= kLastLockedDetail ? std::min(detail, kFirstLockedDetail) : detail);
    case RecordKind::kMeter:
      return find_name(std::array{"identity", "good", "fault", "unobserved"}, detail);
    case RecordKind::kRain:
      return find_name(std::array{"complete", "partial", "no_reading"}, detail);
    case RecordKind::kPermit:
      return find_name(std::array{"not_needed", "held", "pending", "dry", "expired", "revoked_by_rain",
                                  "revoked_by_runoff", "resting"},
                       detail);
    case RecordKind::kOrderOutcome:
      return find_name(kOrderOutcomeNames, detail);
    case RecordKind::kGap:
      return find_name(std::array{"lost", "empty_epoch"}, detail);
    default:
      return nullptr;
  }
}

void encode_log_slot(const LogSlot& slot, std::span<uint8_t, kLogSlotSize> bytes) {
  const Record& record = slot.record;
  WireWriter writer(bytes.subspan<kChecksumSize>());
  writer.write(record.value);
  const auto kind = static_cast<uint32_t>(record.kind);
  writer.write(RecordKey{record.key.epoch, (record.key.sequence & kMaxRecordSequence) |
                                               (kind >> kLowKindBitCount) << kHighKindShift});
  writer.write(static_cast<uint64_t>(record.time_ms & kMaxRecordTimeMs) |
               uint64_t{record.detail} << kDetailShift |
               static_cast<uint64_t>(record.asset & kMaxRecordAsset) << kAssetShift |
               uint64_t{kind & kLowKindMask} << kKindShift | uint64_t{slot.starts_group} << kGroupShift);
  writer.write(record.amount);
  seal_block(bytes, kLogSlotSeed);
}

std::optional<LogSlot> decode_log_slot(std::span<const uint8_t, kLogSlotSize> bytes) {
  if (!is_block_intact(bytes, kLogSlotSeed)) {
    return std::nullopt;
  }
  WireReader reader(bytes.subspan<kChecksumSize>());
  Record record;
  record.value = reader.read<float>();
  const auto key = reader.read<RecordKey>();
  record.key = {key.epoch, key.sequence & kMaxRecordSequence};
  const auto fields = reader.read<uint64_t>();
  record.time_ms = static_cast<int64_t>(fields & kMaxRecordTimeMs);
  record.detail = static_cast<uint8_t>(fields >> kDetailShift);
  record.asset = (fields >> kAssetShift) & kMaxRecordAsset;
  record.kind = static_cast<RecordKind>(((fields >> kKindShift) & kLowKindMask) |
                                        (key.sequence >> kHighKindShift) << kLowKindBitCount);
  record.amount = reader.read<int64_t>();
  return LogSlot{record, (fields >> kGroupShift) != 0};
}

// CRC-32C has a Hamming distance of 6 at this length, so a slot one bit from a valid one is that slot.
std::optional<LogSlot> repair_log_slot(std::span<const uint8_t, kLogSlotSize> bytes) {
  std::array<uint8_t, kLogSlotSize> candidate{};
  if (std::memcmp(bytes.data(), candidate.data(), kLogSlotSize) == 0) {
    return std::nullopt;
  }
  std::optional<LogSlot> slot = decode_log_slot(bytes);
  for (size_t bit = 0; bit < 8 * kLogSlotSize && !slot; ++bit) {
    std::ranges::copy(bytes, candidate.begin());
    candidate[bit / 8] ^= 1U << (bit % 8);
    slot = decode_log_slot(candidate);
  }
  return slot;
}

std::optional<KeyRange> find_written_keys(std::span<const uint8_t> bytes) {
  if (bytes.empty() || bytes.size() % kLogSlotSize != 0) {
    return std::nullopt;
  }
  const std::optional<LogSlot> first = decode_log_slot(bytes.first<kLogSlotSize>());
  const std::optional<LogSlot> last = decode_log_slot(bytes.last<kLogSlotSize>());
  if (!first || !last) {
    return std::nullopt;
  }
  return KeyRange{first->record.key, last->record.key};
}

}  // namespace stormmesh
