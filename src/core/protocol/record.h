// A site's log records, and their checksummed form on its disk. docs/log.md lists the kinds.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "core/protocol/site_io.h"
#include "core/protocol/units.h"

namespace stormmesh {

// Stored, so never renumbered. The comments give the meaning of Record's general fields.
enum class RecordKind : uint8_t {
  kBoot,      // detail: 1 if the I/O module holds a key that the disk lacks. amount: the disk's last key.
  kCommand,   // asset: actuator. detail: Reason. value: setting. amount: see command_basis.h.
  kOutcome,   // asset: actuator. detail: Outcome. value: position. amount: the command's sequence.
  kOverflow,  // asset: totaliser. detail: SpillPhase. amount: the reading in ml. See MeterLedger.
  kMode,      // detail: OperatingMode.
  kAlarm,   // asset: actuator, or 0. detail: AlarmCode. value: the measurement. amount: 1 raised, 0 cleared.
  kOrder,   // asset: actuator. detail: OrderAction. value: setting. amount: see make_order_record.
  kAuthor,  // amount: the next 8 bytes of the author's name, for the order record before it.
  kShadow,  // As kCommand, but never sent.
  kLatch,   // A command that stores an order. asset: actuator. detail: CommandKind. amount: the order's id.
  kFinal,   // The site is out of service. Every totaliser's final reading precedes this record.
  kGap,     // Never on a site's disk: the historian writes one in place of lost records.
  kOrderCopy,   // At a gateway. amount: one word of an OrderCopy. detail: see order_log.h.
  kOrderState,  // The I/O module's orders. asset: actuator. See make_order_state_record.

  kOrderOutcome,  // What became of an order at its site.

  kMeter,  // asset: totaliser. detail: MeterReport.

  kRain,  // detail: RainCoverage. value: the counter in mm. amount: see rain_log.h.

  kPermit,  // detail: PermitState. amount: the end of a revocation on the I/O clock, or 0.

  kShutdown,  // A clean stop: no record of this epoch follows. amount: the step of the wall clock, in ms.
};

inline constexpr RecordKind kLastRecordKind = RecordKind::kShutdown;

// A set of kinds.
using RecordKindBits = uint64_t;
constexpr RecordKindBits get_kind_bit(RecordKind kind) {
  return RecordKindBits{1} << static_cast<unsigned>(kind);
}
inline constexpr RecordKindBits kAllRecordKindBits = ~RecordKindBits{0};

enum class Outcome : uint8_t { kApplied, kNotApplied };
enum class SpillPhase : uint8_t {
  kStart,
  kContinue,
  kStop,
  kIdle,
  kFinal,
  kWrap,     // The previous reading again, less the meter's range.
  kJump,     // Water may not explain the step from the previous reading.
  kAtCrest,  // Since the previous reading nothing shows that the meter would have counted a spill.
  // An outfall without a meter has only these, with an `amount` of 0. Each describes the level since the
  // previous reading.
  kBelowCrest,
  kOverCrest,
  kNoLevel,  // There was no plausible level, or it can neither show a spill nor rule one out.
};
// What a kMeter record states.
enum class MeterReport : uint8_t {
  kIdentity,  // Precedes a boot's first reading. value: MeterConfig::id. amount: the raw count in ml.
  kGood,      // Precedes it too, and the first after a fault or a reset. value: the reset counter, or -1.
  kFault,     // The device's fault bit is set.
  // Until the next reading, nothing shows that the meter would count a spill. That reading says so itself,
  // unless it is of a later boot.
  kUnobserved,
};
enum class OperatingMode : uint8_t { kMesh, kLocal, kFallback, kSafety, kOverride, kLockout, kShadow };
enum class AlarmCode : uint8_t {
  kSuspectSensor,
  kStuckActuator,
  kHighLevel,
  kClockJump,
  kLogFailure,
  kHardwareTrip,
  kSpill,  // To a river. In statuses only, as is a metered kFlood; overflow records carry the details.
  kInternalError,  // An invariant of the controller failed. The measurement is the source line.
  kFlood,
  kPlcFailure,      // The I/O module does not answer, so the status holds no current reading.
  kMeterFault,      // The record's asset is the totaliser.
  kRainGaugeFault,  // The rain gauge gives no reading.
  kPlcDefect,       // The PLC refuses writes, or may not be driven so that the site runs in shadow mode.
};

inline constexpr size_t kAlarmCodeCount = static_cast<size_t>(AlarmCode::kPlcDefect) + 1;

using AlarmBits = uint16_t;
constexpr AlarmBits get_alarm_bit(AlarmCode code) { return 1U << static_cast<unsigned>(code); }

// The widths of fields on the disk. 40 bits of milliseconds last 34 years, and so do 30 bits of sequence at
// one record a second.
inline constexpr unsigned kMaxRecordKindCount = 64;
static_assert(static_cast<unsigned>(kLastRecordKind) < kMaxRecordKindCount);
inline constexpr uint32_t kMaxRecordSequence = (1U << 30) - 1;
inline constexpr int64_t kMaxRecordTimeMs = (int64_t{1} << 40) - 1;
inline constexpr uint16_t kMaxRecordAsset = (1U << 11) - 1;

struct Record {
  RecordKey key;        // Assigned by EventLog::append.
  int64_t time_ms = 0;  // On the I/O clock.
  RecordKind kind = RecordKind::kMode;
  uint8_t detail = 0;
  uint16_t asset = 0;
  float value = 0;
  int64_t amount = 0;

