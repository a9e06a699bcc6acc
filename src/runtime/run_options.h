#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string_view>

namespace stormmesh {

enum class Policy : uint8_t { kMesh, kLocal, kPassive, kEqualFilling };
enum class PlantKind : uint8_t { kNative, kSwmm };

// The names on the command line and in result files.
std::string_view get_policy_name(Policy policy);
std::string_view get_plant_name(PlantKind plant);

inline bool has_controllers(Policy policy) { return policy == Policy::kMesh || policy == Policy::kLocal; }

struct RunOptions {
  std::filesystem::path output_directory;
  Policy policy = Policy::kMesh;
  PlantKind plant = PlantKind::kNative;
  size_t thread_count = 1;  // Never changes results.
  bool writes_trace = false;
  bool replaces_output = false;  // --force
  bool shows_progress = false;
};

}  // namespace stormmesh
