#include "plant/storm_history.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

// Weather is dry once no rain has fallen for this long, a usual gap for separating storms.
constexpr int64_t kDryGapMs = 6 * 3'600'000;
// The network has drained when this fraction of the storm's stored water is left.
constexpr double kDrainedFraction = 0.05;
// A throttled actuator counts as holding water above this fraction of its site's safety limit.
constexpr float kHoldingDepthFraction = 0.25F;

}  // namespace

void StormHistory::add_snapshot(int64_t time_ms, const WaterLedger& ledger, const Hydraulics& hydraulics,
                                const Actuators& actuators) {
  const NodeDepths depths_m = hydraulics.get_node_depths_m();
  const int64_t allocation_count =
      std::ranges::count_if(actuators.get_drives(), [&](const Actuators::Drive& drive) {
        return drive.is_holding_back() && !drive.is_pump &&
               depths_m[drive.node] > kHoldingDepthFraction * drive.max_depth_m;
      });
  const int64_t previous_rain_ms = snapshots_.empty() ? kNeverMs : snapshots_.back().last_rain_ms;
  const int64_t last_rain_ms = hydraulics.get_mean_rain_mm_per_h() > 0 ? time_ms : previous_rain_ms;
  snapshots_.push_back(
      {time_ms, ledger.storage_ml, ledger.treated_ml, ledger.river_spill_ml, last_rain_ms, allocation_count});
}

void StormHistory::add_statistics(PlantStatistics& statistics) const {
  statistics.over_limit_site_s = over_limit_site_ms_ / 1000;
  statistics.peak_storage_ml = std::ranges::max(snapshots_, {}, &Snapshot::storage_ml).storage_ml;
  statistics.drain_down_s = compute_drain_down_ms(statistics.peak_storage_ml) / 1000;
  statistics.dry_weather_overflow_ml = compute_dry_weather_overflow_ml();
  add_idle_treatment(statistics);
}

int64_t StormHistory::compute_drain_down_ms(int64_t peak_storage_ml) const {
  const Snapshot& last = snapshots_.back();
  if (last.last_rain_ms == kNeverMs) {
    return 0;
  }
  const double drained_ml = last.storage_ml + kDrainedFraction * (peak_storage_ml - last.storage_ml);
  auto first_drained = snapshots_.end() - 1;
  while (first_drained != snapshots_.begin() && first_drained[-1].storage_ml <= drained_ml) {
    --first_drained;
  }
  return std::max<int64_t>(first_drained->time_ms - last.last_rain_ms, 0);
}

int64_t StormHistory::compute_dry_weather_overflow_ml() const {
  int64_t overflow_ml = 0;
  for (size_t index = 1; index < snapshots_.size(); ++index) {
    const Snapshot& snapshot = snapshots_[index];
    if (snapshot.time_ms - snapshot.last_rain_ms > kDryGapMs) {
      overflow_ml += snapshot.river_spill_ml - snapshots_[index - 1].river_spill_ml;
    }
  }
  return overflow_ml;
}

// Treatment capacity that is idle after the last spill could not have prevented any.
void StormHistory::add_idle_treatment(PlantStatistics& statistics) const {
  double capacity_ml_per_ms = 0;
  size_t last_spill_index = 0;
  for (size_t index = 1; index < snapshots_.size(); ++index) {
    const Snapshot& start = snapshots_[index - 1];
    const Snapshot& end = snapshots_[index];
    capacity_ml_per_ms = std::max(capacity_ml_per_ms, static_cast<double>(end.treated_ml - start.treated_ml) /
                                                          (end.time_ms - start.time_ms));
    if (end.river_spill_ml > start.river_spill_ml) {
      last_spill_index = index;
    }
  }
  for (size_t index = 1; index <= last_spill_index; ++index) {
    const Snapshot& start = snapshots_[index - 1];
    const Snapshot& end = snapshots_[index];
    const int64_t idle_ml = std::llround(capacity_ml_per_ms * (end.time_ms - start.time_ms)) -
                            (end.treated_ml - start.treated_ml);
    (end.holding_actuator_count > 0 ? statistics.idle_treatment_while_holding_ml
                                    : statistics.idle_treatment_otherwise_ml) += idle_ml;
  }
}

}  // namespace stormmesh
