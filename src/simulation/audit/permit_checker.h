// P4, part 6: a missing rain permit is a cause of a handover only if the true rain, the true runoff or a
// fault on the way of its data explains it, and heavy rain at a covering gauge must end a permit in time.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "simulation/audit/checkers.h"
#include "simulation/audit/findings.h"
#include "simulation/audit/permit_faults.h"

namespace stormmesh::audit {

// Its checks may run concurrently.
class PermitChecker {
 public:
  explicit PermitChecker(const AuditInput& input);

  // `last_rest_ms` is the time of the site's last row with PermitState::kResting, which RestChecker checks.
  void check_handover(const HandoverRow& row, Findings& findings, int64_t last_rest_ms = kNeverMs) const;
  void check_release(const ReleaseRow& row, Findings& findings) const;

  // Whether rain at a covering gauge must have ended the site's rest by `time_ms`.
  bool knows_waking_rain(SiteIndex site, int64_t time_ms) const;
  // Whether rain that runs off has fallen at a covering gauge throughout the interval, whatever it counted.
  bool has_steady_rain(SiteIndex site, int64_t start_ms, int64_t end_ms) const;
  bool has_own_fault(SiteIndex site, int64_t start_ms, int64_t end_ms) const {
    return faults_[site].own_faults.overlaps(start_ms, end_ms);
  }

 private:
  // The rain at one gauge, against one revoking intensity.
  struct RevokingRain {
    SpanSet possible;  // The gauge's level may reach that intensity.
    SpanSet certain;   // It does.
  };

  // Rain at one gauge that keeps the mesh awake for certain, once it has lasted for `window_ms`.
  struct WakingRain {
    int64_t window_ms;
    SpanSet spans;
  };

  // Returns why `row.permit` is not explained, or null.
  const char* find_objection(const HandoverRow& row) const;
  bool has_revoking_rain(SiteIndex site, int64_t time_ms) const;
  bool is_awaiting_map_after_rest(const HandoverRow& row, int64_t last_rest_ms) const;
  bool is_awaiting_first_map(const HandoverRow& row) const;
  // Whether the site must know of a recent tip at a covering gauge.
  bool knows_recent_tip(SiteIndex site, int64_t time_ms) const;
  // Whether the gauge's level may have failed to arrive at some time from `start_ms` to `end_ms`.
  bool may_lack_level(const GaugePath& path, int64_t start_ms, int64_t end_ms) const;
  int64_t compute_transport_ms(const GaugePath& path) const;

  const AuditManifest& manifest_;
  const PermitFacts& facts_;
  // By site.
  std::vector<SpanSet> runoff_spans_;
  std::vector<SiteFaultSpans> faults_;
  // By gauge: rain that has tipped it for certain.
  std::vector<SpanSet> tip_spans_;
  std::vector<std::vector<WakingRain>> waking_rains_;  // By gauge.
  std::vector<SpanSet> rain_spans_;                    // By gauge: true rain of at least the leak.
  // By revoking intensity, and then by gauge.
  std::map<double, std::vector<RevokingRain>> revoking_rains_;
};

}  // namespace stormmesh::audit
