// Whether the rain lets a site hold water. Empty pipes damp a cloudburst and full ones do not, so the site
// must be empty when one arrives. Rain gauges show it minutes before any level does; the runoff is the second
// line, for a cell that no working gauge sees. docs/rain-permits.md explains it.
#pragma once

#include <cstdint>

#include "core/controller/control/reach_estimator.h"
#include "core/controller/event_log/event_log.h"
#include "core/controller/exchange.h"

namespace stormmesh {

class RainPermit {
 public:
  // Before the first decision of a boot: takes a revocation, and whether it has rained, from the last record.
  void restore_state(const EventLog& log, const Sample& sample);
  // Before each decision.
  void update_state(const SiteConfig& config, int64_t time_ms, const ReachState& state, const MeshView& view);
  // In place of update_state while the mesh rests.
  void rest(int64_t time_ms);
  PermitState get_state() const { return state_; }
  // After each decision: appends a change of the state, or of the end of a revocation. The caller commits.
  void log_state(EventLog& log);

 private:
  void estimate_load(const SiteConfig& config, const ReachState& state, const BranchFlows& upstream,
                     float elapsed_s);
  void revoke(PermitState cause, int64_t until_ms);

  int64_t updated_at_ms_ = kNeverMs;
  int64_t revoked_until_ms_ = kNeverMs;
  int64_t logged_until_ms_ = kNeverMs;
  int64_t expires_at_ms_ = kNeverMs;
  int64_t wet_until_ms_ = kNeverMs;
  int64_t waking_end_ms_ = kNeverMs;  // Of the wait for the maps after a rest.
  float load_ = 0;  // The runoff into the site's subtree, as a part of ReachConfig::flood_flow_m3s.
  bool has_evidence_ = false;  // Since the boot.
  bool is_wet_ = false;        // By the last evidence that could tell.
  PermitState revocation_ = PermitState::kRevokedByRain;
  PermitState state_ = PermitState::kNotNeeded;
  PermitState logged_state_ = PermitState::kNotNeeded;
};

}  // namespace stormmesh
