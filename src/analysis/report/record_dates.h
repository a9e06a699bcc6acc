// The true dates of a deployment's records. They follow from each site's whole log and the measured offsets
// of its clock, so they are the same in every period's report.
#pragma once

#include <map>
#include <vector>

#include "analysis/report/reading_times.h"
#include "services/historian/store/clock_step_table.h"

namespace stormmesh {

class RecordDates {
 public:
  RecordDates(Database& database, size_t site_count, int64_t now_ms);

  Database& get_database() const { return database_; }
  // By site and epoch.
  std::span<const ClockStep> get_clock_steps() const { return clock_steps_; }
  // 0 unless the historian has measured it. It reads no record.
  int64_t find_measured_lead_ms(SiteIndex site, uint32_t epoch) const;
  // In the order of the log.
  std::span<const BootDates> read_boots(SiteIndex site);
  // Visits the site's records whose true date is in `period`, in the order of the log, with their boot's
  // lead.
  void scan_records(SiteIndex site, std::optional<RecordKind> kind, TimeRange period,
                    const std::function<void(const StoredRecord&, int64_t lead_ms)>& visit);

 private:
  const ClockStep* find_step(SiteIndex site, uint32_t epoch) const;
  std::vector<BootDates> date_boots(SiteIndex site) const;

  Database& database_;
  size_t site_count_;
  int64_t now_ms_;
  std::vector<ClockStep> clock_steps_;
  // By site. They take seconds on PostgreSQL, so a report starts its other scan before it reads them.
  std::vector<KeySet> keys_;
  std::map<SiteIndex, std::vector<BootDates>> boots_;
};

}  // namespace stormmesh
