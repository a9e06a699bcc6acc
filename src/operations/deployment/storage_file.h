// storage.json: a StoragePlan as it was commissioned, in the directory of a run or of a deployment. The pages
// read it, because the scenario may have changed since, and another release may commission it differently.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "model/commissioning/storage_classes.h"

namespace stormmesh {

inline constexpr const char* kStorageFileName = "storage.json";

std::string format_storage_plan(const StoragePlan& plan);
// Does not sync the file.
void save_storage_plan(const std::filesystem::path& directory, const StoragePlan& plan);

// `StorageFile` in web/src/data.ts. A file that cannot be read must not cost the rest of a page, so this
// returns the error.
nlohmann::ordered_json describe_storage_file(const std::filesystem::path& directory);

}  // namespace stormmesh
