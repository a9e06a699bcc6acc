// P4, part 6: a missing rain permit is a cause of a handover only if the true rain, the true runoff or a
// fault explains it, and heavy rain at a covering gauge must end a permit.
#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "simulation/audit/checkers.h"
#include "simulation/audit/findings.h"
#include "simulation/audit/operator_spans.h"

namespace stormmesh::audit {

// Its checks may run concurrently.
class PermitChecker {
 public:
  explicit PermitChecker(const AuditInput& input);

  void check_handover(const HandoverRow& row, Findings& findings) const;
  void check_release(const ReleaseRow& row, Findings& findings) const;

 private:
  using Spans = std::vector<TimeSpan>;  // Disjoint and ascending.

  // Returns why `row.permit` is not explained, or null.
  const char* find_objection(const HandoverRow& row) const;
  bool has_revoking_rain(SiteIndex site, int64_t time_ms) const;
  bool is_awaiting_first_map(const HandoverRow& row) const;
  bool has_recent_tip(SiteIndex site, int64_t time_ms) const;
  // Whether something that the evidence does not show may have kept the gauges' levels from a site.
  bool may_lack_levels(int64_t start_ms, int64_t end_ms) const;
  bool has_fault(int64_t start_ms, int64_t end_ms) const;
  int64_t compute_transport_ms(SiteIndex site, const AuditedGauge& gauge) const;

  const AuditManifest& manifest_;
  const PermitFacts& facts_;
  // By site.
  std::vector<Spans> runoff_spans_;
  std::vector<int64_t> root_hop_counts_;
  std::vector<std::vector<size_t>> covering_gauges_;
  // By gauge: rain that has tipped it for certain.
  std::vector<Spans> tip_spans_;
  // By revoking intensity: rain at any gauge that may reach it, and by gauge, rain that surely does.
  std::map<double, Spans> possible_spans_;
  std::map<double, std::vector<Spans>> certain_spans_;
};

}  // namespace stormmesh::audit
