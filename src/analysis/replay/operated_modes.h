// Which mode each site was in while it mattered.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "analysis/replay/recorded_period.h"
#include "core/protocol/site_config.h"
#include "model/plant/rain_record.h"

namespace stormmesh {

struct OperatedMode {
  // SiteMode::kMesh if it was in control at all, or else the longest. Empty if it has logged none.
  std::optional<SiteMode> mode;
  bool has_interruption = false;  // A long fallback, or one of ActuatorHistory::interruptions.
};

// `wet_intervals` ascend, within the period.
OperatedMode find_operated_mode(const RecordedSite& site, std::span<const RainInterval> wet_intervals);

}  // namespace stormmesh
