// A record as a row of either store, and the checksum that guards it there.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>

#include "core/protocol/record.h"

namespace stormmesh {

// A row of the `records` view.
struct StoredRecord {
  SiteIndex site = 0;
  Record record;
  int64_t volume_ml = 0;  // kOverflow: since the totaliser's previous record. See is_lower_bound.

  bool operator==(const StoredRecord&) const = default;
};

enum class RowState : uint8_t {
  kIntact,
  kWithoutChecksum,  // Stored before schema version 4.
  kDamaged,
};

struct RecordRow {
  StoredRecord stored;
  RowState state = RowState::kIntact;

  bool is_damaged() const { return state == RowState::kDamaged; }
};

// At the widths of the widest store, so that no conversion hides a flipped bit.
struct RecordColumns {
  int64_t site = 0;
  int64_t epoch = 0;
  int64_t sequence = 0;
  int64_t time_ms = 0;
  int64_t kind = 0;
  int64_t detail = 0;
  int64_t asset = 0;
  double value = 0;
  int64_t amount = 0;
  int64_t volume_ml = 0;
};

// Signed, so that it takes four bytes in both stores.
int32_t compute_row_checksum(const StoredRecord& stored);
RecordRow verify_row(const RecordColumns& columns, std::optional<int64_t> checksum);

// A row fails its checksum, or is not where the keys say.
class DamagedRecordError : public std::runtime_error {
 public:
  DamagedRecordError(const std::string& store_name, SiteIndex damaged_site, RecordKey damaged_key);

  SiteIndex site;
  RecordKey key;
};

}  // namespace stormmesh
