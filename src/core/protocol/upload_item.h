// The units of upload. A site makes and tags them, relays store and forward them unread, and the historian
// verifies them. Each states a fact that stays true, so delivering one twice or late does no harm.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "core/protocol/log_tag.h"
#include "core/protocol/record.h"
#include "core/protocol/wire.h"

namespace stormmesh {

// What remains of a radio payload after the longest link header. An item ends with its origin's LogTag.
inline constexpr size_t kMaxItemSize = 82;
// So that a spool's length and an item's offset in it take at most two bytes of that header each.
inline constexpr uint32_t kMaxSpoolCapacity = (1U << 14) - 1;
using ItemBuffer = std::array<uint8_t, kMaxItemSize>;

enum class ItemType : uint8_t { kRecords, kAbsence };

struct ItemHeader {
  ItemType type = ItemType::kRecords;
  bool is_urgent = false;  // Relays forward it in their next cycle instead of batching it.
  SiteIndex origin = kNoSite;
};

// The origin's disk holds no readable record with a key strictly between these two.
struct Absence {
  RecordKey after;
  RecordKey before;

  bool operator==(const Absence&) const = default;
};

// Packs records with consecutive keys into one item, leaving out fields that are zero and space for the tag.
class RecordBatchWriter {
 public:
  RecordBatchWriter(SiteIndex origin, ItemBuffer& buffer)
      : origin_(origin), writer_(std::span(buffer).first(kMaxItemSize - sizeof(LogTag))) {}

  // False, with the item unchanged, if `record` does not fit or does not follow the previous one.
  bool add_record(const Record& record);
  std::span<const uint8_t> finish(bool is_urgent);

 private:
  SiteIndex origin_;
  WireWriter writer_;
  RecordKey next_key_;
  int64_t time_ms_ = 0;
};

class RecordBatchReader {
 public:
  // `reader` is past the item's header. It is invalid afterwards if the item was malformed.
  explicit RecordBatchReader(WireReader& reader);

  std::optional<Record> read_record();

 private:
  WireReader& reader_;
  RecordKey next_key_;
  int64_t time_ms_ = 0;
};

std::span<const uint8_t> encode_absence(SiteIndex origin, const Absence& absence, ItemBuffer& buffer);

// These invalidate `reader` if the item is malformed.
ItemHeader read_item_header(WireReader& reader);
Absence read_absence(WireReader& reader);

void write_key(WireWriter& writer, RecordKey key);
RecordKey read_key(WireReader& reader);

}  // namespace stormmesh
