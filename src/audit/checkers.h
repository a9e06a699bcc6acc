// One checker for each promise. None calls the code that it checks.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <optional>
#include <span>

#include "audit/audit.h"
#include "audit/manifest.h"
#include "historian/historian_reader.h"
#include "protocol/evidence.h"

namespace stormmesh::audit {

// Counts a violation at `time_ms`, and keeps its description if it is among the first.
template <typename... Arguments>
void add_violation(PromiseReport& report, int64_t time_ms, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
  if (++report.violation_count <= static_cast<int64_t>(PromiseReport::kMaxExampleCount)) {
    report.examples.push_back(fmt::format("at {:.3f} s, {}", static_cast<double>(time_ms) / 1000,
                                          fmt::format(format, std::forward<Arguments>(arguments)...)));
  }
}

PromiseReport check_safety(const AuditManifest& manifest, std::span<const ActuationRow> actuations,
                           std::span<const HoldingBackRow> holding_back);

struct LogEvidence {
  std::span<const ActuationRow> actuations;
  std::span<const UnsyncedCommandRow> unsynced_commands;
  std::span<const DiskDamageRow> disk_damage;
  std::span<const RecordConflict> conflicts;
};

// Passes each of the historian's records to the visitor, by site and key.
using RecordScan = std::function<void(const RecordVisitor&)>;

PromiseReport check_log(const AuditManifest& manifest, const LogEvidence& evidence,
                        const RecordScan& scan_records);

// The sums of the historian's overflow records.
struct LoggedSpill {
  int64_t river_ml = 0;
  int64_t flood_ml = 0;
  int64_t record_count = 0;
  int64_t negative_count = 0;  // Records with a volume below 0.
};

// `logged_spill` is empty in a run without a historian.
PromiseReport check_conservation(const AuditManifest& manifest, std::span<const LedgerRow> ledger,
                                 const std::optional<LoggedSpill>& logged_spill);

struct GrantEvidence {
  std::span<const OfferRow> offers;
  std::span<const HoldingRow> holdings;
  std::span<const ReleaseRow> releases;
  std::span<const MissingLeasesRow> missing_leases;
};

PromiseReport check_grants(const AuditManifest& manifest, const GrantEvidence& evidence);

}  // namespace stormmesh::audit
