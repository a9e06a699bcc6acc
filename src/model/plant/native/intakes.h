#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/plant/native/lateral_inflows.h"
#include "model/plant/native/layout.h"
#include "model/plant/native/slice.h"
#include "model/plant/native/stores.h"

namespace stormmesh::native {

// Adds the lateral inflows to the stores in whole millilitres, and counts them (P3). A negative inflow is a
// withdrawal, which takes no more than the store holds.
class Intakes {
 public:
  Intakes(const LateralInflows& inflows, const Layout& layout, Stores& stores);

  // Follows LateralInflows::begin_interval(), and ends the previous interval's withdrawals.
  void begin_interval();
  void add_withdrawal(uint32_t store, float flow_m3s) { withdrawals_.push_back({store, flow_m3s}); }

  // Applies the time series and the withdrawals. Returns the step's steady inflows by store, which it has
  // counted and which the caller must add.
  [[nodiscard]] std::span<const int64_t> begin_step(int64_t time_ms, int64_t step_ms,
                                                    const SliceRunner& runner);

  int64_t get_added_ml() const { return totals_.added_ml; }
  int64_t get_withdrawn_ml() const { return totals_.withdrawn_ml; }
  void reset_totals() { totals_ = {}; }

  void transfer_state(auto& archive) {
    archive.transfer(remainders_ml_);
    archive.transfer(step_volumes_ml_);
    archive.transfer(rounding_);
    archive.transfer(withdrawals_);
    archive.transfer(totals_);
  }

 private:
  struct Withdrawal {
    uint32_t store;
    float flow_m3s;
  };

  struct Rounding {
    int64_t step_ms = 0;  // That step_volumes_ml_ is rounded for; 0 after the flows change.
    int64_t sum_ml = 0;
  };

  struct Totals {
    int64_t added_ml = 0;
    int64_t withdrawn_ml = 0;
  };

  // Returns their sum.
  int64_t round_step_volumes(Slice slice, float ml_per_m3s);

  const LateralInflows& inflows_;
  const Layout& layout_;
  Stores& stores_;
  AlignedVector<float> remainders_ml_;  // Carried over, so that a flow under 1 ml a step is not lost.
  AlignedVector<int64_t> step_volumes_ml_;
  Rounding rounding_;
  std::vector<Withdrawal> withdrawals_;
  Totals totals_;
};

}  // namespace stormmesh::native
