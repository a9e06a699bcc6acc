// What has reached the historian at one instant, and how far it can be trusted.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/city/city.h"
#include "operations/dashboard/heartbeat_monitor.h"
#include "operations/dashboard/recent_rain.h"
#include "operations/page/site_mode.h"
#include "services/historian/historian_reader.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {

enum class RunPhase : uint8_t {
  kWaiting,     // The historian's database cannot be read: not yet, or not now.
  kCatchingUp,  // A site that may be reachable has not caught up; see CatchUpStage.
  kRunning,
  kStalled,  // The historian or the launcher has stopped.
  kEnded,
};

const char* get_phase_name(RunPhase phase);

// A node's total, unless it is known to be 0.
struct LoggedSpill {
  SiteIndex site = 0;
  uint32_t node = 0;
  int64_t total_ml = 0;
  bool is_spilling = false;
  bool has_unknown_volume = false;  // Its meter has had a fault or is silent, so `total_ml` is a lower bound.
  int64_t retracted_ml = 0;
  // These four are those of SpillTotal.
  int64_t suspect_ml = 0;
  int64_t level_spill_ms = 0;
  int64_t level_spill_count = 0;
  bool is_provisional = false;
};

struct LiveState {
  RunPhase phase = RunPhase::kWaiting;
  int64_t time_ms = 0;     // It stops with the historian.
  int64_t stalled_ms = 0;  // How far the present is past `time_ms`.
  double clock_speed = 0;  // As in LiveClock; 0 once a run has ended.
  std::string problem;     // What has failed, and what to do.
  // The rest is empty in kWaiting.
  std::vector<SiteStatus> statuses;
  std::vector<LoggedSpill> spills;         // One for each node.
  std::vector<LoggedSpill> former_floods;  // Of the nodes that have since become river outfalls.
  std::vector<uint32_t>
      nodes_without_counter;  // The total may be behind, or is the 0 of an outfall that nothing meters.
  std::vector<uint32_t> silent_outfalls;  // River nodes where a spill now might not be reported.
  std::vector<uint32_t> former_outfalls;  // The old names of renamed ones. Only their totals remain.
  std::vector<RecentRain> rain_gauges;
  std::vector<StoredRecord> permits;           // The caller of read_live_state adds these; see PermitReader.
  std::vector<StoredOrder> orders;             // See HistorianReader::read_current_orders.
  std::map<OrderState, int64_t> order_counts;  // Of all orders.
  std::vector<ActiveOrderStatus> active_orders;
  std::vector<AlarmAction> alarm_actions;
  std::vector<StoreAlarm> store_alarms;        // Active and cleared.
  std::vector<std::string> silent_historians;  // The names behind `historian_down`.
};

// `clock` is empty once the run has ended, and `liveness` then does not count.
LiveState read_live_state(const HistorianReader& reader, const City& city,
                          const std::optional<LiveClock>& clock, const Liveness& liveness,
                          bool is_deployment);

}  // namespace stormmesh
