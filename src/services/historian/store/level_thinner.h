// Thins old levels to each site's highest reading of an hour, and then of a day. Thinning a window twice
// changes nothing, so levels that a restore has brought back are thinned to the same rows.
#pragma once

#include <array>
#include <cstdint>

#include "services/historian/store/level_retention.h"
#include "services/historian/store/level_table.h"

namespace stormmesh {

// The levels before this time have been thinned to windows of `window_ms`. It is 0 until any have.
int64_t read_thinned_until_ms(Database& database, int64_t window_ms = kHourLengthMs);

class LevelThinner {
 public:
  LevelThinner(Database& database, LevelTable& levels, LevelRetention retention);

  // In a transaction. Thins at most one window. Throws DamagedRowError.
  void thin_next_window(int64_t now_ms);

 private:
  struct Tier {
    int64_t window_ms = 0;
    int64_t day_count = 0;
    int64_t thinned_until_ms = 0;
    int64_t cutoff_ms = 0;  // The start of the days that it keeps.
  };

  int64_t find_cutoff_ms(int64_t now_ms, int64_t day_count);
  void thin_window(TimeRange window);

  Database& database_;
  LevelTable& levels_;
  std::array<Tier, 2> tiers_;
  TimeRange cutoff_hour_{0, 0};  // In which each `cutoff_ms` was found.
};

}  // namespace stormmesh
