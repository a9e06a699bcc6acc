#pragma once

#include <cstdint>
#include <vector>

#include "plant/actuators.h"
#include "plant/hydraulics.h"
#include "plant/plant_statistics.h"

namespace stormmesh {

// The city-wide course of a storm, and the statistics that derive from it.
class StormHistory {
 public:
  // After each sample period.
  void add_over_limit_time(int32_t site_count, int64_t duration_ms) {
    over_limit_site_ms_ += site_count * duration_ms;
  }
  // At time 0, after each minute and at the end.
  void add_snapshot(int64_t time_ms, const WaterLedger& ledger, const Hydraulics& hydraulics,
                    const Actuators& actuators);

  void add_statistics(PlantStatistics& statistics) const;

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive) {
    archive.transfer(self.snapshots_);
    archive.transfer(self.over_limit_site_ms_);
  }

 private:
  struct Snapshot {
    int64_t time_ms;
    int64_t storage_ml;
    int64_t treated_ml;
    int64_t river_spill_ml;
    int64_t last_rain_ms;
    int64_t holding_actuator_count;
  };

  int64_t compute_drain_down_ms(int64_t peak_storage_ml) const;
  int64_t compute_dry_weather_overflow_ml() const;
  void add_idle_treatment(PlantStatistics& statistics) const;

  std::vector<Snapshot> snapshots_;
  int64_t over_limit_site_ms_ = 0;
};

}  // namespace stormmesh
