// P2: each applied command was durable first, and each site's log reached the historian once, in order, and
// complete. A declared gap may stand only for records that a disk truly lost before they were acknowledged.

#include <algorithm>
#include <map>
#include <vector>

#include "simulation/audit/checkers.h"
#include "simulation/audit/findings.h"

namespace stormmesh::audit {
namespace {

// Well above the 10 s after which a command expires.
constexpr int64_t kMaxCommandDelayMs = 60'000;

// Consecutive records of one epoch, or one gap record.
struct KeyRun {
  Record first;
  RecordKey last_key;
  int64_t last_time_ms = 0;

  bool is_gap() const { return first.kind == RecordKind::kGap; }
};

// Its size follows the number of boots and losses, and not the number of records.
struct SiteLog {
  std::vector<KeyRun> runs;
  std::vector<KeyRange> acknowledged_ranges;
  std::multimap<RecordKey, ActuationRow> unmatched_actuations;
  std::map<uint8_t, RecordKey> last_applied_keys;  // By actuator.
  std::vector<DiskKeyRow> disk_keys;
  int64_t last_damage_ms = INT64_MIN;
  int64_t unwitnessed_outcome_count = 0;  // The outcomes that say `applied`, less the plant's rows.
  uint32_t final_epoch = 0;
};

struct LogFindings {
  Findings findings;
  int64_t gap_count = 0;
  int64_t lost_command_count = 0;
  std::vector<SiteIndex> acknowledged_losses;
  int64_t undecided_gap_count = 0;
  int64_t missing_actuation_count = 0;
  std::vector<SiteIndex> sites_with_losses;

  void merge(const LogFindings& later_sites) {
    findings.merge(later_sites.findings);
    gap_count += later_sites.gap_count;
    lost_command_count += later_sites.lost_command_count;
    std::ranges::copy(later_sites.acknowledged_losses, std::back_inserter(acknowledged_losses));
    undecided_gap_count += later_sites.undecided_gap_count;
    missing_actuation_count += later_sites.missing_actuation_count;
    std::ranges::copy(later_sites.sites_with_losses, std::back_inserter(sites_with_losses));
  }
};

bool is_successor(RecordKey previous, RecordKey key) {
  return key.epoch == previous.epoch && key.sequence == uint64_t{previous.sequence} + 1;
}

// Extends the last of `ranges` if `range` overlaps or continues it.
void append_range(std::vector<KeyRange>& ranges, KeyRange range) {
  if (!ranges.empty() && range.first >= ranges.back().first &&
      (range.first <= ranges.back().last || is_successor(ranges.back().last, range.first))) {
    ranges.back().last = std::max(ranges.back().last, range.last);
  } else {
    ranges.push_back(range);
  }
}

bool is_open_gap(const Record& record) { return record.kind == RecordKind::kGap && record.amount == 0; }

// The last key that `record` accounts for.
RecordKey get_covered_key(const Record& record) {
  if (record.kind != RecordKind::kGap) {
    return record.key;
  }
  return {record.key.epoch,
          is_open_gap(record) ? UINT32_MAX : static_cast<uint32_t>(record.key.sequence + record.amount - 1)};
}

bool does_record_describe(const Record& record, const ActuationRow& row, const ClockSteps& steps) {
  if (record.asset != row.actuator_index || steps.compute_min_true_ms(record.time_ms) > row.time_ms) {
    return false;
  }
  if (row.kind != CommandKind::kSet) {
    return record.kind == RecordKind::kLatch && record.detail == static_cast<uint8_t>(row.kind);
  }
  return record.kind == RecordKind::kCommand && record.value == row.value &&
         record.detail == static_cast<uint8_t>(row.reason);
}

void reject_record(Findings& findings, int64_t time_ms, const AuditedSite& site, RecordKey key,
                   std::string_view cause, ViolationKind kind = ViolationKind::kInconsistentRecord) {
  findings.add_violation({kind, site.name, time_ms}, "record {}.{} of {} {}", key.epoch, key.sequence,
                         site.name, cause);
}

// Whether a boot after `gap` found its disk without a record from before `gap` that the historian has. That
// record was synced before its upload, or else it has an UnsyncedCommandRow. `log.runs` must be sorted.
bool has_lost_uploaded_record(const SiteLog& log, const Record& gap) {
  RecordKey uploaded_key;
  for (auto run = log.runs.begin(); run->first.key < gap.key; ++run) {
    uploaded_key = run->is_gap() ? uploaded_key : run->last_key;
  }
  return std::ranges::any_of(log.disk_keys, [&](const DiskKeyRow& row) {
    return row.key < uploaded_key && gap.key.epoch < row.epoch;
  });
}

// What all threads share.
struct LogEvidence {
  const AuditManifest& manifest;
  EvidenceRows<ActuationRow> actuations;
  EvidenceRows<AcknowledgementRow> acknowledgements;
  std::vector<DiskDamageRow> disk_damage;
  std::vector<DiskKeyRow> disk_keys;
};

// Checks a range of sites.
class LogChecker {
 public:
  LogChecker(const LogEvidence& evidence, SiteRange range)
      : manifest_(evidence.manifest),
        range_(range),
        actuations_(evidence.actuations),
        logs_(range.end - range.begin) {
    for (const DiskDamageRow& row : evidence.disk_damage) {
      if (range.contains(row.site)) {
        get_log(row.site).last_damage_ms = std::max(get_log(row.site).last_damage_ms, row.time_ms);
      }
    }
    for (const DiskKeyRow& row : evidence.disk_keys) {
      if (range.contains(row.site)) {
        get_log(row.site).disk_keys.push_back(row);
      }
    }
    evidence.acknowledgements.scan_rows([&](const AcknowledgementRow& row) {
      acknowledgements_since_ms_ =
          row.site == kNoSite ? row.time_ms : std::min(acknowledgements_since_ms_, row.time_ms);
      if (range.contains(row.site)) {
        append_range(get_log(row.site).acknowledged_ranges,
                     {row.first_key, {row.first_key.epoch, row.last_sequence}});
      }
    });
  }

