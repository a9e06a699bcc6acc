// Reads the LiveState of a WatchSource again and again, for the dashboard and the SCADA bridge.
#pragma once

#include "operations/dashboard/permit_reader.h"
#include "operations/dashboard/store_reader.h"

namespace stormmesh {

// Not thread-safe.
class LiveStateReader {
 public:
  // `source` must outlive this object.
  explicit LiveStateReader(const WatchSource& source) : source_(source), store_reader_(source) {}

  // A store that cannot be read gives the phase kWaiting. While the heartbeat's age is unknown, the call
  // blocks for up to HeartbeatMonitor::get_probe_timeout_s.
  LiveState read_state();

 private:
  const WatchSource& source_;
  PermitReader permit_reader_;
  StoreLocation location_;  // Of the heartbeats that `heartbeat_monitor_` has had.
  HeartbeatMonitor heartbeat_monitor_;
  StoreReader store_reader_;
};

}  // namespace stormmesh
