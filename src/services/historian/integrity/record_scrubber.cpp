#include "services/historian/integrity/record_scrubber.h"

#include "services/historian/integrity/unverified_rows.h"

namespace stormmesh {
namespace {

// With a commit each second, a pass over 70 million records takes a day. See journal/historian-checksums.md.
constexpr size_t kQueryCount = 4;
constexpr size_t kQueryRowCount = 256;

}  // namespace

void RecordScrubber::verify_next_records(const RecordStore& store) {
  for (size_t index = 0; index < kQueryCount; ++index) {
    const KeySet& expected_keys = store.get_keys(site_);
    const std::vector<RecordRow> rows =
        database_.get_records().read_rows_after(site_, last_key_, kQueryRowCount);
    for (const RecordRow& row : rows) {
      verify_row(row, expected_keys);
    }
    if (rows.size() < kQueryRowCount) {
      if (const std::optional<RecordKey> missing_key = expected_keys.find_key_after(last_key_)) {
        throw_error(*missing_key);
      }
      site_ = (site_ + 1) % site_count_;
      last_key_ = {};
    }
  }
}

void RecordScrubber::verify_row(const RecordRow& row, const KeySet& expected_keys) {
  const Record& record = row.stored.record;
  const std::optional<RecordKey> expected_key = expected_keys.find_key_after(last_key_);
  if (row.is_damaged() || !(record.kind == RecordKind::kGap ? !expected_key || record.key < expected_key
                                                            : record.key == expected_key)) {
    throw_error(expected_key.value_or(record.key));
  }
  if (row.state == RowState::kWithoutChecksum) {
    UnverifiedRows(database_).mark_record(site_, record.key);
    database_.get_records().update_row(row.stored);
  }
  last_key_ = record.key;
}

void RecordScrubber::throw_error(RecordKey key) const {
  throw DamagedRecordError(database_.get_connection().get_name(), site_, key);
}

}  // namespace stormmesh
