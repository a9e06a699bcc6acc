// Replaces a seed's storm by showers between which the mesh rests, so that its faults meet sites that rest,
// wake and fall silent.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "model/city/city.h"

namespace stormmesh::test {

// Steady rain at every gauge ends the run, so that each site has to be awake when its recovery is judged.
CityTexts replace_storm_by_showers(CityTexts texts, uint64_t seed);

// The sites that still rest in that rain.
std::vector<std::string> list_sites_left_at_rest(const City& city, const std::filesystem::path& directory);

}  // namespace stormmesh::test
