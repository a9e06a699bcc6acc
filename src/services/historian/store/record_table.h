// The rows behind the `records` view, as each store lays them out.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/protocol/record.h"
#include "services/historian/store/key_set.h"
#include "services/historian/store/record_row.h"
#include "services/historian/store/time_range.h"

namespace stormmesh {

using RecordVisitor = std::function<void(const StoredRecord&)>;
using RowVisitor = std::function<void(const RecordRow&)>;

inline constexpr RecordKey kMaxRecordKey{UINT32_MAX, UINT32_MAX};
inline constexpr KeyRange kAllRecordKeys{{}, kMaxRecordKey};

struct RecordFilter {
  SiteIndex first_site = 0;
  SiteIndex last_site = kNoSite;
  std::optional<RecordKind> kind;
  bool is_by_arrival = false;  // In about the order of time, and not by site and key.
  TimeRange period;
  KeyRange keys = kAllRecordKeys;  // For a single site. It may span epochs.
};

// Writes belong in a transaction.
class RecordTable {
 public:
  virtual ~RecordTable() = default;

  // No stored row has one of their keys.
  virtual void insert_records(std::span<const StoredRecord> records) = 0;
  virtual void delete_gaps(SiteIndex site) = 0;
  // Among `keys`, which may span epochs. Deletes their gap records too. Until those are back, read_key_sets
  // may be wrong.
  virtual void delete_damaged_rows(SiteIndex site, KeyRange keys) = 0;
  // Stores a bounded number of the site's older records more densely. Returns whether it has read any.
  virtual bool pack_records(SiteIndex /*site*/, int64_t /*now_ms*/) { return false; }
  // Writes the volume and the checksum of a row that is stored.
  virtual void update_row(const StoredRecord& stored) = 0;

  // The keys of each site's records other than gaps.
  virtual std::vector<KeySet> read_key_sets(size_t site_count) = 0;
  // The row with `key` and perhaps some that follow it, unless it is absent.
  virtual std::vector<RecordRow> read_rows_from(SiteIndex site, RecordKey key) = 0;
  // In key order.
  virtual std::vector<RecordRow> read_rows_after(SiteIndex site, RecordKey key, size_t count) = 0;
  // Visits one committed state, in bounded memory. `visit` must not use the connection.
  virtual void scan_rows(const RecordFilter& filter, const RowVisitor& visit) = 0;
  // The site's last `count` rows whose kinds have a bit in `kind_bits`, newest first.
  virtual std::vector<RecordRow> read_newest_rows(SiteIndex site, size_t count, RecordKindBits kind_bits) = 0;
  virtual uint64_t count_records() = 0;
};

// The most that read_rows_from returns.
inline constexpr uint32_t kReadAheadCount = 256;

}  // namespace stormmesh
