// The rain that a deployment's gauges have logged.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "analysis/report/record_dates.h"

namespace stormmesh {

// The rain is taken to fall evenly in it.
struct GaugeInterval {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  double depth_mm = 0;
  bool is_complete = false;  // Otherwise `depth_mm` is a lower bound.
  std::optional<TimeRange>
      outage;  // Set if the rain was counted late, and may have fallen at any time in this.
};

struct RainTotal {
  double depth_mm = 0;
  int64_t complete_ms = 0;
  double undated_mm = 0;  // Of outages that cross an end of the period. It is no part of `depth_mm`.
};

struct GaugeRain {
  SiteIndex site = 0;
  std::vector<GaugeInterval> intervals;  // Ascending and contiguous.
  TimeRange record_range{};              // The times of its first and last record that were read.

  // Those that overlap `period`, whole.
  std::span<const GaugeInterval> select_intervals(TimeRange period) const;
  RainTotal sum_rain(TimeRange period) const;
};

// A search for rain records passes all those of the period, so this keeps what it has found.
class RainReader {
 public:
  // Each search covers `usual_period` too.
  RainReader(RecordDates& dates, TimeRange usual_period) : dates_(dates), usual_period_(usual_period) {}

  // By site, for each gauge with a record in or near `period`, whose ends must be finite. The intervals cover
  // it exactly.
  std::vector<GaugeRain> read_rain(TimeRange period);

 private:
  // Both give the records their true dates.
  std::vector<StoredRecord> read_records(TimeRange range);
  void scan_records(TimeRange range, const RecordVisitor& visit);

  RecordDates& dates_;
  TimeRange usual_period_;
  TimeRange cached_range_{0, 0};
  std::vector<StoredRecord> cached_records_;
};

// Removes the gauges whose records all lie on one side of `period`. Then adds each of `mapped_sites` that has
// logged rain before it and is not in `gauges`, as unknown throughout it.
void add_silent_gauges(Database& database, TimeRange period, std::span<const SiteIndex> mapped_sites,
                       std::vector<GaugeRain>& gauges);

// Whether at each instant of `period` at least one gauge was counting.
bool is_rain_observed(std::span<const GaugeRain> gauges, TimeRange period);

}  // namespace stormmesh
