// P2: each applied command was durable first, and each site's log reached the historian once, in
// order, and complete apart from declared gaps that damage to its disk explains.

#include <algorithm>
#include <vector>

#include "audit/checkers.h"
#include "audit/findings.h"

namespace stormmesh::audit {
namespace {

struct SiteLog {
  std::span<ActuationRow> actuations;  // By key.
  size_t matched_count = 0;
  StoredRecord previous;
  bool has_records = false;
  bool has_ended = false;  // The newest epoch has its kFinal record.
  bool is_disk_damaged = false;
};

struct LogFindings {
  Findings findings;
  int64_t gap_count = 0;
  int64_t lost_command_count = 0;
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

void reject_record(Findings& findings, int64_t time_ms, const AuditedSite& site, RecordKey key,
                   std::string_view cause) {
  findings.add_violation(time_ms, "record {}.{} of {} {}", key.epoch, key.sequence, site.name, cause);
}

// Checks a range of sites. It takes them in order, and so adds all of a site's violations before the next
// site's.
class LogChecker {
 public:
  LogChecker(const AuditManifest& manifest, const LogEvidence& evidence, SiteRange range)
      : manifest_(manifest),
        actuations_(evidence.actuations, manifest.sites.size(), range),
        disk_damage_(evidence.disk_damage, manifest.sites.size(), range),
        range_(range) {
    start_site(range.begin);
  }

  void check_record(const StoredRecord& stored) {
    finish_sites_before(stored.site);
    findings_.count_checks();
    const Record& record = stored.record;
    check_order(stored);
    if (record.kind == RecordKind::kGap && record.detail != static_cast<uint8_t>(GapCause::kEmptyEpoch)) {
      ++gap_count_;
      if (!log_.is_disk_damaged) {
        reject(record.time_ms, record.key, "is a gap, but the site's disk was never damaged");
      }
    }
    match_actuations(record);
    log_.has_ended = record.kind == RecordKind::kFinal ||
                     (log_.has_ended && record.key.epoch == log_.previous.record.key.epoch);
    log_.previous = stored;
    log_.has_records = true;
  }

  LogFindings finish() {
    finish_sites_before(range_.end);
    return {findings_, gap_count_, lost_command_count_};
  }

 private:
  void start_site(size_t site) {
    site_ = site;
    if (range_.contains(site)) {
      log_ = {.actuations = actuations_.get_rows(site),
              .is_disk_damaged = !disk_damage_.get_rows(site).empty()};
      if (!std::ranges::is_sorted(log_.actuations, {}, &ActuationRow::key)) {
        std::ranges::stable_sort(log_.actuations, {}, &ActuationRow::key);
      }
    }
  }

  void finish_sites_before(size_t end_site) {
    for (; site_ < end_site; start_site(site_ + 1)) {
      findings_.count_checks();
      if (!log_.has_ended) {
        findings_.add_violation(manifest_.duration_ms, "the log of {} has not reached the historian in full",
                                manifest_.sites.at(site_).name);
      }
      for (const ActuationRow& row : log_.actuations.subspan(log_.matched_count)) {
        reject(row.time_ms, row.key, "was applied, but is not in the historian");
      }
    }
  }

  void check_order(const StoredRecord& stored) {
    const RecordKey previous = log_.has_records ? get_covered_key(log_.previous.record) : RecordKey{};
    const RecordKey key = stored.record.key;
    const bool is_next = key.epoch == previous.epoch ? key.sequence == uint64_t{previous.sequence} + 1
                                                     : key.epoch > previous.epoch && key.sequence == 1;
    if (!is_next) {
      reject(stored.record.time_ms, key,
             fmt::format("follows record {}.{}", previous.epoch, previous.sequence));
    }
  }

  void match_actuations(const Record& record) {
    const RecordKey covered_key = get_covered_key(record);
    for (; log_.matched_count < log_.actuations.size() &&
           log_.actuations[log_.matched_count].key <= covered_key;
         ++log_.matched_count) {
      const ActuationRow& row = log_.actuations[log_.matched_count];
      findings_.count_checks();
      if (log_.matched_count > 0 && log_.actuations[log_.matched_count - 1].key == row.key) {
        reject(row.time_ms, row.key, "was applied twice");
      } else if (row.key >= record.key && record.kind == RecordKind::kGap && log_.is_disk_damaged) {
        ++lost_command_count_;
      } else if (row.key != record.key || !does_record_describe(record, row)) {
        reject(row.time_ms, row.key, "was applied, but the historian has no such command");
      }
    }
  }

  void reject(int64_t time_ms, RecordKey key, std::string_view cause) {
    reject_record(findings_, time_ms, manifest_.sites.at(site_), key, cause);
  }

  const AuditManifest& manifest_;
  SiteRows<ActuationRow> actuations_;
  SiteRows<DiskDamageRow> disk_damage_;
  SiteRange range_;
  size_t site_ = 0;
  SiteLog log_;  // Of `site_`.
  int64_t gap_count_ = 0;
  int64_t lost_command_count_ = 0;
  Findings findings_;
};

}  // namespace

PromiseReport check_log(const AuditManifest& manifest, const LogEvidence& evidence,
                        const RecordScan& scan_records, size_t thread_count) {
  LogFindings total;
  for (const UnsyncedCommandRow& row : evidence.unsynced_commands) {
    reject_record(total.findings, row.time_ms, manifest.sites.at(row.site), row.key,
                  "was sent as a command before it was durable");
  }
  for (const RecordConflict& conflict : evidence.conflicts) {
    reject_record(total.findings, manifest.duration_ms, manifest.sites.at(conflict.site), conflict.key,
                  "arrived with two different contents");
  }
  const auto check_range = [&](SiteRange range) {
    LogChecker checker(manifest, evidence, range);
    scan_records(range, [&](const StoredRecord& stored) { checker.check_record(stored); });
    return checker.finish();
  };
  for (const LogFindings& part : check_site_ranges(manifest.sites.size(), thread_count, check_range)) {
    total.findings.merge(part.findings);
    total.gap_count += part.gap_count;
    total.lost_command_count += part.lost_command_count;
  }
  PromiseReport report = total.findings.make_report();
  if (total.gap_count > 0) {
    report.notes.push_back(
        fmt::format("{} gap records stand for records lost with a disk, {} applied commands among them",
                    total.gap_count, total.lost_command_count));
  }
  return report;
}

}  // namespace stormmesh::audit
