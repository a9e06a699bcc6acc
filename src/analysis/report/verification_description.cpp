#include "analysis/report/verification_description.h"

#include <map>

namespace stormmesh {

PageJson describe_log_verification(const LogVerification& verification, int64_t start_ms) {
  struct SiteCounts {
    int64_t unverified_end_count = 0;
    int64_t lost_end_count = 0;
    int64_t unverified_row_count = 0;
    int64_t last_ms = INT64_MIN;
  };
  std::map<std::string, SiteCounts> counts_by_site;
  for (const EpochEnd& end : verification.epoch_ends) {
    if (end.state == "unverified" || end.state == "lost") {
      SiteCounts& counts = counts_by_site[end.site];
      ++(end.state == "lost" ? counts.lost_end_count : counts.unverified_end_count);
      counts.last_ms = std::max(counts.last_ms, end.time_ms);
    }
  }
  for (const UnverifiedRange& range : verification.unverified_ranges) {
    SiteCounts& counts = counts_by_site[range.site];
    counts.unverified_row_count += range.row_count;
    counts.last_ms = std::max(counts.last_ms, range.last_ms);
  }
  return describe_each(counts_by_site, [=](const auto& entry) -> PageJson {
    const auto& [site, counts] = entry;
    return {{"site", site},
            {"unverified_end_count", counts.unverified_end_count},
            {"lost_end_count", counts.lost_end_count},
            {"unverified_row_count", counts.unverified_row_count},
            {"last_s", (counts.last_ms - start_ms) / 1000}};
  });
}

}  // namespace stormmesh
