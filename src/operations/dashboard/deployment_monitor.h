// Detects the changes that `apply` makes to a deployment's directory.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "operations/dashboard/watch_source.h"
#include "platform/drivers/diagnostics.h"

namespace stormmesh {

// Not thread-safe.
class DeploymentMonitor {
 public:
  using SourceHandler = std::function<void(std::unique_ptr<WatchSource>)>;

  // Calls `replace_source` with the first source. Throws InputError unless `directory` holds a deployment.
  DeploymentMonitor(std::filesystem::path directory, SourceHandler replace_source);

  // Calls `replace_source` again if the city has changed. It logs a failure, and limits its own rate.
  void check_directory();

 private:
  void reload_changed_files();

  std::filesystem::path directory_;
  SourceHandler replace_source_;
  std::chrono::steady_clock::time_point next_check_time_;
  std::vector<std::filesystem::file_time_type> write_times_;
  std::optional<size_t> city_hash_;
  FaultLog reload_faults_{"deployment directory"};
};

}  // namespace stormmesh
