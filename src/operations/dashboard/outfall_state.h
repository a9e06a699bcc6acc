// What is known of each node's spill now, for /metrics and the SCADA bridge.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "operations/dashboard/live_state.h"

namespace stormmesh {

// By node. A counter that fell would read as a reset and a 0 as no spill, so one is empty if it has no meter,
// has no reading or may be behind.
std::vector<std::optional<LoggedSpill>> list_counters(const LiveState& state, const City& city);

struct OutfallState {
  uint32_t node = 0;
  SiteIndex site = kNoSite;  // The one that reads its meter or infers its spills from a level.
  std::optional<LoggedSpill> counter;
  std::optional<bool> is_spilling;  // As of the site's last status. Empty if that does not tell.
  bool is_silent = false;           // A spill now might not be reported.
};

// One for each river outfall, in the order of the nodes.
std::vector<OutfallState> list_outfall_states(const LiveState& state, const City& city);

}  // namespace stormmesh
