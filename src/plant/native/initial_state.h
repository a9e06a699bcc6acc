#pragma once

#include "city/city.h"
#include "plant/native/layout.h"
#include "plant/native/sections.h"
#include "plant/native/stores.h"
#include "plant/native/transfers.h"

namespace stormmesh::native {

// Sets the model's initial flows and depths. As in SWMM, a junction without an initial depth takes the mean
// normal depth of its links.
void set_initial_state(const City& city, const Sections& sections, const Layout& layout, Stores& stores,
                       Transfers& transfers);

}  // namespace stormmesh::native
