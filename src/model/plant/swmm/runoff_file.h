// EPA SWMM's binary runoff interface file.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "model/plant/rain_record.h"

namespace stormmesh::swmm {

// Copies the steps up to `end_s`, and adds steps without runoff beyond `duration_s`.
void copy_runoff_until(const std::filesystem::path& source_path, const std::filesystem::path& target_path,
                       double end_s, double duration_s);

// The steps in which a subcatchment has rain, or their runoff rises, within a run of `duration_s`. Returns
// nothing for a file of another kind.
std::optional<std::vector<RainInterval>> read_wet_runoff_steps(const std::filesystem::path& path,
                                                               double duration_s);

}  // namespace stormmesh::swmm
