// The regulator's table of river spills, from the historian's overflow records. docs/control-room.md defines
// its columns.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/record.h"

namespace stormmesh {

// The readings of one river totaliser, in the order of its site's log.
struct OutfallLog {
  std::string name;
  std::vector<Record> readings;
};

// The rain that fell since the previous sample.
struct RainSample {
  int64_t time_ms = 0;
  double depth_mm = 0;
};

struct Spill {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  int64_t volume_ml = 0;
  int count_12_24 = 0;                 // What this spill adds to its outfall's count.
  std::optional<bool> is_dry_weather;  // Empty without a record of rain.
};

struct OutfallSpills {
  std::string name;
  std::vector<Spill> spills;
  double coverage_fraction = 0;
  // Set if the final reading is missing: nothing is known from this time to the end of the run.
  std::optional<int64_t> unknown_from_ms;
};

// `rain` ascends in time, and is empty if no gauge measured it.
OutfallSpills find_spills(const OutfallLog& log, std::span<const RainSample> rain, int64_t duration_ms);

std::string format_spills_csv(std::span<const OutfallSpills> outfalls, int64_t start_unix_s,
                              int64_t duration_ms);

}  // namespace stormmesh
