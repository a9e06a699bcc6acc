// Which of a run's faults can affect which site's rain permit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "simulation/audit/manifest.h"
#include "simulation/audit/span_set.h"

namespace stormmesh::audit {

// How the level of one gauge reaches a site that it covers.
struct GaugePath {
  size_t gauge = 0;  // Into PermitFacts::gauges.
  int64_t hop_count = 0;
  SpanSet outages;  // Of the gauge, or of a site from the gauge's to the covered one.
};

struct SiteFaultSpans {
  SpanSet outages;
  SpanSet own_faults;      // Also its false readings.
  SpanSet subtree_faults;  // The `own_faults` of it and of all sites upstream: these can falsify its runoff.
  SpanSet gauge_outages;   // Its `outages`, and the failures of its rain gauge.
  std::vector<GaugePath> paths;
};

// By site. Throws InputError if `manifest` names a site that it lacks.
std::vector<SiteFaultSpans> find_permit_faults(const AuditManifest& manifest);

}  // namespace stormmesh::audit
