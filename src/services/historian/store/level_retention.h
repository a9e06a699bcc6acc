// How long the historian keeps levels at each resolution.
#pragma once

#include <cstdint>

namespace stormmesh {

// Only days that have levels count, so a clock that is set forward thins nothing.
struct LevelRetention {
  int64_t full_day_count = 45;     // Then only each site's highest reading of each hour stays,
  int64_t hourly_day_count = 180;  // and then only that of each day.

  bool operator==(const LevelRetention&) const = default;
};

}  // namespace stormmesh
