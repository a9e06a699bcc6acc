#include "services/historian/integrity/log_verification.h"

#include <fmt/format.h>

namespace stormmesh {

std::vector<EpochEnd> read_epoch_ends(Database& database) {
  std::vector<EpochEnd> ends;
  for (Statement query(database,
                       "SELECT site, epoch, sequence, time_ms, state FROM epoch_ends ORDER BY 1, 2");
       query.step();) {
    ends.push_back({query.get_text(0), query.get(1), query.get(2), query.get(3), query.get_text(4)});
  }
  return ends;
}

std::vector<UnverifiedRange> read_unverified_ranges(Database& database) {
  std::vector<UnverifiedRange> ranges;
  for (const char* view : {"levels", "records"}) {
    Statement query(database, fmt::format("SELECT site, count(*), min(time_ms), max(time_ms) FROM {} "
                                          "WHERE is_verified = 0 GROUP BY site ORDER BY site",
                                          view));
    while (query.step()) {
      ranges.push_back({query.get_text(0), view, query.get(1), query.get(2), query.get(3)});
    }
  }
  return ranges;
}

}  // namespace stormmesh
