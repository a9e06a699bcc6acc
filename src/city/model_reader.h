#pragma once

#include <filesystem>
#include <string>

#include "city/model.h"

namespace stormmesh {

// Reads an EPA SWMM 5 input file. Throws InputError with the file, line and asset.
Model read_model(const std::filesystem::path& path);

// As read_model, from `text`. `path` appears in messages and locates the files that the model names.
Model parse_model(std::string text, const std::filesystem::path& path = "model.inp");

}  // namespace stormmesh
