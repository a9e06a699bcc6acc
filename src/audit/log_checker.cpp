// P2: each applied command was durable first, and each site's log reached the historian once, in
// order, and complete apart from declared gaps that damage to its disk explains.

#include <algorithm>
#include <vector>

#include "audit/checkers.h"

namespace stormmesh::audit {
namespace {

struct SiteLog {
  std::vector<const ActuationRow*> actuations;  // By key.
  size_t matched_count = 0;
  StoredRecord previous;
  bool has_records = false;
  bool has_ended = false;  // The newest epoch has its kFinal record.
  bool is_disk_damaged = false;
};

bool is_open_gap(const Record& record) { return record.kind == RecordKind::kGap && record.amount == 0; }

// The last key that `record` accounts for.
RecordKey get_covered_key(const Record& record) {
  if (record.kind != RecordKind::kGap) {
    return record.key;
  }
  return {record.key.epoch,
          is_open_gap(record) ? UINT32_MAX : static_cast<uint32_t>(record.key.sequence + record.amount - 1)};
}

bool does_record_describe(const Record& record, const ActuationRow& row) {
  if (record.asset != row.actuator_index || record.time_ms > row.time_ms) {
    return false;
  }
  if (row.kind != CommandKind::kSet) {
    return record.kind == RecordKind::kLatch && record.detail == static_cast<uint8_t>(row.kind);
  }
  return record.kind == RecordKind::kCommand && record.value == row.value &&
         record.detail == static_cast<uint8_t>(row.reason);
}

class LogChecker {
 public:
  LogChecker(const AuditManifest& manifest, const LogEvidence& evidence)
      : manifest_(manifest), logs_(manifest.sites.size()) {
    for (const DiskDamageRow& row : evidence.disk_damage) {
      logs_.at(row.site).is_disk_damaged = true;
    }
    for (const ActuationRow& row : evidence.actuations) {
      logs_.at(row.site).actuations.push_back(&row);
    }
    for (SiteLog& log : logs_) {
      std::ranges::sort(log.actuations, {}, [](const ActuationRow* row) { return row->key; });
    }
    for (const UnsyncedCommandRow& row : evidence.unsynced_commands) {
      reject(row.time_ms, row.site, row.key, "was sent as a command before it was durable");
    }
    for (const RecordConflict& conflict : evidence.conflicts) {
      reject(manifest.duration_ms, conflict.site, conflict.key, "arrived with two different contents");
    }
  }

  void check_record(const StoredRecord& stored) {
    ++report_.checked_count;
    SiteLog& log = logs_.at(stored.site);
    const Record& record = stored.record;
    check_order(log, stored);
    if (record.kind == RecordKind::kGap && record.detail != static_cast<uint8_t>(GapCause::kEmptyEpoch)) {
      ++gap_count_;
      if (!log.is_disk_damaged) {
        reject(record.time_ms, stored.site, record.key, "is a gap, but the site's disk was never damaged");
      }
    }
    match_actuations(log, record);
    log.has_ended = record.kind == RecordKind::kFinal ||
                    (log.has_ended && record.key.epoch == log.previous.record.key.epoch);
    log.previous = stored;
    log.has_records = true;
  }

  PromiseReport finish() {
    for (size_t site = 0; site < logs_.size(); ++site) {
      const SiteLog& log = logs_[site];
      ++report_.checked_count;
      if (!log.has_ended) {
        add_violation(report_, manifest_.duration_ms, "the log of {} has not reached the historian in full",
                      manifest_.sites[site].name);
      }
      for (const ActuationRow* row : std::span(log.actuations).subspan(log.matched_count)) {
        reject(row->time_ms, site, row->key, "was applied, but is not in the historian");
      }
    }
    if (gap_count_ > 0) {
      report_.notes.push_back(
          fmt::format("{} gap records stand for records lost with a disk, {} applied commands among them",
                      gap_count_, lost_command_count_));
    }
    return std::move(report_);
  }

 private:
  void check_order(const SiteLog& log, const StoredRecord& stored) {
    const RecordKey previous = log.has_records ? get_covered_key(log.previous.record) : RecordKey{};
    const RecordKey key = stored.record.key;
    const bool is_next = key.epoch == previous.epoch ? key.sequence == uint64_t{previous.sequence} + 1
                                                     : key.epoch > previous.epoch && key.sequence == 1;
    if (!is_next) {
      reject(stored.record.time_ms, stored.site, key,
             fmt::format("follows record {}.{}", previous.epoch, previous.sequence));
    }
  }

  void match_actuations(SiteLog& log, const Record& record) {
    const RecordKey covered_key = get_covered_key(record);
    for (; log.matched_count < log.actuations.size() && log.actuations[log.matched_count]->key <= covered_key;
         ++log.matched_count) {
      const ActuationRow& row = *log.actuations[log.matched_count];
      ++report_.checked_count;
      if (log.matched_count > 0 && log.actuations[log.matched_count - 1]->key == row.key) {
        reject(row.time_ms, row.site, row.key, "was applied twice");
      } else if (row.key >= record.key && record.kind == RecordKind::kGap && log.is_disk_damaged) {
        ++lost_command_count_;
      } else if (row.key != record.key || !does_record_describe(record, row)) {
        reject(row.time_ms, row.site, row.key, "was applied, but the historian has no such command");
      }
    }
  }

  void reject(int64_t time_ms, SiteIndex site, RecordKey key, std::string_view cause) {
    add_violation(report_, time_ms, "record {}.{} of {} {}", key.epoch, key.sequence,
                  manifest_.sites.at(site).name, cause);
  }

  const AuditManifest& manifest_;
  std::vector<SiteLog> logs_;
  int64_t gap_count_ = 0;
  int64_t lost_command_count_ = 0;
  PromiseReport report_;
};

}  // namespace

PromiseReport check_log(const AuditManifest& manifest, const LogEvidence& evidence,
                        const RecordScan& scan_records) {
  LogChecker checker(manifest, evidence);
  scan_records([&](const StoredRecord& stored) { checker.check_record(stored); });
  return checker.finish();
}

}  // namespace stormmesh::audit
