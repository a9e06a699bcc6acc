// Replaces the damaged rows of the CheckedTables. As for records, a historian that meets one raises
// `damaged_records` and fails, and the next boot repairs the store before it reads it. The alarm has no site.
#pragma once

#include "services/historian/store/database.h"

namespace stormmesh {

// Whether rows have been deleted, and the historian has yet to commit what their sites' records give.
bool awaits_derived_rows(Database& database);

// In a transaction. Deletes each damaged row, and takes its original from the standby or the last backup. If
// neither has it and it follows from a site's records, raises `damaged_records` for that site. Reads
// `level_rows` only where damage has been reported. Returns whether the catalogue has lost a row.
bool repair_damaged_rows(Database& database);

// True after each repair_damaged_rows that has changed a row, until the historian clears its alarm.
bool has_repaired_rows(Database& database);

}  // namespace stormmesh
