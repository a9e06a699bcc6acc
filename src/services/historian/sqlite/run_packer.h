// Moves a site's older rows into long runs, and gives each a row of `run_summaries`. A site's history then
// lies on few pages, `runs` stays small, and a query skips the runs that lack its times or kinds.
#pragma once

#include <string>

#include "services/historian/sqlite/record_runs.h"

namespace stormmesh::sqlite {

// An SQL condition on `runs`. It fails only for a run whose intact summary rules out every record of
// `kind_bits` in `period`.
std::string format_summary_condition(RecordKindBits kind_bits, TimeRange period);

// See RecordTable::pack_records.
bool pack_runs(SqliteConnection& connection, RunWriter& writer, SiteIndex site, int64_t now_ms);

}  // namespace stormmesh::sqlite
