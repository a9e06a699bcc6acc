// P2: derives the gap records of a site from the records that are stored, so a late copy supersedes them.
#pragma once

#include "services/historian/store/record_store.h"

namespace stormmesh {

// Whether a boot record shows that the site's disk lost records, given the last key stored before it.
bool shows_lost_records(const Record& boot, RecordKey previous_key);

// For a retired site whose log has no kFinal record. `last` is its last stored one.
void insert_end_gap(RecordStore& store, SiteIndex site, const Record& last);

// Inserts the gap records of a site that has none.
void insert_gaps(RecordStore& store, SiteIndex site);

}  // namespace stormmesh
