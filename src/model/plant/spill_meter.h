#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "core/protocol/spill_counter.h"
#include "model/city/city.h"
#include "model/plant/hydraulics.h"
#include "model/plant/plant_statistics.h"
#include "model/plant/state_layout.h"

namespace stormmesh {

// A spill event lasts until its outfall has been dry for this long.
inline constexpr int64_t kSpillEventGapMs = 12 * 3'600'000;

// The true spill of each river outfall by calendar year, under any policy.
class SpillMeter {
 public:
  struct OutfallYear {
    int32_t year = 0;
    uint32_t node = 0;
    int64_t volume_ml = 0;
    int64_t duration_ms = 0;
    int64_t count_12_24 = 0;
  };

  struct CityYear {
    int64_t year = 0;
    int64_t end_ms = 0;
    int64_t wet_weather_inflow_ml = 0;
    int64_t spill_ml = 0;  // To rivers and streets.
  };

  struct Discharge {
    int32_t year = 0;
    uint32_t node = 0;
    int64_t start_ms = 0;
    int64_t end_ms = 0;
    int64_t volume_ml = 0;
  };
  // Receives all spill to the river in parts of at most kFlowPeriodMs, each outfall's in the order of time.
  using DischargeObserver = std::function<void(const Discharge&, bool is_counted)>;

  // `city` must outlive this object.
  explicit SpillMeter(const City& city, DischargeObserver observe_discharge = {});

  // After each advance of `hydraulics`, which covered this interval.
  void record_period(int64_t start_ms, int64_t end_ms, const Hydraulics& hydraulics);
  // Counts in the year of the last period.
  void add_wet_weather_inflow(int64_t volume_ml) { years_[year_index_].wet_weather_inflow_ml += volume_ml; }

  // Every year that the run touches, ascending.
  const std::vector<CityYear>& get_years() const { return years_; }
  // By year and then node, including those without spill.
  std::span<const OutfallYear> get_outfall_years() const { return outfall_years_; }
  void add_statistics(PlantStatistics& statistics) const;

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive, StateLayout layout) {
    archive.transfer(self.outflows_ml_);
    transfer_extended_elements(archive, self.outfalls_, layout, offsetof(Outfall, uncounted_start_ms));
    archive.transfer(self.years_);
    archive.transfer(self.outfall_years_);
    archive.transfer(self.year_index_);
    archive.transfer(self.event_count_);
  }

 private:
  struct Outfall {
    SpillCounter counter;
    int64_t last_discharge_ms = kNeverMs;
    int64_t event_volume_ml = 0;
    // The discharge up to `last_discharge_ms` whose mean flow is not known yet; see kFlowPeriodMs.
    int64_t uncounted_start_ms = 0;
    int64_t uncounted_ml = 0;
  };

  void record_discharge(uint32_t outfall_index, int64_t start_ms, int64_t end_ms, int64_t volume_ml);
  void count_discharges(int64_t now_ms);
  void count_discharge(size_t outfall_index);

  const City& city_;
  DischargeObserver observe_discharge_;
  std::vector<uint32_t> outfall_by_node_;  // kNoIndex unless the node spills to a river.
  std::vector<int64_t> outflows_ml_;       // By node, at the end of the last period.
  std::vector<Outfall> outfalls_;
  std::vector<CityYear> years_;
  std::vector<OutfallYear> outfall_years_;
  size_t year_index_ = 0;
  int64_t event_count_ = 0;
};

}  // namespace stormmesh
