#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "city/model.h"
#include "plant/native/layout.h"
#include "plant/native/runoff.h"
#include "plant/native/slice.h"
#include "plant/native/stores.h"

namespace stormmesh::native {

// The water that enters the stores from the side: runoff, dry-weather flow and external inflows. A negative
// inflow is a withdrawal, which takes no more than the store holds.
class Inflows {
 public:
  Inflows(const Model& model, const Layout& layout, Stores& stores);

  // Sets the rates that hold through the forcing interval from `time_ms`.
  void begin_interval(int64_t time_ms, Runoff& runoff);
  void add_withdrawal(uint32_t store, float flow_m3s);

  // The serial part of a step: time series and withdrawals, and the count of what add_steady() will add.
  void begin_step(int64_t time_ms, int64_t step_ms);
  void add_steady(Slice slice);

  // O(time series).
  float get_inflow_m3s(uint32_t store) const;
  int64_t get_added_ml() const { return totals_.added_ml; }
  int64_t get_withdrawn_ml() const { return totals_.withdrawn_ml; }
  void reset_totals() { totals_ = {}; }

  void transfer_state(auto& archive) {
    archive.transfer(rates_m3s_);
    archive.transfer(remainders_ml_);
    archive.transfer(step_volumes_ml_);
    archive.transfer(rounding_);
    archive.transfer(withdrawals_);
    archive.transfer(series_flows_m3s_);
    archive.transfer(totals_);
  }

 private:
  struct Withdrawal {
    uint32_t store;
    float flow_m3s;
  };

  struct SeriesInflow {
    uint32_t store;
    const Curve* series;
    double scale;
  };

  struct Rounding {
    int64_t step_ms = 0;  // That step_volumes_ml_ is rounded for; 0 after the rates change.
    int64_t sum_ml = 0;
  };

  struct Totals {
    int64_t added_ml = 0;
    int64_t withdrawn_ml = 0;
  };

  void update_patterned_rates(int64_t time_ms);
  void round_step_volumes(int64_t step_ms);
  void exchange(uint32_t store, int64_t volume_ml);

  const Model& model_;
  const Layout& layout_;
  Stores& stores_;
  std::vector<SeriesInflow> series_inflows_;
  std::vector<float> series_flows_m3s_;
  // Dry-weather flow and baselines change only on the hour.
  std::vector<float> patterned_rates_m3s_;
  int64_t patterned_hour_ = INT64_MIN;
  std::vector<float> rates_m3s_;
  std::vector<float> remainders_ml_;  // Carried over, so that a flow under 1 ml a step is not lost.
  AlignedVector<int64_t> step_volumes_ml_;
  Rounding rounding_;
  std::vector<Withdrawal> withdrawals_;
  Totals totals_;
};

}  // namespace stormmesh::native
