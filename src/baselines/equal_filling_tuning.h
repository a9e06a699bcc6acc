#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace stormmesh {

// The defaults were tuned on generated cities; see journal/equal-filling.md.
struct EqualFillingTuning {
  // A gate releases its share when its reach is filled to the target, and nothing this far below it.
  float proportional_band = 0.1F;
  // At an overflow with no actuator, the target is the mean filling degree upstream when the depth is
  // this fraction of the crest's, and rises by 1 for each `level_band` of the crest's depth above it.
  float level_setpoint = 0.72F;
  float level_band = 0.42F;
  // Multiplies the target of a reach that has no overflow, so that it fills before those that spill.
  float upstream_factor = 1.3F;
  // A gate opens fully over this last height below its safety limit, and a pump starts within it.
  float safety_margin_m = 0.35F;
  // A gate moves only if its flow is off by more than this fraction of its share.
  float deadband = 0.3F;
  // A pump starts and stops this far above and below the target filling degree.
  float pump_band = 0.08F;
};

// Offsets that shift the targets around each overflow over time. Only perfect foresight can choose them.
struct TargetSchedule {
  struct Offsets {
    float own = 0;       // Added to the target of the overflow's own actuators.
    float upstream = 0;  // Added to the target that it hands to the sites upstream.
  };

  int64_t segment_ms = 1;
  // By site, then by segment of time; no offset applies beyond either length.
  std::vector<std::vector<Offsets>> offsets;

  Offsets get_offsets(size_t site, int64_t time_ms) const {
    const size_t segment = time_ms / segment_ms;
    return site < offsets.size() && segment < offsets[site].size() ? offsets[site][segment] : Offsets{};
  }
};

}  // namespace stormmesh
