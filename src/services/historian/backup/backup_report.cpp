#include "services/historian/backup/backup_report.h"

#include <fmt/format.h>

#include "services/historian/integrity/damage_reports.h"
#include "services/historian/store/key_table.h"
#include "services/historian/store/store_alarms.h"

namespace stormmesh {
namespace {

// 16 million ranges of keys: 250 boots of each of 65,000 sites.
constexpr uint64_t kMaxReportByteCount = 256 << 20;

}  // namespace

void store_backup_report(Database& store, int64_t now_ms, const BackupReport& report) {
  Transaction transaction(store);
  for (const SiteIndex site : report.damaged_sites) {
    insert_store_alarm(store, {StoreAlarmKind::kDamagedRecords, site, now_ms});
    insert_damage_report(store, site, kUnknownDamageKey);
  }
  if (!report.path.empty()) {
    store.execute(fmt::format("DELETE FROM {}", kBackupKeyTable));
    for (size_t site = 0; site < report.keys.size(); ++site) {
      insert_key_rows(store, kBackupKeyTable, site, report.keys[site]);
    }
    Statement(store, "UPDATE store_state SET backup_path = ?").run(report.path);
  }
  transaction.commit();
}

BackupReportAnswer BackupReportAssembler::add_chunk(
    const BackupReportChunk& chunk, const std::function<void(const BackupReport&)>& store_report) {
  if (chunk.nonce == stored_nonce_) {
    return {chunk.nonce, chunk.total_byte_count};
  }
  // A report in progress yields only to the first chunk of another.
  if (chunk.nonce != nonce_ && chunk.offset != 0) {
    return {chunk.nonce, 0};
  }
  if (std::exchange(nonce_, chunk.nonce) != chunk.nonce) {
    bytes_.clear();
  }
  if (chunk.offset == bytes_.size() && bytes_.size() < kMaxReportByteCount) {
    bytes_.insert(bytes_.end(), chunk.bytes.begin(), chunk.bytes.end());
  }
  if (bytes_.size() < chunk.total_byte_count) {
    return {chunk.nonce, bytes_.size()};
  }
  const std::optional<BackupReport> report = decode_message<BackupReport>(std::exchange(bytes_, {}));
  if (!report) {
    return {chunk.nonce, 0};
  }
  store_report(*report);
  stored_nonce_ = chunk.nonce;
  return {chunk.nonce, chunk.total_byte_count};
}

}  // namespace stormmesh
