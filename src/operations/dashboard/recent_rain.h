// What the dashboard shows of a site's rain gauge.
#pragma once

#include <cstdint>
#include <optional>

#include "operations/page/page.h"
#include "services/historian/historian_reader.h"

namespace stormmesh {

struct RecentRain {
  SiteIndex site = 0;
  std::optional<int64_t> logged_ms;  // Of the gauge's newest record, on the historian's clock.
  int64_t last_hour_um = 0;          // In the records of the hour up to now.
  bool has_lost_tips = false;        // The gauge was not read throughout that hour's records.
};

RecentRain read_recent_rain(const HistorianReader& reader, SiteIndex site, const SiteStatus& status,
                            int64_t now_ms);

// An element of `rain_gauges` in /api/state.
PageJson describe_recent_rain(const RecentRain& rain, const SiteStatus& status);

}  // namespace stormmesh