  // Compares `value` bit for bit, so that every record equals its copy.
  bool operator==(const Record& other) const;
};

constexpr int64_t pack_key(RecordKey key) {
  return static_cast<int64_t>(uint64_t{key.epoch} << 32 | key.sequence);
}
constexpr RecordKey unpack_key(int64_t packed) {
  return {static_cast<uint32_t>(static_cast<uint64_t>(packed) >> 32), static_cast<uint32_t>(packed)};
}
constexpr RecordKey get_next_key(RecordKey key) { return {key.epoch, key.sequence + 1}; }

// Whether the site's disk held no record between `previous` and `record` when it wrote `record`.
constexpr bool is_next_record(RecordKey previous, const Record& record) {
  return record.key == get_next_key(previous) ||
         (record.kind == RecordKind::kBoot && unpack_key(record.amount) <= previous);
}

// The intent to send `command`, whose key is not known yet. The result has no `amount`.
constexpr Record make_command_record(const Command& command) {
  if (command.kind == CommandKind::kSet) {
    return {{},
            command.sample_time_ms,
            RecordKind::kCommand,
            static_cast<uint8_t>(command.reason),
            command.actuator_index,
            command.value};
  }
  return {{},
          command.sample_time_ms,
          RecordKind::kLatch,
          static_cast<uint8_t>(command.kind),
          command.actuator_index};
}

constexpr Record make_shadow_record(int64_t time_ms, uint8_t actuator_index, Reason reason, float setting) {
  return {{}, time_ms, RecordKind::kShadow, static_cast<uint8_t>(reason), actuator_index, setting};
}

// `command_key` must be of the current epoch.
constexpr Record make_outcome_record(int64_t time_ms, uint8_t actuator_index, RecordKey command_key,
                                     Outcome outcome, float position) {
  return {{},
          time_ms,
          RecordKind::kOutcome,
          static_cast<uint8_t>(outcome),
          actuator_index,
          position,
          command_key.sequence};
}

constexpr Record make_mode_record(int64_t time_ms, OperatingMode mode) {
  return {{}, time_ms, RecordKind::kMode, static_cast<uint8_t>(mode)};
}

constexpr Record make_alarm_record(int64_t time_ms, AlarmCode code, bool is_raised, float measurement = 0,
                                   uint8_t actuator_index = 0) {
  return {{},          time_ms,          RecordKind::kAlarm, static_cast<uint8_t>(code), actuator_index,
          measurement, is_raised ? 1 : 0};
}

constexpr Record make_overflow_record(int64_t time_ms, uint16_t totaliser_index, SpillPhase phase,
                                      int64_t total_ml) {
  return {{}, time_ms, RecordKind::kOverflow, static_cast<uint8_t>(phase), totaliser_index, 0, total_ml};
}

// The names in the historian's `records` view.
const char* get_record_kind_name(RecordKind kind);
const char* get_mode_name(OperatingMode mode);
const char* get_alarm_name(AlarmCode code);
// nullptr if `kind` gives `detail` no name.
const char* get_detail_name(RecordKind kind, uint8_t detail);

// A power of two, so that no slot straddles a sector.
inline constexpr size_t kLogSlotSize = 32;

struct LogSlot {
  Record record;
  bool starts_group = false;  // Every earlier record was durable before this one was written.
};

void encode_log_slot(const LogSlot& slot, std::span<uint8_t, kLogSlotSize> bytes);
// nullopt unless the checksum matches.
std::optional<LogSlot> decode_log_slot(std::span<const uint8_t, kLogSlotSize> bytes);
// As decode_log_slot, but also corrects one flipped bit.
std::optional<LogSlot> repair_log_slot(std::span<const uint8_t, kLogSlotSize> bytes);

struct KeyRange {
  RecordKey first;
  RecordKey last;
};

// For hosts: the consecutive keys that one Disk::write holds, or nullopt if it holds no log record.
std::optional<KeyRange> find_written_keys(std::span<const uint8_t> bytes);

}  // namespace stormmesh
