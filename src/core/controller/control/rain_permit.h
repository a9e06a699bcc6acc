// Whether the rain lets a site hold water. Empty pipes damp a cloudburst and full ones do not, so the site
// must be empty when one arrives. Rain gauges show it minutes before any level does; the runoff is the second
// line, for a cell that no working gauge sees. docs/rain-permits.md explains it.
#pragma once

#include <cstdint>

#include "core/controller/control/reach_estimator.h"
#include "core/controller/exchange.h"

namespace stormmesh {

class RainPermit {
 public:
  // Before each decision.
  void update_state(const SiteConfig& config, int64_t time_ms, const ReachState& state, const MeshView& view);
  PermitState get_state() const { return state_; }

 private:
  void estimate_load(const SiteConfig& config, const ReachState& state, const BranchFlows& upstream,
                     float elapsed_s);
  void revoke(PermitState cause, int64_t until_ms);

  int64_t updated_at_ms_ = kNeverMs;
  int64_t revoked_until_ms_ = kNeverMs;
  int64_t expires_at_ms_ = kNeverMs;
  float load_ = 0;  // The runoff into the site's subtree, as a part of ReachConfig::flood_flow_m3s.
  RainLevel last_level_ = kUnknownRain;  // Of the last evidence since the boot.
  PermitState revocation_ = PermitState::kRevokedByRain;
  PermitState state_ = PermitState::kNotNeeded;
};

}  // namespace stormmesh
