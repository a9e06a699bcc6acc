// When the true runoff into each site's subtree could precede a cloudburst, and when it was one. No
// controller can influence these spans.
#pragma once

#include <vector>

#include "simulation/audit/checkers.h"
#include "simulation/audit/operator_spans.h"

namespace stormmesh::audit {

// Both return the spans by site and then by start.
// In a cloudburst, P4 lets a site pass any flow, because a full reach no longer damps the peak that floods
// streets.
std::vector<std::vector<TimeSpan>> find_cloudburst_spans(const AuditInput& input);
// Ahead of one, it lets the site draw on its overflow share.
std::vector<std::vector<TimeSpan>> find_draw_spans(const AuditInput& input);
// The parts of those spans in which the true runoff also forecasts a cloudburst. Another draw is a false
// alarm.
std::vector<std::vector<TimeSpan>> find_forecast_spans(const AuditInput& input);
// When the true runoff may cost a site its rain permit.
std::vector<std::vector<TimeSpan>> find_permit_runoff_spans(const AuditInput& input);

}  // namespace stormmesh::audit
