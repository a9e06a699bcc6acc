// The regulator's table of river spills, from the historian's overflow records. docs/report.md defines
// its columns.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "model/plant/rain_record.h"
#include "services/historian/store/clock_step_table.h"
#include "services/historian/store/record_table.h"

namespace stormmesh {

// A spill is in dry weather if no more rain than this fell during it and in the 24 hours before.
inline constexpr double kMaxDryRainMm = 0.25;
inline constexpr int64_t kRainLookbackMs = kDayLengthMs;

struct Spill {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  int64_t volume_ml = 0;
  int count_12_24 = 0;                 // What this spill adds to its outfall's count.
  std::optional<bool> is_dry_weather;  // Empty without a record of rain.
  bool has_volume = true;              // False if only a level shows it.
  // The time between its start and its end that no reading dates, or by which its site's clock was set
  // forward.
  int64_t skipped_ms = 0;
  std::optional<double> rain_mm;  // In a deployment: the most that a gauge recorded for `is_dry_weather`.

  int64_t get_duration_ms() const { return std::max<int64_t>(0, end_ms - start_ms - skipped_ms); }
};

// More may have spilled than the meter shows.
struct UnknownInterval {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  int64_t suspect_ml = 0;  // What the meter counted that may not be water.
};

struct OutfallSpills {
  std::string name;
  std::vector<Spill> spills;
  double coverage_fraction = 0;
  // Set if nothing is known from this time to the end of the period.
  std::optional<int64_t> unknown_from_ms;
  std::vector<UnknownInterval> unknown_intervals;
  int64_t provisional_from_ms =
      INT64_MAX;  // What ends at or after this rests on a record that has no replica.
  std::optional<int64_t> unconfirmed_from_ms;  // Only statuses say that it has not spilled since then.
  // The period without each outage that crosses an end of it, and in which water has spilled at an unknown
  // time. Nothing outside it counts as a spill of the period.
  TimeRange dated_period;
  int64_t named_duration_ms = 0;  // In a deployment: the part of the period that `coverage_fraction` is of.
};

// By site and epoch.
using BootClockSteps = std::map<std::pair<SiteIndex, uint32_t>, int64_t>;
using BootClockLeads = BootClockSteps;

// Turns the readings of one outfall into spills.
class SpillFinder {
 public:
  SpillFinder(std::string name, int64_t duration_ms) : name_(std::move(name)), duration_ms_(duration_ms) {}

  const std::string& get_name() const { return name_; }
  // Site by site, in the order of each log. There are several sites if the meter has been moved.
  void add_reading(const StoredRecord& reading, bool is_provisional = false);
  // Takes a kShutdown record of one of those sites, which says by how much its clock was set.
  void add_shutdown(const StoredRecord& shutdown);
  // By how much the clock of a boot is ahead. The other boots are dated by the order of their readings.
  void set_clock_lead(SiteIndex site, uint32_t epoch, int64_t lead_ms) {
    clock_leads_ms_[{site, epoch}] = lead_ms;
  }
  // For a step between two boots. After the shutdowns, whose steps it includes.
  void add_clock_step(const ClockStep& step);
  // For a run, in which the meter counts from the start and a final reading ends the record.
  OutfallSpills finish(const std::optional<RainRecord>& rain) const;
  // For a deployment, in which an outfall can spill before its first reading and after its last. `is_current`
  // says that a spill since the last reading would have been reported. Volumes, counts and coverage are those
  // of `period`, and the times are not clipped to it.
  OutfallSpills finish_deployment(bool is_current, TimeRange period = {}) const;

 private:
  OutfallSpills build_spills(int64_t max_time_ms, bool is_deployment, TimeRange period) const;

  std::string name_;
  int64_t duration_ms_;
  std::vector<StoredRecord> readings_;
  BootClockSteps clock_steps_ms_;
  BootClockLeads clock_leads_ms_;
  std::vector<bool> are_provisional_;  // For each of `readings_`.
};

// Merges `added` with those of the sorted `intervals` that it touches.
void insert_interval(UnknownInterval added, std::vector<UnknownInterval>& intervals);

// The fields of spills.csv.
std::string format_spill_volume(int64_t volume_ml);
std::string format_utc_interval(int64_t start_unix_s, int64_t start_ms, int64_t end_ms);
std::string format_coverage_percent(double fraction);

// A deployment's table has the last columns `rain_mm` and `provisional`.
std::string format_spills_csv(std::span<const OutfallSpills> outfalls, int64_t start_unix_s,
                              int64_t duration_ms, bool is_deployment = false);

}  // namespace stormmesh
