// The state of the plant on either side of a cut, and whether the two agree.
#pragma once

#include <cmath>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "model/city/model.h"
#include "model/plant/hydraulics.h"

namespace stormmesh {

// The volumes are in litres, in the order of Hydraulics::list_stored_volumes_m3().
struct CutState {
  int64_t storage_ml = 0;
  std::vector<int64_t> volumes_l;
  std::vector<float> settings;  // Of the pumps, and of the links that the model's rules move.

  // Only a segment's final state has these.
  std::vector<int64_t> ranges_l;  // From the least volume in the segment to the greatest.
  // By how much each volume may differ with the phase of a cycle that it had in the dry hours before the cut.
  // No further run would remove that difference.
  std::vector<int64_t> cycle_volumes_l;
  std::vector<float> setting_tolerances;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CutState, storage_ml, volumes_l, settings, ranges_l, cycle_volumes_l,
                                   setting_tolerances)

struct CutTolerance {
  double fraction = 0;
  double pump_phase_ml = 0;
};

// Pumps cycle for ever, so the storage of two runs differs by the phase of each wet well. The phases are
// independent: this is the root of the sum of the squares of the wells' cycle volumes.
double compute_pump_phase_ml(const Model& model);

// Each volume may differ by its cycle, plus the tolerance's fraction of its own range. The network's storage
// may differ by the pumps' phase, plus that fraction of `inflow_ml`.
bool are_states_close(const CutState& final_state, const CutState& initial_state, int64_t inflow_ml,
                      CutTolerance tolerance);

// Observes one segment's run.
class CutStateMonitor {
 public:
  // Both must outlive this object, and `hydraulics` is at time 0.
  CutStateMonitor(const Model& model, const Hydraulics& hydraulics);

  // After each sample period.
  void record_period(int64_t end_ms);
  CutState read_state() const;
  CutState read_final_state() const;

 private:
  struct Extent {
    double min_m3 = HUGE_VAL;
    double max_m3 = -HUGE_VAL;
    double rise_m3 = 0;  // The largest, as is the fall.
    double fall_m3 = 0;
  };

  struct SettingHistory {
    std::optional<float> setting;
    int change_count = 0;
  };

  void record_volumes(std::vector<Extent>& extents) const;

  const Model& model_;
  const Hydraulics& hydraulics_;
  std::vector<Extent> extents_;
  // These two are of the last kSegmentWarmupMs, which are dry.
  std::vector<Extent> dry_extents_;
  std::map<uint32_t, SettingHistory> histories_;  // By link.
};

}  // namespace stormmesh
