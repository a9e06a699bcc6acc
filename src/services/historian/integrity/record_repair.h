// P2: replaces damaged rows. The historian that meets one raises `damaged_records` for its site, and fails.
// The next boot repairs the rows before it reads any, so no state in memory has to follow the change.
#pragma once

#include <optional>
#include <vector>

#include "services/historian/integrity/damage_reports.h"

namespace stormmesh {

// Twice this is more than the rows of 30 pages.
inline constexpr uint64_t kRepairRadius = 8192;

// In key order, without gap records.
void scan_intact_records(Database& database, SiteIndex site, const RecordVisitor& visit,
                         KeyRange keys = kAllRecordKeys);

// Calls `read_copy` with the standby and the last backup. Skips one that fails or is another deployment's.
void read_each_copy(Database& database, const std::function<void(Database&)>& read_copy);

struct RepairedSite {
  SiteIndex site = 0;
  bool has_changed = true;             // Then its volumes must be derived again.
  std::optional<Record> first_record;  // No row before it has changed. Empty if any may have.
  RecordKey last_verified_key;
};

// Removes the damaged rows within kRepairRadius keys of each report, and takes those and the site's
// `damaged_keys` from the standby and the last backup. Gap records and `damaged_keys` stand for the rest,
// until a replica or a ring delivers it. It verifies the site's whole log only for a report without a key, or
// if no damage is near the reported ones. The reports stay, for the commit that derives the volumes to
// delete.
std::vector<RepairedSite> repair_damaged_sites(Database& database, size_t site_count);

// The key after which a site should send its records again, if it has damaged ones that are too recent for
// the replicas to hold for sure. The radio is too slow for older ones.
std::optional<RecordKey> find_resend_key(const KeySet& damaged_keys, const KeySet& stored_keys);

}  // namespace stormmesh
