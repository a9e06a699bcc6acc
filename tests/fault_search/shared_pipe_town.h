// A town that the generator never makes: gated tanks that join at manholes without a site, in pipes that pass
// less than the treatment plant takes.
#pragma once

#include <cstdint>
#include <string_view>

#include "model/city/city.h"

namespace stormmesh::test {

inline constexpr std::string_view kSharedPipeFamily = "shared-pipes";

// Its rain fills the tanks in the first half of a run, and they drain in the second.
CityTexts generate_shared_pipe_town(uint64_t seed);

}  // namespace stormmesh::test
