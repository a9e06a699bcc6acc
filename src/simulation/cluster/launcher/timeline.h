// DIR/timeline.jsonl: when this machine ended each phase of a run, and its counters along the way. Each line
// is a JSON object. Nothing syncs it, and no run depends on it. docs/cluster.md lists the events.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "platform/support/file.h"
#include "simulation/cluster/launcher/machine.h"
#include "simulation/cluster/launcher/run_plan.h"

namespace stormmesh::cluster {

class Timeline {
 public:
  // Appends to the file, so a resumed run keeps the lines of earlier launchers. `planned_us` is the monotonic
  // time at which the launcher had commissioned the city.
  Timeline(const RunPlan& plan, int64_t planned_us);

  void record_event(std::string_view event);
  // Records when `machine` is ready, and its counters from the start to the end of the storm.
  void observe_machine(const Machine& machine, int64_t now_ms);

 private:
  void record_counters(const Machine& machine, int64_t now_ms);
  void append_line(std::string_view event, int64_t monotonic_us, const nlohmann::json& fields);

  const RunPlan& plan_;
  FileDescriptor file_;  // Invalid if the file could not be opened.
  bool is_ready_ = false;
  int64_t next_counters_ms_ = 0;
};

}  // namespace stormmesh::cluster
