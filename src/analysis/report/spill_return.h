// A deployment's return for a period: one row for each outfall, and the recorded rain of each day.
// docs/spill-return.md defines the columns.
#pragma once

#include <span>
#include <string>

#include "analysis/report/recorded_rain.h"
#include "analysis/report/spills.h"
#include "operations/page/page.h"
#include "services/historian/store/catalogue.h"

namespace stormmesh {

inline constexpr const char* kReturnFileName = "return.csv";
inline constexpr const char* kDailyRainFileName = "daily_rain.csv";

struct SpillReturn {
  const Catalogue& catalogue;
  int64_t start_unix_s = 0;  // Of the I/O clock.
  TimeRange period;
  std::vector<OutfallSpills> outfalls;  // Their times count from the start of `period`.
  std::vector<GaugeRain> gauges;
  bool ends_at_present = false;  // Each row then ends at its outfall's last reading.

  // `outfalls`, each with the coverage of the time up to the end of its row.
  std::vector<OutfallSpills> list_rows() const;
  std::string format_outfalls_csv() const;
  std::string format_rain_csv() const;
  // `RecordedRain` in web/src/data.ts.
  PageJson describe_rain() const;
  // `Completeness` in web/src/data.ts, for each outfall.
  PageJson describe_completeness() const;
};

}  // namespace stormmesh
