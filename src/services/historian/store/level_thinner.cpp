#include "services/historian/store/level_thinner.h"

#include <fmt/format.h>

#include <map>
#include <vector>

namespace stormmesh {

int64_t read_thinned_until_ms(Database& database, int64_t window_ms) {
  return query_integer(database,
                       fmt::format("SELECT max(end_ms) FROM thinned_levels WHERE window_ms = {}", window_ms));
}

LevelThinner::LevelThinner(Database& database, LevelTable& levels, LevelRetention retention)
    : database_(database),
      levels_(levels),
      tiers_{{{kHourLengthMs, retention.full_day_count, read_thinned_until_ms(database, kHourLengthMs)},
              {kDayLengthMs, std::max(retention.full_day_count, retention.hourly_day_count),
               read_thinned_until_ms(database, kDayLengthMs)}}} {}

void LevelThinner::thin_next_window(int64_t now_ms) {
  if (!cutoff_hour_.contains(now_ms)) {
    cutoff_hour_ = {now_ms, now_ms + kHourLengthMs};
    for (Tier& tier : tiers_) {
      tier.cutoff_ms = find_cutoff_ms(now_ms, tier.day_count);
    }
  }
  // The hours come first, so that no step reads a whole day at full resolution.
  for (Tier& tier : tiers_) {
    if (tier.thinned_until_ms >= tier.cutoff_ms) {
      continue;
    }
    const int64_t next_ms = query_integer(
        database_,
        fmt::format(
            "SELECT coalesce(min(time_ms), {1}) FROM level_rows WHERE time_ms >= {0} AND time_ms < {1}",
            tier.thinned_until_ms, tier.cutoff_ms));
    const int64_t start_ms = next_ms - next_ms % tier.window_ms;
    tier.thinned_until_ms = std::min(start_ms + tier.window_ms, tier.cutoff_ms);
    thin_window({start_ms, tier.thinned_until_ms});
    Statement(database_, "DELETE FROM thinned_levels WHERE window_ms = ?").run(tier.window_ms);
    Statement(database_, "INSERT INTO thinned_levels VALUES(?, ?)")
        .run(tier.window_ms, tier.thinned_until_ms);
    return;
  }
}

// The start of the earliest of the last `day_count` days with levels before today, or 0 if there are fewer.
int64_t LevelThinner::find_cutoff_ms(int64_t now_ms, int64_t day_count) {
  Statement query(database_, "SELECT coalesce(max(time_ms), 0) FROM level_rows WHERE time_ms < ?");
  int64_t start_ms = now_ms - now_ms % kDayLengthMs;
  for (int64_t index = 0; index < day_count && start_ms > 0; ++index) {
    query.bind(start_ms).step();
    start_ms = query.get(0) - query.get(0) % kDayLengthMs;
  }
  return std::max<int64_t>(start_ms, 0);
}

// Deleting all rows and storing the kept ones again leaves full pages.
void LevelThinner::thin_window(TimeRange window) {
  using Entry = std::pair<LevelRow, bool>;
  std::map<SiteIndex, std::vector<Entry>> peaks;  // The rows of each site's first highest reading.
  size_t row_count = 0;
  scan_level_rows(database_, window, [&](const LevelRow& row, bool has_checksum) {
    ++row_count;
    std::vector<Entry>& peak = peaks[row.site];
    if (!peak.empty() && row.depth_mm > peak.front().first.depth_mm) {
      peak.clear();
    }
    if (peak.empty() || row.time_ms == peak.front().first.time_ms) {
      peak.emplace_back(row, has_checksum);
    }
  });
  std::vector<Entry> kept;
  for (const auto& [site, peak] : peaks) {
    kept.insert(kept.end(), peak.begin(), peak.end());
  }
  if (kept.size() == row_count) {
    return;
  }
  std::ranges::stable_sort(kept, {}, [](const Entry& entry) { return entry.first.time_ms; });
  levels_.replace_rows(window, kept);
  if (query_integer(database_, "SELECT 1 FROM unverified_rows LIMIT 1") != 0) {
    Statement unmark(database_,
                     "DELETE FROM unverified_rows WHERE site_id = ? AND major_key >= ? AND major_key < ? "
                     "AND major_key != ? AND view_name = 'levels'");
    for (const auto& [site, peak] : peaks) {
      unmark.run(site, window.from_ms, window.to_ms, peak.front().first.time_ms);
    }
  }
}

}  // namespace stormmesh
