#include "plant/hydraulics_factory.h"

#include "plant/native/native_hydraulics.h"
#include "plant/swmm/swmm_hydraulics.h"
#include "plant/swmm/swmm_input.h"

namespace stormmesh {

std::unique_ptr<Hydraulics> make_hydraulics(const City& city, PlantBackend backend, PlantUse use) {
  if (backend == PlantBackend::kNative) {
    return make_native_hydraulics(city);
  }
  return make_swmm_hydraulics(
      city, use == PlantUse::kControlled ? swmm::list_controllable_links(city) : std::vector<uint32_t>());
}

}  // namespace stormmesh
