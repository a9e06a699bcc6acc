#pragma once

#include <cstdint>

#include "model/city/city.h"
#include "model/plant/native/sections.h"

namespace stormmesh::native {

// The longest step, from 2.5 s down to 50 ms, at which keeping the network stable changes it little.
// Every step is stable: a few short conduits take on inertia and storage, and do not shorten it.
int64_t choose_step_ms(const City& city, const Sections& sections);
// For the shallow flow of dry weather: a multiple of `step_ms`. Both divide Hydraulics::kStepMs.
int64_t choose_dry_step_ms(int64_t step_ms);

}  // namespace stormmesh::native