  void add_record(const StoredRecord& stored) {
    result_.findings.count_checks();
    const Record& record = stored.record;
    SiteLog& log = get_log(stored.site);
    if (log.runs.empty() || log.runs.back().is_gap() || record.kind == RecordKind::kGap ||
        !is_successor(log.runs.back().last_key, record.key)) {
      log.runs.push_back({record});
    }
    log.runs.back().last_key = get_covered_key(record);
    log.runs.back().last_time_ms = record.time_ms;
    if (record.kind == RecordKind::kCommand || record.kind == RecordKind::kLatch) {
      match_actuation(stored);
    } else if (record.kind == RecordKind::kOutcome &&
               record.detail == static_cast<uint8_t>(Outcome::kApplied)) {
      ++log.unwitnessed_outcome_count;
    } else if (record.kind == RecordKind::kFinal) {
      log.final_epoch = std::max(log.final_epoch, record.key.epoch);
    }
  }

  LogFindings finish_checks() {
    load_actuations(INT64_MAX);
    for (size_t site = range_.begin; site < range_.end; ++site) {
      SiteLog& log = get_log(site);
      std::ranges::stable_sort(log.runs, {}, [](const KeyRun& run) { return run.first.key; });
      const int64_t earlier_loss_count = result_.gap_count + std::ssize(result_.acknowledged_losses);
      check_runs(site);
      check_acknowledged_records(site);
      check_unmatched_actuations(site);
      if (result_.gap_count + std::ssize(result_.acknowledged_losses) > earlier_loss_count) {
        result_.sites_with_losses.push_back(site);
      }
      result_.missing_actuation_count += std::max<int64_t>(0, log.unwitnessed_outcome_count);
    }
    return result_;
  }

 private:
  SiteLog& get_log(size_t site) { return logs_.at(site - range_.begin); }

  void load_actuations(int64_t end_ms) {
    while (loaded_until_ms_ < end_ms) {
      loaded_until_ms_ = actuations_.get_window_end_ms();
      for (const ActuationRow& row : actuations_.take_rows(loaded_until_ms_)) {
        if (range_.contains(row.site)) {
          add_actuation(row);
        }
      }
    }
  }

  void add_actuation(const ActuationRow& row) {
    result_.findings.count_checks();
    SiteLog& log = get_log(row.site);
    --log.unwitnessed_outcome_count;
    if (std::exchange(log.last_applied_keys[row.actuator_index], row.key) == row.key) {
      reject(row.time_ms, row.site, row.key, "was applied twice");
    } else {
      log.unmatched_actuations.emplace_hint(log.unmatched_actuations.end(), row.key, row);
    }
  }

