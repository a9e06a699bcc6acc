// network.bin: the names, classes and geometry of the model that was last applied. The scenario's own files
// may have been edited or moved since.
#pragma once

#include <filesystem>

#include "model/city/city.h"

namespace stormmesh {

void save_network(const std::filesystem::path& path, const City& city);

// The result has only nodes, links, discharge classes and treatment nodes, without their hydraulics. Throws
// InputError if the file is damaged or has another format version.
City load_network(const std::filesystem::path& path);

}  // namespace stormmesh
