#include "services/historian/store/record_row.h"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cmath>
#include <limits>

#include "core/protocol/checksum.h"

namespace stormmesh {
namespace {

// SQLite keeps neither a NaN's payload nor a zero's sign.
int32_t compute_checksum(RecordColumns columns) {
  columns.value = std::isnan(columns.value) ? std::numeric_limits<double>::quiet_NaN() : columns.value + 0.0;
  return static_cast<int32_t>(compute_crc32c(std::bit_cast<std::array<uint8_t, sizeof columns>>(columns)));
}

}  // namespace

int32_t compute_row_checksum(const StoredRecord& stored) {
  const Record& record = stored.record;
  return compute_checksum({stored.site, record.key.epoch, record.key.sequence, record.time_ms,
                           static_cast<int64_t>(record.kind), record.detail, record.asset, record.value,
                           record.amount, stored.volume_ml});
}

RecordRow verify_row(const RecordColumns& columns, std::optional<int64_t> checksum) {
  const Record record{{static_cast<uint32_t>(columns.epoch), static_cast<uint32_t>(columns.sequence)},
                      columns.time_ms,
                      static_cast<RecordKind>(columns.kind),
                      static_cast<uint8_t>(columns.detail),
                      static_cast<uint16_t>(columns.asset),
                      static_cast<float>(columns.value),
                      columns.amount};
  RecordRow row{{static_cast<SiteIndex>(columns.site), record, columns.volume_ml},
                RowState::kWithoutChecksum};
  if (checksum) {
    row.state = *checksum == compute_checksum(columns) ? RowState::kIntact : RowState::kDamaged;
  }
  return row;
}

DamagedRecordError::DamagedRecordError(const std::string& store_name, SiteIndex damaged_site,
                                       RecordKey damaged_key)
    : std::runtime_error(
          fmt::format("{}: record {}.{} of site_id {} is damaged; a running historian repairs it "
                      "from another copy",
                      store_name, damaged_key.epoch, damaged_key.sequence, damaged_site)),
      site(damaged_site),
      key(damaged_key) {}

}  // namespace stormmesh
