#pragma once

#include "analysis/page/page.h"
#include "city/city.h"

namespace stormmesh {

// The nodes, links and sites that a page draws: `Network` in web/src/data.ts.
PageJson describe_network(const City& city);

}  // namespace stormmesh
