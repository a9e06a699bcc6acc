// Where damage has been met, for the next boot's repair: the table `damage_reports`. A report has a site and
// the pack_key of a record, or for a row of a CheckedTable kNoSite and the time of a level.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

// The damage may be in any record of the site, or in any level.
inline constexpr int64_t kUnknownDamageKey = INT64_MIN;

// By site. The keys are ascending.
using DamageReports = std::map<SiteIndex, std::vector<int64_t>>;

DamageReports read_damage_reports(Database& database);
// These two belong in a transaction.
void insert_damage_report(Database& database, SiteIndex site, int64_t damage_key);
void delete_damage_reports(Database& database, SiteIndex site);

// Also raises `damaged_records`. Uses a connection of its own, because the failure may have closed the
// historian's.
void report_damaged_site(const StoreLocation& location, SiteIndex site, int64_t now_ms,
                         int64_t damage_key = kUnknownDamageKey);

}  // namespace stormmesh
