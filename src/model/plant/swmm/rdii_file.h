// EPA SWMM's binary RDII interface file.
#pragma once

#include <string>

#include "model/city/model.h"
#include "model/plant/rain_record.h"

namespace stormmesh::swmm {

// Returns a file that was saved without the conduit gates of `model`, with the node indices that SWMM assigns
// in `model`. Any other `content` is returned unchanged, for SWMM to read or refuse.
std::string renumber_rdii_nodes(std::string content, const Model& model);

// The steps of the model's run in which a binary or text file gives any node a flow.
std::vector<RainInterval> read_wet_rdii_steps(const std::filesystem::path& path, const ModelOptions& options);

}  // namespace stormmesh::swmm