  void match_actuation(const StoredRecord& stored) {
    const ClockSteps& steps = manifest_.sites[stored.site].clock_steps;
    load_actuations(std::min(stored.record.time_ms, kMaxRecordTimeMs) + steps.lag_ms + kMaxCommandDelayMs);
    auto& actuations = get_log(stored.site).unmatched_actuations;
    if (const auto entry = actuations.find(stored.record.key);
        entry != actuations.end() && does_record_describe(stored.record, entry->second, steps)) {
      actuations.erase(entry);
    }
  }

  void check_runs(SiteIndex site) {
    const SiteLog& log = get_log(site);
    RecordKey previous;
    int64_t previous_time_ms = 0;
    for (size_t index = 0; index < log.runs.size(); ++index) {
      const KeyRun& run = log.runs[index];
      const RecordKey key = run.first.key;
      if (!is_successor(previous, key) && !(key.epoch > previous.epoch && key.sequence == 1)) {
        reject(run.first.time_ms, site, key,
               fmt::format("follows record {}.{}", previous.epoch, previous.sequence),
               key > previous ? ViolationKind::kLostRecord : ViolationKind::kInconsistentRecord);
      }
      previous = run.last_key;
      if (!run.is_gap()) {
        previous_time_ms = manifest_.sites[site].clock_steps.compute_min_true_ms(run.last_time_ms);
      } else if (run.first.detail != static_cast<uint8_t>(GapCause::kEmptyEpoch)) {
        check_gap(site, std::span(log.runs).subspan(index), previous_time_ms);
      } else if (key.sequence != 1 || !is_open_gap(run.first)) {
        reject(run.first.time_ms, site, key, "claims an empty epoch, but covers only a part of one");
      }
    }
    result_.findings.count_checks();
    if (log.runs.empty() || log.final_epoch != previous.epoch) {
      result_.findings.add_violation(
          {ViolationKind::kIncompleteLog, manifest_.sites[site].name, manifest_.duration_ms},
          "the log of {} has not reached the historian in full", manifest_.sites[site].name);
    }
  }

  // `runs` starts with the gap. Its records were written at or after `start_ms`.
  void check_gap(SiteIndex site, std::span<const KeyRun> runs, int64_t start_ms) {
    ++result_.gap_count;
    const Record& gap = runs.front().first;
    // No host observes a real disk being swapped for an old one, but the I/O module's synced key exposes it.
    const auto next = std::ranges::find_if_not(runs, &KeyRun::is_gap);
    const bool was_rolled_back = manifest_.has_real_disks && next != runs.end() &&
                                 next->first.kind == RecordKind::kBoot && next->first.detail != 0 &&
                                 unpack_key(next->first.amount) < gap.key;
    if (get_log(site).last_damage_ms < start_ms && !was_rolled_back &&
        !has_lost_uploaded_record(get_log(site), gap)) {
      reject(gap.time_ms, site, gap.key,
             "is a gap, but the site's disk was not damaged after its records were written",
             ViolationKind::kLostRecord);
    } else if (manifest_.has_true_state() && start_ms < acknowledgements_since_ms_) {
      ++result_.undecided_gap_count;
    }
  }

  void check_acknowledged_records(SiteIndex site) {
    SiteLog& log = get_log(site);
    std::ranges::sort(log.acknowledged_ranges, {}, &KeyRange::first);
    std::vector<KeyRange> ranges;
    for (const KeyRange& range : log.acknowledged_ranges) {
      append_range(ranges, range);
    }
    for (const KeyRange& range : ranges) {
      result_.findings.count_checks();
      uint64_t next_sequence = range.first.sequence;
      auto run = std::ranges::lower_bound(log.runs, range.first.epoch, {},
                                          [](const KeyRun& entry) { return entry.last_key.epoch; });
      for (; run != log.runs.end() && run->first.key <= range.last; ++run) {
        if (!run->is_gap()) {
          reject_lost_records(site, range.first.epoch, next_sequence, run->first.key.sequence);
          next_sequence = std::max(next_sequence, uint64_t{run->last_key.sequence} + 1);
        }
      }
      reject_lost_records(site, range.first.epoch, next_sequence, uint64_t{range.last.sequence} + 1);
    }
  }

