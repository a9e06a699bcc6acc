#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/plant/actuators.h"
#include "model/plant/hydraulics.h"
#include "model/plant/plant_statistics.h"
#include "model/plant/wet_record.h"

namespace stormmesh {

// The statistics of the city-wide water balance over time, in memory that does not grow with the run.
class StormHistory {
 public:
  explicit StormHistory(const Model& model) : rain_(make_wet_record(model)) {}

  // After each sample period.
  void add_over_limit_time(int32_t site_count, int64_t duration_ms) {
    totals_.over_limit_site_ms += site_count * duration_ms;
  }
  // At time 0, after each minute and at the end. Returns the wet-weather inflow since the last call.
  int64_t add_snapshot(int64_t time_ms, const WaterLedger& ledger, const Hydraulics& hydraulics,
                       const Actuators& actuators);

  void add_statistics(PlantStatistics& statistics) const;

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive) {
    archive.transfer(self.totals_);
    archive.transfer(self.recession_);
  }

 private:
  // The time and the treated volume of some of the run's intervals.
  struct TreatmentUse {
    int64_t duration_ms = 0;
    int64_t treated_ml = 0;
  };

  struct TreatmentUses {
    TreatmentUse while_holding;
    TreatmentUse otherwise;
  };

  struct Totals {
    int64_t time_ms = 0;  // These two are of the last snapshot.
    WaterLedger ledger;
    int64_t over_limit_site_ms = 0;
    int64_t min_storage_ml = INT64_MAX;
    int64_t peak_storage_ml = 0;
    int64_t dry_weather_overflow_ml = 0;
    double treatment_capacity_ml_per_ms = 0;  // The highest rate so far.
    TreatmentUses uses;
    TreatmentUses uses_until_last_spill;
  };

  struct StorageLevel {
    int64_t storage_ml;
    int64_t last_time_ms;
  };

  void record_storage(int64_t time_ms, int64_t storage_ml);
  int64_t compute_drain_down_ms() const;

  std::optional<RainRecord> rain_;
  Totals totals_;
  // When the storage was last at or above each of a bounded number of levels; descending in storage.
  std::vector<StorageLevel> recession_;
};

}  // namespace stormmesh
