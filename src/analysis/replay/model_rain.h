// Gives the model's gauges the rain that a deployment's gauges have recorded.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "analysis/replay/recorded_period.h"
#include "model/city/city.h"

namespace stormmesh {

struct GaugeRecord {
  uint32_t gauge = 0;  // The model's gauge that stands at the recording site.
  std::span<const GaugeInterval> intervals;
};

struct RainTransfer {
  std::vector<double> depths_mm;  // These two are by GaugeRecord, within the period.
  std::vector<int64_t> gap_durations_ms;
  std::vector<std::string> unmeasured_gauges;  // Those that the model uses and that no site records.
};

// Replaces the rain of `model`, which starts kRainHistoryMs before the period of `records` and ends with it.
// In a minute that none of its own records covers, a gauge takes the others' rain, by inverse squared
// distance.
RainTransfer transfer_recorded_rain(std::span<const GaugeRecord> records, double tip_mm, Model& model);

}  // namespace stormmesh
