// P2: replaces damaged rows. The historian that meets one raises `damaged_records` for its site, and fails.
// The next boot repairs the rows before it reads any, so no state in memory has to follow the change.
#pragma once

#include <optional>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

// In key order, without gap records.
void scan_intact_records(Database& database, SiteIndex site, const RecordVisitor& visit);

// Calls `read_copy` with the standby and the last backup. Skips one that fails or is another deployment's.
void read_each_copy(Database& database, const std::function<void(Database&)>& read_copy);

// `site` is kNoSite for a row of a CheckedTable. Uses a connection of its own, because the failure may have
// closed the historian's.
void report_damaged_site(const StoreLocation& location, SiteIndex site, int64_t now_ms);

// Removes the damaged rows of the reported sites, and takes what they lack from the standby and the last
// backup. Gap records and `damaged_keys` stand for the rest, until a replica or a ring delivers it. Returns
// the sites, whose volumes must be derived again.
std::vector<SiteIndex> repair_damaged_sites(Database& database, size_t site_count);

// The key after which a site should send its records again, if it has damaged ones that are too recent for
// the replicas to hold for sure. The radio is too slow for older ones.
std::optional<RecordKey> find_resend_key(const KeySet& damaged_keys, const KeySet& stored_keys);

}  // namespace stormmesh
