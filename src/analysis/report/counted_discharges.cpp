#include "analysis/report/counted_discharges.h"

#include <algorithm>

#include "core/protocol/spill_counter.h"

namespace stormmesh {

std::vector<Discharge> select_counted_discharges(std::span<const Discharge> spill, int64_t max_pause_ms) {
  // Any run of readings may hold this much of a flow at the threshold from before its start.
  const int64_t late_ml = kMinCountedFlowLps * (max_pause_ms - kSamplePeriod.count());
  std::vector<Discharge> counted;
  int64_t excess_ml = 0;        // Over the threshold, in the best run of readings that ends here.
  int64_t later_volume_ml = 0;  // Since the end of the first discharge.
  for (size_t index = 0; index < spill.size(); ++index) {
    const Discharge& discharge = spill[index];
    const int64_t duration_ms = discharge.end_ms - (index > 0 ? spill[index - 1].end_ms : discharge.start_ms);
    // Where the logger did not watch, the whole volume may have spilled in one period.
    excess_ml +=
        discharge.volume_ml -
        kMinCountedFlowLps * (discharge.is_watched ? duration_ms : std::min(duration_ms, kFlowPeriodMs));
    if (excess_ml >= late_ml) {
      counted.push_back(discharge);
    }
    excess_ml = std::clamp<int64_t>(excess_ml, 0, late_ml);
    later_volume_ml += index > 0 ? discharge.volume_ml : 0;
  }
  // The first and the last update of the meter have exact times, so the mean between them needs no allowance.
  if (counted.empty() && spill.size() > 1 &&
      is_counted_flow(later_volume_ml, spill.back().end_ms - spill.front().end_ms)) {
    counted.assign(spill.begin(), spill.end());
  }
  return counted;
}

}  // namespace stormmesh
