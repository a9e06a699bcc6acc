// One checker for each promise. None calls the code that it checks. Rows may come in any order, except the
// ledger's, and no report depends on `thread_count`.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "audit/audit.h"
#include "audit/manifest.h"
#include "audit/site_rows.h"
#include "historian/historian_reader.h"
#include "protocol/evidence.h"

namespace stormmesh::audit {

PromiseReport check_safety(const AuditManifest& manifest, std::span<const ActuationRow> actuations,
                           std::span<const HoldingBackRow> holding_back, size_t thread_count = 1);

struct LogEvidence {
  std::span<const ActuationRow> actuations;
  std::span<const UnsyncedCommandRow> unsynced_commands;
  std::span<const DiskDamageRow> disk_damage;
  std::span<const RecordConflict> conflicts;
};

// Passes each of the historian's records of a range of sites to the visitor, by site and key. Each thread
// calls it.
using RecordScan = std::function<void(SiteRange, const RecordVisitor&)>;

PromiseReport check_log(const AuditManifest& manifest, const LogEvidence& evidence,
                        const RecordScan& scan_records, size_t thread_count = 1);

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
  std::span<const AllocationRow> allocations;
  std::span<const ReleaseRow> releases;
  std::span<const MissingLeasesRow> missing_leases;
  std::span<const DepthRow> depths;
};

PromiseReport check_grants(const AuditManifest& manifest, const GrantEvidence& evidence,
                           size_t thread_count = 1);

}  // namespace stormmesh::audit
