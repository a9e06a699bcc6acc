#pragma once

#include <span>

#include "analysis/page/page.h"
#include "analysis/report/spills.h"

namespace stormmesh {

// `SpillData` in web/src/data.ts.
PageJson describe_spills(std::span<const OutfallSpills> outfalls);

}  // namespace stormmesh
