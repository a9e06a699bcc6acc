#include "model/plant/hydraulics_factory.h"

#include <algorithm>

#include "model/plant/native/native_hydraulics.h"
#include "model/plant/swmm/swmm_hydraulics.h"
#include "model/plant/swmm/swmm_input.h"

namespace stormmesh {

std::unique_ptr<Hydraulics> make_hydraulics(const City& city, PlantBackend backend, PlantUse use) {
  if (backend == PlantBackend::kNative) {
    return make_native_hydraulics(city);
  }
  // The plant holds a stuck or latched actuator in position by driving it.
  const bool drives_links = use == PlantUse::kControlled || !city.scenario.operator_events.empty() ||
                            std::ranges::any_of(city.scenario.faults, holds_actuators, &Fault::kind);
  return make_swmm_hydraulics(city,
                              drives_links ? swmm::list_controllable_links(city) : std::vector<uint32_t>());
}

}  // namespace stormmesh
