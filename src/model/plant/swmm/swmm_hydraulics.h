#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "model/city/city.h"
#include "model/plant/hydraulics.h"

namespace stormmesh {

// Beyond this continuity error, of either sign, a run's volumes are unreliable.
inline constexpr double kMaxContinuityErrorPercent = 2;

// EPA SWMM as the plant; docs/swmm.md lists its limits. Only `drivable_links` may be driven. `city`
// must outlive the result, of which a process can have one at a time. Loads the library named by
// STORMMESH_SWMM_LIBRARY, and throws InputError if that fails or SWMM rejects the model.
std::unique_ptr<Hydraulics> make_swmm_hydraulics(const City& city, std::vector<uint32_t> drivable_links);

}  // namespace stormmesh
