#include "operations/deployment/storage_file.h"

#include <fmt/format.h>

#include "platform/support/text_file.h"

namespace stormmesh {

// NOLINTBEGIN(readability-identifier-naming, modernize-avoid-c-arrays)
NLOHMANN_JSON_SERIALIZE_ENUM(StorageClass, {{StorageClass::kNever, "never"},
                                            {StorageClass::kAlways, "always"},
                                            {StorageClass::kUnderPermit, "under_permit"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SiteStorage, site, storage_class, reason, volume_m3, lacks_permit,
                                   revoking_mm_per_h, gauges)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoragePlan, sites, gauge_gains)
// NOLINTEND(readability-identifier-naming, modernize-avoid-c-arrays)

namespace {

using nlohmann::json;

constexpr int kStorageFormatVersion = 1;
constexpr size_t kMaxStorageBytes = size_t{1} << 28;

}  // namespace

std::string format_storage_plan(const StoragePlan& plan) {
  json document = plan;
  document["format_version"] = kStorageFormatVersion;
  return document.dump(-1, ' ', false, json::error_handler_t::replace) + "\n";
}

void save_storage_plan(const std::filesystem::path& directory, const StoragePlan& plan) {
  write_text_file(directory / kStorageFileName, format_storage_plan(plan));
}

nlohmann::ordered_json describe_storage_file(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kStorageFileName;
  if (!exists(path)) {
    return json::object();
  }
  try {
    const json document = json::parse(read_text_file(path, kMaxStorageBytes));
    if (document.at("format_version") != kStorageFormatVersion) {
      throw std::runtime_error(fmt::format("format_version is not {}", kStorageFormatVersion));
    }
    return json{{"storage", document.get<StoragePlan>()}};
  } catch (const std::exception& error) {
    return {{"storage_error", fmt::format("This page cannot say which sites store water. {}: {}",
                                          path.string(), error.what())}};
  }
}

}  // namespace stormmesh
