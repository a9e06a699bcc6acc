// One checker for each promise. None calls the code that it checks. Each streams its evidence from the run's
// directories. Rows may be stored in any order, and no report depends on `thread_count`.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "core/protocol/evidence.h"
#include "services/historian/historian_reader.h"
#include "simulation/audit/audit.h"
#include "simulation/audit/evidence_rows.h"
#include "simulation/audit/manifest.h"
#include "simulation/audit/site_rows.h"

namespace stormmesh::audit {

struct AuditInput {
  const AuditManifest& manifest;
  std::span<const std::filesystem::path> directories;
  size_t thread_count = 1;
};

PromiseReport check_safety(const AuditInput& input);

// Passes each of the historian's records of a range of sites to the visitor, in any order. The closer that is
// to the order of time, the less memory the check takes. Each thread calls it.
using RecordScan = std::function<void(SiteRange, const RecordVisitor&)>;

struct LogReport {
  PromiseReport promise;
  std::vector<SiteIndex>
      acknowledged_losses;                   // The site of each violation that is a lost acknowledged record.
  std::vector<SiteIndex> sites_with_losses;  // Ascending.
};

LogReport check_log(const AuditInput& input, std::span<const RecordConflict> conflicts,
                    const RecordScan& scan_records);

// The sums of the historian's overflow records.
struct LoggedSpill {
  int64_t river_ml = 0;
  int64_t flood_ml = 0;
  int64_t record_count = 0;
  int64_t negative_count = 0;  // Records with a volume below 0.
};

// `logged_spill` is empty in a run without a historian.
PromiseReport check_conservation(const AuditInput& input, const std::optional<LoggedSpill>& logged_spill);

// The historian's orders, which are what entitles a controller to the label `override`.
struct KnownOrders {
  std::vector<StoredOrder> orders;
  std::vector<SiteIndex> sites_with_losses;  // Ascending. An order for one of these may have been lost.
};

// A record of a site's permit, or of a boot, after which the permit is unknown.
struct PermitChange {
  int64_t time_ms = 0;
  bool lacks_permit = false;
};

// `orders` is empty if the historian's database is missing. `permit_changes` are by site, in order of time.
PromiseReport check_grants(const AuditInput& input, const std::optional<KnownOrders>& orders,
                           std::span<const std::vector<PermitChange>> permit_changes = {});

}  // namespace stormmesh::audit