  void reject_lost_records(SiteIndex site, uint32_t epoch, uint64_t first_sequence, uint64_t end_sequence) {
    if (first_sequence < end_sequence) {
      result_.acknowledged_losses.push_back(site);
      result_.findings.add_violation(
          {ViolationKind::kLostRecord, manifest_.sites[site].name, manifest_.duration_ms},
          "records {0}.{1} to {0}.{2} of {3} were acknowledged, but are not in the historian", epoch,
          first_sequence, end_sequence - 1, manifest_.sites[site].name);
    }
  }

  void check_unmatched_actuations(SiteIndex site) {
    const SiteLog& log = get_log(site);
    for (const auto& entry : log.unmatched_actuations) {
      const ActuationRow& row = entry.second;
      if (std::ranges::any_of(log.runs, [&](const KeyRun& run) {
            return run.is_gap() && run.first.detail != static_cast<uint8_t>(GapCause::kEmptyEpoch) &&
                   run.first.key <= row.key && row.key <= run.last_key;
          })) {
        ++result_.lost_command_count;
      } else {
        reject(row.time_ms, site, row.key, "was applied, but the historian has no such command",
               log.runs.empty() || log.runs.back().last_key < row.key ? ViolationKind::kIncompleteLog
                                                                      : ViolationKind::kLostRecord);
      }
    }
  }

  void reject(int64_t time_ms, SiteIndex site, RecordKey key, std::string_view cause,
              ViolationKind kind = ViolationKind::kInconsistentRecord) {
    reject_record(result_.findings, time_ms, manifest_.sites[site], key, cause, kind);
  }

  const AuditManifest& manifest_;
  SiteRange range_;
  EvidenceRows<ActuationRow>::Cursor actuations_;
  int64_t loaded_until_ms_ = INT64_MIN;
  int64_t acknowledgements_since_ms_ = INT64_MAX;
  std::vector<SiteLog> logs_;
  LogFindings result_;
};

}  // namespace

LogReport check_log(const AuditInput& input, std::span<const RecordConflict> conflicts,
                    const RecordScan& scan_records) {
  const AuditManifest& manifest = input.manifest;
  LogFindings total;
  EvidenceRows<UnsyncedCommandRow>(input.directories).scan_rows([&](const UnsyncedCommandRow& row) {
    reject_record(total.findings, row.time_ms, manifest.get_site(row.site), row.key,
                  "was sent as a command or uploaded before it was durable");
  });
  for (const RecordConflict& conflict : conflicts) {
    reject_record(total.findings, manifest.duration_ms, manifest.get_site(conflict.site), conflict.key,
                  "arrived with two different contents");
  }
  const LogEvidence evidence{manifest, EvidenceRows<ActuationRow>(input.directories),
                             EvidenceRows<AcknowledgementRow>(input.directories),
                             read_evidence<DiskDamageRow>(input.directories),
                             read_evidence<DiskKeyRow>(input.directories)};
  const auto check_range = [&](SiteRange range) {
    LogChecker checker(evidence, range);
    scan_records(range, [&](const StoredRecord& stored) { checker.add_record(stored); });
    return checker.finish_checks();
  };
  for (const LogFindings& part : check_site_ranges(manifest.sites.size(), input.thread_count, check_range)) {
    total.merge(part);
  }
  PromiseReport report = total.findings.make_report();
  if (total.gap_count > 0) {
    report.notes.push_back(
        fmt::format("{} gap records mark where a disk may have lost records, {} applied commands among them",
                    total.gap_count, total.lost_command_count));
  }
  if (total.undecided_gap_count > 0) {
    report.missing_evidence.push_back(fmt::format(
        "{} gaps predate the evidence of what the historian acknowledged", total.undecided_gap_count));
  }
  if (total.missing_actuation_count > 0) {
    report.missing_evidence.push_back(
        fmt::format("{} commands are logged as applied, but the plant has no row for them",
                    total.missing_actuation_count));
  }
  return {std::move(report), std::move(total.acknowledged_losses), std::move(total.sites_with_losses)};
}

}  // namespace stormmesh::audit
