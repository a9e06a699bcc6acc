// What has reached the historian at one instant, with the alarms that follow from it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "analysis/page/page.h"
#include "city/city.h"
#include "historian/historian_reader.h"

namespace stormmesh {

enum class RunPhase : uint8_t {
  kWaiting,  // The historian's database cannot be read: not yet, or not now.
  kRunning,
  kEnded,
};

struct LiveState {
  RunPhase phase = RunPhase::kWaiting;
  int64_t time_ms = 0;
  std::string problem;  // Why the phase is kWaiting. The vectors are then empty.
  std::vector<SiteStatus> statuses;
  std::vector<std::vector<int64_t>> spill_totals_ml;
  std::vector<StoredOrder> orders;
};

// `clock_ms` is the time on the cluster's clock, and empty once the run has ended.
LiveState read_live_state(const HistorianReader& reader, std::optional<int64_t> clock_ms);

// The site's own alarms, and those that only the control room can raise: "silent" and "log_backlog".
std::vector<std::string_view> list_alarms(const SiteStatus& status, int64_t time_ms);

// `LiveState` in web/src/data.ts.
PageJson describe_live_state(const LiveState& state, const City& city);

// The Prometheus text format, version 0.0.4.
std::string format_metrics(const LiveState& state, const City& city);

}  // namespace stormmesh
