// What SCADA sees of a LiveState. docs/scada.md lists the metrics.
#pragma once

#include <cstdint>

#include "operations/dashboard/live_state.h"
#include "operations/scada/edge_node.h"

namespace stormmesh::scada {

// Converts times of the historian's clock to this machine's UTC. The two clocks need not agree.
class TimeConverter {
 public:
  // `state` was read at `unix_ms`.
  void synchronise_clocks(const LiveState& state, int64_t unix_ms);
  int64_t convert_to_unix_ms(int64_t time_ms) const;

 private:
  int64_t origin_unix_ms_ = 0;
  double clock_speed_ = 1;
};

// `state` has a status for each site of `city`, in every phase.
NodeState make_node_state(const LiveState& state, const City& city, const TimeConverter& times);

}  // namespace stormmesh::scada
