// Which mode each site was in while it mattered. A simulation keeps one mode for each site throughout.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "analysis/replay/recorded_period.h"
#include "core/protocol/site_config.h"
#include "model/plant/rain_record.h"

namespace stormmesh {

struct OperatedMode {
  std::optional<SiteMode> mode;  // The one that it had for longest. Empty if it has logged none.
  bool has_changed = false;
  bool has_order = false;         // An override or a lockout.
  bool has_interruption = false;  // A fallback or a hardware trip.
};

// `wet_intervals` ascend, within the period.
OperatedMode find_operated_mode(const RecordedSite& site, std::span<const RainInterval> wet_intervals);

}  // namespace stormmesh
