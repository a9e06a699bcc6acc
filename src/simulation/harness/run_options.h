#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string_view>

#include "core/protocol/replica_frame.h"
#include "model/plant/hydraulics_factory.h"

namespace stormmesh {

class HistorianHost;

// How long the logs may take to reach the historian after the storm, or after a fault that outlasts it.
inline constexpr int64_t kDrainTimeoutMs = 2 * 3'600'000;

// kExternal is a user's own rule, through the Python module.
enum class Policy : uint8_t { kMesh, kLocal, kPassive, kEqualFilling, kExternal };

// The names on the command line and in result files.
std::string_view get_policy_name(Policy policy);
std::string_view get_plant_name(PlantBackend plant);

inline bool has_controllers(Policy policy) { return policy == Policy::kMesh || policy == Policy::kLocal; }

struct RunOptions {
  std::filesystem::path output_directory;
  Policy policy = Policy::kMesh;
  PlantBackend plant = PlantBackend::kNative;
  size_t thread_count = 1;    // Never changes results.
  int32_t series_step_s = 0;  // Of results.out; 0 for none.
  bool is_resumable = false;  // Writes checkpoints, and continues the same run if it was interrupted.
  bool writes_trace = false;
  bool replaces_output = false;  // --force
  // In the simulator, it is called between sample periods, for a test that plays a client.
  std::function<void(int64_t time_ms)> observe_period;
  bool shows_progress = false;
  bool skips_idle_samples = true;  // In the simulator. It never changes results, which a test proves.
  uint32_t replica_block_count = kReplicaBlockCount;  // In the simulator; see HistorianOptions.
  // In the simulator. Each commit is a real transaction and sync, so this is long unless a test is timing
  // one.
  int64_t commit_period_ms = 300'000;
  // In the simulator: a test's historians, in place of the run's own. Such a run is not resumable.
  HistorianHost* historian_host = nullptr;
};

}  // namespace stormmesh
