#pragma once

#include <cstdint>
#include <vector>

#include "model/city/model.h"
#include "model/plant/native/intakes.h"
#include "model/plant/native/layout.h"
#include "model/plant/native/sections.h"
#include "model/plant/native/soil.h"
#include "model/plant/native/stores.h"
#include "model/plant/native/weather.h"

namespace stormmesh::native {

// Evaporation and seepage from storage nodes and conduits.
class Losses {
 public:
  Losses(const Model& model, const Sections& sections, const Layout& layout, const Stores& stores);

  // Adds the withdrawals of one forcing interval to `intakes`.
  void begin_interval(const Weather& weather, Intakes& intakes);

  // Appends the volumes on which the rate of Green-Ampt seepage depends.
  void append_soil_volumes(std::vector<double>& volumes_m3) const;

  void transfer_state(auto& archive) { archive.transfer(soils_); }

 private:
  // The half of a conduit at one store.
  struct ConduitHalf {
    uint32_t store;
    const SectionGeometry* geometry;
    double offset_m;
    double length_m;
    double seepage_mps;
  };

  const Model& model_;
  const Layout& layout_;
  const Stores& stores_;
  std::vector<uint32_t> basin_nodes_;
  std::vector<Soil> soils_;  // For each basin.
  std::vector<ConduitHalf> conduit_halves_;
};

}  // namespace stormmesh::native
