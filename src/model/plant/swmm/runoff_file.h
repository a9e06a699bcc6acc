// EPA SWMM's binary runoff interface file.
#pragma once

#include <filesystem>

namespace stormmesh::swmm {

// Copies the steps up to `end_s`, and adds steps without runoff beyond `duration_s`.
void copy_runoff_until(const std::filesystem::path& source_path, const std::filesystem::path& target_path,
                       double end_s, double duration_s);

}  // namespace stormmesh::swmm
