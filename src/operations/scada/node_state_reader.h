// Reads the historian's store for the bridge.
#pragma once

#include <filesystem>
#include <future>
#include <memory>
#include <optional>

#include "operations/dashboard/deployment_monitor.h"
#include "operations/dashboard/live_state_reader.h"
#include "operations/scada/node_state.h"

namespace stormmesh::scada {

int64_t read_unix_ms();

class NodeStateReader {
 public:
  explicit NodeStateReader(std::unique_ptr<WatchSource> source);
  // Follows the changes by `apply`. Throws InputError unless `deployment_directory` holds a deployment.
  explicit NodeStateReader(const std::filesystem::path& deployment_directory);

  // Returns within kStallTimeoutS. A read of the store that takes longer continues, and all values are stale
  // until it ends.
  NodeState read_state();

 private:
  void replace_source(std::unique_ptr<WatchSource> source);

  std::unique_ptr<WatchSource> source_;
  std::optional<LiveStateReader> reader_;
  LiveState state_;  // While the store cannot be read, the last one with the phase kWaiting.
  TimeConverter times_;
  FaultLog historian_faults_{"historian"};
  std::optional<DeploymentMonitor> monitor_;
  std::future<LiveState> pending_state_;  // Uses `reader_`.
};

}  // namespace stormmesh::scada
