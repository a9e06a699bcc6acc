#include "plant/hydraulics_factory.h"

#include "plant/native/native_hydraulics.h"
#include "plant/swmm/swmm_hydraulics.h"

namespace stormmesh {

std::unique_ptr<Hydraulics> make_hydraulics(const City& city, PlantBackend backend, PlantUse use) {
  if (backend == PlantBackend::kNative) {
    return make_native_hydraulics(city);
  }
  std::vector<uint32_t> drivable_links;
  for (const Site& site : city.sites) {
    for (const DrivenLink& actuator : site.actuators) {
      if (use == PlantUse::kControlled) {
        drivable_links.push_back(actuator.link);
      }
    }
  }
  return make_swmm_hydraulics(city, std::move(drivable_links));
}

}  // namespace stormmesh
