#pragma once

#include "model/city/city.h"
#include "services/historian/store/catalogue.h"

namespace stormmesh {

Catalogue make_catalogue(const City& city);

}  // namespace stormmesh
