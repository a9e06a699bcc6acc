// What `stormmesh backup` has found, and how that reaches the historian, which alone writes to its store.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "platform/support/serialiser.h"
#include "services/historian/store/database.h"

namespace stormmesh {

struct BackupReport {
  std::string path;  // Absolute. Empty if no backup was written, because the store is damaged.
  std::vector<std::vector<KeyRange>> keys;  // By site: the records that the backup holds.
  std::vector<SiteIndex> damaged_sites;     // kNoSite stands for the rows of the CheckedTables.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.path, self.keys, self.damaged_sites);
  }
};

// In a transaction of its own. Damage is repaired at the next opening of the store.
void store_backup_report(Database& store, int64_t now_ms, const BackupReport& report);

// A part of an encoded BackupReport, on Channel::kBackupReport. Its sender repeats it until it has an answer.
struct BackupReportChunk {
  static constexpr size_t kMaxByteCount = 1024;

  uint64_t nonce = 0;  // Of the report.
  uint64_t total_byte_count = 0;
  uint64_t offset = 0;
  std::vector<uint8_t> bytes;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.nonce, self.total_byte_count, self.offset, self.bytes);
  }
};

struct BackupReportAnswer {
  uint64_t nonce = 0;
  uint64_t next_offset = 0;  // Equals `total_byte_count` once the report is durable.
};

// Holds one report at a time. The sender of one that another has displaced starts again.
class BackupReportAssembler {
 public:
  // Calls `store_report` once for each complete report, and again only if it has thrown.
  BackupReportAnswer add_chunk(const BackupReportChunk& chunk,
                               const std::function<void(const BackupReport&)>& store_report);

 private:
  uint64_t nonce_ = 0;
  uint64_t stored_nonce_ = 0;
  std::vector<uint8_t> bytes_;
};

}  // namespace stormmesh
