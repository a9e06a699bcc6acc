#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "model/city/model.h"
#include "model/plant/native/kernels/kernels.h"
#include "model/plant/native/slice.h"
#include "model/plant/native/soil.h"
#include "model/plant/native/weather.h"

namespace stormmesh::native {

// What one subcatchment's surfaces exchange with its snow, LID units and aquifer in one forcing interval.
struct LandExchange {
  // Inputs of Runoff::drain_surfaces().
  float impervious_gain_m = 0;  // These two are added to the rain: melt, less the snow that stays.
  float pervious_gain_m = 0;
  float pervious_runon_m = 0;
  float max_infiltration_m = std::numeric_limits<float>::infinity();
  // Its outputs.
  float runon_m = 0;
  float infiltration_m = 0;  // Over the pervious area, as is evaporation_m.
  float evaporation_m = 0;
  float impervious_outflow_m3 = 0;
  float pervious_outflow_m3 = 0;
  // From the LID units to the aquifer.
  float lid_infiltration_m3 = 0;
  float lid_evaporation_m3 = 0;
};

// Rain on the subcatchments, less evaporation and infiltration, drains through nonlinear reservoirs.
// Water that one surface passes to another arrives in the next forcing interval.
class Runoff {
 public:
  Runoff(const Model& model, const Kernels& kernels);

  // Applies the monthly factors of roughness, depression storage and conductivity.
  void select_month(const CalendarTime& time);
  // Runs the slice's subcatchments through one forcing interval.
  void drain_surfaces(Slice slice, const Weather& weather);
  // After every slice has drained, adds the interval's mean runoff to `inflows_m3s`, by node.
  void deliver(std::span<float> inflows_m3s);
  // Whether the slices can run through many intervals without each other.
  bool has_independent_catchments() const {
    return exchanges_.empty() && std::ranges::all_of(outlets_, [](const Outlet& outlet) {
             return outlet.subcatchment == kNoIndex;
           });
  }
  // By subcatchment; empty if the model has no snow, LID units or aquifers.
  std::span<LandExchange> get_exchanges() { return exchanges_; }
  // Precedes deliver().
  void add_outflow(uint32_t subcatchment, float volume_m3) {
    outflows_m3_[subcatchment] = std::max(outflows_m3_[subcatchment] + volume_m3, 0.0F);
  }
  void add_runon(uint32_t subcatchment, float volume_m3) { runons_m3_[subcatchment] += volume_m3; }

  void transfer_state(auto& archive) {
    archive.transfer(subareas_);
    archive.transfer(soils_);
    archive.transfer(runons_m3_);
    archive.transfer(exchanges_);
    archive.transfer(month_index_);
  }

 private:
  enum Subarea : uint8_t { kBareImpervious, kImpervious, kPervious, kSubareaCount };

  using LaneValues = std::array<float, kLaneCount>;

  // The constants of kLaneCount subcatchments, as arrays that the compiler turns into vector code.
  struct alignas(64) Group {
    std::array<uint32_t, kLaneCount> gauges;  // kNoIndex for none.
    LaneValues per_areas;
    std::array<LaneValues, kSubareaCount>
        outlet_areas_m2;  // Each area, less the part that is routed internally.
    // The depth of run-on for each depth of runoff from a sub-area. kPervious drains to kImpervious.
    std::array<LaneValues, kSubareaCount> routing_ratios;
  };

  struct Outlet {
    uint32_t node;  // kNoIndex where the water goes to `subcatchment`.
    uint32_t subcatchment;
  };

  void add_catchment(const Subcatchment& subcatchment);
  void supply_water(size_t group_index, const Weather& weather);
  void sum_outflows(size_t group_index);

  const Model& model_;
  const Kernels& kernels_;
  unsigned month_index_ = kNoIndex;
  std::vector<LandExchange> exchanges_;
  std::vector<Group> groups_;
  std::vector<SubareaBlock> subareas_;  // kSubareaCount for each group.
  std::vector<Outlet> outlets_;
  std::vector<Soil> soils_;
  std::vector<float> runons_m3_;  // These two are padded to whole groups.
  std::vector<float> outflows_m3_;
};

}  // namespace stormmesh::native
