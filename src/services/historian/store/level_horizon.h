// The other historians copy this store's levels in the order of their dates, and never return to a date
// before its horizon. A store that gains such a level moves its horizon back, and gets a new `restore_id`.
// So the copy misses no level, however late it arrives and whatever the historians' clocks show.
#pragma once

#include <algorithm>
#include <cstdint>

#include "services/historian/store/database.h"

namespace stormmesh {

// How far the horizon follows the clock. A status is seldom later, in the slow mode too.
inline constexpr int64_t kLevelDelayMs = 1'800'000;

// For a store that has gained levels of any date. It belongs in the same transaction.
void mark_store_restored(Database& database);

class LevelHorizon {
 public:
  // In a transaction.
  LevelHorizon(Database& database, int64_t boot_ms);

  // For each level from a site, before store_horizon.
  void record_level(int64_t time_ms) { earliest_ms_ = std::min(earliest_ms_, time_ms); }
  // In the transaction that stores those levels.
  void store_horizon(int64_t now_ms);

  int64_t get_horizon_ms() const { return horizon_ms_; }
  // It is 0 until the horizon first moves back, or the store is restored.
  int64_t get_restore_id() const { return restore_id_; }
  // The earliest horizon since this store had `restore_id`, or 0 if that is unknown.
  int64_t find_earliest_horizon_ms(int64_t restore_id) const;

 private:
  Database& database_;
  int64_t restore_id_;
  int64_t horizon_ms_;
  int64_t earliest_ms_ = INT64_MAX;  // Of the levels since store_horizon.
  int64_t next_advance_ms_ = INT64_MIN;
};

}  // namespace stormmesh
