#pragma once

#include <filesystem>
#include <string_view>

#include "city/model.h"

namespace stormmesh {

// Replaces the rain of the model's gauges with that of a rain.csv. The last row holds until the end of the
// model's duration.
void apply_rain_csv(std::string_view text, const std::filesystem::path& path, Model& model);

}  // namespace stormmesh
