#pragma once

#include <cstdint>
#include <filesystem>

#include "audit/evidence_file.h"
#include "protocol/record.h"

namespace stormmesh {

// Records what the historian commits, outside its database, so that the audit can tell whether a lost record
// had been acknowledged. A host passes it HistorianOptions::handle_commit.
class AcknowledgementRecorder {
 public:
  AcknowledgementRecorder(const std::filesystem::path& run_directory, int64_t now_ms)
      : writer_(run_directory) {
    if (writer_.get_row_count() == 0) {
      writer_.append({.time_ms = now_ms});
    }
  }

  void record_commit(int64_t now_ms, SiteIndex site, KeyRange keys) {
    writer_.append({now_ms, keys.first, keys.last.sequence, site});
  }
  void flush() { writer_.flush(); }

 private:
  EvidenceWriter<AcknowledgementRow> writer_;
};

}  // namespace stormmesh
