// P4, part 6: a handover exempts a site's whole release, so it needs a cause.
#pragma once

#include <cstdint>

#include "core/protocol/evidence.h"
#include "simulation/audit/findings.h"
#include "simulation/audit/manifest.h"

namespace stormmesh::audit {

// Checks one site. A ReleaseRow comes before the handovers of its minute.
class HandoverChecker {
 public:
  // A controller has only an upper estimate of the wear after a reboot, and of gates that an order has
  // parted.
  void add_release(const AuditedSite& site, const ReleaseRow& row) {
    if (row.has_unfit_actuator || (row.reason == Reason::kOverride && site.actuators.size() > 1)) {
      justified_until_ms_ = row.time_ms + kWearWindowMs;
    }
  }

  void check_handover(const AuditedSite& site, const HandoverRow& row, Findings& findings) const {
    findings.count_checks();
    if (row.uninterrupted_s > kMaxTakeoverDelayS && row.time_ms > justified_until_ms_ &&
        int64_t{1000} * row.reboot_age_s > kWearWindowMs) {
      findings.add_violation(
          {ViolationKind::kExcessRelease, site.name, row.time_ms},
          "{} left its actuators to the hardware after {} s with all inputs, and with none worn or stuck",
          site.name, row.uninterrupted_s);
    }
  }

 private:
  // 4 minutes until the site can forecast, 5 of downstream state without a gap, and 1 for its decisions.
  static constexpr uint32_t kMaxTakeoverDelayS = 600;
  // The hour of the limits on wear, and the 5 minutes in which a controller sums running time.
  static constexpr int64_t kWearWindowMs = 3'900'000;

  int64_t justified_until_ms_ = INT64_MIN;
};

}  // namespace stormmesh::audit
