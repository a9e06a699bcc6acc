#include "services/historian/store/level_horizon.h"

#include <utility>

#include "platform/drivers/entropy.h"

namespace stormmesh {
namespace {

constexpr int64_t kAdvancePeriodMs = 10'000;

int64_t replace_restore_id(Database& database) {
  const auto restore_id = static_cast<int64_t>(draw_nonce());
  Statement(database, "UPDATE heartbeat SET restore_id = ?").run(restore_id);
  return restore_id;
}

}  // namespace

void mark_store_restored(Database& database) {
  database.execute("DELETE FROM earliest_horizons");
  replace_restore_id(database);
}

LevelHorizon::LevelHorizon(Database& database, int64_t boot_ms)
    : database_(database),
      restore_id_(query_integer(database, "SELECT restore_id FROM heartbeat")),
      horizon_ms_(query_integer(database, "SELECT level_horizon_ms FROM heartbeat")) {
  store_horizon(boot_ms);
}

void LevelHorizon::store_horizon(int64_t now_ms) {
  const int64_t earliest_ms = std::max<int64_t>(std::exchange(earliest_ms_, INT64_MAX), 0);
  if (earliest_ms < horizon_ms_) {
    // With the margin and the pause, the other levels of a backlog need no further `restore_id`.
    horizon_ms_ = std::max<int64_t>(earliest_ms - kLevelDelayMs, 0);
    next_advance_ms_ = now_ms + kLevelDelayMs;
    Statement(database_, "UPDATE earliest_horizons SET horizon_ms = ?1 WHERE horizon_ms > ?1")
        .run(horizon_ms_);
    Statement(database_, "INSERT INTO earliest_horizons VALUES(?, ?)").run(restore_id_, horizon_ms_);
    restore_id_ = replace_restore_id(database_);
  } else if (now_ms >= next_advance_ms_) {
    horizon_ms_ = std::max(horizon_ms_, now_ms - kLevelDelayMs);
    next_advance_ms_ = now_ms + kAdvancePeriodMs;
  } else {
    return;
  }
  Statement(database_, "UPDATE heartbeat SET level_horizon_ms = ?").run(horizon_ms_);
}

int64_t LevelHorizon::find_earliest_horizon_ms(int64_t restore_id) const {
  if (restore_id == restore_id_ || restore_id_ == 0) {
    return horizon_ms_;
  }
  Statement query(database_,
                  "SELECT coalesce(min(horizon_ms), 0) FROM earliest_horizons WHERE restore_id = ?");
  query.bind(restore_id).step();
  return query.get(0);
}

}  // namespace stormmesh
