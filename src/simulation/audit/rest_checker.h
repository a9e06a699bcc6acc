// P4, part 6: a rest of the mesh is a cause of a handover only while neither the true rain nor the site's
// true level must have ended it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "simulation/audit/permit_checker.h"

namespace stormmesh::audit {

// Checks one site. A ReleaseRow comes before the handovers of its minute.
class RestChecker {
 public:
  void add_release(const AuditManifest& manifest, const ReleaseRow& row) {
    const bool is_high = row.site < manifest.permits.sites.size() &&
                         row.depth_m > manifest.permits.sites[row.site].dry_depth_m + kMaxRestingExcessM;
    high_since_ms_ = is_high ? std::min(high_since_ms_, row.time_ms) : INT64_MAX;
  }

  void check_handover(const AuditManifest& manifest, const PermitChecker& permits, const HandoverRow& row,
                      Findings& findings) {
    if (row.permit != PermitState::kResting) {
      return;
    }
    last_rest_ms_ = row.time_ms;
    findings.count_checks();
    // Real processes can stall with no entry in the scenario.
    const bool has_high_level = high_since_ms_ <= row.time_ms - kMaxWakeByLevelMs &&
                                !manifest.has_real_disks &&
                                !permits.has_own_fault(row.site, row.time_ms - kMaxSuspicionMs, row.time_ms);
    if (has_high_level || permits.knows_waking_rain(row.site, row.time_ms)) {
      const std::string& name = manifest.sites[row.site].name;
      findings.add_violation({ViolationKind::kExcessRelease, name, row.time_ms},
                             "{} left its actuators to the hardware to rest, but {} must have woken it", name,
                             has_high_level ? "its level" : "the rain");
    }
  }

  int64_t get_last_rest_ms() const { return last_rest_ms_; }

 private:
  // Bounds on control/wake_monitor.cpp. They must change with it.
  // Its margin, the largest offset that a calibration removes, and a gauge's error.
  static constexpr double kMaxRestingExcessM = 0.4 + 0.5 + 0.05;
  // 45 minutes for a level that pumps may have raised, 4 for the site's inputs, and 2 for its readings and
  // rows.
  static constexpr int64_t kMaxWakeByLevelMs = 51 * 60'000;
  // A gauge can stay suspect for a day after its fault.
  static constexpr int64_t kMaxSuspicionMs = 25 * 3'600'000;

  int64_t high_since_ms_ = INT64_MAX;
  int64_t last_rest_ms_ = kNeverMs;
};

}  // namespace stormmesh::audit
