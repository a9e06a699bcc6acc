#pragma once

#include <cstdint>
#include <vector>

#include "model/city/city.h"
#include "model/plant/hydraulics.h"
#include "model/plant/storm_periods.h"
#include "platform/support/serialiser.h"

namespace stormmesh {

// The street water of one node in one storm.
struct NodeFlood {
  int64_t node = 0;
  int64_t flood_ml = 0;
  int64_t peak_pond_ml = 0;

  bool operator==(const NodeFlood&) const = default;
};

// Of one StormPeriod.
struct StormTotals {
  int64_t start_ms = 0;
  int64_t inflow_ml = 0;  // Until StormPeriod::inflow_end_ms.
  int64_t river_spill_ml = 0;
  std::vector<NodeFlood> floods;

  bool operator==(const StormTotals&) const = default;
  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.start_ms, self.inflow_ml, self.river_spill_ml, self.floods);
  }
};

// The true inflow, spill and flooding of each storm of a run, by which a verdict judges harm.
class StormMeter {
 public:
  struct State {
    std::vector<StormTotals> storms;  // The last has not ended, and lacks its floods.
    int64_t time_ms = 0;              // These two are of the last ledger.
    WaterLedger ledger;
    bool has_missed_ledger = false;
    std::vector<int64_t> start_outflows_ml;  // By node, at the start of the last storm.
    std::vector<float> peak_depths_m;        // By index in `pond_nodes_`, since then.

    static void transfer_fields(auto& archive, auto& self) {
      transfer_values(archive, self.storms, self.time_ms, self.ledger, self.has_missed_ledger,
                      self.start_outflows_ml, self.peak_depths_m);
    }
  };

  // Both must outlive this object.
  StormMeter(const City& city, const Hydraulics& hydraulics);

  // After each sample period.
  void record_period();
  // At time 0, after each minute and at the end.
  void record_ledger(int64_t time_ms, const WaterLedger& ledger);

  // Up to the last ledger. Empty if the run resumed from a checkpoint that has no State.
  std::vector<StormTotals> list_storms() const;

  const State& get_state() const { return state_; }
  // Throws std::runtime_error if `state` is of another city.
  void set_state(State state);

 private:
  std::vector<NodeFlood> list_current_floods() const;

  const City& city_;
  const Hydraulics& hydraulics_;
  std::vector<StormPeriod> periods_;
  std::vector<uint32_t> pond_nodes_;  // Ascending.
  State state_;
};

}  // namespace stormmesh
