#pragma once

#include <cstdint>

#include "model/city/city.h"
#include "model/plant/native/sections.h"

namespace stormmesh::native {

// The longest step, from 2.5 s down to 50 ms, at which keeping the network stable changes it little.
// Every step is stable: a few short conduits take on inertia and storage, and do not shorten it.
int64_t choose_step_ms(const City& city, const Sections& sections);

}  // namespace stormmesh::native
