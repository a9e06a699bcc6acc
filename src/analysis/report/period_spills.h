// One outfall's spills in a period of a deployment. The periods of a partition add up to the whole history,
// but for an outage across an edge: see OutfallSpills::dated_period.
#pragma once

#include <span>

#include "analysis/report/record_dates.h"
#include "analysis/report/spills.h"
#include "services/historian/meters/spill_totals.h"

namespace stormmesh {

// What does not depend on the outfall.
struct SpillSource {
  RecordDates& dates;
  std::span<const SiteStatus> statuses;
  int64_t first_ms = 0;  // No record is earlier, but for a wrong clock.
  int64_t now_ms = 0;
};

// Reads as much of the log around `period` as its figures depend on. Volumes, counts and coverage are those
// of `period`, but the rows are not clipped to it yet. `is_current` is that of
// SpillFinder::finish_deployment.
OutfallSpills read_outfall_spills(const SpillSource& source, const std::string& name, const SpillTotal& total,
                                  bool is_current, TimeRange period);

// Drops the rows outside `period`, clips the others, and makes their times count from `origin_ms`.
void clip_spills(OutfallSpills& outfall, TimeRange period, int64_t origin_ms);

}  // namespace stormmesh
