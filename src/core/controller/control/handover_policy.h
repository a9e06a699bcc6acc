// P1: when a site leaves its actuators to the city's own operation. Without a rain permit it must not be
// full, and without any neighbour it cannot tell whether storing helps. docs/control.md explains it.
#pragma once

#include <cstdint>

#include "core/controller/event_log/event_log.h"
#include "core/controller/exchange.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

struct HandoverConditions {
  bool is_gate_exhausted = false;  // Control would take a gate past its limits on wear.
  bool defers_takeover = false;    // The site may go on controlling, but must not start to.
  PermitState permit = PermitState::kNotNeeded;
};

class HandoverPolicy {
 public:
  // Before the first decision of a boot, if the previous boot had not handed over.
  void record_earlier_control() { may_resume_ = true; }
  // Before the first decision of a boot: takes from `log` how long earlier boots have awaited a grant, and
  // whether only overrides drive the actuators.
  void restore_state(const SiteConfig& config, const EventLog& log, const Sample& sample);
  // In place of update_state while the mesh rests. An actuator that is still driven then is no sign of
  // control.
  void record_rest() { is_handed_over_ = true; }
  // Before each decision.
  void update_state(const SiteConfig& config, const Sample& sample, const MeshView& view,
                    HandoverConditions conditions);
  // After each decision. Past the timeout for downstream state or its permit, the site hands over in place of
  // holding water back, unless it only drains what an earlier storm has left.
  void record_decision(int64_t time_ms, bool is_holding, bool has_low_inflow);
  // Whether its permit lets the site hold more water than it does now.
  bool may_store() const { return has_permit_; }
  // The site has stored more although it may not. It takes over again only once it may.
  void record_refill(int64_t time_ms);
  // The site does not come to rest while there is pressure.
  void record_pressure(int64_t time_ms) { last_pressure_ms_ = time_ms; }
  void hand_over(int64_t time_ms, Duration min_duration);
  // Whether the hardware is to have every actuator.
  bool is_handed_over() const { return is_handed_over_; }
  // Whether it has them only until the site can take over again.
  bool is_interrupted() const { return is_handed_over_ && may_resume_; }

 private:
  int64_t updated_at_ms_ = kNeverMs;
  Duration outage_time_{0};                // Without downstream state, less a part of the time with it.
  int64_t takeover_at_ms_ = kNeverMs;      // The earliest end of a handover.
  int64_t paced_restart_ms_ = kNeverMs;    // As of the last revocation.
  int64_t grant_deadline_ms_ = INT64_MAX;  // For the first grant of this boot.
  int64_t holding_since_ms_ = kNeverMs;
  int64_t last_holding_ms_ = kNeverMs;
  int64_t last_pressure_ms_ = kNeverMs;
  bool is_draining_ = true;  // At the last downstream state, and the site has not drained since.
  // Since the site last controlled, it has neither come to rest nor lost its permit. So it may have water to
  // drain, and takes over again in dry weather.
  bool may_resume_ = false;
  bool has_permit_ = true;
  bool lacks_data_ = false;
  bool is_handed_over_ = false;
};

}  // namespace stormmesh
