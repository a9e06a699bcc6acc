#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <string_view>

#include "model/city/model.h"

namespace stormmesh {

// The path of a file that a row of `model` names.
inline std::filesystem::path resolve_named_path(const Model& model, std::string_view field) {
  std::string name(field);
  std::ranges::replace(name, '\\', '/');  // Most models are saved on Windows.
  return model.path.parent_path() / name;
}

}  // namespace stormmesh
