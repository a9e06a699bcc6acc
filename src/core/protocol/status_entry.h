// What sites tell the dashboard. An entry is tagged by its origin, and relays change only its stamp:
//
//   size and urgency (1) | origin (2) | time | flags | fields | tag (6) | stamp (0 or 3)
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "core/protocol/order_registers.h"
#include "core/protocol/record.h"
#include "core/protocol/wire.h"

namespace stormmesh {

inline constexpr size_t kStatusTagSize = 6;
inline constexpr size_t kStatusStampSize = 3;  // See status_stamp.h.
inline constexpr size_t kMaxStatusEntrySize = 64;
using StatusEntryBuffer = std::array<uint8_t, kMaxStatusEntrySize>;

// Why the absence of AlarmCode::kSpill may not mean that the site's river outfalls are dry.
struct SpillDoubts {
  // One has no count of a spill, and its level, or the short time since the boot, cannot rule one out.
  bool has_unobserved_outfall = false;
  // Nothing has shown the end of a spill that this boot or an earlier one may have reported. Only without
  // the alarm, which the historian then keeps as it was.
  bool has_unresolved_spill = false;

  bool operator==(const SpillDoubts&) const = default;
};

// What the controller reports of itself, beyond the sample.
struct SiteCondition {
  OperatingMode mode = OperatingMode::kMesh;
  AlarmBits alarm_bits = 0;
  bool is_storm = false;  // The site has declared a storm.
  SpillDoubts spill_doubts{};

  bool operator==(const SiteCondition&) const = default;
};

struct UploadProgress {
  RecordKey last_key;          // Of the site's last durable record.
  RecordKey acknowledged_key;  // Its next hop has reported the log committed up to this key.
  uint32_t backlog_count = 0;  // The records after `acknowledged_key`.
  SiteIndex next_hop = kNoSite;
  uint16_t historian_boot = 0;  // Of the site's ReportingMode, which dates the progress without a clock.
  bool needs_receipt = false;
  uint32_t order_digest = 0;       // Of the orders that the site's I/O modules hold; 0 if they have had none.
  bool is_gateway_detour = false;  // A gateway routes by radio, and reports at the fast period.

  bool operator==(const UploadProgress&) const = default;
};

// The site has rejected its level reading, but has no alarm for the sensor yet.
inline constexpr uint32_t kUnknownDepthMm = UINT32_MAX;
// An actuator's feedback gives no valid position.
inline constexpr uint8_t kUnknownPositionPercent = 127;

struct Status {
  uint32_t depth_mm = 0;  // Or kUnknownDepthMm.
  SiteCondition condition;
  uint8_t actuator_count = 0;
  std::array<uint8_t, kMaxActuators> position_percents{};
  std::optional<UploadProgress> progress;  // Most statuses of a storm leave it out.
  uint8_t left_to_model_bits = 0;          // By actuator; see ActuatorConfig::is_left_to_model.

  bool operator==(const Status&) const = default;
};

// The result of polling a site that routes through the origin.
struct LivenessReport {
  SiteIndex site = kNoSite;
  uint32_t silence_s = 0;  // Since its last frame. 0 if it answers again.

  bool operator==(const LivenessReport&) const = default;
};

// A copy of an actuator's last kOrderState records, which have the entry's time.
struct HeldOrders {
  uint8_t actuator_index = 0;
  RecordKey key;  // Of the first record.
  OrderSet held;

  bool operator==(const HeldOrders&) const = default;
};

struct StatusEntry {
  SiteIndex origin = kNoSite;
  int64_t time_ms = 0;  // On the origin's I/O clock. Encoding rounds it down to a multiple of kSamplePeriod.
  std::variant<Status, LivenessReport, HeldOrders> body;
  bool has_stamp = false;     // Only for a status with progress, which names the epoch of its clock.
  bool is_redundant = false;  // A status that only insures against the loss of an earlier one.

  bool operator==(const StatusEntry&) const = default;
};

// Relays forward an urgent entry on receipt.
inline constexpr uint8_t kUrgentEntryBit = 0x80;

// What an overloaded relay drops first.
enum class EntryPriority : uint8_t {
  kRedundant,  // See StatusEntry::is_redundant.
  kSurplus,    // A routine status outside its origin's essential period.
  kEssential,  // Any other routine status.
  kRequired,   // An urgent status, or any other kind of entry.
};

// True in one fast period of three. It is the same period at every relay, and it depends on the origin.
bool is_essential_period(SiteIndex origin, int64_t time_ms);

// Returns the size without the tag and the stamp, for which `buffer` has space left.
size_t encode_status_entry(const StatusEntry& entry, bool is_urgent, StatusEntryBuffer& buffer);
// `bytes` has no tag and no stamp.
std::optional<StatusEntry> decode_status_entry(std::span<const uint8_t> bytes);

// `entry` is from take_status_entry, as below.
bool has_stamp(std::span<const uint8_t> entry);
EntryPriority get_entry_priority(std::span<const uint8_t> entry);
// What the origin has tagged, and the tag.
inline std::span<const uint8_t> remove_stamp(std::span<const uint8_t> entry) {
  return entry.first(entry.size() - (has_stamp(entry) ? kStatusStampSize : 0));
}

// Removes the first entry from `entries` and returns it, tag and stamp included. Empty at the end or at a
// malformed size.
inline std::span<const uint8_t> take_status_entry(std::span<const uint8_t>& entries) {
  const size_t size = entries.empty() ? 0 : entries[0] & ~kUrgentEntryBit;
  if (size <= kStatusTagSize || size > kMaxStatusEntrySize || size > entries.size()) {
    return {};
  }
  const std::span<const uint8_t> entry = entries.first(size);
  entries = entries.subspan(size);
  return entry;
}

}  // namespace stormmesh
