#pragma once

#include "city/city.h"
#include "historian/catalogue.h"

namespace stormmesh {

Catalogue make_catalogue(const City& city);

}  // namespace stormmesh
