// The branch's side of P4: rules 1, 2 and the first half of rule 5. spec/leases.pml models it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "controller/mesh/flow_schedule.h"
#include "controller/mesh/timing.h"
#include "protocol/control_frame.h"
#include "protocol/planted_bug.h"

namespace stormmesh {

// It keeps two things apart. The allowance is what the site may aim for now. The holding is what it
// may still be sending: only a grant raises it, and it falls once the equipment, or a relay's
// branches, have come down. The holding is what the site acknowledges.
class LeaseHolder {
 public:
  // A site that `has_forgotten_leases` may have lent its share before this boot, so it holds nothing.
  LeaseHolder(uint32_t share_mlps, LeasePeriods periods, Instant now, bool has_forgotten_leases)
      : holding_(FlowSchedule::make_standing(share_mlps)), periods_(periods) {
    if (has_forgotten_leases && !is_bug_planted("reboot_into_share")) {
      promise_end_ = now + periods.promise;
      holding_ = {promise_end_, 0, share_mlps};
    }
  }

  // The grant must echo this boot's epoch. Ignores one that has expired or has been superseded.
  void accept_grant(Instant now, FrameHeader header, uint32_t flow_mlps, Origin origin) {
    const Instant sampled_at = origin.sampled_at - get_drift_margin(periods_.loan);
    if (!is_fresh(sampled_at, now) || !filter_.accept(now, header)) {
      return;
    }
    // A grantor's samples only get newer, so an earlier estimate is a lower bound on this one too.
    origin_ = {std::max(origin_.sampled_at, sampled_at), origin.tag};
    granted_mlps_ = flow_mlps;
    promise_end_ = std::max(promise_end_, origin_.sampled_at + periods_.promise);
    holding_.cover_grant(now, flow_mlps, origin_.sampled_at + periods_.loan);
  }

  bool has_lease(Instant now) const { return is_fresh(origin_.sampled_at, now); }

  uint32_t get_allowance_mlps(Instant now) const {
    if (has_lease(now)) {
      return granted_mlps_;
    }
    return now < promise_end_ ? std::min(granted_mlps_, holding_.share_mlps) : holding_.share_mlps;
  }

  // Whether the site holds its share and has been granted no less, which leaves nothing to release.
  bool is_standing() const {
    return holding_.flow_mlps == holding_.share_mlps && granted_mlps_ >= holding_.share_mlps;
  }

  // Gives up what exceeds both the allowance and `used_mlps`, which bounds the flow until `used_until`.
  void release_unused(Instant now, uint32_t used_mlps, Instant used_until) {
    holding_.lower_to(now, std::max(used_mlps, get_allowance_mlps(now)), std::min(used_until, promise_end_));
  }

  // A relay uses what it has on offer.
  void release_unused(Instant now, const FlowSchedule& offer) {
    release_unused(now, offer.get_flow_at(now), offer.is_promise_at(now) ? offer.until : now);
  }

  // Requires has_lease(now).
  FrameAcknowledgement make_acknowledgement(Instant now) const {
    const Duration promise = holding_.is_promise_at(now) ? holding_.until - now : Duration(0);
    return {.ceiling_mlps = holding_.get_flow_at(now),
            .promise_s = static_cast<uint16_t>(std::min<int64_t>(promise.count() / 1000, UINT16_MAX)),
            .sequence = filter_.get_accepted().sequence,
            .grantor_epoch = filter_.get_accepted().epoch};
  }

  const FlowSchedule& get_holding() const { return holding_; }
  const Origin& get_origin() const { return origin_; }

 private:
  FlowSchedule holding_;
  Origin origin_;
  Instant promise_end_ = kDistantPast;
  SequenceFilter filter_;
  LeasePeriods periods_;
  uint32_t granted_mlps_ = 0;
};

}  // namespace stormmesh
